#pragma once

#include <deque>
#include <optional>

#include "health/stall_bound.h"
#include "replication/lineage/volume_reader.h"
#include "replication/role/primary_log.h"

namespace buddy {

// Writes a snapshot's content over every block that has changed since, as ordinary log entries.
// Nothing else may write meanwhile. Repeating it is harmless, so the next primary starts again.
class Rollback {
 public:
  // kVerify reads the same blocks as kWrite, and appends nothing. It fails at the first block that
  // no copy can read, or when no query has succeeded for kReadTimeout.
  //
  // kWrite cannot be undone. It leaves the damaged blocks to the end, repeats their reads for
  // kReadTimeout, and then marks them as damaged, so that none keeps its later content.
  enum class Mode { kVerify, kWrite };

  // Outlasts a server's restart. The volume admits no client meanwhile.
  static constexpr Duration kReadTimeout = 2min;

  // `on_progress` asks for a call of advance().
  Rollback(Runtime& runtime, PrimaryLog& log, VolumeReader& reader, Sequence snapshot, Mode mode,
           std::function<void()> on_progress);

  // Appends what the log accepts, and starts further queries.
  void advance();
  // Queues the failed queries again. Call it periodically.
  void retry_queries();

  // Empty until all entries have been appended, or kVerify has failed.
  std::optional<RollbackOutcome> get_outcome() const;
  // The snapshot's data that has been read, and that kWrite writes.
  uint64_t get_data_bytes() const { return data_bytes_; }

 private:
  struct Task {
    BlockRange range;
    bool is_allocated = false;  // The snapshot has data in the whole range.
  };

  void append_entries();
  // Adapts window_bytes_ to the queue on the link to the buddy.
  void resize_window();
  bool is_pass_finished() const;
  void find_changes();
  void start_task(Task task);
  void handle_allocation(BlockRange range, const std::vector<AllocationRun>& runs);
  void handle_data(BlockRange range, Buffer data);
  void handle_failure(Task task, ReplyStatus status);
  void finish_query(Task task, ReplyStatus status);

  Runtime& runtime_;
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
  uint64_t window_bytes_;  // Limits the uncommitted data.
  // The entry that filled the window, or 0. Its commit resizes the window.
  Sequence window_end_sequence_ = 0;
  Duration min_round_trip_ = kMaxRoundTrip;
  // Those that kWrite has left for its next pass. See store_damaged_blocks for the form.
  SequenceRanges damaged_blocks_;
  // Of kWrite's further passes. Set at the end of the first.
  std::optional<MonotonicTime> damage_deadline_;
  MonotonicTime last_success_time_ = runtime_.get_time();
  std::optional<RollbackOutcome> verification_failure_;
  bool has_marked_blocks_ = false;
  uint64_t data_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace buddy
