#pragma once

#include "common/seeded_bug.h"
#include "common/units.h"

namespace buddy {

// Decides whether a fill target may send on its fill port. Its replies hold no rate lease, and a
// frame can arrive long after its source's lease has ended. So the target replies only while it
// knows that the budget is not 0.
class FillPortGate {
 public:
  bool is_open(MonotonicTime now) const {
    return (is_open_ && now <= expiry_) || is_bug_seeded("fill_port_is_always_open");
  }

  // Call every kHeartbeatInterval, and when the settings arrive. After a pause of the process
  // `is_budget_available` may be outdated, so the gate stays closed until the next call.
  void update(bool is_budget_available, MonotonicTime now) {
    is_open_ = is_budget_available && now <= expiry_;
    expiry_ = now + kUpdateTimeout;
  }

 private:
  static constexpr Duration kUpdateTimeout = 2s;

  bool is_open_ = false;
  MonotonicTime expiry_ = MonotonicTime::max();
};

}  // namespace buddy
