#include "attachment/write_history.h"

#include <algorithm>

namespace buddy {
namespace {

bool is_same_write(const WriteRecord& left, const WriteRecord& right) {
  return left.identity.stream == right.identity.stream &&
         left.identity.number == right.identity.number;
}

bool contains_range(const WriteRecord& outer, const WriteRecord& inner) {
  return outer.offset_bytes <= inner.offset_bytes && inner.get_end_bytes() <= outer.get_end_bytes();
}

// Extends `added` by `earlier` if both are adjacent parts of one write.
bool try_join_parts(WriteRecord& added, const WriteRecord& earlier) {
  if (!is_same_write(added, earlier) || earlier.is_overwritten != 0 ||
      (earlier.get_end_bytes() != added.offset_bytes &&
       added.get_end_bytes() != earlier.offset_bytes)) {
    return false;
  }
  added.offset_bytes = std::min(added.offset_bytes, earlier.offset_bytes);
  added.length_bytes += earlier.length_bytes;
  return true;
}

void add_record(std::vector<WriteRecord>& records, WriteRecord added) {
  const WriteRecord part = added;
  size_t later_count = 0;
  auto kept = records.rbegin();
  for (auto record = records.rbegin(); record != records.rend(); ++record) {
    if (record->writer == added.writer) {
      if (try_join_parts(added, *record) || is_delivered(*record, added)) continue;
      const WriteIdentity& identity = record->identity;
      if (identity.slot == added.identity.slot && !is_same_write(*record, added))
        record->is_finished = 1;
      const bool needs_digest =
          identity.digest != 0 && later_count < kDigestRecordCount &&
          (identity.digest != added.identity.digest || !contains_range(part, *record));
      const bool is_outdated = identity.digest != 0 && record->generation != added.generation;
      if ((record->is_finished != 0 || is_outdated) && !needs_digest) continue;
      ++later_count;
    } else if (overlaps_range(*record, part.offset_bytes, part.get_end_bytes())) {
      record->is_overwritten = 1;
    }
    if (kept != record) *kept = *record;
    ++kept;
  }
  records.erase(records.begin(), kept.base());
  if (later_count < kMaxRecordsPerWriter) records.push_back(added);
}

const proto::Attachment* find_writer(const proto::AttachmentTable& table, uint64_t writer) {
  const auto found = std::ranges::find_if(table.attachments(), [&](const auto& attachment) {
    return is_owner(attachment) && get_writer_number(attachment) == writer;
  });
  return found == table.attachments().end() ? nullptr : &*found;
}

}  // namespace

uint64_t get_writer_number(const proto::Attachment& attachment) {
  return attachment.role() == proto::Attachment::SHARED_WRITER ? attachment.creation_version() + 1
                                                               : 0;
}

bool overlaps_range(const WriteRecord& record, uint64_t offset_bytes, uint64_t end_bytes) {
  return record.offset_bytes < end_bytes && offset_bytes < record.get_end_bytes();
}

// RecordedAppend takes a record without a length for none.
WriteRecord make_delivery_record(uint64_t writer, uint64_t generation, DeliveredRange delivered) {
  return {.writer = writer, .generation = generation, .length_bytes = 1, .delivered = delivered};
}

bool is_delivered(const WriteRecord& record, const WriteRecord& delivery) {
  const auto& [start, end_number] = delivery.delivered;
  return record.identity.digest != 0 && record.writer == delivery.writer && end_number != 0 &&
         start <= record.get_position() &&
         record.get_position() < WritePosition{delivery.generation, end_number};
}

void apply_write_entry(AttachmentState& state, const AttachmentState& entry) {
  for (const WriteRecord& record : entry.write_records) add_record(state.write_records, record);
}

void apply_attach_entry(AttachmentState& state, const AttachmentState& entry) {
  std::vector<WriteRecord> records = std::move(state.write_records);
  for (const WriteRecord& delivery : entry.write_records)
    std::erase_if(records,
                  [&](const WriteRecord& record) { return is_delivered(record, delivery); });
  if (!records.empty()) {
    const auto previous_table = decode_table(state.table).value_or(proto::AttachmentTable());
    const auto table = decode_table(entry.table).value_or(proto::AttachmentTable());
    std::erase_if(records, [&](const WriteRecord& record) {
      const proto::Attachment* writer = find_writer(table, record.writer);
      if (writer == nullptr) return true;
      // A client that has disconnected or exited repeats nothing of that connection.
      const proto::Attachment* previous = find_writer(previous_table, record.writer);
      return record.identity.digest != 0 && writer->generation() == 0 && previous != nullptr &&
             (record.generation == previous->generation() ||
              record.generation == previous->renewed_generation());
    });
  }
  state = entry;
  state.write_records = std::move(records);
}

}  // namespace buddy
