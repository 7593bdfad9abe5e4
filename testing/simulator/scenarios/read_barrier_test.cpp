// A write that has timed out, and the requests of other clients.

#include "replication/role/read_barrier.h"

#include "simulator/scenarios/attachment_fixture.h"

namespace buddy {
namespace {

class ReadBarrierTest : public AttachmentFixture {
 protected:
  void SetUp() override {
    AttachmentFixture::SetUp();
    const User& user = add_user(/*io_timeout=*/kIoTimeout);
    writer_host = &user.host;
    proto::AttachmentChange change = make_attach("writer");
    change.mutable_attach()->set_is_shared(true);
    writer = open_token(user, attach_token(change)).value();
    ASSERT_TRUE(write_block(writer, 'a'));
    reader = add_user().volume->create_view({});
  }

  // The write times out, and its packets are still on their way to the primary.
  void delay_write() {
    for (const SimulatedServer& server : cluster->get_servers())
      get_network().get_link(*writer_host, server.get_host()).conditions = {
          .minimum_delay = 3 * kIoTimeout, .maximum_delay = 3 * kIoTimeout};
    std::optional<Result<>> result;
    writer->write(kOffsetBytes, make_block('b'),
                  [&](const Result<>& outcome) { result = outcome; });
    ASSERT_TRUE(cluster->run_until([&] { return result.has_value(); }));
    ASSERT_EQ(get_error_code(result.value()), ErrorCode::kTimeout);
    writer_host->pause();
  }

  Handle add_shared_writer() {
    proto::AttachmentChange change = make_attach("other");
    change.mutable_attach()->set_is_shared(true);
    return open_token(add_user(), attach_token(change)).value();
  }

  void read_continuously() {
    reader->read(kOffsetBytes, kBlockBytes, [this](const Result<Buffer>& data) {
      read_count += data ? 1 : 0;
      read_continuously();
    });
  }

  static constexpr Duration kIoTimeout = 300ms;

  SimulatedHost* writer_host = nullptr;
  Handle writer;
  Handle reader;
  int read_count = 0;
};

TEST_F(ReadBarrierTest, DelayedWriteTakesEffectIfNobodyHasRead) {
  delay_write();
  cluster->run_for(2s);
  EXPECT_EQ(read_block(reader), 'b');
}

TEST_F(ReadBarrierTest, DelayedWriteDoesNotFollowALaterRead) {
  delay_write();
  ASSERT_EQ(read_block(reader), 'a');
  cluster->run_for(3 * kIoTimeout);
  // The refused write never returns.
  const Duration start_time = cluster->get_world().get_time();
  EXPECT_EQ(read_block(reader), 'a');
  EXPECT_LE(cluster->get_world().get_time() - start_time, ReadBarrier::kHoldTimeout + 200ms);
}

TEST_F(ReadBarrierTest, DelayedWriteDoesNotFollowALaterWrite) {
  const Handle other = add_shared_writer();
  delay_write();
  ASSERT_TRUE(write_block(other, 'c'));
  cluster->run_for(2s);
  EXPECT_EQ(read_block(reader), 'c');
}

TEST_F(ReadBarrierTest, DelayedWriteDoesNotFollowALaterWriteThatHasWaited) {
  const Handle other = add_shared_writer();
  delay_write();
  other->read(kOffsetBytes + kBlockBytes, kBlockBytes, [](const auto&) {});
  // The write of the block waits for that read.
  ASSERT_TRUE(cluster->wait_for_result<void>(
      [&](auto callback) { other->write_zeroes(kOffsetBytes, 2 * kBlockBytes, callback); }));
  cluster->run_for(2s);
  EXPECT_EQ(read_block(reader), '\0');
}

TEST_F(ReadBarrierTest, CountOfAnEarlierEpochDoesNotAdmitADelayedWrite) {
  for (int index = 0; index < 10; ++index) ASSERT_TRUE(read_block(writer));
  fail_primary();
  cluster->run_for(2s);
  ASSERT_TRUE(write_block(writer, 'a'));
  delay_write();
  ASSERT_EQ(read_block(reader), 'a');
  cluster->run_for(3s);
  EXPECT_EQ(read_block(reader), 'a');
}

TEST_F(ReadBarrierTest, ContinuousReadersStarveNoDistantWriter) {
  constexpr Duration kDelay = 10ms;
  for (const SimulatedServer& server : cluster->get_servers())
    get_network().get_link(*writer_host, server.get_host()).conditions = {.minimum_delay = kDelay,
                                                                          .maximum_delay = kDelay};
  for (int index = 0; index < 4; ++index) read_continuously();
  for (char value = 'c'; value < 'z'; ++value) {
    const int earlier_read_count = read_count;
    const Duration start_time = cluster->get_world().get_time();
    ASSERT_TRUE(write_block(writer, value));
    EXPECT_LT(cluster->get_world().get_time() - start_time, 3 * kDelay);
    EXPECT_GT(read_count, earlier_read_count);
  }
}

TEST_F(ReadBarrierTest, WriterOfAnotherRangeCostsNoRoundTrip) {
  constexpr Duration kDelay = 10ms;
  for (const SimulatedServer& server : cluster->get_servers())
    get_network().get_link(*writer_host, server.get_host()).conditions = {.minimum_delay = kDelay,
                                                                          .maximum_delay = kDelay};
  reader = add_shared_writer();
  std::function<void(uint64_t)> write_continuously = [&](uint64_t offset_bytes) {
    reader->write(offset_bytes, make_block('o'),
                  [&, offset_bytes](const Result<>&) { write_continuously(offset_bytes); });
  };
  write_continuously(kOffsetBytes + kBlockBytes);
  write_continuously(kOffsetBytes + 128 * kMiB);
  for (int index = 0; index < 20; ++index) {
    const Duration start_time = cluster->get_world().get_time();
    ASSERT_TRUE(write_block(writer, 'w'));
    EXPECT_LT(cluster->get_world().get_time() - start_time, 2 * kDelay);
  }
  reader.reset();
}

TEST_F(ReadBarrierTest, SharedWritersThatReadOneBlockBothProgress) {
  reader = add_shared_writer();
  int write_count = 0;
  std::function<void()> write_continuously = [&] {
    reader->write(kOffsetBytes, make_block('o'), [&](const Result<>& result) {
      write_count += result ? 1 : 0;
      write_continuously();
    });
  };
  write_continuously();
  read_continuously();
  for (int index = 0; index < 50; ++index) {
    ASSERT_TRUE(write_block(writer, 'w'));
    ASSERT_TRUE(read_block(writer));
  }
  EXPECT_GE(write_count, 20);
  reader.reset();
}

}  // namespace
}  // namespace buddy
