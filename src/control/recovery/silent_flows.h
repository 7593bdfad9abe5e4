#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "common/units.h"
#include "control/recovery/budget_links.h"
#include "control/recovery/rate_ceilings.h"

namespace buddy {

struct DiskClock {
  // The disk's own clock, as of its last heartbeat. Empty without a session.
  std::optional<MonotonicTime> time;
  bool is_disk_lost = false;
};

// The flows whose rate was withdrawn without an acknowledgement. Their source may be frozen
// together with its clock, and then resumes with a valid lease. It sends until a reply shows that
// the lease has ended on the target's clock. That can happen at any time, so the links keep room
// for one window, and for the rest of the lease if the target may be frozen too.
class SilentFlows {
 public:
  // The bytes that these flows may still put on one link.
  struct LinkBytes {
    uint64_t charged_bytes = 0;
    // The part that only a higher budget allowed, and the leases of lost disks.
    uint64_t outdated_bytes = 0;
  };

  // A disk no longer counts as frozen when its clock has run for `retention_time`.
  SilentFlows(std::function<DiskClock(DiskId)> get_clock, Duration retention_time)
      : get_clock_(std::move(get_clock)), retention_time_(retention_time) {}

  // `remaining_time` is the rest of the lease on the target's clock.
  void add_flow(FlowId id, const LinkPath& path, const RateCeiling& lease, Duration remaining_time);
  // Returns whether the bytes of any flow have changed.
  bool update_flows();
  // Its rate is 0 unless the flow is silent.
  RateCeiling get_lease(FlowId id) const;
  std::vector<LinkBytes> count_link_bytes(const BudgetLinks& links, const Budgets& budgets) const;

 private:
  struct Flow {
    LinkPath path;
    RateCeiling lease;
    Duration remaining_time{};
    bool is_source_lost = false;
    // The first known times since the withdrawal.
    std::optional<MonotonicTime> source_time;
    std::optional<MonotonicTime> target_time;
  };

  // Sets an empty `start_time`.
  bool has_clock_run(DiskId disk, std::optional<MonotonicTime>& start_time) const;

  std::function<DiskClock(DiskId)> get_clock_;
  const Duration retention_time_;
  std::map<FlowId, Flow> flows_;
};

}  // namespace buddy
