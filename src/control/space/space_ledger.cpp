#include "control/space/space_ledger.h"

#include "rpc/space_limits.h"

namespace buddy {
namespace {

constexpr uint32_t kNearlyFullMarginPercent = 5;

}  // namespace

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

uint64_t SpaceLedger::get_reservable_bytes() const {
  return get_reservable_bytes(CopyDemand{});
}

uint64_t SpaceLedger::get_reservable_bytes(const CopyDemand& demand) const {
  // The rest of a rebuild's reservation is unwritten, or is the volume's own temporary data here.
  const uint64_t overlap_bytes =
      demand.is_rebuild ? subtract_saturating(demand.reserved_bytes, demand.missing_bytes) : 0;
  return subtract_saturating(get_limit_bytes(demand.is_rebuild),
                             disk_.reserved_bytes + expected_.queued_bytes +
                                 subtract_saturating(get_excess_bytes(), overlap_bytes));
}

bool SpaceLedger::is_nearly_full() const {
  return get_reservable_bytes() < get_percentage(kNearlyFullMarginPercent);
}

double SpaceLedger::get_utilization(int64_t added_bytes) const {
  return (static_cast<double>(disk_.reserved_bytes + expected_.queued_bytes) +
          static_cast<double>(added_bytes)) /
         static_cast<double>(std::max<uint64_t>(disk_.capacity_bytes, 1));
}

bool SpaceLedger::is_below_floor() const {
  return status_.used_bytes + status_.quarantined_bytes <
         get_percentage(100 - settings_.space_floor_percent());
}

bool SpaceLedger::can_store(const Copy* copy, uint64_t size_bytes) const {
  if (status_.condition == proto::CONDITION_FULL_DISK || blocks_writes(copy)) return false;
  return (copy != nullptr && copy->is_reserved) ||
         status_.claimed_bytes + status_.quarantined_bytes + size_bytes <
             get_percentage(kMaxClaimedPercent);
}

std::optional<uint64_t> SpaceLedger::get_replay_limit_bytes(const Volume& volume) const {
  if (disk_.reserved_bytes < disk_.capacity_bytes || volume.get_lineage().held_bytes() == 0)
    return std::nullopt;
  return subtract_saturating(get_percentage(kMaxClaimedPercent), status_.used_bytes) /
         std::max<size_t>(disk_.volumes.size(), 1);
}

}  // namespace buddy
