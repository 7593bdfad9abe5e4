#include "bench/history/history_checker.h"

#include <filesystem>

#include <gtest/gtest.h>

namespace buddy {
namespace {

HistoryRecord make_record(HistoryKind kind, uint32_t write_number, int64_t start, int64_t end) {
  return {.volume = VolumeId{1},
          .sector_count = 8,
          .kind = kind,
          .stamp = write_number == 0 ? kForeignStamp : make_stamp(1, write_number),
          .start_nanoseconds = start,
          .end_nanoseconds = end};
}

HistoryRecord make_write(uint32_t write_number, int64_t start, int64_t end) {
  return make_record(HistoryKind::kAcknowledgedWrite, write_number, start, end);
}

HistoryRecord make_read(uint32_t write_number, int64_t start, int64_t end) {
  return make_record(HistoryKind::kRead, write_number, start, end);
}

bool is_linearizable(std::vector<HistoryRecord> records) {
  return check_history(std::move(records)).violation_count == 0;
}

TEST(HistoryCheckerTest, AcceptsEitherOrderOfConcurrentWrites) {
  EXPECT_TRUE(is_linearizable({make_write(1, 0, 10), make_write(2, 5, 15), make_read(1, 20, 21)}));
  EXPECT_TRUE(is_linearizable({make_write(1, 0, 10), make_write(2, 5, 15), make_read(2, 20, 21)}));
}

TEST(HistoryCheckerTest, RejectsStaleRead) {
  EXPECT_FALSE(is_linearizable({make_write(1, 0, 1), make_write(2, 2, 3), make_read(1, 4, 5)}));
  EXPECT_FALSE(is_linearizable({make_write(1, 0, 1), make_read(0, 4, 5)}));
}

TEST(HistoryCheckerTest, RejectsRevertedWrite) {
  EXPECT_FALSE(is_linearizable(
      {make_write(1, 0, 1), make_write(2, 2, 20), make_read(2, 3, 4), make_read(1, 5, 6)}));
}

TEST(HistoryCheckerTest, RejectsReadOfUnwrittenOrFutureStamp) {
  EXPECT_FALSE(is_linearizable({make_write(1, 0, 1), make_read(2, 2, 3)}));
  EXPECT_FALSE(is_linearizable({make_read(1, 0, 1), make_write(1, 2, 3)}));
}

TEST(HistoryCheckerTest, IndeterminateWriteMayTakeEffectButNotRevert) {
  const HistoryRecord failed = make_record(HistoryKind::kIndeterminateWrite, 2, 2, 3);
  EXPECT_TRUE(is_linearizable({make_write(1, 0, 1), failed, make_read(1, 4, 5)}));
  EXPECT_TRUE(is_linearizable({make_write(1, 0, 1), failed, make_read(2, 4, 5)}));
  EXPECT_FALSE(
      is_linearizable({make_write(1, 0, 1), failed, make_read(2, 4, 5), make_read(1, 6, 7)}));
}

TEST(HistoryCheckerTest, SeparatesSectorsAndVolumes) {
  HistoryRecord other_write = make_write(2, 2, 3);
  other_write.first_sector = 8;
  EXPECT_TRUE(is_linearizable({make_write(1, 0, 1), other_write, make_read(1, 4, 5)}));
  other_write.first_sector = 7;
  EXPECT_FALSE(is_linearizable({make_write(1, 0, 1), other_write, make_read(1, 4, 5)}));
  other_write.volume = VolumeId{2};
  EXPECT_TRUE(is_linearizable({make_write(1, 0, 1), other_write, make_read(1, 4, 5)}));
}

TEST(HistoryFileTest, ReadsBackRecordsAndRejectsTruncatedFile) {
  const std::string path = testing::TempDir() + "history_" + std::to_string(getpid());
  const auto writer = HistoryWriter::create(path);
  ASSERT_TRUE(writer);
  (*writer)->append(std::vector{make_write(1, 0, 1), make_read(1, 2, 3)});
  ASSERT_TRUE((*writer)->close());
  std::vector<HistoryRecord> records;
  ASSERT_TRUE(read_history(path, records));
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(records[1].end_nanoseconds, 3);

  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_FALSE(read_history(path, records));
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace buddy
