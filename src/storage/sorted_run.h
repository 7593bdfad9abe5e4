#pragma once

#include "storage/page_cache.h"
#include "storage/records.h"

namespace buddy::storage {

// Records on disk, in index pages that never change. The run's directory describes each page in
// three words, and may end with a filter. It is read on first use and then stays in memory, so
// finding a block costs one page.
class SortedRun {
 public:
  struct Page {
    uint64_t first_block = 0;
    Location location = 0;
    Sequence max_version = 0;  // Rounded up in the directory.
  };

  // Either vector may be empty.
  SortedRun(RunSummary summary, std::vector<BlockPointer> directory_pages,
            std::vector<uint32_t> directory)
      : summary_(summary),
        directory_pages_(std::move(directory_pages)),
        directory_(std::move(directory)) {}

  static std::vector<uint32_t> encode_directory(std::span<const Page> pages, Sequence max_version,
                                                std::span<const uint32_t> filter);

  const RunSummary& get_summary() const { return summary_; }
  // Empty if the manifest holds the directory.
  const std::vector<BlockPointer>& get_directory_pages() const { return directory_pages_; }

  bool has_filter() const {
    return summary_.directory_word_count > summary_.page_count * kDirectoryWordsPerPage;
  }

  // Whether the two copies of each page have been found to be adjacent, so that one damaged range
  // can destroy both. Not stored.
  bool has_adjacent_copies() const { return has_adjacent_copies_; }
  void mark_adjacent_copies() { has_adjacent_copies_ = true; }

  bool is_loaded() const { return !directory_.empty(); }
  Task<> load_directory(PageCache& cache, IoPriority priority);

  // The rest requires is_loaded().
  const std::vector<uint32_t>& get_directory() const { return directory_; }
  size_t get_page_count() const { return summary_.page_count; }
  Page get_page(size_t index) const;
  PageReference get_page_reference(size_t index) const {
    return {get_page(index).location, summary_.checksum_seed + index};
  }
  // The first page that may hold `block`. A group too large for one page starts a page.
  size_t find_page(uint64_t block) const;
  // See may_contain_range.
  bool may_contain(uint64_t first_block, uint64_t end_block) const;

 private:
  RunSummary summary_;
  std::vector<BlockPointer> directory_pages_;
  std::vector<uint32_t> directory_;
  bool is_loading_ = false;
  bool has_adjacent_copies_ = false;
  Condition loaded_;
};

// The part of a copy's index from first_block to the next shard.
struct Shard {
  // All runs but the first, which is the base.
  std::span<const std::shared_ptr<SortedRun>> get_upper_runs() const {
    return std::span(runs).subspan(runs.empty() ? 0 : 1);
  }
  // In the manifest's order: tombstone_runs, then `runs`.
  std::vector<std::shared_ptr<SortedRun>> list_all_runs() const {
    std::vector<std::shared_ptr<SortedRun>> all = tombstone_runs;
    all.insert(all.end(), runs.begin(), runs.end());
    return all;
  }

  uint64_t first_block = 0;
  // The earliest first. Each is much smaller than the one before. Only the base has no filter.
  std::vector<std::shared_ptr<SortedRun>> runs;
  // Within a run, a tombstone is split at every record that it overlaps. So the base has only each
  // block's highest tombstones, and these have the others, one run per snapshot interval. They are
  // written and merged together with the base.
  std::vector<std::shared_ptr<SortedRun>> tombstone_runs;
  // A snapshot has been removed since all runs were last merged.
  bool has_removed_snapshot = false;
  // The remaining fields are not stored.
  // Only these versions can have replaced a block that the removed snapshots alone kept.
  SequenceRange replacing_versions{0, kMaxSequence};
  // The removals so far free too few blocks for a merge of their own.
  bool is_removal_gain_small = false;
  // The last defragmentation ran out of budget.
  bool is_partly_defragmented = false;
  // The device reads that fragmentation has added to long reads. Shared by the shard's versions.
  std::shared_ptr<uint64_t> extra_read_count = std::make_shared<uint64_t>();
};

// Ascending, and the first one starts at block 0.
using Shards = std::vector<Shard>;

inline uint64_t get_shard_end(const Shards& shards, size_t index) {
  return index + 1 < shards.size() ? shards[index + 1].first_block : kMaxVolumeBlocks;
}

inline size_t find_shard(const Shards& shards, uint64_t block) {
  return std::ranges::upper_bound(shards, block, {}, &Shard::first_block) - shards.begin() - 1;
}

inline uint64_t sum_runs(std::span<const std::shared_ptr<SortedRun>> runs,
                         uint64_t RunSummary::*field) {
  uint64_t sum = 0;
  for (const auto& run : runs) sum += run->get_summary().*field;
  return sum;
}

// Includes the directory pages, because a filter of tombstones can be larger than their records.
inline uint64_t count_stored_pages(std::span<const std::shared_ptr<SortedRun>> runs) {
  uint64_t page_count = sum_runs(runs, &RunSummary::page_count);
  for (const auto& run : runs) page_count += run->get_directory_pages().size();
  return page_count;
}

}  // namespace buddy::storage
