#include "control/placement/buddy_loads.h"

#include <algorithm>
#include <cmath>

#include "health/stall_bound.h"
#include "rpc/load_unit.h"

namespace buddy {
namespace {

// The failovers of one outage are at most this far apart.
constexpr Duration kMaxFailoverInterval = kStallBound;
// A disk's load counts only as far as it differs from the mean by more than this share.
constexpr double kToleranceShare = 0.25;
// One small request per second. A nearly idle cluster is ranked by count.
constexpr double kMinCopyLoad = compute_request_cost(kBlockBytes);

}  // namespace

void BuddyLoads::update_ranks() {
  const MonotonicTime now = context_.runtime.get_time();
  if (now < outage_end_time_) return;
  outage_end_time_ = now + kMaxFailoverInterval;
  const ClusterState& state = context_.state;
  ranks_.clear();
  double total_load = 0;
  double copy_count = 0;
  for (const Disk* disk : state.disks_by_index) {
    const DiskStatus& status = context_.monitor.get_status(*disk);
    if (!status.is_reachable) continue;
    total_load += ranks_[disk->id] = static_cast<double>(status.load);
    copy_count += static_cast<double>(disk->volumes.size());
  }
  mean_copy_load_ = std::max(total_load / std::max(copy_count, 1.0), kMinCopyLoad);
  for (auto& [disk, rank] : ranks_) {
    const double mean_load = total_load / static_cast<double>(ranks_.size());
    const double tolerance = kToleranceShare * mean_load;
    const double deviation = rank - std::clamp(rank, mean_load - tolerance, mean_load + tolerance);
    rank = std::trunc(deviation / mean_copy_load_);
  }
}

void BuddyLoads::add_buddy(DiskId disk, uint64_t write_load) {
  update_ranks();
  outage_end_time_ = context_.runtime.get_time() + kMaxFailoverInterval;
  ranks_[disk] += std::max(std::trunc(static_cast<double>(write_load) / mean_copy_load_), 1.0);
}

}  // namespace buddy
