#pragma once

#include "storage/cleaner.h"
#include "storage/copy_table.h"

namespace buddy::storage {

// Merges a frozen delta's part of one shard with the shard's latest runs.
struct MergeJob {
  VolumeId volume{};
  const Copy* copy = nullptr;
  size_t shard_index = 0;
  Shard shard;
  uint64_t end_block = 0;
  uint64_t change_count = 0;
  size_t run_count = 0;
  // If set, it merges all runs if the removed snapshots have freed at least this many blocks.
  std::optional<double> min_removal_gain_blocks;
  // Moves everything out of the cleaner's victims, and merges further runs if that requires it.
  bool is_cleaning = false;
  // How many blocks of fragmented ranges it may move.
  uint64_t defragmented_blocks = 0;
  // In the units of CheckpointProgress.
  double work = 0;
};

struct MergePlan {
  // The shards of every copy, before the jobs.
  std::map<VolumeId, Shards> indexes;
  // Ascending by volume and shard.
  std::vector<MergeJob> jobs;
  // Whether merges that are due had to be left to the next checkpoint.
  bool has_deferred_merges = false;
};

struct MergePolicy {
  // Merges shards for smaller gains of space, because the store is idle or nearly full.
  bool is_eager = false;
  // Also defragments shards that no read has asked for.
  bool defragments_all = false;
  uint64_t max_defragmented_blocks = UINT64_MAX;
  // Without cleaning, a checkpoint moves no data and appends nothing to the log.
  bool may_clean = true;
  // Scales the budgets of all work that can be deferred. Above 0, and at most 1.
  double budget_share = 1;
};

// Whether plan_merges would merge runs of one of the shards, even without changes.
bool has_due_merges(const Shards& shards);
// Whether plan_merges would defragment one of the shards.
bool needs_defragmentation(const Shards& shards, const MergePolicy& policy);

// Decides what a checkpoint merges, after it has frozen the deltas. Every delta is merged. Larger
// merges share a budget, the most overdue first, and so does the cleaner's next slice.
Task<MergePlan> plan_merges(Device& device, const Geometry& geometry, const SegmentTable& table,
                            const CopyTable& copies, Cleaner& cleaner, MergePolicy policy);

}  // namespace buddy::storage
