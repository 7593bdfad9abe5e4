#pragma once

#include "common/units.h"

namespace buddy {

// Decides whether fills are hurting this server's foreground writes. The threshold is relative to
// the latency without fills, so that hardware that is always slow does not pin fills at their
// floor.
class CongestionDetector {
 public:
  // Below this latency a server is never congested.
  static constexpr Duration kLatencyTarget = 4ms;
  static constexpr double kQuantile = 0.95;

  // Call about once a second with the kQuantile latency of that second's small writes, or zero if
  // there were too few to tell.
  void observe(Duration latency, bool was_filling) {
    if (!was_filling && latency > Duration::zero()) {
      baseline_ = baseline_ == Duration::zero() ? latency : baseline_ + (latency - baseline_) / 16;
    }
    is_congested_ = was_filling && latency > kLatencyTarget && latency > 2 * baseline_;
  }

  bool is_congested() const { return is_congested_; }

 private:
  Duration baseline_{};
  bool is_congested_ = false;
};

}  // namespace buddy
