#pragma once

#include <deque>
#include <map>

#include "storage/geometry.h"

namespace buddy::storage {

// Counts the live blocks of each segment, as of the latest or the running checkpoint, at about
// four bytes of memory per segment. Segments are "sealed" once nothing appends to them and
// recovery does not replay them; only those are cleaned and freed.
class SegmentTable {
 public:
  static constexpr size_t kPageSlots = kBlockBytes / sizeof(uint16_t);

  explicit SegmentTable(const Geometry& geometry) : geometry_(geometry) {}

  // References from the index, which the table's pages store.
  void add_references(Location location, int block_count);
  void remove_references(Location location, int block_count);
  // Replaces the references from the manifest, which are its pages, the table's pages and the
  // tails. They are not stored, because storing them would change them.
  void set_manifest_references(std::span<const BlockPointer> pages,
                               std::span<const BlockPointer> data_blocks);

  void seal_segment(SegmentIndex segment);
  // Returns the sealed segments that have lost their last reference, and forgets them.
  std::vector<SegmentIndex> take_unreferenced_segments();

  // A victim is a sealed segment from which the cleaner moves the live blocks.
  void set_victim(SegmentIndex segment, bool is_victim);
  bool is_in_victim(Location location) const {
    const SegmentIndex segment = geometry_.get_segment(location);
    return segment < segments_.size() && segments_[segment].state == State::kVictim;
  }

  size_t get_segment_count() const { return segments_.size(); }
  bool is_sealed(SegmentIndex segment) const { return segments_[segment].state != State::kOther; }
  uint64_t get_live_blocks(SegmentIndex segment) const;
  uint64_t get_live_blocks() const { return indexed_blocks_ + manifest_blocks_; }
  // The unreferenced blocks of sealed segments, underestimated by up to two segments.
  uint64_t get_garbage_blocks() const;

  size_t get_page_count() const { return divide_rounding_up(segments_.size(), kPageSlots); }
  // Whether the page has changed since encode_page or load_page.
  bool is_page_dirty(size_t page_index) const { return dirty_pages_[page_index]; }
  void mark_pages_dirty() { dirty_pages_.assign(dirty_pages_.size(), true); }
  Buffer encode_page(size_t page_index);
  void load_page(size_t page_index, const Buffer& page);

 private:
  enum class State : uint8_t { kOther, kSealed, kVictim };
  struct Segment {
    uint16_t indexed_blocks = 0;
    State state = State::kOther;
    bool has_manifest_references = false;
  };

  Segment& get_or_add_segment(SegmentIndex segment);

  const Geometry& geometry_;
  std::deque<Segment> segments_;
  std::vector<bool> dirty_pages_;
  std::map<SegmentIndex, uint64_t> manifest_references_;
  std::vector<SegmentIndex> release_candidates_;
  uint64_t indexed_blocks_ = 0;
  uint64_t manifest_blocks_ = 0;
  uint64_t sealed_count_ = 0;
};

}  // namespace buddy::storage
