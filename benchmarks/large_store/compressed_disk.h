#pragma once

#include <map>

#include <absl/container/flat_hash_map.h>

#include "common/check.h"
#include "storage/index_page.h"

namespace buddy::storage {

inline uint32_t get_zero_block_checksum() {
  static const uint32_t checksum = compute_block_checksum(std::array<std::byte, kBlockBytes>());
  return checksum;
}

inline Buffer encode_index_page(RecordSpan records, uint64_t checksum_seed) {
  IndexPageBuilder builder(records.size());
  CHECK(builder.add_records(records));
  return builder.take_page(checksum_seed);
}

// A lossless encoding of one block of a store whose data blocks are all zero. An index page becomes
// the run-length encoded differences of its records. Any other block loses its trailing zeros.
class CompressedBlock {
 public:
  explicit CompressedBlock(const Buffer& block) {
    size_t size_bytes = encode_records(block.span()) ? kPageChecksumBytes : kBlockBytes;
    while (size_bytes > kPageChecksumBytes && block.data()[size_bytes - 1] == std::byte{0})
      --size_bytes;
    prefix_.assign(reinterpret_cast<const char*>(block.data()), size_bytes);
  }

  // `destination` is zeroed.
  void decode_block(std::byte* destination) const {
    if (!runs_.empty()) copy_bytes(build_index_page().span(), destination);
    copy_bytes(std::as_bytes(std::span(prefix_)), destination);
  }

 private:
  static constexpr size_t kPageChecksumBytes = sizeof(uint32_t);

  // Records that each differ from the previous one by these steps.
  struct DifferenceRun {
    int64_t location_step : 41;
    int64_t record_count : 23;
    int32_t block_step;
    int32_t version_step;
  };

  // Returns false if `block` is no index page, or would not shrink.
  bool encode_records(ByteSpan block) {
    Records records;
    records.reserve(StoreOptions().max_index_page_records);
    decode_index_page(block, {0, kMaxVolumeBlocks}, records);
    const uint32_t checksum = get_zero_block_checksum();
    std::vector<DifferenceRun> runs;
    Record previous;
    for (const Record& record : records) {
      if (record.entry.get_checksum() != checksum) return false;
      CHECK(std::in_range<int32_t>(std::max(record.first_block, record.entry.get_version())));
      const auto location_step =
          static_cast<int64_t>(record.entry.get_location() - previous.entry.get_location());
      const auto block_step = static_cast<int32_t>(record.first_block - previous.first_block);
      const auto version_step =
          static_cast<int32_t>(record.entry.get_version() - previous.entry.get_version());
      if (runs.empty() || runs.back().location_step != location_step ||
          runs.back().block_step != block_step || runs.back().version_step != version_step) {
        runs.push_back({location_step, 0, block_step, version_step});
      }
      ++runs.back().record_count;
      previous = record;
    }
    if (runs.size() * sizeof(DifferenceRun) < kBlockBytes) runs_.assign(runs.begin(), runs.end());
    return !runs_.empty();
  }

  // The page's checksum is in prefix_.
  Buffer build_index_page() const {
    const uint32_t checksum = get_zero_block_checksum();
    Records records;
    records.reserve(StoreOptions().max_index_page_records);
    uint64_t block = 0;
    Sequence version = 0;
    Location location = 0;
    for (const DifferenceRun run : runs_) {
      for (int index = 0; index < run.record_count; ++index) {
        Record& record = records.emplace_back();
        record.first_block = block += run.block_step;
        record.end_block = block + 1;
        record.entry = {version += run.version_step, {location += run.location_step, checksum}};
      }
    }
    return encode_index_page(records, 0);
  }

  std::vector<DifferenceRun> runs_;
  std::string prefix_;
};

// The content of a store's file, in memory.
class CompressedDisk {
 public:
  // Fills the start of a segment with generate_page(0), generate_page(1) and so on, which take no
  // memory. They all disappear when the store reuses the segment.
  void add_generated_pages(Location location, uint64_t page_count,
                           std::function<Buffer(uint64_t)> generate_page) {
    generated_ranges_[location] = {page_count, std::move(generate_page)};
  }

  void write_blocks(Location location, const std::vector<Buffer>& buffers) {
    static constexpr std::array<std::byte, kBlockBytes> kZeros{};
    generated_ranges_.erase(location);
    const std::byte* previous_data = nullptr;
    std::shared_ptr<const CompressedBlock> compressed;
    for (const Buffer& buffer : buffers) {
      for (uint64_t index = 0; index < buffer.size() / kBlockBytes; ++index, ++location) {
        const Buffer block = get_block(buffer, index);
        if (std::memcmp(block.data(), kZeros.data(), kBlockBytes) == 0) {
          blocks_.erase(location);
          continue;
        }
        // The copies of a page have one address.
        if (std::exchange(previous_data, block.data()) != block.data()) {
          compressed = std::make_shared<const CompressedBlock>(block);
        }
        blocks_[location] = compressed;
      }
    }
  }

  void read_blocks(Location location, const Buffer& destination) const {
    std::memset(destination.data(), 0, destination.size());
    Buffer page;
    for (size_t offset = 0; offset < destination.size(); offset += kBlockBytes, ++location) {
      if (const auto block = blocks_.find(location); block != blocks_.end()) {
        block->second->decode_block(destination.data() + offset);
        continue;
      }
      const auto range = generated_ranges_.lower_bound(location);
      if (range == generated_ranges_.end()) continue;
      const uint64_t index = location - range->first;
      if (index >= range->second.page_count * kMetadataCopies) continue;
      if (page.empty() || index % kMetadataCopies == 0) {
        page = range->second.generate_page(index / kMetadataCopies);
      }
      copy_bytes(page.span(), destination.data() + offset);
    }
  }

  void erase_blocks(Location location, uint64_t block_count) {
    for (uint64_t index = 0; index < block_count; ++index) {
      blocks_.erase(location + index);
      generated_ranges_.erase(location + index);
    }
  }

 private:
  struct GeneratedRange {
    uint64_t page_count = 0;
    std::function<Buffer(uint64_t)> generate_page;
  };

  std::map<Location, GeneratedRange, std::greater<>> generated_ranges_;
  absl::flat_hash_map<Location, std::shared_ptr<const CompressedBlock>> blocks_;
};

}  // namespace buddy::storage
