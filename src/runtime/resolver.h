#pragma once

#include <functional>
#include <memory>
#include <string>

#include "runtime/callback_queue.h"
#include "runtime/socket_address.h"

namespace buddy {

// An event loop's access to the host cache.
class Resolver {
 public:
  using Callback = std::function<void(const Resolution&)>;

  explicit Resolver(std::shared_ptr<CallbackQueue> queue) : queue_(std::move(queue)) {}

  // Runs `callback` on the loop; inside this call unless the host name is still unknown. The
  // callback may be destroyed on another thread.
  void resolve(const std::string& address, const Callback& callback);

 private:
  std::shared_ptr<CallbackQueue> queue_;
};

}  // namespace buddy
