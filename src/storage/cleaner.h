#pragma once

#include "storage/checkpoint_progress.h"
#include "storage/segment_pool.h"
#include "storage/segment_table.h"
#include "storage/sorted_run.h"
#include "storage/victim_reader.h"

namespace buddy::storage {

// Decides what checkpoints relocate in order to free fragmented segments.
//
// A pass marks the emptiest segments as victims. Checkpoints then walk every copy's index once, a
// bounded slice each, and move the blocks and pages that lie in victims. So no reverse map from
// locations to blocks is needed, and moved data ends up in volume order. Most victims are free only
// when the pass ends, so it starts while there is space for its moves and for the writes that it
// admits. A restart ends the pass, and so does a file system that fills during it. The next pass
// then moves only what fits the ready segments.
class Cleaner {
 public:
  Cleaner(Device& device, const Geometry& geometry, SegmentTable& table, SegmentPool& pool)
      : device_(device),
        geometry_(geometry),
        table_(table),
        pool_(pool),
        reader_(device, geometry, table) {}

  // `log_position` tells whether anything has changed since a pass that freed nothing.
  bool needs_pass(StorePosition log_position) const;
  // Whether the capacity or the file system, and not only the file's size, calls for a pass.
  bool is_short_of_space() const;
  // The arguments are LogWriter's position and appended blocks, and the size of all runs.
  Task<> start_pass(StorePosition log_position, uint64_t log_blocks, uint64_t index_page_count);
  bool is_pass_running() const { return is_pass_running_; }
  // Whether the running or due passes free so much that writes should wait instead of failing.
  bool is_refilling_reserve() const;
  // Free space that the pass still needs.
  uint64_t get_remaining_blocks() const { return remaining_blocks_; }
  // The part of it that writes must leave ready.
  uint64_t get_reserved_ready_blocks() const { return uses_reserve_ ? remaining_blocks_ : 0; }
  // The share of the writes that the pass admits so far that a log of log_blocks has used.
  double get_write_pressure(uint64_t log_blocks, const CheckpointProgress& progress) const;
  // How many blocks a checkpoint may move besides those of a pass.
  uint64_t get_defragmentation_blocks() const;

  // A checkpoint calls these in order, for ascending volumes and shards.
  void begin_slice(double budget_share);
  // If the slice includes the shard, returns an estimate of that work.
  std::optional<double> add_to_slice(VolumeId volume, const Shard& shard, uint64_t end_block);
  VictimReader& get_reader() { return reader_; }
  // Returns false if `block_count` blocks must not be moved, because the file system is full.
  Task<bool> wait_for_move_space(uint64_t block_count);
  // Call it once the blocks have taken their segments, because it releases their space to writes.
  void record_moved_blocks(uint64_t block_count);
  // Call it once the checkpoint has freed its segments.
  void end_slice();

  uint64_t get_moved_block_count() const { return moved_block_count_; }

 private:
  uint64_t get_unreserved_blocks() const;
  uint64_t get_missing_blocks() const;
  bool has_fewer_live_blocks() const;
  bool may_free_space() const;

  Device& device_;
  const Geometry& geometry_;
  SegmentTable& table_;
  SegmentPool& pool_;
  VictimReader reader_;
  bool is_pass_running_ = false;
  // The pass fits the segments that were ready at its start, including the cleaning reserve.
  bool uses_reserve_ = false;
  bool is_pass_aborted_ = false;
  // The pass has visited everything before this block of this volume.
  std::pair<VolumeId, uint64_t> cursor_;
  uint64_t remaining_blocks_ = 0;
  uint64_t gain_blocks_ = 0;
  // The log may grow by admitted_blocks_ from start_log_blocks_ on until the pass ends.
  uint64_t start_log_blocks_ = 0;
  uint64_t admitted_blocks_ = 0;
  // The pass's work: per index page, in all, before the slice, and in the slice.
  double page_work_ = 0;
  double total_work_ = 1;
  double finished_work_ = 0;
  double slice_work_ = 0;
  double max_slice_work_ = 0;
  bool is_last_slice_ = false;
  // The lowest values at the start of a pass since the latest mutation. Neither alone shows a
  // pass's gain: earlier overwrites become garbage during it, and new writes add used blocks.
  uint64_t start_garbage_blocks_ = 0;
  uint64_t start_used_blocks_ = 0;

  uint64_t start_live_blocks_ = 0;
  StorePosition start_position_ = 0;
  // Consecutive passes that ended below neither start_garbage_blocks_ nor start_used_blocks_.
  uint64_t ineffective_pass_count_ = 0;
  uint64_t moved_block_count_ = 0;
};

}  // namespace buddy::storage
