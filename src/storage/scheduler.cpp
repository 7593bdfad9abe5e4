#include "storage/scheduler.h"

#include <cmath>

#include "storage/checkpoint.h"
#include "storage/write_class.h"

namespace buddy::storage {
namespace {

constexpr Duration kTickInterval = 1s;
constexpr int kTicksUntilIdle = 3;
// With fewer reads per tick, an idle store defragments its copies.
constexpr uint64_t kMaxIdleReads = 16;
// A busy store defragments in steps of this size, with a pause after each.
constexpr uint64_t kDefragmentationStepBlocks = 32 * kMiB / kBlockBytes;
constexpr Duration kDefragmentationPause = 1500ms;
constexpr Duration kPacingInterval = 500us;
// The share of a checkpoint's allowance of writes that is admitted at its start, and by its end.
constexpr double kInitialWriteShare = 0.25;
constexpr double kFinalWriteShare = 0.875;
// A writer that still waits asks more often than this.
constexpr Duration kRefusalLifetime = 500ms;

// The log is written in order, so the data that is admitted ahead of a small write bounds its
// delay. Bulk writes stop earlier, which leaves room for small ones.
constexpr uint64_t kMaxPendingBlocksForBulkWrite = 4 * kMiB / kBlockBytes;
constexpr uint64_t kMaxPendingBlocks = 6 * kMiB / kBlockBytes;

// What must stay ready, so that a deletion can still free space.
uint64_t get_min_reserve_blocks(const SegmentPool& pool) {
  return pool.get_checkpoint_reserve_blocks() + pool.get_cleaning_reserve_blocks() / 2;
}

}  // namespace

Scheduler::Scheduler(Runtime& runtime, Engine& engine, std::function<void()> on_progress)
    : runtime_(runtime),
      engine_(engine),
      on_progress_(std::move(on_progress)),
      tick_timer_(runtime.create_timer([this] { handle_tick(); })),
      pacing_timer_(runtime.create_timer(on_progress_)),
      checkpoint_position_(engine.superblock.log_start.position) {
  engine.device.set_background_depth(kMinBackgroundDepth);
  // Mutations without data need no admission, and must not take the space of a running checkpoint.
  engine.log.set_deferral_condition([this] {
    const SegmentPool& pool = engine_.pool;
    return is_checkpoint_running_ && pool.is_file_system_full() &&
           pool.get_ready_blocks() <
               pool.get_checkpoint_reserve_blocks() + engine_.cleaner.get_reserved_ready_blocks();
  });
  update_after_checkpoint();
  // The previous process may have ended before it had merged what was due.
  for (const auto& [volume, copy] : engine.copies.get_copies()) {
    has_deferred_merges_ |= has_due_merges(*copy.shards);
  }
  // It may also have ended during a burst.
  const uint64_t excess_blocks = subtract_saturating(
      engine.table.get_garbage_blocks(), engine.geometry.get_garbage_limit_blocks(live_blocks_));
  engine.geometry.record_load(excess_blocks, 0, 0s, live_blocks_);
  engine.update_space_limits();
  record_activity();
}

void Scheduler::record_read(uint64_t block_count) {
  read_blocks_ += block_count;
  if (++read_count_ > kMaxIdleReads && idle_tick_count_ > 0)
    engine_.device.set_background_depth(kMinBackgroundDepth);
  if (!tick_timer_->is_started()) tick_timer_->start(kTickInterval);
}

void Scheduler::record_mutation() {
  confirmation_time_ = runtime_.get_time() + kTickInterval;
  record_activity();
}

void Scheduler::record_activity() {
  idle_tick_count_ = 0;
  if (!tick_timer_->is_started()) tick_timer_->start(kTickInterval);
}

void Scheduler::handle_tick() {
  if (engine_.device.has_failed()) return;
  previous_read_count_ = std::exchange(read_count_, 0);
  const bool had_burst_allowance = engine_.geometry.has_burst_allowance();
  update_burst_allowance();
  if (had_burst_allowance && !is_checkpoint_running_) engine_.update_space_limits();
  const LogWriter& log = engine_.log;
  // While mutations continue, their batches confirm the log and carry the watermarks.
  const Duration remaining = confirmation_time_ - runtime_.get_time();
  if (remaining > 0s) {
    tick_timer_->start(remaining);
    check_fragmentation();
    return start_checkpoint_if_needed();
  }
  if (!engine_.unlogged_watermarks.empty() ||
      log.get_confirmed_position() < log.get_durable_position()) {
    engine_.confirm_log();
  }
  if (log.get_durable_position() == log.get_position()) ++idle_tick_count_;
  check_fragmentation();
  if (idle_tick_count_ < kTicksUntilIdle || previous_read_count_ > kMaxIdleReads ||
      had_burst_allowance) {
    tick_timer_->start(kTickInterval);
  }
  if (idle_tick_count_ >= kTicksUntilIdle) {
    if (previous_read_count_ <= kMaxIdleReads) {
      engine_.device.set_background_depth(kMaxBackgroundDepth);
    }
    engine_.pool.clear_demand();
    // A writer that still waits asks again, and so renews the demand.
    if (std::exchange(refused_blocks_, 0) > 0) on_progress_();
  }
  start_checkpoint_if_needed();
}

MergePolicy Scheduler::get_merge_policy() const {
  const bool is_idle = idle_tick_count_ >= kTicksUntilIdle;
  const bool defragments_all = is_idle && read_count_ + previous_read_count_ <= kMaxIdleReads;
  const uint64_t step_blocks =
      runtime_.get_time() < next_defragmentation_time_ ? 0 : kDefragmentationStepBlocks;
  return {.is_eager = is_idle || are_merges_eager_ || engine_.pool.is_file_system_full() ||
                      live_blocks_ >= engine_.geometry.get_max_live_blocks(),
          .defragments_all = defragments_all,
          .max_defragmented_blocks = defragments_all ? UINT64_MAX : step_blocks};
}

void Scheduler::check_fragmentation() {
  const MergePolicy policy = get_merge_policy();
  needs_defragmentation_ = engine_.cleaner.get_defragmentation_blocks() > 0 &&
                           policy.max_defragmented_blocks > 0 &&
                           std::ranges::any_of(fragmented_volumes_, [&](VolumeId volume) {
                             const Copy* copy = engine_.copies.find_copy(volume);
                             return copy != nullptr && copy->state.exists &&
                                    needs_defragmentation(*copy->shards, policy);
                           });
}

void Scheduler::update_burst_allowance() {
  const uint64_t log_blocks = engine_.log.get_appended_data_blocks();
  const MonotonicTime now = runtime_.get_time();
  engine_.geometry.record_load(log_blocks - std::exchange(burst_log_blocks_, log_blocks),
                               std::exchange(read_blocks_, 0),
                               now - std::exchange(burst_time_, now), live_blocks_);
  // Each allocation waits for the file's running writes, so a burst needs few and large ones.
  if (engine_.geometry.has_burst_allowance()) engine_.pool.raise_demand(0);
}

void Scheduler::update_after_checkpoint() {
  live_blocks_ = engine_.table.get_live_blocks();
  update_burst_allowance();
  engine_.update_space_limits();
  unmerged_blocks_ = engine_.copies.count_unmerged_blocks();
  // A restart must not renew an allowance for tombstones that has already taken its space. If the
  // log or garbage holds that space instead, a later checkpoint frees it.
  const bool has_min_reserve =
      engine_.pool.get_ready_blocks() > get_min_reserve_blocks(engine_.pool);
  if ((max_index_blocks_ == 0 && has_min_reserve) || !is_using_reserves()) {
    max_index_blocks_ =
        engine_.geometry.get_index_blocks() + engine_.pool.get_cleaning_reserve_blocks() / 4;
  }
  fragmented_volumes_.clear();
  for (const auto& [volume, copy] : engine_.copies.get_copies()) {
    if (needs_defragmentation(*copy.shards, {.defragments_all = true}))
      fragmented_volumes_.push_back(volume);
  }
  check_fragmentation();
}

bool Scheduler::is_at_capacity() const {
  return live_blocks_ >= engine_.geometry.get_max_live_blocks() + unmerged_blocks_;
}

bool Scheduler::needs_checkpoint() const {
  const Geometry& geometry = engine_.geometry;
  const uint64_t log_blocks = engine_.log.get_length_blocks();
  const uint64_t deleted_blocks = engine_.copies.get_deleted_blocks();
  const bool is_short_of_space = are_merges_eager_ || engine_.cleaner.is_short_of_space() ||
                                 live_blocks_ >= geometry.get_max_live_blocks();
  const bool is_idle = idle_tick_count_ >= kTicksUntilIdle;
  // A checkpoint's own log writes must not cause the next one.
  const bool has_mutations = engine_.log.get_position() != checkpoint_position_;
  return std::max({log_blocks, deleted_blocks, engine_.copies.get_change_count()}) >=
             geometry.get_checkpoint_blocks(live_blocks_) ||
         (deleted_blocks > 0 && (is_idle || is_short_of_space)) ||
         (log_blocks > 0 && has_mutations && is_short_of_space) || has_deferred_merges_ ||
         needs_defragmentation_ || !engine_.dropped_runs.empty() ||
         engine_.cleaner.is_pass_running() ||
         engine_.cleaner.needs_pass(engine_.log.get_position());
}

void Scheduler::start_checkpoint_if_needed() {
  if (is_checkpoint_running_ || is_writing_superblocks_) return;
  if (engine_.are_superblocks_outdated()) return tasks_.adopt(rewrite_superblocks());
  if (needs_checkpoint()) tasks_.adopt(run_checkpoints());
}

// Unlike a checkpoint, it needs no space.
Task<> Scheduler::rewrite_superblocks() {
  is_writing_superblocks_ = true;
  co_await engine_.write_superblocks();
  is_writing_superblocks_ = false;
  on_progress_();
}

Task<> Scheduler::run_checkpoints() {
  is_checkpoint_running_ = true;
  do {
    checkpoint_position_ = engine_.log.get_position();
    start_log_blocks_ = engine_.log.get_appended_blocks();
    // A checkpoint that starts with a long log, as after a crash, can admit fewer writes. It does
    // as much less work, so that their rate stays the same.
    MergePolicy policy = get_merge_policy();
    policy.budget_share = budget_share_ =
        std::clamp(1.0 * get_remaining_log_blocks() / engine_.geometry.get_max_checkpoint_blocks(),
                   1 - kFinalWriteShare, 1.0);
    // request_merges may be called after this checkpoint has planned its merges.
    has_deferred_merges_ = false;
    const uint64_t defragmented_count = engine_.merger.get_defragmented_block_count();
    const bool is_any_deferred = co_await write_checkpoint(engine_, policy);
    if (engine_.merger.get_defragmented_block_count() > defragmented_count)
      next_defragmentation_time_ = runtime_.get_time() + kDefragmentationPause;
    has_deferred_merges_ |= is_any_deferred;
    update_after_checkpoint();
    ++checkpoint_count_;
    engine_.log.schedule_submission();
    on_progress_();
  } while (needs_checkpoint());
  is_checkpoint_running_ = false;
}

uint64_t Scheduler::get_needed_ready_blocks(uint64_t block_count) const {
  const SegmentPool& pool = engine_.pool;
  // Batch headers take up to an eighth of a small segment, and the log's records up to 1/128 of it.
  return block_count + block_count / 8 + engine_.log.get_length_blocks() / 128 +
         subtract_saturating(engine_.cleaner.get_reserved_ready_blocks(),
                             pool.get_reserve_blocks() - pool.get_checkpoint_reserve_blocks());
}

bool Scheduler::has_free_blocks(uint64_t block_count) const {
  return !is_at_capacity() &&
         engine_.pool.get_free_blocks() >= block_count + engine_.geometry.get_reserved_blocks() +
                                               engine_.cleaner.get_remaining_blocks();
}

bool Scheduler::has_ready_blocks(uint64_t block_count) const {
  return engine_.pool.has_ready_blocks(get_needed_ready_blocks(block_count));
}

// An estimate: the running checkpoint frees about as many pages as it has written.
bool Scheduler::has_ready_blocks_after_checkpoint(uint64_t block_count) const {
  const SegmentPool& pool = engine_.pool;
  const uint64_t written_blocks =
      engine_.page_writer.get_filled_segment_count() * engine_.geometry.get_segment_blocks();
  return pool.get_ready_blocks() + written_blocks >=
         pool.get_reserve_blocks() + get_needed_ready_blocks(block_count);
}

bool Scheduler::is_using_reserves() const {
  return engine_.pool.is_file_system_full() && !engine_.pool.has_ready_blocks(0);
}

// How far the log and the deltas may still grow. A checkpoint that starts by max_blocks keeps
// them below the limit, unless a mutation overshoots it.
uint64_t Scheduler::get_remaining_log_blocks() const {
  const Geometry& geometry = engine_.geometry;
  const uint64_t max_blocks = geometry.get_max_checkpoint_blocks();
  return subtract_saturating(
      is_checkpoint_running_ ? 2 * (max_blocks + geometry.get_segment_blocks()) : max_blocks,
      std::max(engine_.log.get_length_blocks(), engine_.copies.get_change_count()));
}

// During a checkpoint the log and the deltas may grow only in step with its progress, so that a
// slow checkpoint causes many short delays instead of one stall at their limit.
// Returns the share of that allowance which is used, if the checkpoint may end with length_blocks.
double Scheduler::get_checkpoint_pressure(uint64_t length_blocks) const {
  if (!is_checkpoint_running_) return 0;
  const uint64_t growth = std::max(engine_.log.get_appended_blocks() - start_log_blocks_,
                                   engine_.copies.get_change_count());
  return growth /
         (length_blocks * budget_share_ *
          std::lerp(kInitialWriteShare, kFinalWriteShare, engine_.progress.get_fraction()));
}

bool Scheduler::has_log_space(uint64_t block_count) {
  const Geometry& geometry = engine_.geometry;
  const double pass_pressure =
      engine_.cleaner.get_write_pressure(engine_.log.get_appended_blocks(), engine_.progress);
  // Background work competes with requests only as much as it must in order to keep up.
  const double urgency =
      std::min(std::max(pass_pressure,
                        get_checkpoint_pressure(geometry.get_checkpoint_blocks(live_blocks_))),
               1.0);
  engine_.device.set_background_depth(
      std::max<uint64_t>(kMaxBackgroundDepth * urgency * urgency, kMinBackgroundDepth));

  const uint64_t max_blocks = geometry.get_max_checkpoint_blocks();
  if (get_remaining_log_blocks() == 0) {
    engine_.device.set_background_depth(kMaxBackgroundDepth);
  } else if (get_checkpoint_pressure(max_blocks) <= 1 && (block_count == 0 || pass_pressure <= 1)) {
    return true;
  }
  if (!pacing_timer_->is_started()) {
    pacing_timer_->start(std::max(kPacingInterval, engine_.device.get_oldest_io_age()));
  }
  return false;
}

bool Scheduler::admit_write(uint64_t data_bytes) {
  const uint64_t block_count = divide_rounding_up(data_bytes, kBlockBytes);
  // A zeroing may free space, so a full store admits it. Its tombstones must still leave enough of
  // the reserves for a deletion.
  if (block_count == 0) {
    return engine_.pool.has_intent_blocks() &&
           (!is_using_reserves() || engine_.geometry.get_index_blocks() <= max_index_blocks_) &&
           has_log_space(0);
  }
  if (try_admit_blocks(block_count)) {
    last_refusal_time_ = MonotonicTime::min();
    return true;
  }
  const MonotonicTime now = runtime_.get_time();
  if (now > last_refusal_time_ + kRefusalLifetime) first_refusal_time_ = now;
  last_refusal_time_ = now;
  return false;
}

// The damaged block becomes garbage, so a store at its capacity admits a repair too.
bool Scheduler::admit_repair() {
  if (has_ready_blocks(1)) return can_use_reserve(kBlockBytes);
  engine_.pool.raise_demand(get_needed_ready_blocks(1));
  record_activity();
  return false;
}

bool Scheduler::can_use_reserve(uint64_t data_bytes) const {
  const SegmentPool& pool = engine_.pool;
  // Pending blocks have yet to take their segments.
  const uint64_t block_count =
      divide_rounding_up(data_bytes, kBlockBytes) + engine_.log.get_pending_blocks();
  // A running pass may have planned with the reserve for tails, and returns it at its end.
  const uint64_t min_ready_blocks =
      std::max(get_min_reserve_blocks(pool),
               pool.get_checkpoint_reserve_blocks() + engine_.cleaner.get_reserved_ready_blocks());
  const bool has_file_space =
      !pool.is_file_system_full() ||
      pool.get_ready_blocks() >= block_count + block_count / 8 + min_ready_blocks;
  return has_file_space && pool.has_intent_blocks() &&
         !engine_.device.is_write_waiting_for_space() &&
         pool.get_free_blocks() >= block_count + engine_.geometry.get_reserved_blocks() +
                                       engine_.cleaner.get_remaining_blocks();
}

void Scheduler::set_eager_merges(bool is_enabled) {
  if (!std::exchange(are_merges_eager_, is_enabled) && is_enabled) request_merges();
}

void Scheduler::request_merges() {
  has_deferred_merges_ = true;
  record_activity();
}

Duration Scheduler::get_write_refusal_age() const {
  const MonotonicTime now = runtime_.get_time();
  return now > last_refusal_time_ + kRefusalLifetime ? 0s : now - first_refusal_time_;
}

bool Scheduler::try_admit_blocks(uint64_t block_count) {
  const uint64_t max_pending_blocks =
      get_write_class(block_count * kBlockBytes) == WriteClass::kBulk
          ? kMaxPendingBlocksForBulkWrite
          : kMaxPendingBlocks;
  if (engine_.log.get_pending_blocks() >= max_pending_blocks || !engine_.pool.has_intent_blocks() ||
      engine_.device.is_write_waiting_for_space() || !has_log_space(block_count)) {
    return false;
  }
  if (has_free_blocks(block_count) && has_ready_blocks(block_count)) {
    if (block_count >= refused_blocks_) refused_blocks_ = 0;
    return true;
  }
  engine_.device.set_background_depth(kMaxBackgroundDepth);
  refused_blocks_ = std::max(refused_blocks_, block_count);
  if (has_free_blocks(block_count)) engine_.pool.raise_demand(get_needed_ready_blocks(block_count));
  record_activity();
  return false;
}

SpaceUsage Scheduler::get_space_usage() const {
  const uint64_t block_count = std::max(refused_blocks_, kMaxEntryBlocks);
  // The blocks that the log has replaced count as garbage only after its checkpoint.
  const bool may_find_garbage =
      is_checkpoint_running_ &&
      engine_.log.get_length_blocks() >= 2 * engine_.pool.get_cleaning_reserve_blocks();
  const bool lacks_file_space =
      !engine_.pool.has_intent_blocks() || engine_.device.is_write_waiting_for_space() ||
      (engine_.pool.is_file_system_full() && !has_ready_blocks(block_count) &&
       !has_ready_blocks_after_checkpoint(block_count) && !engine_.cleaner.is_refilling_reserve() &&
       !may_find_garbage);
  const bool lacks_store_space =
      is_at_capacity() || (!is_checkpoint_running_ && !has_free_blocks(block_count));
  return {engine_.geometry.get_usable_blocks() * kBlockBytes, engine_.copies.get_used_bytes(),
          lacks_file_space || lacks_store_space};
}

}  // namespace buddy::storage
