#include "storage/segment_writer.h"

namespace buddy::storage {
namespace {

constexpr size_t kWriteBlocks = 32;
constexpr size_t kMaxWrites = 4;

}  // namespace

Task<> SegmentWriter::wait_for_capacity() {
  while (write_count_ >= kMaxWrites) co_await write_finished_.wait();
}

Location SegmentWriter::append_block(Buffer block) {
  const bool is_segment_full = next_location_ == end_location_;
  if (is_segment_full || blocks_.size() >= kWriteBlocks) submit_blocks();
  if (is_segment_full) {
    if (end_location_ != 0) filled_segments_.push_back(geometry_.get_segment(end_location_ - 1));
    next_location_ = geometry_.get_first_location(pool_.take_checkpoint_segment());
    end_location_ = next_location_ + geometry_.get_segment_blocks() - copy_distance_;
  }
  blocks_.push_back(std::move(block));
  return next_location_++;
}

BlockPointer SegmentWriter::append_page(const Buffer& page) {
  copy_distance_ = geometry_.get_page_copy_distance();
  const BlockPointer pointer{append_block(page), compute_block_checksum(page.span())};
  cache_.erase_page(pointer.location);
  return pointer;
}

void SegmentWriter::submit_blocks() {
  if (blocks_.empty()) return;
  const Location location = next_location_ - blocks_.size();
  if (copy_distance_ != 0) tasks_.adopt(write_blocks(location + copy_distance_, blocks_));
  tasks_.adopt(write_blocks(location, std::exchange(blocks_, {})));
}

Task<> SegmentWriter::write_blocks(Location location, std::vector<Buffer> blocks) {
  ++write_count_;
  co_await device_.write(location, std::move(blocks), /*is_durable=*/false);
  --write_count_;
  write_finished_.notify_all();
}

Task<> SegmentWriter::flush() {
  submit_blocks();
  while (write_count_ > 0) co_await write_finished_.wait();
}

}  // namespace buddy::storage
