#include "storage/cleaner.h"

namespace buddy::storage {
namespace {

constexpr size_t kSegmentsPerStep = 1024;

}  // namespace

// Returns how much garbage a pass should free, which is 0 within the limits. It goes beyond the
// limit, because each pass reads the whole index.
uint64_t Cleaner::get_goal_blocks() const {
  const uint64_t garbage_blocks = table_.get_garbage_blocks();
  const uint64_t limit_blocks = geometry_.get_garbage_limit_blocks(table_.get_live_blocks());
  const uint64_t low_free_blocks = geometry_.get_low_free_blocks();
  uint64_t goal_blocks = garbage_blocks > limit_blocks ? garbage_blocks - limit_blocks * 3 / 4 : 0;
  if (pool_.get_free_blocks() < low_free_blocks) {
    goal_blocks = std::max(goal_blocks, low_free_blocks * 5 / 4 - pool_.get_free_blocks());
  }
  if (pool_.is_file_system_full()) goal_blocks = std::max(goal_blocks, garbage_blocks / 2);
  return garbage_blocks < geometry_.get_segment_blocks() ? 0 : goal_blocks;
}

bool Cleaner::needs_pass(StorePosition log_position) const {
  return !is_pass_running_ && (was_pass_useful_ || log_position != start_position_) &&
         get_goal_blocks() > 0;
}

Task<> Cleaner::start_pass(StorePosition log_position) {
  const uint64_t segment_blocks = geometry_.get_segment_blocks();
  uint64_t goal_blocks = get_goal_blocks();
  start_position_ = log_position;
  start_garbage_blocks_ = table_.get_garbage_blocks();

  // counts[n] is first the number of segments with n live blocks, then of victims among them.
  std::vector<uint64_t> counts(segment_blocks + 1);
  for (SegmentIndex segment = 0; segment < table_.get_segment_count(); ++segment) {
    if (table_.is_sealed(segment)) ++counts.at(table_.get_live_blocks(segment));
    if (segment % kSegmentsPerStep == kSegmentsPerStep - 1) co_await device_.yield_periodically();
  }
  // The victims are freed only after their live blocks have been written elsewhere.
  const uint64_t space_blocks =
      pool_.is_file_system_full() ? pool_.get_ready_blocks() : pool_.get_free_blocks();
  const uint64_t max_moved_blocks = std::max(space_blocks / 2, segment_blocks);
  counts[segment_blocks] = 0;
  for (uint64_t live_blocks = 0; live_blocks < segment_blocks; ++live_blocks) {
    const uint64_t gain_blocks = segment_blocks - live_blocks;
    uint64_t& count = counts[live_blocks];
    count = std::min({count, divide_rounding_up(goal_blocks, gain_blocks),
                      (max_moved_blocks - remaining_blocks_) / std::max<uint64_t>(live_blocks, 1)});
    goal_blocks = subtract_saturating(goal_blocks, count * gain_blocks);
    remaining_blocks_ += count * live_blocks;
  }
  // High segments go first, so that the file's end empties.
  for (SegmentIndex segment = table_.get_segment_count(); segment-- > 0;) {
    if (table_.is_sealed(segment)) {
      uint64_t& count = counts[table_.get_live_blocks(segment)];
      table_.set_victim(segment, count > 0);
      count = subtract_saturating(count, 1);
    }
    if (segment % kSegmentsPerStep == kSegmentsPerStep - 1) co_await device_.yield_periodically();
  }
  is_pass_running_ = true;
  cursor_ = {};
}

void Cleaner::begin_slice() {
  const uint64_t budget_blocks = geometry_.get_checkpoint_blocks(table_.get_live_blocks());
  slice_budget_blocks_ = is_pass_running_ ? static_cast<int64_t>(budget_blocks) : 0;
}

bool Cleaner::includes_subtree(VolumeId volume, uint64_t end_block) const {
  return slice_budget_blocks_ > 0 && std::pair(volume, end_block) > cursor_;
}

void Cleaner::record_leaf(VolumeId volume, uint64_t end_block) {
  cursor_ = {volume, end_block};
  --slice_budget_blocks_;
}

void Cleaner::record_moved_blocks(uint64_t block_count) {
  slice_budget_blocks_ -= static_cast<int64_t>(block_count);
  remaining_blocks_ = subtract_saturating(remaining_blocks_, block_count);
  moved_block_count_ += block_count;
}

void Cleaner::end_slice() {
  // A slice with budget left has skipped nothing.
  if (!is_pass_running_ || slice_budget_blocks_ <= 0) return;
  is_pass_running_ = false;
  remaining_blocks_ = 0;
  was_pass_useful_ = table_.get_garbage_blocks() < start_garbage_blocks_;
}

}  // namespace buddy::storage
