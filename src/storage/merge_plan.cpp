#include "storage/merge_plan.h"

#include <cmath>

namespace buddy::storage {
namespace {

// A run is merged with all later ones when they reach this fraction of its size. Each record is
// then rewritten about that many times per run. The base's ratio also bounds the filters' memory,
// and the replaced blocks that still count as live.
constexpr double kUpperRatio = 8;
constexpr double kBaseRatio = 32;
constexpr double kEagerBaseRatio = 256;
// An eager checkpoint merges a shard up to this size for any gain.
constexpr uint64_t kSmallShardPages = 64;
// A shard with this many runs gets no further one.
constexpr size_t kMaxRuns = 8;
// Smaller shards are read quickly enough in any order.
constexpr uint64_t kMinDefragmentedBlocks = 16 * kMiB / kBlockBytes;

// A merge beyond the mandatory one.
struct DueMerge {
  size_t job_index = 0;
  size_t run_count = 0;
  double urgency = 0;  // At least 1.
  // It is due only if counting confirms the gain from removed snapshots.
  bool is_for_removal = false;
};

uint64_t count_pages(const Shard& shard, size_t run_count) {
  return sum_runs(std::span(shard.runs).last(run_count), &RunSummary::page_count) +
         (run_count == shard.runs.size() ? sum_runs(shard.tombstone_runs, &RunSummary::page_count)
                                         : 0);
}

// A run of one page costs no more to rewrite than a new run.
size_t count_mandatory_runs(const Shard& shard, uint64_t change_count) {
  if (change_count == 0 || shard.runs.empty()) return 0;
  return count_pages(shard, 1) == 1 || shard.runs.size() >= kMaxRuns ? 1 : 0;
}

// The gain from which a merge of all runs is due. The shard has a run.
double get_min_gain_blocks(const Shard& shard, bool is_eager) {
  const RunSummary& base = shard.runs[0]->get_summary();
  if (!is_eager) return base.record_count / kBaseRatio;
  return base.page_count <= kSmallShardPages ? 1 : base.record_count / kEagerBaseRatio;
}

double get_base_urgency(const Shard& shard, uint64_t gain_blocks, bool is_eager) {
  if (shard.runs.empty()) return 0;
  return std::min(gain_blocks, shard.runs[0]->get_summary().record_count) /
         get_min_gain_blocks(shard, is_eager);
}

// Uses an upper bound of the blocks that only removed snapshots kept.
double get_removal_urgency(const Shard& shard, Delta::Size changes) {
  if (!shard.has_removed_snapshot || shard.is_removal_gain_small) return 0;
  uint64_t gain_blocks = changes.block_count +
                         sum_runs(shard.tombstone_runs, &RunSummary::page_count) * kMetadataCopies;
  for (const auto& run : shard.runs) {
    const RunSummary& summary = run->get_summary();
    if (summary.max_version <= shard.replacing_versions.after) continue;
    gain_blocks +=
        run == shard.runs[0] ? summary.snapshot_block_count : summary.spanned_block_count;
  }
  return get_base_urgency(shard, gain_blocks, /*is_eager=*/true);
}

void record_removed_snapshots(const Copy& copy, Shard& shard) {
  if (copy.removed_snapshots.empty()) return;
  const auto next = std::ranges::upper_bound(copy.frozen_snapshots, copy.removed_snapshots.back());
  SequenceRange versions{copy.removed_snapshots.front(),
                         next == copy.frozen_snapshots.end() ? kMaxSequence : *next};
  if (std::exchange(shard.has_removed_snapshot, true)) {
    versions = {std::min(versions.after, shard.replacing_versions.after),
                std::max(versions.through, shard.replacing_versions.through)};
  }
  shard.replacing_versions = versions;
  shard.is_removal_gain_small = false;
}

// Returns all of them, so that deferring a large merge does not defer the smaller ones.
std::vector<DueMerge> find_due_merges(const Shard& shard, Delta::Size changes, bool is_eager) {
  std::vector<DueMerge> merges;
  const auto add_if_due = [&merges](const DueMerge& merge) {
    if (merge.urgency >= 1) merges.push_back(merge);
  };
  // An upper bound of the blocks that a merge of all runs would free, or find to be in snapshots.
  const uint64_t gain_blocks =
      changes.block_count + sum_runs(shard.get_upper_runs(), &RunSummary::spanned_block_count);
  add_if_due(
      {.run_count = shard.runs.size(), .urgency = get_base_urgency(shard, gain_blocks, is_eager)});
  add_if_due({.run_count = shard.runs.size(),
              .urgency = get_removal_urgency(shard, changes),
              .is_for_removal = true});
  if (!shard.runs.empty() && shard.runs[0]->has_adjacent_copies())
    merges.push_back({.run_count = shard.runs.size(), .urgency = 1});

  uint64_t later_count = changes.record_count;
  for (size_t run_count = 1; run_count < shard.runs.size(); ++run_count) {
    const uint64_t count = shard.runs[shard.runs.size() - run_count]->get_summary().record_count;
    add_if_due({.run_count = run_count, .urgency = later_count * kUpperRatio / count});
    later_count += count;
  }
  return merges;
}

uint64_t count_latest_blocks(const Shard& shard) {
  return sum_runs(shard.runs, &RunSummary::data_block_count) -
         sum_runs(shard.runs, &RunSummary::snapshot_block_count);
}

bool is_fragmented(const Shard& shard) {
  const uint64_t block_count = count_latest_blocks(shard);
  return shard.is_partly_defragmented ||
         (block_count >= kMinDefragmentedBlocks &&
          sum_runs(shard.runs, &RunSummary::fragment_count) >= block_count / 4);
}

bool is_defragmentation_due(const Shard& shard, const MergePolicy& policy) {
  // Moving a block costs about as much as one extra read.
  return is_fragmented(shard) &&
         (policy.defragments_all || *shard.extra_read_count >= count_latest_blocks(shard) / 4);
}

uint64_t count_job_pages(const MergeJob& job) {
  return count_pages(job.shard,
                     job.min_removal_gain_blocks ? job.shard.runs.size() : job.run_count);
}

void add_merge(MergeJob& job, const DueMerge& merge) {
  if (merge.is_for_removal) {
    job.min_removal_gain_blocks = get_min_gain_blocks(job.shard, /*is_eager=*/true);
  } else {
    job.run_count = std::max(job.run_count, merge.run_count);
  }
}

void schedule_due_merges(MergePlan& plan, std::vector<DueMerge> merges, uint64_t budget_pages) {
  std::ranges::stable_sort(merges, std::greater(), &DueMerge::urgency);
  for (const DueMerge& merge : merges) {
    MergeJob& job = plan.jobs[merge.job_index];
    if (merge.run_count <= job.run_count) continue;
    if (budget_pages == 0) {
      plan.has_deferred_merges = true;
      return;
    }
    const uint64_t previous_pages = count_job_pages(job);
    add_merge(job, merge);
    budget_pages = subtract_saturating(budget_pages, count_job_pages(job) - previous_pages);
  }
}

}  // namespace

bool has_due_merges(const Shards& shards) {
  return std::ranges::any_of(shards, [](const Shard& shard) {
    return !find_due_merges(shard, {}, /*is_eager=*/false).empty();
  });
}

bool needs_defragmentation(const Shards& shards, const MergePolicy& policy) {
  return std::ranges::any_of(
      shards, [&](const Shard& shard) { return is_defragmentation_due(shard, policy); });
}

Task<MergePlan> plan_merges(Device& device, const Geometry& geometry, const SegmentTable& table,
                            const CopyTable& copies, Cleaner& cleaner, MergePolicy policy) {
  const uint64_t checkpoint_blocks = geometry.get_checkpoint_blocks(table.get_live_blocks());
  uint64_t defragmentation_budget =
      std::ceil(std::min(cleaner.get_defragmentation_blocks(), policy.max_defragmented_blocks) *
                policy.budget_share);
  uint64_t change_count = 0;
  MergePlan plan;
  std::vector<DueMerge> due_merges;
  // Copies that are created meanwhile have no shards and no frozen delta.
  for (const auto& [volume, copy] : copies.get_copies()) {
    Shards& shards = plan.indexes[volume] = copy.frozen.is_reset() ? Shards(1) : *copy.shards;
    for (size_t index = 0; index < shards.size(); ++index) {
      Shard& shard = shards[index];
      const uint64_t end_block = get_shard_end(shards, index);
      const Delta::Size changes = copy.frozen.measure_range(shard.first_block, end_block);
      record_removed_snapshots(copy, shard);
      shard.is_removal_gain_small = get_removal_urgency(shard, changes) < 1;
      MergeJob job{volume, &copy, index, shard, end_block};
      change_count += job.change_count = changes.record_count;
      job.run_count = count_mandatory_runs(shard, job.change_count);

      const std::optional<double> cleaning_work =
          cleaner.add_to_slice(volume, shard, job.end_block);
      job.is_cleaning = cleaning_work.has_value();
      job.work = cleaning_work.value_or(0);
      if (!is_fragmented(shard)) *shard.extra_read_count = 0;
      if (is_defragmentation_due(shard, policy)) {
        // A job that leaves some of this unused has finished the shard.
        job.defragmented_blocks =
            std::min(defragmentation_budget, count_latest_blocks(shard) + job.change_count + 1);
        defragmentation_budget -= job.defragmented_blocks;
        job.work += job.defragmented_blocks;
      }

      if (job.defragmented_blocks > 0) job.run_count = shard.runs.size();
      for (DueMerge& merge : find_due_merges(shard, changes, policy.is_eager || job.is_cleaning)) {
        merge.job_index = plan.jobs.size();
        if (job.work > 0) {
          add_merge(job, merge);
        } else {
          due_merges.push_back(merge);
        }
      }
      plan.jobs.push_back(std::move(job));
      co_await device.yield_periodically(1 + changes.record_count / 8);
    }
  }
  // A change needs about a fifth of a page in the long run.
  schedule_due_merges(
      plan, std::move(due_merges),
      std::ceil(std::max(checkpoint_blocks, change_count) * policy.budget_share / 3));
  std::erase_if(plan.jobs, [](const MergeJob& job) {
    return job.change_count == 0 && job.run_count == 0 && !job.is_cleaning &&
           !job.min_removal_gain_blocks;
  });
  for (MergeJob& job : plan.jobs) {
    const uint64_t page_count = job.is_cleaning ? 0 : count_job_pages(job);
    job.work += (1 + page_count + job.change_count / 256.0) * kWorkPerPage;
  }
  co_return plan;
}

}  // namespace buddy::storage
