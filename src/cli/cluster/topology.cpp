#include "cli/cluster/topology.h"

#include <algorithm>
#include <array>
#include <set>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/replace.hpp>

#include "admin/cluster_settings.h"
#include "daemon/api_daemon.h"
#include "rpc/validation.h"
#include "runtime/socket_address.h"

namespace buddy {
namespace {

struct RoleTraits {
  const char* name;
  uint32_t default_port;
  uint32_t fixed_port_count;
};

const RoleTraits& get_traits(Role role) {
  static constexpr std::array<RoleTraits, 5> kTraits = {{{"etcd", 7020, 3},
                                                         {"controller", 7000, 3},
                                                         {"server", 7100, 1},
                                                         {"gateway", 7040, 1},
                                                         {"api", 7080, 2}}};
  return kTraits.at(static_cast<size_t>(role));
}

constexpr uint32_t kMaxServersPerEntry = 1000;
// The ports of the cells other than 0. Each further entry on one host begins a range later.
constexpr uint32_t kDefaultCellPort = 17000;
constexpr uint32_t kCellPortRangeSize = 2000;
constexpr const char* kDefaultGatewaySocket = "unix:/run/buddy/nbd.sock";

// The keys that the topology interprets itself. All others go to the daemon.
const std::set<std::string_view> kTopologyKeys = {
    "name",           "host",         "zone",           "rack", "port",  "count",    "etcd",
    "data_directory", "metrics_host", "dashboard_host", "cell", "cells", "cell_port"};

void read_shared_keys(ConfigTable& table, ProcessSpecification& process) {
  table.read("data_directory", process.data_directory);
  table.validate_path("data_directory", process.data_directory);
  table.read("metrics_host", process.metrics_host);
  table.read("dashboard_host", process.dashboard_host);
}

template <typename Config>
Config validate_tuning(ConfigTable& table, Config config = {}) {
  read_tuning(table, config);
  return config;
}

// Applies [defaults.ROLE] or an entry to `process`.
void read_role_keys(ConfigTable& table, ProcessSpecification& process) {
  read_shared_keys(table, process);
  if (process.role == Role::kServer) {
    process.loop_count =
        validate_tuning(table, ServerConfig{.loop_count = process.loop_count}).loop_count;
  }
  if (process.role == Role::kController) validate_tuning<ControllerConfig>(table);
  if (process.role == Role::kGateway) {
    const auto config = validate_tuning<GatewayConfig>(table);
    if (table.contains("listen")) process.listen_addresses = config.options.listen_addresses;
  }
  if (process.role == Role::kEtcd) validate_tuning<EtcdConfig>(table);
  if (process.role == Role::kApi) validate_tuning<ApiConfig>(table);
  if (process.role != Role::kEtcd && process.role != Role::kGateway) {
    std::string listen_host;
    table.read("listen_host", listen_host);
  }
  for (auto& [key, literal] : table.get_literals()) {
    if (!kTopologyKeys.contains(key)) process.tuning[key] = std::move(literal);
  }
}

void read_location(ConfigTable& entry, ProcessSpecification& process) {
  entry.require({"host"});
  entry.read("host", process.host);
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view(".-_:").find(character) != std::string::npos;
  };
  if (!std::ranges::all_of(process.host, is_allowed) || process.host.find_first_of(".-") == 0 ||
      std::ranges::count(process.host, ':') == 1) {
    entry.reject("host", fmt::format("invalid host '{}': expected a host name or an IP address, "
                                     "without a port",
                                     process.host));
  }
  entry.read_name("zone", process.zone);
  entry.read_name("rack", process.rack);
}

// Whether one machine cannot listen on both.
bool are_overlapping(const std::string& left, const std::string& right) {
  if (get_unix_path(left) || get_unix_path(right)) return left == right;
  const HostAndPort first = parse_host_and_port(left).value_or(HostAndPort{});
  const HostAndPort second = parse_host_and_port(right).value_or(HostAndPort{});
  return first.port == second.port && (first.host == second.host || is_wildcard_host(first.host) ||
                                       is_wildcard_host(second.host));
}

class TopologyReader {
 public:
  TopologyReader(ConfigTable root, bool are_servers_independent)
      : root_(std::move(root)), are_servers_independent_(are_servers_independent) {}

  Result<Topology> read_topology() {
    root_.read("independent_servers", are_servers_independent_);
    read_defaults();
    root_.read_count("cell_count", topology_.cell_count, 1, kMaxCellCount);
    root_.read_counts("removed_cells", topology_.removed_cells, topology_.cell_count - 1);
    if (topology_.is_removed(kRootCell)) root_.reject("removed_cells", "cell 0 cannot be removed");
    read_controllers();
    for (ConfigTable& entry : root_.get_tables("server")) read_servers(entry);
    for (ConfigTable& entry : root_.get_tables("gateway")) read_single(entry, Role::kGateway);
    for (ConfigTable& entry : root_.get_tables("api")) read_single(entry, Role::kApi);
    for (ProcessSpecification& process : topology_.processes) {
      if (process.role != Role::kEtcd || process.has_metrics_port) continue;
      const uint32_t port = process.get_last_port() + 1;
      process.has_metrics_port =
          port <= kMaxPort && !hosts_[process.host].port_owners.contains(port);
    }
    std::ranges::stable_sort(topology_.processes, {}, &ProcessSpecification::role);

    ConfigTable settings = root_.get_table("settings");
    read_settings(settings);
    topology_.settings = settings.get_literals();
    root_.read_path("network_namespace_directory", topology_.network_namespace_directory);
    if (const size_t count = topology_.get_processes(Role::kServer).size(); count < 2) {
      root_.reject("server", fmt::format("found {} servers, but a volume needs 2", count));
    } else if (physical_hosts_.size() < 2) {
      root_.reject("server",
                   fmt::format("all {} servers are on the host {}, but a volume needs 2 hosts: add "
                               "a host, or begin the file of a test cluster with "
                               "independent_servers = true",
                               count, *physical_hosts_.begin()));
    }
    RETURN_IF_ERROR(root_.finish());
    return std::move(topology_);
  }

 private:
  struct HostState {
    std::map<uint32_t, std::string> port_owners;
    std::map<Role, uint32_t> next_ports;
    std::map<Role, uint32_t> process_counts;
    std::set<std::filesystem::path> data_directories;
    std::map<std::string, std::string> socket_owners;
    uint32_t control_entry_count = 0;
  };

  struct ControlEntry {
    ConfigTable table;
    ConfigTable etcd_table;
    ProcessSpecification controller;
    std::vector<uint32_t> cells;  // As listed.
    uint32_t cell_port = 0;
    bool is_used = false;

    // The position of `cell` among the entry's cells other than 0.
    uint32_t get_port_index(uint32_t cell) const {
      if (cells.empty()) return cell - 1;
      return static_cast<uint32_t>(std::count_if(cells.begin(), std::ranges::find(cells, cell),
                                                 [](uint32_t other) { return other != 0; }));
    }
  };

  void read_defaults() {
    ConfigTable defaults = root_.get_table("defaults");
    for (const Role role :
         {Role::kEtcd, Role::kController, Role::kServer, Role::kGateway, Role::kApi}) {
      ProcessSpecification& process = defaults_[role];
      process.role = role;
      if (role == Role::kGateway) {
        process.listen_addresses = {kDefaultGatewaySocket};
        process.tuning["listen"] = fmt::format("[{}]", quote_toml(kDefaultGatewaySocket));
      }
      read_shared_keys(defaults, process);
      ConfigTable table = defaults.get_table(get_role_name(role));
      read_role_keys(table, process);
    }
  }

  // A [[controller]] entry describes a controller and the etcd member beside it, for each of its
  // cells. Without the key `cells`, those are the cells that no entry lists.
  void read_controllers() {
    std::vector<ControlEntry> entries;
    std::set<uint32_t> listed_cells;
    for (ConfigTable& table : root_.get_tables("controller")) {
      const ControlEntry& entry = entries.emplace_back(read_control_entry(table));
      listed_cells.insert(entry.cells.begin(), entry.cells.end());
    }
    for (uint32_t cell = 0; cell < topology_.cell_count; ++cell) {
      if (topology_.is_removed(CellId{cell})) continue;
      uint32_t count = 0;
      for (ControlEntry& entry : entries) {
        const bool is_member = entry.cells.empty() ? !listed_cells.contains(cell)
                                                   : std::ranges::count(entry.cells, cell) > 0;
        if (is_member) add_control_processes(entry, cell, ++count);
      }
      if (count % 2 == 1) continue;
      root_.reject(
          "controller",
          fmt::format("found {} [[controller]] entries{}, expected an odd number, "
                      "normally 3",
                      count, topology_.cell_count > 1 ? fmt::format(" for cell {}", cell) : ""));
    }
    for (ControlEntry& entry : entries) {
      if (!entry.is_used)
        entry.table.reject("cells", "all its cells are removed, or listed by other entries");
    }
  }

  ControlEntry read_control_entry(ConfigTable& table) {
    ControlEntry entry{table, table.get_table("etcd"), defaults_[Role::kController]};
    table.require({"zone"});
    read_location(table, entry.controller);
    table.read_counts("cells", entry.cells, topology_.cell_count - 1);
    entry.cell_port =
        kDefaultCellPort + kCellPortRangeSize * hosts_[entry.controller.host].control_entry_count++;
    table.read_count("cell_port", entry.cell_port, 1, kMaxPort);
    table.ignore({"name", "port"});
    entry.etcd_table.ignore({"name", "port"});
    return entry;
  }

  // `number` counts the cell's entries.
  void add_control_processes(ControlEntry& entry, uint32_t cell, uint32_t number) {
    entry.is_used = true;
    ProcessSpecification controller = entry.controller;
    controller.name = fmt::format("controller-{}", number);
    controller.cell = static_cast<CellId>(cell);
    ProcessSpecification member = defaults_[Role::kEtcd];
    member.name = fmt::format("etcd-{}", number);
    member.cell = controller.cell;
    member.has_metrics_port = cell != 0;
    member.host = controller.host;
    member.zone = controller.zone;
    member.rack = controller.rack;
    if (cell != 0) {
      controller.first_port =
          entry.cell_port +
          entry.get_port_index(cell) * (controller.get_port_count() + member.get_port_count());
      member.first_port = controller.get_last_port() + 1;
    }
    add_process(entry.table, controller);
    add_process(entry.etcd_table, member);
  }

  void read_servers(ConfigTable& entry) {
    ProcessSpecification server = defaults_[Role::kServer];
    entry.require({"zone", "rack"});
    read_location(entry, server);
    if (entry.contains("cell") || topology_.cell_count == 1) {
      uint32_t cell = 0;
      entry.read_count("cell", cell, 0, topology_.cell_count - 1);
      server.cell = static_cast<CellId>(cell);
    }
    uint32_t count = 1;
    entry.read_count("count", count, 1, kMaxServersPerEntry);
    if (count > 1 && entry.contains("name")) entry.reject("name", "not allowed with count above 1");
    for (uint32_t index = 0; index < count; ++index) {
      server.name = make_default_name(server, "");
      add_process(entry, server, index);
    }
  }

  // An entry that describes one process.
  void read_single(ConfigTable& entry, Role role) {
    ProcessSpecification process = defaults_[role];
    read_location(entry, process);
    process.name = make_default_name(process, get_role_name(role) + "-");
    add_process(entry, process);
  }

  std::string make_default_name(const ProcessSpecification& process, std::string_view prefix) {
    return fmt::format("{}{}-{}", prefix, boost::replace_all_copy(process.host, ":", "_"),
                       hosts_[process.host].process_counts[process.role] + 1);
  }

  void add_process(ConfigTable& entry, ProcessSpecification process, uint32_t index_in_entry = 0) {
    HostState& host = hosts_[process.host];
    const uint32_t number = ++host.process_counts[process.role];
    read_role_keys(entry, process);
    // The control processes of the further cells get their names and ports from their entry's.
    const bool is_derived = process.first_port != 0;
    entry.read_name("name", process.name);
    if (is_derived) process.name += fmt::format("-cell-{}", process.cell.value_or(kRootCell));
    if (const Result<> result = validate_name("name", process.name); !result && is_derived)
      entry.reject("name", result.error().message);
    process.has_default_name = !entry.contains("name");
    if (!names_.insert(process.name).second) {
      entry.reject("name", fmt::format("two processes are named '{}'", process.name));
    }
    process.data_directory_pattern =
        boost::replace_all_copy(process.data_directory, "{host}", process.host);
    for (std::string* text :
         {&process.data_directory, &process.metrics_host, &process.dashboard_host}) {
      boost::replace_all(*text, "{name}", process.name);
      boost::replace_all(*text, "{host}", process.host);
      boost::replace_all(*text, "{number}", std::to_string(number));
    }
    if (!host.data_directories
             .insert((std::filesystem::path(process.data_directory) / "").lexically_normal())
             .second) {
      entry.reject("data_directory",
                   fmt::format("two processes on {} use '{}': include {{name}} or {{number}}",
                               process.host, process.data_directory));
    }
    if (process.role == Role::kServer) assign_physical_host(process);
    check_spelling(entry, "host", process.host);
    check_spelling(entry, "zone", process.zone);
    check_spelling(entry, "rack", process.rack, /*scope=*/process.zone);
    check_spelling(entry, "name", process.name);
    if (!is_derived) assign_ports(entry, process, index_in_entry);
    reserve_ports(entry, process, is_derived ? "cell_port" : "port");
    for (const std::string& address : process.listen_addresses) {
      reserve_listen_address(entry, process, address);
    }
    topology_.processes.push_back(std::move(process));
  }

  void assign_physical_host(ProcessSpecification& server) {
    const std::string literal = quote_toml(are_servers_independent_ ? server.name : server.host);
    physical_hosts_.insert(
        boost::to_lower_copy(server.tuning.try_emplace("physical_host", literal).first->second));
  }

  // "a" and "A" would be two failure domains, and so could hold both copies of a volume.
  void check_spelling(ConfigTable& entry, const std::string& key, const std::string& value,
                      const std::string& scope = "") {
    const std::string& first =
        spellings_.try_emplace({key, scope, boost::to_lower_copy(value)}, value).first->second;
    if (first == value) return;
    entry.reject(key, fmt::format("'{}' and the earlier '{}' differ only in case", value, first));
  }

  void reserve_listen_address(ConfigTable& entry, const ProcessSpecification& gateway,
                              const std::string& address) {
    HostState& host = hosts_[gateway.host];
    const auto owner = std::ranges::find_if(host.socket_owners, [&](const auto& other) {
      return are_overlapping(address, other.first);
    });
    if (owner == host.socket_owners.end()) {
      host.socket_owners.emplace(address, gateway.name);
      return;
    }
    entry.reject("listen", fmt::format("{} and {} both listen on {} on {}: give each its own",
                                       owner->second, gateway.name, address, gateway.host));
  }

  void assign_ports(ConfigTable& entry, ProcessSpecification& process, uint32_t index_in_entry) {
    HostState& host = hosts_[process.host];
    uint32_t& next_port =
        host.next_ports.try_emplace(process.role, get_traits(process.role).default_port)
            .first->second;
    if (index_in_entry == 0) entry.read_count("port", next_port, 1, kMaxPort);
    process.first_port = next_port;
    next_port = process.get_last_port() + 1;
  }

  void reserve_ports(ConfigTable& entry, const ProcessSpecification& process, const char* key) {
    for (uint32_t port = process.first_port; port <= process.get_last_port(); ++port) {
      const auto [owner, is_free] = hosts_[process.host].port_owners.emplace(port, process.name);
      if (!is_free) {
        entry.reject(key, fmt::format("{} and {} both use port {} on {}", owner->second,
                                      process.name, port, process.host));
      }
    }
    if (process.get_last_port() > kMaxPort) {
      entry.reject(key, fmt::format("{} needs ports up to {}, above {}", process.name,
                                    process.get_last_port(), kMaxPort));
    }
  }

  ConfigTable root_;
  bool are_servers_independent_;
  Topology topology_;
  std::set<std::string> physical_hosts_;  // In TOML syntax.
  std::map<Role, ProcessSpecification> defaults_;
  std::map<std::string, HostState> hosts_;
  std::set<std::string> names_;
  // By key, scope and lower-case value.
  std::map<std::array<std::string, 3>, std::string> spellings_;
};

}  // namespace

std::string get_role_name(Role role) {
  return get_traits(role).name;
}

uint32_t ProcessSpecification::get_port_count() const {
  return get_traits(role).fixed_port_count - (has_metrics_port ? 0 : 1) +
         (role == Role::kServer ? loop_count * kPortsPerLoop : 0);
}

std::string ProcessSpecification::get_address() const {
  return join_address(host, first_port);
}

std::string ProcessSpecification::get_peer_address() const {
  return role == Role::kEtcd ? join_address(host, first_port + 1) : "";
}

std::string ProcessSpecification::get_metrics_address() const {
  if (!has_metrics_port) return "";
  if (!metrics_host.empty()) return join_address(metrics_host, get_last_port());
  if (!has_host_name(get_address()) || host == "localhost")
    return join_address(host, get_last_port());
  // For etcd, the IPv4 wildcard includes IPv6.
  return join_address(role == Role::kEtcd ? "0.0.0.0" : "::", get_last_port());
}

std::string ProcessSpecification::get_dashboard_address() const {
  return role == Role::kController ? join_address(dashboard_host, first_port + 1) : "";
}

std::vector<uint32_t> ProcessSpecification::get_fill_ports() const {
  std::vector<uint32_t> ports;
  for (uint32_t index = 0; role == Role::kServer && index < loop_count; ++index) {
    ports.push_back(first_port + index * kPortsPerLoop + 1);
  }
  return ports;
}

bool Topology::is_removed(CellId cell) const {
  return std::ranges::count(removed_cells, to_integer(cell)) > 0;
}

std::vector<const ProcessSpecification*> Topology::get_processes(Role role) const {
  std::vector<const ProcessSpecification*> selected;
  for (const auto& process : processes) {
    if (process.role == role) selected.push_back(&process);
  }
  return selected;
}

std::vector<const ProcessSpecification*> Topology::get_processes(Role role, CellId cell) const {
  std::vector<const ProcessSpecification*> selected = get_processes(role);
  std::erase_if(selected, [&](const auto* process) { return process->cell != cell; });
  return selected;
}

Result<Topology> load_topology(const std::filesystem::path& path, bool are_servers_independent) {
  auto root = ConfigTable::load_file(path);
  RETURN_IF_ERROR(root);
  return TopologyReader(std::move(*root), are_servers_independent).read_topology();
}

}  // namespace buddy
