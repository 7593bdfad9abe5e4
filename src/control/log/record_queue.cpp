#include "control/log/record_queue.h"

#include "control/log/durable_log.h"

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
  QueuedRecord& queued = get_record_with_space(entry.ByteSizeLong() + kEntryOverheadBytes);
  *queued.record.add_entries() = std::move(entry);
  return next_index_ + records_.size() - 1;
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
