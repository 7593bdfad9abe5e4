#pragma once

// Each function runs a daemon on the calling thread until SIGTERM or SIGINT, or a fatal error.

#include "common/result.h"
#include "daemon/daemon_config.h"

namespace buddy {

// Hands the server's roles to others before it returns.
Result<> run_server(const ServerConfig& config);
Result<> run_controller(const ControllerConfig& config);
// Answers the outstanding requests before it returns. It also returns once another process has
// replaced it. With `is_replacement`, it replaces the running gateway of this name.
Result<> run_gateway(const GatewayConfig& config, bool is_replacement = false);

}  // namespace buddy
