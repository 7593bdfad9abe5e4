#pragma once

// Which process runs where. `buddy init` and `buddy cluster` both start from a topology file.

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "common/result.h"

namespace buddy {

enum class Role { kEtcd, kController, kServer, kGateway, kApi };

// Also the name of the role's command and of its configuration table.
std::string get_role_name(Role role);

struct ProcessSpecification {
  Role role = Role::kServer;
  std::string name;
  bool has_default_name = false;
  std::string zone;
  std::string rack;
  std::string host;
  // Absent for a gateway and an API, and for a server until its entry or assign_racks gives it one.
  std::optional<CellId> cell;
  // The process uses get_port_count() consecutive ports:
  //   server:     data and fill for each loop, then metrics
  //   controller: control, dashboard, metrics
  //   etcd:       client, peer, and metrics unless another process has that port
  //   gateway:    metrics
  //   api:        HTTPS, metrics
  uint32_t first_port = 0;
  uint32_t loop_count = 1;
  // A relative path starts from the directory of the generated configuration file.
  std::string data_directory = "/var/lib/buddy/{name}";
  // data_directory before {name} and {number} were replaced.
  std::string data_directory_pattern;
  bool has_metrics_port = true;
  std::string metrics_host;  // Empty selects the interfaces on which `host` is reached.
  std::string dashboard_host = "127.0.0.1";
  std::vector<std::string> listen_addresses;  // A gateway's NBD sockets.
  // Further keys of the daemon's table, in TOML syntax.
  std::map<std::string, std::string> tuning;

  uint32_t get_port_count() const;
  uint32_t get_last_port() const { return first_port + get_port_count() - 1; }
  std::string get_address() const;
  // These are empty for a role that has no such port.
  std::string get_peer_address() const;
  std::string get_metrics_address() const;
  std::string get_dashboard_address() const;
  std::vector<uint32_t> get_fill_ports() const;
};

struct Topology {
  // Ordered by role, which is also the order to start them in.
  std::vector<ProcessSpecification> processes;
  uint32_t cell_count = 1;  // Includes removed_cells, whose numbers are never used again.
  std::vector<uint32_t> removed_cells;
  // The [settings] of a new cluster, in TOML syntax.
  std::map<std::string, std::string> settings;
  // For local clusters. If set, each process runs in the network namespace DIRECTORY/<host>.
  std::string network_namespace_directory;

  bool is_removed(CellId cell) const;
  std::vector<const ProcessSpecification*> get_processes(Role role) const;
  std::vector<const ProcessSpecification*> get_processes(Role role, CellId cell) const;
};

// Assigns the names and ports that the file omits. Appending an entry or raising cell_count never
// changes earlier processes.
// `are_servers_independent` is the default of the file's key independent_servers.
Result<Topology> load_topology(const std::filesystem::path& path,
                               bool are_servers_independent = false);

}  // namespace buddy
