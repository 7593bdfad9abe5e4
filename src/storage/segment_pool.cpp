#include "storage/segment_pool.h"

namespace buddy::storage {
namespace {

// Allocation and deallocation lock the file, so their size bounds the delay of log writes.
constexpr uint64_t kMaxRunSegments = 64;
// Deallocation is slower.
constexpr uint64_t kMaxDeallocatedSegments = 8;
constexpr uint64_t kMaxDeallocatedBlocks = 8 * kMiB / kBlockBytes;
// A log write may have to wait for one write of zeros.
constexpr uint64_t kMaxZeroedBlocks = 128 * kKiB / kBlockBytes;
constexpr uint64_t kMaxDemandSegments = 64;
constexpr uint64_t kZeroedSegmentCount = 2;
// The reserve for tails takes at most one in this many blocks that a full store has freed.
constexpr uint64_t kFreedBlocksPerTailBlock = 4;

}  // namespace

void SegmentPool::SegmentSet::add_run(Run run) {
  intervals_.add(Interval(run.first, run.first + run.count));
  size_ += run.count;
}

SegmentPool::Run SegmentPool::SegmentSet::remove_run(Run run) {
  intervals_.subtract(Interval(run.first, run.first + run.count));
  size_ -= run.count;
  return run;
}

SegmentPool::Run SegmentPool::SegmentSet::take_lowest(uint64_t max_count) {
  const Interval lowest = *intervals_.begin();
  const SegmentIndex count = std::min<uint64_t>(boost::icl::length(lowest), max_count);
  return remove_run({lowest.lower(), count});
}

SegmentPool::Run SegmentPool::SegmentSet::take_highest(uint64_t max_count) {
  const Interval highest = *intervals_.rbegin();
  const SegmentIndex count = std::min<uint64_t>(boost::icl::length(highest), max_count);
  return remove_run({highest.upper() - count, count});
}

SegmentPool::SegmentPool(Device& device, const Geometry& geometry, std::function<void()> on_change)
    : device_(device), geometry_(geometry), on_change_(std::move(on_change)) {}

void SegmentPool::add_used_segment(SegmentIndex segment) {
  if (segment > end_segment_) unknown_.add_run({end_segment_, segment - end_segment_});
  end_segment_ = segment + 1;
  ++used_count_;
}

Task<uint64_t> SegmentPool::reserve_blocks(uint64_t block_count) {
  demand_blocks_ = subtract_saturating(block_count, get_reserve_blocks());
  while (!is_retry_pending_ && get_missing_count() > 0) co_await allocate_run();
  demand_blocks_ = 0;
  if (!is_retry_pending_ || get_ready_blocks() >= block_count) co_return 0;
  const uint64_t missing_blocks = block_count - get_ready_blocks();
  footprint_limit_blocks_ = 0;
  while (get_excess_count() > 0) co_await deallocate_run(take_excess_run());
  co_return missing_blocks;
}

Task<> SegmentPool::allocate_intent_blocks() {
  has_intent_blocks_ = co_await device_.allocate(0, kMinSegmentBlocks);
  if (has_intent_blocks_) co_return;
  // Writes may have allocated the needed blocks, but not the unused ones between them.
  bool is_allocated = co_await device_.allocate(kSealLocation, 1);
  for (const Location location : kIntentLocations) {
    if (is_allocated) is_allocated = co_await device_.allocate(location, 1);
  }
  has_intent_blocks_ = is_allocated;
}

Task<> SegmentPool::exchange_segment_for_intent_blocks(uint64_t min_ready_blocks) {
  if (has_intent_blocks_ || get_ready_blocks() < min_ready_blocks + geometry_.get_segment_blocks())
    co_return;
  const Run run = (allocated_.empty() ? written_ : allocated_).take_highest(1);
  co_await deallocate_run(run);
  co_await allocate_intent_blocks();
}

Task<> SegmentPool::retry_intent_allocation() {
  while (!has_intent_blocks_) {
    co_await device_.wait_for_space();
    co_await allocate_intent_blocks();
    // Another file may take each returned segment, so repeated attempts leave all reserves.
    co_await exchange_segment_for_intent_blocks(get_reserve_blocks());
    start_maintenance();
    on_change_();
  }
}

Task<> SegmentPool::start(uint64_t segment_count) {
  // The previous process may have allocated segments beyond the last used one. On a full file
  // system they are the reserves, so the search then covers all that the process may have freed.
  const uint64_t capacity_count = geometry_.get_capacity_blocks() / geometry_.get_segment_blocks();
  allocated_tail_blocks_ = tail_reserve_blocks_;
  for (const uint64_t used_end : std::array<uint64_t, 2>{end_segment_, segment_count}) {
    const SegmentIndex count =
        subtract_saturating(std::min(used_end + get_target_count(), capacity_count), end_segment_);
    unknown_.add_run({std::exchange(end_segment_, end_segment_ + count), count});
    while (may_allocate() && !has_ready_blocks(geometry_.get_pool_blocks(0))) {
      co_await allocate_run();
    }
    if (!is_file_system_full_) break;
  }
  // A store with less ready space has never had that reserve, such as one from before 0.3.0.
  if (get_ready_blocks() + tail_reserve_blocks_ / 2 < get_reserve_blocks())
    allocated_tail_blocks_ = 0;
  co_await exchange_segment_for_intent_blocks(checkpoint_reserve_blocks_ + pool_blocks_ / 2);
  tasks_.adopt(retry_intent_allocation());
  is_maintenance_running_ = false;
  start_maintenance();
}

SegmentIndex SegmentPool::take_segment(SegmentSet& ready) {
  const Run run = ready.empty() ? take_unallocated(1) : ready.take_lowest(1);
  ++used_count_;
  return run.first;
}

SegmentIndex SegmentPool::take_log_segment() {
  is_log_growing_ = true;
  return take_segment(written_.empty() ? allocated_ : written_);
}

SegmentIndex SegmentPool::take_checkpoint_segment() {
  // Large writes gain nothing from zeroing, so written segments are left to a log that needs them.
  const bool uses_written =
      (written_.size() > kZeroedSegmentCount && !is_zeroing_enabled_) || allocated_.empty();
  const SegmentIndex segment = take_segment(uses_written ? written_ : allocated_);
  start_maintenance();
  return segment;
}

void SegmentPool::release_segment(SegmentIndex segment) {
  written_.add_run({segment, 1});
  --used_count_;
}

void SegmentPool::update_limits(uint64_t live_blocks) {
  checkpoint_reserve_blocks_ = geometry_.get_checkpoint_reserve_blocks();
  pool_blocks_ = geometry_.get_pool_blocks(live_blocks);
  cycle_blocks_ = geometry_.get_cycle_blocks(live_blocks);
  footprint_limit_blocks_ = geometry_.get_footprint_limit_blocks(live_blocks);
  start_maintenance();
}

void SegmentPool::set_copy_count(uint64_t copy_count) {
  const uint64_t block_count = geometry_.get_tail_reserve_blocks(copy_count);
  if (std::exchange(tail_reserve_blocks_, block_count) != block_count) start_maintenance();
}

void SegmentPool::raise_demand(uint64_t block_count) {
  // Callers repeat the request until it is met, so only an idle pool doubles its target.
  if (!is_maintenance_running_ && !is_file_system_full_) {
    demand_blocks_ = std::min(2 * get_unreserved_target_count(), kMaxDemandSegments) *
                     geometry_.get_segment_blocks();
  }
  awaited_blocks_ = std::max(awaited_blocks_, block_count);
  start_maintenance();
}

void SegmentPool::clear_demand() {
  demand_blocks_ = awaited_blocks_ = 0;
  is_log_growing_ = false;
  start_maintenance();
}

Task<bool> SegmentPool::wait_until_ready(uint64_t block_count) {
  while (!has_ready_blocks(block_count)) {
    if (!may_allocate()) co_return false;
    awaited_blocks_ = std::max(awaited_blocks_, block_count);
    start_maintenance();
    co_await maintenance_step_finished_.wait();
  }
  co_return true;
}

bool SegmentPool::has_ready_blocks(uint64_t block_count) const {
  return get_ready_blocks() >= std::min(get_reserve_blocks() + block_count, get_free_blocks());
}

uint64_t SegmentPool::get_free_blocks() const {
  const uint64_t capacity_blocks = geometry_.get_capacity_blocks();
  return capacity_blocks - std::min(capacity_blocks, get_used_blocks());
}

uint64_t SegmentPool::get_ready_blocks() const {
  return (written_.size() + allocated_.size()) * geometry_.get_segment_blocks();
}

uint64_t SegmentPool::get_footprint_blocks() const {
  return get_used_blocks() + get_ready_blocks() + unknown_.size() * geometry_.get_segment_blocks();
}

uint64_t SegmentPool::get_unreserved_target_count() const {
  return divide_rounding_up(std::max({pool_blocks_, demand_blocks_, awaited_blocks_}),
                            geometry_.get_segment_blocks());
}

uint64_t SegmentPool::get_target_count() const {
  const uint64_t reserve_blocks = checkpoint_reserve_blocks_ + pool_blocks_ + tail_reserve_blocks_;
  return divide_rounding_up(reserve_blocks, geometry_.get_segment_blocks()) +
         get_unreserved_target_count();
}

uint64_t SegmentPool::get_missing_count() const {
  const uint64_t ready_count = written_.size() + allocated_.size();
  const uint64_t target_count =
      std::min(get_target_count(), get_free_blocks() / geometry_.get_segment_blocks());
  return target_count - std::min(target_count, ready_count);
}

uint64_t SegmentPool::get_excess_count() const {
  const uint64_t footprint_count = get_footprint_blocks() / geometry_.get_segment_blocks();
  const uint64_t retained_count =
      is_log_growing_ ? cycle_blocks_ / geometry_.get_segment_blocks() : 0;
  const uint64_t limit_count = std::max(footprint_limit_blocks_ / geometry_.get_segment_blocks(),
                                        used_count_ + get_target_count() + retained_count);
  return footprint_count - std::min(footprint_count, limit_count);
}

bool SegmentPool::may_extend_tail_reserve() const {
  if (!can_grow_file_ || get_missing_count() > get_unreserved_target_count()) return false;
  // Up to full_footprint_blocks_, the file may only be regaining the space that it has returned.
  const uint64_t added_blocks = subtract_saturating(tail_reserve_blocks_, allocated_tail_blocks_);
  return get_footprint_blocks() >= full_footprint_blocks_ + added_blocks ||
         subtract_saturating(full_footprint_blocks_, get_used_blocks() + get_reserve_blocks()) >=
             kFreedBlocksPerTailBlock * added_blocks;
}

bool SegmentPool::needs_zeroing() const {
  // A segment is not ready while it is being zeroed, so one other must remain beyond the reserves.
  return is_zeroing_enabled_ && written_.size() < kZeroedSegmentCount && !allocated_.empty() &&
         get_ready_blocks() >= get_reserve_blocks() + 2 * geometry_.get_segment_blocks();
}

SegmentPool::Run SegmentPool::take_unallocated(uint64_t max_count) {
  if (!unknown_.empty()) return unknown_.take_lowest(max_count);
  if (!holes_.empty()) return holes_.take_lowest(max_count);
  const Run run{end_segment_, static_cast<SegmentIndex>(max_count)};
  end_segment_ += run.count;
  return run;
}

void SegmentPool::start_maintenance() {
  if (!is_maintenance_running_) tasks_.adopt(run_maintenance());
}

Task<> SegmentPool::run_maintenance() {
  is_maintenance_running_ = true;
  while (true) {
    if (get_missing_count() == 0) is_file_system_full_ = false;
    if (may_extend_tail_reserve()) allocated_tail_blocks_ = tail_reserve_blocks_;
    // Refilling in steps of a quarter of the target saves system calls.
    const uint64_t tolerated_count =
        has_ready_blocks(awaited_blocks_) ? get_unreserved_target_count() / 4 : 0;
    if (may_allocate() && get_missing_count() > (is_file_system_full_ ? 0 : tolerated_count)) {
      co_await allocate_run();
    } else if (needs_zeroing()) {
      co_await zero_segment();
    } else if (get_excess_count() > 0) {
      co_await deallocate_run(take_excess_run());
    } else {
      break;
    }
    on_change_();
    maintenance_step_finished_.notify_all();
  }
  is_maintenance_running_ = false;
}

Task<> SegmentPool::allocate_run() {
  const bool may_be_allocated = !unknown_.empty();
  const Run run =
      take_unallocated(is_file_system_full_ ? 1 : std::min(get_missing_count(), kMaxRunSegments));
  const bool is_allocated = co_await device_.allocate(geometry_.get_first_location(run.first),
                                                      run.count * geometry_.get_segment_blocks());
  if (is_allocated) {
    allocated_.add_run(run);
    can_grow_file_ |= !may_be_allocated;
    co_return;
  }
  // Trying the unknown segments one by one finds those that already have their space.
  is_file_system_full_ = true;
  can_grow_file_ = false;
  (may_be_allocated && run.count > 1 ? unknown_ : holes_).add_run(run);
  full_footprint_blocks_ = get_footprint_blocks();
  if (!may_be_allocated && run.count == 1 && !is_retry_pending_) tasks_.adopt(retry_allocation());
}

Task<> SegmentPool::retry_allocation() {
  is_retry_pending_ = true;
  co_await device_.wait_for_space();
  is_retry_pending_ = false;
  start_maintenance();
  on_change_();
}

Task<> SegmentPool::zero_segment() {
  const Run run = allocated_.take_lowest(1);
  const Buffer zeros = Buffer::allocate_aligned(kMinSegmentBlocks * kBlockBytes);
  std::memset(zeros.data(), 0, zeros.size());
  const uint64_t block_count = std::min(geometry_.get_segment_blocks(), kMaxZeroedBlocks);
  const std::vector<Buffer> buffers(block_count / kMinSegmentBlocks, zeros);
  for (uint64_t offset = 0; offset < geometry_.get_segment_blocks(); offset += block_count) {
    co_await device_.write(geometry_.get_first_location(run.first) + offset, buffers,
                           /*is_durable=*/true);
  }
  written_.add_run(run);
}

SegmentPool::Run SegmentPool::take_excess_run() {
  SegmentSet& source = !unknown_.empty() ? unknown_ : !allocated_.empty() ? allocated_ : written_;
  return source.take_highest(std::min({get_excess_count(), kMaxDeallocatedSegments,
                                       kMaxDeallocatedBlocks / geometry_.get_segment_blocks()}));
}

Task<> SegmentPool::deallocate_run(Run run) {
  co_await device_.deallocate(geometry_.get_first_location(run.first),
                              run.count * geometry_.get_segment_blocks());
  // A crash must not reorder the deallocation after a later write to these segments.
  co_await device_.sync();
  holes_.add_run(run);
}

}  // namespace buddy::storage
