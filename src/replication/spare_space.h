#pragma once

// A disk has *spare space* until it is nearly full, and copies have reserved or filled the rest. A
// copy without a reservation, and snapshots that have outgrown theirs, may grow only until then.

#include "replication/volume_view.h"
#include "storage/store.h"

namespace buddy {

// The bytes of the disk that `copy` has reserved or filled.
uint64_t compute_claimed_bytes(const CopyState& copy, const VolumeView& view, DiskId disk);

// Whether the next overwrite may take the snapshots of `copy` beyond their reservation.
bool has_exhausted_snapshot_headroom(const CopyState& copy, const VolumeView& view);

// Whether compute_claimed_bytes includes blocks that a merge of the index may find to be replaced.
bool has_uncertain_claim(const CopyState& copy, const VolumeView& view);

// What the copies of `store` need according to their stored views: the size and the snapshots'
// blocks of each complete member with a reservation.
uint64_t sum_stored_reservations(const Store& store);

}  // namespace buddy
