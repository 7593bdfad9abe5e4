#pragma once

// The record of what clients sent and got back. A file is kHistoryMagic followed by HistoryRecords.

#include <cstdint>
#include <fstream>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "common/result.h"

namespace buddy {

inline constexpr uint64_t kHistoryMagic = 0x3130'5453'4948'4442;  // "BDHIST01"

// Identifies the write that produced a sector: (run identifier, write number within the volume).
using Stamp = uint64_t;
// Zeroes, or data that no bench wrote.
inline constexpr Stamp kForeignStamp = 0;
// Data that is damaged or belongs to another sector.
inline constexpr Stamp kCorruptStamp = UINT64_MAX;

constexpr Stamp make_stamp(uint32_t run_id, uint32_t write_number) {
  return Stamp{run_id} << 32 | write_number;
}

constexpr uint32_t get_run_id(Stamp stamp) {
  return stamp >> 32;
}

enum class HistoryKind : uint32_t {
  // A read is recorded once for each run of sectors that had the same stamp.
  kRead = 1,
  kAcknowledgedWrite = 2,
  // Failed or unfinished: it may take effect at any time after its start, or never.
  kIndeterminateWrite = 3,
};

struct HistoryRecord {
  VolumeId volume{};
  uint64_t first_sector = 0;
  uint32_t sector_count = 0;
  HistoryKind kind = HistoryKind::kRead;
  Stamp stamp = 0;
  // Unix time of the submission and of the completion.
  int64_t start_nanoseconds = 0;
  int64_t end_nanoseconds = 0;
};

class HistoryWriter {
 public:
  static Result<std::unique_ptr<HistoryWriter>> create(const std::string& path);

  // Thread-safe. A failure is reported by `close`.
  void append(std::span<const HistoryRecord> records);
  Result<> close();

 private:
  std::string path_;
  std::mutex mutex_;
  std::ofstream file_;
};

// Appends the records of the file at `path` to `records`.
Result<> read_history(const std::string& path, std::vector<HistoryRecord>& records);

}  // namespace buddy
