#include "replication/role/repeated_writes.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "common/seeded_bug.h"
#include "storage/format.h"

namespace buddy {
namespace {

// Calls visit(record, sequence) in the order of the log. The watermark stands for the sequences of
// the committed entries.
void visit_records(const CopyState& copy, auto visit) {
  for (const WriteRecord& record : copy.attachment.write_records) visit(record, copy.watermark);
  for (const LogEntry& entry : copy.tail) {
    if (entry.kind == EntryKind::kAttach) continue;
    for (const WriteRecord& record : entry.attachment.write_records) visit(record, entry.sequence);
  }
}

}  // namespace

bool can_store_write_records(const Store& store) {
  return store.get_format_version() >= storage::kFormatVersion6;
}

std::optional<WriteRecord> make_write_record(const proto::Attachment& writer,
                                             const ClientRequest& write) {
  const bool is_needed = writer.role() == proto::Attachment::SHARED_WRITER ||
                         write.identity.follows_overlapping_write != 0;
  if (!is_needed || write.identity.stream == 0) return std::nullopt;
  return WriteRecord{.identity = write.identity,
                     .writer = get_writer_number(writer),
                     .generation = write.generation,
                     .offset_bytes = write.offset_bytes,
                     .length_bytes = write.length_bytes,
                     .delivered = write.delivered};
}

std::optional<AppliedRange> find_applied_range(const CopyState& copy, const ClientRequest& write) {
  if (write.identity.is_repeated == 0 || is_bug_seeded("repeated_write_is_appended"))
    return std::nullopt;
  const uint64_t end_bytes = write.offset_bytes + write.length_bytes;
  std::optional<AppliedRange> longest;
  visit_records(copy, [&](const WriteRecord& record, Sequence sequence) {
    if (record.identity.stream != write.identity.stream ||
        record.identity.number < write.identity.number ||
        !overlaps_range(record, write.offset_bytes, end_bytes)) {
      return;
    }
    const uint64_t offset_bytes = std::max(record.offset_bytes, write.offset_bytes);
    const ByteRange range{offset_bytes, std::min(record.get_end_bytes(), end_bytes) - offset_bytes};
    if (!longest || range.length_bytes > longest->range.length_bytes) longest = {range, sequence};
  });
  return longest;
}

void AmbiguityDetector::record_delivery(const WriteRecord& delivery) {
  if (!deliveries_.contains(delivery.generation)) {
    std::erase_if(deliveries_, [this](const auto& entry) {
      return std::ranges::count(copy_.attachment.write_records, entry.first,
                                &WriteRecord::generation) == 0;
    });
  }
  deliveries_[delivery.generation] = delivery;
}

bool AmbiguityDetector::is_known_delivered(const WriteRecord& record) const {
  const auto covers_record = std::bind_front(is_delivered, std::cref(record));
  return std::ranges::any_of(std::views::values(deliveries_), covers_record) ||
         std::ranges::any_of(copy_.tail, [&](const LogEntry& entry) {
           return std::ranges::any_of(entry.attachment.write_records, covers_record);
         });
}

bool AmbiguityDetector::is_write_ambiguous(const proto::Attachment& writer,
                                           const ClientRequest& write) const {
  const WriteIdentity& identity = write.identity;
  if (writer.role() != proto::Attachment::SHARED_WRITER) return false;
  if (identity.stream == 0) return identity.is_repeated != 0;
  if (identity.digest == 0 || identity.is_digest_reported != 0) return false;
  const uint64_t number = get_writer_number(writer);
  bool has_original = false;
  bool is_ambiguous = false;
  visit_records(copy_, [&](const WriteRecord& record, Sequence /*sequence*/) {
    if (!overlaps_range(record, write.offset_bytes, write.offset_bytes + write.length_bytes))
      return;
    const bool is_original = record.writer == number && record.identity.digest == identity.digest &&
                             record.get_position() < write.delivered.start &&
                             !is_known_delivered(record);
    is_ambiguous |=
        is_original ? record.is_overwritten != 0 : has_original && record.writer != number;
    has_original |= is_original;
  });
  return is_ambiguous;
}

}  // namespace buddy
