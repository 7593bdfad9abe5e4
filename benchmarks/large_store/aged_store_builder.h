#pragma once

#include <cmath>
#include <random>

#include "compressed_disk.h"
#include "storage/checkpoint.h"
#include "storage/recovery.h"

namespace buddy::storage {

// Returns its first location.
inline Location take_segment(Engine& engine) {
  return engine.geometry.get_first_location(engine.pool.take_checkpoint_segment());
}

// Where the data blocks of all bases lie. Consecutive blocks are in different segments of a stripe.
// Higher offsets skip its first segments, so that their live share rises exponentially to 1.
class BaseLayout {
 public:
  // Takes segments for block_count blocks, and counts those as live.
  BaseLayout(Engine& engine, uint64_t block_count) {
    const uint64_t segment_blocks = engine.geometry.get_segment_blocks();
    std::array<int, kStripeSegments> live_blocks{};
    for (uint64_t offset = 0; offset < segment_blocks; ++offset) {
      const double share = std::max(1.0 * offset / segment_blocks, kMinLiveShare);
      for (auto index = static_cast<size_t>(kStripeSegments *
                                            (1 - std::log(share) / std::log(kMinLiveShare)));
           index < kStripeSegments; ++index) {
        stripe_slots_.emplace_back(index, offset);
        ++live_blocks[index];
      }
    }
    const uint64_t full_stripe_count = block_count / stripe_slots_.size();
    for (uint64_t stripe = 0; stripe <= full_stripe_count; ++stripe) {
      for (const int count : live_blocks) {
        segments_.push_back(take_segment(engine));
        if (stripe < full_stripe_count) engine.table.add_references(segments_.back(), count);
      }
    }
    for (uint64_t index = full_stripe_count * stripe_slots_.size(); index < block_count; ++index) {
      engine.table.add_references(get_location(index), 1);
    }
  }

  Location get_location(uint64_t block_index) const {
    const auto [index, offset] = stripe_slots_[block_index % stripe_slots_.size()];
    return segments_[block_index / stripe_slots_.size() * kStripeSegments + index] + offset;
  }

 private:
  static constexpr size_t kStripeSegments = 512;
  // The live share at which greedy cleaning takes a segment, at AgedStoreBuilder::kCapacityShare.
  static constexpr double kMinLiveShare = 0.427;

  // For each block of a stripe: the index of its segment, and its offset there.
  std::vector<std::pair<uint16_t, uint16_t>> stripe_slots_;
  std::vector<Location> segments_;
};

// Writes the index that uniform overwrites leave, at its worst moment: every shard's base merge
// is due, and so is cleaning if the volumes take kCapacityShare. All data blocks are zero.
class AgedStoreBuilder {
 public:
  // 70% of the usable capacity.
  static constexpr double kCapacityShare = 0.63;
  // Each range of this many blocks has one overwritten block, in the shard's second run.
  static constexpr uint64_t kRangeBlocks = 32;

  // volume_blocks is a multiple of kRangeBlocks. Volumes are numbered from 1.
  AgedStoreBuilder(Engine& engine, CompressedDisk& disk, uint64_t volume_count,
                   uint64_t volume_blocks)
      : engine_(engine), disk_(disk), volume_count_(volume_count), volume_blocks_(volume_blocks) {}

  Task<> build_store(Runtime& runtime, StoreOptions options) {
    co_await recover_store(engine_, runtime, options);
    const Geometry& geometry = engine_.geometry;
    const uint64_t block_count = volume_count_ * volume_blocks_;
    layout_ = std::make_shared<const BaseLayout>(engine_, block_count);
    while (log_segments_.size() * geometry.get_segment_blocks() < block_count / kRangeBlocks) {
      log_segments_.push_back(take_segment(engine_));
    }
    std::ranges::shuffle(log_segments_, random_);
    const uint64_t shard_count =
        std::max<uint64_t>(volume_blocks_ / geometry.get_shard_records(block_count), 1);
    const uint64_t shard_blocks =
        divide_rounding_up(volume_blocks_ / kRangeBlocks, shard_count) * kRangeBlocks;

    std::map<VolumeId, Shards> indexes;
    for (uint64_t number = 1; number <= volume_count_; ++number) {
      const VolumeId volume{number};
      Changes changes(1, make_change(OperationCode::kPromise, volume, 1));
      describe_tail(volume, 2 * kBaseVersionCount, {}, {}, changes);
      engine_.commit_changes(changes, Commit::kMutation);
      for (uint64_t block = 0; block < volume_blocks_; block += shard_blocks) {
        const uint64_t end_block = std::min(block + shard_blocks, volume_blocks_);
        indexes[volume].push_back(
            {block, {create_base(block, end_block), write_overwrites(block, end_block)}});
        co_await engine_.page_writer.flush();
      }
    }
    engine_.copies.install_indexes(std::move(indexes));
    const MergePolicy policy{.may_clean = false};
    co_await write_checkpoint(engine_, policy);
    is_finished_ = true;
  }

  bool is_finished() const { return is_finished_; }

 private:
  // These make a base's records about as wide as random ones, but keep its pages compressible.
  static constexpr Sequence kBaseVersionCount = 1 << 24;
  static constexpr Sequence kVersionStep = 1 << 12;
  static constexpr uint64_t kBasePageRecords = 320;

  static Buffer generate_base_page(const BaseLayout& layout, uint64_t layout_index, uint64_t block,
                                   uint64_t end_block, uint64_t checksum_seed) {
    const uint32_t checksum = get_zero_block_checksum();
    Records records(std::min(end_block - block, kBasePageRecords));
    for (Record& record : records) {
      record.entry = {1 + block * kVersionStep % kBaseVersionCount,
                      {layout.get_location(layout_index++), checksum}};
      record.first_block = block;
      record.end_block = ++block;
    }
    return encode_index_page(records, checksum_seed);
  }

  // Writes only the directory. The disk generates each page when it is read.
  std::shared_ptr<SortedRun> create_base(uint64_t first_block, uint64_t end_block) {
    const uint64_t block_count = end_block - first_block;
    const uint64_t layout_index = std::exchange(base_block_count_, base_block_count_ + block_count);
    RunSummary summary{.checksum_seed = layout_index,
                       .page_count = divide_rounding_up(block_count, kBasePageRecords),
                       .record_count = block_count,
                       .spanned_block_count = block_count,
                       .data_block_count = block_count,
                       .fragment_count = block_count,
                       .max_version = kBaseVersionCount};
    std::vector<SortedRun::Page> pages;
    while (pages.size() < summary.page_count) {
      const Location location = take_segment(engine_);
      const uint64_t page_count = std::min(summary.page_count - pages.size(),
                                           engine_.geometry.get_segment_blocks() / kMetadataCopies);
      engine_.table.add_references(location, page_count * kMetadataCopies);
      disk_.add_generated_pages(
          location, page_count, [=, layout = layout_, first_page = pages.size()](uint64_t index) {
            const uint64_t offset = (first_page + index) * kBasePageRecords;
            return generate_base_page(*layout, layout_index + offset, first_block + offset,
                                      end_block, summary.checksum_seed + first_page + index);
          });
      for (uint64_t index = 0; index < page_count; ++index) {
        pages.push_back({first_block + pages.size() * kBasePageRecords,
                         location + index * kMetadataCopies, summary.max_version});
      }
    }
    return write_directory(engine_.run_output, summary,
                           SortedRun::encode_directory(pages, summary.max_version, {}));
  }

  std::shared_ptr<SortedRun> write_overwrites(uint64_t first_block, uint64_t end_block) {
    RunWriter writer(engine_.run_output, /*has_filter=*/true);
    for (; first_block < end_block; first_block += kRangeBlocks, ++overwrite_count_) {
      const uint64_t block = first_block + random_() % kRangeBlocks;
      const Sequence version = 2 * kBaseVersionCount - random_() % kBaseVersionCount;
      const Location location = log_segments_[overwrite_count_ % log_segments_.size()] +
                                overwrite_count_ / log_segments_.size();
      engine_.table.add_references(location, 1);
      const Record record{block, block + 1, {version, {location, get_zero_block_checksum()}}};
      writer.append_records({&record, 1});
    }
    return writer.finish_run();
  }

  Engine& engine_;
  CompressedDisk& disk_;
  uint64_t volume_count_;
  uint64_t volume_blocks_;
  std::mt19937_64 random_{1};
  std::shared_ptr<const BaseLayout> layout_;
  uint64_t base_block_count_ = 0;
  std::vector<Location> log_segments_;
  uint64_t overwrite_count_ = 0;
  bool is_finished_ = false;
};

}  // namespace buddy::storage
