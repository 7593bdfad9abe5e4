#pragma once

#include <memory>
#include <string>

#include "runtime/loop_context.h"
#include "runtime/runtime.h"

namespace buddy {

// A Unix socket gets mode 0600, replaces a stale socket file, and is removed with the listener.
Result<std::unique_ptr<Listener>> create_listener(LoopContext& context, const std::string& address,
                                                  Runtime::AcceptHandler on_accept);

}  // namespace buddy
