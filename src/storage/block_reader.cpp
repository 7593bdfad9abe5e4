#include "storage/block_reader.h"
#include "common/seeded_bug.h"
#include "storage/index_search.h"

namespace buddy::storage {
namespace {

constexpr size_t kMaxScanExtents = 1024;
constexpr uint64_t kExtentHeaderBytes = 32;
constexpr size_t kMaxAllocationRuns = 4096;
constexpr size_t kMaxAllocationRecords = 16384;
// Shorter reads do not show that a shard is read sequentially.
constexpr uint64_t kMinSequentialReadBlocks = 8;

// Keeps the records that `request` selects, within its limits. Returns the block after them.
uint64_t select_records(Records& records, const ScanRequest& request, uint64_t end_block) {
  const uint64_t max_bytes = std::max<uint64_t>(request.max_data_bytes, kBlockBytes);
  uint64_t size_bytes = 0;
  for (const Record& record : std::exchange(records, {})) {
    if (!request.versions.contains(record.entry.get_version())) continue;
    size_bytes +=
        record.entry.is_zero() || request.is_metadata_only ? kExtentHeaderBytes : kBlockBytes;
    if ((records.size() >= kMaxScanExtents || size_bytes > max_bytes) &&
        record.first_block > records[0].first_block) {
      truncate_records(records, record.first_block);
      return record.first_block;
    }
    records.push_back(record);
  }
  return end_block;
}

// The records of one version follow each other. `entries` hold one element for each record that is
// not a tombstone, and so does `data` unless it is empty.
std::vector<Extent> build_extents(const Records& records, std::span<const BlockEntry> entries,
                                  const Buffer& data) {
  std::vector<Extent> extents;
  size_t end_index = 0;
  for (const Record& record : records) {
    const Sequence version = record.entry.get_version();
    ExtentKind kind = ExtentKind::kZero;
    if (!record.entry.is_zero())
      kind = entries[end_index++].has_data() ? ExtentKind::kData : ExtentKind::kDamaged;
    if (extents.empty() || extents.back().kind != kind || extents.back().version != version ||
        extents.back().first_block + extents.back().block_count != record.first_block ||
        (kind != ExtentKind::kZero && extents.back().block_count == kMaxEntryBlocks)) {
      extents.push_back({kind, record.first_block, 0, version});
    }
    Extent& extent = extents.back();
    extent.block_count += record.end_block - record.first_block;
    if (kind == ExtentKind::kData && !data.empty()) {
      extent.data = data.slice((end_index - extent.block_count) * kBlockBytes,
                               extent.block_count * kBlockBytes);
    }
  }
  return extents;
}

uint64_t count_fragment_boundaries(const Records& records) {
  uint64_t count = 0;
  for (size_t index = 1; index < records.size(); ++index) {
    count +=
        records[index].entry.has_data() && is_fragment_boundary(records[index - 1], records[index])
            ? 1
            : 0;
  }
  return count;
}

std::vector<AllocationRun> build_allocation(const Records& records, const Lookup& lookup) {
  std::vector<AllocationRun> allocation;
  uint64_t next_block = lookup.first_block;
  const auto extend_to = [&](uint64_t end_block, bool is_zero) {
    if (end_block == next_block) return;
    if (allocation.empty() || allocation.back().is_zero != is_zero) {
      allocation.push_back({0, is_zero});
    }
    allocation.back().block_count += end_block - std::exchange(next_block, end_block);
  };
  for (const Record& record : records) {
    extend_to(record.first_block, true);
    extend_to(record.end_block, record.entry.is_zero());
  }
  extend_to(lookup.end_block, true);
  allocation.resize(std::min(allocation.size(), kMaxAllocationRuns));
  return allocation;
}

// Then no copy lies between the run's first two pages.
bool has_consecutive_pages(const SortedRun& run) {
  return run.get_page_count() > 1 && run.get_page(1).location == run.get_page(0).location + 1;
}

}  // namespace

uint64_t BlockReader::begin_query() {
  ++current_query_count_;
  return generation_;
}

void BlockReader::end_query(uint64_t generation) {
  if (generation == generation_) {
    --current_query_count_;
  } else if (--earlier_query_count_ == 0) {
    earlier_queries_finished_.notify_all();
  }
}

Task<> BlockReader::wait_for_running_queries() {
  ++generation_;
  earlier_query_count_ = std::exchange(current_query_count_, 0);
  if (earlier_query_count_ > 0) co_await earlier_queries_finished_.wait();
}

Task<bool> BlockReader::load_directories(const CopyTable& copies) {
  bool is_any_marked = false;
  for (const VolumeId volume : copies.list_volumes()) {
    for (size_t index = 0;; ++index) {
      const Copy* copy = copies.find_copy(volume);
      if (copy == nullptr || index >= copy->shards->size()) break;
      const uint64_t generation = begin_query();
      const Shard shard = (*copy->shards)[index];
      for (const auto& run : shard.runs)
        co_await run->load_directory(cache_, IoPriority::kBackground);
      // No run of a shard is older than its base.
      if (!shard.runs.empty() && !has_consecutive_pages(*shard.runs[0])) {
        SortedRun& base = *shard.runs[0];
        const bool is_adjacent = co_await cache_.has_adjacent_copy(base.get_page_reference(0));
        if (is_adjacent) base.mark_adjacent_copies();
        is_any_marked |= is_adjacent;
      }
      end_query(generation);
    }
  }
  co_return is_any_marked;
}

Task<Buffer> BlockReader::read_entries(std::span<BlockEntry> entries, bool* has_unreadable_blocks) {
  if (entries.empty()) co_return Buffer();
  Buffer data = Buffer::allocate_aligned(entries.size() * kBlockBytes);
  boost::container::small_vector<Location, 4> locations(entries.size());
  for (size_t index = 0; index < entries.size(); ++index) {
    std::byte* destination = data.data() + index * kBlockBytes;
    if (!entries[index].has_data()) {
      std::memset(destination, 0, kBlockBytes);
    } else if (const std::byte* pending = log_.find_pending_block(entries[index].get_location())) {
      std::memcpy(destination, pending, kBlockBytes);
    } else {
      locations[index] = entries[index].get_location();
    }
  }
  const std::span<const Location> location_span(locations.data(), locations.size());
  const std::set<Location> unreadable =
      co_await read_locations(device_, location_span, data, IoPriority::kForeground);
  if (has_unreadable_blocks != nullptr) *has_unreadable_blocks = !unreadable.empty();
  for (size_t index = 0; index < entries.size(); ++index) {
    BlockEntry& entry = entries[index];
    const ByteSpan block = data.span().subspan(index * kBlockBytes, kBlockBytes);
    if (entry.has_data() && compute_block_checksum(block) != entry.get_checksum() &&
        !is_bug_seeded("read_skips_checksum")) {
      entry = BlockEntry::make_damaged(entry.get_version());
      ++damaged_block_count_;
    }
  }
  co_return data;
}

Task<ReadResult> BlockReader::read_blocks(const Copy& copy, uint64_t first_block,
                                          uint64_t block_count, Sequence as_of) {
  const uint64_t generation = begin_query();
  const std::shared_ptr<const Shards> shards = copy.shards;
  Lookup lookup{
      .first_block = first_block, .end_block = first_block + block_count, .max_version = as_of};
  const Records records = co_await search_index(cache_, copy, lookup);
  if (block_count >= kMinSequentialReadBlocks) {
    *(*shards)[find_shard(*shards, first_block)].extra_read_count +=
        count_fragment_boundaries(records);
  }
  boost::container::small_vector<BlockEntry, 4> entries(block_count);
  for (const Record& record : records) {
    std::fill_n(&entries[record.first_block - first_block], record.end_block - record.first_block,
                record.entry);
  }
  const std::span<BlockEntry> entry_span(entries.data(), entries.size());
  ReadResult result;
  result.data = co_await read_entries(entry_span);
  for (size_t index = 0; index < block_count; ++index) {
    if (entries[index].has_data() || entries[index].is_zero()) continue;
    result.damaged_blocks.push_back({first_block + index, entries[index].get_version()});
  }
  end_query(generation);
  co_return result;
}

Task<ScanResult> BlockReader::scan_blocks(const Copy& copy, ScanRequest request) {
  ScanResult result{.next_block = request.end_block};
  if (request.versions.empty() || request.first_block >= request.end_block) co_return result;
  const uint64_t generation = begin_query();
  // A record below the lowest requested version neither matches nor hides one that does.
  Lookup lookup{request.first_block, std::min(request.end_block, kMaxVolumeBlocks),
                request.versions.get_ranges()[0].after + 1, request.as_of.value_or(kMaxSequence)};
  const std::vector<Sequence> snapshots =
      request.as_of ? std::vector<Sequence>() : copy.state.snapshots;
  lookup.snapshots = snapshots;
  if (request.end_block - request.first_block > kMaxEntryBlocks) {
    lookup.max_records =
        request.is_metadata_only
            ? kMaxScanExtents
            : std::clamp<uint64_t>(request.max_data_bytes / kBlockBytes, 128, kMaxScanExtents);
  }
  Records records = co_await search_index(cache_, copy, lookup);
  result.next_block = select_records(
      records, request, lookup.end_block < kMaxVolumeBlocks ? lookup.end_block : request.end_block);

  const bool has_overlaps =
      std::ranges::adjacent_find(records, {}, &Record::first_block) != records.end();
  if (has_overlaps) {
    std::ranges::stable_sort(records, {},
                             [](const Record& record) { return record.entry.get_version(); });
  }
  std::vector<BlockEntry> entries;
  for (const Record& record : records) {
    if (!record.entry.is_zero()) entries.push_back(record.entry);
  }
  Buffer data;
  if (!request.is_metadata_only)
    data = co_await read_entries(entries, &result.has_unreadable_blocks);
  result.extents = build_extents(records, entries, data);
  if (has_overlaps) std::ranges::stable_sort(result.extents, {}, &Extent::first_block);
  end_query(generation);
  co_return result;
}

Task<std::vector<AllocationRun>> BlockReader::get_allocation(const Copy& copy, uint64_t first_block,
                                                             uint64_t block_count, Sequence as_of) {
  const uint64_t generation = begin_query();
  Lookup lookup{.first_block = first_block,
                .end_block = first_block + block_count,
                .max_version = as_of,
                .max_records = kMaxAllocationRecords};
  const Records records = co_await search_index(cache_, copy, lookup);
  end_query(generation);
  co_return build_allocation(records, lookup);
}

}  // namespace buddy::storage
