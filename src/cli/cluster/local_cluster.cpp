#include "cli/cluster/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <set>

#include "cli/cluster/api_files.h"
#include "cli/cluster/deployment.h"
#include "cli/cluster/rack_cells.h"
#include "common/quantities.h"
#include "common/suggestion.h"
#include "daemon/background_process.h"
#include "etcd/launcher/member_launcher.h"
#include "runtime/file_descriptor.h"
#include "runtime/file_system.h"

namespace buddy {
namespace {

namespace fs = std::filesystem;

constexpr const char* kTopologyFile = "topology.toml";
// A killed process exits only when its disk operations have finished.
constexpr Duration kKillTimeout = 60s;
constexpr Duration kGatewayStopTimeout = 2s;

// Serializes the commands that change one cluster.
Result<FileDescriptor> lock_directory(const fs::path& directory) {
  FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_open() || flock(lock.get(), LOCK_EX) != 0) return make_file_error("lock", directory);
  return lock;
}

// The servers stand for separate hosts. They share one disk, on which their sparse stores may add
// up to more than its size.
Result<Topology> load_local_topology(const fs::path& path) {
  auto topology = load_topology(path, /*are_servers_independent=*/true);
  RETURN_IF_ERROR(topology);
  for (ProcessSpecification& process : topology->processes) {
    if (process.role != Role::kServer) continue;
    process.tuning.emplace("allow_overcommit", "true");
    // The file itself is the record of the racks' cells.
    process.cell = process.cell.value_or(kRootCell);
  }
  RackCells racks;
  RETURN_IF_ERROR(assign_racks(*topology, racks));
  return topology;
}

// Stores `text` as the topology file only if it is valid.
Result<Topology> validate_topology(const fs::path& path, const std::string& text) {
  RETURN_IF_ERROR(replace_file(path, text, /*is_durable=*/true));
  auto topology = load_local_topology(path);
  if (!topology) fs::remove(path);
  return topology;
}

std::string read_last_line(const fs::path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) {
    if (!line.empty()) last_line = line;
  }
  return last_line;
}

}  // namespace

Result<LocalCluster> LocalCluster::open(const fs::path& directory) {
  if (!fs::exists(directory / kTopologyFile)) {
    return make_error(ErrorCode::kNotFound,
                      "{} is not a cluster directory: it has no {} (create one with `buddy cluster "
                      "up`)",
                      directory.string(), kTopologyFile);
  }
  auto topology = load_local_topology(directory / kTopologyFile);
  RETURN_IF_ERROR(topology);
  return LocalCluster(fs::canonical(directory), std::move(*topology));
}

Result<LocalCluster> LocalCluster::open_or_create(const fs::path& directory,
                                                  const LocalTopologyOptions& options) {
  RETURN_IF_ERROR(create_private_directory(directory));
  auto lock = lock_directory(directory);
  RETURN_IF_ERROR(lock);
  const fs::path topology_path = directory / kTopologyFile;
  const bool is_new = !fs::exists(topology_path);
  if (is_new && (fs::exists(directory / "config") || fs::exists(directory / "cluster.toml"))) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} has config/ or cluster.toml but no {}: choose another directory",
                      directory.string(), kTopologyFile);
  }
  auto text = is_new ? format_local_topology(options) : read_file(topology_path);
  RETURN_IF_ERROR(text);
  uint32_t previous_cell_count = 0;
  if (!is_new) {
    text = load_local_topology(topology_path).and_then([&](const Topology& topology) {
      previous_cell_count = topology.cell_count;
      return extend_local_topology(*text, topology, options);
    });
    RETURN_IF_ERROR(text);
  }
  const fs::path staged_path = topology_path.string() + ".new";
  auto topology = validate_topology(staged_path, *text);
  RETURN_IF_ERROR(topology);

  LocalCluster cluster(fs::canonical(directory), std::move(*topology));
  for (const ProcessSpecification& process : cluster.topology_.processes) {
    RETURN_IF_ERROR(create_private_directory(cluster.get_data_directory(process)));
    if (process.role != Role::kEtcd ||
        to_integer(process.cell.value_or(kRootCell)) < previous_cell_count)
      continue;
    RETURN_IF_ERROR(authorize_etcd_bootstrap(cluster.get_data_directory(process)));
  }
  fs::rename(staged_path, topology_path);
  RETURN_IF_ERROR(cluster.write_shared_files());
  // A running process reads its file again when it meets a new cell.
  for (const ProcessSpecification& process : cluster.topology_.processes) {
    if (previous_cell_count == cluster.topology_.cell_count || !cluster.get_pid(process)) continue;
    RETURN_IF_ERROR(
        write_process_config(cluster.topology_, process, cluster.get_config_directory()));
  }
  return cluster;
}

Result<> LocalCluster::write_shared_files() const {
  RETURN_IF_ERROR(create_credentials(get_config_directory(), /*has_client_key=*/true));
  if (const auto apis = topology_.get_processes(Role::kApi); !apis.empty())
    RETURN_IF_ERROR(write_api_access(*apis.front(), get_config_directory()));
  RETURN_IF_ERROR(write_inventory(topology_, directory_));
  RETURN_IF_ERROR(write_prometheus_targets(topology_, directory_ / "prometheus_targets.json"));
  return write_client_config(topology_, get_client_config_path(), "config/cluster.key");
}

LocalCluster::ProcessList LocalCluster::get_all_processes() const {
  ProcessList processes;
  for (const ProcessSpecification& process : topology_.processes) processes.push_back(&process);
  return processes;
}

Result<LocalCluster::ProcessList> LocalCluster::find_processes(
    const std::vector<std::string>& names) const {
  ProcessList processes;
  for (const std::string& name : std::set(names.begin(), names.end())) {
    const auto process = std::ranges::find(topology_.processes, name, &ProcessSpecification::name);
    if (process == topology_.processes.end()) {
      std::vector<std::string_view> known_names(topology_.processes.size());
      std::ranges::transform(topology_.processes, known_names.begin(), &ProcessSpecification::name);
      return make_error(ErrorCode::kNotFound,
                        "{} has no process named '{}'{} (`buddy cluster ps` lists them)",
                        directory_.string(), name, suggest_name(name, known_names));
    }
    processes.push_back(&*process);
  }
  return processes;
}

std::optional<pid_t> LocalCluster::get_pid(const ProcessSpecification& process) const {
  for (const fs::path& path : get_lock_paths(process)) {
    if (const auto pid = find_running_process(path)) return pid;
  }
  return std::nullopt;
}

fs::path LocalCluster::get_data_directory(const ProcessSpecification& process) const {
  const fs::path config_path = get_config_path(get_config_directory(), process);
  return (config_path.parent_path() / process.data_directory).lexically_normal();
}

fs::path LocalCluster::get_log_path(const ProcessSpecification& process) const {
  return get_log_directory() / (process.name + ".log");
}

std::array<fs::path, 2> LocalCluster::get_lock_paths(const ProcessSpecification& process) const {
  const std::string path = directory_ / "run" / process.name;
  return {path + ".lock", path + ".second-lock"};
}

size_t LocalCluster::count_held_locks(const ProcessSpecification& process) const {
  return std::ranges::count_if(get_lock_paths(process), [](const fs::path& path) {
    return find_lock_holder(path).has_value();
  });
}

Result<> LocalCluster::select_executable(const fs::path& executable) {
  auto lock = lock_directory(directory_);
  RETURN_IF_ERROR(lock);
  const LaunchRequest request{
      .executable = fs::absolute(executable),
      .arguments = {"upgrade", "status", "--config", get_client_config_path()},
      .lock_path = directory_ / "run" / "executable-check",
      .log_path = directory_ / "run" / "executable-check.log"};
  RETURN_IF_ERROR(replace_file(request.log_path, ""));
  RETURN_IF_ERROR(launch_processes({request}));
  const Result<std::string> output = read_file(request.log_path);
  RETURN_IF_ERROR(output);
  if (output->find("Cluster version: ") == std::string::npos) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} cannot join this cluster: its `upgrade status` ends with '{}'",
                      executable.string(), read_last_line(request.log_path));
  }
  executable_ = request.executable;
  return {};
}

Result<LocalCluster::ProcessList> LocalCluster::start(
    const ProcessList& processes, const std::vector<std::string>& extra_arguments) const {
  auto lock = lock_directory(directory_);
  RETURN_IF_ERROR(lock);
  ProcessList stopped = processes;
  std::erase_if(stopped, [&](const auto* process) { return get_pid(*process).has_value(); });
  RETURN_IF_ERROR(stop(stopped, 0s));
  RETURN_IF_ERROR(launch(stopped, extra_arguments));
  RETURN_IF_ERROR(check_running(stopped));
  return stopped;
}

Result<> LocalCluster::replace_gateway(const ProcessSpecification& gateway,
                                       Duration timeout) const {
  const auto wait_for_one_process = [&]() -> Result<> {
    if (wait_until([&] { return count_held_locks(gateway) < 2; }, timeout)) return {};
    return make_error(ErrorCode::kTimeout,
                      "after {}, the old process of {} still serves a volume that is unavailable; "
                      "it exits once that has returned",
                      format_duration(timeout), gateway.name);
  };
  RETURN_IF_ERROR(wait_for_one_process());
  const std::optional<pid_t> old_pid = get_pid(gateway);
  {
    auto lock = lock_directory(directory_);
    RETURN_IF_ERROR(lock);
    send_signal({&gateway}, SIGCONT);
    RETURN_IF_ERROR(launch({&gateway}, {"--replace"}));
  }
  RETURN_IF_ERROR(wait_for_one_process());
  if (const auto pid = get_pid(gateway); pid && pid != old_pid) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the new process of {} has exited; {} ends with: {}", gateway.name,
                    get_log_path(gateway).string(), read_last_line(get_log_path(gateway)));
}

Result<> LocalCluster::launch(const ProcessList& processes,
                              const std::vector<std::string>& extra_arguments) const {
  RETURN_IF_ERROR(create_private_directory(get_log_directory()));
  RETURN_IF_ERROR(create_private_directory(directory_ / "run"));
  std::vector<LaunchRequest> requests;
  for (const ProcessSpecification* process : processes) {
    RETURN_IF_ERROR(create_private_directory(get_data_directory(*process)));
    RETURN_IF_ERROR(
        issue_process_key(topology_, *process, get_config_directory(),
                          /*may_self_attach=*/fs::exists(get_config_directory() / kClientKeyFile)));
    RETURN_IF_ERROR(write_process_config(topology_, *process, get_config_directory()));
    LaunchRequest& request = requests.emplace_back();
    request.executable = executable_;
    request.arguments = {get_role_name(process->role), "--config",
                         get_config_path(get_config_directory(), *process)};
    request.arguments.insert(request.arguments.end(), extra_arguments.begin(),
                             extra_arguments.end());
    const auto [first_lock, second_lock] = get_lock_paths(*process);
    request.lock_path = find_lock_holder(first_lock) ? second_lock : first_lock;
    request.log_path = get_log_path(*process);
    // An etcd member may have to wait for the others.
    request.is_readiness_reported = process->role != Role::kEtcd;
    // The control plane would otherwise get the CPU share of one among thousands of servers.
    request.is_prioritized = process->role == Role::kEtcd || process->role == Role::kController;
    if (!topology_.network_namespace_directory.empty()) {
      request.network_namespace_path =
          fs::path(topology_.network_namespace_directory) / process->host;
    }
  }
  return launch_processes(requests);
}

void LocalCluster::send_signal(const ProcessList& processes, int signal_number) const {
  for (const ProcessSpecification* process : processes) {
    for (const fs::path& path : get_lock_paths(*process)) {
      if (const auto pid = find_lock_holder(path)) kill(*pid, signal_number);
    }
  }
}

bool LocalCluster::wait_for_exit(const ProcessList& processes, Duration timeout) const {
  ProcessList remaining = processes;
  return wait_until(
      [&] {
        std::erase_if(remaining,
                      [&](const auto* process) { return count_held_locks(*process) == 0; });
        return remaining.empty();
      },
      timeout);
}

Result<> LocalCluster::stop(const ProcessList& processes, Duration timeout) const {
  if (timeout > 0s) {
    send_signal(processes, SIGTERM);
    send_signal(processes, SIGCONT);
    if (wait_for_exit(processes, timeout)) return {};
  }
  send_signal(processes, SIGKILL);
  if (wait_for_exit(processes, kKillTimeout)) return {};
  return make_error(ErrorCode::kTimeout, "a process of {} is still running {} after SIGKILL",
                    directory_.string(), format_duration(kKillTimeout));
}

Result<> LocalCluster::stop_all() const {
  auto lock = lock_directory(directory_);
  RETURN_IF_ERROR(lock);
  // The gateway answers its outstanding requests first. Everything acknowledged is durable, so the
  // others are killed, control plane first: SIGTERM would make each server hand over its roles.
  RETURN_IF_ERROR(stop(topology_.get_processes(Role::kGateway), kGatewayStopTimeout));
  RETURN_IF_ERROR(stop(get_all_processes(), 0s));
  fs::remove(get_socket_path());
  return {};
}

Result<> LocalCluster::check_running(const ProcessList& processes) const {
  for (const ProcessSpecification* process : processes) {
    if (get_pid(*process)) continue;
    wait_for_exit({process}, 1s);
    const fs::path log_path = get_log_path(*process);
    return make_error(ErrorCode::kFailedPrecondition, "{} has exited; {} ends with: {}",
                      process->name, log_path.string(), read_last_line(log_path));
  }
  return {};
}

}  // namespace buddy
