#include "runtime/resolver.h"

#include <thread>

namespace buddy {
namespace {

constexpr size_t kMaxThreadCount = 16;

}  // namespace

void Resolver::resolve(const std::string& address, Callback callback) {
  if (!has_host_name(address)) return callback(resolve_address(address));
  std::vector<Callback>& callbacks = callbacks_[address];
  if (callbacks.empty()) queued_addresses_.push_back(address);
  callbacks.push_back(std::move(callback));
  start_lookups();
}

void Resolver::start_lookups() {
  for (; thread_count_ < kMaxThreadCount && !queued_addresses_.empty(); ++thread_count_) {
    // Detached, because getaddrinfo cannot be cancelled and must not delay a shutdown.
    std::thread([this, queue = queue_, address = std::move(queued_addresses_.front())] {
      queue->push_callback([this, address, resolution = resolve_address(address)] {
        finish_lookup(address, resolution);
      });
    }).detach();
    queued_addresses_.pop_front();
  }
}

void Resolver::finish_lookup(const std::string& address, const Resolution& resolution) {
  --thread_count_;
  const auto entry = callbacks_.extract(address);
  for (const Callback& callback : entry.mapped()) callback(resolution);
  start_lookups();
}

}  // namespace buddy
