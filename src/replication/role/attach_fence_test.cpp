#include "replication/role/attach_fence.h"

#include <gtest/gtest.h>

#include "simulator/simulated_world.h"

namespace buddy {
namespace {

constexpr ClientId kClient{1};
constexpr ClientId kOtherClient{5};
constexpr ClientId kThirdClient{3};
constexpr uint64_t kOwner = 7;

class AttachFenceTest : public testing::Test, public ClientDirectory {
 protected:
  ClientPresence probe_client(ClientId) override { return presence; }
  ClientPath probe_path(ClientId, MonotonicTime, bool) override { return ClientPath::kSilent; }
  std::string describe_client(ClientId client) const override { return fmt::to_string(client); }
  void send_notice(ClientId, const ReconnectNotice&) override {}
  bool confirm_notice(ClientId, MonotonicTime) override { return false; }

  // Commits the decision at once.
  ReplyStatus submit_request(ClientId client, ClientRequest header, Buffer data = {}) {
    header.attach_generation = copy.attachment.generation;
    const PendingRequest request{.header = header, .data = std::move(data), .client = client};
    const auto decision = fence->decide_change(request);
    const auto* status = std::get_if<ReplyStatus>(&decision);
    if (status == nullptr) copy.attachment = std::get<Attachment>(decision);
    report = fence->make_report(request);
    return status == nullptr ? ReplyStatus::kOk : *status;
  }

  WriteClaim request_claim(ClientId client, const ClaimRequest& request = {}) {
    EXPECT_EQ(submit_request(client, {.operation = Operation::kRequestClaim, .flags = kReaderFlag},
                             Buffer::copy_from(encode_struct(request))),
              ReplyStatus::kOk);
    return decode_claim(report.span()).value();
  }

  ReplyStatus record_client(const ClientRecord& record) {
    return submit_request(kClient, {.operation = Operation::kRecordClient},
                          Buffer::copy_from(encode_struct(record)));
  }

  std::vector<ClientRecord> list_records(ClientKey key) {
    request_claim(kClient, {.key = key});
    return decode_client_records(report.span().subspan(sizeof(ClaimReport)));
  }

  bool is_shared_claim_valid(const WriteClaim& claim) {
    request_claim(kClient, {.shared_claim = claim});
    ByteSpan bytes = report.span();
    ClaimReport decoded;
    return consume_struct(bytes, decoded) && decoded.is_shared_claim_valid != 0;
  }

  ReplyStatus submit_claim_once(ClientId client, const WriteClaim& claim, uint32_t flags = 0) {
    return submit_request(client, {.operation = Operation::kAttach, .flags = flags},
                          encode_claim(claim));
  }

  // Repeats the attach after kGenerationMismatch, as a live client does.
  ReplyStatus submit_claim(ClientId client, const WriteClaim& claim, uint32_t flags = 0) {
    const ReplyStatus status = submit_claim_once(client, claim, flags);
    return status == ReplyStatus::kGenerationMismatch ? submit_claim_once(client, claim, flags)
                                                      : status;
  }

  ReplyStatus submit_change(ClientId client, Operation operation, uint64_t connection_number,
                            uint32_t flags = 0) {
    return submit_request(
        client, {.connection_number = connection_number, .operation = operation, .flags = flags});
  }

  ReplyStatus submit_attach(ClientId client, uint32_t flags = 0) {
    return submit_request(client, {.operation = Operation::kAttach, .flags = flags});
  }

  ReplyStatus allow_handover(uint64_t timeout_seconds = 60) {
    return submit_request(
        ClientId{9}, {.length_bytes = timeout_seconds, .operation = Operation::kAllowHandover});
  }

  void start_epoch() { fence.emplace(host, copy, *this); }

  SimulatedWorld world;
  SimulatedHost& host = world.add_host("server");
  CopyState copy{.attachment = {.owner = kOwner, .last_owner = kOwner}};
  Buffer report;
  ClientPresence presence = ClientPresence::kConnected;
  std::optional<AttachFence> fence{std::in_place, host, copy, *this};
};

TEST_F(AttachFenceTest, ClientRecordOutlastsOtherWritersAndARollback) {
  const ClientKey key = make_client_key(ClientKind::kTag, "vm");
  ClientRecord record{request_claim(kClient), key, ClientState::kOpen};
  ASSERT_EQ(record_client(record), ReplyStatus::kOk);
  ASSERT_EQ(submit_claim(kClient, record.claim), ReplyStatus::kOk);
  ASSERT_EQ(submit_attach(kThirdClient, kForceFlag), ReplyStatus::kOk);
  ASSERT_EQ(allow_handover(), ReplyStatus::kOk);
  fence->begin_rollback(5);
  fence->end_rollback(RollbackOutcome::kComplete);
  copy.attachment = fence->end_reservation();
  start_epoch();
  world.run_for(kClientPresenceTimeout);

  EXPECT_TRUE(list_records(make_client_key(ClientKind::kTag, "other")).empty());
  const std::vector<ClientRecord> records = list_records(key);
  ASSERT_EQ(records.size(), 1U);
  EXPECT_EQ(records[0].has_written, 1);
  EXPECT_FALSE(records[0].is_current(copy.attachment.owner));
  record.state = ClientState::kAbsent;
  ASSERT_EQ(record_client(record), ReplyStatus::kOk);
  EXPECT_TRUE(list_records(key).empty());
}

TEST_F(AttachFenceTest, RecordedClientPreventsAReservationWithoutItsGateway) {
  ClientRecord record{request_claim(kClient), make_client_key(ClientKind::kAnonymous),
                      ClientState::kOpen};
  ASSERT_EQ(record_client(record), ReplyStatus::kOk);
  start_epoch();
  world.run_for(kClientPresenceTimeout);
  EXPECT_EQ(submit_change(kThirdClient, Operation::kReserve, 0), ReplyStatus::kAttachedElsewhere);
  record.state = ClientState::kAbandoned;
  ASSERT_EQ(record_client(record), ReplyStatus::kOk);
  EXPECT_EQ(submit_change(kThirdClient, Operation::kReserve, 0), ReplyStatus::kOk);
}

// kClient holds the volume for an anonymous session.
class ForgottenSessionTest : public AttachFenceTest {
 protected:
  void SetUp() override {
    world.run_for(kClientPresenceTimeout);
    record.claim = request_claim(kClient);
    ASSERT_EQ(record_client(record), ReplyStatus::kOk);
    ASSERT_EQ(submit_claim(kClient, record.claim), ReplyStatus::kOk);
  }

  void forget_clients(ClientPresence holder_presence) {
    presence = holder_presence;
    ASSERT_EQ(submit_change(ClientId{9}, Operation::kForgetClients, 0, kForceFlag),
              ReplyStatus::kOk);
    EXPECT_NE(copy.attachment.client_records, "");
    presence = ClientPresence::kAbsent;
  }

  bool has_record_after_takeover() {
    EXPECT_EQ(submit_attach(kThirdClient, kForceFlag), ReplyStatus::kOk);
    return !copy.attachment.client_records.empty();
  }

  ClientRecord record{.key = make_client_key(ClientKind::kAnonymous), .state = ClientState::kOpen};
};

TEST_F(ForgottenSessionTest, EndsWithTheNextWriter) {
  forget_clients(ClientPresence::kAbsent);
  EXPECT_FALSE(has_record_after_takeover());
}

TEST_F(ForgottenSessionTest, StaysIfItsGatewayMayBeConnected) {
  forget_clients(ClientPresence::kConnected);
  forget_clients(ClientPresence::kUnconfirmed);
  EXPECT_TRUE(has_record_after_takeover());
}

TEST_F(ForgottenSessionTest, StaysIfItsGatewayReconnects) {
  forget_clients(ClientPresence::kAbsent);
  presence = ClientPresence::kConnected;
  EXPECT_TRUE(has_record_after_takeover());
}

TEST_F(ForgottenSessionTest, StaysIfItsGatewaySendsARequest) {
  forget_clients(ClientPresence::kAbsent);
  fence->check_request({.header = {.operation = Operation::kRead}, .client = kClient});
  EXPECT_TRUE(has_record_after_takeover());
}

TEST_F(ForgottenSessionTest, StaysIfARestartedGatewayResumesIt) {
  forget_clients(ClientPresence::kAbsent);
  ASSERT_EQ(submit_claim(kOtherClient, record.claim), ReplyStatus::kOk);
  EXPECT_TRUE(has_record_after_takeover());
}

TEST_F(AttachFenceTest, StoresNoInvalidClientRecord) {
  const WriteClaim claim = request_claim(kClient);
  const ClientKey key = make_client_key(ClientKind::kTag, "vm");
  EXPECT_EQ(record_client({claim, ClientKey{}, ClientState::kOpen}), ReplyStatus::kInvalidRequest);
  EXPECT_EQ(record_client({claim, key, ClientState{9}}), ReplyStatus::kInvalidRequest);
  EXPECT_EQ(record_client({{claim.owner, UINT64_MAX}, key, ClientState::kOpen}), ReplyStatus::kOk);
  EXPECT_EQ(copy.attachment.client_records, "");
}

TEST_F(AttachFenceTest, WriteOfTheResumedHolderVoidsASharedClaim) {
  ASSERT_EQ(submit_attach(kThirdClient), ReplyStatus::kOk);
  presence = ClientPresence::kAbsent;
  world.run_for(kClientPresenceTimeout);
  const WriteClaim claim = request_claim(kClient);
  EXPECT_TRUE(is_shared_claim_valid(claim));
  fence->record_write(++copy.watermark);
  EXPECT_FALSE(is_shared_claim_valid(claim));
}

TEST_F(AttachFenceTest, ClaimServesUntilAnotherClientAttaches) {
  const WriteClaim claim = request_claim(kClient);
  const WriteClaim other_claim = request_claim(kThirdClient);
  ASSERT_EQ(submit_claim(kClient, claim), ReplyStatus::kOk);
  EXPECT_FALSE(request_claim(kThirdClient).is_granted());
  EXPECT_EQ(submit_claim(kOtherClient, claim), ReplyStatus::kOk);
  EXPECT_EQ(submit_change(kOtherClient, Operation::kDetach, 0), ReplyStatus::kOk);
  EXPECT_EQ(submit_claim(kThirdClient, other_claim), ReplyStatus::kFenced);
  EXPECT_EQ(submit_claim(kClient, claim), ReplyStatus::kOk);
  EXPECT_EQ(submit_attach(kThirdClient, kForceFlag), ReplyStatus::kOk);
  EXPECT_EQ(submit_change(kThirdClient, Operation::kDetach, 0), ReplyStatus::kOk);
  EXPECT_EQ(submit_claim(kClient, claim), ReplyStatus::kFenced);
}

TEST_F(AttachFenceTest, ClaimYieldsToTheResumedOwnerAndEndsWithItsWrite) {
  const WriteClaim claim = request_claim(kClient);
  ASSERT_EQ(submit_claim(kClient, claim), ReplyStatus::kOk);
  ASSERT_EQ(submit_change(kClient, Operation::kDetach, 0), ReplyStatus::kOk);
  const WriteClaim other_claim = request_claim(kThirdClient);
  ASSERT_EQ(submit_claim(kClient, claim), ReplyStatus::kOk);
  EXPECT_EQ(submit_claim(kThirdClient, other_claim), ReplyStatus::kWaitingForDetach);
  EXPECT_EQ(submit_claim(kThirdClient, other_claim, kDetachWaitExpiredFlag),
            ReplyStatus::kAttachedElsewhere);
  fence->record_write(++copy.watermark);
  ASSERT_EQ(submit_change(kClient, Operation::kDetach, 0), ReplyStatus::kOk);
  EXPECT_EQ(submit_claim(kThirdClient, other_claim), ReplyStatus::kFenced);
  start_epoch();
  EXPECT_EQ(submit_claim(kThirdClient, other_claim), ReplyStatus::kFenced);
}

TEST_F(AttachFenceTest, AttachThatMayPrecedeAnotherClaimIsRepeatedOnce) {
  const WriteClaim claim = request_claim(kClient);
  const WriteClaim later_claim = request_claim(kThirdClient);
  EXPECT_EQ(submit_claim_once(kClient, claim), ReplyStatus::kGenerationMismatch);
  EXPECT_TRUE(is_shared_claim_valid(later_claim));
  request_claim(kThirdClient);
  EXPECT_EQ(submit_claim_once(kClient, claim), ReplyStatus::kOk);
}

TEST_F(AttachFenceTest, OnlyAnAttachThatBeganAfterThePermitFencesAnAbsentHolder) {
  ASSERT_EQ(submit_attach(kClient), ReplyStatus::kOk);
  ASSERT_EQ(allow_handover(), ReplyStatus::kOk);
  presence = ClientPresence::kAbsent;
  world.run_for(61s);
  EXPECT_EQ(submit_request(kThirdClient, {.length_bytes = 1100, .operation = Operation::kAttach}),
            ReplyStatus::kPermitExpired);
  EXPECT_EQ(submit_request(kThirdClient, {.length_bytes = 900, .operation = Operation::kAttach}),
            ReplyStatus::kOk);
}

TEST_F(AttachFenceTest, OwnerWaitsUntilANewPrimaryKnowsThatItsHolderIsIdle) {
  const ClaimRequest query{.key = make_client_key(ClientKind::kTag, "vm")};
  const ClientRecord record{request_claim(kClient), query.key, ClientState::kOpen};
  ASSERT_EQ(record_client(record), ReplyStatus::kOk);
  ASSERT_EQ(submit_claim(kClient, record.claim), ReplyStatus::kOk);
  start_epoch();
  EXPECT_EQ(submit_request(kThirdClient, {.operation = Operation::kRequestClaim},
                           Buffer::copy_from(encode_struct(query))),
            ReplyStatus::kWaitingForDetach);
  ASSERT_EQ(submit_change(kClient, Operation::kInspect, 0, kReaderFlag | kNoWriterFlag),
            ReplyStatus::kOk);
  EXPECT_TRUE(request_claim(kThirdClient, query).is_granted());
}

TEST_F(AttachFenceTest, RenewalWaitsUntilAnIdleHolderHasCheckedItsProcess) {
  const auto report_idle_holder = [this] {
    EXPECT_EQ(submit_change(kClient, Operation::kInspect, 0, kReaderFlag | kNoWriterFlag),
              ReplyStatus::kOk);
    world.run_for(500ms);
  };
  ASSERT_EQ(submit_attach(kClient), ReplyStatus::kOk);
  report_idle_holder();
  ASSERT_EQ(allow_handover(), ReplyStatus::kOk);
  for (int report_count = 0; report_count < 2; ++report_count) {
    EXPECT_EQ(allow_handover(), ReplyStatus::kWaitingForDetach);
    report_idle_holder();
  }
  EXPECT_EQ(allow_handover(), ReplyStatus::kOk);
  EXPECT_EQ(allow_handover(), ReplyStatus::kWaitingForDetach);
  world.run_for(kClientPresenceTimeout);
  EXPECT_EQ(allow_handover(), ReplyStatus::kOk);
}

TEST_F(AttachFenceTest, ClaimOutlastsItsPermitButNotARevocation) {
  ASSERT_EQ(submit_attach(kClient), ReplyStatus::kOk);
  ASSERT_EQ(allow_handover(), ReplyStatus::kOk);
  const WriteClaim revoked_claim = request_claim(kThirdClient);
  ASSERT_EQ(allow_handover(0), ReplyStatus::kOk);
  EXPECT_EQ(submit_claim(kThirdClient, revoked_claim), ReplyStatus::kAttachedElsewhere);
  EXPECT_FALSE(request_claim(kThirdClient).is_granted());
  ASSERT_EQ(allow_handover(), ReplyStatus::kOk);
  EXPECT_EQ(submit_claim(kThirdClient, revoked_claim), ReplyStatus::kAttachedElsewhere);
  const WriteClaim claim = request_claim(kThirdClient);
  for (int index = 0; index < 1000; ++index) ASSERT_EQ(allow_handover(), ReplyStatus::kOk);
  world.run_for(61s);
  copy.attachment = fence->expire_permit();
  EXPECT_EQ(submit_claim(kThirdClient, revoked_claim), ReplyStatus::kAttachedElsewhere);
  EXPECT_EQ(submit_claim(kThirdClient, claim), ReplyStatus::kOk);
}

TEST_F(AttachFenceTest, PermitAdmitsOneOfTwoAttachesWhichSurvivesItsExpiry) {
  ASSERT_EQ(submit_attach(kClient), ReplyStatus::kOk);
  ASSERT_EQ(allow_handover(), ReplyStatus::kOk);
  EXPECT_EQ(submit_attach(kOtherClient), ReplyStatus::kOk);
  const WriteClaim claim = decode_claim(report.span()).value();
  EXPECT_EQ(submit_attach(kThirdClient), ReplyStatus::kAttachedElsewhere);
  EXPECT_EQ(copy.attachment.client, kClient);
  start_epoch();
  world.run_for(61s);
  EXPECT_EQ(submit_claim(kOtherClient, claim), ReplyStatus::kOk);
}

TEST_F(AttachFenceTest, ForcedAttachFencesTheHolderUnderAPermit) {
  ASSERT_EQ(submit_attach(kClient), ReplyStatus::kOk);
  ASSERT_EQ(allow_handover(), ReplyStatus::kOk);
  EXPECT_EQ(submit_attach(kThirdClient, kForceFlag), ReplyStatus::kOk);
  EXPECT_EQ(copy.attachment.client, kThirdClient);
}

TEST_F(AttachFenceTest, AttachOfAnEvenClientStartsNoRollback) {
  EXPECT_EQ(submit_attach(ClientId{4}), ReplyStatus::kInvalidRequest);
  EXPECT_EQ(fence->get_rollback_snapshot(), 0U);
}

TEST_F(AttachFenceTest, ClaimWithAnOwnerThatWasNeverGrantedIsRefused) {
  WriteClaim claim = request_claim(kClient);
  for (const uint64_t owner :
       {uint64_t{0}, kOwner - 1, kOwner + kOwnerStride, uint64_t{UINT64_MAX}}) {
    claim.owner = owner;
    EXPECT_EQ(submit_claim(kClient, claim), ReplyStatus::kFenced) << owner;
  }
}

TEST_F(AttachFenceTest, CancelledReservationLeavesADisconnectedHolderAttached) {
  ASSERT_EQ(submit_attach(kClient), ReplyStatus::kOk);
  const PendingRequest write{
      .header = {.attach_generation = copy.attachment.generation, .operation = Operation::kWrite},
      .client = kClient};
  world.run_for(kClientPresenceTimeout);
  EXPECT_EQ(submit_change(kThirdClient, Operation::kReserve, 0, kForceFlag),
            ReplyStatus::kAttachedElsewhere);
  presence = ClientPresence::kAbsent;
  EXPECT_EQ(submit_change(kThirdClient, Operation::kReserve, 0), ReplyStatus::kAttachedElsewhere);
  ASSERT_EQ(submit_change(kThirdClient, Operation::kReserve, 0, kForceFlag), ReplyStatus::kOk);
  EXPECT_EQ(submit_change(kThirdClient, Operation::kReserve, 0), ReplyStatus::kAttachedElsewhere);
  EXPECT_EQ(fence->check_request(write), ReplyStatus::kRollingBack);
  EXPECT_EQ(submit_attach(kThirdClient, kForceFlag), ReplyStatus::kRollingBack);
  copy.attachment = fence->end_reservation();
  EXPECT_EQ(fence->check_request(write), ReplyStatus::kOk);
}

TEST_F(AttachFenceTest, StandbyKeepsOthersOutAfterTheHolderHasDetached) {
  ASSERT_EQ(submit_attach(kClient), ReplyStatus::kOk);
  ASSERT_EQ(allow_handover(), ReplyStatus::kOk);
  ASSERT_EQ(submit_attach(kOtherClient), ReplyStatus::kOk);
  ASSERT_EQ(submit_change(kClient, Operation::kDetach, 0), ReplyStatus::kOk);
  EXPECT_EQ(submit_attach(kThirdClient), ReplyStatus::kAttachedElsewhere);
  copy.attachment = fence->expire_permit();
  start_epoch();
  EXPECT_EQ(submit_attach(kThirdClient), ReplyStatus::kWaitingForWriter);
}

TEST_F(AttachFenceTest, UnconfirmedStandbyDelaysAnotherUntilItsWaitExpires) {
  ASSERT_EQ(submit_attach(kClient), ReplyStatus::kOk);
  ASSERT_EQ(allow_handover(), ReplyStatus::kOk);
  ASSERT_EQ(submit_attach(kOtherClient), ReplyStatus::kOk);
  presence = ClientPresence::kUnconfirmed;
  EXPECT_EQ(submit_attach(kThirdClient), ReplyStatus::kWaitingForWriter);
  EXPECT_EQ(submit_attach(kThirdClient, kWaitExpiredFlag), ReplyStatus::kOk);
  EXPECT_EQ(copy.attachment.client, kClient);
}

TEST_F(AttachFenceTest, PermitExpires) {
  EXPECT_EQ(allow_handover(kMaxHandoverTimeout / 1s + 1), ReplyStatus::kInvalidRequest);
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
