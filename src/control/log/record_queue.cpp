#include "control/log/record_queue.h"

namespace buddy {
namespace {

constexpr size_t kTargetRecordBytes = kMaxLogRecordBytes * 3 / 4;
// Upper bounds of the encoded sizes.
constexpr size_t kEntryOverheadBytes = 4;
constexpr size_t kPositionBytes = 15;
constexpr size_t kCommitBatchOverheadBytes = 32;

size_t get_varint_size(uint64_t value) {
  return google::protobuf::io::CodedOutputStream::VarintSize64(value);
}

}  // namespace

void RecordQueue::reset(uint64_t next_index) {
  records_.clear();
  next_append_callbacks_.clear();
  next_index_ = next_index;
}

uint64_t RecordQueue::add_entry(proto::LogEntry entry) {
  entry.DiscardUnknownFields();
  const size_t size_bytes = entry.ByteSizeLong();
  if (size_bytes <= kMaxWholeEntryBytes) {
    add_whole_entry(std::move(entry), size_bytes);
  } else if (entry.merge_keys().keys_size() > 1) {
    add_key_slices(std::move(entry));
  } else {
    add_fragments(entry);
  }
  return next_index_ + records_.size() - 1;
}

void RecordQueue::add_whole_entry(proto::LogEntry entry, size_t size_bytes) {
  *get_record_with_space(size_bytes + kEntryOverheadBytes).record.add_entries() = std::move(entry);
}

// Keys merge one by one, so they need no fragments, which version 7 lacks.
void RecordQueue::add_key_slices(proto::LogEntry entry) {
  google::protobuf::RepeatedPtrField<proto::KeyRecord> keys;
  keys.Swap(entry.mutable_merge_keys()->mutable_keys());
  for (proto::KeyRecord& key : keys) {
    proto::LogEntry slice;
    *slice.mutable_merge_keys()->add_keys() = std::move(key);
    add_entry(std::move(slice));
  }
  add_entry(std::move(entry));
}

// Every fragment but the last fills a record, so the queue's last record never ends within an
// entry.
void RecordQueue::add_fragments(const proto::LogEntry& entry) {
  const std::string bytes = entry.SerializeAsString();
  for (size_t offset_bytes = 0; offset_bytes < bytes.size(); offset_bytes += kTargetRecordBytes) {
    proto::LogEntry part;
    proto::EntryFragment& fragment = *part.mutable_add_fragment();
    fragment.set_offset_bytes(offset_bytes);
    fragment.set_total_bytes(bytes.size());
    fragment.set_data(bytes.substr(offset_bytes, kTargetRecordBytes));
    const size_t size_bytes = part.ByteSizeLong();
    add_whole_entry(std::move(part), size_bytes);
  }
}

uint64_t RecordQueue::add_commit(VolumeId volume, Epoch epoch, const Disk& primary,
                                 const Disk& buddy, Sequence start_sequence) {
  const uint64_t counter = to_integer(epoch) - to_integer(make_epoch(get_term(epoch), 0));
  QueuedRecord& queued =
      get_record_with_space(get_varint_size(get_volume_number(volume)) + get_varint_size(counter) +
                            get_varint_size(primary.index) + get_varint_size(buddy.index) +
                            get_varint_size(start_sequence));
  auto& entries = *queued.record.mutable_entries();
  if (entries.empty() || !entries.rbegin()->has_commit()) {
    entries.Add();
    queued.size_bytes += kCommitBatchOverheadBytes;
  }
  proto::CommitBatch& batch = *entries.rbegin()->mutable_commit();
  batch.add_volumes(get_volume_number(volume));
  batch.add_epoch_counters(counter);
  batch.add_primaries(primary.index);
  batch.add_buddies(buddy.index);
  batch.add_start_sequences(start_sequence);
  return next_index_ + records_.size() - 1;
}

void RecordQueue::add_position(const Disk& disk, uint64_t position) {
  if (position <= disk.position) return;
  QueuedRecord& queued = get_record_with_space(0);
  const auto [entry, is_new] = queued.positions.try_emplace(disk.index, position);
  entry->second = std::max(entry->second, position);
  if (is_new) queued.size_bytes += kPositionBytes;
}

void RecordQueue::call_when_applied(std::function<void()> callback) {
  get_record_with_space(0).callbacks.push_back(std::move(callback));
}

RecordQueue::QueuedRecord RecordQueue::take_record() {
  ++next_index_;
  if (records_.empty()) return {.callbacks = std::exchange(next_append_callbacks_, {})};
  QueuedRecord queued = std::move(records_.front());
  records_.pop_front();
  std::ranges::move(std::exchange(next_append_callbacks_, {}),
                    std::back_inserter(queued.callbacks));
  for (const auto& [disk_index, position] : queued.positions) {
    queued.record.add_position_disks(disk_index);
    queued.record.add_positions(position);
  }
  return queued;
}

RecordQueue::QueuedRecord& RecordQueue::get_record_with_space(size_t size_bytes) {
  if (records_.empty() || records_.back().size_bytes + size_bytes > kTargetRecordBytes) {
    records_.emplace_back();
    on_added_();
  }
  records_.back().size_bytes += size_bytes;
  return records_.back();
}

}  // namespace buddy
