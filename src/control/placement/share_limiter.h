#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "control/state/cluster_state.h"

namespace buddy {

// Limits the share of the new copies that one disk gets to twice its share of the capacity. New
// volumes are the busiest, so an added disk that got all of them would be overloaded, and its loss
// would hit all of them.
//
// It is a token bucket for each disk, on a clock that advances with each new copy.
class ShareLimiter {
 public:
  explicit ShareLimiter(const ClusterState& state) : state_(state) {}

  // Call it when a disk or a server's mode has changed.
  void invalidate_capacity() { total_capacity_bytes_ = 0; }

  bool has_exceeded_share(const Disk& disk) const {
    const auto turn = next_turns_.find(disk.id);
    return turn != next_turns_.end() && turn->second > clock_ + get_interval(disk);
  }

  void record_copy(const Disk& disk) {
    if (total_capacity_bytes_ == 0) {
      for (const Disk* other : state_.disks_by_index) {
        if (!other->is_lost && other->server->mode == proto::MODE_ACTIVE)
          total_capacity_bytes_ += other->capacity_bytes;
      }
    }
    // A disk that had no alternative builds up no debt.
    double& turn = next_turns_[disk.id];
    turn = std::clamp(turn, clock_, clock_ + get_interval(disk)) + get_interval(disk);
    clock_ += 1 / static_cast<double>(total_capacity_bytes_);
  }

 private:
  static constexpr double kMaxShareFactor = 2;

  static double get_interval(const Disk& disk) {
    return 1 / (kMaxShareFactor * static_cast<double>(disk.capacity_bytes));
  }

  const ClusterState& state_;
  uint64_t total_capacity_bytes_ = 0;
  double clock_ = 0;
  boost::unordered_flat_map<DiskId, double> next_turns_;
};

}  // namespace buddy
