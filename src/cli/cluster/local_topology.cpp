#include "cli/cluster/local_topology.h"

#include <sys/socket.h>

#include <algorithm>
#include <random>
#include <regex>

#include "daemon/daemon_config.h"
#include "runtime/file_descriptor.h"
#include "runtime/socket_address.h"

namespace buddy {
namespace {

constexpr uint32_t kZoneCount = 3;
// The default numbers of servers.
constexpr uint32_t kOnlyCellServerCount = 9;
constexpr uint32_t kCellServerCount = 6;
// Linux assigns the ports from 32768 to outgoing connections.
constexpr uint32_t kFirstPort = 10000;
constexpr uint32_t kEndPort = 32768;
constexpr uint32_t kMaxAddressComponent = 250;
// In network namespaces, each further cell has its own control hosts, above a drill's clients.
constexpr uint32_t kCellHostOffset = 20;

std::string generate_loopback_host() {
  std::random_device random;
  std::uniform_int_distribution<uint32_t> component(1, kMaxAddressComponent);
  return fmt::format("127.{}.{}.{}", component(random), component(random), component(random));
}

// Another program may listen on the port at the wildcard address.
bool is_port_free(const std::string& host, uint32_t port) {
  const Resolution addresses = resolve_address(join_address(host, port));
  const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return addresses && bind(probe.get(), addresses->front().get(), addresses->front().size) == 0;
}

// Chooses the zone, the cell and the rack of each further server.
class ServerLayout {
 public:
  struct Position {
    uint32_t zone_number = 0;
    uint32_t cell = 0;
    uint32_t rack_number = 0;
    uint32_t host_number = 0;  // In the rack.
  };

  ServerLayout(uint32_t cell_count, uint32_t servers_per_rack)
      : cell_count_(cell_count), servers_per_rack_(servers_per_rack) {}

  void remove_cell(uint32_t cell) {
    for (auto& [name, zone] : zones_) zone.cells[cell].server_count = UINT32_MAX;
  }

  uint32_t get_server_count() const { return server_count_; }

  void add_existing_server(const ProcessSpecification& server) {
    Zone& zone = get_zone(server.zone);
    Cell& cell = zone.cells[to_integer(server.cell.value_or(kRootCell))];
    const auto next_number = static_cast<uint32_t>(zone.rack_sizes.size() + 1);
    cell.rack_number = zone.rack_numbers.try_emplace(server.rack, next_number).first->second;
    count_server(zone, cell);
  }

  // The zones take turns, and in each the cell with the fewest servers grows.
  Position add_server() {
    const uint32_t zone_number = server_count_ % kZoneCount + 1;
    Zone& zone = get_zone(fmt::format("zone-{}", zone_number));
    const auto cell = std::ranges::min_element(zone.cells, {}, &Cell::server_count);
    if (cell->rack_number == 0 || zone.rack_sizes[cell->rack_number] >= servers_per_rack_)
      cell->rack_number = static_cast<uint32_t>(zone.rack_sizes.size() + 1);
    count_server(zone, *cell);
    return {zone_number, static_cast<uint32_t>(cell - zone.cells.begin()), cell->rack_number,
            zone.rack_sizes[cell->rack_number]};
  }

 private:
  struct Cell {
    uint32_t server_count = 0;
    uint32_t rack_number = 0;  // Of its latest server.
  };
  struct Zone {
    std::vector<Cell> cells;
    std::map<std::string, uint32_t> rack_numbers;  // Of the existing servers.
    std::map<uint32_t, uint32_t> rack_sizes;
  };

  Zone& get_zone(const std::string& name) {
    zones_[name].cells.resize(cell_count_);
    return zones_[name];
  }

  void count_server(Zone& zone, Cell& cell) {
    ++server_count_;
    ++cell.server_count;
    ++zone.rack_sizes[cell.rack_number];
  }

  const uint32_t cell_count_;
  const uint32_t servers_per_rack_;
  uint32_t server_count_ = 0;
  std::map<std::string, Zone> zones_;
};

class EntryWriter {
 public:
  // An empty `loopback_host` selects network namespaces.
  EntryWriter(std::string loopback_host, uint32_t next_port)
      : loopback_host_(std::move(loopback_host)), next_port_(next_port) {}

  Result<> add_controllers(uint32_t cell) {
    const uint32_t host_number = cell == 0 ? 1 : kCellHostOffset + cell;
    if (loopback_host_.empty() && host_number > kMaxAddressComponent) {
      return make_error(ErrorCode::kOutOfRange, "network namespaces allow {} cells", cell);
    }
    for (uint32_t zone_number = 1; zone_number <= kZoneCount; ++zone_number) {
      begin_entry(Role::kController, fmt::format("10.{}.0.{}", zone_number, host_number));
      text_ += fmt::format("zone = \"zone-{}\"\n", zone_number);
      if (cell == 0) {
        RETURN_IF_ERROR(add_port("port", count_ports(Role::kController)));
        RETURN_IF_ERROR(add_port("etcd.port", count_ports(Role::kEtcd)));
        continue;
      }
      text_ += fmt::format("cells = [{}]\n", cell);
      const uint32_t port_count = count_ports(Role::kController) + count_ports(Role::kEtcd);
      RETURN_IF_ERROR(add_port("cell_port", port_count));
    }
    return {};
  }

  // A gateway or an API.
  Result<> add_front_end(Role role) {
    begin_entry(role, "10.0.0.2");
    text_ += fmt::format("name = \"{}-1\"\n", get_role_name(role));
    return add_port("port", count_ports(role));
  }

  Result<> add_server(ServerLayout& layout, uint32_t servers_per_rack, uint32_t loop_count) {
    const auto [zone_number, cell, rack_number, host_number] = layout.add_server();
    if (loopback_host_.empty() && std::max(rack_number, host_number) > kMaxAddressComponent) {
      return make_error(ErrorCode::kOutOfRange,
                        "--servers-per-rack {0}: network namespaces allow {1} racks per zone and "
                        "{1} servers per rack",
                        servers_per_rack, kMaxAddressComponent);
    }
    begin_entry(Role::kServer, fmt::format("10.{}.{}.{}", zone_number, rack_number, host_number));
    text_ += fmt::format("name = \"server-{0}\"\nzone = \"zone-{1}\"\nrack = \"rack-{1}-{2}\"\n",
                         layout.get_server_count(), zone_number, rack_number);
    if (cell != 0) text_ += fmt::format("cell = {}\n", cell);
    return add_port("port", count_ports(Role::kServer, loop_count));
  }

  const std::string& get_text() const { return text_; }

 private:
  static uint32_t count_ports(Role role, uint32_t loop_count = 1) {
    return ProcessSpecification{.role = role, .loop_count = loop_count}.get_port_count();
  }

  void begin_entry(Role role, const std::string& namespace_host) {
    text_ += fmt::format("\n[[{}]]\nhost = \"{}\"\n", get_role_name(role),
                         loopback_host_.empty() ? namespace_host : loopback_host_);
  }

  Result<> add_port(std::string_view key, uint32_t port_count) {
    if (loopback_host_.empty()) return {};
    for (uint32_t free_count = 0; free_count < port_count; ++next_port_) {
      if (next_port_ >= kEndPort) {
        return make_error(ErrorCode::kNoSpace, "too few free ports from {} to {} on {}", kFirstPort,
                          kEndPort - 1, loopback_host_);
      }
      free_count = is_port_free(loopback_host_, next_port_) ? free_count + 1 : 0;
    }
    text_ += fmt::format("{} = {}\n", key, next_port_ - port_count);
    return {};
  }

  std::string loopback_host_;
  uint32_t next_port_;
  std::string text_;
};

std::string convert_to_literal(const std::string& value) {
  const bool is_integer =
      !value.empty() && value.find_first_not_of("0123456789") == std::string::npos;
  const bool is_literal =
      is_integer || value == "true" || value == "false" || value.starts_with('[');
  return is_literal ? value : quote_toml(value);
}

Result<> check_added_cells(const LocalTopologyOptions& options, uint32_t added_cell_count,
                           size_t added_server_count) {
  if (added_server_count >= size_t{added_cell_count} * kZoneCount) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "--cells {} --servers {}: each new cell needs a new server in each of the {} "
                    "zones, so expected {} more",
                    options.cell_count.value_or(1), options.server_count.value_or(0), kZoneCount,
                    size_t{added_cell_count} * kZoneCount - added_server_count);
}

// Returns dotted top-level keys with their values in TOML syntax.
Result<std::map<std::string, std::string>> collect_defaults(const LocalTopologyOptions& options) {
  std::map<std::string, std::string> literals = {
      {"defaults.data_directory", R"("../../data/{name}")"},
      {"defaults.metrics_host", R"("{host}")"},
      {"defaults.dashboard_host", R"("{host}")"},
      {"defaults.gateway.listen", R"(["unix:../../nbd.sock"])"},
      // Stores are sparse, so this lets large thin volumes fit on a small disk.
      {"defaults.server.capacity", R"("8T")"}};
  if (!options.network_namespace_directory.empty()) {
    literals["network_namespace_directory"] =
        quote_toml(std::filesystem::absolute(options.network_namespace_directory));
  }
  for (const std::string& assignment : options.assignments) {
    const size_t separator = assignment.find('=');
    const std::string key = assignment.substr(0, separator);
    if (separator == std::string::npos || key.find('.') == std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--set '{}': expected ROLE.KEY=VALUE or settings.KEY=VALUE", assignment);
    }
    literals[key.starts_with("settings.") ? key : "defaults." + key] =
        convert_to_literal(assignment.substr(separator + 1));
  }
  return literals;
}

}  // namespace

Result<std::string> format_local_topology(const LocalTopologyOptions& options) {
  const auto literals = collect_defaults(options);
  if (!literals) return tl::unexpected(literals.error());
  std::string text =
      "# `buddy cluster up` and `start` apply this file to the processes they start.\n";
  const uint32_t cell_count = options.cell_count.value_or(1);
  if (cell_count > 1) text += fmt::format("cell_count = {}\n", cell_count);
  for (const auto& [key, literal] : *literals) text += fmt::format("{} = {}\n", key, literal);

  // load_topology reports an invalid value.
  const auto loops = literals->find("defaults.server.loops");
  const auto loop_count = static_cast<uint32_t>(std::clamp<long>(
      loops != literals->end() ? std::strtol(loops->second.c_str(), nullptr, 10) : 1, 1,
      kMaxLoopCount));

  EntryWriter writer(options.network_namespace_directory.empty() ? generate_loopback_host() : "",
                     kFirstPort);
  for (uint32_t cell = 0; cell < cell_count; ++cell) RETURN_IF_ERROR(writer.add_controllers(cell));
  RETURN_IF_ERROR(writer.add_front_end(Role::kGateway));
  RETURN_IF_ERROR(writer.add_front_end(Role::kApi));
  ServerLayout layout(cell_count, options.servers_per_rack);
  const uint32_t server_count = options.server_count.value_or(
      cell_count == 1 ? kOnlyCellServerCount : cell_count * kCellServerCount);
  RETURN_IF_ERROR(check_added_cells(options, cell_count > 1 ? cell_count : 0, server_count));
  while (layout.get_server_count() < server_count)
    RETURN_IF_ERROR(writer.add_server(layout, options.servers_per_rack, loop_count));
  return text + writer.get_text();
}

Result<std::string> extend_local_topology(std::string text, const Topology& topology,
                                          const LocalTopologyOptions& options) {
  const uint32_t cell_count = options.cell_count.value_or(topology.cell_count);
  if (cell_count < topology.cell_count) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "--cells {}: the cluster has {} cells, and `cluster up` only adds cells",
                      cell_count, topology.cell_count);
  }
  const uint32_t added_cell_count = cell_count - topology.cell_count;
  const auto servers = topology.get_processes(Role::kServer);
  const size_t server_count =
      options.server_count.value_or(servers.size() + size_t{added_cell_count} * kCellServerCount);
  if (server_count < servers.size()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "--servers {}: the cluster has {} servers, and `cluster up` only adds servers",
        server_count, servers.size());
  }
  RETURN_IF_ERROR(check_added_cells(options, added_cell_count, server_count - servers.size()));
  uint32_t last_port = 0;
  for (const auto& process : topology.processes)
    last_port = std::max(last_port, process.get_last_port());
  EntryWriter writer(topology.network_namespace_directory.empty() ? servers.back()->host : "",
                     last_port + 1);
  for (uint32_t cell = topology.cell_count; cell < cell_count; ++cell)
    RETURN_IF_ERROR(writer.add_controllers(cell));
  ServerLayout layout(cell_count, options.servers_per_rack);
  for (const ProcessSpecification* server : servers) layout.add_existing_server(*server);
  for (const uint32_t cell : topology.removed_cells) layout.remove_cell(cell);
  while (layout.get_server_count() < server_count)
    RETURN_IF_ERROR(
        writer.add_server(layout, options.servers_per_rack, servers.back()->loop_count));
  if (added_cell_count > 0) {
    text = fmt::format("cell_count = {}\n", cell_count) +
           std::regex_replace(text, std::regex("(^|\n) *cell_count *=.*\n"), "$1");
  }
  return text + writer.get_text();
}

}  // namespace buddy
