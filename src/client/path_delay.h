#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "common/units.h"

namespace buddy {

// Splits the delay of one stage of a volume's path into a base and the time spent in queues.
//
// The base falls with every lower sample. It must also rise, as after a change of route, but a
// standing queue looks the same, and volumes that each accept it would lengthen it without bound.
// So a rise stays provisional for kMemory, and congestion withdraws it.
class PathDelay {
 public:
  // Returns the delay above the base.
  Duration add_sample(MonotonicTime now, Duration delay) {
    if (now >= memory_end_) {
      minimum_ = std::exchange(next_minimum_, Duration::max());
      memory_end_ = now + kMemory;
    }
    for (Duration* value : {&base_, &period_minimum_, &minimum_, &next_minimum_}) {
      *value = std::min(*value, delay);
    }
    return delay - base_;
  }

  // Only for a volume with little in flight: behind many bytes of its own stream, every attempt
  // takes about the longest delay.
  void update_jitter(MonotonicTime send_time, MonotonicTime now, Duration delay) {
    if (send_time < round_start_) return;
    const bool is_rising = delay > round_delay_;
    const bool has_turned = std::exchange(was_rising_, is_rising) != is_rising;
    const Duration change = std::chrono::abs(delay - std::exchange(round_delay_, delay));
    // A standing queue also changes, but in one direction or by a small share of its length.
    const bool is_jitter = has_turned && change > (delay - change - std::min(minimum_, delay)) / 3;
    changes_[change_count_++ % changes_.size()] = is_jitter ? change : 0s;
    auto sorted = changes_;
    std::ranges::sort(sorted);
    jitter_ = sorted[sorted.size() / 2 + 1];
    round_start_ = now;
  }
  // A typical change of the delay between round trips.
  Duration get_jitter() const { return jitter_; }
  // Another path probably has a similar jitter.
  void reset_base() { base_ = period_minimum_ = minimum_ = next_minimum_ = Duration::max(); }

  Duration get_base() const { return base_ == Duration::max() ? 0s : base_; }
  void start_period() { period_minimum_ = Duration::max(); }
  // The volume has had too little in flight since start_period() to cause a delay.
  void raise_base() {
    if (period_minimum_ != Duration::max()) base_ = period_minimum_;
  }
  void handle_congestion() {
    if (base_ > minimum_) base_ -= (base_ - minimum_) / 2;
  }

 private:
  static constexpr Duration kMemory = 10s;

  std::array<Duration, 9> changes_{};
  size_t change_count_ = 0;
  Duration jitter_{};
  bool was_rising_ = false;
  Duration round_delay_{};
  MonotonicTime round_start_{};

  Duration base_ = Duration::max();
  Duration period_minimum_ = Duration::max();
  // Since the previous and since the current span of kMemory began.
  Duration minimum_ = Duration::max();
  Duration next_minimum_ = Duration::max();
  MonotonicTime memory_end_{};
};

}  // namespace buddy
