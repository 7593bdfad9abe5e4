#pragma once

#include <cmath>

#include "common/units.h"

namespace buddy {

// A sum whose terms decay exponentially. A steady rate gives its amount in `kSeconds`.
template <int kSeconds>
class DecayingSum {
 public:
  double get_sum(MonotonicTime now) const {
    return sum_ == 0 ? 0 : sum_ * std::exp(-to_seconds(now - time_) / kSeconds);
  }
  double get_rate(MonotonicTime now) const { return get_sum(now) / kSeconds; }

  void add_amount(double amount, MonotonicTime now) {
    sum_ = get_sum(now) + amount;
    time_ = now;
  }

 private:
  double sum_ = 0;
  MonotonicTime time_{};
};

}  // namespace buddy
