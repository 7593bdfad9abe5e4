#include "replication/role/attach_fence.h"

#include <gtest/gtest.h>

#include "simulator/simulated_world.h"

namespace buddy {
namespace {

constexpr ClientId kClient{1};
constexpr ClientId kOtherClient{2};

class AttachFenceTest : public testing::Test {
 protected:
  // Commits the decision at once.
  ReplyStatus submit_change(ClientId client, Operation operation, uint64_t connection_number,
                            uint32_t flags = 0) {
    const auto decision =
        fence.decide_change({.header = {.attach_generation = copy.attachment.generation,
                                        .connection_number = connection_number,
                                        .operation = operation,
                                        .flags = flags},
                             .client = client});
    if (const auto* status = std::get_if<ReplyStatus>(&decision)) return *status;
    copy.attachment = std::get<Attachment>(decision);
    return ReplyStatus::kOk;
  }

  SimulatedWorld world;
  CopyState copy;
  ClientPresence presence = ClientPresence::kConnected;
  AttachFence fence{world.add_host("server"), copy, [this](ClientId) { return presence; }};
};

TEST_F(AttachFenceTest, RefusesAbandonedAttachThatArrivesAfterItsDetach) {
  EXPECT_EQ(submit_change(kClient, Operation::kDetach, 8), ReplyStatus::kOk);
  EXPECT_EQ(submit_change(kClient, Operation::kAttach, 7), ReplyStatus::kSuperseded);
  EXPECT_EQ(submit_change(kOtherClient, Operation::kAttach, 1), ReplyStatus::kOk);
}

TEST_F(AttachFenceTest, AbandonedForcedAttachDoesNotFenceHolder) {
  ASSERT_EQ(submit_change(kOtherClient, Operation::kAttach, 1), ReplyStatus::kOk);
  EXPECT_EQ(submit_change(kClient, Operation::kDetach, 8), ReplyStatus::kOk);
  EXPECT_EQ(submit_change(kClient, Operation::kAttach, 7, kForceFlag), ReplyStatus::kSuperseded);
  EXPECT_EQ(copy.attachment.client, kOtherClient);
}

TEST_F(AttachFenceTest, RefusesAbandonedAttachThatArrivesAfterRefusedRetry) {
  ASSERT_EQ(submit_change(kOtherClient, Operation::kAttach, 1), ReplyStatus::kOk);
  EXPECT_EQ(submit_change(kClient, Operation::kAttach, 8), ReplyStatus::kAttachedElsewhere);
  presence = ClientPresence::kAbsent;
  world.run_for(10s);
  EXPECT_EQ(submit_change(kClient, Operation::kAttach, 7), ReplyStatus::kSuperseded);
  EXPECT_EQ(submit_change(kClient, Operation::kAttach, 9), ReplyStatus::kOk);
}

}  // namespace
}  // namespace buddy
