#pragma once

// Carries a gateway's clients from the session files of releases up to 0.3.0 to markers.

#include "daemon/daemon_config.h"
#include "runtime/io_uring_runtime.h"

namespace buddy {

// If there are session files, runs `loop` until a leader has admitted this process. Then adds the
// markers of the sessions, and renames each file to NAME.converted. That may be interrupted and
// repeated, and fails while another process has one of the files open. Returns false if a
// termination signal has ended the wait.
Result<bool> convert_session_files(EventLoop& loop, const GatewayConfig& config);

// Each client in the session files that may still run has one line.
struct UpgradeForecast {
  std::vector<std::string> refused_clients;
  // These continue under a condition that only the cluster knows.
  std::vector<std::string> undecided_clients;
};

// Changes nothing. Fails if a listen address has no session file.
Result<UpgradeForecast> forecast_upgrade(const GatewayConfig& config);

}  // namespace buddy
