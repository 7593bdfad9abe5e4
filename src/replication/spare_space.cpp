#include "replication/spare_space.h"

#include <algorithm>

#include "replication/copy_record.h"

namespace buddy {
namespace {

uint64_t compute_max_held_bytes(const VolumeView& view) {
  uint64_t bytes = 0;
  for (const auto& snapshot : view.get_lineage().snapshots()) bytes += snapshot.size_bytes();
  return bytes;
}

// CopyState::snapshot_bytes omits the replaced blocks that the store has yet to find.
uint64_t estimate_held_bytes(const CopyState& copy, const VolumeView& view) {
  const uint64_t excess_bytes =
      subtract_saturating(copy.stored_bytes + copy.tail_bytes, view.size_bytes);
  return std::min(std::max(copy.snapshot_bytes, excess_bytes), compute_max_held_bytes(view));
}

}  // namespace

uint64_t compute_claimed_bytes(const CopyState& copy, const VolumeView& view, DiskId disk) {
  if (!view.is_reserved(disk)) return copy.stored_bytes + copy.tail_bytes;
  return view.size_bytes +
         std::max(view.get_lineage().snapshot_bytes(), estimate_held_bytes(copy, view));
}

bool has_exhausted_snapshot_headroom(const CopyState& copy, const VolumeView& view) {
  // The controller renews a headroom of 1% even on a disk without spare space.
  const uint64_t min_headroom_bytes = copy.stored_bytes / 50;
  return view.get_lineage().snapshot_bytes() <
         std::min(estimate_held_bytes(copy, view) + min_headroom_bytes,
                  compute_max_held_bytes(view));
}

bool has_uncertain_claim(const CopyState& copy, const VolumeView& view) {
  return estimate_held_bytes(copy, view) >
         std::max(copy.snapshot_bytes, view.get_lineage().snapshot_bytes());
}

uint64_t sum_stored_reservations(const Store& store) {
  const uint64_t disk = to_integer(store.get_disk_id());
  uint64_t bytes = 0;
  for (const VolumeId volume : store.list_copies()) {
    const CopyState& copy = *store.find_copy(volume);
    proto::VolumeView view;
    if (view.ParseFromString(load_view(copy)) && is_complete_member(view, store.get_disk_id()) &&
        std::ranges::count(view.unreserved(), disk) == 0) {
      bytes += view.size_bytes() + copy.snapshot_bytes;
    }
  }
  return bytes;
}

}  // namespace buddy
