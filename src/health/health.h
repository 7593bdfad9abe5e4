#pragma once

#include <algorithm>
#include <cstdint>

#include "common/units.h"
#include "health/stall_bound.h"

namespace buddy {

// How well a link, a disk or a server works, in ascending order of harm. The health of a path is
// the maximum over its parts.
enum class Health : uint8_t {
  kHealthy,
  // It serves requests, but has been late for a while.
  kDegraded,
  // It answers, but cannot keep serving writes.
  kBlocked,
  // An answer is overdue, or a connection was refused.
  kUnreachable,
};

// A degraded path is replaced wherever a healthy one exists. Elsewhere the network is congested,
// and timeouts are this many times longer, because failovers and resends would add to its queues.
// stall_bound.h has their upper limits.
inline constexpr int kCongestionFactor = 4;

// A busy path's pings wait behind its own requests, and so would those of the idle path that
// replaces it. A path that is timely again is about to recover.
constexpr bool is_worth_moving(Duration busy_round_trip, Duration idle_round_trip) {
  return busy_round_trip > std::max(3 * idle_round_trip, kMaxRoundTrip);
}

constexpr uint32_t encode_health(Health health) {
  return static_cast<uint32_t>(health);
}

constexpr Health decode_health(uint32_t value) {
  return static_cast<Health>(std::min(value, encode_health(Health::kUnreachable)));
}

}  // namespace buddy
