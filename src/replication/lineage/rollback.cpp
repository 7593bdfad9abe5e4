#include "replication/lineage/rollback.h"

#include "common/seeded_bug.h"

namespace buddy {
namespace {

constexpr uint64_t kMaxReadBlocks = kMaxRequestBytes / kBlockBytes;
// Bound the rollback's share of the disks and the link to that of one moderate client.
constexpr size_t kMaxQueryCount = 16;
constexpr uint64_t kMaxUncommittedBytes = kMiB;
constexpr uint64_t kInitialWindowBytes = 64 * kKiB;
constexpr uint64_t kEntriesPerWindow = 4;
// A much longer queue on the link would cause a failover, which restarts the rollback.
constexpr Duration kMaxQueueDelay = 100ms;

// Removes the first `block_count` blocks from the write `entry`, and returns their write.
LogEntry take_prefix(LogEntry& entry, uint64_t block_count) {
  const uint64_t size_bytes = block_count * kBlockBytes;
  LogEntry prefix{.kind = EntryKind::kWrite,
                  .first_block = entry.first_block,
                  .block_count = block_count,
                  .data = entry.data.slice(0, size_bytes)};
  entry.first_block += block_count;
  entry.block_count -= block_count;
  entry.data = entry.data.slice(size_bytes, entry.data.size() - size_bytes);
  return prefix;
}

}  // namespace

Rollback::Rollback(Runtime& runtime, PrimaryLog& log, VolumeReader& reader, Sequence snapshot,
                   Mode mode, std::function<void()> on_progress)
    : runtime_(runtime),
      log_(log),
      reader_(reader),
      snapshot_(snapshot),
      mode_(mode),
      on_progress_(std::move(on_progress)),
      window_bytes_(kInitialWindowBytes) {}

void Rollback::advance() {
  if (verification_failure_) return;
  if (mode_ == Mode::kVerify) entries_.clear();
  append_entries();
  while (!tasks_.empty() &&
         query_count_ + entries_.size() + failed_tasks_.size() < kMaxQueryCount) {
    const Task task = tasks_.front();
    tasks_.pop_front();
    start_task(task);
  }
  if (tasks_.empty() && !is_searching_ && next_block_ < kMaxVolumeBlocks) find_changes();
}

void Rollback::append_entries() {
  const CopyState& copy = log_.get_copy();
  if (window_end_sequence_ != 0 && copy.watermark >= window_end_sequence_) resize_window();
  while (!entries_.empty()) {
    if (copy.tail_bytes >= window_bytes_) {
      if (window_end_sequence_ == 0) window_end_sequence_ = copy.get_last_sequence();
      return;
    }
    LogEntry& entry = entries_.front();
    const uint64_t max_block_count = window_bytes_ / kEntriesPerWindow / kBlockBytes;
    const bool must_split = entry.kind == EntryKind::kWrite && entry.block_count > max_block_count;
    if (!log_.can_append(entry.kind, must_split ? max_block_count : entry.block_count)) return;
    if (must_split) {
      log_.append(take_prefix(entry, max_block_count));
    } else {
      log_.append(std::move(entry));
      entries_.pop_front();
    }
  }
}

void Rollback::resize_window() {
  const Duration round_trip = log_.get_buddy_load().round_trip;
  min_round_trip_ = std::min(min_round_trip_, round_trip);
  const bool is_congested = round_trip > min_round_trip_ + kMaxQueueDelay;
  window_bytes_ = std::clamp(is_congested ? window_bytes_ / 2 : window_bytes_ + window_bytes_ / 4,
                             kEntriesPerWindow * kBlockBytes, kMaxUncommittedBytes);
  window_end_sequence_ = 0;
}

void Rollback::retry_queries() {
  tasks_.insert(tasks_.end(), failed_tasks_.begin(), failed_tasks_.end());
  failed_tasks_.clear();
  if (damaged_blocks_.empty() || !is_pass_finished()) return;
  const MonotonicTime now = runtime_.get_time();
  if (!damage_deadline_) damage_deadline_ = now + kReadTimeout;
  has_marked_blocks_ = now >= *damage_deadline_;
  for (const auto [first_block, end_block] : damaged_blocks_.get_ranges()) {
    for (uint64_t block = first_block; block < end_block; block += kMaxReadBlocks) {
      const uint64_t block_count = std::min(kMaxReadBlocks, end_block - block);
      if (has_marked_blocks_) {
        entries_.push_back(
            {.kind = EntryKind::kDamaged, .first_block = block, .block_count = block_count});
      } else {
        tasks_.push_back({{block, block_count}, true});
      }
    }
  }
  damaged_blocks_ = {};
}

std::optional<RollbackOutcome> Rollback::get_outcome() const {
  if (verification_failure_) return verification_failure_;
  if (!is_pass_finished() || !damaged_blocks_.empty()) return std::nullopt;
  return has_marked_blocks_ ? RollbackOutcome::kPartial : RollbackOutcome::kComplete;
}

bool Rollback::is_pass_finished() const {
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
    last_success_time_ = runtime_.get_time();
    if (!verification_failure_) on_progress_();
  };
  reader_.get_changes({next_block_, kMaxVolumeBlocks - next_block_}, snapshot_, kMaxSequence,
                      lifetime_.guard(std::move(on_changes)));
}

void Rollback::start_task(Task task) {
  ++query_count_;
  if (!task.is_allocated) {
    auto on_runs = [this, task](ReplyStatus status, const std::vector<AllocationRun>& runs) {
      if (status == ReplyStatus::kOk) handle_allocation(task.range, runs);
      finish_query(task, status);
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
                        if (status == ReplyStatus::kOk) handle_data(task.range, std::move(data));
                        finish_query(task, status);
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

void Rollback::handle_data(BlockRange range, Buffer data) {
  data_bytes_ += data.size();
  entries_.push_back({.kind = EntryKind::kWrite,
                      .first_block = range.first_block,
                      .block_count = range.block_count,
                      .data = std::move(data)});
}

void Rollback::handle_failure(Task task, ReplyStatus status) {
  const BlockRange range = task.range;
  if (mode_ == Mode::kVerify && status == ReplyStatus::kDamaged) {
    verification_failure_ = RollbackOutcome::kRefused;
  } else if (mode_ == Mode::kVerify && runtime_.get_time() >= last_success_time_ + kReadTimeout) {
    verification_failure_ = RollbackOutcome::kTimedOut;
  } else if (mode_ == Mode::kVerify || status == ReplyStatus::kUnavailable || !task.is_allocated) {
    failed_tasks_.push_back(task);
  } else if (range.block_count == 1) {
    damaged_blocks_.add(SequenceRange{range.first_block, range.get_end_block()});
  } else {
    for (uint64_t block = range.first_block; block < range.get_end_block(); ++block) {
      tasks_.push_front({{block, 1}, true});
    }
  }
}

void Rollback::finish_query(Task task, ReplyStatus status) {
  --query_count_;
  if (verification_failure_) return;
  if (status == ReplyStatus::kOk) {
    last_success_time_ = runtime_.get_time();
  } else {
    handle_failure(task, status);
  }
  on_progress_();
}

}  // namespace buddy
