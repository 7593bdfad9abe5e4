#include "cli/cluster/deployment.h"

#include <algorithm>
#include <set>

#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include "cli/cluster/api_files.h"
#include "cli/cluster/rack_cells.h"
#include "cli/cluster/rename_check.h"
#include "daemon/daemon_config.h"
#include "etcd/launcher/tls_files.h"
#include "rpc/key_file.h"
#include "runtime/file_system.h"
#include "runtime/socket_address.h"

namespace buddy {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kGeneratedHeader =
    "# Generated from the topology file, and overwritten when that is applied.\n";

class TomlWriter {
 public:
  void begin_table(std::string_view header) { text_ += fmt::format("\n{}\n", header); }

  // Omits an empty value.
  void add_string(std::string_view key, const std::string& value) {
    if (!value.empty()) add_literal(key, quote_toml(value));
  }

  void add_cell(std::string_view key, CellId cell) {
    add_literal(key, fmt::to_string(to_integer(cell)));
  }

  void add_addresses(std::string_view key,
                     const std::vector<const ProcessSpecification*>& processes) {
    std::vector<std::string> literals(processes.size());
    std::ranges::transform(processes, literals.begin(),
                           [](const auto* process) { return quote_toml(process->get_address()); });
    add_literal(key, fmt::format("[{}]", fmt::join(literals, ", ")));
  }

  void add_literals(const std::map<std::string, std::string>& literals) {
    for (const auto& [key, literal] : literals) add_literal(key, literal);
  }

  const std::string& get_text() const { return text_; }

 private:
  void add_literal(std::string_view key, std::string_view literal) {
    text_ += fmt::format("{} = {}\n", key, literal);
  }

  std::string text_{kGeneratedHeader};
};

void add_cluster_table(TomlWriter& writer, const Topology& topology, const std::string& key_file,
                       const std::string& zone = "") {
  writer.begin_table("[cluster]");
  writer.add_addresses("controllers", topology.get_processes(Role::kController, kRootCell));
  writer.add_string("key_file", key_file);
  writer.add_string("zone", zone);
  for (uint32_t number = 1; number < topology.cell_count; ++number) {
    const auto cell = static_cast<CellId>(number);
    writer.begin_table("[[cluster.cell]]");
    writer.add_cell("number", cell);
    if (topology.is_removed(cell)) {
      writer.add_literals({{"removed", "true"}});
    } else {
      writer.add_addresses("controllers", topology.get_processes(Role::kController, cell));
    }
  }
}

void add_control_keys(TomlWriter& writer, const Topology& topology,
                      const ProcessSpecification& process) {
  writer.add_string("tls_directory", fmt::format("../{}", kTlsDirectory));
  auto members = topology.get_processes(Role::kEtcd, process.cell.value_or(kRootCell));
  if (process.role == Role::kEtcd) {
    for (const ProcessSpecification* member : members) {
      writer.begin_table("[[etcd.member]]");
      writer.add_string("name", member->name);
      writer.add_string("client_address", member->get_address());
      writer.add_string("peer_address", member->get_peer_address());
    }
    return;
  }
  std::stable_partition(members.begin(), members.end(),
                        [&](const auto* member) { return member->zone == process.zone; });
  writer.add_addresses("etcd_endpoints", members);
  if (topology.settings.empty()) return;
  writer.begin_table("[settings]");
  writer.add_literals(topology.settings);
}

Result<> copy_credential(const fs::path& source, const fs::path& destination) {
  return read_file(source).and_then(
      [&](const std::string& content) { return replace_file(destination, content); });
}

// Relative to the credentials, and to a host's directory.
std::vector<fs::path> list_tls_files() {
  const TlsFiles tls = get_tls_files(kTlsDirectory);
  return {tls.certificate_path, tls.key_path};
}

void remove_if_empty(const fs::path& directory) {
  if (fs::is_directory(fs::symlink_status(directory)) && fs::is_empty(directory))
    fs::remove(directory);
}

Result<bool> is_generated_config(const fs::path& path) {
  if (!fs::is_regular_file(path) || path.extension() != ".toml") return false;
  return read_file(path).map(
      [](const std::string& text) { return text.starts_with(kGeneratedHeader); });
}

// Lists the generated files under `hosts` of each role that `topology` has on each host.
Result<std::vector<fs::path>> list_previous_configs(const Topology& topology,
                                                    const fs::path& hosts) {
  std::set<fs::path> directories;
  for (const ProcessSpecification& process : topology.processes)
    directories.insert(get_config_path(hosts / process.host, process).parent_path());
  std::vector<fs::path> paths;
  for (const fs::path& directory : directories) {
    if (!fs::is_directory(directory)) continue;
    for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
      const Result<bool> is_generated = is_generated_config(entry.path());
      RETURN_IF_ERROR(is_generated);
      if (*is_generated) paths.push_back(entry.path());
    }
  }
  return paths;
}

// A cluster of one cell has no kRackCellsFile, and its servers' files name its racks.
Result<RackCells> find_previous_racks(const fs::path& output_directory) {
  if (fs::exists(output_directory / kRackCellsFile))
    return read_rack_cells(output_directory / kRackCellsFile);
  RackCells racks;
  std::error_code error;
  for (const fs::path& host : fs::directory_iterator(output_directory / kHostsDirectory, error)) {
    for (const fs::path& path :
         fs::directory_iterator(host / get_role_name(Role::kServer), error)) {
      const Result<bool> is_generated = is_generated_config(path);
      RETURN_IF_ERROR(is_generated);
      if (!*is_generated) continue;
      Result<ConfigTable> root = ConfigTable::load_file(path);
      RETURN_IF_ERROR(root);
      ConfigTable table = root->get_table(get_role_name(Role::kServer));
      std::string zone;
      std::string rack;
      table.read("zone", zone);
      table.read("rack", rack);
      racks.emplace(format_rack(zone, rack), read_cell(table, "cell"));
    }
  }
  return racks;
}

Result<> remove_generated_configs(const fs::path& directory) {
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    const Result<bool> is_generated = is_generated_config(entry.path());
    RETURN_IF_ERROR(is_generated);
    if (!*is_generated) continue;
    fs::remove(fs::path(entry.path()).replace_extension(".key"));
    fs::remove(entry.path());
    fs::remove(directory / get_api_certificate_path({.name = entry.path().stem(),
                                                     .host = directory.parent_path().filename()})
                               .filename());
  }
  return {};
}

// Keeps everything else, such as the stores and markers of daemons that run in place.
Result<> remove_generated_files(const fs::path& host_directory) {
  const Result<bool> is_generated = is_generated_config(host_directory / "cluster.toml");
  RETURN_IF_ERROR(is_generated);
  if (*is_generated) {
    for (const fs::path& file : list_tls_files()) fs::remove(host_directory / file);
    fs::remove(host_directory / kClientKeyFile);  // From releases before 0.4.0.
  }
  RETURN_IF_ERROR(remove_generated_configs(host_directory));
  for (const fs::directory_entry& entry : fs::directory_iterator(host_directory)) {
    if (!entry.is_directory()) continue;
    RETURN_IF_ERROR(remove_generated_configs(entry.path()));
    remove_if_empty(entry.path());
  }
  remove_if_empty(host_directory);
  return {};
}

// The host's cluster.toml has the key with the most rights among its processes.
Result<> write_host_keys(const Topology& topology,
                         const std::vector<const ProcessSpecification*>& processes,
                         const fs::path& credentials, const fs::path& host_directory) {
  std::vector<fs::path> files;
  for (const Role role : {Role::kController, Role::kServer, Role::kGateway}) {
    for (const ProcessSpecification* process : processes) {
      if (process->role == role) files.push_back(get_key_path(topology, *process));
    }
  }
  if (std::ranges::count(processes, Role::kEtcd, &ProcessSpecification::role) > 0)
    std::ranges::copy(list_tls_files(), std::back_inserter(files));
  // It comes first, because it marks the keys as generated.
  if (!files.empty())
    RETURN_IF_ERROR(write_client_config(topology, host_directory / "cluster.toml", files.front()));
  for (const ProcessSpecification* process : processes) {
    if (process->role == Role::kApi && !get_api_certificate_path(*process).empty())
      files.push_back(get_api_certificate_path(*process));
  }
  for (const fs::path& file : files) {
    RETURN_IF_ERROR(copy_credential(credentials / file, host_directory / file));
  }
  return {};
}

}  // namespace

Result<> create_credentials(const fs::path& directory, bool has_client_key) {
  if (fs::exists(directory)) return {};
  const fs::path partial = directory.string() + ".partial";
  fs::remove_all(partial);
  RETURN_IF_ERROR(create_private_directory(partial));
  RETURN_IF_ERROR(create_private_directory(partial / kTlsDirectory));
  Key key{make_shared_cluster_principal()};
  add_cluster_key(key);
  RETURN_IF_ERROR(save_key(partial / kClusterKeyFile, key));
  if (has_client_key) {
    RETURN_IF_ERROR(
        save_key(partial / kClientKeyFile, derive_key(key, make_shared_client_principal())));
  }
  RETURN_IF_ERROR(generate_tls_files(partial / kTlsDirectory));
  fs::rename(partial, directory);
  return sync_parent_directory(fs::absolute(directory));
}

fs::path get_config_path(const fs::path& config_directory, const ProcessSpecification& process) {
  return config_directory / get_role_name(process.role) / (process.name + ".toml");
}

Result<> write_process_config(const Topology& topology, const ProcessSpecification& process,
                              const fs::path& config_directory) {
  const Role role = process.role;
  const CellId cell = process.cell.value_or(kRootCell);
  TomlWriter writer;
  add_cluster_table(writer, topology,
                    role == Role::kApi ? "" : ".." / get_key_path(topology, process),
                    role == Role::kGateway ? process.zone : "");

  writer.begin_table(fmt::format("[{}]", get_role_name(role)));
  writer.add_string("name", process.name);
  if (role == Role::kApi) {
    writer.add_string("address", process.get_address());
    writer.add_string("certificate_file", get_api_certificate_path(process).filename());
  } else if (role != Role::kGateway) {
    writer.add_string("data_directory", process.data_directory);
  }
  if (role == Role::kServer) {
    writer.add_string("zone", process.zone);
    writer.add_string("rack", process.rack);
  }
  if (role == Role::kServer || role == Role::kController) {
    writer.add_string("address", process.get_address());
    if (cell != kRootCell) writer.add_cell("cell", cell);
  }
  writer.add_string("metrics_address", process.get_metrics_address());
  writer.add_string("dashboard_address", process.get_dashboard_address());
  writer.add_literals(process.tuning);
  if (role == Role::kEtcd || role == Role::kController) add_control_keys(writer, topology, process);
  return replace_file(get_config_path(config_directory, process), writer.get_text());
}

Result<> write_client_config(const Topology& topology, const fs::path& path,
                             const std::string& key_file) {
  TomlWriter writer;
  add_cluster_table(writer, topology, key_file);
  return replace_file(path, writer.get_text());
}

std::string format_inventory_cell(CellId cell) {
  return fmt::format("{}{}", kInventoryCellPrefix, cell);
}

Result<> write_inventory(const Topology& topology, const fs::path& directory) {
  std::string text;
  for (const ProcessSpecification& process : topology.processes) {
    if (process.role != Role::kServer) continue;
    const CellId cell = process.cell.value_or(kRootCell);
    text += process.name + (cell == kRootCell ? "" : " " + format_inventory_cell(cell)) + "\n";
  }
  return replace_file(directory / kInventoryFile, text, /*is_durable=*/true);
}

Result<> write_prometheus_targets(const Topology& topology, const fs::path& path) {
  auto groups = nlohmann::ordered_json::array();
  for (const ProcessSpecification& process : topology.processes) {
    if (!process.has_metrics_port) continue;
    const bool is_wildcard = process.metrics_host.empty() || is_wildcard_host(process.metrics_host);
    const std::string address = is_wildcard ? join_address(process.host, process.get_last_port())
                                            : process.get_metrics_address();
    groups.push_back({{"targets", {address}},
                      {"labels",
                       {{"instance", process.name},
                        {"role", get_role_name(process.role)},
                        {"process_zone", process.zone}}}});
    if (topology.cell_count > 1 && process.cell)
      groups.back()["labels"]["cell"] = fmt::to_string(to_integer(*process.cell));
  }
  return replace_public_file(path, groups.dump(2) + "\n");
}

Result<> write_deployment(Topology& topology, const fs::path& output_directory,
                          bool may_self_attach) {
  const fs::path credentials = output_directory / kCredentialsDirectory;
  const fs::path hosts = output_directory / kHostsDirectory;
  for (const fs::path& generated :
       {hosts, output_directory / "cluster.toml", output_directory / kInventoryFile,
        output_directory / "prometheus_targets.json"}) {
    if (fs::exists(credentials) || !fs::exists(generated)) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} has {} but no credentials/: restore the credentials, or use an empty "
                      "directory for a new cluster",
                      output_directory.string(), generated.filename().string());
  }
  const Result<std::vector<fs::path>> previous_configs = list_previous_configs(topology, hosts);
  RETURN_IF_ERROR(previous_configs);
  RETURN_IF_ERROR(check_no_process_renamed(topology, *previous_configs));
  Result<RackCells> racks = find_previous_racks(output_directory);
  RETURN_IF_ERROR(racks);
  RETURN_IF_ERROR(assign_racks(topology, *racks));
  if (!fs::exists(output_directory)) {
    RETURN_IF_ERROR(create_private_directory(output_directory));
    // Lets Prometheus reach its targets file. Every other file is private by itself.
    fs::permissions(output_directory, fs::perms::group_exec | fs::perms::others_exec,
                    fs::perm_options::add);
  }
  RETURN_IF_ERROR(create_credentials(credentials, /*has_client_key=*/false));
  for (const fs::path& file : list_tls_files()) RETURN_IF_ERROR(read_file(credentials / file));
  RETURN_IF_ERROR(load_key(credentials / kClusterKeyFile, Right::kAdminister));
  for (const ProcessSpecification& process : topology.processes) {
    // A gateway from before 0.4.0 has a file but no key, and keeps the rights of client.key.
    const bool uses_client_key = fs::exists(credentials / kClientKeyFile) &&
                                 fs::exists(get_config_path(hosts / process.host, process));
    RETURN_IF_ERROR(
        issue_process_key(topology, process, credentials, may_self_attach || uses_client_key));
  }
  if (topology.cell_count > 1)
    RETURN_IF_ERROR(write_rack_cells(output_directory / kRackCellsFile, *racks));
  RETURN_IF_ERROR(create_private_directory(hosts));
  for (const fs::directory_entry& entry : fs::directory_iterator(hosts)) {
    if (entry.is_directory()) RETURN_IF_ERROR(remove_generated_files(entry.path()));
  }

  std::map<std::string, std::vector<const ProcessSpecification*>> processes_by_host;
  for (const ProcessSpecification& process : topology.processes) {
    processes_by_host[process.host].push_back(&process);
    RETURN_IF_ERROR(write_process_config(topology, process, hosts / process.host));
  }
  for (const auto& [host, processes] : processes_by_host) {
    RETURN_IF_ERROR(write_host_keys(topology, processes, credentials, hosts / host));
  }
  RETURN_IF_ERROR(write_inventory(topology, output_directory));
  RETURN_IF_ERROR(write_prometheus_targets(topology, output_directory / "prometheus_targets.json"));
  return write_client_config(topology, output_directory / "cluster.toml",
                             fs::path(kCredentialsDirectory) / kClusterKeyFile);
}

}  // namespace buddy
