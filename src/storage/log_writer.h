#pragma once

#include <deque>

#include <boost/container/small_vector.hpp>

#include "storage/log_sealer.h"
#include "storage/segment_pool.h"

namespace buddy::storage {

using BlockPointers = boost::container::small_vector<BlockPointer, 4>;

// Appends operations and their data to the log with group commit. Each batch is one durable write
// inside one segment, and counts as durable only when all earlier batches are.
//
// A batch of log entries is acknowledged only with evidence outside the log, without which recovery
// could not notice its loss. That is its intent record or, if that finds no space, a seal. The log
// continues meanwhile, so that a deletion can free the space for the seal.
class LogWriter {
 public:
  // `on_durable` reports that batches have become durable.
  LogWriter(Runtime& runtime, Device& device, const Geometry& geometry, SegmentPool& pool,
            std::function<void()> on_durable);

  // Continues at `end`. `segments` are those from the superblock's log_start through `end`, and
  // last_header is the encoding of the last batch's header if that has no trailer.
  void start(const Superblock& superblock, LogCursor end, std::deque<SegmentIndex> segments,
             Buffer last_header);

  // Returns where the blocks of `data` will be stored.
  BlockPointers append_operation(const Operation& operation, const Buffer& data);
  // While `is_deferred` returns true, a batch is written only once it is full or closed. Call
  // schedule_submission when the result may have changed.
  void set_deferral_condition(std::function<bool()> is_deferred) {
    is_deferred_ = std::move(is_deferred);
  }
  void schedule_submission();
  // Ends the current batch, and returns the start of the next one. No group may be incomplete.
  LogCursor close_batch();
  Task<> wait_until_durable(LogCursor end);
  // Forgets and returns the segments that lie entirely before `start`.
  std::vector<SegmentIndex> truncate_before(LogCursor start);

  // Returns the data block at `location` if it may not be on the device yet, else null.
  const std::byte* find_pending_block(Location location) const;

  StorePosition get_position() const { return cursor_.position; }
  StorePosition get_durable_position() const { return durable_position_; }
  // Mutations through this position are durable, and their log entries have that evidence.
  StorePosition get_acknowledged_position() const {
    return unrecorded_batches_.empty() ? durable_position_
                                       : unrecorded_batches_.front().previous_position;
  }
  // Mutations through this position are followed by a batch that declares them durable, which lets
  // recovery tell their damage from a torn write.
  StorePosition get_confirmed_position() const { return confirmed_position_; }
  // Data blocks that are not yet durable.
  uint64_t get_pending_blocks() const { return pending_blocks_; }
  // The blocks that batches have taken since the store was opened, with their headers.
  uint64_t get_appended_blocks() const { return appended_blocks_; }
  uint64_t get_appended_data_blocks() const { return appended_data_blocks_; }
  // The size of what recovery would replay, rounded down to whole segments.
  uint64_t get_length_blocks() const {
    return (segments_.size() - 1) * geometry_.get_segment_blocks();
  }

 private:
  struct Batch {
    Location location = 0;
    BatchHeader header;
    std::vector<Buffer> data;
    StorePosition position = 0;
    bool needs_intent = false;
    bool has_intent = false;
    bool starts_maintenance = false;
    bool is_durable = false;
  };

  // A durable batch that lacks its intent record, and is not yet sealed.
  struct UnrecordedBatch {
    uint64_t number = 0;
    StorePosition previous_position = 0;
  };

  // These two are for the open batch.
  size_t get_free_bytes(const Batch& batch) const;
  uint64_t get_free_blocks(const Batch& batch) const;
  uint64_t count_trailer_blocks(const Batch& batch) const;
  Batch& get_open_batch(size_t header_bytes, uint64_t block_count);
  // `was_idle` says that all running writes have started in this call of submit_batches.
  bool must_open_batch_wait(bool was_idle) const;
  void record_write_latency(Duration latency);
  void submit_batches();
  Task<> write_batch(Batch& batch);
  void complete_oldest_batch();
  void acknowledge_sealed_batches();

  Runtime& runtime_;
  Device& device_;
  const Geometry& geometry_;
  SegmentPool& pool_;
  std::function<void()> on_durable_;
  std::function<bool()> is_deferred_ = [] { return false; };
  uint64_t log_secret_ = 0;
  uint64_t session_ = 0;
  // The location and number of the open batch, or else of the next one, and the latest position.
  LogCursor cursor_;
  std::deque<SegmentIndex> segments_;
  uint64_t segment_batch_count_ = 0;
  // The first block of the last submitted batch.
  Buffer submitted_header_;
  // The header of the last closed batch, if that has no trailer. The next one leaves room for it.
  size_t carried_header_bytes_ = 0;
  // The batches from durable_batch_end_ on: first the submitted ones, last the open one.
  std::deque<Batch> batches_;
  size_t submitted_count_ = 0;
  bool has_open_batch_ = false;
  // Whether the incomplete group has appended a log entry.
  bool group_has_entry_ = false;
  uint64_t durable_batch_end_ = 0;
  StorePosition durable_position_ = 0;
  StorePosition confirmed_position_ = 0;
  std::deque<UnrecordedBatch> unrecorded_batches_;
  uint64_t pending_blocks_ = 0;
  uint64_t appended_blocks_ = 0;
  uint64_t appended_data_blocks_ = 0;
  // Of the small batches: the last one's latency, and the mean difference between successive ones.
  Duration last_latency_{};
  Duration jitter_{};
  std::unique_ptr<LogSealer> sealer_;  // Null until start.
  Condition batch_finished_;
  std::unique_ptr<Timer> submit_timer_;
  TaskScope tasks_;
};

}  // namespace buddy::storage
