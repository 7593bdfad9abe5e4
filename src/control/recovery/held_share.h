#pragma once

#include <deque>

#include "common/units.h"

namespace buddy {

// The highest fraction of the zone budget that a cell's sources may have used recently. Another
// cell may use a fraction only once no window of the budget can include both.
class HeldShare {
 public:
  // Until the first record_use, and for `retention_time` after it, an earlier leader's leases count
  // as the whole budget.
  explicit HeldShare(Duration retention_time);

  // `share` applies from `now` until the next call.
  void record_use(double share, MonotonicTime now);
  double get_share(MonotonicTime now) const;

 private:
  struct Period {
    double share = 0;
    MonotonicTime expiry_time;
  };

  Duration retention_time_;
  double current_share_;
  // The earlier uses that no later one has reached, so their shares descend.
  std::deque<Period> periods_;
};

}  // namespace buddy
