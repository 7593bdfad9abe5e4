#include "storage/cleaner.h"

namespace buddy::storage {
namespace {

constexpr size_t kSegmentsPerStep = 1024;
// This share of a pass's writes is admitted at its start, and the rest in step with its progress.
constexpr double kInitialWriteShare = 0.125;
// A slice's estimated work, in checkpoint lengths. Its real work can be twice that, and a
// checkpoint admits at most one length of writes meanwhile.
constexpr double kSliceLengths = 1.5;
// Garbage falls by whole segments, so the gain of a small pass may show only after the next ones.
constexpr uint64_t kMaxIneffectivePasses = 4;

}  // namespace

uint64_t Cleaner::get_unreserved_blocks() const {
  return subtract_saturating(pool_.get_free_blocks(), geometry_.get_reserved_blocks());
}

bool Cleaner::is_short_of_space() const {
  return pool_.is_file_system_full() || pool_.get_free_blocks() < geometry_.get_low_free_blocks();
}

// Returns how much garbage must be freed before no pass is needed.
uint64_t Cleaner::get_missing_blocks() const {
  const uint64_t live_blocks = table_.get_live_blocks();
  const uint64_t garbage_blocks = table_.get_garbage_blocks();
  if (garbage_blocks < geometry_.get_segment_blocks()) return 0;
  return std::max(
      {subtract_saturating(garbage_blocks, geometry_.get_garbage_limit_blocks(live_blocks)),
       subtract_saturating(geometry_.get_low_free_blocks(), pool_.get_free_blocks()),
       pool_.is_file_system_full() ? garbage_blocks / 2 : 0});
}

// A deletion may turn into garbage several checkpoints after its mutation.
bool Cleaner::has_fewer_live_blocks() const {
  return table_.get_live_blocks() + geometry_.get_segment_blocks() <= start_live_blocks_;
}

bool Cleaner::may_free_space() const {
  return ineffective_pass_count_ < kMaxIneffectivePasses || has_fewer_live_blocks();
}

bool Cleaner::needs_pass(StorePosition log_position) const {
  return !is_pass_running_ && (may_free_space() || log_position != start_position_) &&
         get_missing_blocks() > 0;
}

bool Cleaner::is_refilling_reserve() const {
  const uint64_t min_gain_blocks = pool_.get_cleaning_reserve_blocks();
  if (is_pass_running_ && gain_blocks_ >= min_gain_blocks) return true;
  return may_free_space() && get_missing_blocks() >= min_gain_blocks;
}

Task<> Cleaner::start_pass(StorePosition log_position, uint64_t log_blocks,
                           uint64_t index_page_count) {
  const uint64_t segment_blocks = geometry_.get_segment_blocks();
  const uint64_t missing_blocks = get_missing_blocks();
  // With much garbage, a larger pass hardly moves more, and rewrites the index less often.
  const uint64_t pass_blocks =
      std::max({geometry_.get_pass_blocks(table_.get_live_blocks()),
                table_.get_garbage_blocks() / 7, geometry_.get_checkpoint_overhead_blocks()});
  if (has_fewer_live_blocks()) ineffective_pass_count_ = 0;
  if (has_fewer_live_blocks() || log_position != start_position_)
    start_garbage_blocks_ = start_used_blocks_ = UINT64_MAX;
  start_garbage_blocks_ = std::min(start_garbage_blocks_, table_.get_garbage_blocks());
  start_used_blocks_ = std::min(start_used_blocks_, pool_.get_used_blocks());
  start_position_ = log_position;
  start_live_blocks_ = table_.get_live_blocks();

  // counts[n] is first the number of segments with n live blocks, then of victims among them.
  std::vector<uint64_t> counts(segment_blocks + 1);
  for (SegmentIndex segment = 0; segment < table_.get_segment_count(); ++segment) {
    if (table_.is_sealed(segment)) ++counts.at(table_.get_live_blocks(segment));
    if (segment % kSegmentsPerStep == 0) co_await device_.yield_periodically(kSegmentsPerStep / 4);
  }
  // The victims are freed only after their live blocks have been written elsewhere. An eighth of
  // the space is left to the index and a quarter to writes. The reserve is the last resort.
  uint64_t space_blocks = std::max(get_unreserved_blocks(), pool_.get_free_blocks() / 4);
  uses_reserve_ = !pool_.can_grow_file();
  if (uses_reserve_) {
    space_blocks = std::min(
        space_blocks,
        subtract_saturating(pool_.get_ready_blocks(), pool_.get_checkpoint_reserve_blocks()));
  }
  const uint64_t max_moved_blocks =
      std::max(std::min(space_blocks * 5 / 8, is_short_of_space() ? space_blocks : pass_blocks),
               segment_blocks);
  uint64_t moved_blocks = 0;
  uint64_t gain_blocks = 0;
  counts[segment_blocks] = 0;
  for (uint64_t live_blocks = 0; live_blocks < segment_blocks; ++live_blocks) {
    const uint64_t segment_gain = segment_blocks - live_blocks;
    const uint64_t needed_count = std::max(
        divide_rounding_up(subtract_saturating(pass_blocks, moved_blocks + gain_blocks),
                           segment_blocks),
        divide_rounding_up(subtract_saturating(2 * missing_blocks, gain_blocks), segment_gain));
    uint64_t& count = counts[live_blocks];
    count = std::min({count, needed_count,
                      (max_moved_blocks - moved_blocks) / std::max<uint64_t>(live_blocks, 1)});
    gain_blocks += count * segment_gain;
    moved_blocks += count * live_blocks;
  }
  // The next loop yields to writes, which must already leave this space.
  remaining_blocks_ = moved_blocks;
  reader_.clear_chunks();
  // High segments go first, so that the file's end empties.
  for (SegmentIndex segment = table_.get_segment_count(); segment-- > 0;) {
    if (table_.is_sealed(segment)) {
      uint64_t& count = counts[table_.get_live_blocks(segment)];
      table_.set_victim(segment, count > 0);
      count = subtract_saturating(count, 1);
    }
    if (segment % kSegmentsPerStep == 0) co_await device_.yield_periodically(kSegmentsPerStep / 4);
  }

  is_pass_running_ = true;
  is_pass_aborted_ = false;
  cursor_ = {};
  gain_blocks_ = gain_blocks;
  start_log_blocks_ = log_blocks;
  // Admitting less than the gain makes up for the missing space.
  admitted_blocks_ = std::min(gain_blocks - std::min(missing_blocks, gain_blocks / 2),
                              subtract_saturating(get_unreserved_blocks() * 7 / 8, moved_blocks));
  index_page_count = std::max<uint64_t>(index_page_count, 1);
  page_work_ = kWorkPerPage + static_cast<double>(moved_blocks) / index_page_count;
  total_work_ = page_work_ * index_page_count;
  finished_work_ = slice_work_ = 0;
}

double Cleaner::get_write_pressure(uint64_t log_blocks, const CheckpointProgress& progress) const {
  if (!is_pass_running_) return 0;
  const double fraction =
      std::min((finished_work_ + slice_work_ * progress.get_fraction()) / total_work_, 1.0);
  // A pass of a few segments would otherwise delay writes after a few dozen blocks.
  const uint64_t tolerated_blocks = is_short_of_space() ? 1 : geometry_.get_segment_blocks();
  return (log_blocks - start_log_blocks_) /
         (tolerated_blocks +
          admitted_blocks_ * (kInitialWriteShare + (1 - kInitialWriteShare) * fraction));
}

uint64_t Cleaner::get_defragmentation_blocks() const {
  if (is_pass_running_ || !pool_.can_grow_file()) return 0;
  return std::min({geometry_.get_pass_blocks(table_.get_live_blocks()),
                   geometry_.get_max_checkpoint_blocks(), get_unreserved_blocks() / 2});
}

void Cleaner::begin_slice(double budget_share) {
  max_slice_work_ =
      budget_share * kSliceLengths * geometry_.get_checkpoint_blocks(table_.get_live_blocks());
  is_last_slice_ = true;
}

std::optional<double> Cleaner::add_to_slice(VolumeId volume, const Shard& shard,
                                            uint64_t end_block) {
  if (!is_pass_running_ || std::pair(volume, end_block) <= cursor_) return std::nullopt;
  if (slice_work_ >= max_slice_work_) {
    is_last_slice_ = false;
    return std::nullopt;
  }
  cursor_ = {volume, end_block};
  const double work = page_work_ * count_stored_pages(shard.list_all_runs());
  slice_work_ += work;
  return work;
}

Task<bool> Cleaner::wait_for_move_space(uint64_t block_count) {
  if (is_pass_running_ && uses_reserve_) co_return true;
  const bool is_ready = co_await pool_.wait_until_ready(block_count);
  is_pass_aborted_ |= is_pass_running_ && !is_ready;
  co_return is_ready;
}

void Cleaner::record_moved_blocks(uint64_t block_count) {
  remaining_blocks_ = subtract_saturating(remaining_blocks_, block_count);
  moved_block_count_ += block_count;
}

void Cleaner::end_slice() {
  finished_work_ += std::exchange(slice_work_, 0);
  if (!is_pass_running_ || (!is_last_slice_ && !is_pass_aborted_)) return;
  is_pass_running_ = false;
  reader_.clear_chunks();
  remaining_blocks_ = 0;
  const bool is_ineffective = !is_pass_aborted_ &&
                              table_.get_garbage_blocks() >= start_garbage_blocks_ &&
                              pool_.get_used_blocks() >= start_used_blocks_;
  ineffective_pass_count_ = is_ineffective ? ineffective_pass_count_ + 1 : 0;
}

}  // namespace buddy::storage
