#include "control/space/space_accounts.h"

#include "control/recovery/copy_sizes.h"

namespace buddy {
namespace {

// Each takes a few hash lookups.
constexpr size_t kCopiesPerUpdate = 2500;

}  // namespace

void SpaceAccounts::update_forecasts() {
  const std::vector<const Disk*>& disks = state_.disks_by_index;
  size_t copy_count = 0;
  for (size_t count = 0; count < disks.size() && copy_count < kCopiesPerUpdate; ++count) {
    const Disk& disk = *disks[next_disk_index_++ % disks.size()];
    copy_count += disk.volumes.size();
    update_forecast(disk);
  }
}

void SpaceAccounts::update_forecast(const Disk& disk) {
  expected_.resize(state_.disks.size());
  ExpectedSpace& expected = expected_[disk.index];
  expected.missing_bytes = expected.growth_bytes = 0;
  if (!get_ledger(disk).is_overcommitted()) return;
  for (const VolumeId id : disk.volumes) {
    const Volume& volume = *state_.volumes.find(id);
    const Copy& copy = *volume.find_copy(disk.id);
    if (!copy.is_reserved) continue;
    const VolumeUsage usage = estimators_.get_usage(volume);
    if (!has_base_data(copy))
      expected.missing_bytes += estimators_.estimate_missing_bytes(volume, disk.id);
    if (volume.get_lineage().has_parent()) {
      expected.missing_bytes += subtract_saturating(
          estimate_parent_bytes(volume.get_lineage().parent()), usage.stored_bytes.value_or(0));
    }
    expected.growth_bytes += usage.growth_bytes;
  }
}

uint64_t SpaceAccounts::estimate_parent_bytes(const proto::SnapshotReference& parent) const {
  const Volume* volume = state_.volumes.find(VolumeId{parent.volume()});
  // A parent that is itself a clone has yet to store its blocks.
  if (volume == nullptr || volume->get_lineage().has_parent()) return parent.size_bytes();
  return std::min(parent.size_bytes(),
                  estimators_.get_usage(*volume).stored_bytes.value_or(UINT64_MAX));
}

CopyDemand SpaceAccounts::get_new_demand(uint64_t size_bytes,
                                         const proto::SnapshotReference* parent) const {
  return {CopyPurpose::kNewVolume, size_bytes,
          parent != nullptr ? estimate_parent_bytes(*parent) : 0};
}

CopyDemand SpaceAccounts::get_demand(const Volume& volume, const Disk& disk) const {
  const auto is_filling = [this](DiskId member) {
    return get_ledger(*state_.disks.find(member)).is_filling();
  };
  const CopyPurpose purpose = volume.lacks_second_copy() ? CopyPurpose::kRebuild
                              : is_filling(volume.primary) || is_filling(volume.buddy)
                                  ? CopyPurpose::kRelief
                                  : CopyPurpose::kMove;
  return {purpose, volume.get_reserved_bytes(),
          estimators_.estimate_missing_bytes(volume, disk.id)};
}

uint64_t SpaceAccounts::get_reservable_bytes(const Disk& disk, const Volume* volume) const {
  const SpaceLedger ledger = get_ledger(disk);
  return volume == nullptr ? ledger.get_reservable_bytes()
                           : ledger.get_reservable_bytes(get_demand(*volume, disk));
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

void SpaceAccounts::add_queued_copy(const Disk& disk, const CopyDemand& demand) {
  expected_.resize(state_.disks.size());
  expected_[disk.index].queued_reserved_bytes += demand.reserved_bytes;
  expected_[disk.index].queued_missing_bytes += demand.missing_bytes;
}

void SpaceAccounts::remove_queued_copy(const Disk& disk, const CopyDemand& demand) {
  expected_[disk.index].queued_reserved_bytes -= demand.reserved_bytes;
  expected_[disk.index].queued_missing_bytes -= demand.missing_bytes;
  if (demand.missing_bytes > 0) update_forecast(disk);
}

void SpaceAccounts::hold_space(const Disk& disk, const CopyDemand& demand) {
  add_queued_copy(disk, demand);
  queue_.call_when_applied([this, &disk, demand] { remove_queued_copy(disk, demand); });
}

void SpaceAccounts::hold_copy(const Volume& volume, const Disk& disk) {
  hold_space(disk, get_demand(volume, disk));
}

void SpaceAccounts::hold_growth(const Volume& volume, uint64_t growth_bytes) {
  for (const Copy& copy : volume.copies) {
    if (copy.is_reserved)
      hold_space(*state_.disks.find(copy.disk), {.reserved_bytes = growth_bytes});
  }
}

}  // namespace buddy
