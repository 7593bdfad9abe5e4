#pragma once

#include <algorithm>
#include <bit>

#include "storage/format.h"

namespace buddy::storage {

// The store's sizes and thresholds, in blocks. They follow the live data, so that a small store
// stays small whatever its capacity, and are capped by the capacity, so that a tiny one works.
class Geometry {
 public:
  static constexpr uint64_t kMinCapacityBytes = 4 * kMiB;

  Geometry() = default;
  Geometry(const StoreOptions& options, uint64_t segment_blocks)
      : segment_blocks_(segment_blocks),
        capacity_blocks_(std::min(options.capacity_bytes / kBlockBytes, kMaxLocation / 32) /
                         segment_blocks * segment_blocks),
        cache_bytes_(options.cache_bytes) {}

  static uint64_t choose_segment_blocks(uint64_t capacity_bytes) {
    return std::clamp<uint64_t>(std::bit_floor(capacity_bytes / kBlockBytes / 256),
                                kMinSegmentBlocks, kMaxSegmentBlocks);
  }

  uint64_t get_segment_blocks() const { return segment_blocks_; }
  uint64_t get_capacity_blocks() const { return capacity_blocks_; }
  SegmentIndex get_segment(Location location) const {
    return static_cast<SegmentIndex>(location >> std::countr_zero(segment_blocks_));
  }
  Location get_first_location(SegmentIndex segment) const { return segment * segment_blocks_; }
  // The blocks from `location` to the end of its segment.
  uint64_t get_remaining_blocks(Location location) const {
    return segment_blocks_ - (location & (segment_blocks_ - 1));
  }

  // What copies may occupy.
  uint64_t get_usable_blocks() const { return capacity_blocks_ - get_overhead_blocks(); }
  // The store is full at this many live blocks, which include the index.
  uint64_t get_max_live_blocks() const { return get_usable_blocks() + get_overhead_blocks() / 8; }
  // Free space that only checkpoints and mutations without data may use.
  uint64_t get_reserved_blocks() const { return get_overhead_blocks() / 4; }
  // The cleaner runs below this much free space, which must admit the largest mutation.
  uint64_t get_low_free_blocks() const {
    const uint64_t mutation_blocks = std::min(5 * kMiB / kBlockBytes, get_overhead_blocks() / 2);
    return get_reserved_blocks() + std::max(get_reserved_blocks(), mutation_blocks);
  }

  // A quarter of cache_bytes holds the changes that await a checkpoint, and the rest pages.
  uint64_t get_cache_pages() const { return cache_bytes_ / kBlockBytes * 3 / 4; }
  // The longest log at which a checkpoint starts. Writes stop at twice this length, which bounds
  // the recovery time.
  uint64_t get_max_checkpoint_blocks() const {
    const uint64_t blocks = std::min({cache_bytes_ / 512, capacity_blocks_ / 32, kMaxLogBlocks});
    return std::max(blocks, get_floor_blocks());
  }
  uint64_t get_checkpoint_blocks(uint64_t live_blocks) const {
    return std::clamp(live_blocks / 4, get_floor_blocks(), get_max_checkpoint_blocks());
  }

  // Bounds the pages of dropped subtrees that one checkpoint reads.
  uint64_t get_max_reclaimed_pages() const { return get_max_checkpoint_blocks() / 8; }

  // The cleaner runs above this much garbage. More garbage makes cleaning cheaper, so stores that
  // are not tiny get an extra allowance.
  uint64_t get_garbage_limit_blocks(uint64_t live_blocks) const {
    const uint64_t extra_blocks = live_blocks - std::min(live_blocks, kSmallStoreBlocks);
    return get_floor_blocks() + live_blocks / 3 + std::min(extra_blocks, kMaxExtraGarbageBlocks);
  }
  // Free space to keep allocated, so that a checkpoint can finish on a full file system.
  uint64_t get_pool_blocks(uint64_t live_blocks) const {
    return std::clamp(live_blocks / 16, get_floor_blocks(), get_max_checkpoint_blocks());
  }
  // Above this size the file returns free segments to the file system.
  uint64_t get_footprint_limit_blocks(uint64_t live_blocks) const {
    return live_blocks + get_garbage_limit_blocks(live_blocks) * 3 / 2 +
           2 * get_checkpoint_blocks(live_blocks) + get_pool_blocks(live_blocks);
  }

 private:
  static constexpr uint64_t kMaxLogBlocks = 512 * kMiB / kBlockBytes;
  static constexpr uint64_t kSmallStoreBlocks = 64 * kMiB / kBlockBytes;
  static constexpr uint64_t kMaxExtraGarbageBlocks = 2 * kGiB / kBlockBytes;

  uint64_t get_floor_blocks() const { return 2 * segment_blocks_; }
  uint64_t get_overhead_blocks() const {
    return capacity_blocks_ / 10 + std::min(capacity_blocks_ / 4, kSmallStoreBlocks);
  }

  uint64_t segment_blocks_ = kMinSegmentBlocks;
  uint64_t capacity_blocks_ = 0;
  uint64_t cache_bytes_ = 0;
};

}  // namespace buddy::storage
