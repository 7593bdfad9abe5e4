#pragma once

#include <deque>

#include "common/check.h"
#include "replication/disk_scheduler.h"
#include "replication/repair/damage_tracker.h"
#include "replication/replica_host.h"
#include "replication/role/repeated_writes.h"

namespace buddy {

// A member's own log during one epoch: appends entries and tracks which of them are durable.
// Entries that exist at construction count as durable, so the owner must not report progress before
// they are.
class LocalLog {
 public:
  // `on_writable` runs when a refused entry is worth repeating.
  LocalLog(ReplicaHost& host, VolumeId volume, std::function<void()> on_writable)
      : host_(host),
        store_(host.get_store()),
        volume_(volume),
        copy_(*store_.find_copy(volume)),
        durable_sequence_(copy_.get_last_sequence()),
        flow_(host.get_disk_scheduler(), volume, DiskScheduler::Direction::kWrite,
              std::move(on_writable)) {}

  const CopyState& get_copy() const { return copy_; }
  Sequence get_durable_sequence() const { return durable_sequence_; }

  // Whether it is this volume's turn, and the store can take such an entry.
  bool check_writable(EntryKind kind, uint64_t block_count) {
    if (!changes_blocks(kind)) return true;
    if (!flow_.check_turn(get_scheduled_bytes(kind, block_count))) return false;
    const uint64_t data_bytes = kind == EntryKind::kWrite ? block_count * kBlockBytes : 0;
    if (store_.can_write(data_bytes)) return true;
    flow_.wait_for_store(data_bytes);
    return false;
  }

  void append(LogEntry entry) {
    CHECK_EQ(entry.sequence, durable_sequence_ + unsynced_entries_.size() + 1);
    DiskScheduler::Permit permit =
        flow_.start_operation(get_scheduled_bytes(entry.kind, entry.block_count));
    if (entry.kind == EntryKind::kDamaged)
      host_.get_damage_tracker().record_damage(volume_, list_damaged_blocks(entry));
    // The primary's store may have got its format first.
    std::vector<WriteRecord>& records = entry.attachment.write_records;
    if (!records.empty() && !can_store_write_records(store_)) records.clear();
    const uint64_t data_bytes = entry.data.size();
    store_.append_entry(volume_, std::move(entry));
    if (data_bytes > 0) host_.record_stored_write(volume_, data_bytes);
    unsynced_entries_.push_back({store_.get_position(), std::move(permit)});
    host_.notify_when_durable(volume_);
  }

  // Returns whether get_durable_sequence() advanced.
  bool update_durable_sequence() {
    const Sequence previous = durable_sequence_;
    const StorePosition durable_position = store_.get_durable_position();
    while (!unsynced_entries_.empty() && unsynced_entries_.front().position <= durable_position) {
      unsynced_entries_.front().permit.record_completion();
      unsynced_entries_.pop_front();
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
  struct UnsyncedEntry {
    StorePosition position = 0;
    DiskScheduler::Permit permit;
  };

  static uint64_t get_scheduled_bytes(EntryKind kind, uint64_t block_count) {
    return kind == EntryKind::kWrite ? block_count * kBlockBytes
                                     : DiskScheduler::estimate_index_bytes(block_count);
  }

  ReplicaHost& host_;
  Store& store_;
  const VolumeId volume_;
  const CopyState& copy_;
  Sequence durable_sequence_;
  DiskScheduler::Flow flow_;
  // Those above durable_sequence_.
  std::deque<UnsyncedEntry> unsynced_entries_;
};

}  // namespace buddy
