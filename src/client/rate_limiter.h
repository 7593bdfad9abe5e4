#pragma once

#include <algorithm>
#include <cstdint>

#include "common/units.h"

namespace buddy {

// A token bucket whose balance may be negative, so that an amount larger than the burst still
// passes.
class RateLimiter {
 public:
  static constexpr Duration kBurstDuration = 100ms;

  // 0 is unlimited. A change refills the bucket.
  void set_rate(uint64_t amount_per_second) {
    if (amount_per_second != amount_per_second_) refill_time_ = {};
    amount_per_second_ = amount_per_second;
  }

  bool is_limited() const { return amount_per_second_ != 0; }
  bool is_full(MonotonicTime now) const { return refill_time_ <= now; }

  // How long to wait before the next `consume`.
  Duration get_delay(MonotonicTime now) const {
    if (!is_limited()) return Duration::zero();
    return std::max(refill_time_ - now - kBurstDuration, Duration::zero());
  }

  // How long `amount` takes at the rate.
  Duration get_duration(uint64_t amount) const {
    if (!is_limited()) return Duration::zero();
    return from_seconds(static_cast<double>(amount) / static_cast<double>(amount_per_second_));
  }

  void consume(MonotonicTime now, uint64_t amount) {
    if (is_limited()) refill_time_ = std::max(refill_time_, now) + get_duration(amount);
  }

 private:
  uint64_t amount_per_second_ = 0;
  MonotonicTime refill_time_{};
};

}  // namespace buddy
