#pragma once

#include <algorithm>

#include "common/units.h"

namespace buddy {

// The period of the timer that checks deadlines and reconnects.
inline constexpr Duration kClientTickInterval = 100ms;

// Upper limit on the timeout of a lookup or an attach.
inline constexpr Duration kMaxSetupTimeout = 30s;

// Deadlines are checked once per tick, so they are set early enough to fail within `timeout`.
constexpr MonotonicTime compute_deadline(MonotonicTime now, Duration timeout) {
  return now + timeout - std::min(kClientTickInterval, timeout / 10);
}

}  // namespace buddy
