#include "attachment/reader_records.h"

#include <algorithm>
#include <array>

#include "common/checksum.h"

namespace buddy {
namespace {

using Reader = proto::ReaderRecord;
using Table = proto::AttachmentTable;

bool has_same_data(const Reader& left, const Reader& right) {
  return left.export_hash() == right.export_hash() && left.meaning_case() == right.meaning_case() &&
         left.rollback_count() == right.rollback_count() &&
         left.snapshot_sequence() == right.snapshot_sequence();
}

bool is_removed_by(const Reader& record, const Reader& reader) {
  return record.export_hash() == reader.export_hash() &&
         record.gateway_hash() == reader.gateway_hash() && record.gateway_hash() != 0 &&
         (!record.has_snapshot_sequence() || has_same_data(record, reader));
}

bool is_outdated(const Table& table, const Reader& reader,
                 const SnapshotDeletionCheck& is_deleted) {
  if (reader.has_snapshot_sequence()) return is_deleted && is_deleted(reader.snapshot_sequence());
  return !reader.has_rollback_count() || reader.rollback_count() != table.rollback_count();
}

template <typename Predicate>
void erase_readers(Table& table, Predicate is_erased) {
  auto& readers = *table.mutable_readers();
  readers.erase(std::remove_if(readers.begin(), readers.end(), is_erased), readers.end());
}

// The bits of the Bloom filter that stand for the export. The lowest bit of a hash is constant.
std::array<size_t, 4> list_filter_bits(uint64_t export_hash) {
  std::array<size_t, 4> bits{};
  for (size_t index = 0; index < bits.size(); ++index)
    bits[index] = (export_hash >> (16 * index + 1)) % (8 * kExportFilterBytes);
  return bits;
}

void add_to_filter(Table& table, uint64_t export_hash) {
  std::string& filter = *table.mutable_outdated_exports();
  filter.resize(kExportFilterBytes);
  for (const size_t bit : list_filter_bits(export_hash))
    filter[bit / 8] = static_cast<char>(filter[bit / 8] | 1 << bit % 8);
}

bool is_in_filter(const Table& table, uint64_t export_hash) {
  const std::string& filter = table.outdated_exports();
  return filter.size() == kExportFilterBytes &&
         std::ranges::all_of(list_filter_bits(export_hash),
                             [&](size_t bit) { return (filter[bit / 8] & 1 << bit % 8) != 0; });
}

// Replaces one record by a summary that refuses at least the same peers.
bool try_free_record(Table& table, const SnapshotDeletionCheck& is_deleted) {
  auto& readers = *table.mutable_readers();
  const auto outdated = std::ranges::find_if(readers, [&](const Reader& reader) {
    return reader.export_hash() != 0 && is_outdated(table, reader, is_deleted);
  });
  if (outdated != readers.end()) {
    add_to_filter(table, outdated->export_hash());
    readers.erase(outdated);
    return true;
  }
  for (auto first = readers.begin(); first != readers.end(); ++first) {
    const auto second = std::find_if(first + 1, readers.end(), [&](const Reader& other) {
      return has_same_data(*first, other);
    });
    if (second == readers.end()) continue;
    first->clear_gateway_hash();
    readers.erase(second);
    return true;
  }
  return false;
}

}  // namespace

uint64_t hash_reader_name(std::string_view name) {
  return compute_checksum(std::as_bytes(std::span(name))) | 1;
}

Result<> add_reader(Table& table, const Reader& reader, const SnapshotDeletionCheck& is_deleted,
                    const std::string& volume_name) {
  if (has_reader(table, reader)) return {};
  *table.add_readers() = reader;
  if (table.readers_size() <= kMaxReaderRecordCount || try_free_record(table, is_deleted))
    return {};
  table.mutable_readers()->RemoveLast();
  return make_error(ErrorCode::kFailedPrecondition,
                    "volume '{0}' has the maximum of {1} records of unidentified readers; use "
                    "`buddy volume attach {0} --read-only` or VOLUME@NAME+SNAPSHOT_ID",
                    volume_name, kMaxReaderRecordCount);
}

bool has_reader(const Table& table, const Reader& reader) {
  return std::ranges::any_of(table.readers(), [&](const Reader& other) {
    return has_same_data(other, reader) &&
           (other.gateway_hash() == reader.gateway_hash() || other.gateway_hash() == 0);
  });
}

void remove_reader(Table& table, const Reader& reader) {
  erase_readers(table, [&](const Reader& record) { return is_removed_by(record, reader); });
}

bool has_removable_reader(const Table& table, const Reader& reader) {
  return std::ranges::any_of(table.readers(),
                             [&](const Reader& record) { return is_removed_by(record, reader); });
}

void remove_outdated_readers(Table& table, const SnapshotDeletionCheck& is_deleted) {
  table.clear_outdated_exports();
  erase_readers(table,
                [&](const Reader& reader) { return is_outdated(table, reader, is_deleted); });
}

void add_unknown_readers(Table& table) {
  table.clear_outdated_exports();
  table.clear_readers();
  table.add_readers();
}

void inherit_readers(Table& table, const Table& former) {
  if (former.outdated_exports().size() == kExportFilterBytes) {
    std::string& filter = *table.mutable_outdated_exports();
    filter.resize(kExportFilterBytes);
    std::ranges::transform(filter, former.outdated_exports(), filter.begin(), std::bit_or<char>());
  }
  for (Reader reader : former.readers()) {
    reader.clear_meaning();
    if (!add_reader(table, reader, nullptr, "")) add_unknown_readers(table);
  }
}

bool has_outdated_reader(const Table& table, const Reader& reader) {
  return is_in_filter(table, reader.export_hash()) ||
         std::ranges::any_of(table.readers(), [&](const Reader& other) {
           return other.export_hash() == 0 ||
                  (other.export_hash() == reader.export_hash() && !has_same_data(other, reader));
         });
}

}  // namespace buddy
