#include "replication/role/attach_fence.h"

#include <gtest/gtest.h>

#include "simulator/simulated_world.h"

namespace buddy {
namespace {

constexpr ClientId kClient{1};
constexpr ClientId kOtherClient{2};
constexpr ClientId kThirdClient{3};
constexpr uint64_t kOwner = 8;  // Of the first attach.

class AttachFenceTest : public testing::Test, public ClientDirectory {
 protected:
  ClientPresence get_presence(ClientId) const override { return presence; }
  std::string describe_client(ClientId client) const override { return fmt::to_string(client); }
  void send_notice(ClientId, const ReconnectNotice&) override {}

  // Commits the decision at once.
  ReplyStatus submit_request(ClientId client, ClientRequest header) {
    header.attach_generation = copy.attachment.generation;
    const auto decision = fence->decide_change({.header = header, .client = client});
    if (const auto* status = std::get_if<ReplyStatus>(&decision)) return *status;
    copy.attachment = std::get<Attachment>(decision);
    return ReplyStatus::kOk;
  }

  ReplyStatus submit_change(ClientId client, Operation operation, uint64_t connection_number,
                            uint32_t flags = 0) {
    return submit_request(
        client, {.connection_number = connection_number, .operation = operation, .flags = flags});
  }

  ReplyStatus submit_attach(ClientId client, uint32_t flags = 0, uint64_t owner = 0) {
    return submit_request(client,
                          {.owner = owner, .operation = Operation::kAttach, .flags = flags});
  }

  ReplyStatus allow_handover(uint64_t timeout_seconds = 60) {
    return submit_request(
        ClientId{9}, {.length_bytes = timeout_seconds, .operation = Operation::kAllowHandover});
  }

  void start_epoch() { fence.emplace(host, copy, *this); }

  SimulatedWorld world;
  SimulatedHost& host = world.add_host("server");
  CopyState copy{.attachment = {.owner = kOwner - 1, .last_owner = kOwner - 1}};
  ClientPresence presence = ClientPresence::kConnected;
  std::optional<AttachFence> fence{std::in_place, host, copy, *this};
};

TEST_F(AttachFenceTest, OwnerResumesUntilAnotherAttaches) {
  ASSERT_EQ(submit_attach(kClient), ReplyStatus::kOk);
  EXPECT_EQ(submit_attach(kOtherClient, kResumeFlag, kOwner), ReplyStatus::kOk);
  EXPECT_EQ(submit_change(kOtherClient, Operation::kDetach, 0), ReplyStatus::kOk);
  EXPECT_EQ(submit_attach(kClient, kResumeFlag, kOwner), ReplyStatus::kOk);
  EXPECT_EQ(submit_attach(kThirdClient, kForceFlag), ReplyStatus::kOk);
  EXPECT_EQ(submit_change(kThirdClient, Operation::kDetach, 0), ReplyStatus::kOk);
  EXPECT_EQ(submit_attach(kClient, kResumeFlag, kOwner), ReplyStatus::kFenced);
  EXPECT_EQ(submit_attach(kClient, kResumeFlag, kOwner + 2), ReplyStatus::kFenced);
}

TEST_F(AttachFenceTest, PermitAdmitsOneOfTwoClientsAndItsRetryInALaterEpoch) {
  ASSERT_EQ(submit_attach(kClient), ReplyStatus::kOk);
  ASSERT_EQ(allow_handover(), ReplyStatus::kOk);
  EXPECT_EQ(submit_attach(kOtherClient, kForceFlag), ReplyStatus::kHandoverOffered);
  EXPECT_EQ(submit_attach(kThirdClient), ReplyStatus::kHandoverOffered);
  EXPECT_EQ(submit_attach(kOtherClient, kStandbyFlag, kOwner), ReplyStatus::kOk);
  EXPECT_EQ(submit_attach(kThirdClient, kStandbyFlag, kOwner), ReplyStatus::kAttachedElsewhere);
  start_epoch();
  EXPECT_EQ(submit_attach(kOtherClient, kStandbyFlag, kOwner), ReplyStatus::kOk);
  EXPECT_EQ(copy.attachment.client, kClient);
}

TEST_F(AttachFenceTest, StandbyKeepsOthersOutAfterTheHolderHasDetached) {
  ASSERT_EQ(submit_attach(kClient), ReplyStatus::kOk);
  ASSERT_EQ(allow_handover(), ReplyStatus::kOk);
  ASSERT_EQ(submit_attach(kOtherClient, kStandbyFlag, kOwner), ReplyStatus::kOk);
  ASSERT_EQ(submit_change(kClient, Operation::kDetach, 0), ReplyStatus::kOk);
  EXPECT_EQ(submit_attach(kThirdClient), ReplyStatus::kAttachedElsewhere);
  start_epoch();
  EXPECT_EQ(submit_attach(kThirdClient), ReplyStatus::kUnavailable);
}

TEST_F(AttachFenceTest, PermitExpires) {
  EXPECT_EQ(allow_handover(0), ReplyStatus::kInvalidRequest);
  ASSERT_EQ(submit_attach(kClient), ReplyStatus::kOk);
  ASSERT_EQ(allow_handover(), ReplyStatus::kOk);
  EXPECT_FALSE(fence->has_expired_permit());
  world.run_for(61s);
  EXPECT_EQ(submit_attach(kOtherClient), ReplyStatus::kAttachedElsewhere);
  ASSERT_TRUE(fence->has_expired_permit());
  copy.attachment = fence->expire_permit();
  start_epoch();
  EXPECT_EQ(submit_attach(kOtherClient), ReplyStatus::kAttachedElsewhere);
}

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
