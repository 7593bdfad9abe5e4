#pragma once

#include <algorithm>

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
  // This many consecutive congested intervals take a FillPacer to its minimum share.
  static constexpr int kBackoffIntervalCount = 7;

  // Call about once a second with the kQuantile latency of that second's small writes, or zero if
  // there were too few to tell.
  void observe(Duration latency, bool was_filling) {
    if (!was_filling && latency > Duration::zero()) {
      baseline_ = baseline_ == Duration::zero() ? latency : baseline_ + (latency - baseline_) / 16;
    }
    if (latency > Duration::zero() && latency < residual_latency_) {
      residual_latency_ += (latency - residual_latency_) / 16;
    }
    is_congested_ = was_filling && latency > kLatencyTarget &&
                    latency > 2 * std::max(baseline_, residual_latency_);
    congested_count_ = is_congested_ ? congested_count_ + 1 : 0;
    if (congested_count_ > kBackoffIntervalCount) residual_latency_ = latency;
  }

  bool is_congested() const { return is_congested_; }

 private:
  Duration baseline_{};
  // The latency that remained with the fills at their minimum share, and so has another cause.
  Duration residual_latency_{};
  int congested_count_ = 0;
  bool is_congested_ = false;
};

}  // namespace buddy
