#pragma once

// Evens out space, primaries and load, and separates members that share a zone. Every action
// strictly reduces an imbalance that exceeds a threshold, so a balanced cluster stays at rest.

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "control/recovery/load_shedder.h"
#include "control/recovery/return_queue.h"
#include "control/recovery/temporary_copy_mover.h"

namespace buddy {

class Rebalancer {
 public:
  // `on_move_started` runs for each volume for which find_move begins to return a move.
  Rebalancer(RecoveryContext& context, const AvailabilityTracker& disks,
             std::function<void(VolumeId)> on_move_started);

  // The last step of a volume's recovery: queues a swap if the buddy should be the primary.
  void restore_primary(const Volume& volume);
  // Starts the queued swaps whose turn it is.
  // Examines a slice of the cluster if that is due, and recovery has been inactive for a while.
  // `urgent_fill_count` counts the queued and running fills that rank above full copies.
  void update(MonotonicTime now, size_t urgent_fill_count);

  // While `is_needed`, moves other copies away until some disk has space to rebuild `volume`.
  void set_space_needed(VolumeId volume, bool is_needed);

  bool has_queued_swaps() const { return !swaps_.is_idle(); }
  std::optional<Move> find_move(VolumeId volume) const;
  void end_move(VolumeId volume);
  void end_all_moves();
  // Starts no further move or swap of `volume` for server_wait_seconds.
  void postpone_volume(VolumeId volume, MonotonicTime now);

 private:
  struct ActiveMove {
    Move move;
    uint64_t size_bytes = 0;
  };

  // What the active moves will change on a disk.
  struct PendingChange {
    int64_t incoming_bytes = 0;
    int64_t outgoing_bytes = 0;
    int64_t incoming_count = 0;
  };

  bool is_movable(const Volume& volume) const;
  bool can_receive(DiskId disk) const;
  // Bounds of the utilization after the active moves, each of which may or may not be reflected
  // in the ledger yet. A source uses the lower bound and a target the upper one.
  double get_min_utilization(const Disk& disk, int64_t removed_bytes = 0) const;
  double get_max_utilization(const Disk& disk, int64_t added_bytes = 0) const;
  // A copy on `source` moves only to a disk whose utilization is below the result.
  double get_target_utilization_limit(const Disk& source) const;
  uint64_t get_utilized_bytes(const Volume& volume) const;
  void start_move(const Volume& volume, Move move);
  void add_pending_change(const ActiveMove& active, int64_t sign);
  void examine_volumes();
  void separate_members(const Volume& volume);
  // Whether the buddy is in the preferred zone, or nothing if both members or neither are.
  std::optional<bool> is_buddy_preferred(const Volume& volume) const;
  // A primary that takes no write would give its role back at the next one.
  bool can_buddy_write(const Volume& volume) const;
  // Its number of primaries, beyond half of its copies.
  int64_t get_primary_excess(DiskId disk) const;
  bool should_restore_primary(const Volume& volume) const;
  void examine_disks();
  void move_volume_to(const Disk& target);
  // Whether the copy on `source` may move to `target` only to even something out.
  bool may_move(const Volume& volume, const Disk& source, const Disk& target) const;
  void shed_load(MonotonicTime now);
  void make_rebuild_space(MonotonicTime now);
  // The disk that is closest to having space for `volume`, or null if none can get enough.
  const Disk* choose_disk_to_clear(const Volume& volume) const;
  void move_volume_from(const Disk& source);

  RecoveryContext& context_;
  const AvailabilityTracker& disks_;
  std::function<void(VolumeId)> on_move_started_;
  std::map<VolumeId, ActiveMove> moves_;
  std::map<VolumeId, MonotonicTime> postponement_end_times_;
  std::map<DiskId, PendingChange> pending_changes_;
  ReturnQueue swaps_{std::bind_front(&RecoveryContext::get_load_level, &context_)};
  LoadShedder shedder_{context_, disks_, std::bind_front(&Rebalancer::may_move, this)};
  TemporaryCopyMover temporary_mover_{context_, disks_};
  VolumeId shed_volume_{};
  MonotonicTime next_update_time_;
  std::set<VolumeId> volumes_without_space_;
  DiskId cleared_disk_{};  // Receives no move.
  MonotonicTime next_clearing_time_ = MonotonicTime::min();
  VolumeId last_examined_volume_{};
  size_t next_disk_index_ = 0;
};

}  // namespace buddy
