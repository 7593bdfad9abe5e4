#pragma once

#include <deque>

#include "common/check.h"
#include "replication/replica_host.h"

namespace buddy {

// A member's own log during one epoch: appends entries and tracks which of them are durable.
// Entries that exist at construction count as durable, so the owner must not report progress before
// they are.
class LocalLog {
 public:
  LocalLog(ReplicaHost& host, VolumeId volume)
      : host_(host),
        store_(host.get_store()),
        volume_(volume),
        copy_(*store_.find_copy(volume)),
        durable_sequence_(copy_.get_last_sequence()) {}

  const CopyState& get_copy() const { return copy_; }
  Sequence get_durable_sequence() const { return durable_sequence_; }

  // If the store cannot take the data now, returns false and arranges a notification.
  bool check_writable(uint64_t data_bytes) {
    if (data_bytes == 0 || store_.can_write(data_bytes)) return true;
    host_.notify_when_writable(volume_);
    return false;
  }

  void append(LogEntry entry) {
    CHECK_EQ(entry.sequence, durable_sequence_ + unsynced_positions_.size() + 1);
    store_.append_entry(volume_, std::move(entry));
    unsynced_positions_.push_back(store_.get_position());
    host_.notify_when_durable(volume_);
  }

  // Returns whether get_durable_sequence() advanced.
  bool update_durable_sequence() {
    const Sequence previous = durable_sequence_;
    const StorePosition durable_position = store_.get_durable_position();
    while (!unsynced_positions_.empty() && unsynced_positions_.front() <= durable_position) {
      unsynced_positions_.pop_front();
      ++durable_sequence_;
    }
    return durable_sequence_ != previous;
  }

  // Commits through `sequence`, but never beyond what is durable here.
  void commit_through(Sequence sequence) {
    const Sequence watermark = std::min(sequence, durable_sequence_);
    if (watermark > copy_.watermark) store_.advance_watermark(volume_, watermark);
  }

 private:
  ReplicaHost& host_;
  Store& store_;
  const VolumeId volume_;
  const CopyState& copy_;
  Sequence durable_sequence_;
  // One per entry above durable_sequence_.
  std::deque<StorePosition> unsynced_positions_;
};

}  // namespace buddy
