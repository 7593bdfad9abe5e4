#pragma once

#include "storage/merge_plan.h"
#include "storage/run_writer.h"

namespace buddy::storage {

// Carries out a checkpoint's merges, and keeps the segment table's counts in step. The old runs
// stay readable until the checkpoint frees their segments.
class IndexMerger {
 public:
  using DamageHandler = std::function<void(VolumeId, std::vector<DamagedBlock>)>;

  // `on_damage_found` receives the blocks that were to be moved, and are corrupt or unreadable.
  IndexMerger(Device& device, RunOutput& output, SegmentWriter& data_writer, Cleaner& cleaner,
              CheckpointProgress& progress, DamageHandler on_damage_found)
      : device_(device),
        output_(output),
        data_writer_(data_writer),
        cleaner_(cleaner),
        progress_(progress),
        on_damage_found_(std::move(on_damage_found)) {}

  // Applies plan.jobs to plan.indexes.
  Task<> run_jobs(MergePlan& plan);
  // Removes the references of a run that no copy has any more, and of its data.
  Task<> reclaim_run(std::shared_ptr<SortedRun> run);
  // Evicts the pages of the runs that have been merged or reclaimed. No query may still use them.
  Task<> evict_released_runs();

  uint64_t get_defragmented_block_count() const { return defragmented_block_count_; }

 private:
  class JobProgress;

  Task<Shards> run_job(MergeJob job);
  Task<uint64_t> count_removal_gain(const MergeJob& job, JobProgress& progress);
  Task<bool> refers_to_victims(const SortedRun& run, JobProgress& progress);
  Task<Shards> merge_runs(MergeJob job, JobProgress& progress);
  std::vector<Record*> select_moved_records(Records& records, MergeJob& job);
  Task<> move_blocks(const MergeJob& job, std::vector<Record*> records, JobProgress& progress,
                     double work);
  void release_run(std::shared_ptr<SortedRun> run);

  Device& device_;
  RunOutput& output_;
  SegmentWriter& data_writer_;
  Cleaner& cleaner_;
  CheckpointProgress& progress_;
  DamageHandler on_damage_found_;
  std::vector<std::shared_ptr<SortedRun>> released_runs_;
  uint64_t defragmented_block_count_ = 0;
};

}  // namespace buddy::storage
