#pragma once

// The daemons' configuration files. docs/configuration.md describes every key.

#include <filesystem>
#include <string>
#include <vector>

#include "common/log.h"
#include "config/client_config.h"
#include "config/config_table.h"
#include "control/controller_options.h"
#include "etcd/client/etcd_log.h"
#include "etcd/launcher/member_launcher.h"
#include "frontend/gateway.h"
#include "server/server_options.h"

namespace buddy {

// Each event loop has a port for clients and peers, and the next one for fills.
inline constexpr uint32_t kPortsPerLoop = 2;
inline constexpr uint32_t kMaxPort = 65535;
inline constexpr uint32_t kMaxLoopCount = 64;

struct DaemonConfig {
  LogLevel log_level = LogLevel::kInfo;
  std::string metrics_address;  // Empty disables the endpoint.
};

struct ServerConfig : DaemonConfig {
  ClientConfig cluster;
  CellId cell = kRootCell;
  std::string name;
  std::string zone;
  std::string rack;
  std::string physical_host;  // Empty selects the host of `address`.
  std::string address;
  std::string listen_host;
  std::string data_directory;
  uint32_t loop_count = 1;
  uint64_t capacity_bytes = 0;  // Of all loops together. 0 selects the default.
  bool is_overcommit_allowed = false;
  uint64_t cache_bytes = ServerOptions{}.cache_bytes;  // Of each loop.
};

struct ControllerConfig : DaemonConfig {
  ControllerOptions options;
  EtcdLogOptions etcd;
  CellAddresses cells;
  std::string data_directory;
  std::string dashboard_address;  // Empty disables the dashboard.
};

struct GatewayConfig : DaemonConfig {
  GatewayOptions options;
  // What options.state_directory is without that key.
  std::string default_state_directory;
  // Serves /metrics/guests also on an address that other hosts reach.
  bool are_guest_metrics_public = false;
};

struct EtcdConfig : DaemonConfig {
  EtcdMemberOptions options;
};

// These read the keys that a topology file passes through to the daemon unchanged.
void read_tuning(ConfigTable& table, ServerConfig& config);
void read_tuning(ConfigTable& table, ControllerConfig& config);
void read_tuning(ConfigTable& table, GatewayConfig& config);
void read_tuning(ConfigTable& table, EtcdConfig& config);

Result<ServerConfig> load_server_config(const std::filesystem::path& path);
Result<ControllerConfig> load_controller_config(const std::filesystem::path& path);
Result<GatewayConfig> load_gateway_config(const std::filesystem::path& path);
Result<EtcdConfig> load_etcd_config(const std::filesystem::path& path);

// Creates the data directory and returns each loop's options. Fails if the directory holds the
// store of a loop beyond loop_count, whose copies would otherwise go offline unnoticed.
Result<std::vector<ServerOptions>> prepare_server_loops(const ServerConfig& config);

}  // namespace buddy
