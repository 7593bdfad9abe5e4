#pragma once

#include <functional>
#include <memory>

#include "common/metrics.h"
#include "common/result.h"
#include "runtime/runtime.h"
#include "server/server_options.h"
#include "storage/store.h"

namespace buddy {

// One event loop of the storage daemon. Destroying it is equivalent to a crash.
class Server {
 public:
  virtual ~Server() = default;

  // Hands every role to other servers, then stops. Abandons the remaining roles after a timeout.
  virtual void shut_down() = 0;
  virtual void collect_metrics(MetricList& metrics) const = 0;

  // For readiness and the simulator's checkers. Null while the store is being opened.
  virtual Store* get_store() = 0;
};

// Fails if the capacity of `store`, opened with `options`, is below what its copies have reserved.
Result<> check_reservations_fit(const Store& store, const ServerOptions& options);

// `on_stopped` runs once: after shut_down(), or with the error that prevents the server from
// running. It must not destroy the server before returning.
std::unique_ptr<Server> start_server(Runtime& runtime, ServerOptions options,
                                     std::function<void(Result<>)> on_stopped);

}  // namespace buddy
