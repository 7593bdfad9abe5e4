#pragma once

#include "control/placement/placement.h"
#include "control/recovery/recovery_planner.h"

namespace buddy {

// Starts the moves that an operator or a resize asks for. It reserves the target, and records
// Volume::leaving_disk. The planner then drains that one copy, also under a later leader.
class VolumeMover {
 public:
  VolumeMover(LeaderContext& context, Placement& placement, RecoveryContext& copies)
      : context_(context), placement_(placement), copies_(copies) {}

  // Queues `entry` with the change, unless it fails.
  Result<> move_volume(const Volume& volume, const proto::MoveVolume& request,
                       proto::LogEntry entry);
  // Moves the copy on `disk`, which cannot grow by `growth_bytes`. It fails unless both copies can
  // then grow, possibly after a further move.
  Result<> move_for_growth(const Volume& volume, const Disk& disk, uint64_t growth_bytes);

 private:
  Result<> check_movable(const Volume& volume) const;
  Result<const Disk*> choose_target(const Volume& volume, const Disk& remaining_member);
  Result<const Disk*> choose_disk_of_server(const Volume& volume, const Disk& remaining_member,
                                            const std::string& server_name) const;
  Result<> start_move(const Volume& volume, const Disk& source, const Disk& target,
                      proto::LogEntry entry);
  void queue_leaving_disk(const Volume& volume, DiskId disk, proto::LogEntry entry);

  LeaderContext& context_;
  Placement& placement_;
  RecoveryContext& copies_;
};

}  // namespace buddy
