#pragma once

// The daemon of the HTTPS API, and its configuration file.

#include "api/https_server.h"
#include "daemon/daemon_config.h"

namespace buddy {

struct ApiConfig : DaemonConfig {
  std::filesystem::path path;  // Of this file, which is read again for new cells.
  CellAddresses cells;
  HttpsServerOptions https;
  uint32_t requests_per_second = 500;  // Of each key.
};

// Reads the keys that a topology file passes through to the daemon unchanged.
void read_tuning(ConfigTable& table, ApiConfig& config);
Result<ApiConfig> load_api_config(const std::filesystem::path& path);

// Runs until SIGTERM or SIGINT, and answers the running requests before it returns.
Result<> run_api(const ApiConfig& config);

}  // namespace buddy
