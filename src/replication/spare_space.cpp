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
uint64_t estimate_held_bytes(const CopyState& copy, const VolumeView& view, uint64_t write_bytes) {
  const uint64_t excess_bytes =
      subtract_saturating(copy.stored_bytes + copy.tail_bytes + write_bytes, view.size_bytes);
  return std::min(std::max(copy.snapshot_bytes, excess_bytes), compute_max_held_bytes(view));
}

}  // namespace

SpaceClaim& SpaceClaim::operator+=(const SpaceClaim& other) {
  used_bytes += other.used_bytes;
  size_bytes += other.size_bytes;
  reserved_bytes += other.reserved_bytes;
  claimed_bytes += other.claimed_bytes;
  uncertain_bytes += other.uncertain_bytes;
  return *this;
}

SpaceClaim& SpaceClaim::operator-=(const SpaceClaim& other) {
  used_bytes -= other.used_bytes;
  size_bytes -= other.size_bytes;
  reserved_bytes -= other.reserved_bytes;
  claimed_bytes -= other.claimed_bytes;
  uncertain_bytes -= other.uncertain_bytes;
  return *this;
}

SpaceClaim compute_space_claim(const CopyState& copy, const VolumeView& view, DiskId disk) {
  const uint64_t stored_bytes = copy.stored_bytes + copy.tail_bytes;
  if (!view.is_reserved(disk)) return {.used_bytes = stored_bytes, .claimed_bytes = stored_bytes};
  const uint64_t held_bytes = estimate_held_bytes(copy, view, /*write_bytes=*/0);
  const uint64_t reserved_bytes =
      view.size_bytes + std::max(view.get_lineage().snapshot_bytes(), held_bytes);
  // Any excess is replaced blocks.
  const uint64_t used_bytes = std::min(stored_bytes, reserved_bytes);
  const bool is_pair_reserved = view.is_reserved(view.primary) && view.is_reserved(view.buddy);
  return {.used_bytes = used_bytes,
          .size_bytes = view.size_bytes,
          .reserved_bytes = reserved_bytes,
          .claimed_bytes = is_pair_reserved ? reserved_bytes : used_bytes,
          .uncertain_bytes = subtract_saturating(held_bytes, copy.snapshot_bytes)};
}

bool exceeds_snapshot_headroom(const CopyState& copy, const VolumeView& view,
                               uint64_t write_bytes) {
  const uint64_t reserved_bytes = view.get_lineage().snapshot_bytes();
  if (reserved_bytes >= compute_max_held_bytes(view)) return false;
  // The controller raises the reservation to the held bytes even without spare space.
  return (copy.snapshot_bytes > 0 && copy.snapshot_bytes >= reserved_bytes) ||
         estimate_held_bytes(copy, view, write_bytes) > reserved_bytes;
}

uint64_t sum_stored_reservations(const Store& store, bool are_reservations_recorded) {
  const uint64_t disk = to_integer(store.get_disk_id());
  uint64_t bytes = 0;
  for (const VolumeId volume : store.list_copies()) {
    const CopyState& copy = *store.find_copy(volume);
    proto::VolumeView view;
    if (!view.ParseFromString(load_view(copy))) continue;
    if (!are_reservations_recorded && !is_complete_member(view, store.get_disk_id())) continue;
    const bool is_recorded = view.primary() == disk || view.buddy() == disk ||
                             std::ranges::count(view.retained(), disk) > 0;
    if (is_recorded && std::ranges::count(view.unreserved(), disk) == 0) {
      bytes += view.size_bytes() + copy.snapshot_bytes;
    }
  }
  return bytes;
}

}  // namespace buddy
