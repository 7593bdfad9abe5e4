#pragma once

#include <algorithm>

#include "common/units.h"

namespace buddy {

// The rate of bulk bytes with which a volume has recently kept up. A client cannot see the other
// users of a link, but a volume that is sometimes idle has a demand that fits, whereas a tenant
// that keeps its queue full has none. See journal/bugs/recovery/bulk-window-starves-busy-volume.md.
class DemandEstimator {
 public:
  // No bulk request was outstanding for `duration`.
  void record_idle_time(Duration duration) { idle_time_ += std::max(duration, Duration::zero()); }

  void record_attempt(uint64_t size_bytes, MonotonicTime now) {
    interval_bytes_ += size_bytes;
    const Duration length = now - interval_start_time_;
    if (length < kInterval) return;
    const bool has_kept_up = idle_time_ >= length / kIdleDivisor;
    const double rate = has_kept_up ? static_cast<double>(interval_bytes_) / to_seconds(length) : 0;
    bytes_per_second_ += (rate - bytes_per_second_) * (has_kept_up ? kGain : kBacklogDecay);
    interval_start_time_ = now;
    interval_bytes_ = 0;
    idle_time_ = {};
  }

  // The bytes in flight that the demand needs at that `latency`.
  double get_needed_bytes(Duration latency) const {
    return bytes_per_second_ * to_seconds(latency);
  }

 private:
  static constexpr Duration kInterval = 2s;
  static constexpr int kIdleDivisor = 20;
  static constexpr double kGain = 1.0 / 3;
  // A lasting backlog ends the demand within minutes.
  static constexpr double kBacklogDecay = 0.02;

  MonotonicTime interval_start_time_{};
  uint64_t interval_bytes_ = 0;
  Duration idle_time_{};
  double bytes_per_second_ = 0;
};

}  // namespace buddy
