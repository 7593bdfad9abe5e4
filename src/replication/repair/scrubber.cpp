#include "replication/repair/scrubber.h"

#include <algorithm>

#include "replication/repair/damage_tracker.h"
#include "replication/wire_codec.h"
#include "rpc/server_condition.h"

namespace buddy {
namespace {

constexpr uint64_t kChunkBytes = 128 * kKiB;
// A pass is stretched to this duration, as long as the rate stays above kMinimumRate.
constexpr Duration kMinimumPassDuration = 10min;
constexpr uint64_t kMinimumRate = 32 * kKiB;
constexpr Duration kIdleInterval = 10s;

}  // namespace

Scrubber::Scrubber(ReplicaHost& host)
    : host_(host), timer_(host.get_runtime().create_timer([this] { scan_next_chunk(); })) {
  timer_->start(add_jitter(host_.get_runtime(), kIdleInterval));
}

// Each pass starts at a random volume, so that frequent restarts starve none.
void Scrubber::start_pass() {
  remaining_volumes_ = host_.get_store().list_copies();
  if (remaining_volumes_.empty()) return;
  const uint64_t shift = host_.get_runtime().generate_random() % remaining_volumes_.size();
  std::rotate(remaining_volumes_.begin(), remaining_volumes_.begin() + static_cast<int64_t>(shift),
              remaining_volumes_.end());
}

void Scrubber::scan_next_chunk() {
  if (remaining_volumes_.empty()) start_pass();
  if (rate_limit_ == 0 || remaining_volumes_.empty() || is_slow_or_hung(host_.get_condition())) {
    return timer_->start(kIdleInterval);
  }
  const VolumeId volume = remaining_volumes_.back();
  if (!host_.get_store().find_copy(volume)->exists) {
    return handle_scan(volume, {.next_block = kMaxVolumeBlocks});
  }
  host_.get_store().scan_blocks(
      volume,
      {.versions = SequenceRanges::make_complete(),
       .first_block = next_block_,
       .max_data_bytes = kChunkBytes},
      [this, volume](const ScanResult& result) { handle_scan(volume, result); });
}

void Scrubber::handle_scan(VolumeId volume, const ScanResult& result) {
  next_block_ = result.next_block % kMaxVolumeBlocks;
  if (next_block_ == 0) remaining_volumes_.pop_back();
  const uint64_t scanned_bytes = count_data_bytes(result.extents);
  scrubbed_bytes_ += scanned_bytes;

  const std::vector<DamagedBlock> damaged = list_damaged_blocks(result.extents);
  host_.get_damage_tracker().record_damage(volume, damaged);
  schedule_next_chunk(scanned_bytes + damaged.size() * kBlockBytes);
}

void Scrubber::schedule_next_chunk(uint64_t scanned_bytes) {
  const uint64_t used_bytes = host_.get_store().get_space_usage().used_bytes;
  const uint64_t rate = std::min(
      std::max<uint64_t>(used_bytes / (kMinimumPassDuration / 1s), kMinimumRate), rate_limit_);
  if (rate == 0) return timer_->start(kIdleInterval);
  const Duration delay = from_seconds(static_cast<double>(std::max(scanned_bytes, kBlockBytes)) /
                                      static_cast<double>(rate));
  timer_->start(remaining_volumes_.empty() ? std::max(delay, kIdleInterval) : delay);
}

}  // namespace buddy
