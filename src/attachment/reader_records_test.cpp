#include "attachment/reader_records.h"

#include <gmock/gmock.h>

#include "attachment/attachment_rules.h"

namespace buddy {
namespace {

proto::ReaderRecord make_reader(uint64_t export_hash, uint64_t gateway_hash, uint64_t sequence) {
  proto::ReaderRecord reader;
  reader.set_export_hash(export_hash);
  reader.set_gateway_hash(gateway_hash);
  reader.set_snapshot_sequence(sequence);
  return reader;
}

proto::ReaderRecord make_hourly_reader(uint64_t hour, uint64_t sequence) {
  return make_reader(hash_reader_name(fmt::format("disk@hour-{}", hour)), 1, sequence);
}

TEST(ReaderRecordsTest, FullTableForgetsNoReader) {
  constexpr uint64_t kGatewayCount = kMaxReaderRecordCount + 1;
  proto::AttachmentTable table;
  for (uint64_t gateway = 1; gateway <= kGatewayCount; ++gateway) {
    ASSERT_TRUE(add_reader(table, make_reader(1, gateway, 1), nullptr, "disk"));
  }
  EXPECT_TRUE(add_reader(table, make_reader(2, 1, 1), nullptr, "disk"));
  EXPECT_EQ(table.readers_size(), kMaxReaderRecordCount);
  EXPECT_TRUE(is_inherited_table(make_inherited_table(table)));
  for (uint64_t gateway = 0; gateway < kGatewayCount; ++gateway) {
    remove_reader(table, make_reader(1, gateway, 1));
  }
  EXPECT_TRUE(has_outdated_reader(table, make_reader(1, 1, 2)));
  EXPECT_FALSE(has_outdated_reader(table, make_reader(1, 1, 1)));
}

TEST(ReaderRecordsTest, FilterKeepsEveryDeletedSnapshotAndRefusesFewOtherNames) {
  constexpr uint64_t kHourCount = 1000;
  proto::AttachmentTable table;
  for (uint64_t hour = 1; hour <= kHourCount; ++hour) {
    const auto is_deleted = [&](uint64_t sequence) { return sequence < hour; };
    ASSERT_TRUE(add_reader(table, make_hourly_reader(hour, hour), is_deleted, "disk"));
  }
  proto::AttachmentTable locked_table;
  locked_table.set_is_locked(true);
  const std::string inherited =
      merge_inherited_tables(make_inherited_table(table), make_inherited_table(locked_table));
  ASSERT_TRUE(is_inherited_table(inherited));
  const proto::AttachmentTable next_table = decode_table(inherited).value();
  size_t refusal_count = 0;
  for (uint64_t hour = 1; hour <= kHourCount; ++hour) {
    EXPECT_TRUE(has_outdated_reader(table, make_hourly_reader(hour, kHourCount + 1)));
    EXPECT_TRUE(has_outdated_reader(next_table, make_hourly_reader(hour, hour)));
    refusal_count += has_outdated_reader(table, make_hourly_reader(kHourCount + hour, 1));
  }
  EXPECT_LT(refusal_count, kHourCount * 3 / 100);
}

TEST(ReaderRecordsTest, UnlockRemovesOnlyOutdatedRecords) {
  proto::AttachmentTable table;
  table.set_rollback_count(1);
  for (const uint64_t version : {0, 1}) {
    proto::ReaderRecord reader = make_reader(1, version + 1, 0);
    reader.set_rollback_count(version);
    ASSERT_TRUE(add_reader(table, reader, nullptr, "disk"));
    ASSERT_TRUE(add_reader(table, make_reader(2, version + 1, version + 1), nullptr, "disk"));
  }
  remove_outdated_readers(table, [](uint64_t sequence) { return sequence == 1; });
  ASSERT_EQ(table.readers_size(), 2);
  EXPECT_EQ(table.readers(0).rollback_count(), 1U);
  EXPECT_EQ(table.readers(1).snapshot_sequence(), 2U);
}

TEST(ReaderRecordsTest, NextVolumeOfTheNameInheritsThem) {
  proto::AttachmentTable first;
  proto::AttachmentTable second;
  ASSERT_TRUE(add_reader(first, make_reader(1, 1, 1), nullptr, "disk"));
  ASSERT_TRUE(add_reader(second, make_reader(2, 1, 1), nullptr, "disk"));
  const proto::AttachmentTable merged =
      decode_table(
          merge_inherited_tables(make_inherited_table(first), make_inherited_table(second)))
          .value();
  for (const uint64_t export_hash : {1, 2, 3}) {
    const proto::ReaderRecord reader = make_reader(export_hash, 2, 2);
    EXPECT_EQ(has_outdated_reader(merged, reader), export_hash != 3);
    EXPECT_TRUE(has_outdated_reader(decode_table(make_locked_table()).value(), reader));
  }
}

}  // namespace
}  // namespace buddy
