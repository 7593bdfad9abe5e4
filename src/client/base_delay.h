#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "common/units.h"

namespace buddy {

// The delay of a path without a standing queue: the lowest recent mean over several round trips.
// The lowest single sample would make all of a path's jitter look like a queue.
//
// A queue that never empties would become the base, and grow without bound. So all congested
// volumes drain their queues together, once per period of the wall clock. With clocks that disagree
// by more than the drain, only FlowControl's overload window limits such a queue.
class BaseDelay {
 public:
  static constexpr Duration kPeriod = 5s;
  static constexpr Duration kDrainDuration = 150ms;

  static bool is_drain_time(WallTime time) {
    return time.time_since_epoch() % kPeriod < kDrainDuration;
  }

  // Returns the base. `delay` is of an attempt that was sent at `send_time`.
  Duration add_sample(Duration delay, MonotonicTime send_time, MonotonicTime now,
                      bool is_draining) {
    // The attempts of one round trip share its delay.
    if (send_time < sample_time_) return minimum_;
    sample_time_ = now;
    if (!mean_) mean_ = delay;
    // The mean must forget a queue within a drain, which has few round trips on a long path.
    const int64_t divisor =
        is_draining ? std::clamp<int64_t>(kDrainDuration / 3 / (*mean_ + 1us), 2, 8) : 8;
    *mean_ += (delay - *mean_) / divisor;
    if (now >= period_end_time_) {
      minimum_ = std::exchange(next_minimum_, Duration::max());
      period_end_time_ = now + kPeriod;
    }
    next_minimum_ = std::min(next_minimum_, *mean_);
    return minimum_ = std::min(minimum_, *mean_);
  }

 private:
  MonotonicTime sample_time_ = MonotonicTime::min();
  std::optional<Duration> mean_;
  // Since the previous and since the current period began.
  Duration minimum_ = Duration::max();
  Duration next_minimum_ = Duration::max();
  MonotonicTime period_end_time_{};
};

}  // namespace buddy
