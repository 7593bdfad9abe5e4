#include "storage/index_merger.h"

#include <deque>

#include "storage/run_cursor.h"

namespace buddy::storage {
namespace {

// Small jobs wait for one read each, so they run in parallel.
constexpr size_t kMaxParallelJobs = 16;
constexpr double kMaxSmallJobWork = 8 * kWorkPerPage;
constexpr size_t kChangesPerStep = 2048;
constexpr size_t kMaxRecordsPerStep = 131072;
constexpr size_t kCountedPagesPerStep = 32;
constexpr size_t kBlocksPerMove = 64;
// A range is moved as a whole if its fragments are shorter than this on average.
constexpr uint64_t kMinFragmentBlocks = 8;
constexpr uint64_t kDefragmentedRangeBlocks = 256;

// Returns the latest record of each of the consecutive data blocks that start `records`, up to the
// end of an aligned range, and removes their groups from `records`. It removes at least one group.
std::vector<Record*> take_consecutive_blocks(std::span<Record>& records) {
  std::vector<Record*> blocks;
  while (!records.empty()) {
    const size_t group_size = get_first_group(records).size();
    Record& latest = records[group_size - 1];
    if (!blocks.empty() && (latest.first_block != blocks.back()->end_block ||
                            latest.first_block % kDefragmentedRangeBlocks == 0)) {
      break;
    }
    records = records.subspan(group_size);
    if (!latest.entry.has_data()) break;
    blocks.push_back(&latest);
  }
  return blocks;
}

bool is_fragmented(const std::vector<Record*>& blocks) {
  uint64_t boundary_count = 0;
  for (size_t index = 1; index < blocks.size(); ++index) {
    boundary_count += is_fragment_boundary(*blocks[index - 1], *blocks[index]) ? 1 : 0;
  }
  return boundary_count * kMinFragmentBlocks > blocks.size();
}

uint64_t count_spanned_blocks(RecordSpan records) {
  uint64_t block_count = 0;
  for (const Record& record : records) block_count += record.end_block - record.first_block;
  return block_count;
}

// Counts the data blocks that merge_records would drop.
uint64_t count_replaced_blocks(RecordSpan records, Snapshots snapshots) {
  uint64_t block_count = 0;
  for (size_t index = 1; index < records.size(); ++index) {
    const Record& earlier = records[index - 1];
    const Record& later = records[index];
    if (earlier.first_block == later.first_block && earlier.entry.has_data() &&
        are_in_same_interval(earlier.entry.get_version(), later.entry.get_version(), snapshots)) {
      ++block_count;
    }
  }
  return block_count;
}

}  // namespace

// Reports a job's work in steps, and all that remains when the job ends.
class IndexMerger::JobProgress {
 public:
  JobProgress(CheckpointProgress& progress, double work) : progress_(progress), remaining_(work) {}

  double get_remaining_work() const { return remaining_; }
  void record_work(double work) {
    work = std::min(work, remaining_);
    remaining_ -= work;
    progress_.record_work(work);
  }

 private:
  CheckpointProgress& progress_;
  double remaining_;
};

Task<> IndexMerger::run_jobs(MergePlan& plan) {
  std::vector<Task<Shards>> tasks;
  std::vector<Shards> results;
  for (const MergeJob& job : plan.jobs) {
    const bool is_small = job.work <= kMaxSmallJobWork;
    tasks.push_back(run_job(job));
    while (tasks.size() - results.size() >= (is_small ? kMaxParallelJobs : 1)) {
      Task<Shards>& oldest = tasks[results.size()];
      results.push_back(co_await oldest);
    }
    co_await device_.yield_periodically(job.change_count + 64);
  }
  while (results.size() < tasks.size()) {
    Task<Shards>& oldest = tasks[results.size()];
    results.push_back(co_await oldest);
  }
  // Backwards, so that a split does not shift the shards of the remaining jobs.
  for (size_t index = results.size(); index-- > 0;) {
    Shards& shards = plan.indexes[plan.jobs[index].volume];
    const auto replaced = shards.begin() + plan.jobs[index].shard_index;
    *replaced = std::move(results[index][0]);
    shards.insert(replaced + 1, results[index].begin() + 1, results[index].end());
  }
}

Task<Shards> IndexMerger::run_job(MergeJob job) {
  JobProgress progress(progress_, job.work);
  if (job.min_removal_gain_blocks && job.run_count < job.shard.runs.size()) {
    const uint64_t gain_blocks = co_await count_removal_gain(job, progress);
    job.shard.is_removal_gain_small = gain_blocks < *job.min_removal_gain_blocks;
    if (!job.shard.is_removal_gain_small) job.run_count = job.shard.runs.size();
  }
  const std::vector<std::shared_ptr<SortedRun>> runs = job.shard.list_all_runs();
  for (size_t index = 0; index < runs.size(); ++index) {
    // The lowest job.run_count that includes this run.
    const size_t run_count = std::min(runs.size() - index, job.shard.runs.size());
    if (job.run_count < run_count && !job.is_cleaning) continue;
    SortedRun& run = *runs[index];
    co_await run.load_directory(output_.cache, IoPriority::kBackground);
    if (job.run_count >= run_count) continue;
    const bool has_victims = co_await refers_to_victims(run, progress);
    if (has_victims) job.run_count = run_count;
  }
  Shards shards(1, job.shard);
  if (job.change_count > 0 || job.run_count > 0) shards = co_await merge_runs(job, progress);
  progress.record_work(job.work);
  co_return shards;
}

// Counts the blocks that only removed snapshots kept, until there are min_removal_gain_blocks. It
// reads only pages that have changed since those snapshots. The count is exact within the base, and
// assumes that each other record with one of the replacing versions frees the blocks that it spans.
Task<uint64_t> IndexMerger::count_removal_gain(const MergeJob& job, JobProgress& progress) {
  const Lookup all_versions{0, kMaxVolumeBlocks};
  const Lookup replacing{.first_block = job.shard.first_block,
                         .end_block = job.end_block,
                         .min_version = job.shard.replacing_versions.after + 1,
                         .max_version = job.shard.replacing_versions.through,
                         .snapshots = job.copy->frozen_snapshots,
                         .max_records = kChangesPerStep};
  uint64_t gain_blocks = 0;
  for (Lookup step = replacing; step.first_block < job.end_block;
       step.first_block = std::exchange(step.end_block, job.end_block)) {
    const Records records = job.copy->frozen.find_records(step);
    gain_blocks += count_spanned_blocks(records);
    co_await device_.yield_periodically(records.size());
  }
  const std::vector<std::shared_ptr<SortedRun>> runs = job.shard.list_all_runs();
  for (const auto& run : runs) {
    if (run->get_summary().max_version < replacing.min_version) continue;
    co_await run->load_directory(output_.cache, IoPriority::kBackground);
    const bool is_base = run == job.shard.runs[0];
    for (size_t index = 0;
         index < run->get_page_count() && gain_blocks < job.min_removal_gain_blocks;) {
      std::vector<PageReference> references;
      for (; index < run->get_page_count() && references.size() < kCountedPagesPerStep; ++index) {
        if (run->get_page(index).max_version < replacing.min_version) continue;
        references.push_back(run->get_page_reference(index));
      }
      const std::vector<Buffer> pages =
          co_await output_.cache.read_pages(std::move(references), IoPriority::kBackground);
      Records records;
      for (const Buffer& page : pages) {
        decode_index_page(page.span(), is_base ? all_versions : replacing, records);
      }
      gain_blocks += is_base ? count_replaced_blocks(records, replacing.snapshots)
                             : count_spanned_blocks(records);
      progress.record_work(pages.size());
      co_await device_.yield_periodically(records.size());
    }
  }
  co_return gain_blocks;
}

Task<bool> IndexMerger::refers_to_victims(const SortedRun& run, JobProgress& progress) {
  const SegmentTable& table = output_.table;
  for (const BlockPointer& page : run.get_directory_pages()) {
    if (table.is_in_victim(page.location)) co_return true;
  }
  for (size_t index = 0; index < run.get_page_count(); ++index) {
    if (table.is_in_victim(run.get_page(index).location)) co_return true;
  }
  const double page_work = progress.get_remaining_work() / 2 / run.get_page_count();
  RunCursor cursor(output_.cache, run);
  bool is_found = false;
  for (uint64_t block = 0; block < kMaxVolumeBlocks && !is_found;) {
    const size_t page_count = co_await cursor.buffer_beyond(block);
    block = cursor.get_buffered_end();
    const Records records = cursor.take_records(block);
    is_found = std::ranges::any_of(records, [&table](const Record& record) {
      return table.is_in_victim(record.entry.get_location());
    });
    progress.record_work(page_count * page_work);
    co_await device_.yield_periodically(records.size());
  }
  co_await cursor.finish_reading();
  co_return is_found;
}

Task<Shards> IndexMerger::merge_runs(MergeJob job, JobProgress& progress) {
  SegmentTable& table = output_.table;
  const bool merges_base = job.run_count == job.shard.runs.size();
  std::vector<std::shared_ptr<SortedRun>> runs = job.shard.list_all_runs();
  if (!merges_base) runs.erase(runs.begin(), runs.end() - job.run_count);
  const Snapshots snapshots = job.copy->frozen_snapshots;
  const uint64_t input_count = job.change_count + sum_runs(runs, &RunSummary::record_count);
  const double record_work = progress.get_remaining_work() / input_count;

  const bool is_defragmenting = job.defragmented_blocks > 0;
  std::optional<ShardWriter> base_writer;
  std::optional<RunWriter> upper_writer;
  if (merges_base) {
    const uint64_t shard_count =
        input_count / output_.geometry.get_shard_records(table.get_live_blocks());
    base_writer.emplace(output_, job.shard.first_block,
                        shard_count < 2 ? kNoBlock : divide_rounding_up(input_count, shard_count),
                        snapshots);
  } else {
    upper_writer.emplace(output_, /*has_filter=*/true);
  }
  // The latest run is first, so that each record of the largest is merged only once.
  std::deque<RunCursor> cursors;
  for (const auto& run : runs) cursors.emplace_front(output_.cache, *run);

  for (uint64_t block = job.shard.first_block; block < job.end_block;) {
    Lookup step{.first_block = block,
                .end_block = job.end_block,
                .snapshots = snapshots,
                .max_records = kChangesPerStep};
    std::vector<RecordSpan> inputs;
    for (RunCursor& cursor : cursors) {
      co_await cursor.buffer_beyond(block);
      step.end_block = std::min(step.end_block, cursor.get_buffered_end());
      inputs.push_back(cursor.get_buffered_records());
    }
    limit_merged_records(inputs, kMaxRecordsPerStep, step);
    Records records = job.copy->frozen.find_records(step);
    for (const Record& record : records) {
      if (record.entry.has_data()) table.add_references(record.entry.get_location(), 1);
    }
    uint64_t step_count = records.size();
    std::vector<Location> dropped;
    std::vector<Records> layers;
    for (RunCursor& cursor : cursors) {
      step_count += layers.emplace_back(cursor.take_records(step.end_block)).size();
    }
    if (layers.size() > job.run_count) {
      layers[job.run_count] = merge_tombstones(std::span(layers).subspan(job.run_count), snapshots);
      layers.resize(job.run_count + 1);
    }
    for (Records& earlier : layers) {
      records = merge_records(std::move(earlier), std::move(records), snapshots, &dropped);
    }
    for (const Location location : dropped) table.remove_references(location, 1);

    co_await move_blocks(job, select_moved_records(records, job), progress,
                         step_count * record_work);
    co_await output_.writer.wait_for_capacity();
    base_writer ? base_writer->append_records(records) : upper_writer->append_records(records);
    co_await device_.yield_periodically(std::max(step_count, records.size()));
    block = step.end_block;
  }
  for (RunCursor& cursor : cursors) co_await cursor.finish_reading();

  for (const auto& run : runs) release_run(run);
  Shards shards(1, job.shard);
  if (base_writer) {
    shards = base_writer->finish_shards();
    for (Shard& shard : shards) {
      *shard.extra_read_count = *job.shard.extra_read_count;
      shard.is_partly_defragmented =
          is_defragmenting ? job.defragmented_blocks == 0 : job.shard.is_partly_defragmented;
    }
  } else {
    shards[0].runs.resize(job.shard.runs.size() - job.run_count);
    if (auto run = upper_writer->finish_run()) shards[0].runs.push_back(std::move(run));
  }
  co_return shards;
}

// Returns them in the order in which they should lie on disk.
std::vector<Record*> IndexMerger::select_moved_records(Records& records, MergeJob& job) {
  std::vector<Record*> moved;
  for (std::span<Record> remaining = records; job.defragmented_blocks > 0 && !remaining.empty();) {
    const std::vector<Record*> blocks = take_consecutive_blocks(remaining);
    if (!is_fragmented(blocks)) continue;
    moved.insert(moved.end(), blocks.begin(), blocks.end());
    job.defragmented_blocks = subtract_saturating(job.defragmented_blocks, blocks.size());
  }
  const size_t defragmented_count = moved.size();
  defragmented_block_count_ += defragmented_count;
  if (!job.is_cleaning) return moved;
  for (Record& record : records) {
    if (output_.table.is_in_victim(record.entry.get_location()) &&
        !std::binary_search(moved.begin(), moved.begin() + defragmented_count, &record)) {
      moved.push_back(&record);
    }
  }
  return moved;
}

Task<> IndexMerger::move_blocks(const MergeJob& job, std::vector<Record*> records,
                                JobProgress& progress, double work) {
  if (records.empty()) progress.record_work(work);
  std::vector<Location> locations;
  locations.reserve(records.size());
  for (const Record* record : records) locations.push_back(record->entry.get_location());
  // One part is read while the previous one is appended.
  std::deque<std::pair<Buffer, Task<std::set<Location>>>> parts;
  for (size_t read_count = 0, moved_count = 0; moved_count < records.size();) {
    if (read_count < records.size() && parts.size() < 2) {
      const size_t count = std::min(kBlocksPerMove, records.size() - read_count);
      const Buffer data = Buffer::allocate_aligned(count * kBlockBytes);
      parts.emplace_back(data, cleaner_.get_reader().read_blocks(
                                   std::span(locations).subspan(read_count, count), data));
      read_count += count;
      continue;
    }
    auto& [data, read] = parts.front();
    Task<std::set<Location>>& oldest = read;
    const std::set<Location> unreadable = co_await oldest;
    co_await data_writer_.wait_for_capacity();
    const size_t count = data.size() / kBlockBytes;
    const bool has_space = co_await cleaner_.wait_for_move_space(count);
    std::vector<DamagedBlock> damaged_blocks;
    for (size_t index = 0; index < count; ++index) {
      BlockEntry& entry = records[moved_count + index]->entry;
      if (compute_block_checksum(get_block(data, index).span()) != entry.get_checksum())
        damaged_blocks.push_back({records[moved_count + index]->first_block, entry.get_version()});
      // The error may end, so the block keeps its segment until it is repaired or overwritten.
      if (!has_space || unreadable.contains(entry.get_location())) continue;
      // Keeping the old checksum keeps damaged data detectable.
      const BlockPointer moved{data_writer_.append_block(get_block(data, index)),
                               entry.get_checksum()};
      output_.table.add_references(moved.location, 1);
      output_.table.remove_references(entry.get_location(), 1);
      entry = BlockEntry(entry.get_version(), moved);
    }
    if (job.is_cleaning && has_space) cleaner_.record_moved_blocks(count);
    if (!damaged_blocks.empty()) on_damage_found_(job.volume, std::move(damaged_blocks));
    progress.record_work(work * count / records.size());
    moved_count += count;
    parts.pop_front();
  }
}

Task<> IndexMerger::reclaim_run(std::shared_ptr<SortedRun> run) {
  co_await run->load_directory(output_.cache, IoPriority::kBackground);
  RunCursor cursor(output_.cache, *run);
  for (uint64_t block = 0; block < kMaxVolumeBlocks;) {
    const size_t page_count = co_await cursor.buffer_beyond(block);
    block = cursor.get_buffered_end();
    const Records records = cursor.take_records(block);
    for (const Record& record : records) {
      if (record.entry.has_data()) output_.table.remove_references(record.entry.get_location(), 1);
    }
    progress_.record_work(page_count);
    co_await device_.yield_periodically(records.size());
  }
  co_await cursor.finish_reading();
  release_run(std::move(run));
}

void IndexMerger::release_run(std::shared_ptr<SortedRun> run) {
  for (size_t index = 0; index < run->get_page_count(); ++index) {
    output_.table.remove_references(run->get_page(index).location, kMetadataCopies);
  }
  for (const BlockPointer& page : run->get_directory_pages()) {
    output_.table.remove_references(page.location, kMetadataCopies);
  }
  released_runs_.push_back(std::move(run));
}

Task<> IndexMerger::evict_released_runs() {
  for (const auto& run : std::exchange(released_runs_, {})) {
    for (size_t index = 0; index < run->get_page_count(); ++index) {
      output_.cache.erase_page(run->get_page(index).location);
    }
    co_await device_.yield_periodically(run->get_page_count());
  }
}

}  // namespace buddy::storage
