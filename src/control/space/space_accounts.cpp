#include "control/space/space_accounts.h"

namespace buddy {

uint64_t SpaceAccounts::get_reservable_bytes(const Disk& disk, const Volume* volume) const {
  if (volume == nullptr || !volume->lacks_second_copy())
    return get_ledger(disk).get_reservable_bytes();
  return get_ledger(disk).get_reservable_bytes(
      {volume->get_reserved_bytes(), estimate_missing_bytes_(*volume, disk.id), true});
}

bool SpaceAccounts::can_grow(const Volume& volume, const Disk& disk, uint64_t growth_bytes) const {
  const SpaceLedger ledger = get_ledger(disk);
  return growth_bytes == 0 || (growth_bytes <= ledger.get_reservable_bytes() &&
                               volume.get_reserved_bytes() + growth_bytes <=
                                   ledger.get_limit_bytes(/*is_rebuild=*/false));
}

const Disk* SpaceAccounts::find_limiting_disk(const Volume& volume, uint64_t growth_bytes) const {
  for (const Copy& copy : volume.copies) {
    const Disk* disk = state_.disks.find(copy.disk);
    if (copy.is_reserved && !can_grow(volume, *disk, growth_bytes)) return disk;
  }
  return nullptr;
}

void SpaceAccounts::add_queued_bytes(const Disk& disk, int64_t size_bytes) {
  expected_.resize(state_.disks.size());
  expected_[disk.index].queued_bytes += size_bytes;
}

void SpaceAccounts::hold_space(const Disk& disk, uint64_t size_bytes) {
  const auto held_bytes = static_cast<int64_t>(size_bytes);
  add_queued_bytes(disk, held_bytes);
  queue_.call_when_applied([this, &disk, held_bytes] { add_queued_bytes(disk, -held_bytes); });
}

void SpaceAccounts::hold_copy(const Volume& volume, const Disk& disk) {
  hold_space(disk, volume.get_reserved_bytes());
}

void SpaceAccounts::hold_growth(const Volume& volume, uint64_t growth_bytes) {
  for (const Copy& copy : volume.copies) {
    if (copy.is_reserved) hold_space(*state_.disks.find(copy.disk), growth_bytes);
  }
}

}  // namespace buddy
