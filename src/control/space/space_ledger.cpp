#include "control/space/space_ledger.h"

#include "rpc/space_limits.h"

namespace buddy {
namespace {

constexpr uint32_t kNearlyFullMarginPercent = 5;

}  // namespace

uint64_t compute_utilized_bytes(const proto::ClusterSettings& settings, const Volume& volume,
                                const VolumeUsage& usage) {
  return is_overcommit_enabled(settings) ? usage.stored_bytes.value_or(0) + usage.growth_bytes
                                         : volume.get_reserved_bytes();
}

uint64_t SpaceLedger::get_limit_bytes(bool is_rebuild) const {
  const uint32_t reserve_percent = settings_.space_reserve_percent();
  return get_percentage(100 - settings_.space_floor_percent() - reserve_percent) +
         (is_rebuild ? get_percentage(reserve_percent) / 2 : 0);
}

uint64_t SpaceLedger::get_excess_bytes() const {
  return status_.quarantined_bytes +
         std::max(status_.unreserved_bytes,
                  subtract_saturating(status_.used_bytes, disk_.reserved_bytes));
}

uint64_t SpaceLedger::get_stored_bytes() const {
  return status_.used_bytes + status_.quarantined_bytes + expected_.missing_bytes +
         expected_.queued_missing_bytes;
}

uint64_t SpaceLedger::get_reservable_bytes() const {
  const uint64_t limit_bytes = get_limit_bytes(/*is_rebuild=*/false);
  if (!is_overcommit_enabled(settings_))
    return subtract_saturating(limit_bytes, get_reserved_bytes() + get_excess_bytes());
  // A new reservation is expected to fill as far as the setting assumes.
  return std::min(subtract_saturating(
                      apply_overcommit(subtract_saturating(limit_bytes, status_.quarantined_bytes)),
                      get_reserved_bytes()),
                  apply_overcommit(subtract_saturating(limit_bytes, get_stored_bytes())));
}

uint64_t SpaceLedger::get_reservable_bytes(const CopyDemand& demand) const {
  const bool is_rebuild = demand.purpose == CopyPurpose::kRebuild;
  const uint64_t limit_bytes = get_limit_bytes(is_rebuild);
  // This part of the reservation is unwritten, or is the volume's own temporary data here.
  const uint64_t overlap_bytes = subtract_saturating(demand.reserved_bytes, demand.missing_bytes);
  if (!is_overcommit_enabled(settings_)) {
    return subtract_saturating(
        limit_bytes, get_reserved_bytes() +
                         subtract_saturating(get_excess_bytes(), is_rebuild ? overlap_bytes : 0));
  }
  // One volume must be able to fill its whole size.
  const uint64_t data_limit_bytes =
      std::min(limit_bytes, subtract_saturating(limit_bytes + overlap_bytes, get_stored_bytes()));
  if (demand.purpose >= CopyPurpose::kRelief) return data_limit_bytes;
  return std::min(data_limit_bytes,
                  demand.purpose == CopyPurpose::kNewVolume
                      ? get_reservable_bytes()
                      : subtract_saturating(apply_overcommit(limit_bytes), get_reserved_bytes()));
}

bool SpaceLedger::is_overcommitted() const {
  return is_overcommit_enabled(settings_) ||
         disk_.reserved_bytes - disk_.snapshot_bytes > disk_.capacity_bytes;
}

uint64_t SpaceLedger::get_warning_bytes() const {
  return get_limit_bytes(/*is_rebuild=*/false) - get_percentage(kNearlyFullMarginPercent);
}

bool SpaceLedger::is_nearly_full() const {
  return get_warning_bytes() < (is_overcommit_enabled(settings_)
                                    ? get_stored_bytes()
                                    : get_reserved_bytes() + get_excess_bytes());
}

bool SpaceLedger::is_filling() const {
  return is_overcommitted() && get_warning_bytes() < get_forecast_bytes();
}

double SpaceLedger::get_utilization(int64_t added_bytes) const {
  // Data goes before growth: the disk that is fuller now must not be a target.
  const uint64_t max_growth_bytes =
      subtract_saturating(get_warning_bytes(), get_stored_bytes()) / 2;
  const uint64_t bytes =
      is_overcommit_enabled(settings_)
          ? get_stored_bytes() + std::min(expected_.growth_bytes, max_growth_bytes)
          : get_reserved_bytes();
  return divide_by_capacity(static_cast<double>(bytes) + static_cast<double>(added_bytes));
}

double SpaceLedger::get_placement_rank(uint64_t reserved_bytes) const {
  const double reserved_share =
      divide_by_capacity(static_cast<double>(get_reserved_bytes() + reserved_bytes));
  if (!is_overcommit_enabled(settings_)) return reserved_share;
  return (get_utilization() + reserved_share * 100 / settings_.overcommit_percent()) / 2;
}

bool SpaceLedger::may_fit_full_copy(const Volume& volume) const {
  return is_overcommit_enabled(settings_)
             ? get_stored_bytes() < get_limit_bytes(/*is_rebuild=*/false)
             : get_reservable_bytes() >= volume.get_reserved_bytes();
}

bool SpaceLedger::is_below_floor() const {
  return status_.used_bytes + status_.quarantined_bytes <
         get_percentage(100 - settings_.space_floor_percent());
}

bool SpaceLedger::can_store(const Copy* copy, uint64_t size_bytes) const {
  if (status_.condition == proto::CONDITION_FULL_DISK || blocks_writes(copy)) return false;
  return size_bytes == 0 || (copy != nullptr && copy->is_reserved && !is_overcommitted()) ||
         status_.claimed_bytes + status_.quarantined_bytes + size_bytes <
             get_percentage(kMaxClaimedPercent);
}

std::optional<uint64_t> SpaceLedger::get_replay_limit_bytes(const Volume& volume) const {
  if (status_.is_exhausted) return 0;
  // An absent disk cannot limit the growth of snapshots, so its reservations can exceed its
  // capacity. The volumes that caused this leave the space to the others.
  const bool lacks_space = is_overcommitted() ? !is_below_floor()
                                              : disk_.reserved_bytes >= disk_.capacity_bytes &&
                                                    volume.get_lineage().held_bytes() > 0;
  if (!lacks_space) return std::nullopt;
  return 1 + subtract_saturating(get_percentage(kMaxClaimedPercent), status_.used_bytes) /
                 std::max<size_t>(disk_.volumes.size(), 1);
}

}  // namespace buddy
