#pragma once

// Converts log entries and extents to and from frames. The decoders validate everything that the
// store requires of its arguments.

#include <deque>
#include <optional>
#include <vector>

#include "replication/lineage/snapshot_list.h"
#include "rpc/fill_messages.h"
#include "rpc/peer_messages.h"
#include "storage/store.h"

namespace buddy {

EntryHeader encode_entry_header(const LogEntry& entry);
Buffer encode_entry_payload(const LogEntry& entry);
std::optional<LogEntry> decode_entry(const EntryHeader& header, Buffer data);
// Returns false unless `entry` is a write, a zeroing or an attach without a record.
[[nodiscard]] bool attach_write_record(LogEntry& entry, const WriteRecord& record);

// It omits the write records.
Buffer encode_tail(const std::deque<LogEntry>& tail);
// The entries must be consecutive from start_sequence + 1, and within the tail limits. Ascending
// snapshot entries with lower sequences may precede them.
std::optional<std::vector<LogEntry>> decode_tail(const Buffer& payload, Sequence start_sequence);

struct PreparePayload {
  AttachmentState attachment;
  std::vector<LogEntry> tail;
};

// For Prepare::write_record_count.
uint64_t count_write_records(const AttachmentState& attachment, const std::deque<LogEntry>& tail);
Buffer encode_prepare_payload(const AttachmentState& attachment, const std::deque<LogEntry>& tail);
std::optional<PreparePayload> decode_prepare_payload(const Buffer& payload, Sequence start_sequence,
                                                     uint64_t write_record_count = 0);

struct FillPayload {
  SequenceRanges ranges;
  std::vector<Extent> extents;
  SnapshotList snapshots;
};

Buffer encode_fill_payload(const SequenceRanges& ranges, const std::vector<Extent>& extents,
                           const SnapshotList& snapshots = {});
std::optional<FillPayload> decode_fill_payload(const Buffer& payload, uint64_t range_count);

uint64_t count_data_bytes(const auto& entries_or_extents) {
  uint64_t size_bytes = 0;
  for (const auto& element : entries_or_extents) size_bytes += element.data.size();
  return size_bytes;
}

}  // namespace buddy
