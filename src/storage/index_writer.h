#pragma once

#include "storage/cleaner.h"
#include "storage/delta.h"
#include "storage/segment_writer.h"

namespace buddy::storage {

// Builds a checkpoint's trees by copy-on-write, and keeps the segment table's counts in step.
class IndexWriter {
 public:
  IndexWriter(Device& device, PageCache& cache, SegmentTable& table, SegmentWriter& writer,
              Cleaner& cleaner)
      : device_(device), cache_(cache), table_(table), writer_(writer), cleaner_(cleaner) {}

  // Returns the tree that results from merging `delta` into `root` and from moving what the
  // cleaner's slice includes. The old tree stays readable. One call at a time.
  Task<Subtree> rewrite_tree(VolumeId volume, Subtree root, const Delta& delta);

  // Deleting a subtree takes constant time: it joins this list, and its blocks stay live until
  // reclaim_dropped_subtrees has read its pages, at most about max_page_count per call.
  std::vector<Subtree>& get_dropped_subtrees() { return dropped_subtrees_; }
  Task<> reclaim_dropped_subtrees(uint64_t max_page_count);

  // Counts the entries merged, the leaves and blocks cleaned, and the pages reclaimed.
  uint64_t get_work_count() const { return work_count_; }

 private:
  Task<Subtree> grow_tree(Subtree root, uint64_t end_block);
  Task<NodePointer> rewrite_subtree(Subtree subtree, uint64_t first_block);
  // These change `page`, a copy of the old one, and return whether they did.
  Task<bool> rewrite_children(Buffer page, uint64_t level, uint64_t first_block);
  bool merge_leaf(const Buffer& page, uint64_t first_block);
  Task<bool> move_victim_blocks(Buffer page);

  Task<NodePointer> write_node(Buffer page, uint64_t level);
  void release_page(BlockPointer page);
  void drop_subtree(const Subtree& subtree);
  Task<> reclaim_page(Subtree subtree);

  Device& device_;
  PageCache& cache_;
  SegmentTable& table_;
  SegmentWriter& writer_;
  Cleaner& cleaner_;
  VolumeId volume_{};
  const Delta* delta_ = nullptr;
  std::vector<Subtree> dropped_subtrees_;
  uint64_t work_count_ = 0;
};

}  // namespace buddy::storage
