#pragma once

// Copies a snapshot of another cell into a new volume, as ordinary log entries. Nothing else writes
// to that volume.
//
// The entries are in the order of their blocks. So every prefix of the log has all of the
// snapshot's data below its highest block, and the next primary continues from there.

#include <deque>
#include <optional>

#include "replication/lineage/volume_reader.h"
#include "replication/role/primary_log.h"

namespace buddy {

// The leader's permission to import, with the re-copy rate that it has leased.
class ImportLease {
 public:
  virtual ~ImportLease() = default;

  // For the cell of the source.
  virtual std::unique_ptr<SnapshotClient> create_source_client() = 0;
  // Positive.
  virtual uint64_t get_rate() const = 0;
  // Pays for a transfer and returns zero, or returns how long to wait before trying again.
  virtual Duration try_consume(uint64_t size_bytes) = 0;
};

class SnapshotImport {
 public:
  // `on_progress` asks for a call of advance().
  SnapshotImport(ReplicaHost& host, PrimaryLog& log, VolumeReader& reader,
                 const proto::SnapshotReference& source, std::function<void()> on_progress);

  // Appends what the log accepts, and starts the queries that the lease allows.
  void advance();
  // Repeats what has failed, and closes a source that is no longer needed. Call it periodically.
  void poll();
  // All entries have been appended.
  bool is_finished() const {
    return state_ == State::kCopying && next_block_ == block_count_ && data_ranges_.empty() &&
           reads_.empty();
  }

 private:
  enum class State { kSearching, kCopying, kFailed };

  struct Read {
    BlockRange range;
    std::optional<Buffer> data;
  };

  // Finds the end of the highest written block, from `first_block` on.
  void find_appended_blocks(uint64_t first_block);
  void append_entries();
  // False if the query must wait.
  bool try_consume(ImportLease& lease, uint64_t size_bytes);
  void query_allocation();
  void start_read(BlockRange range);
  void handle_failure(const Error& error);

  ReplicaHost& host_;
  PrimaryLog& log_;
  VolumeReader& reader_;
  const SnapshotInfo source_;
  const uint64_t block_count_;
  std::function<void()> on_progress_;
  State state_ = State::kSearching;
  uint64_t appended_end_block_ = 0;
  // The allocation is known below it, and `data_ranges_` are the parts that no read has begun.
  uint64_t next_block_ = 0;
  bool is_querying_ = false;
  std::deque<BlockRange> data_ranges_;
  std::deque<Read> reads_;
  uint64_t read_bytes_ = 0;  // Of `reads_`.
  MonotonicTime retry_time_;
  std::unique_ptr<SnapshotClient> client_;
  std::shared_ptr<OpenSnapshot> snapshot_;
  std::unique_ptr<Timer> timer_;
  std::optional<Lifetime> lifetime_{std::in_place};
};

}  // namespace buddy
