#include "attachment/reader_records.h"

#include <algorithm>

namespace buddy {
namespace {

using Reader = proto::ReaderRecord;

bool has_same_data(const Reader& left, const Reader& right) {
  return left.export_hash() == right.export_hash() && left.meaning_hash() == right.meaning_hash();
}

}  // namespace

Result<> add_reader(proto::AttachmentTable& table, const Reader& reader,
                    const std::string& volume_name) {
  auto& readers = *table.mutable_readers();
  if (std::ranges::any_of(readers, [&](const Reader& other) {
        return has_same_data(other, reader) &&
               (other.gateway_hash() == reader.gateway_hash() || other.gateway_hash() == 0);
      })) {
    return {};
  }
  if (readers.size() < kMaxReaderRecordCount) {
    *readers.Add() = reader;
    return {};
  }
  const auto other = std::ranges::find_if(
      readers, [&](const Reader& candidate) { return has_same_data(candidate, reader); });
  if (other == readers.end()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{0}' has the maximum of {1} records of unidentified readers; use "
                      "`buddy volume attach {0} --read-only` or VOLUME@NAME+SNAPSHOT_ID, or stop "
                      "those readers and run `buddy volume unlock {0} --force`",
                      volume_name, kMaxReaderRecordCount);
  }
  other->clear_gateway_hash();
  return {};
}

void remove_reader(proto::AttachmentTable& table, const Reader& reader) {
  auto& readers = *table.mutable_readers();
  for (auto other = readers.begin(); other != readers.end();) {
    const bool is_removed = other->export_hash() == reader.export_hash() &&
                            other->gateway_hash() == reader.gateway_hash() &&
                            other->gateway_hash() != 0;
    other = is_removed ? readers.erase(other) : other + 1;
  }
}

void add_unknown_readers(proto::AttachmentTable& table) {
  table.clear_readers();
  table.add_readers();
}

bool has_outdated_reader(const proto::AttachmentTable& table, const Reader& reader) {
  return std::ranges::any_of(table.readers(), [&](const Reader& other) {
    return other.export_hash() == 0 || (other.export_hash() == reader.export_hash() &&
                                        other.meaning_hash() != reader.meaning_hash());
  });
}

}  // namespace buddy
