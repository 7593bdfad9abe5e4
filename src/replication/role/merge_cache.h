#pragma once

#include <functional>
#include <map>

#include "replication/lineage/volume_reader.h"

namespace buddy {

// The log holds whole blocks, so a partial write is merged with the block's newest content,
// uncommitted entries included. This keeps that content current for the blocks that queued partial
// writes touch, which lets their reads run concurrently.
class MergeCache {
 public:
  // `on_loaded` runs whenever a read finishes.
  MergeCache(VolumeReader& reader, const CopyState& copy, std::function<void()> on_loaded)
      : reader_(reader), copy_(copy), on_loaded_(std::move(on_loaded)) {}

  // Every write is acquired when it is queued, and released when it leaves the queue.
  void acquire(const ClientRequest& write);
  void release(const ClientRequest& write);

  // Null while a read is in flight. Otherwise kOk, or why a block could not be read.
  std::optional<ReplyStatus> get_status(const ClientRequest& write) const;
  // Returns `data` extended to whole blocks. Requires the status kOk.
  Buffer merge(const ClientRequest& write, Buffer data) const;

  // Call for every entry that is appended.
  void apply_entry(const LogEntry& entry);

 private:
  struct Base {
    size_t user_count = 0;
    uint64_t read_number = 0;  // Tells this base's read from that of an erased one.
    std::optional<ReplyStatus> status;
    Buffer content;
  };

  static void set_content(Base& base, uint64_t block, const LogEntry& entry);
  // Whether `block` is lost, and `write` covers all of it that lies within the volume.
  bool replaces_lost_block(const ClientRequest& write, uint64_t block) const;
  void load_base(uint64_t block, Base& base);

  VolumeReader& reader_;
  const CopyState& copy_;
  std::function<void()> on_loaded_;
  std::map<uint64_t, Base> bases_;
  uint64_t read_count_ = 0;
};

}  // namespace buddy
