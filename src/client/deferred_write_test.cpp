// Writes that the primary refuses with kWaitingForSpace.

#include "client/client_fixture.h"
#include "health/stall_bound.h"

namespace buddy::test {
namespace {

class DeferredWriteTest : public ClientFixture {
 protected:
  // The writes exceed the limits of both the requests and the bytes in flight.
  DeferredWriteTest() {
    client =
        create_client(client_host, {.controller_addresses = {"controller:1"}, .io_timeout = 1min});
    attach_volume();
    primary.on_request = [this](const ReceivedRequest& request) {
      if (request.operation == Operation::kRead)
        return request.reply({}, Buffer::allocate_zeroed(request.length_bytes));
      const bool is_refused = request.operation == Operation::kWrite && !has_space;
      refusal_count += is_refused ? 1 : 0;
      request.reply({.status = is_refused ? ReplyStatus::kWaitingForSpace : ReplyStatus::kOk});
    };
    volume->write(kGiB, Buffer::allocate_zeroed(2 * kMaxBytesInFlight), writes[0].make_callback());
    for (size_t index = 1; index < writes.size(); ++index) write_block(index, writes[index]);
  }

  std::vector<Outcome<>> writes{2 * kMaxRequestsInFlight};
  bool has_space = false;
  int refusal_count = 0;
};

TEST_F(DeferredWriteTest, DelaysNoRead) {
  Outcome<Buffer> read;
  volume->read(0, kBlockBytes, read.make_callback());
  world.run_for(1s);
  EXPECT_TRUE(read.has_succeeded());
  EXPECT_TRUE(std::ranges::all_of(writes, &Outcome<>::is_pending));
}

TEST_F(DeferredWriteTest, IsRepeatedRarelyUntilThereIsSpace) {
  world.run_for(1s);
  refusal_count = 0;
  world.run_for(10s);
  EXPECT_GE(refusal_count, 10);
  EXPECT_LE(refusal_count, 21);
  EXPECT_TRUE(buddy.requests.empty());
  has_space = true;
  world.run_for(2s);
  EXPECT_TRUE(std::ranges::all_of(writes, &Outcome<>::has_succeeded));
}

TEST_F(DeferredWriteTest, FailsAheadOfADetach) {
  Outcome<> detach;
  volume->detach(detach.make_callback());
  world.run_for(kStallBound);
  EXPECT_TRUE(detach.has_succeeded());
  for (const Outcome<>& write : writes) EXPECT_EQ(write.get_error_code(), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace buddy::test
