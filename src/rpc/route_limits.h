#pragma once

#include <algorithm>

#include "rpc/control.pb.h"

namespace buddy {

// Of each list in a RouteRequest. They bound the work and the answer that one request can cause.
inline constexpr size_t kMaxRouteRequestEntries = 4096;
// Longer than any valid name.
inline constexpr size_t kMaxLookupNameBytes = 1024;

inline bool is_within_limits(const proto::RouteRequest& request) {
  const int entry_count =
      std::max({request.names_size(), request.volumes_size(), request.unsubscribed_volumes_size(),
                request.contested_volumes_size(), request.stalled_volumes_size()});
  return static_cast<size_t>(entry_count) <= kMaxRouteRequestEntries &&
         std::ranges::all_of(request.names(), [](const std::string& name) {
           return name.size() <= kMaxLookupNameBytes;
         });
}

}  // namespace buddy
