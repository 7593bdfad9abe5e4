#pragma once

#include <algorithm>

#include "common/identifiers.h"
#include "rpc/control.pb.h"
#include "server/fill_pacer.h"

namespace buddy {

// Follows the leases of a flow that has no target's clock to end them: an import or an export.
class LeasedPacer : public FillPacer {
 public:
  explicit LeasedPacer(DiskId target) : target_(target) {}

  void apply_lease(const proto::RateLease& lease, MonotonicTime now) {
    if (lease.number() < lease_number_) return;
    lease_number_ = lease.number();
    const auto flow =
        std::ranges::find(lease.flows(), to_integer(target_), &proto::FlowRate::target);
    set_lease(flow != lease.flows().end() ? flow->bytes_per_second() : 0,
              MonotonicTime(Duration(lease.heartbeat_time())) + 1ms * lease.duration_milliseconds(),
              now);
  }

 private:
  const DiskId target_;
  uint64_t lease_number_ = 0;
};

}  // namespace buddy
