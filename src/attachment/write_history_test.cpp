#include "attachment/write_history.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

class WriteHistoryTest : public testing::Test {
 protected:
  void add_record(WriteIdentity identity, uint64_t offset_bytes, uint64_t writer = 1) {
    identity.stream = 7;
    apply_write_entry(state_, {.write_records = {{identity, writer, 1, offset_bytes, 512}}});
  }

  AttachmentState state_;
};

TEST_F(WriteHistoryTest, SlotKeepsOnlyItsLatestWrite) {
  add_record({.number = 1, .slot = 2}, 0);
  for (uint64_t number = 2; number < 1000; ++number) add_record({.number = number, .slot = 1}, 0);
  ASSERT_EQ(state_.write_records.size(), 2U);
  EXPECT_EQ(state_.write_records[0].identity.number, 1U);
  EXPECT_EQ(state_.write_records[1].identity.number, 999U);
}

TEST_F(WriteHistoryTest, AdjacentPartsShareARecord) {
  for (const uint64_t offset_bytes : {0, 1024}) add_record({.number = 1, .slot = 1}, offset_bytes);
  EXPECT_EQ(state_.write_records.size(), 2U);
  add_record({.number = 1, .slot = 1}, 512);
  ASSERT_EQ(state_.write_records.size(), 1U);
  EXPECT_EQ(state_.write_records[0].length_bytes, 1536U);
}

TEST_F(WriteHistoryTest, DigestOutlastsItsSlot) {
  for (uint64_t number = 1; number < 1000; ++number)
    add_record({.number = number, .digest = number, .slot = 1}, 0);
  EXPECT_EQ(state_.write_records.size(), kDigestRecordCount + 1);
}

TEST_F(WriteHistoryTest, OnlyAnotherWriterOverwritesARecord) {
  add_record({.number = 1, .slot = 1}, 0);
  add_record({.number = 2, .slot = 2}, 0);
  add_record({.number = 1, .slot = 1}, 512, /*writer=*/2);
  EXPECT_EQ(state_.write_records[0].is_overwritten, 0U);
  add_record({.number = 2, .slot = 1}, 511, /*writer=*/2);
  EXPECT_EQ(state_.write_records[0].is_overwritten, 1U);
}

TEST_F(WriteHistoryTest, WriterCannotExceedItsLimit) {
  for (uint32_t slot = 1; slot < kMaxRecordsPerWriter + 10; ++slot)
    add_record({.number = slot, .slot = slot}, 0);
  EXPECT_EQ(state_.write_records.size(), kMaxRecordsPerWriter);
}

TEST_F(WriteHistoryTest, DetachDropsTheRecords) {
  add_record({.number = 1, .slot = 1}, 0);
  apply_attach_entry(state_, {});
  EXPECT_TRUE(state_.write_records.empty());
}

}  // namespace
}  // namespace buddy
