#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace buddy {

// The period of the timers that check deadlines and reconnect. They run only while there is work.
inline constexpr Duration kClientTickInterval = 100ms;

// Upper limit on the timeout of a lookup or an attach.
inline constexpr Duration kMaxSetupTimeout = 30s;

inline void schedule_tick(Timer& timer) {
  if (!timer.is_started()) timer.start(kClientTickInterval);
}

// Deadlines are checked once per tick, so they are set early enough to fail within `timeout`.
// See ClientOptions for `get_submit_delay`.
inline MonotonicTime compute_deadline(MonotonicTime now, Duration timeout,
                                      const std::function<Duration()>& get_submit_delay = {}) {
  if (get_submit_delay) now -= std::min(get_submit_delay(), timeout / 2);
  return now + timeout - std::min(kClientTickInterval, timeout / 10);
}

}  // namespace buddy
