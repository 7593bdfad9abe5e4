#pragma once

#include "storage/engine.h"

namespace buddy::storage {

// Decides when checkpoints run and whether writes are admitted. The two belong together: whenever
// a write is refused, either background work is under way to admit it, or the store is full.
class Scheduler {
 public:
  // `on_progress` reports that admit_write may have become true.
  Scheduler(Runtime& runtime, Engine& engine, std::function<void()> on_progress);

  void record_mutation();
  // Call it after a watermark change.
  void record_activity();
  void record_read(uint64_t block_count);
  // Also rewrites outdated or damaged superblocks, which must not overlap a checkpoint.
  void start_checkpoint_if_needed();
  // Schedules checkpoints until no merge is due.
  void request_merges();

  // A refusal may start provisioning.
  bool admit_write(uint64_t data_bytes);
  bool admit_repair();
  bool can_use_reserve(uint64_t data_bytes) const;
  void set_eager_merges(bool is_enabled);
  Duration get_write_refusal_age() const;
  SpaceUsage get_space_usage() const;

  uint64_t get_checkpoint_count() const { return checkpoint_count_; }

 private:
  bool needs_checkpoint() const;
  Task<> run_checkpoints();
  Task<> rewrite_superblocks();
  void handle_tick();
  uint64_t get_needed_ready_blocks(uint64_t block_count) const;
  bool has_free_blocks(uint64_t block_count) const;
  bool has_ready_blocks(uint64_t block_count) const;

  MergePolicy get_merge_policy() const;
  void update_after_checkpoint();
  void check_fragmentation();
  void update_burst_allowance();
  bool is_at_capacity() const;
  bool is_using_reserves() const;
  bool has_ready_blocks_after_checkpoint(uint64_t block_count) const;
  uint64_t get_remaining_log_blocks() const;
  double get_checkpoint_pressure(uint64_t length_blocks) const;
  bool has_log_space(uint64_t block_count);
  bool try_admit_blocks(uint64_t block_count);

  Runtime& runtime_;
  Engine& engine_;
  std::function<void()> on_progress_;
  // Runs once a second while the store is active, and a few times afterwards.
  std::unique_ptr<Timer> tick_timer_;
  int idle_tick_count_ = 0;
  // Since the latest tick, and in the interval before it.
  uint64_t read_count_ = 0;
  uint64_t previous_read_count_ = 0;
  // One tick interval after the latest mutation.
  MonotonicTime confirmation_time_;

  std::unique_ptr<Timer> pacing_timer_;
  bool is_writing_superblocks_ = false;
  bool is_checkpoint_running_ = false;
  // As of the start of the running checkpoint.
  uint64_t start_log_blocks_ = 0;
  double budget_share_ = 1;
  // As of the latest update_burst_allowance, and the blocks read since then.
  uint64_t burst_log_blocks_ = 0;
  uint64_t read_blocks_ = 0;
  MonotonicTime burst_time_;
  StorePosition checkpoint_position_ = 0;
  // As of the latest checkpoint, because the table's count is in flux during one.
  uint64_t live_blocks_ = 0;
  uint64_t unmerged_blocks_ = 0;
  // While is_using_reserves(), no zeroing is admitted above this index size.
  uint64_t max_index_blocks_ = 0;
  bool has_deferred_merges_ = false;
  bool are_merges_eager_ = false;
  // Only a checkpoint adds to these, so a tick need not visit the other copies.
  std::vector<VolumeId> fragmented_volumes_;
  bool needs_defragmentation_ = false;
  MonotonicTime next_defragmentation_time_{};  // Unless the store is idle.
  // The largest write that was refused for lack of space and has not been admitted since.
  uint64_t refused_blocks_ = 0;
  // The first and the latest refusal since a write was admitted.
  MonotonicTime first_refusal_time_{};
  MonotonicTime last_refusal_time_ = MonotonicTime::min();
  uint64_t checkpoint_count_ = 0;
  TaskScope tasks_;
};

}  // namespace buddy::storage
