#pragma once

// Evens out overcommitted disks during an outage. Temporary buddies are chosen before anyone knows
// how they and the disks' own volumes will grow. A disk that they fill blocks the writes of every
// volume whose only complete copy it has, and those cannot move. So the temporary copies leave it
// earlier, one at a time, for a disk that is emptier.

#include <map>

#include "control/recovery/volume_plan.h"

namespace buddy {

class TemporaryCopyMover {
 public:
  TemporaryCopyMover(RecoveryContext& context, const AvailabilityTracker& disks)
      : context_(context), disks_(disks) {}

  // Ends and starts moves, if that is due. Returns the volumes whose move has started.
  std::vector<VolumeId> update(MonotonicTime now);
  std::optional<Move> find_move(VolumeId volume) const;

 private:
  struct ActiveMove {
    Move move;
    MonotonicTime start_time;
  };

  bool has_ended(VolumeId id, const ActiveMove& active, MonotonicTime now) const;
  bool is_in_move(DiskId disk) const;
  double get_stored_share(const Disk& disk) const;
  std::vector<const Volume*> list_temporary_copies(const Disk& disk) const;
  // Null unless a partner of the volume's primary is emptier than `source`, and as well separated.
  const Disk* choose_target(const Volume& volume, const Disk& source) const;

  RecoveryContext& context_;
  const AvailabilityTracker& disks_;
  std::map<VolumeId, ActiveMove> moves_;
  MonotonicTime next_update_time_ = MonotonicTime::min();
};

}  // namespace buddy
