#pragma once

#include <algorithm>

#include "common/units.h"

namespace buddy {

// The period of the client's one recurring timer. Silence is counted in ticks, not read from the
// clock, so that a pause or an overload of this process does not look like the failure of a server.
inline constexpr Duration kClientTickInterval = 100ms;

// Upper limit on the timeout of a lookup or an attach.
inline constexpr Duration kMaxSetupTimeout = 30s;

constexpr uint32_t to_tick_count(Duration duration) {
  return static_cast<uint32_t>(duration / kClientTickInterval);
}

// Deadlines are checked once per tick, so they are set early enough to fail within `timeout`.
constexpr MonotonicTime compute_deadline(MonotonicTime now, Duration timeout) {
  return now + timeout - std::min(kClientTickInterval, timeout / 10);
}

}  // namespace buddy
