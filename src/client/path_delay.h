#pragma once

#include <algorithm>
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
    // The share allows for the jitter of a long path.
    return delay - base_ - base_ / 16;
  }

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

  Duration base_ = Duration::max();
  Duration period_minimum_ = Duration::max();
  // Since the previous and since the current span of kMemory began.
  Duration minimum_ = Duration::max();
  Duration next_minimum_ = Duration::max();
  MonotonicTime memory_end_{};
};

}  // namespace buddy
