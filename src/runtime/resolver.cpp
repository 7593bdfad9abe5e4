#include "runtime/resolver.h"

#include "runtime/host_cache.h"

namespace buddy {

void Resolver::resolve(const std::string& address, const Callback& callback) {
  if (const auto resolution = find_cached_address(address)) return callback(*resolution);
  await_cached_address(address, [queue = queue_, callback](Resolution resolution) {
    queue->push_callback([callback, resolution = std::move(resolution)] { callback(resolution); });
  });
}

}  // namespace buddy
