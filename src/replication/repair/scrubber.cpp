#include "replication/repair/scrubber.h"

#include <algorithm>

#include "replication/wire_codec.h"
#include "rpc/server_condition.h"

namespace buddy {
namespace {

constexpr uint64_t kChunkBytes = 128 * kKiB;
// A pass is stretched to this duration, as long as the rate stays above kMinimumRate.
constexpr Duration kMinimumPassDuration = 24h;
constexpr uint64_t kMinimumRate = 32 * kKiB;
constexpr Duration kIdleInterval = 10s;
// A chunk cannot be interrupted, so a slow or busy disk gets fewer of them.
constexpr int kScanTimeFactor = 10;
constexpr int kMaxSlowdownFactor = 8;
constexpr Duration kSaveInterval = 30s;

}  // namespace

Scrubber::Scrubber(ReplicaHost& host, ScrubPosition position,
                   std::function<void(ScrubPosition)> save_position)
    : host_(host),
      position_(position),
      save_position_(std::move(save_position)),
      timer_(host.get_runtime().create_timer([this] { scan_next_chunk(); })),
      save_time_(host.get_runtime().get_time()) {
  timer_->start(add_jitter(host_.get_runtime(), kIdleInterval));
}

bool Scrubber::find_next_copy() {
  const CopyState* copy = host_.get_store().find_copy(position_.volume);
  if (copy != nullptr && copy->exists && position_.next_block < kMaxVolumeBlocks) return true;
  const auto next = host_.get_store().find_next_copy(VolumeId{to_integer(position_.volume) + 1});
  position_ = {next.value_or(VolumeId{})};
  return next.has_value();
}

void Scrubber::scan_next_chunk() {
  if (rate_limit_ == 0 || is_slow_or_hung(host_.get_condition()) || !find_next_copy()) {
    return timer_->start(kIdleInterval);
  }
  const MonotonicTime now = host_.get_runtime().get_time();
  if (now >= save_time_ + kSaveInterval) {
    save_time_ = now;
    save_position_(position_);
  }
  reads_.submit(
      kChunkBytes, [this](const auto& on_finished) { start_scan(on_finished); },
      [this, now](const ScanResult& result) { handle_scan(result, now); });
}

void Scrubber::start_scan(const std::function<void(ScanResult)>& on_finished) {
  // The copy may have been released while the scan awaited its turn.
  const CopyState* copy = host_.get_store().find_copy(position_.volume);
  if (copy == nullptr || !copy->exists) return on_finished({.next_block = kMaxVolumeBlocks});
  host_.get_store().scan_blocks(position_.volume,
                                {.versions = SequenceRanges::make_complete(),
                                 .first_block = position_.next_block,
                                 .max_data_bytes = kChunkBytes},
                                on_finished);
}

void Scrubber::handle_scan(const ScanResult& result, MonotonicTime start_time) {
  position_.next_block = result.next_block;
  const uint64_t scanned_bytes = count_data_bytes(result.extents);
  scrubbed_bytes_ += scanned_bytes;
  // The store has reported them for a repair.
  const std::vector<DamagedBlock> damaged = list_damaged_blocks(result.extents);
  schedule_next_chunk(std::max(scanned_bytes + damaged.size() * kBlockBytes, kBlockBytes),
                      start_time);
}

void Scrubber::schedule_next_chunk(uint64_t scanned_bytes, MonotonicTime start_time) {
  const uint64_t used_bytes = host_.get_store().get_space_usage().used_bytes;
  const uint64_t rate = std::min(
      std::max<uint64_t>(used_bytes / (kMinimumPassDuration / 1s), kMinimumRate), rate_limit_);
  if (rate == 0) return timer_->start(kIdleInterval);
  const MonotonicTime now = host_.get_runtime().get_time();
  const Duration interval =
      from_seconds(static_cast<double>(scanned_bytes) / static_cast<double>(rate));
  const Duration scan_time = now - start_time;
  const MonotonicTime next_time =
      start_time + std::clamp(kScanTimeFactor * scan_time, interval, kMaxSlowdownFactor * interval);
  timer_->start(std::max(next_time - now, Duration::zero()));
}

}  // namespace buddy
