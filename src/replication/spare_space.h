#pragma once

// A disk has *spare space* until its copies have reserved or filled nearly all of it. A copy
// without a reservation, and snapshots that have outgrown theirs, may grow only until then. On an
// overcommitted disk only the data counts, and no copy may grow beyond that share.

#include "replication/volume_view.h"
#include "storage/store.h"

namespace buddy {

// What one copy, or a sum of copies, takes of a disk.
struct SpaceClaim {
  uint64_t used_bytes = 0;
  uint64_t size_bytes = 0;  // The volume's. 0 without a reservation.
  // The reservation, and what snapshots hold beyond it. 0 without a reservation.
  uint64_t reserved_bytes = 0;
  // What is not spare. The volumes that have a member without a reservation share the unwritten
  // parts of their reservations. An outage would otherwise stall writes on mostly empty disks.
  uint64_t claimed_bytes = 0;
  // The part of reserved_bytes that counts as held, but that a merge may find to be replaced.
  uint64_t uncertain_bytes = 0;

  SpaceClaim& operator+=(const SpaceClaim& other);
  SpaceClaim& operator-=(const SpaceClaim& other);
};

SpaceClaim compute_space_claim(const CopyState& copy, const VolumeView& view, DiskId disk);

// Whether a write of `write_bytes` may take the snapshots of `copy` beyond their reservation.
bool exceeds_snapshot_headroom(const CopyState& copy, const VolumeView& view, uint64_t write_bytes);

// What the copies of `store` need according to their stored views: the size and the snapshots'
// blocks of each copy with a reservation. Without `are_reservations_recorded`, the complete members
// count.
uint64_t sum_stored_reservations(const Store& store, bool are_reservations_recorded);

}  // namespace buddy
