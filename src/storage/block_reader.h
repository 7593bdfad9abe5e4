#pragma once

#include "storage/copy_table.h"
#include "storage/log_writer.h"
#include "storage/page_cache.h"

namespace buddy::storage {

// Answers the queries of store.h from the three layers of a copy's index. A query takes its
// view of the layers when it is called.
class BlockReader {
 public:
  BlockReader(Device& device, PageCache& cache, const LogWriter& log)
      : device_(device), cache_(cache), log_(log) {}

  Task<ReadResult> read_blocks(const Copy& copy, uint64_t first_block, uint64_t block_count,
                               Sequence as_of);
  Task<ScanResult> scan_blocks(const Copy& copy, ScanRequest request);
  Task<std::vector<AllocationRun>> get_allocation(const Copy& copy, uint64_t first_block,
                                                  uint64_t block_count, Sequence as_of);
  // Reads the directories of all runs, so that later queries need not. Returns whether it has
  // marked the base of some shard with SortedRun::mark_adjacent_copies.
  Task<bool> load_directories(const CopyTable& copies);

  // Returns when the queries that are running now have finished, so that the segments which only
  // their views refer to can be reused. One caller at a time.
  Task<> wait_for_running_queries();

  uint64_t get_damaged_block_count() const { return damaged_block_count_; }

 private:
  uint64_t begin_query();
  void end_query(uint64_t generation);
  // Returns one block per entry, and turns the entries whose data is damaged into damage markers.
  Task<Buffer> read_entries(std::span<BlockEntry> entries, bool* has_unreadable_blocks = nullptr);

  Device& device_;
  PageCache& cache_;
  const LogWriter& log_;
  uint64_t generation_ = 0;
  size_t current_query_count_ = 0;
  size_t earlier_query_count_ = 0;
  Condition earlier_queries_finished_;
  uint64_t damaged_block_count_ = 0;
};

}  // namespace buddy::storage
