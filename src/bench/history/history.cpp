#include "bench/history/history.h"

#include <cerrno>
#include <cstring>

#include "common/buffer.h"

namespace buddy {

static_assert(PackedStruct<HistoryRecord> && sizeof(HistoryRecord) == 48);

Result<std::unique_ptr<HistoryWriter>> HistoryWriter::create(const std::string& path) {
  auto writer = std::make_unique<HistoryWriter>();
  writer->path_ = path;
  writer->file_.open(path, std::ios::binary);
  if (!writer->file_) {
    return make_error(ErrorCode::kIoError, "cannot create {}: {}", path, std::strerror(errno));
  }
  writer->file_.write(reinterpret_cast<const char*>(&kHistoryMagic), sizeof(kHistoryMagic));
  return writer;
}

void HistoryWriter::append(std::span<const HistoryRecord> records) {
  const std::scoped_lock lock(mutex_);
  file_.write(reinterpret_cast<const char*>(records.data()), records.size_bytes());
}

Result<> HistoryWriter::close() {
  file_.close();
  if (!file_) return make_error(ErrorCode::kIoError, "cannot write the history to {}", path_);
  return {};
}

Result<> read_history(const std::string& path, std::vector<HistoryRecord>& records) {
  std::ifstream file(path, std::ios::binary);
  if (!file) {
    return make_error(ErrorCode::kNotFound, "cannot open {}: {}", path, std::strerror(errno));
  }
  uint64_t magic = 0;
  file.read(reinterpret_cast<char*>(&magic), sizeof(magic));
  if (magic != kHistoryMagic) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a history file", path);
  }
  HistoryRecord record;
  while (file.read(reinterpret_cast<char*>(&record), sizeof(record))) {
    if (record.kind < HistoryKind::kRead || record.kind > HistoryKind::kIndeterminateWrite) {
      return make_error(ErrorCode::kDamaged, "{} has a record of kind {}", path, record.kind);
    }
    records.push_back(record);
  }
  if (file.gcount() != 0 || file.bad()) {
    return make_error(ErrorCode::kDamaged, "{} ends inside a record", path);
  }
  return {};
}

}  // namespace buddy
