#pragma once

#include <memory>
#include <string>

#include "control/controller.h"
#include "rpc/cell_addresses.h"
#include "runtime/runtime.h"

namespace buddy {

// Serves the dashboard, and records its history, until the result is destroyed. Every controller
// shows the leader's answers. However many browsers are open, a controller asks for one summary a
// second and runs one search at a time, because the leader's event loop also serves failovers.
Result<std::unique_ptr<Listener>> start_dashboard(Runtime& runtime, const std::string& address,
                                                  const ControllerOptions& options,
                                                  Controller& controller,
                                                  const CellAddresses& cells = {});

}  // namespace buddy
