#include "storage/merge_plan.h"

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
// Beyond this many runs, a shard's merge is not deferred.
constexpr size_t kMaxRuns = 8;
// Smaller shards are read quickly enough in any order.
constexpr uint64_t kMinDefragmentedBlocks = 16 * kMiB / kBlockBytes;

// A merge beyond the mandatory one.
struct DueMerge {
  size_t job_index = 0;
  size_t run_count = 0;
  double urgency = 0;  // At least 1.
};

uint64_t count_pages(const Shard& shard, size_t run_count) {
  return sum_runs(std::span(shard.runs).last(run_count), &RunSummary::page_count);
}

// A run of one page costs no more to rewrite than a new run.
size_t count_mandatory_runs(const Shard& shard, uint64_t change_count) {
  const bool is_latest_small = !shard.runs.empty() && shard.runs.back()->get_page_count() == 1;
  return change_count > 0 && is_latest_small ? 1 : 0;
}

// An upper bound of the blocks that a merge of all runs would free, or find to be in snapshots.
uint64_t estimate_gain_blocks(const Shard& shard, Delta::Size changes) {
  return changes.block_count + sum_runs(shard.get_upper_runs(), &RunSummary::spanned_block_count) +
         (shard.has_removed_snapshot ? sum_runs(shard.runs, &RunSummary::snapshot_block_count) : 0);
}

DueMerge find_due_merge(const Shard& shard, Delta::Size changes, bool is_eager) {
  DueMerge due;
  if (shard.runs.empty()) return due;
  const RunSummary& base = shard.runs[0]->get_summary();
  const uint64_t gain_blocks = estimate_gain_blocks(shard, changes);
  double ratio = is_eager || shard.has_removed_snapshot ? kEagerBaseRatio : kBaseRatio;
  if (ratio == kEagerBaseRatio && base.page_count <= kSmallShardPages) {
    ratio = static_cast<double>(base.record_count);
  }
  const double base_urgency = std::min(gain_blocks, base.record_count) * ratio / base.record_count;
  if (base_urgency >= 1) return {.run_count = shard.runs.size(), .urgency = base_urgency};

  uint64_t later_count = changes.record_count;
  for (size_t run_count = 1; run_count < shard.runs.size(); ++run_count) {
    const uint64_t count = shard.runs[shard.runs.size() - run_count]->get_summary().record_count;
    const double urgency = later_count * kUpperRatio / count;
    if (urgency >= 1) due = {.run_count = run_count, .urgency = std::max(urgency, due.urgency)};
    later_count += count;
  }
  return due;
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

void schedule_due_merges(MergePlan& plan, std::vector<DueMerge> merges, uint64_t budget_pages) {
  std::ranges::stable_sort(merges, std::greater(), &DueMerge::urgency);
  for (const DueMerge& merge : merges) {
    MergeJob& job = plan.jobs[merge.job_index];
    if (budget_pages == 0 && job.shard.runs.size() < kMaxRuns) {
      plan.has_deferred_merges = true;
      continue;
    }
    budget_pages = subtract_saturating(budget_pages, count_pages(job.shard, merge.run_count));
    job.run_count = std::max(job.run_count, merge.run_count);
  }
}

}  // namespace

bool has_due_merges(const Shards& shards) {
  return std::ranges::any_of(shards, [](const Shard& shard) {
    return find_due_merge(shard, {}, /*is_eager=*/false).run_count > 0;
  });
}

bool needs_defragmentation(const Shards& shards, const MergePolicy& policy) {
  return std::ranges::any_of(
      shards, [&](const Shard& shard) { return is_defragmentation_due(shard, policy); });
}

Task<MergePlan> plan_merges(Device& device, const Geometry& geometry, const SegmentTable& table,
                            const CopyTable& copies, Cleaner& cleaner, MergePolicy policy) {
  const uint64_t checkpoint_blocks = geometry.get_checkpoint_blocks(table.get_live_blocks());
  uint64_t defragmentation_budget = cleaner.get_defragmentation_blocks();
  uint64_t change_count = 0;
  MergePlan plan;
  std::vector<DueMerge> due_merges;
  // Copies that are created meanwhile have no shards and no frozen delta.
  for (const auto& [volume, copy] : copies.get_copies()) {
    Shards& shards = plan.indexes[volume] = copy.frozen.is_reset() ? Shards(1) : *copy.shards;
    for (size_t index = 0; index < shards.size(); ++index) {
      Shard& shard = shards[index];
      shard.has_removed_snapshot |= copy.has_removed_snapshot;
      MergeJob job{volume, &copy, index, shard, get_shard_end(shards, index)};
      const Delta::Size changes = copy.frozen.measure_range(shard.first_block, job.end_block);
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

      DueMerge due = find_due_merge(shard, changes, policy.is_eager || job.is_cleaning);
      if (job.defragmented_blocks > 0) due.run_count = shard.runs.size();
      if (job.work > 0) job.run_count = std::max(job.run_count, due.run_count);
      due.job_index = plan.jobs.size();
      if (due.run_count > job.run_count) due_merges.push_back(due);
      plan.jobs.push_back(std::move(job));
      co_await device.yield_periodically(1 + changes.record_count / 8);
    }
  }
  // A change needs about a fifth of a page in the long run.
  schedule_due_merges(plan, std::move(due_merges), std::max(checkpoint_blocks, change_count) / 3);
  std::erase_if(plan.jobs, [](const MergeJob& job) {
    return job.change_count == 0 && job.run_count == 0 && !job.is_cleaning;
  });
  for (MergeJob& job : plan.jobs) {
    const size_t run_count = job.is_cleaning ? 0 : job.run_count;
    job.work += (1 + count_pages(job.shard, run_count) + job.change_count / 256.0) * kWorkPerPage;
  }
  co_return plan;
}

}  // namespace buddy::storage
