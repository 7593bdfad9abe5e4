// Splitting, ordering and limiting of requests.

#include <gmock/gmock.h>

#include "client/client_fixture.h"
#include "client/flow_control.h"

namespace buddy::test {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

class ClientRequestTest : public ClientFixture {
 protected:
  ClientRequestTest() { attach_volume(); }

  std::vector<std::tuple<Operation, uint64_t, uint64_t>> list_received_ranges() {
    world.run_for(20ms);
    std::vector<std::tuple<Operation, uint64_t, uint64_t>> ranges;
    ranges.reserve(primary.requests.size());
    for (const ClientRequest& request : primary.requests) {
      ranges.emplace_back(request.operation, request.offset_bytes, request.length_bytes);
    }
    return ranges;
  }

  void double_window() {
    volume->write(0, Buffer::allocate_zeroed(kMaxRequestBytes), {});
    take_request(primary).reply();
    deliver_messages();
  }

  // Submits more writes than can finish, and counts those of the next 2 s.
  size_t count_writes(uint64_t length_bytes) {
    controller.push_route("disk");
    deliver_messages();
    size_t write_count = 0;
    primary.on_request = [](const ReceivedRequest& request) { request.reply(); };
    const Buffer data = Buffer::allocate_zeroed(length_bytes);
    for (uint64_t index = 0; index < 1000; ++index) {
      volume->write(index * length_bytes, data, [&](const Result<>&) { ++write_count; });
    }
    world.run_for(2s);
    return write_count;
  }
};

TEST_F(ClientRequestTest, ReassemblesLargeReadFromReorderedReplies) {
  double_window();
  Outcome<Buffer> read;
  volume->read(512, 2 * kMaxRequestBytes, read.make_callback());
  EXPECT_THAT(list_received_ranges(),
              ElementsAre(FieldsAre(Operation::kRead, 512, kMaxRequestBytes - 512),
                          FieldsAre(Operation::kRead, kMaxRequestBytes, kMaxRequestBytes),
                          FieldsAre(Operation::kRead, 2 * kMaxRequestBytes, 512)));
  const Buffer content = Buffer::allocate(3 * kMaxRequestBytes);
  client_host.generate_secret(content.span());
  for (const size_t index : {2, 0, 1}) {
    const ReceivedRequest& request = primary.requests[index];
    request.reply({}, content.slice(request.offset_bytes, request.length_bytes));
  }
  world.run_for(20ms);
  EXPECT_TRUE(
      std::ranges::equal(read.get_value().span(), content.slice(512, 2 * kMaxRequestBytes).span()));
}

TEST_F(ClientRequestTest, ReturnsPiecesOfLargeReadInOffsetOrder) {
  Outcome<BufferList> read;
  volume->read_pieces(0, kMaxRequestBytes + 512, read.make_callback());
  ASSERT_EQ(list_received_ranges().size(), 2U);
  primary.requests[1].reply({}, Buffer::allocate_zeroed(512));
  primary.requests[0].reply({}, Buffer::allocate_zeroed(kMaxRequestBytes));
  world.run_for(20ms);
  EXPECT_THAT(read.get_value(), ElementsAre(testing::Property(&Buffer::size, kMaxRequestBytes),
                                            testing::Property(&Buffer::size, 512U)));
}

TEST_F(ClientRequestTest, SplitsUnalignedZeroing) {
  volume->write_zeroes(100, 400 * kGiB, {});
  EXPECT_THAT(list_received_ranges(),
              ElementsAre(FieldsAre(Operation::kWrite, 100, kBlockBytes - 100),
                          FieldsAre(Operation::kZero, kBlockBytes, 400 * kGiB - kBlockBytes),
                          FieldsAre(Operation::kWrite, 400 * kGiB, 100)));
  EXPECT_EQ(std::ranges::count(primary.requests[2].payload.span(), std::byte{0}), 100);
}

TEST_F(ClientRequestTest, ClipsBlockStatusToUnalignedRange) {
  Outcome<std::vector<BlockStatus>> status;
  volume->get_block_status(512, 2 * kBlockBytes, status.make_callback());
  EXPECT_THAT(list_received_ranges(),
              ElementsAre(FieldsAre(Operation::kBlockStatus, 0, 3 * kBlockBytes)));
  const std::array<StatusRun, 2> runs{{{kBlockBytes, 1}, {2 * kBlockBytes, 0}}};
  take_request(primary).reply({}, Buffer::copy_from(encode_struct(runs)));
  deliver_messages();
  EXPECT_THAT(status.get_value(),
              ElementsAre(FieldsAre(kBlockBytes - 512, true), FieldsAre(kBlockBytes + 512, false)));
}

TEST_F(ClientRequestTest, OrdersOnlyConflictingRequests) {
  volume->read(0, 1024, {});
  volume->read(0, 512, {});
  volume->write(1023, Buffer::allocate_zeroed(2), {});
  volume->read(1024, 1, {});
  volume->write(1025, Buffer::allocate_zeroed(3), {});
  EXPECT_THAT(list_received_ranges(),
              ElementsAre(FieldsAre(Operation::kRead, 0, 1024), FieldsAre(Operation::kRead, 0, 512),
                          FieldsAre(Operation::kWrite, 1025, 3)));
  const ReceivedRequest first_read = take_request(primary);
  primary.requests.clear();
  first_read.reply({}, Buffer::allocate_zeroed(1024));
  EXPECT_THAT(list_received_ranges(), ElementsAre(FieldsAre(Operation::kWrite, 1023, 2)));
  take_request(primary).reply();
  EXPECT_THAT(list_received_ranges(), ElementsAre(FieldsAre(Operation::kRead, 1024, 1)));
}

TEST_F(ClientRequestTest, MergesBlockedWritesOfOneRangeUnlessReadIsBetween) {
  std::vector<int> finished_values;
  const auto write_value = [&](uint8_t value) {
    volume->write(0, Buffer::copy_from(encode_struct(value)), [&, value](const Result<>& result) {
      EXPECT_TRUE(result);
      finished_values.push_back(value);
    });
  };
  const auto finish_write = [&] {
    const ReceivedRequest request = take_request(primary);
    request.reply();
    deliver_messages();
    return std::to_integer<int>(request.payload.span()[0]);
  };
  for (const uint8_t value : {1, 2, 3, 4}) write_value(value);
  volume->read(0, 1, {});
  write_value(5);
  EXPECT_EQ(finish_write(), 1);
  EXPECT_THAT(finished_values, ElementsAre(1));
  EXPECT_EQ(finish_write(), 4);
  take_request(primary).reply({}, Buffer::allocate_zeroed(1));
  EXPECT_EQ(finish_write(), 5);
  EXPECT_THAT(finished_values, ElementsAre(1, 2, 3, 4, 5));
}

TEST_F(ClientRequestTest, MergedWritesFailTogether) {
  std::array<Outcome<>, 3> writes;
  for (Outcome<>& write : writes) write_block(0, write);
  take_request(primary).reply();
  take_request(primary).reply({.status = ReplyStatus::kNoSpace});
  deliver_messages();
  EXPECT_TRUE(writes[0].has_succeeded());
  EXPECT_EQ(writes[1].get_error_code(), ErrorCode::kNoSpace);
  EXPECT_EQ(writes[2].get_error_code(), ErrorCode::kNoSpace);
}

TEST_F(ClientRequestTest, LimitsRequestsInFlight) {
  for (uint64_t index = 0; index < 2 * kMaxRequestsInFlight; ++index) volume->read(index, 1, {});
  EXPECT_EQ(list_received_ranges().size(), kMaxRequestsInFlight);
  take_request(primary).reply({}, Buffer::allocate_zeroed(1));
  EXPECT_EQ(list_received_ranges().size(), kMaxRequestsInFlight);
}

TEST_F(ClientRequestTest, SplitsAsSharedDiskAdvises) {
  volume->read(0, 1, {});
  take_request(primary).reply({.advice = {1, 128 * kKiB}}, Buffer::allocate_zeroed(1));
  deliver_messages();
  volume->read(0, kMaxRequestBytes, {});
  EXPECT_THAT(list_received_ranges(),
              ElementsAre(FieldsAre(Operation::kRead, 0, 128 * kKiB),
                          FieldsAre(Operation::kRead, 128 * kKiB, 128 * kKiB)));
}

TEST_F(ClientRequestTest, HeldRequestsLeaveWindow) {
  volume->read(
      0, FlowControl::kBulkLimits.initial_bytes + FlowControl::kBulkLimits.client_burst_bytes, {});
  volume->read(kGiB, 32 * kKiB, {});
  EXPECT_EQ(list_received_ranges().size(), 2U);
  world.run_for(1200ms);
  EXPECT_EQ(list_received_ranges().size(), 3U);
}

TEST_F(ClientRequestTest, SmallRequestOvertakesBacklogOfLargeOnes) {
  volume->read(0, kMaxBytesInFlight, {});
  volume->read(kGiB, kBlockBytes, {});
  EXPECT_THAT(list_received_ranges().back(), FieldsAre(Operation::kRead, kGiB, kBlockBytes));
}

// Seed 150001946.
TEST_F(ClientRequestTest, SendsOldestRequestFirstWhileWindowIsFull) {
  const Buffer data = Buffer::allocate_zeroed(kMaxRequestBytes);
  for (const uint64_t index : {0, 0, 1, 2, 3}) {
    volume->write(index * kMaxRequestBytes, data, {});
    deliver_messages();
  }
  take_request(primary).reply();
  EXPECT_EQ(take_request(primary).offset_bytes, kMaxRequestBytes);
  EXPECT_EQ(take_request(primary).offset_bytes, 0U);
}

TEST_F(ClientRequestTest, EnforcesOperationLimit) {
  route.set_max_operations_per_second(100);
  EXPECT_NEAR(count_writes(512), 210, 2);
}

TEST_F(ClientRequestTest, EnforcesBandwidthLimit) {
  route.set_max_bytes_per_second(kMiB);
  EXPECT_NEAR(count_writes(16 * kKiB), 135, 2);
}

TEST_F(ClientRequestTest, RejectsRangePastEndUntilResize) {
  Outcome<> before_resize;
  write_block(kSizeBytes / kBlockBytes, before_resize);
  EXPECT_TRUE(before_resize.is_pending());
  Outcome<Buffer> overflowing;
  volume->read(UINT64_MAX, 2, overflowing.make_callback());
  route.set_size_bytes(kSizeBytes + kBlockBytes);
  controller.push_route("disk");
  deliver_messages();
  EXPECT_EQ(before_resize.get_error_code(), ErrorCode::kOutOfRange);
  EXPECT_EQ(overflowing.get_error_code(), ErrorCode::kOutOfRange);

  Outcome<> after_resize;
  write_block(kSizeBytes / kBlockBytes, after_resize);
  EXPECT_EQ(take_request(primary).offset_bytes, kSizeBytes);
}

TEST_F(ClientRequestTest, RejectsShortReadReply) {
  Outcome<Buffer> read;
  volume->read(0, 512, read.make_callback());
  take_request(primary).reply({}, Buffer::allocate_zeroed(511));
  deliver_messages();
  EXPECT_EQ(read.get_error_code(), ErrorCode::kProtocolViolation);
}

TEST_F(ClientRequestTest, FailedPartSupersedesItsUnansweredSiblings) {
  Outcome<> failed;
  volume->write(0, Buffer::allocate_zeroed(kMaxRequestBytes + kBlockBytes), failed.make_callback());
  Outcome<> later;
  write_block(0, later);
  const ReceivedRequest unanswered = take_request(primary);
  take_request(primary).reply({.status = ReplyStatus::kNoSpace});
  EXPECT_GT(take_request(primary).connection_number, unanswered.connection_number);
  EXPECT_EQ(failed.get_error_code(), ErrorCode::kNoSpace);
}

TEST_F(ClientRequestTest, CallbackMayDestroyVolumeAndClient) {
  size_t callback_count = 0;
  for (int index = 0; index < 2; ++index) {
    volume->read(0, 0, [&](const Result<Buffer>&) {
      ++callback_count;
      volume.reset();
      client.reset();
    });
  }
  world.run_for(1s);
  EXPECT_EQ(callback_count, 1);
}

}  // namespace
}  // namespace buddy::test
