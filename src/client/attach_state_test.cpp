#include "client/attach_state.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

TEST(AttachStateTest, WaitForAWriterExcludesOutagesAndEarlierRequests) {
  AttachState state;
  const MonotonicTime start_time{};
  const auto is_wait_expired = [&](Duration submit_offset) {
    ClientRequest request{.operation = Operation::kAttach};
    state.authorize_request(request, start_time + submit_offset);
    return (request.flags & kWaitExpiredFlag) != 0;
  };
  for (const Duration offset : {0s, 1s, 2s, 20s}) {
    state.record_writer_wait(ReplyStatus::kWaitingForWriter, start_time, start_time + offset);
  }
  EXPECT_FALSE(is_wait_expired(0s));
  state.record_writer_wait(ReplyStatus::kWaitingForWriter, start_time, start_time + 21s);
  EXPECT_TRUE(is_wait_expired(0s));
  EXPECT_FALSE(is_wait_expired(30s));
  state.record_writer_wait(ReplyStatus::kWaitingForWriter, start_time + 30s, start_time + 30s);
  EXPECT_FALSE(is_wait_expired(30s));
}

TEST(AttachStateTest, ConnectedWriterRestartsOnlyTheWaitForItsAbsence) {
  for (const auto status : {ReplyStatus::kWaitingForDetach, ReplyStatus::kAttachedElsewhere}) {
    AttachState state;
    const MonotonicTime start_time{};
    for (Duration offset = 0s; offset <= 4s; offset += 500ms) {
      state.record_writer_wait(offset == 1s ? status : ReplyStatus::kWaitingForWriter, start_time,
                               start_time + offset);
    }
    ClientRequest request{.operation = Operation::kAttach};
    state.authorize_request(request, start_time);
    EXPECT_EQ(request.flags, kDetachWaitExpiredFlag);
  }
}

}  // namespace
}  // namespace buddy
