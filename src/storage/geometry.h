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
        cache_bytes_(options.cache_bytes),
        max_tail_reserve_blocks_(options.max_tail_reserve_bytes / kBlockBytes),
        max_page_records_(options.max_index_page_records) {}

  // 1 MiB, unless that gives too few segments to clean, or a table too large to checkpoint.
  static uint64_t choose_segment_blocks(uint64_t capacity_bytes) {
    const uint64_t block_count = capacity_bytes / kBlockBytes;
    return std::clamp(std::max(std::min(std::bit_floor(block_count / 256), kMiB / kBlockBytes),
                               std::bit_ceil(block_count / kMaxSegmentCount)),
                      uint64_t{kMinSegmentBlocks}, uint64_t{kMaxSegmentBlocks});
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
  // Pages fill the first half of a segment, and their second copies lie this many blocks later, so
  // that one damaged range does not hit both.
  uint64_t get_page_copy_distance() const { return segment_blocks_ / kMetadataCopies; }

  // What copies may occupy.
  uint64_t get_usable_blocks() const { return capacity_blocks_ - get_overhead_blocks(); }
  // The store is full at this many live blocks, which include the index.
  uint64_t get_max_live_blocks() const { return get_usable_blocks() + get_overhead_blocks() / 8; }
  // Free space that only checkpoints and mutations without data may use. A checkpoint may rewrite
  // and extend the whole index, which many tombstones can make larger than the usual share.
  uint64_t get_reserved_blocks() const {
    const uint64_t usual_blocks =
        std::min(get_overhead_blocks() / 4, capacity_blocks_ / 128 + kSmallStoreBlocks / 4);
    return std::max(usual_blocks, subtract_saturating(3 * index_blocks_, usual_blocks));
  }
  uint64_t get_index_blocks() const { return index_blocks_; }
  void set_index_size(uint64_t block_count, uint64_t shard_count) {
    index_blocks_ = block_count;
    shard_count_ = shard_count;
  }
  void set_manifest_blocks(uint64_t block_count) { manifest_blocks_ = omit_if_small(block_count); }
  // What even a short checkpoint or a small pass may rewrite: the manifest, and a page per shard.
  uint64_t get_checkpoint_overhead_blocks() const {
    return manifest_blocks_ +
           omit_if_small(std::min(index_blocks_, kMetadataCopies * shard_count_));
  }
  // The cleaner runs below this much free space, which must admit the largest mutation.
  uint64_t get_low_free_blocks() const {
    const uint64_t mutation_blocks = std::min(5 * kMiB / kBlockBytes, get_overhead_blocks() / 2);
    return get_reserved_blocks() + std::max(get_pass_blocks(get_usable_blocks()), mutation_blocks);
  }

  // A quarter of cache_bytes holds the changes that await a checkpoint, and the rest pages.
  uint64_t get_cache_pages() const { return cache_bytes_ / kBlockBytes * 3 / 4; }
  // The longest log at which a checkpoint starts. Writes stop at twice this length, which bounds
  // the recovery time.
  uint64_t get_max_checkpoint_blocks() const {
    const uint64_t blocks =
        std::min({cache_bytes_ / kCacheBytesPerLogBlock, capacity_blocks_ / 128, kMaxLogBlocks});
    return std::max(blocks, get_floor_blocks());
  }
  // A checkpoint rewrites much of a small store's index, so a burst has fewer of them.
  uint64_t get_checkpoint_blocks(uint64_t live_blocks) const {
    return std::clamp(burst_blocks_ / kBurstBlocksPerLogBlock,
                      get_steady_checkpoint_blocks(live_blocks), get_max_checkpoint_blocks());
  }
  // The part of that quarter of cache_bytes which a shorter log leaves unused.
  uint64_t get_spare_cache_blocks(uint64_t live_blocks) const {
    return subtract_saturating(cache_bytes_ / 4,
                               get_checkpoint_blocks(live_blocks) * kCacheBytesPerLogBlock / 4) /
           kBlockBytes;
  }

  // Bounds the pages of dropped runs that one checkpoint reads.
  uint64_t get_max_reclaimed_pages() const { return get_max_checkpoint_blocks() / 8; }

  uint64_t get_max_page_records() const { return max_page_records_; }
  // Smaller directories are stored in the manifest instead of a page of their own.
  uint64_t get_max_inline_directory_bytes() const { return max_page_records_; }
  // A shard is split at twice this size. Each checkpoint rewrites a page of every changed shard, so
  // their number is bounded. Sequential writes make it rewrite whole shards, so those of a small
  // store are as short as its log.
  uint64_t get_shard_records(uint64_t live_blocks) const {
    const uint64_t record_count =
        std::max(live_blocks, index_blocks_ / kMetadataCopies * max_page_records_ / 2);
    const uint64_t usual_count = max_page_records_ * max_page_records_;
    const uint64_t small_count = std::max(record_count / kLiveBlocksPerLogBlock, kSmallStoreBlocks);
    return std::max(std::min(small_count, usual_count), record_count / kMaxShardCount);
  }

  // The cleaner runs above this much garbage. More garbage makes cleaning cheaper, so a store may
  // have more of it as it fills its capacity. The checkpoint reserve comes out of that share.
  uint64_t get_garbage_limit_blocks(uint64_t live_blocks) const {
    const double fill = static_cast<double>(live_blocks) / capacity_blocks_;
    const auto share_blocks = static_cast<uint64_t>(live_blocks * std::max(0.3, 0.9 * fill));
    // A burst's longer log takes its space from the burst's garbage.
    const uint64_t added_log_blocks =
        get_checkpoint_blocks(live_blocks) - get_steady_checkpoint_blocks(live_blocks);
    // A pass leaves its overhead as garbage, so it cannot gain less without causing the next.
    return get_floor_blocks() + burst_blocks_ - added_log_blocks * 3 / 2 +
           std::max(subtract_saturating(share_blocks, get_checkpoint_reserve_blocks()),
                    2 * get_checkpoint_overhead_blocks());
  }
  // Cleaning to that limit would cut the highest write rate to a third. So what is written above
  // kSustainedBlocksPerSecond may add to the garbage, until reads and writes leave some of that
  // rate.
  void record_load(uint64_t written_blocks, uint64_t read_blocks, Duration duration,
                   uint64_t live_blocks) {
    const auto sustained_blocks =
        static_cast<uint64_t>(to_seconds(duration) * kSustainedBlocksPerSecond);
    burst_blocks_ =
        subtract_saturating(burst_blocks_ + subtract_saturating(written_blocks, sustained_blocks),
                            subtract_saturating(sustained_blocks, written_blocks + read_blocks));
    burst_blocks_ = std::min(
        {burst_blocks_, subtract_saturating(live_blocks, kSmallStoreBlocks), kMaxBurstBlocks});
  }
  bool has_burst_allowance() const { return burst_blocks_ > 0; }
  // The size of a pass's victims. Each pass rewrites the index, but needs this much free space.
  uint64_t get_pass_blocks(uint64_t live_blocks) const {
    return std::max(live_blocks / 24, get_floor_blocks());
  }
  // Free space to keep allocated, so that a checkpoint can finish on a full file system: for the
  // pages that it rewrites or adds, the manifest, and one more segment each of pages and of log.
  uint64_t get_checkpoint_reserve_blocks() const {
    const uint64_t rewritten_blocks = std::min(index_blocks_, 3 * get_max_checkpoint_blocks());
    return std::max(rewritten_blocks, kMetadataCopies * shard_count_) +
           std::max(manifest_blocks_, shard_count_ / 2) + get_floor_blocks();
  }
  // Free space to keep allocated for the cleaner's moves, and once more for writes.
  uint64_t get_pool_blocks(uint64_t live_blocks) const {
    return std::clamp(live_blocks / 64, get_floor_blocks(), get_max_checkpoint_blocks());
  }
  // Free space to keep allocated for the tails of restarted partners, with their batch headers.
  uint64_t get_tail_reserve_blocks(uint64_t copy_count) const {
    const uint64_t block_count = std::min({copy_count * (kMaxTailBytes / kBlockBytes * 9 / 8),
                                           capacity_blocks_ / 8, max_tail_reserve_blocks_});
    return divide_rounding_up(block_count, segment_blocks_) * segment_blocks_;
  }
  // What a checkpoint and the pass after it free, and continued writes soon need again. The log,
  // the pages and the moved blocks each round it up to segments.
  uint64_t get_cycle_blocks(uint64_t live_blocks) const {
    return get_steady_checkpoint_blocks(live_blocks) + get_pass_blocks(live_blocks) +
           get_checkpoint_overhead_blocks() + 2 * get_floor_blocks();
  }
  // Above this size the file returns free segments to the file system.
  uint64_t get_footprint_limit_blocks(uint64_t live_blocks) const {
    return live_blocks + get_garbage_limit_blocks(live_blocks) + get_pass_blocks(live_blocks) +
           get_checkpoint_blocks(live_blocks) * 3 / 2 + 2 * get_pool_blocks(live_blocks);
  }

 private:
  static constexpr uint64_t kMaxLogBlocks = 512 * kMiB / kBlockBytes;
  static constexpr uint64_t kLiveBlocksPerLogBlock = 16;
  static constexpr uint64_t kBurstBlocksPerLogBlock = 4;
  static constexpr uint64_t kCacheBytesPerLogBlock = 512;
  static constexpr uint64_t kSmallStoreBlocks = 64 * kMiB / kBlockBytes;
  static constexpr uint64_t kMaxBurstBlocks = 2 * kGiB / kBlockBytes;
  static constexpr uint64_t kSustainedBlocksPerSecond = 64 * kMiB / kBlockBytes;
  static constexpr uint64_t kMaxSegmentCount = 8 << 20;
  static constexpr uint64_t kMaxShardCount = 4096;
  // Of log per checkpoint, which may have to write a page for each shard.
  static constexpr uint64_t kMinBlocksPerShard = 8;

  uint64_t get_floor_blocks() const { return 2 * segment_blocks_; }
  // The reserves and limits include get_floor_blocks(), which covers a few pages.
  uint64_t omit_if_small(uint64_t block_count) const {
    return block_count > segment_blocks_ / 2 ? block_count : 0;
  }
  uint64_t get_steady_checkpoint_blocks(uint64_t live_blocks) const {
    return std::clamp(
        std::max(live_blocks / kLiveBlocksPerLogBlock, shard_count_ * kMinBlocksPerShard),
        get_floor_blocks(), get_max_checkpoint_blocks());
  }
  uint64_t get_overhead_blocks() const {
    return capacity_blocks_ / 10 + std::min(capacity_blocks_ / 4, kSmallStoreBlocks);
  }

  uint64_t segment_blocks_ = kMinSegmentBlocks;
  uint64_t capacity_blocks_ = 0;
  uint64_t cache_bytes_ = 0;
  uint64_t max_tail_reserve_blocks_ = 0;
  uint64_t max_page_records_ = 0;
  uint64_t index_blocks_ = 0;
  uint64_t shard_count_ = 0;
  uint64_t manifest_blocks_ = 0;
  uint64_t burst_blocks_ = 0;
};

}  // namespace buddy::storage
