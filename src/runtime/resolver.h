#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/callback_queue.h"
#include "runtime/socket_address.h"

namespace buddy {

// Resolves host names on a bounded number of short-lived threads. Concurrent requests for one
// address share a lookup.
class Resolver {
 public:
  using Callback = std::function<void(const Resolution&)>;

  // The loop must not run `queue` after it has destroyed the resolver.
  explicit Resolver(std::shared_ptr<CallbackQueue> queue) : queue_(std::move(queue)) {}

  // Runs `callback` on the loop; inside this call if `address` has no host name.
  void resolve(const std::string& address, Callback callback);

 private:
  void start_lookups();
  void finish_lookup(const std::string& address, const Resolution& resolution);

  std::shared_ptr<CallbackQueue> queue_;
  std::map<std::string, std::vector<Callback>> callbacks_;
  std::deque<std::string> queued_addresses_;
  size_t thread_count_ = 0;
};

}  // namespace buddy
