#include "server/spare_space_monitor.h"

#include "common/log.h"
#include "replication/spare_space.h"

namespace buddy {
namespace {

// For the writes that are in flight when the spare space ends, and for the lag of the estimates.
constexpr uint64_t kMarginPercent = 2;
// Below this used share, unwritten reservations count as spare: an outage of thin volumes would
// otherwise stall writes on mostly empty disks.
constexpr uint64_t kMinUsedPercent = 95;

}  // namespace

void SpareSpaceMonitor::update() {
  uint64_t claimed_bytes = 0;
  uint64_t used_bytes = 0;
  bool is_uncertain = false;
  const auto& replicas = replicas_.get_replicas();
  const VolumeView missing_view;
  for (const VolumeId volume : store_.list_copies()) {
    const auto replica = replicas.find(volume);
    const VolumeView& view = replica == replicas.end() ? missing_view : replica->second.get_view();
    const CopyState& copy = *store_.find_copy(volume);
    const uint64_t copy_bytes = compute_claimed_bytes(copy, view, store_.get_disk_id());
    claimed_bytes += copy_bytes;
    // Any excess is replaced blocks.
    used_bytes += std::min(copy.stored_bytes + copy.tail_bytes, copy_bytes);
    is_uncertain |= has_uncertain_claim(copy, view);
  }
  const uint64_t percent_bytes = store_.get_space_usage().capacity_bytes / 100;
  remaining_bytes_ =
      std::max(subtract_saturating(percent_bytes * (100 - kMarginPercent), claimed_bytes),
               subtract_saturating(percent_bytes * kMinUsedPercent, used_bytes));
  store_.set_eager_merges(remaining_bytes_ == 0 && is_uncertain);
  if (is_exhausted_ == (remaining_bytes_ == 0)) return;
  is_exhausted_ = !is_exhausted_;
  log_event(LogLevel::kWarning, "spare_space_changed", "claimed_bytes={} used_bytes={}",
            claimed_bytes, used_bytes);
  on_changed_();
}

void SpareSpaceMonitor::record_write(uint64_t size_bytes) {
  if (is_exhausted_ || size_bytes == 0) return;
  remaining_bytes_ = subtract_saturating(remaining_bytes_, size_bytes);
  if (remaining_bytes_ == 0) update();
}

}  // namespace buddy
