#include "storage/index_search.h"

#include "storage/index_page.h"

namespace buddy::storage {
namespace {

constexpr size_t kMaxPagesPerRun = 64;
// Reads and dense scans end within this many pages. Longer searches then read several at once.
constexpr size_t kSinglyReadPages = 2;
constexpr size_t kPrefetchedPages = 16;
constexpr size_t kMaxSplitRecords = 8192;

// Returns the lowest version in the lookup's range, or 0 if `records` leave a gap in it.
Sequence get_lowest_version(const Records& records, const Lookup& lookup) {
  Sequence lowest = kMaxSequence;
  uint64_t next_block = lookup.first_block;
  for (const Record& record : records) {
    if (record.end_block <= next_block) continue;
    if (record.first_block > next_block || next_block >= lookup.end_block) break;
    lowest = std::min(lowest, record.entry.get_version());
    next_block = record.end_block;
  }
  return next_block >= lookup.end_block ? lowest : 0;
}

// Returns the first page from `index` on that `lookup` needs, or else the page count.
size_t find_needed_page(const SortedRun& run, const Lookup& lookup, size_t index) {
  for (; index < run.get_page_count(); ++index) {
    const SortedRun::Page page = run.get_page(index);
    if (page.first_block >= lookup.end_block) break;
    if (page.max_version >= lookup.min_version) return index;
  }
  return run.get_page_count();
}

Task<> prefetch_pages(PageCache& cache, const SortedRun& run, const Lookup& lookup, size_t index) {
  std::vector<Task<Buffer>> loads;
  for (size_t count = 0; count < kPrefetchedPages && index < run.get_page_count(); ++count) {
    const PageReference reference = run.get_page_reference(index);
    if (cache.find_page(reference.location).empty()) loads.push_back(cache.load_page(reference));
    index = find_needed_page(run, lookup, index + 1);
  }
  for (Task<Buffer>& load : loads) co_await load;
}

Task<Records> search_run(PageCache& cache, const SortedRun& run, Lookup& lookup) {
  Records records;
  size_t page_count = 0;
  for (size_t index = find_needed_page(run, lookup, run.find_page(lookup.first_block));
       index < run.get_page_count();
       index = find_needed_page(run, lookup, index + 1), ++page_count) {
    const uint64_t first_block = run.get_page(index).first_block;
    if (lookup.is_bounded() && first_block > lookup.first_block &&
        (records.size() >= lookup.max_records || page_count >= kMaxPagesPerRun)) {
      lookup.end_block = first_block;
      break;
    }
    if (page_count % kPrefetchedPages == kSinglyReadPages) {
      co_await prefetch_pages(cache, run, lookup, index);
    }
    const PageReference reference = run.get_page_reference(index);
    Buffer page = cache.find_page(reference.location);
    if (page.empty()) page = co_await cache.load_page(reference);
    decode_index_page(page.span(), lookup, records);
  }
  co_return records;
}

// `run` is loaded.
bool is_excluded_by_filter(const SortedRun& run, const Lookup& lookup) {
  return lookup.end_block - lookup.first_block <= kMaxEntryBlocks &&
         !run.may_contain(lookup.first_block, lookup.end_block);
}

// Merges the shard's tombstone runs into `records`. Returns the runs and records that it visited.
Task<size_t> search_tombstone_runs(PageCache& cache, const Shard& shard, Lookup& lookup,
                                   Records& records) {
  size_t visit_count = 0;
  std::vector<Records> layers;
  for (const auto& run : shard.tombstone_runs) {
    if (run->get_summary().max_version < lookup.min_version) continue;
    if (!run->is_loaded()) co_await run->load_directory(cache, IoPriority::kForeground);
    if (is_excluded_by_filter(*run, lookup)) continue;
    layers.push_back(co_await search_run(cache, *run, lookup));
    visit_count += 1 + layers.back().size();
  }
  if (lookup.is_bounded() && !lookup.snapshots.empty()) {
    std::vector<RecordSpan> inputs(layers.begin(), layers.end());
    inputs.emplace_back(records);
    limit_merged_records(inputs, kMaxSplitRecords, lookup);
  }
  for (Records& layer : layers) truncate_records(layer, lookup.end_block);
  records = merge_records(std::move(records), merge_tombstones(layers, lookup.snapshots),
                          lookup.snapshots);
  co_return visit_count;
}

}  // namespace

Task<Records> search_index(PageCache& cache, const Copy& copy, Lookup& lookup) {
  Records records = copy.active.find_records(lookup);
  if (copy.active.is_reset()) co_return records;
  if (!copy.frozen.empty()) {
    records = merge_records(copy.frozen.find_records(lookup), std::move(records), lookup.snapshots);
  }
  const std::shared_ptr<const Shards> shards = copy.shards;
  const size_t shard_count = copy.frozen.is_reset() ? 0 : shards->size();
  size_t found_count = 0;
  for (size_t index = find_shard(*shards, lookup.first_block);
       index < shard_count && (*shards)[index].first_block < lookup.end_block; ++index) {
    const Shard& shard = (*shards)[index];
    const uint64_t end_block = std::min(lookup.end_block, get_shard_end(*shards, index));
    Lookup part = lookup;
    part.first_block = std::max(lookup.first_block, shard.first_block);
    part.end_block = end_block;
    for (size_t run_index = shard.runs.size(); run_index-- > 0;) {
      SortedRun& run = *shard.runs[run_index];
      if (lookup.snapshots.empty()) {
        part.min_version = std::max(lookup.min_version, get_lowest_version(records, part));
      }
      if (run.get_summary().max_version < part.min_version) continue;
      if (!run.is_loaded()) co_await run.load_directory(cache, IoPriority::kForeground);
      if (is_excluded_by_filter(run, part)) continue;
      Records found = co_await search_run(cache, run, part);
      found_count += 1 + found.size();
      records = merge_records(std::move(found), std::move(records), lookup.snapshots);
    }
    // The base has a higher version of every block in the tombstone runs.
    if (!shard.tombstone_runs.empty() &&
        (!lookup.snapshots.empty() ||
         lookup.max_version < shard.runs[0]->get_summary().max_version)) {
      const size_t visit_count = co_await search_tombstone_runs(cache, shard, part, records);
      found_count += visit_count;
    }
    if (part.end_block < end_block || found_count >= lookup.max_records) {
      lookup.end_block = part.end_block;
    }
  }
  truncate_records(records, lookup.end_block);
  co_return records;
}

}  // namespace buddy::storage
