#include "control/recovery/temporary_copy_mover.h"

#include <algorithm>

namespace buddy {
namespace {

constexpr Duration kUpdateInterval = 500ms;
constexpr Duration kPairingTimeout = 30s;
// Of the capacity. It exceeds what one move changes, so that no copy moves back.
constexpr double kMinShareDifference = 0.01;
constexpr size_t kExaminedVolumesPerDisk = 4;

}  // namespace

std::vector<VolumeId> TemporaryCopyMover::update(MonotonicTime now) {
  if (now < next_update_time_ || context_.is_mass_failover()) return {};
  next_update_time_ = now + kUpdateInterval;
  const ClusterState& state = context_.get_state();
  std::erase_if(moves_,
                [&](const auto& entry) { return has_ended(entry.first, entry.second, now); });
  if (!state.settings.is_rebalance_enabled()) return {};
  std::vector<VolumeId> started_volumes;
  for (const Disk* source : state.disks_by_index) {
    const SpaceLedger ledger = context_.get_ledger(*source);
    if (!ledger.is_overcommitted() || ledger.is_below_floor() ||
        !disks_.get_availability(source->id).is_readable || is_in_move(source->id)) {
      continue;
    }
    const std::vector<const Volume*> volumes = list_temporary_copies(*source);
    for (size_t count = 0; count < std::min(volumes.size(), kExaminedVolumesPerDisk); ++count) {
      const Volume& volume = *volumes[context_.get_runtime().generate_random() % volumes.size()];
      const Disk* target = choose_target(volume, *source);
      if (target == nullptr) continue;
      moves_[volume.id] = {{source->id, target->id}, now};
      started_volumes.push_back(volume.id);
      break;
    }
  }
  return started_volumes;
}

std::optional<Move> TemporaryCopyMover::find_move(VolumeId volume) const {
  const auto entry = moves_.find(volume);
  return entry == moves_.end() ? std::nullopt : std::optional(entry->second.move);
}

bool TemporaryCopyMover::has_ended(VolumeId id, const ActiveMove& active, MonotonicTime now) const {
  const Volume* volume = context_.get_state().volumes.find(id);
  const Copy* copy = volume != nullptr ? volume->find_copy(active.move.from) : nullptr;
  if (copy == nullptr || copy->is_reserved) return true;
  if (!volume->is_member(active.move.from)) return !volume->is_member(active.move.to);
  return now >= active.start_time + kPairingTimeout ||
         !disks_.get_availability(active.move.to).accepts_copies;
}

bool TemporaryCopyMover::is_in_move(DiskId disk) const {
  return std::ranges::any_of(moves_, [disk](const auto& entry) {
    return entry.second.move.from == disk || entry.second.move.to == disk;
  });
}

double TemporaryCopyMover::get_stored_share(const Disk& disk) const {
  return static_cast<double>(context_.get_ledger(disk).get_stored_bytes()) /
         static_cast<double>(std::max<uint64_t>(disk.capacity_bytes, 1));
}

std::vector<const Volume*> TemporaryCopyMover::list_temporary_copies(const Disk& disk) const {
  std::vector<const Volume*> volumes;
  for (const VolumeId id : disk.volumes) {
    const Volume& volume = *context_.get_state().volumes.find(id);
    if (volume.buddy == disk.id && !volume.find_copy(disk.id)->is_reserved &&
        volume.is_complete(volume.primary) && !volume.is_complete(disk.id) &&
        !moves_.contains(id)) {
      volumes.push_back(&volume);
    }
  }
  return volumes;
}

const Disk* TemporaryCopyMover::choose_target(const Volume& volume, const Disk& source) const {
  const ClusterState& state = context_.get_state();
  const Disk* best = nullptr;
  double best_share = get_stored_share(source) - kMinShareDifference;
  for (const DiskId id : context_.get_partners(volume.primary)) {
    const Disk& disk = *state.disks.find(id);
    const double share = get_stored_share(disk);
    if (share < best_share && disks_.get_availability(id).accepts_copies &&
        !context_.get_ledger(disk).blocks_writes(nullptr) && volume.find_copy(id) == nullptr &&
        !disk.is_unverified(volume) && keeps_separation(state, volume, source, disk) &&
        !is_in_move(id)) {
      std::tie(best, best_share) = std::pair(&disk, share);
    }
  }
  return best;
}

}  // namespace buddy
