#include "replication/wire_codec.h"

#include <algorithm>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "attachment/attachment_table.h"

namespace buddy {
namespace {

// An ExtentHeader of this kind lists the snapshot `version`, and has known_through as first_block.
constexpr uint64_t kSnapshotExtentKind = 16;

bool is_valid_block_range(uint64_t first_block, uint64_t block_count, uint64_t max_block_count) {
  return block_count > 0 && block_count <= max_block_count &&
         first_block <= kMaxVolumeBlocks - block_count;
}

// Takes block_count blocks from the front of `remainder`, which is a suffix of `payload`.
std::optional<Buffer> consume_blocks(const Buffer& payload, ByteSpan& remainder,
                                     uint64_t block_count) {
  if (block_count > remainder.size() / kBlockBytes) return std::nullopt;
  if (block_count == 0) return Buffer();
  Buffer data = payload.slice(payload.size() - remainder.size(), block_count * kBlockBytes);
  remainder = remainder.subspan(data.size());
  return data;
}

Buffer encode_attachment(const AttachmentState& attachment) {
  const ByteSpan table = std::as_bytes(std::span(attachment.table));
  const AttachmentHeader header{attachment.reservation, attachment.rollback_outcome,
                                attachment.rollback_snapshot, table.size()};
  Buffer payload = Buffer::allocate(sizeof(header) + table.size());
  copy_bytes(table, copy_bytes(encode_struct(header), payload.data()));
  return payload;
}

std::optional<AttachmentState> consume_attachment(ByteSpan& remainder) {
  AttachmentHeader header;
  if (!consume_struct(remainder, header) || header.table_bytes > remainder.size())
    return std::nullopt;
  std::string table(reinterpret_cast<const char*>(remainder.data()), header.table_bytes);
  remainder = remainder.subspan(table.size());
  if (!decode_table(table)) return std::nullopt;
  return AttachmentState{std::move(table), header.reservation, header.rollback_outcome,
                         header.rollback_snapshot};
}

// The tail lies between `prefix` and `suffix`.
Buffer encode_entries(ByteSpan prefix, const std::deque<LogEntry>& tail, ByteSpan suffix) {
  size_t size_bytes =
      prefix.size() + suffix.size() + tail.size() * sizeof(EntryHeader) + count_data_bytes(tail);
  for (const LogEntry& entry : tail) {
    if (entry.kind != EntryKind::kAttach) continue;
    size_bytes += sizeof(AttachmentHeader) + entry.attachment.table.size();
  }
  Buffer payload = Buffer::allocate(size_bytes);
  std::byte* cursor = copy_bytes(prefix, payload.data());
  for (const LogEntry& entry : tail) {
    cursor = copy_bytes(encode_struct(encode_entry_header(entry)), cursor);
    cursor = copy_bytes(encode_entry_payload(entry).span(), cursor);
  }
  copy_bytes(suffix, cursor);
  return payload;
}

std::optional<Buffer> consume_entry_payload(const EntryHeader& header, const Buffer& payload,
                                            ByteSpan& remainder) {
  if (header.kind != to_integer(EntryKind::kAttach)) {
    const bool has_data = header.kind == to_integer(EntryKind::kWrite);
    return consume_blocks(payload, remainder, has_data ? header.block_count : 0);
  }
  const std::optional<AttachmentState> attachment = consume_attachment(remainder);
  return attachment ? std::optional(encode_attachment(*attachment)) : std::nullopt;
}

}  // namespace

EntryHeader encode_entry_header(const LogEntry& entry) {
  return {entry.sequence, to_integer(entry.kind), entry.first_block, entry.block_count};
}

Buffer encode_entry_payload(const LogEntry& entry) {
  return entry.kind == EntryKind::kAttach ? encode_attachment(entry.attachment) : entry.data;
}

std::optional<LogEntry> decode_entry(const EntryHeader& header, Buffer data) {
  if (header.kind == to_integer(EntryKind::kAttach)) {
    ByteSpan bytes = data.span();
    std::optional<AttachmentState> attachment = consume_attachment(bytes);
    if (!attachment || !bytes.empty()) return std::nullopt;
    return LogEntry{.sequence = header.sequence,
                    .kind = EntryKind::kAttach,
                    .attachment = std::move(*attachment)};
  }
  if (header.kind == to_integer(EntryKind::kSnapshot)) {
    if (header.first_block != 0 || header.block_count != 0 || !data.empty()) return std::nullopt;
    return LogEntry{.sequence = header.sequence, .kind = EntryKind::kSnapshot};
  }
  const bool is_write = header.kind == to_integer(EntryKind::kWrite);
  const bool is_zero = header.kind == to_integer(EntryKind::kZero);
  const uint64_t block_count = header.block_count;
  if ((!is_write && !is_zero && header.kind != to_integer(EntryKind::kDamaged)) ||
      !is_valid_block_range(header.first_block, block_count,
                            is_zero ? kMaxVolumeBlocks : kMaxEntryBlocks) ||
      data.size() != (is_write ? block_count * kBlockBytes : 0)) {
    return std::nullopt;
  }
  return LogEntry{.sequence = header.sequence,
                  .kind = static_cast<EntryKind>(header.kind),
                  .first_block = header.first_block,
                  .block_count = block_count,
                  .data = std::move(data)};
}

bool attach_write_record(LogEntry& entry, const WriteRecord& record) {
  entry.attachment.write_records.push_back(record);
  return entry.kind != EntryKind::kSnapshot && entry.kind != EntryKind::kDamaged &&
         entry.attachment.write_records.size() == 1;
}

Buffer encode_tail(const std::deque<LogEntry>& tail) {
  return encode_entries({}, tail, {});
}

std::optional<std::vector<LogEntry>> decode_tail(const Buffer& payload, Sequence start_sequence) {
  if (start_sequence >= kMaxSequence - kMaxTailEntries) return std::nullopt;
  std::vector<LogEntry> tail;
  ByteSpan remainder = payload.span();
  Sequence previous = 0;
  while (!remainder.empty()) {
    EntryHeader header;
    if (!consume_struct(remainder, header)) return std::nullopt;
    const bool is_valid =
        header.sequence > start_sequence
            ? header.sequence == std::max(previous, start_sequence) + 1 &&
                  header.sequence <= start_sequence + kMaxTailEntries
            : header.kind == to_integer(EntryKind::kSnapshot) && header.sequence > previous &&
                  header.sequence <= kMaxStoredSequence && tail.size() < kMaxSnapshots;
    if (!is_valid) return std::nullopt;
    previous = header.sequence;
    auto data = consume_entry_payload(header, payload, remainder);
    auto entry = data ? decode_entry(header, std::move(*data)) : std::nullopt;
    if (!entry) return std::nullopt;
    tail.push_back(std::move(*entry));
  }
  if (count_data_bytes(tail) > kMaxTailBytes) return std::nullopt;
  return tail;
}

uint64_t count_write_records(const AttachmentState& attachment, const std::deque<LogEntry>& tail) {
  uint64_t record_count = attachment.write_records.size();
  for (const LogEntry& entry : tail) record_count += entry.attachment.write_records.size();
  return record_count;
}

Buffer encode_prepare_payload(const AttachmentState& attachment, const std::deque<LogEntry>& tail) {
  std::vector<SequencedRecord> records;
  records.reserve(count_write_records(attachment, tail));
  for (const WriteRecord& record : attachment.write_records) records.push_back({0, record});
  for (const LogEntry& entry : tail) {
    for (const WriteRecord& record : entry.attachment.write_records)
      records.push_back({entry.sequence, record});
  }
  return encode_entries(encode_attachment(attachment).span(), tail,
                        std::as_bytes(std::span(records)));
}

std::optional<PreparePayload> decode_prepare_payload(const Buffer& payload, Sequence start_sequence,
                                                     uint64_t write_record_count) {
  ByteSpan remainder = payload.span();
  std::optional<AttachmentState> attachment = consume_attachment(remainder);
  if (!attachment || write_record_count > remainder.size() / sizeof(SequencedRecord))
    return std::nullopt;
  ByteSpan records = remainder.last(write_record_count * sizeof(SequencedRecord));
  auto tail = decode_tail(
      payload.slice(payload.size() - remainder.size(), remainder.size() - records.size()),
      start_sequence);
  if (!tail) return std::nullopt;
  for (SequencedRecord next; consume_struct(records, next);) {
    if (next.sequence == 0) {
      attachment->write_records.push_back(next.record);
      continue;
    }
    const auto entry = std::ranges::lower_bound(*tail, next.sequence, {}, &LogEntry::sequence);
    if (entry == tail->end() || entry->sequence != next.sequence ||
        !attach_write_record(*entry, next.record)) {
      return std::nullopt;
    }
  }
  return PreparePayload{std::move(*attachment), std::move(*tail)};
}

Buffer encode_fill_payload(const SequenceRanges& ranges, const std::vector<Extent>& extents,
                           const SnapshotList& snapshots) {
  const ByteSpan range_bytes = std::as_bytes(ranges.get_ranges());
  Buffer payload = Buffer::allocate(
      range_bytes.size() + (snapshots.sequences.size() + extents.size()) * sizeof(ExtentHeader) +
      count_data_bytes(extents));
  std::byte* cursor = copy_bytes(range_bytes, payload.data());
  for (const Sequence snapshot : snapshots.sequences) {
    cursor = copy_bytes(
        encode_struct(ExtentHeader{snapshots.known_through, 0, snapshot, kSnapshotExtentKind}),
        cursor);
  }
  for (const Extent& extent : extents) {
    const ExtentHeader header{extent.first_block, extent.block_count, extent.version,
                              to_integer(extent.kind)};
    cursor = copy_bytes(encode_struct(header), cursor);
    cursor = copy_bytes(extent.data.span(), cursor);
  }
  return payload;
}

std::optional<FillPayload> decode_fill_payload(const Buffer& payload, uint64_t range_count) {
  if (range_count > kMaxFillRanges) return std::nullopt;
  FillPayload decoded;
  ByteSpan remainder = payload.span();
  for (uint64_t index = 0; index < range_count; ++index) {
    SequenceRange range;
    if (!consume_struct(remainder, range)) return std::nullopt;
    decoded.ranges.add(range);
  }
  uint64_t minimum_block = 0;
  absl::flat_hash_map<Sequence, uint64_t> end_blocks;
  while (!remainder.empty()) {
    ExtentHeader header;
    if (!consume_struct(remainder, header)) return std::nullopt;
    if (header.kind == kSnapshotExtentKind) {
      std::vector<Sequence>& listed = decoded.snapshots.sequences;
      if (header.version <= (listed.empty() ? 0 : listed.back()) ||
          header.version > kMaxStoredSequence) {
        return std::nullopt;
      }
      listed.push_back(header.version);
      decoded.snapshots.known_through = header.first_block;
      continue;
    }
    if (header.kind < to_integer(ExtentKind::kData) ||
        header.kind > to_integer(ExtentKind::kDamaged)) {
      return std::nullopt;
    }
    const auto kind = static_cast<ExtentKind>(header.kind);
    auto data =
        consume_blocks(payload, remainder, kind == ExtentKind::kData ? header.block_count : 0);
    if (!data || !decoded.ranges.contains(header.version) || header.first_block < minimum_block ||
        !is_valid_block_range(header.first_block, header.block_count,
                              kind == ExtentKind::kZero ? kMaxVolumeBlocks : kMaxEntryBlocks)) {
      return std::nullopt;
    }
    // Snapshots keep several versions of a block, so only extents of one version are disjoint.
    const uint64_t end_block = header.first_block + header.block_count;
    if (header.first_block < std::exchange(end_blocks[header.version], end_block)) {
      return std::nullopt;
    }
    minimum_block = header.first_block;
    decoded.extents.push_back(
        {kind, header.first_block, header.block_count, header.version, std::move(*data)});
  }
  return decoded;
}

}  // namespace buddy
