#include "control/recovery/rebalancer.h"

#include <algorithm>
#include <array>
#include <utility>

namespace buddy {
namespace {

constexpr Duration kDelayAfterRecovery = 30s;
constexpr Duration kUpdateInterval = 250ms;
constexpr size_t kVolumesPerUpdate = 500;
// Each swap pauses its volume for one reconfiguration.
constexpr size_t kMaxSwapsPerUpdate = 25;
constexpr size_t kMaxRestorationsPerCall = 128;
// Each costs a search of all disks.
constexpr size_t kMaxExaminedRebuilds = 8;
constexpr size_t kMaxExaminedTargets = 64;
constexpr int64_t kMaxIncomingMoves = 4;
// With overcommit, an emptier volume would mainly move its reservation.
constexpr uint64_t kMinUtilizedPercent = 5;
// A volume moves only to a disk whose utilization is lower by more than this.
constexpr double kUtilizationThreshold = 0.1;
constexpr double kNearlyFullUtilizationThreshold = 0.02;
// Roles swap only if the members' numbers of primaries, beyond half their copies, differ by more.
constexpr int64_t kPrimaryThreshold = 4;

}  // namespace

Rebalancer::Rebalancer(RecoveryContext& context, const AvailabilityTracker& disks,
                       std::function<void(VolumeId)> on_move_started)
    : context_(context),
      disks_(disks),
      on_move_started_(std::move(on_move_started)),
      next_update_time_(context.get_runtime().get_time() + kDelayAfterRecovery) {}

void Rebalancer::restore_primary(const Volume& volume) {
  if (!should_restore_primary(volume)) return;
  swaps_.push(volume.primary, volume.buddy, volume.id,
              static_cast<uint64_t>(context_.get_request_rate(volume.id)));
}

void Rebalancer::update(MonotonicTime now, size_t urgent_fill_count) {
  for (size_t count = 0; count < kMaxRestorationsPerCall; ++count) {
    const std::optional<VolumeId> id = swaps_.pop(now);
    if (!id) break;
    const Volume* volume = context_.get_state().volumes.find(*id);
    // If this fails, examine_volumes finds the imbalance later.
    if (volume != nullptr && should_restore_primary(*volume)) {
      context_.send_directive(*id, volume->buddy, volume->primary);
    }
  }
  std::erase_if(postponement_end_times_, [now](const auto& entry) { return now >= entry.second; });
  make_rebuild_space(now);
  for (const VolumeId id : temporary_mover_.update(now)) on_move_started_(id);
  // Each move ends with a replay of its own.
  const bool is_recovery_active = disks_.is_mass_outage() || urgent_fill_count > moves_.size();
  if (is_recovery_active) next_update_time_ = now + kDelayAfterRecovery;
  if (is_recovery_active || moves_.contains(shed_volume_)) shedder_.reset_scores();
  if (now < next_update_time_ || !context_.get_state().settings.is_rebalance_enabled()) return;
  next_update_time_ = now + kUpdateInterval;
  examine_volumes();
  examine_disks();
  shed_load(now);
}

void Rebalancer::shed_load(MonotonicTime now) {
  const std::optional<LoadShedder::Choice> choice = shedder_.update(now);
  if (!choice) return;
  shed_volume_ = choice->volume->id;
  start_move(*choice->volume, choice->move);
}

void Rebalancer::set_space_needed(VolumeId volume, bool is_needed) {
  if (is_needed) {
    volumes_without_space_.insert(volume);
  } else {
    volumes_without_space_.erase(volume);
  }
}

std::optional<Move> Rebalancer::find_move(VolumeId volume) const {
  const auto entry = moves_.find(volume);
  return entry == moves_.end() ? temporary_mover_.find_move(volume) : entry->second.move;
}

void Rebalancer::end_move(VolumeId volume) {
  if (const auto node = moves_.extract(volume)) add_pending_change(node.mapped(), -1);
}

void Rebalancer::end_all_moves() {
  moves_.clear();
  pending_changes_.clear();
}

void Rebalancer::postpone_volume(VolumeId volume, MonotonicTime now) {
  postponement_end_times_[volume] =
      now + std::chrono::seconds(context_.get_state().settings.server_wait_seconds());
}

uint64_t Rebalancer::get_utilized_bytes(const Volume& volume) const {
  return compute_utilized_bytes(context_.get_state().settings, volume, context_.get_usage(volume));
}

void Rebalancer::start_move(const Volume& volume, Move move) {
  add_pending_change(moves_[volume.id] = {move, get_utilized_bytes(volume)}, 1);
  on_move_started_(volume.id);
}

void Rebalancer::add_pending_change(const ActiveMove& active, int64_t sign) {
  const int64_t bytes = sign * static_cast<int64_t>(active.size_bytes);
  pending_changes_[active.move.from].outgoing_bytes += bytes;
  pending_changes_[active.move.to].incoming_bytes += bytes;
  pending_changes_[active.move.to].incoming_count += sign;
}

bool Rebalancer::is_movable(const Volume& volume) const {
  const auto is_stable = [&](DiskId disk) {
    return volume.is_complete(disk) && disks_.get_availability(disk).accepts_copies;
  };
  return volume.has_started() && volume.copies.size() == 2 && is_stable(volume.primary) &&
         is_stable(volume.buddy) && !context_.get_state().has_members_on_one_host(volume) &&
         volume.leaving_disk == DiskId{} && !moves_.contains(volume.id) &&
         !postponement_end_times_.contains(volume.id);
}

bool Rebalancer::can_receive(DiskId disk) const {
  const auto pending = pending_changes_.find(disk);
  return disks_.get_availability(disk).accepts_copies && disk != cleared_disk_ &&
         (pending == pending_changes_.end() || pending->second.incoming_count < kMaxIncomingMoves);
}

double Rebalancer::get_min_utilization(const Disk& disk, int64_t removed_bytes) const {
  const auto pending = pending_changes_.find(disk.id);
  if (pending != pending_changes_.end()) removed_bytes += pending->second.outgoing_bytes;
  return context_.get_ledger(disk).get_utilization(-removed_bytes);
}

double Rebalancer::get_max_utilization(const Disk& disk, int64_t added_bytes) const {
  const auto pending = pending_changes_.find(disk.id);
  if (pending != pending_changes_.end()) added_bytes += pending->second.incoming_bytes;
  return context_.get_ledger(disk).get_utilization(added_bytes);
}

double Rebalancer::get_target_utilization_limit(const Disk& source) const {
  const bool is_urgent = context_.get_ledger(source).is_nearly_full();
  return get_min_utilization(source) -
         (is_urgent ? kNearlyFullUtilizationThreshold : kUtilizationThreshold);
}

void Rebalancer::examine_volumes() {
  const auto& volumes = context_.get_state().volumes;
  std::map<DiskId, int64_t> primary_changes;
  size_t swap_count = 0;
  auto entry = volumes.upper_bound(last_examined_volume_);
  for (size_t count = 0; entry != volumes.end(); ++entry, ++count) {
    if (count == kVolumesPerUpdate || swap_count == kMaxSwapsPerUpdate) return;
    const Volume& volume = entry->second;
    last_examined_volume_ = volume.id;
    if (!is_movable(volume)) continue;
    const auto get_excess = [&](DiskId disk) {
      return get_primary_excess(disk) + primary_changes[disk];
    };
    const bool is_unbalanced =
        get_excess(volume.primary) - get_excess(volume.buddy) > kPrimaryThreshold;
    if (is_buddy_preferred(volume).value_or(is_unbalanced) && can_buddy_write(volume) &&
        context_.send_directive(volume.id, volume.buddy, volume.primary)) {
      ++swap_count;
      --primary_changes[volume.primary];
      ++primary_changes[volume.buddy];
    } else {
      separate_members(volume);
    }
  }
  last_examined_volume_ = {};
}

void Rebalancer::separate_members(const Volume& volume) {
  const ClusterState& state = context_.get_state();
  const auto get_zone = [&](DiskId disk) { return state.disks.find(disk)->server->zone_index; };
  if (get_zone(volume.primary) != get_zone(volume.buddy) || state.zone_names.size() < 2) return;
  const DiskId target = context_.choose_copy_target(volume, volume.primary);
  if (target != DiskId{} && get_zone(target) != get_zone(volume.primary) && can_receive(target)) {
    start_move(volume, {volume.buddy, target});
  }
}

std::optional<bool> Rebalancer::is_buddy_preferred(const Volume& volume) const {
  const std::string_view zone = context_.get_preferred_zone(volume);
  const auto is_near = [&](DiskId disk) {
    return context_.get_state().disks.find(disk)->server->zone == zone;
  };
  if (is_near(volume.primary) == is_near(volume.buddy)) return std::nullopt;
  return is_near(volume.buddy);
}

bool Rebalancer::can_buddy_write(const Volume& volume) const {
  return !context_.get_ledger(*context_.get_state().disks.find(volume.buddy))
              .blocks_writes(volume.find_copy(volume.buddy));
}

int64_t Rebalancer::get_primary_excess(DiskId disk) const {
  const Disk& record = *context_.get_state().disks.find(disk);
  return static_cast<int64_t>(record.primary_count - record.volumes.size() / 2);
}

// Without a preferred zone, the role returns to the older copy, which was the first primary. Counts
// alone would give a returned zone the primaries of all the busiest volumes, since they heal first.
bool Rebalancer::should_restore_primary(const Volume& volume) const {
  const ClusterState& state = context_.get_state();
  if (!state.settings.is_rebalance_enabled() || !is_movable(volume) || !can_buddy_write(volume))
    return false;
  // Moving the only primary of a disk would pause the volume and even out nothing.
  return is_buddy_preferred(volume).value_or(volume.copies.front().disk == volume.buddy &&
                                             get_primary_excess(volume.buddy) < kPrimaryThreshold &&
                                             state.disks.find(volume.primary)->primary_count > 1);
}

// Looks for a volume for the next disk that is much emptier than the fullest.
void Rebalancer::examine_disks() {
  const std::vector<const Disk*>& disks = context_.get_state().disks_by_index;
  double highest_limit = 0;
  for (const Disk* disk : disks) {
    if (!disks_.get_availability(disk->id).accepts_copies) continue;
    highest_limit = std::max(highest_limit, get_target_utilization_limit(*disk));
  }
  for (size_t count = 0; count < disks.size(); ++count) {
    const Disk& disk = *disks[next_disk_index_++ % disks.size()];
    if (get_max_utilization(disk) >= highest_limit) continue;
    if (!can_receive(disk.id)) continue;
    move_volume_to(disk);
    return;
  }
}

// The member that stays must be a partner of the target, and in another zone unless the pair
// already shares one.
void Rebalancer::move_volume_to(const Disk& target) {
  const ClusterState& state = context_.get_state();
  double best_limit = get_max_utilization(target);
  const Volume* best_volume = nullptr;
  DiskId best_outgoing_disk{};
  for (const DiskId partner_id : context_.get_partners(target.id)) {
    const Disk& partner = *state.disks.find(partner_id);
    if (!are_independent(partner, target)) continue;
    for (const VolumeId volume_id : partner.volumes) {
      const Volume& volume = *state.volumes.find(volume_id);
      if (!volume.is_member(partner_id)) continue;
      const Disk& outgoing_disk = *state.disks.find(volume.get_other_member(partner_id));
      const double limit = get_target_utilization_limit(outgoing_disk);
      if (limit <= best_limit || shedder_.was_recently_shed(volume_id)) continue;

      const uint64_t utilized_bytes = get_utilized_bytes(volume);
      if (utilized_bytes < volume.get_reserved_bytes() / 100 * kMinUtilizedPercent) continue;
      const auto size_bytes = static_cast<int64_t>(utilized_bytes);
      if (get_min_utilization(outgoing_disk, size_bytes) < get_max_utilization(target, size_bytes))
        continue;
      if (!may_move(volume, outgoing_disk, target)) continue;
      best_limit = limit;
      best_volume = &volume;
      best_outgoing_disk = outgoing_disk.id;
    }
  }
  if (best_volume != nullptr) start_move(*best_volume, {best_outgoing_disk, target.id});
}

bool Rebalancer::may_move(const Volume& volume, const Disk& source, const Disk& target) const {
  const std::string_view preferred_zone = context_.get_preferred_zone(volume);
  return is_movable(volume) && !volume.is_member(target.id) && can_receive(target.id) &&
         keeps_separation(context_.get_state(), volume, source, target) &&
         (source.server->zone != preferred_zone || target.server->zone == preferred_zone) &&
         context_.get_reservable_bytes(target.id, &volume) >= volume.get_reserved_bytes();
}

// One copy moves at a time, so that no more of them move than the rebuild needs.
void Rebalancer::make_rebuild_space(MonotonicTime now) {
  if (now < next_clearing_time_) return;
  next_clearing_time_ = now + kUpdateInterval;
  cleared_disk_ = {};
  const ClusterState& state = context_.get_state();
  if (!state.settings.is_rebalance_enabled() || disks_.is_mass_outage()) return;
  size_t count = 0;
  for (const VolumeId id : volumes_without_space_) {
    if (++count > kMaxExaminedRebuilds) return;
    const Volume* volume = state.volumes.find(id);
    const Disk* disk = volume == nullptr ? nullptr : choose_disk_to_clear(*volume);
    if (disk == nullptr) continue;
    cleared_disk_ = disk->id;
    if (get_min_utilization(*disk) == context_.get_ledger(*disk).get_utilization())
      move_volume_from(*disk);
    return;
  }
}

const Disk* Rebalancer::choose_disk_to_clear(const Volume& volume) const {
  const ClusterState& state = context_.get_state();
  const uint64_t needed_bytes = volume.get_reserved_bytes();
  const auto is_survivor_host = [&](const Disk& disk) {
    return std::ranges::any_of(std::array{volume.primary, volume.buddy}, [&](DiskId member) {
      return volume.is_complete(member) && !state.are_independent(member, disk.id);
    });
  };
  const Disk* best = nullptr;
  uint64_t best_bytes = 0;
  uint64_t total_bytes = 0;
  for (const Disk* disk : state.disks_by_index) {
    if (!disks_.get_availability(disk->id).accepts_copies) continue;
    const uint64_t free_bytes = context_.get_reservable_bytes(disk->id, &volume);
    total_bytes += free_bytes;
    if (is_survivor_host(*disk) || disk->is_unverified(volume) ||
        context_.get_ledger(*disk).get_limit_bytes(/*is_rebuild=*/true) < needed_bytes ||
        (best != nullptr && free_bytes <= best_bytes)) {
      continue;
    }
    best = disk;
    best_bytes = free_bytes;
  }
  return best_bytes < needed_bytes && needed_bytes <= total_bytes ? best : nullptr;
}

// Moves the first copy that has a target to the emptiest one.
void Rebalancer::move_volume_from(const Disk& source) {
  const ClusterState& state = context_.get_state();
  std::vector<const Disk*> targets;
  for (const Disk* disk : state.disks_by_index) {
    if (can_receive(disk->id)) targets.push_back(disk);
  }
  std::ranges::stable_sort(targets, {},
                           [this](const Disk* disk) { return get_max_utilization(*disk); });
  if (targets.size() > kMaxExaminedTargets) targets.resize(kMaxExaminedTargets);
  for (const VolumeId id : source.volumes) {
    const Volume& volume = *state.volumes.find(id);
    if (!is_movable(volume) || get_utilized_bytes(volume) == 0) continue;
    for (const Disk* target : targets) {
      if (keeps_separation(state, volume, source, *target) &&
          context_.get_reservable_bytes(target->id, &volume) >= volume.get_reserved_bytes())
        return start_move(volume, {source.id, target->id});
    }
  }
}

}  // namespace buddy
