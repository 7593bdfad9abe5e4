#include "replication/lineage/rollback.h"

#include "common/seeded_bug.h"

namespace buddy {
namespace {

constexpr uint64_t kMaxReadBlocks = kMaxRequestBytes / kBlockBytes;
// Bound the rollback's share of the disks and the link to that of one moderate client.
constexpr size_t kMaxQueryCount = 16;
constexpr uint64_t kMaxUncommittedBytes = kMiB;

}  // namespace

Rollback::Rollback(PrimaryLog& log, VolumeReader& reader, Sequence snapshot, Mode mode,
                   std::function<void()> on_progress)
    : log_(log),
      reader_(reader),
      snapshot_(snapshot),
      mode_(mode),
      on_progress_(std::move(on_progress)) {}

void Rollback::advance() {
  if (mode_ == Mode::kVerify) entries_.clear();
  while (!entries_.empty() && log_.get_copy().tail_bytes < kMaxUncommittedBytes &&
         log_.can_append(entries_.front().kind, entries_.front().block_count)) {
    log_.append(std::move(entries_.front()));
    entries_.pop_front();
  }
  while (!tasks_.empty() &&
         query_count_ + entries_.size() + failed_tasks_.size() < kMaxQueryCount) {
    const Task task = tasks_.front();
    tasks_.pop_front();
    start_task(task);
  }
  if (tasks_.empty() && !is_searching_ && next_block_ < kMaxVolumeBlocks) find_changes();
}

void Rollback::retry_queries() {
  tasks_.insert(tasks_.end(), failed_tasks_.begin(), failed_tasks_.end());
  failed_tasks_.clear();
}

bool Rollback::is_finished() const {
  return next_block_ == kMaxVolumeBlocks && query_count_ == 0 && tasks_.empty() &&
         failed_tasks_.empty() && entries_.empty();
}

void Rollback::find_changes() {
  is_searching_ = true;
  auto on_changes = [this](ReplyStatus /*status*/, const std::vector<AllocationRun>& runs) {
    for (const AllocationRun& run : runs) {
      if (!run.is_zero) tasks_.push_back({{next_block_, run.block_count}});
      next_block_ += run.block_count;
    }
    is_searching_ = false;
    on_progress_();
  };
  reader_.get_changes({next_block_, kMaxVolumeBlocks - next_block_}, snapshot_, kMaxSequence,
                      lifetime_.guard(std::move(on_changes)));
}

void Rollback::start_task(Task task) {
  ++query_count_;
  if (!task.is_allocated) {
    auto on_runs = [this, task](ReplyStatus status, const std::vector<AllocationRun>& runs) {
      if (status == ReplyStatus::kOk) {
        handle_allocation(task.range, runs);
      } else {
        failed_tasks_.push_back(task);
      }
      finish_query();
    };
    return reader_.get_allocation(task.range, snapshot_, lifetime_.guard(std::move(on_runs)));
  }
  BlockRange& range = task.range;
  if (range.block_count > kMaxReadBlocks) {
    tasks_.push_front(
        {{range.first_block + kMaxReadBlocks, range.block_count - kMaxReadBlocks}, true});
    range.block_count = kMaxReadBlocks;
  }
  reader_.read_blocks(range, snapshot_,
                      lifetime_.guard([this, task](ReplyStatus status, Buffer data) {
                        handle_data(task, status, std::move(data));
                        finish_query();
                      }));
}

void Rollback::handle_allocation(BlockRange range, const std::vector<AllocationRun>& runs) {
  uint64_t block = range.first_block;
  for (const AllocationRun& run : runs) {
    if (!run.is_zero) {
      tasks_.push_front({{block, run.block_count}, true});
    } else if (!is_bug_seeded("rollback_keeps_new_blocks")) {
      entries_.push_back(
          {.kind = EntryKind::kZero, .first_block = block, .block_count = run.block_count});
    }
    block += run.block_count;
  }
  if (block < range.get_end_block()) tasks_.push_back({{block, range.get_end_block() - block}});
}

void Rollback::handle_data(Task task, ReplyStatus status, Buffer data) {
  const BlockRange range = task.range;
  if (status == ReplyStatus::kOk) {
    data_bytes_ += data.size();
    entries_.push_back({.kind = EntryKind::kWrite,
                        .first_block = range.first_block,
                        .block_count = range.block_count,
                        .data = std::move(data)});
  } else if (status != ReplyStatus::kDamaged) {
    failed_tasks_.push_back(task);
  } else if (range.block_count == 1) {
    ++damaged_block_count_;
  } else {
    for (uint64_t block = range.first_block; block < range.get_end_block(); ++block) {
      tasks_.push_front({{block, 1}, true});
    }
  }
}

void Rollback::finish_query() {
  --query_count_;
  on_progress_();
}

}  // namespace buddy
