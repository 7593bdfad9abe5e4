#pragma once

#include "storage/page_cache.h"
#include "storage/segment_pool.h"

namespace buddy::storage {

// Writes a checkpoint's pages, or its relocated data blocks, to segments of their own, in writes
// that are small and few enough not to delay the log. The writes are not durable until a sync.
// One writer appends only pages or only blocks.
class SegmentWriter {
 public:
  SegmentWriter(Device& device, const Geometry& geometry, SegmentPool& pool, PageCache& cache)
      : device_(device), geometry_(geometry), pool_(pool), cache_(cache) {}

  // Back-pressure: await this before each append.
  Task<> wait_for_capacity();
  Location append_block(Buffer block);
  BlockPointer append_page(const Buffer& page);
  // Returns when everything appended has been written.
  Task<> flush();

  // The segments filled since the previous call.
  std::vector<SegmentIndex> take_filled_segments() { return std::exchange(filled_segments_, {}); }
  size_t get_filled_segment_count() const { return filled_segments_.size(); }

 private:
  void submit_blocks();
  Task<> write_blocks(Location location, std::vector<Buffer> blocks);

  Device& device_;
  const Geometry& geometry_;
  SegmentPool& pool_;
  PageCache& cache_;
  uint64_t copy_distance_ = 0;  // In blocks. 0 for data blocks, which have no second copy.
  // The next block's location, and the end of the first copies in its segment. Both are 0 before
  // the first append.
  Location next_location_ = 0;
  Location end_location_ = 0;
  std::vector<Buffer> blocks_;  // Unsubmitted; they end at next_location_.
  std::vector<SegmentIndex> filled_segments_;
  size_t write_count_ = 0;
  Condition write_finished_;
  TaskScope tasks_;
};

}  // namespace buddy::storage
