#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include <absl/container/btree_map.h>

#include "control/control_log.pb.h"
#include "control/log/durable_log.h"
#include "control/state/cluster_state.h"

namespace buddy {

// Leaves space for a record's other fields. A larger entry is stored as several.
inline constexpr size_t kMaxWholeEntryBytes = kMaxLogRecordBytes - kKiB;

// The leader's changes that are not yet durable, packed in order into as few records as possible.
// Its producers bound it: each volume and disk has only a few entries in flight.
class RecordQueue {
 public:
  struct QueuedRecord {
    proto::LogRecord record;
    size_t size_bytes = 0;
    absl::btree_map<uint32_t, uint64_t> positions;
    std::vector<std::function<void()>> callbacks;
  };

  // `on_added` runs whenever a record is begun.
  explicit RecordQueue(std::function<void()> on_added) : on_added_(std::move(on_added)) {}

  // Discards everything. The next record will get `next_index` in the log.
  void reset(uint64_t next_index);

  // Both return the log index of the record that completes the change. An entry may have any size,
  // and loses its unknown fields.
  uint64_t add_entry(proto::LogEntry entry);
  uint64_t add_commit(VolumeId volume, Epoch epoch, const Disk& primary, const Disk& buddy,
                      Sequence start_sequence);
  // Records a durable store position, no later than the next change that is added.
  void add_position(const Disk& disk, uint64_t position);
  // Runs `callback` once every change added so far has been applied, unless the term ends first.
  void call_when_applied(std::function<void()> callback);
  // Runs `callback` once the next record is applied, but causes none.
  void call_after_next_append(std::function<void()> callback) {
    next_append_callbacks_.push_back(std::move(callback));
  }

  size_t get_record_count() const { return records_.size(); }
  // Returns an empty record if there is none.
  QueuedRecord take_record();

 private:
  void add_whole_entry(proto::LogEntry entry, size_t size_bytes);
  void add_key_slices(proto::LogEntry entry);
  void add_fragments(const proto::LogEntry& entry);
  QueuedRecord& get_record_with_space(size_t size_bytes);

  std::function<void()> on_added_;
  std::deque<QueuedRecord> records_;
  std::vector<std::function<void()>> next_append_callbacks_;
  uint64_t next_index_ = 0;
};

}  // namespace buddy
