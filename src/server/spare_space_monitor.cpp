#include "server/spare_space_monitor.h"

#include "common/log.h"
#include "rpc/space_limits.h"

namespace buddy {
namespace {

constexpr uint64_t kNearlyFullPercent = 95;

}  // namespace

size_t SpareSpaceMonitor::update() {
  if (unscanned_volumes_.empty()) {
    unscanned_volumes_ = store_.list_copies();
    // The store no longer lists a released copy.
    std::erase_if(unscanned_volumes_, [this](VolumeId id) { return entries_.contains(id); });
    for (const auto& [volume, entry] : entries_) unscanned_volumes_.push_back(volume);
  }
  for (size_t count = 0; count < kScannedCopiesPerUpdate && !unscanned_volumes_.empty(); ++count) {
    record_change(unscanned_volumes_.back());
    unscanned_volumes_.pop_back();
  }
  return examine_changed_copies();
}

void SpareSpaceMonitor::record_change(VolumeId volume) {
  if (!std::exchange(entries_[volume].is_changed, true)) changed_volumes_.push_back(volume);
}

void SpareSpaceMonitor::record_write(VolumeId volume, uint64_t size_bytes) {
  if (size_bytes > remaining_bytes_) examine_changed_copies();
  // The store has yet to receive this write.
  remaining_bytes_ = subtract_saturating(remaining_bytes_, size_bytes);
  record_change(volume);
}

size_t SpareSpaceMonitor::examine_changed_copies() {
  const auto& replicas = replicas_.get_replicas();
  const VolumeView missing_view;
  for (const VolumeId volume : changed_volumes_) {
    Entry& entry = entries_.at(volume);
    total_ -= entry.claim;
    unreserved_bytes_ -= entry.unreserved_bytes;
    const CopyState* copy = store_.find_copy(volume);
    if (copy == nullptr || !copy->exists) {
      entries_.erase(volume);
      continue;
    }
    const auto replica = replicas.find(volume);
    const VolumeView& view = replica == replicas.end() ? missing_view : replica->second.get_view();
    entry = {compute_space_claim(*copy, view, store_.get_disk_id())};
    total_ += entry.claim;
    // A copy without a view may have a reservation, or be deleted.
    if (std::ranges::count(view.unreserved, store_.get_disk_id()) > 0)
      entry.unreserved_bytes = entry.claim.used_bytes;
    unreserved_bytes_ += entry.unreserved_bytes;
  }
  const size_t count = changed_volumes_.size();
  changed_volumes_.clear();
  update_shortage();
  return count;
}

void SpareSpaceMonitor::update_shortage() {
  const uint64_t max_claimed_bytes = capacity_bytes_ / 100 * kMaxClaimedPercent;
  const uint64_t spare_bytes = subtract_saturating(max_claimed_bytes, get_claimed_bytes());
  const uint64_t free_bytes =
      subtract_saturating(capacity_bytes_ / 100 * kNearlyFullPercent, total_.used_bytes);
  // A disk with free space can wait for a merge before it fails writes.
  const uint64_t reserved_bytes =
      total_.reserved_bytes - (free_bytes > 0 ? total_.uncertain_bytes : 0);
  const SpaceShortage shortage = spare_bytes > 0                       ? SpaceShortage::kNone
                                 : is_overcommitted()                  ? SpaceShortage::kExhausted
                                 : reserved_bytes >= max_claimed_bytes ? SpaceShortage::kPermanent
                                 : free_bytes == 0                     ? SpaceShortage::kTemporary
                                                                       : SpaceShortage::kReserved;
  remaining_bytes_ = shortage == SpaceShortage::kNone ? spare_bytes : free_bytes;
  store_.set_eager_merges(
      is_overcommitted() ? free_bytes == 0
                         : total_.uncertain_bytes > 0 && spare_bytes == 0 &&
                               (free_bytes == 0 || total_.reserved_bytes >= max_claimed_bytes));
  if (std::exchange(shortage_, shortage) == shortage) return;
  log_event(LogLevel::kWarning, "spare_space_changed", "shortage={} claimed_bytes={} used_bytes={}",
            to_integer(shortage), get_claimed_bytes(), total_.used_bytes);
  on_changed_();
}

}  // namespace buddy
