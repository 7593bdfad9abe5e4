#pragma once

#include "storage/segment_pool.h"
#include "storage/segment_table.h"

namespace buddy::storage {

// Decides what checkpoints relocate in order to free fragmented segments.
//
// A pass marks the emptiest segments as victims. Checkpoints then walk every copy's index once, a
// bounded slice each, and move the blocks and pages that lie in victims. So no reverse map from
// locations to blocks is needed, and moved data ends up in volume order. A restart ends the pass.
class Cleaner {
 public:
  Cleaner(Device& device, const Geometry& geometry, SegmentTable& table, const SegmentPool& pool)
      : device_(device), geometry_(geometry), table_(table), pool_(pool) {}

  // `log_position` tells whether anything has changed since a pass that freed nothing.
  bool needs_pass(StorePosition log_position) const;
  Task<> start_pass(StorePosition log_position);
  bool is_pass_running() const { return is_pass_running_; }
  // Free space that the pass still needs.
  uint64_t get_remaining_blocks() const { return remaining_blocks_; }

  // A checkpoint calls these in order, for ascending volumes and blocks.
  void begin_slice();
  // Whether the slice includes the subtree of `volume` that ends at end_block.
  bool includes_subtree(VolumeId volume, uint64_t end_block) const;
  void record_leaf(VolumeId volume, uint64_t end_block);
  void record_moved_blocks(uint64_t block_count);
  // Call it once the checkpoint has freed its segments.
  void end_slice();

  uint64_t get_moved_block_count() const { return moved_block_count_; }

 private:
  uint64_t get_goal_blocks() const;

  Device& device_;
  const Geometry& geometry_;
  SegmentTable& table_;
  const SegmentPool& pool_;
  bool is_pass_running_ = false;
  // The pass has visited everything before this block of this volume.
  std::pair<VolumeId, uint64_t> cursor_;
  int64_t slice_budget_blocks_ = 0;
  uint64_t remaining_blocks_ = 0;
  uint64_t start_garbage_blocks_ = 0;
  StorePosition start_position_ = 0;
  bool was_pass_useful_ = true;
  uint64_t moved_block_count_ = 0;
};

}  // namespace buddy::storage
