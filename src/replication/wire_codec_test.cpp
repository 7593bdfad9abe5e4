#include "replication/wire_codec.h"

#include <algorithm>

#include <gtest/gtest.h>

#include "attachment/attachment_table.h"

namespace buddy {
namespace {

Buffer make_blocks(uint64_t block_count, int value) {
  Buffer data = Buffer::allocate(block_count * kBlockBytes);
  std::ranges::fill(data.span(), static_cast<std::byte>(value));
  return data;
}

AttachmentState make_attachment() {
  proto::AttachmentTable table;
  table.set_version(4);
  return {encode_table(table), 10, RollbackOutcome::kPartial, 6};
}

std::deque<LogEntry> make_tail() {
  return {{.sequence = 8, .first_block = 3, .block_count = 2, .data = make_blocks(2, 7)},
          {.sequence = 9, .kind = EntryKind::kZero, .block_count = kMaxVolumeBlocks},
          {.sequence = 10, .kind = EntryKind::kAttach, .attachment = make_attachment()}};
}

TEST(WireCodecTest, TailRoundTrips) {
  const auto tail = decode_tail(encode_tail(make_tail()), 7).value_or(std::vector<LogEntry>{});
  ASSERT_EQ(tail.size(), 3U);
  EXPECT_EQ(tail[0].first_block, 3U);
  EXPECT_TRUE(std::ranges::equal(tail[0].data.span(), make_blocks(2, 7).span()));
  EXPECT_EQ(tail[1].block_count, kMaxVolumeBlocks);
  EXPECT_EQ(tail[2].attachment, make_attachment());
}

TEST(WireCodecTest, PrepareHasTheAttachmentAndTheTail) {
  const Buffer payload = encode_prepare_payload(make_attachment(), make_tail());
  const PreparePayload decoded = decode_prepare_payload(payload, 7).value_or(PreparePayload());
  EXPECT_EQ(decoded.attachment, make_attachment());
  EXPECT_EQ(decoded.tail.size(), 3U);
  EXPECT_TRUE(decode_prepare_payload(encode_prepare_payload({}, {}), 7));
  EXPECT_FALSE(decode_prepare_payload(payload.slice(0, sizeof(AttachmentHeader) + 1), 7));
}

TEST(WireCodecTest, RejectsAnInvalidTable) {
  EXPECT_FALSE(decode_prepare_payload(encode_prepare_payload({.table = "\xff"}, {}), 7));
}

TEST(WireCodecTest, PrepareCarriesWriteRecords) {
  const AttachmentState state{.write_records = {{.identity = {.stream = 1}, .length_bytes = 2}}};
  std::deque<LogEntry> tail = {{8, EntryKind::kZero, 0, 1, {}, state}, {9, EntryKind::kSnapshot}};
  const Buffer payload = encode_prepare_payload(state, tail);
  const PreparePayload decoded =
      decode_prepare_payload(payload, 7, count_write_records(state, tail))
          .value_or(PreparePayload());
  EXPECT_EQ(decoded.attachment, state);
  EXPECT_EQ(decoded.tail.at(0).attachment, state);
  EXPECT_FALSE(decode_prepare_payload(payload, 7, UINT64_MAX));
  tail.back().attachment = state;
  EXPECT_FALSE(decode_prepare_payload(encode_prepare_payload(state, tail), 7, 3));
}

TEST(WireCodecTest, RejectsATailThatIsTruncatedOrNotConsecutive) {
  const Buffer payload = encode_tail(make_tail());
  EXPECT_FALSE(decode_tail(payload, 6));
  EXPECT_FALSE(decode_tail(payload.slice(0, payload.size() - 1), 7));
  EXPECT_FALSE(decode_tail(payload.slice(0, kBlockBytes), 7));
}

TEST(WireCodecTest, RejectsEntriesOutsideTheLimits) {
  constexpr uint64_t kWrite = to_integer(EntryKind::kWrite);
  constexpr uint64_t kZero = to_integer(EntryKind::kZero);
  EXPECT_TRUE(decode_entry({1, kWrite, kMaxVolumeBlocks - 1, 1}, make_blocks(1, 0)));
  EXPECT_FALSE(decode_entry({1, kWrite, kMaxVolumeBlocks, 1}, make_blocks(1, 0)));
  EXPECT_FALSE(decode_entry({1, kWrite, 0, 2}, make_blocks(1, 0)));
  EXPECT_FALSE(decode_entry({1, kWrite, 0, 66}, make_blocks(66, 0)));
  EXPECT_FALSE(decode_entry({1, kZero, 2, ~uint64_t{0}}, {}));
  EXPECT_FALSE(decode_entry({1, kZero, 0, 0}, {}));
  EXPECT_FALSE(decode_entry({1, 99, 0, 1}, {}));
}

TEST(WireCodecTest, FillPayloadRoundTrips) {
  const SequenceRanges ranges{{0, 5}, {8, 9}};
  const Buffer payload =
      encode_fill_payload(ranges, {{ExtentKind::kData, 1, 1, 9, make_blocks(1, 3)},
                                   {ExtentKind::kZero, 2, 1000, 4},
                                   {ExtentKind::kDamaged, 1002, 1, 1}});
  const FillPayload decoded = decode_fill_payload(payload, 2).value_or(FillPayload{});
  EXPECT_EQ(decoded.ranges, ranges);
  ASSERT_EQ(decoded.extents.size(), 3U);
  EXPECT_TRUE(std::ranges::equal(decoded.extents[0].data.span(), make_blocks(1, 3).span()));
  EXPECT_EQ(decoded.extents[1].block_count, 1000U);
  EXPECT_EQ(decoded.extents[2].kind, ExtentKind::kDamaged);
}

TEST(WireCodecTest, RejectsExtentsThatDescendOrLieOutsideTheRanges) {
  const SequenceRanges ranges{{0, 5}};
  EXPECT_FALSE(decode_fill_payload(encode_fill_payload(ranges, {{ExtentKind::kZero, 0, 1, 6}}), 1));
  EXPECT_FALSE(decode_fill_payload(
      encode_fill_payload(ranges, {{ExtentKind::kZero, 1, 2, 1}, {ExtentKind::kZero, 0, 1, 2}}),
      1));
}

TEST(WireCodecTest, AcceptsOverlapsOnlyBetweenVersions) {
  const auto decode_with_last_extent = [](uint64_t first_block, Sequence version) {
    const std::vector<Extent> extents{{ExtentKind::kZero, 0, 3, 1},
                                      {ExtentKind::kZero, 1, 1, 2},
                                      {ExtentKind::kZero, first_block, 1, version}};
    return decode_fill_payload(encode_fill_payload({{0, 5}}, extents), 1);
  };
  EXPECT_TRUE(decode_with_last_extent(2, 3));
  EXPECT_TRUE(decode_with_last_extent(3, 1));
  EXPECT_FALSE(decode_with_last_extent(2, 1));
}

}  // namespace
}  // namespace buddy
