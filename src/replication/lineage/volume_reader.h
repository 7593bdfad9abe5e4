#pragma once

#include <memory>

#include "client/snapshot_client.h"
#include "replication/block_range.h"
#include "replication/role/block_reader.h"

namespace buddy {

// Reads a volume's content as of a snapshot or kMaxSequence. For a clone, the blocks that have no
// version yet come from its parent. A callback's status is as for BlockReader, and
// destroying the reader cancels the callbacks.
class VolumeReader {
 public:
  using DataCallback = std::function<void(ReplyStatus, Buffer)>;
  // The runs describe a non-empty prefix of the range.
  using RunCallback = std::function<void(ReplyStatus, std::vector<AllocationRun>)>;

  VolumeReader(ReplicaHost& host, VolumeId volume, const VolumeView& view);

  template <typename Callback>
  void read_blocks(BlockRange range, Sequence as_of, Callback callback) {
    if (is_within_parent(range)) return read_clone(range, as_of, std::move(callback));
    local_.read_blocks(range.first_block, range.block_count, std::move(callback), as_of);
  }

  // A run that is not zero may still read as zeros.
  void get_allocation(BlockRange range, Sequence as_of, RunCallback callback);
  // A run is zero if it has not been written after `since`, through `as_of`.
  void get_changes(BlockRange range, Sequence since, Sequence as_of, RunCallback callback);
  // Tells whether any block from `first_block` on has been written after `since`.
  void find_change(Sequence since, uint64_t first_block, std::function<void(bool)> callback);

  ReadQueue& get_queue() { return local_.get_queue(); }
  uint64_t get_size_bytes() const { return view_.size_bytes; }
  // Call it when the view has changed.
  void update_parent();

 private:
  bool is_within_parent(BlockRange range) const { return range.first_block < parent_block_count_; }
  // Like get_changes, but `runs` is extended until it describes the whole range.
  void get_all_changes(BlockRange range, Sequence since, Sequence as_of,
                       std::vector<AllocationRun> runs, RunCallback callback);
  void read_clone(BlockRange range, Sequence as_of, DataCallback callback);
  // Takes the blocks without a version above `since` from the parent.
  void read_with_parent(BlockRange range, Sequence since, Sequence as_of, DataCallback callback);
  // `runs` describe all of `range`. Reads the zero runs from the parent, and the others locally.
  void read_runs(BlockRange range, const std::vector<AllocationRun>& runs, Sequence as_of,
                 DataCallback callback);
  // `changes` are zero where the clone has no version, and `runs` where it has no data.
  void add_parent_allocation(uint64_t first_block, std::vector<AllocationRun> changes,
                             std::vector<AllocationRun> runs, const RunCallback& callback);

  ReplicaHost& host_;
  const VolumeView& view_;
  BlockReader local_;
  // Kept after the clone has become independent, because reads may be in flight.
  std::shared_ptr<OpenSnapshot> parent_;
  uint64_t parent_block_count_ = 0;
};

}  // namespace buddy
