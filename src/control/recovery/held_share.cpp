#include "control/recovery/held_share.h"

#include <algorithm>

#include "common/seeded_bug.h"

namespace buddy {

HeldShare::HeldShare(Duration retention_time)
    : retention_time_(retention_time),
      current_share_(is_bug_seeded("new_leader_holds_no_share") ? 0 : 1) {}

void HeldShare::record_use(double share, MonotonicTime now) {
  if (share < current_share_ && !is_bug_seeded("held_share_ignores_window"))
    periods_.push_back({current_share_, now + retention_time_});
  current_share_ = share;
  while (!periods_.empty() && periods_.back().share <= share) periods_.pop_back();
  while (!periods_.empty() && periods_.front().expiry_time <= now) periods_.pop_front();
}

double HeldShare::get_share(MonotonicTime now) const {
  const auto period = std::ranges::find_if(
      periods_, [now](const Period& other) { return now < other.expiry_time; });
  return period == periods_.end() ? current_share_ : period->share;
}

}  // namespace buddy
