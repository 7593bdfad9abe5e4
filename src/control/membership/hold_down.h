#pragma once

// The only limit on returns: a disk that lost a role gets it back after a hold-down, which doubles
// with each recent loss. A server's absence is a loss for all its volumes, and a failover for one.
// A first short loss is usually a pause or a restart, and its hold-down would only prolong the time
// with one complete copy.

#include <algorithm>
#include <vector>

#include "common/units.h"
#include "rpc/admin.pb.h"

namespace buddy {

inline Duration compute_hold_down(const proto::ClusterSettings& settings,
                                  const std::vector<MonotonicTime>& loss_times,
                                  MonotonicTime start_time) {
  constexpr Duration kFlappingWindow = 10min;
  constexpr Duration kMaxShortLoss = 5s;
  constexpr int kShortLossDivisor = 5;
  // Any sooner, the leader may not yet have noticed that the server is absent.
  constexpr Duration kMinShortHoldDown = 1s;
  const Duration hold_down = 1s * settings.hold_down_seconds();
  const auto loss_count = std::ranges::count_if(
      loss_times, [&](MonotonicTime time) { return time + kFlappingWindow >= start_time; });
  if (loss_count == 1 && start_time < loss_times.back() + kMaxShortLoss)
    return std::min(hold_down, std::max(hold_down / kShortLossDivisor, kMinShortHoldDown));
  return std::min(1s * settings.hold_down_seconds() * (1 << std::max<int64_t>(loss_count - 1, 0)),
                  1s * std::max(settings.hold_down_seconds(), settings.max_hold_down_seconds()));
}

}  // namespace buddy
