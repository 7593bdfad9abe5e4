#pragma once

// The controller's rules for the space of one disk. docs/space.md describes them.
//
// From the top, a disk's capacity holds the floor, the reserve for empty buddies, and what volumes
// may reserve. Each server limits its own writes: see replication/spare_space.h.

#include <functional>

#include "control/membership/disk_status.h"
#include "control/state/cluster_state.h"

namespace buddy {

// What a further whole copy of an existing volume needs.
struct CopyDemand {
  uint64_t reserved_bytes = 0;
  // The data that its fill brings.
  uint64_t missing_bytes = 0;
  // The volume lacks its second copy, so it may also use half of the reserve.
  bool is_rebuild = false;
};

// What the leader expects on a disk, beyond its record and its heartbeat.
struct ExpectedSpace {
  uint64_t queued_bytes = 0;  // Reservations in the log queue.
};

// A view of its arguments, which must outlive it.
class SpaceLedger {
 public:
  SpaceLedger(const proto::ClusterSettings& settings, const Disk& disk, const DiskStatus& status,
              const ExpectedSpace& expected = {})
      : settings_(settings), disk_(disk), status_(status), expected_(expected) {}

  // Without the part that quarantined stores occupy.
  uint64_t get_capacity_bytes() const {
    return subtract_saturating(disk_.capacity_bytes, status_.quarantined_bytes);
  }
  // What reservations may take of the empty disk.
  uint64_t get_limit_bytes(bool is_rebuild) const;
  // What new volumes, growth and snapshots may still reserve.
  uint64_t get_reservable_bytes() const;
  // The copy fits if the result is at least `demand.reserved_bytes`.
  uint64_t get_reservable_bytes(const CopyDemand& demand) const;
  // Within 5% of the capacity of refusing new volumes and snapshots.
  bool is_nearly_full() const;
  // The share of the capacity that placement and rebalancing even out, with `added_bytes`.
  double get_utilization(int64_t added_bytes = 0) const;

  bool is_below_floor() const;
  // Whether a member here would take no write. `copy` is null for an empty buddy.
  bool blocks_writes(const Copy* copy) const {
    return status_.lacks_spare_space && (copy == nullptr || !copy->is_reserved);
  }
  // Whether such a member can store `size_bytes` of further writes.
  bool can_store(const Copy* copy, uint64_t size_bytes) const;
  // The most that a replay of `volume` may bring, so that all replays fit together. Nothing if
  // its reservation suffices. An absent disk cannot limit the growth of snapshots, so its
  // reservations can exceed its capacity. The volumes that caused this leave the space to the
  // others.
  std::optional<uint64_t> get_replay_limit_bytes(const Volume& volume) const;

 private:
  uint64_t get_percentage(uint64_t percent) const { return disk_.capacity_bytes * percent / 100; }
  // What the disk stores outside its reservations.
  uint64_t get_excess_bytes() const;

  const proto::ClusterSettings& settings_;
  const Disk& disk_;
  const DiskStatus& status_;
  ExpectedSpace expected_;
};

using LedgerSource = std::function<SpaceLedger(const Disk&)>;

}  // namespace buddy
