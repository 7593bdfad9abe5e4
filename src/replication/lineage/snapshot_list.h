#pragma once

// Keeps a copy's list of snapshots right. Invariant: a copy that holds a block version above a
// snapshot's sequence lists that snapshot until it is deleted.
//
// A member learns of a snapshot from its log entry. Every other copy learns of it with the prepare
// or the fill that brings later versions. A deletion is final, so it may spread by any path and at
// any time.

#include <vector>

#include "rpc/lineage.h"
#include "storage/store.h"

namespace buddy {

// Every snapshot through known_through that `sequences` omits has been deleted.
struct SnapshotList {
  std::vector<Sequence> sequences;  // Ascending.
  Sequence known_through = 0;

  bool is_deleted(Sequence snapshot) const {
    return snapshot <= known_through && !std::ranges::binary_search(sequences, snapshot);
  }
};

inline bool has_snapshot(const CopyState& copy, Sequence snapshot) {
  return std::ranges::binary_search(copy.snapshots, snapshot);
}

// Whether the copy may serve the snapshot. A fill or a prepare can list it while some of its writes
// are still in the tail, which queries do not see.
inline bool has_applied_snapshot(const CopyState& copy, Sequence snapshot) {
  return snapshot <= copy.watermark && has_snapshot(copy, snapshot);
}

// The sequence of the newest snapshot in the copy's list or tail, or 0.
Sequence find_last_snapshot(const CopyState& copy);

// Adds the snapshots of `other` to the copy's list, and removes those that it knows to be deleted.
// Creates the copy if need be. Returns false, and changes nothing, if the list would be too long.
[[nodiscard]] bool merge_snapshots(Store& store, VolumeId volume, const SnapshotList& other);

// Removes the snapshot entries through start_sequence from the front of a prepare's `entries`.
SnapshotList take_snapshot_list(std::vector<LogEntry>& entries, Sequence start_sequence);

// Removes from `copy` the snapshots that the controller has deleted, or will never publish.
void drop_deleted_snapshots(Store& store, VolumeId volume, const proto::Lineage& lineage);

}  // namespace buddy
