#pragma once

#include <deque>

#include "replication/lineage/volume_reader.h"
#include "replication/role/primary_log.h"

namespace buddy {

// Writes a snapshot's content over every block that has changed since, as ordinary log entries.
// Nothing else may write meanwhile. Repeating it is harmless, so the next primary starts again.
class Rollback {
 public:
  // kVerify reads the same blocks as kWrite, and appends nothing.
  enum class Mode { kVerify, kWrite };

  // `on_progress` asks for a call of advance().
  Rollback(PrimaryLog& log, VolumeReader& reader, Sequence snapshot, Mode mode,
           std::function<void()> on_progress);

  // Appends what the log accepts, and starts further queries.
  void advance();
  // Starts the queries again that failed with another status than kDamaged.
  void retry_queries();

  // All entries have been appended.
  bool is_finished() const;
  // The snapshot's blocks that no copy could read. They keep their later content.
  uint64_t get_damaged_block_count() const { return damaged_block_count_; }
  // The snapshot's data that has been read, and that kWrite writes.
  uint64_t get_data_bytes() const { return data_bytes_; }

 private:
  struct Task {
    BlockRange range;
    bool is_allocated = false;  // The snapshot has data in the whole range.
  };

  void find_changes();
  void start_task(Task task);
  void handle_allocation(BlockRange range, const std::vector<AllocationRun>& runs);
  void handle_data(Task task, ReplyStatus status, Buffer data);
  void finish_query();

  PrimaryLog& log_;
  VolumeReader& reader_;
  const Sequence snapshot_;
  const Mode mode_;
  std::function<void()> on_progress_;
  uint64_t next_block_ = 0;  // Of the search for changes.
  bool is_searching_ = false;
  size_t query_count_ = 0;
  std::deque<Task> tasks_;
  std::vector<Task> failed_tasks_;
  std::deque<LogEntry> entries_;
  uint64_t damaged_block_count_ = 0;
  uint64_t data_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace buddy
