#pragma once

// Each function runs a daemon on the calling thread until SIGTERM or SIGINT, or a fatal error.

#include "common/result.h"
#include "daemon/daemon_config.h"

namespace buddy {

// Hands the server's roles to others before it returns.
Result<> run_server(const ServerConfig& config);
Result<> run_controller(const ControllerConfig& config);
// Answers the outstanding requests before it returns.
Result<> run_gateway(const GatewayConfig& config);

}  // namespace buddy
