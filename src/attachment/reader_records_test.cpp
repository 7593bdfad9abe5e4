#include "attachment/reader_records.h"

#include <gmock/gmock.h>

#include "attachment/attachment_rules.h"

namespace buddy {
namespace {

proto::ReaderRecord make_reader(uint64_t export_hash, uint64_t gateway_hash,
                                uint64_t meaning_hash) {
  proto::ReaderRecord reader;
  reader.set_export_hash(export_hash);
  reader.set_gateway_hash(gateway_hash);
  reader.set_meaning_hash(meaning_hash);
  return reader;
}

TEST(ReaderRecordsTest, FullTableForgetsNoReader) {
  constexpr uint64_t kGatewayCount = kMaxReaderRecordCount + 1;
  proto::AttachmentTable table;
  for (uint64_t gateway = 1; gateway <= kGatewayCount; ++gateway) {
    ASSERT_TRUE(add_reader(table, make_reader(1, gateway, 1), "disk"));
  }
  EXPECT_FALSE(add_reader(table, make_reader(2, 1, 1), "disk"));
  EXPECT_TRUE(is_inherited_table(make_inherited_table(table)));
  for (uint64_t gateway = 0; gateway < kGatewayCount; ++gateway) {
    remove_reader(table, make_reader(1, gateway, 1));
  }
  EXPECT_TRUE(has_outdated_reader(table, make_reader(1, 1, 2)));
  EXPECT_FALSE(has_outdated_reader(table, make_reader(1, 1, 1)));
}

TEST(ReaderRecordsTest, NextVolumeOfTheNameInheritsThem) {
  proto::AttachmentTable first;
  proto::AttachmentTable second;
  ASSERT_TRUE(add_reader(first, make_reader(1, 1, 1), "disk"));
  ASSERT_TRUE(add_reader(second, make_reader(2, 1, 1), "disk"));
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
