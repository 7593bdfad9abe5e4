#pragma once

#include "storage/sorted_run.h"

namespace buddy::storage {

// Reads all records of a loaded run in order, in the background and one step ahead.
class RunCursor {
 public:
  RunCursor(PageCache& cache, const SortedRun& run) : cache_(cache), run_(run) { start_read(); }

  // Buffers more records, until get_buffered_end() exceeds `block`. Returns the pages that it took.
  Task<size_t> buffer_beyond(uint64_t block);
  // All records below this block have been buffered; kMaxVolumeBlocks at the run's end.
  uint64_t get_buffered_end() const;
  RecordSpan get_buffered_records() const { return RecordSpan(records_).subspan(taken_count_); }
  // Removes and returns what lies below end_block, which is at most get_buffered_end().
  Records take_records(uint64_t end_block);
  // Await it before destroying a cursor that has not reached the run's end.
  Task<> finish_reading();

 private:
  void start_read();

  PageCache& cache_;
  const SortedRun& run_;
  Records records_;
  size_t taken_count_ = 0;  // Of records_.
  size_t next_page_ = 0;
  std::optional<Task<std::vector<Buffer>>> read_;  // From next_page_ on.
};

}  // namespace buddy::storage
