#include "storage/segment_table.h"

#include <utility>

#include "common/check.h"

namespace buddy::storage {

SegmentTable::Segment& SegmentTable::get_or_add_segment(SegmentIndex segment) {
  if (segment >= segments_.size()) {
    segments_.resize(segment + size_t{1});
    dirty_pages_.resize(get_page_count(), true);
  }
  return segments_[segment];
}

void SegmentTable::add_references(Location location, int block_count) {
  const SegmentIndex segment = geometry_.get_segment(location);
  get_or_add_segment(segment).indexed_blocks += block_count;
  indexed_blocks_ += block_count;
  dirty_pages_[segment / kPageSlots] = true;
}

void SegmentTable::remove_references(Location location, int block_count) {
  const SegmentIndex segment = geometry_.get_segment(location);
  uint16_t& count = get_or_add_segment(segment).indexed_blocks;
  CHECK_LE(block_count, count);
  count -= block_count;
  indexed_blocks_ -= block_count;
  dirty_pages_[segment / kPageSlots] = true;
  if (count == 0) release_candidates_.push_back(segment);
}

void SegmentTable::set_manifest_references(std::span<const BlockPointer> pages,
                                           std::span<const BlockPointer> data_blocks) {
  for (const auto& [segment, block_count] : std::exchange(manifest_references_, {})) {
    segments_[segment].has_manifest_references = false;
    release_candidates_.push_back(segment);
  }
  const auto add_reference = [this](const BlockPointer& pointer, uint64_t block_count) {
    const SegmentIndex segment = geometry_.get_segment(pointer.location);
    get_or_add_segment(segment).has_manifest_references = true;
    manifest_references_[segment] += block_count;
  };
  for (const BlockPointer& page : pages) add_reference(page, kMetadataCopies);
  for (const BlockPointer& block : data_blocks) add_reference(block, 1);
  manifest_blocks_ = pages.size() * kMetadataCopies + data_blocks.size();
}

void SegmentTable::seal_segment(SegmentIndex segment) {
  State& state = get_or_add_segment(segment).state;
  CHECK(state == State::kOther);
  state = State::kSealed;
  ++sealed_count_;
  if (get_live_blocks(segment) == 0) release_candidates_.push_back(segment);
}

std::vector<SegmentIndex> SegmentTable::take_unreferenced_segments() {
  std::vector<SegmentIndex> unreferenced;
  for (const SegmentIndex segment : std::exchange(release_candidates_, {})) {
    if (!is_sealed(segment) || get_live_blocks(segment) > 0) continue;
    segments_[segment].state = State::kOther;
    --sealed_count_;
    unreferenced.push_back(segment);
  }
  return unreferenced;
}

void SegmentTable::set_victim(SegmentIndex segment, bool is_victim) {
  CHECK(is_sealed(segment));
  segments_[segment].state = is_victim ? State::kVictim : State::kSealed;
}

uint64_t SegmentTable::get_live_blocks(SegmentIndex segment) const {
  const Segment& counts = segments_[segment];
  return counts.indexed_blocks +
         (counts.has_manifest_references ? manifest_references_.at(segment) : 0);
}

uint64_t SegmentTable::get_garbage_blocks() const {
  const uint64_t sealed_blocks = sealed_count_ * geometry_.get_segment_blocks();
  return sealed_blocks - std::min(sealed_blocks, get_live_blocks());
}

Buffer SegmentTable::encode_page(size_t page_index) {
  Buffer page = Buffer::allocate_zeroed(kBlockBytes);
  const size_t first = page_index * kPageSlots;
  for (size_t slot = 0; slot < std::min(kPageSlots, segments_.size() - first); ++slot) {
    set_slot(page, slot, segments_[first + slot].indexed_blocks);
  }
  dirty_pages_[page_index] = false;
  return page;
}

void SegmentTable::load_page(size_t page_index, const Buffer& page) {
  const size_t first = page_index * kPageSlots;
  get_or_add_segment(first);
  for (size_t slot = 0; slot < kPageSlots; ++slot) {
    const auto count = get_slot<uint16_t>(page, slot);
    if (count > 0) add_references(geometry_.get_first_location(first + slot), count);
  }
  dirty_pages_[page_index] = false;
}

}  // namespace buddy::storage
