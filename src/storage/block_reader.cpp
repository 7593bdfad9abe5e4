#include "storage/block_reader.h"
#include "common/seeded_bug.h"

namespace buddy::storage {
namespace {

constexpr size_t kMaxScanExtents = 1024;
constexpr uint64_t kZeroExtentBytes = 32;
constexpr size_t kMaxAllocationRuns = 4096;
constexpr size_t kMaxAllocationEntries = 16384;
constexpr size_t kMaxSearchLeaves = 64;
constexpr size_t kPrefetchSlots = 16;

// Appends a run, and joins adjacent tombstones of one version.
void append_run(Runs& runs, const Run& run) {
  if (!runs.empty() && run.entry.is_zero() && runs.back().entry.is_zero() &&
      runs.back().end_block == run.first_block &&
      runs.back().entry.get_version() == run.entry.get_version()) {
    runs.back().end_block = run.end_block;
  } else {
    runs.push_back(run);
  }
}

// Returns the lowest version in the lookup's range, or 0 if `runs` leave a gap.
Sequence get_lowest_version(const Runs& runs, const Lookup& lookup) {
  Sequence lowest = kMaxSequence;
  uint64_t next_block = lookup.first_block;
  for (const Run& run : runs) {
    if (run.first_block != next_block) break;
    lowest = std::min(lowest, run.entry.get_version());
    next_block = run.end_block;
  }
  return next_block >= lookup.end_block ? lowest : 0;
}

// Keeps the runs that `request` selects, within its limits. Returns the block after them.
uint64_t select_runs(Runs& runs, const ScanRequest& request, uint64_t end_block) {
  const uint64_t max_bytes = std::max<uint64_t>(request.max_data_bytes, kBlockBytes);
  uint64_t block_count = 0;
  for (const Run& run : std::exchange(runs, {})) {
    if (!request.versions.contains(run.entry.get_version())) continue;
    const uint64_t size_bytes = block_count * kBlockBytes +
                                (runs.size() - block_count) * kZeroExtentBytes +
                                (run.entry.is_zero() ? kZeroExtentBytes : kBlockBytes);
    if (runs.size() == kMaxScanExtents || size_bytes > max_bytes) return run.first_block;
    block_count += run.entry.is_zero() ? 0 : 1;
    append_run(runs, run);
  }
  return end_block;
}

// `entries` and `data` hold one element for each run that is not a tombstone.
std::vector<Extent> build_extents(const Runs& runs, std::span<const BlockEntry> entries,
                                  const Buffer& data) {
  std::vector<Extent> extents;
  size_t end_index = 0;
  for (const Run& run : runs) {
    const Sequence version = run.entry.get_version();
    if (run.entry.is_zero()) {
      extents.push_back(
          {ExtentKind::kZero, run.first_block, run.end_block - run.first_block, version});
      continue;
    }
    const ExtentKind kind =
        entries[end_index++].has_data() ? ExtentKind::kData : ExtentKind::kDamaged;
    if (extents.empty() || extents.back().kind != kind || extents.back().version != version ||
        extents.back().first_block + extents.back().block_count != run.first_block ||
        extents.back().block_count == kMaxEntryBlocks) {
      extents.push_back({kind, run.first_block, 0, version});
    }
    Extent& extent = extents.back();
    ++extent.block_count;
    if (kind == ExtentKind::kData) {
      extent.data = data.slice((end_index - extent.block_count) * kBlockBytes,
                               extent.block_count * kBlockBytes);
    }
  }
  return extents;
}

std::vector<AllocationRun> build_allocation(const Runs& runs, const Lookup& lookup) {
  std::vector<AllocationRun> allocation;
  uint64_t next_block = lookup.first_block;
  const auto extend_to = [&](uint64_t end_block, bool is_zero) {
    if (end_block == next_block) return;
    if (allocation.empty() || allocation.back().is_zero != is_zero) {
      allocation.push_back({0, is_zero});
    }
    allocation.back().block_count += end_block - std::exchange(next_block, end_block);
  };
  for (const Run& run : runs) {
    extend_to(run.first_block, true);
    extend_to(run.end_block, run.entry.is_zero());
  }
  extend_to(lookup.end_block, true);
  allocation.resize(std::min(allocation.size(), kMaxAllocationRuns));
  return allocation;
}

}  // namespace

struct BlockReader::TreeSearch {
  bool includes_node(const NodePointer& node, uint64_t first_block) const {
    return first_block < lookup.end_block && node.max_version >= lookup.min_version;
  }

  void add_run(uint64_t first_block, uint64_t end_block, BlockEntry entry) {
    if (entry.get_version() < lookup.min_version) return;
    append_run(runs, {std::max(first_block, lookup.first_block), end_block, entry});
    if (runs.size() >= lookup.max_entries) stop_at(end_block);
  }

  void add_leaf(const Buffer& page, uint64_t first_block) {
    const uint64_t end_block = first_block + kLeafSlots;
    for (uint64_t block = std::max(first_block, lookup.first_block);
         block < std::min(end_block, lookup.end_block); ++block) {
      add_run(block, block + 1, get_slot<BlockEntry>(page, block - first_block));
    }
    if (++leaf_count == kMaxSearchLeaves) stop_at(end_block);
  }

  void stop_at(uint64_t end_block) { lookup.end_block = std::min(lookup.end_block, end_block); }

  Lookup lookup;
  Runs runs;
  size_t leaf_count = 0;
};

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

Task<Runs> BlockReader::find_runs(const Copy& copy, Lookup& lookup) {
  Runs runs = copy.active.find_runs(lookup);
  if (!copy.active.is_reset()) runs = merge_runs(copy.frozen.find_runs(lookup), std::move(runs));
  if (!copy.active.is_reset() && !copy.frozen.is_reset()) {
    TreeSearch search{lookup};
    search.lookup.min_version = std::max(lookup.min_version, get_lowest_version(runs, lookup));
    if (search.includes_node(copy.root.node, 0) &&
        lookup.first_block < get_span_blocks(copy.root.level)) {
      co_await search_subtree(search, copy.root, 0);
    }
    lookup.end_block = search.lookup.end_block;
    runs = merge_runs(std::move(search.runs), std::move(runs));
  }
  while (!runs.empty() && runs.back().first_block >= lookup.end_block) runs.pop_back();
  if (!runs.empty()) runs.back().end_block = std::min(runs.back().end_block, lookup.end_block);
  co_return runs;
}

Task<> BlockReader::search_subtree(TreeSearch& search, Subtree subtree, uint64_t first_block) {
  if (subtree.node.page.is_null()) {
    search.add_run(first_block, first_block + get_span_blocks(subtree.level),
                   BlockEntry::make_zero(subtree.node.max_version));
    co_return;
  }
  const Buffer page = co_await cache_.load_page(subtree.node.page, IoPriority::kForeground);
  if (subtree.level == 0) {
    search.add_leaf(page, first_block);
    co_return;
  }
  const uint64_t child_blocks = get_span_blocks(subtree.level - 1);
  size_t visit_count = 0;
  for (size_t slot =
           (std::max(search.lookup.first_block, first_block) - first_block) / child_blocks;
       slot < kInteriorSlots && first_block + slot * child_blocks < search.lookup.end_block;
       ++slot) {
    const Subtree child{get_slot<NodePointer>(page, slot), subtree.level - 1};
    const uint64_t child_first_block = first_block + slot * child_blocks;
    if (!search.includes_node(child.node, child_first_block)) continue;
    // Reads and dense scans end within two leaves, so prefetching starts at the third.
    if (child.level == 0 && ++visit_count % kPrefetchSlots == 3) {
      co_await prefetch_leaves(search, page, first_block, slot);
    }
    co_await search_subtree(search, child, child_first_block);
  }
}

Task<> BlockReader::prefetch_leaves(TreeSearch& search, Buffer page, uint64_t first_block,
                                    size_t first_slot) {
  std::vector<Task<Buffer>> loads;
  for (size_t slot = first_slot; slot < kInteriorSlots && loads.size() < kPrefetchSlots; ++slot) {
    const auto leaf = get_slot<NodePointer>(page, slot);
    if (!leaf.page.is_null() && search.includes_node(leaf, first_block + slot * kLeafSlots)) {
      loads.push_back(cache_.load_page(leaf.page, IoPriority::kForeground));
    }
  }
  for (Task<Buffer>& load : loads) co_await load;
}

Task<Buffer> BlockReader::read_entries(std::span<BlockEntry> entries) {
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
  co_await read_locations(device_, location_span, data, IoPriority::kForeground);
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
                                          uint64_t block_count) {
  const uint64_t generation = begin_query();
  Lookup lookup{first_block, first_block + block_count, 1, kMaxEntryBlocks + 1};
  const Runs runs = co_await find_runs(copy, lookup);
  boost::container::small_vector<BlockEntry, 4> entries(block_count);
  for (const Run& run : runs) {
    std::fill_n(&entries[run.first_block - first_block], run.end_block - run.first_block,
                run.entry);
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
  // An entry below the lowest requested version neither matches nor hides one that does.
  Lookup lookup{request.first_block, request.end_block, request.versions.get_ranges()[0].after + 1,
                std::clamp<uint64_t>(request.max_data_bytes / kBlockBytes, 256, kMaxScanExtents)};
  Runs runs = co_await find_runs(copy, lookup);
  result.next_block = select_runs(runs, request, lookup.end_block);
  std::vector<BlockEntry> entries;
  for (const Run& run : runs) {
    if (!run.entry.is_zero()) entries.push_back(run.entry);
  }
  const Buffer data = co_await read_entries(entries);
  result.extents = build_extents(runs, entries, data);
  end_query(generation);
  co_return result;
}

Task<std::vector<AllocationRun>> BlockReader::get_allocation(const Copy& copy, uint64_t first_block,
                                                             uint64_t block_count) {
  const uint64_t generation = begin_query();
  Lookup lookup{first_block, first_block + block_count, 1, kMaxAllocationEntries};
  const Runs runs = co_await find_runs(copy, lookup);
  end_query(generation);
  co_return build_allocation(runs, lookup);
}

}  // namespace buddy::storage
