#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "control/leader_context.h"

namespace buddy {

// Ranks the disks for the empty buddies of one outage. Each buddy adds its volume's writes to a
// server, so a blind choice would saturate some in an outage that the remaining ones can carry.
//
// A rank counts copies of the mean load. Small differences between disks count as none, and a
// volume counts as at least one copy. So alike loads give an even count, which noise cannot
// disturb.
class BuddyLoads {
 public:
  explicit BuddyLoads(const LeaderContext& context) : context_(context) {}

  // Call before get_rank. Once per outage, it reads the loads of all disks.
  void update_ranks();
  // Lower is better.
  double get_rank(DiskId disk) const {
    const auto entry = ranks_.find(disk);
    return entry == ranks_.end() ? 0 : entry->second;
  }
  // `write_load` is from the volume's PartnerRequest.
  void add_buddy(DiskId disk, uint64_t write_load);

 private:
  const LeaderContext& context_;
  boost::unordered_flat_map<DiskId, double> ranks_;
  double mean_copy_load_ = 0;
  MonotonicTime outage_end_time_ = MonotonicTime::min();
};

}  // namespace buddy
