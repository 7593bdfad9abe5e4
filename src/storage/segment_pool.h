#pragma once

#include <boost/icl/interval_set.hpp>

#include "storage/device.h"
#include "storage/geometry.h"

namespace buddy::storage {

// The free segments. Keeps some of them allocated ahead of use, so that a full file system shows
// before a write is accepted, and returns the excess to the file system. Low segments go first.
//
// Freeing space takes a checkpoint and a cleaning pass, so part of the ready space is reserved for
// each. Moves of data leave the checkpoint's reserve, and writes leave both, and a third one for
// tails.
class SegmentPool {
 public:
  // `on_change` reports that segments became ready or that the file system is full.
  SegmentPool(Device& device, const Geometry& geometry, std::function<void()> on_change);

  // Recovery: declares, in ascending order, each segment that is in use.
  void add_used_segment(SegmentIndex segment);
  // Before `start`: makes `block_count` blocks ready, as far as the capacity allows. Returns how
  // many the file system lacks, and then keeps only the usual number ready.
  Task<uint64_t> reserve_blocks(uint64_t block_count);
  // Before `start`: allocates the blocks of the intent records and the seal. If the file system is
  // full, the pool later returns a free segment to it in exchange.
  Task<> allocate_intent_blocks();
  // Allocates the first segments, or finds the file system full, and then continues by itself.
  // No checkpoint has used a segment from segment_count on.
  Task<> start(uint64_t segment_count);

  // These never fail: without a ready segment they return an unallocated one, and as the last
  // resort one beyond the capacity. Admission control prevents both.
  SegmentIndex take_log_segment();
  SegmentIndex take_checkpoint_segment();
  void release_segment(SegmentIndex segment);
  // Replaces the segments that were taken. The log calls it after a write instead of before, so
  // that the write does not wait for an allocation or for zeroing.
  void start_maintenance();

  // Sets how much to keep ready, and the file size above which free segments are deallocated.
  void update_limits(uint64_t live_blocks);
  // Sizes the reserve for tails. No write waits for its allocation.
  void set_copy_count(uint64_t copy_count);
  // Keeps more ready, at least `block_count` beyond the reserves, until clear_demand.
  void raise_demand(uint64_t block_count);
  void clear_demand();
  // Waits until `block_count` blocks are ready beyond the reserves. Returns false if the file
  // system is full instead.
  Task<bool> wait_until_ready(uint64_t block_count);
  // The first write to an allocated range costs a file-system journal commit. That matters for
  // small log batches, so for them segments are first written with zeros.
  void set_zeroing_enabled(bool is_enabled) { is_zeroing_enabled_ = is_enabled; }

  uint64_t get_used_blocks() const { return used_count_ * geometry_.get_segment_blocks(); }
  uint64_t get_free_blocks() const;
  uint64_t get_ready_blocks() const;
  uint64_t get_footprint_blocks() const;
  uint64_t get_checkpoint_reserve_blocks() const { return checkpoint_reserve_blocks_; }
  uint64_t get_cleaning_reserve_blocks() const { return pool_blocks_; }
  // What writes must leave ready.
  uint64_t get_reserve_blocks() const {
    return checkpoint_reserve_blocks_ + pool_blocks_ +
           std::min(allocated_tail_blocks_, tail_reserve_blocks_);
  }
  // Whether `block_count` blocks beyond the reserves, or else all free blocks, are ready.
  bool has_ready_blocks(uint64_t block_count) const;
  // Whether segments that should be ready could not be allocated.
  bool is_file_system_full() const { return is_file_system_full_; }
  // False from a failed allocation until the file has grown again.
  bool can_grow_file() const { return can_grow_file_; }
  // Without them, the loss of an acknowledged batch could leave no evidence.
  bool has_intent_blocks() const { return has_intent_blocks_; }

 private:
  struct Run {
    SegmentIndex first = 0;
    SegmentIndex count = 0;
  };

  class SegmentSet {
   public:
    void add_run(Run run);
    // Both return at most max_count consecutive segments. The set is not empty.
    Run take_lowest(uint64_t max_count);
    Run take_highest(uint64_t max_count);
    uint64_t size() const { return size_; }
    bool empty() const { return size_ == 0; }

   private:
    using Interval = boost::icl::right_open_interval<SegmentIndex>;

    Run remove_run(Run run);

    boost::icl::interval_set<SegmentIndex, std::less, Interval> intervals_;
    uint64_t size_ = 0;
  };

  uint64_t get_unreserved_target_count() const;
  uint64_t get_target_count() const;
  uint64_t get_missing_count() const;
  uint64_t get_excess_count() const;
  // Released segments can clear is_file_system_full_ while a retry is pending. Only a failed
  // allocation sets it again, so that must not wait: the log would use up the reserves meanwhile.
  bool may_allocate() const {
    return !is_retry_pending_ || !is_file_system_full_ || !unknown_.empty();
  }
  bool may_extend_tail_reserve() const;
  bool needs_zeroing() const;
  Run take_unallocated(uint64_t max_count);
  SegmentIndex take_segment(SegmentSet& ready);
  Task<> run_maintenance();
  Task<> allocate_run();
  Task<> retry_allocation();
  Task<> zero_segment();
  Run take_excess_run();
  Task<> deallocate_run(Run run);
  // Unless fewer than `min_ready_blocks` would remain.
  Task<> exchange_segment_for_intent_blocks(uint64_t min_ready_blocks);
  Task<> retry_intent_allocation();

  Device& device_;
  const Geometry& geometry_;
  std::function<void()> on_change_;
  SegmentSet written_;
  SegmentSet allocated_;
  SegmentSet unknown_;  // Free at recovery, and possibly allocated.
  SegmentSet holes_;
  SegmentIndex end_segment_ = 1;  // This and all higher segments are holes too.
  uint64_t used_count_ = 1;
  uint64_t checkpoint_reserve_blocks_ = 0;
  uint64_t pool_blocks_ = 0;
  uint64_t tail_reserve_blocks_ = 0;
  // The reserve that the file has been able to allocate. Freed space refills no more than this
  // before writes continue.
  uint64_t allocated_tail_blocks_ = 0;
  uint64_t full_footprint_blocks_ = 0;  // As of the latest failed allocation.
  uint64_t footprint_limit_blocks_ = 0;
  // Until clear_demand, a growing log keeps this much beyond the target. Deallocating it would only
  // cause an allocation, and both lock the file. See journal/decisions/store-cycle-costs.md.
  uint64_t cycle_blocks_ = 0;
  bool is_log_growing_ = false;
  // Both are beyond the reserves: the target for a high write rate, and what a caller has waited
  // for.
  uint64_t demand_blocks_ = 0;
  uint64_t awaited_blocks_ = 0;
  bool is_zeroing_enabled_ = false;
  bool is_file_system_full_ = false;
  bool can_grow_file_ = true;
  bool has_intent_blocks_ = false;
  bool is_retry_pending_ = false;
  bool is_maintenance_running_ = true;  // Blocks maintenance until `start`.
  Condition maintenance_step_finished_;
  TaskScope tasks_;
};

}  // namespace buddy::storage
