#pragma once

// Finds the one copy whose move relieves the hottest disk most. A disk is hot once it has been
// busy, and far above the mean load, for minutes. One copy moves at a time, and only if both
// members then have less load than the source, so no load is passed around.

#include <functional>
#include <map>
#include <optional>

#include "control/recovery/volume_plan.h"

namespace buddy {

class LoadShedder {
 public:
  struct Choice {
    const Volume* volume = nullptr;
    Move move;
  };
  // Whether the copy of the volume on the first disk may move to the second.
  using MoveFilter = std::function<bool(const Volume&, const Disk&, const Disk&)>;

  LoadShedder(RecoveryContext& context, const AvailabilityTracker& disks, MoveFilter may_move)
      : context_(context), disks_(disks), may_move_(std::move(may_move)) {}

  // Call it at least every few seconds. The caller starts the result.
  std::optional<Choice> update(MonotonicTime now);
  // Forgets which disks are hot, because an outage, a heal or a move is changing the loads.
  void reset_scores() { scores_.clear(); }
  bool was_recently_shed(VolumeId volume) const { return shed_times_.contains(volume); }

 private:
  double get_load(DiskId disk) const {
    return static_cast<double>(context_.get_disk_status(disk).load);
  }
  void update_scores();
  std::optional<Choice> choose_move(const Disk& source) const;

  RecoveryContext& context_;
  const AvailabilityTracker& disks_;
  MoveFilter may_move_;
  // For about how many samples each disk has been hot.
  std::map<DiskId, int> scores_;
  std::map<VolumeId, MonotonicTime> shed_times_;
  MonotonicTime next_sample_time_ = MonotonicTime::min();
};

}  // namespace buddy
