#include "replication/request_size_limit.h"

#include <algorithm>
#include <bit>

namespace buddy {
namespace {

// Fewer round trips may all have met a queue.
constexpr uint64_t kMinSampleCount = 2;
// So may those of the smaller requests, which makes the larger ones appear faster than they are.
constexpr uint64_t kMaxGrowthFactor = 3;

}  // namespace

void RequestSizeLimit::record_round_trip(uint64_t size_bytes, Duration round_trip) {
  const size_t index = std::bit_width(size_bytes / kBlockBytes);
  SizeClass& size_class = size_classes_[std::min(index, size_classes_.size() - 1)];
  ++size_class.sample_count;
  if (round_trip >= size_class.round_trip) return;
  size_class.size_bytes = size_bytes;
  size_class.round_trip = round_trip;
}

// Larger requests measure the rate more exactly, so they overrule the smaller ones.
uint64_t RequestSizeLimit::get_max_bytes(Duration max_transfer_time) const {
  uint64_t max_bytes = 0;
  uint64_t smaller_count = 0;
  const SizeClass* fastest = nullptr;
  for (const SizeClass& size_class : size_classes_) {
    if (size_class.sample_count == 0) continue;
    if (fastest != nullptr) {
      const Duration transfer_time =
          std::max<Duration>(size_class.round_trip - fastest->round_trip, 1us);
      const uint64_t added_bytes = size_class.size_bytes - fastest->size_bytes;
      const uint64_t timely_bytes =
          std::min(static_cast<uint64_t>(static_cast<double>(added_bytes) *
                                         to_seconds(max_transfer_time) / to_seconds(transfer_time)),
                   kMaxGrowthFactor * size_class.size_bytes);
      // The required count keeps growing, so that a few delayed requests never decide for good.
      const uint64_t count = size_class.sample_count;
      const bool is_reliable = count >= kMinSampleCount && count * count >= smaller_count;
      if (is_reliable || timely_bytes > max_bytes) max_bytes = timely_bytes;
    }
    smaller_count += size_class.sample_count;
    if (fastest == nullptr || size_class.round_trip < fastest->round_trip) fastest = &size_class;
  }
  return max_bytes;
}

}  // namespace buddy
