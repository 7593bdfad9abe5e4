// buddy cluster up, ps, start, stop, restart and down.

#include <sys/un.h>

#include <nlohmann/json.hpp>

#include "cli/cluster/local_cluster.h"
#include "cli/cluster/readiness.h"
#include "cli/cluster/rolling_restart.h"
#include "command_line/command.h"
#include "command_line/output.h"
#include "common/quantities.h"

namespace buddy {
namespace {

using Json = nlohmann::ordered_json;

constexpr uint32_t kMaxServerCount = 7000;

Json describe_processes(const LocalCluster& cluster, const LocalCluster::ProcessList& processes) {
  Json entries = Json::array();
  for (const ProcessSpecification* process : processes) {
    const auto pid = cluster.get_pid(*process);
    entries.push_back({{"name", process->name},
                       {"role", get_role_name(process->role)},
                       {"zone", process->zone},
                       {"pid", pid ? Json(*pid) : Json()},
                       {"data_directory", cluster.get_data_directory(*process).string()},
                       {"rack", process->rack},
                       {"cell", process->cell ? Json(to_integer(*process->cell)) : Json()},
                       {"host", process->host},
                       {"first_port", process->first_port},
                       {"last_port", process->get_last_port()},
                       {"fill_ports", process->get_fill_ports()},
                       {"metrics_address", process->get_metrics_address()},
                       {"dashboard_address", process->get_dashboard_address()},
                       {"log_file", cluster.get_log_path(*process).string()}});
  }
  return entries;
}

void print_processes(const GlobalOptions& global, const LocalCluster& cluster,
                     const LocalCluster::ProcessList& processes) {
  if (global.is_json) return print_json(describe_processes(cluster, processes));
  std::vector<TableRow> rows = {{"NAME", "ROLE", "ZONE", "RACK", "PID", "ADDRESS"}};
  const bool has_cells = cluster.get_topology().cell_count > 1;
  if (has_cells) rows.back().emplace_back("CELL");
  for (const ProcessSpecification* process : processes) {
    const auto pid = cluster.get_pid(*process);
    rows.push_back({process->name, get_role_name(process->role), process->zone, process->rack,
                    pid ? std::to_string(*pid) : "stopped", process->get_address()});
    if (has_cells) rows.back().push_back(process->cell ? fmt::format("{}", *process->cell) : "");
  }
  print_table(rows);
}

class ClusterCommand : public Command {
 protected:
  void declare_options(OptionList& options) override {
    options.add_path("--dir", directory_, "The cluster's directory").set_required();
  }

  Result<> run(const GlobalOptions& global) override {
    return LocalCluster::open(directory_).and_then([&](const LocalCluster& cluster) {
      return run_on(cluster, global);
    });
  }

  virtual Result<> run_on(const LocalCluster& cluster, const GlobalOptions& global) = 0;

  std::string directory_;
};

class UpCommand : public ClusterCommand {
  void declare_options(OptionList& options) override {
    ClusterCommand::declare_options(options);
    options.add("--servers", topology_.server_count,
                "Number of servers; a higher one adds servers to an existing cluster [default: 9, "
                "or 6 for each of several cells]");
    options.add("--cells", topology_.cell_count,
                "Number of cells; a higher one adds cells to an existing cluster [default: 1]");
    options.add("--servers-per-rack", topology_.servers_per_rack, "Servers in each rack");
    options.add_size("--capacity", capacity_bytes_, "Sparse capacity of a server [default: 8 TiB]");
    options.add_size("--cache", cache_bytes_, "Cache of each event loop [default: 64 MiB]");
    options.add("--loops", loop_count_, "Event loops of a server [default: 1]");
    options.add("--set", topology_.assignments,
                "ROLE.KEY=VALUE for a daemon's configuration, or settings.KEY=VALUE");
    options.add_path("--network-namespaces", topology_.network_namespace_directory,
                     "Give each host an address in 10.0.0.0/8, in the namespace PATH/<address>");
    options.add_flag("--no-start", is_start_skipped_, "Only write the cluster's files");
    options.add_duration("--timeout", timeout_, "How long to wait until volumes can be created");
  }

  Result<> check_arguments() const override {
    const uint32_t server_count = topology_.server_count.value_or(2);
    if (server_count < 2 || server_count > kMaxServerCount) {
      return make_error(ErrorCode::kInvalidArgument, "--servers {}: expected 2 to {}", server_count,
                        kMaxServerCount);
    }
    if (const uint32_t count = topology_.cell_count.value_or(1);
        count == 0 || count > kMaxCellCount) {
      return make_error(ErrorCode::kInvalidArgument, "--cells {}: expected 1 to {}", count,
                        kMaxCellCount);
    }
    if (topology_.servers_per_rack == 0) {
      return make_error(ErrorCode::kInvalidArgument, "--servers-per-rack 0: expected at least 1");
    }
    return {};
  }

  Result<> run(const GlobalOptions& global) override {
    for (const auto& [key, value] : {std::pair("capacity", capacity_bytes_),
                                     {"cache", cache_bytes_},
                                     {"loops", loop_count_}}) {
      if (value) topology_.assignments.push_back(fmt::format("server.{}={}", key, *value));
    }
    const Result<LocalCluster> existing = LocalCluster::open(directory_);
    is_cell_added_ = existing && topology_.cell_count > existing->get_topology().cell_count;
    if (!topology_.assignments.empty() && existing) {
      fmt::print(stderr,
                 "warning: --capacity, --cache, --loops and --set apply only to a new cluster; "
                 "edit {}/topology.toml instead\n",
                 directory_);
    }
    RETURN_IF_ERROR(
        LocalCluster::open_or_create(directory_, topology_)
            .and_then([&](const LocalCluster& cluster) { return run_on(cluster, global); }));
    const uint64_t disk_bytes = std::filesystem::space(directory_).capacity;
    if (capacity_bytes_ > disk_bytes) {
      fmt::print(stderr,
                 "warning: --capacity {} exceeds the {} of the file system of {}, which will fill "
                 "up first\n",
                 format_size(*capacity_bytes_), format_size(disk_bytes), directory_);
    }
    return {};
  }

  Result<> run_on(const LocalCluster& cluster, const GlobalOptions& global) override {
    auto started = cluster.start(is_start_skipped_ ? LocalCluster::ProcessList()
                                                   : cluster.get_all_processes());
    const Result<> result = started.and_then([&](const auto& processes) {
      return is_start_skipped_ ? Result<>() : finish_start(cluster, processes);
    });
    if (!result) {
      return make_error(result.error().code, "{} (`buddy cluster down --dir {}` stops the rest)",
                        result.error().message, directory_);
    }
    print_summary(cluster, started->size(), global);
    return {};
  }

  // A controller reads the list of cells only when it starts.
  Result<> finish_start(const LocalCluster& cluster,
                        const LocalCluster::ProcessList& started) const {
    LocalCluster::ProcessList outdated = cluster.get_topology().get_processes(Role::kController);
    std::erase_if(outdated, [&](const auto* process) {
      return !is_cell_added_ || std::ranges::count(started, process) > 0;
    });
    if (!outdated.empty()) {
      const auto report = [](const std::string& line) { fmt::print(stderr, "{}\n", line); };
      RETURN_IF_ERROR(
          restart_in_turn(cluster, outdated, {.timeout = timeout_, .report_progress = report}));
    }
    return wait_until_ready(cluster, started, timeout_);
  }

  static void print_summary(const LocalCluster& cluster, size_t started_count,
                            const GlobalOptions& global) {
    const Topology& topology = cluster.get_topology();
    const std::string config_path = cluster.get_client_config_path();
    const std::string socket_path = cluster.get_socket_path();
    const std::string dashboard_url = fmt::format(
        "http://{}/", topology.get_processes(Role::kController).front()->get_dashboard_address());
    const auto apis = topology.get_processes(Role::kApi);
    if (socket_path.size() >= sizeof(sockaddr_un::sun_path)) {
      fmt::print(stderr,
                 "warning: {} exceeds the {} bytes of a Unix socket address; NBD clients need a "
                 "relative path or a symbolic link to it\n",
                 socket_path, sizeof(sockaddr_un::sun_path) - 1);
    }
    if (global.is_json) {
      return print_json({{"started_count", started_count},
                         {"config", config_path},
                         {"socket", socket_path},
                         {"dashboard", dashboard_url}});
    }
    fmt::print("Started {} of {} processes.\n", started_count, topology.processes.size());
    print_table({{"Commands:", "export BUDDY_CONFIG=" + config_path},
                 {"Volumes:", "nbd+unix:///NAME?socket=" + socket_path},
                 {"Dashboard:", dashboard_url},
                 {"API:", apis.empty() ? "none"
                                       : "https://" + apis.front()->get_address() +
                                             ", with the token in api.json"}});
  }

  LocalTopologyOptions topology_;
  std::optional<uint64_t> capacity_bytes_;
  std::optional<uint64_t> cache_bytes_;
  std::optional<uint64_t> loop_count_;
  bool is_start_skipped_ = false;
  bool is_cell_added_ = false;
  Duration timeout_ = 2min;
};

class PsCommand : public ClusterCommand {
  Result<> run_on(const LocalCluster& cluster, const GlobalOptions& global) override {
    print_processes(global, cluster, cluster.get_all_processes());
    return {};
  }
};

class StartCommand : public ClusterCommand {
  void declare_options(OptionList& options) override {
    ClusterCommand::declare_options(options);
    options.add("NAME", names_, "Processes, as in `cluster ps`").set_required();
    options.add("--flag", flags_, "A flag for the daemon, without dashes, such as restore");
  }

  Result<> run_on(const LocalCluster& cluster, const GlobalOptions& global) override {
    auto processes = cluster.find_processes(names_);
    RETURN_IF_ERROR(processes);
    // A process that has just received SIGTERM is about to exit.
    if (!cluster.wait_for_exit(*processes, 3s)) {
      fmt::print(stderr, "warning: processes that are already running are left as they are\n");
    }
    for (std::string& flag : flags_) flag.insert(0, "--");
    auto started = cluster.start(*processes, flags_);
    RETURN_IF_ERROR(started);
    RETURN_IF_ERROR(wait_for_etcd_members(cluster, *started));
    print_processes(global, cluster, *processes);
    return {};
  }

  std::vector<std::string> names_;
  std::vector<std::string> flags_;
};

class StopCommand : public ClusterCommand {
  void declare_options(OptionList& options) override {
    ClusterCommand::declare_options(options);
    options.add("NAME", names_, "Processes, as in `cluster ps`").set_required();
    options.add_duration("--timeout", timeout_, "Time from SIGTERM to SIGKILL; 0 kills at once");
  }

  Result<> run_on(const LocalCluster& cluster, const GlobalOptions& global) override {
    auto processes = cluster.find_processes(names_);
    RETURN_IF_ERROR(processes);
    RETURN_IF_ERROR(cluster.stop(*processes, timeout_));
    print_processes(global, cluster, *processes);
    return {};
  }

  std::vector<std::string> names_;
  Duration timeout_ = 30s;
};

class RestartCommand : public ClusterCommand {
  void declare_options(OptionList& options) override {
    ClusterCommand::declare_options(options);
    options.add("NAME", names_, "Processes, as in `cluster ps` [default: all]");
    options.add_path("--executable", executable_, "The release to start [default: this one]");
    options.add_duration("--timeout", restart_.timeout,
                         "How long to wait until processes may stop, and until they have joined");
  }

  Result<> run_on(const LocalCluster& opened, const GlobalOptions& global) override {
    LocalCluster cluster = opened;
    const auto processes =
        names_.empty() ? cluster.get_all_processes() : cluster.find_processes(names_);
    RETURN_IF_ERROR(processes);
    if (std::ranges::none_of(*processes, [&](const auto* process) {
          return cluster.get_pid(*process).has_value();
        })) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "no {}process of {} is running: use `buddy cluster up`",
                        names_.empty() ? "" : "named ", directory_);
    }
    if (!executable_.empty()) RETURN_IF_ERROR(cluster.select_executable(executable_));
    restart_.report_progress = [last_line = std::string()](const std::string& line) mutable {
      if (std::exchange(last_line, line) != line) fmt::print(stderr, "{}\n", line);
    };
    RETURN_IF_ERROR(restart_in_turn(cluster, *processes, restart_));
    print_processes(global, cluster, *processes);
    return {};
  }

  std::vector<std::string> names_;
  std::string executable_;
  RestartOptions restart_;
};

class DownCommand : public ClusterCommand {
  Result<> run_on(const LocalCluster& cluster, const GlobalOptions& global) override {
    RETURN_IF_ERROR(cluster.stop_all());
    if (global.is_json) {
      print_processes(global, cluster, cluster.get_all_processes());
    } else {
      fmt::print("Stopped. The data remains in {}.\n", directory_);
    }
    return {};
  }
};

const GroupRegistration kGroup("cluster", "Run a cluster on this machine");
const CommandRegistration<UpCommand> kUp(
    "cluster up", "Create the cluster if needed, and start the processes that are not running");
const CommandRegistration<PsCommand> kPs("cluster ps", "List the processes");
const CommandRegistration<StartCommand> kStart("cluster start",
                                               "Start stopped or killed processes");
const CommandRegistration<StopCommand> kStop("cluster stop", "Stop processes gracefully");
const CommandRegistration<RestartCommand> kRestart(
    "cluster restart", "Restart the running processes in turn, while every volume serves");
const CommandRegistration<DownCommand> kDown("cluster down",
                                             "Stop every process and keep the data");

}  // namespace
}  // namespace buddy
