#pragma once

#include <map>
#include <optional>

#include <boost/container/small_vector.hpp>

#include "attachment/former_attachment.h"
#include "common/indexed_map.h"
#include "storage/delta.h"
#include "storage/sorted_run.h"

namespace buddy::storage {

struct Copy {
  CopyState state;
  // The locations of the tail's data blocks, in order.
  std::deque<BlockPointer> tail_blocks;
  // The index has three layers, from the earliest: the runs on disk, the changes that the running
  // checkpoint merges into them, and the changes since that checkpoint began.
  std::shared_ptr<const Shards> shards = std::make_shared<const Shards>(1);
  Delta frozen;
  Delta active;
  // The snapshots when the latest checkpoint began, and those that only the one before it had.
  std::vector<Sequence> frozen_snapshots;
  std::vector<Sequence> removed_snapshots;
  // Sums over the runs.
  uint64_t data_block_count = 0;
  uint64_t snapshot_block_count = 0;
  uint64_t tombstone_block_count = 0;  // The index blocks that tombstones occupy.
  // This copy's part of CopyTable::get_used_bytes.
  uint64_t used_bytes = 0;
};

// An operation with its data blocks in memory.
struct Change {
  Operation operation;
  Buffer data;
};

using Changes = boost::container::small_vector<Change, 2>;

Change make_change(OperationCode code, VolumeId volume, uint64_t first = 0, uint64_t second = 0,
                   uint64_t third = 0);
Change describe_extent(VolumeId volume, Extent extent);
Change describe_truncation(VolumeId volume, Truncation truncation);

void describe_entry(VolumeId volume, LogEntry entry, Changes& changes);
// These append the changes that replace the named part of the state.
void describe_tail(VolumeId volume, Sequence watermark, const AttachmentState& attachment,
                   const std::deque<LogEntry>& tail, Changes& changes);
void describe_fill(VolumeId volume, Epoch fill_number, const FillProgress& progress,
                   Changes& changes);
void describe_snapshots(VolumeId volume, const std::vector<Sequence>& snapshots, Changes& changes);
void describe_copy_record(VolumeId volume, std::string_view record, Changes& changes);
void describe_owner_record(std::string_view record, Changes& changes);

// The state that operations build. Mutations, log replay and manifests all go through
// apply_operation, so that they cannot diverge.
class CopyTable {
 public:
  // `blocks` locate the operation's data. `data` is empty during recovery. Returns false if the
  // operation does not fit the state.
  [[nodiscard]] bool apply_operation(const Operation& operation,
                                     std::span<const BlockPointer> blocks, Buffer data);
  // Applies the tail through `watermark` or its end.
  void advance_watermark(Copy& copy, Sequence watermark);

  // Makes the active deltas the frozen ones, and describes all other state in `manifest`.
  void freeze_state(Manifest& manifest);

  // Replaces the shards of the named copies, which now include the frozen deltas.
  void install_indexes(std::map<VolumeId, Shards> indexes);
  // Call it after the operations of a manifest, which are not changes to its index.
  void finish_restoring();
  // Erases all but the latest released copies, and raises the release floor to their numbers. No
  // checkpoint may be visiting the copies.
  void erase_old_releases();

  // The volumes whose copy exists, ascending.
  std::vector<VolumeId> list_volumes() const;
  // See Store::find_next_copy.
  std::optional<VolumeId> find_next_volume(VolumeId first) const;
  uint64_t get_copy_count() const { return copy_count_; }
  // The stored bytes and the tails of all copies.
  uint64_t get_used_bytes() const { return used_bytes_; }
  // See Store::find_copy.
  const CopyState* find_state(VolumeId volume) const;
  Copy* find_copy(VolumeId volume) { return copies_.find(volume); }
  const Copy* find_copy(VolumeId volume) const { return copies_.find(volume); }
  IndexedMap<VolumeId, Copy>& get_copies() { return copies_; }
  const IndexedMap<VolumeId, Copy>& get_copies() const { return copies_; }
  const std::string& get_owner_record() const { return owner_record_; }

  // Since freeze_state: the index entries changed, and an upper bound of the data blocks deleted.
  uint64_t get_change_count() const { return change_count_; }
  uint64_t get_deleted_blocks() const { return deleted_blocks_; }
  uint64_t count_index_pages() const;
  uint64_t count_shards() const;
  // An upper bound of the blocks that count as live although a later run has replaced them.
  uint64_t count_unmerged_blocks() const;

 private:
  // Before format 5, consecutive operations describe a FormerAttachment. The next other operation,
  // or the end of the group, converts it.
  struct Conversion {
    AttachmentState* target = nullptr;
    FormerAttachment former;
  };

  FormerAttachment& get_former_attachment(CopyState& state);
  void finish_conversion();
  bool append_entry(Copy& copy, const Operation& operation, std::span<const BlockPointer> blocks,
                    Buffer data);
  static bool damage_tail_block(Copy& copy, uint64_t block);
  void put_zeros(Copy& copy, uint64_t first_block, uint64_t block_count, Sequence version);
  void put_block(Copy& copy, uint64_t block, BlockEntry entry);
  void release_copy(Copy& copy, Epoch number);
  void update_stored_bytes(Copy& copy);
  bool apply_to_copy(Copy& copy, const Operation& operation, std::span<const BlockPointer> blocks,
                     Buffer data);

  IndexedMap<VolumeId, Copy> copies_;
  uint64_t copy_count_ = 0;  // Those that exist.
  uint64_t used_bytes_ = 0;
  // Stands for the erased copies.
  CopyState release_floor_;
  std::optional<Conversion> conversion_;
  std::string owner_record_;
  uint64_t change_count_ = 0;
  uint64_t deleted_blocks_ = 0;
};

}  // namespace buddy::storage
