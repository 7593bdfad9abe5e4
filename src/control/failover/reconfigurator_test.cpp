#include <gtest/gtest.h>

#include "control/testing/fake_cluster.h"

namespace buddy::control_testing {
namespace {

class ReconfigurationTest : public testing::Test, public SingleVolumeCluster {};

TEST_F(ReconfigurationTest, ReplacedMemberIsRetainedAndNewBuddyJoinsEmptyInThirdZone) {
  FakeServer& new_buddy = replace_buddy(900);
  const Copy& retained = *get_volume().find_copy(buddy.get_disk());
  EXPECT_EQ(retained.coverage, (SequenceRanges{{0, 900}}));
  EXPECT_EQ(retained.keep_through, 900U);
  const Copy& joined = *get_volume().find_copy(new_buddy.get_disk());
  EXPECT_EQ(joined.coverage, (SequenceRanges{{900, kMaxSequence}}));
  EXPECT_FALSE(joined.is_reserved);
  EXPECT_NE(new_buddy.description.zone(), primary.description.zone());
  EXPECT_NE(new_buddy.description.zone(), buddy.description.zone());
  EXPECT_FALSE(new_buddy.views.at(1).is_buddy_complete());
  EXPECT_EQ(primary.views.at(1).retained(0), to_integer(buddy.get_disk()));
}

TEST_F(ReconfigurationTest, RepeatedAttemptGetsSameGrantAndNewAttemptVoidsIt) {
  const proto::Grant first = request_grant(primary);
  send(primary, "partner_requests <volume: 1 known_epoch: {} attempt: {}>", get_volume().epoch,
       first.attempt());
  EXPECT_EQ(primary.received.grants(0).epoch(), first.epoch());
  const proto::Grant second = request_grant(primary);
  EXPECT_FALSE(commit(primary, first, 5));
  EXPECT_EQ(primary.received.refusals_size(), 1);
  EXPECT_TRUE(commit(primary, second, 5));
  EXPECT_TRUE(commit(primary, second, 5));
  EXPECT_EQ(primary.received.refusals_size(), 0);
}

TEST_F(ReconfigurationTest, NonMemberGetsViewInsteadOfGrant) {
  replace_buddy(900);
  buddy.start();
  world.run_for(100ms);
  EXPECT_EQ(request_grant(buddy).epoch(), 0U);
  EXPECT_EQ(buddy.views.at(1).epoch(), to_integer(get_volume().epoch));
}

TEST_F(ReconfigurationTest, FailedCompleteCopyPrecedesUntriedIncompleteCopy) {
  FakeServer& second_buddy = replace_buddy(10);
  FakeServer& third_buddy = replace_buddy(20);
  primary.stop();
  buddy.start();
  world.run_for(100ms);
  const std::string age = "age_milliseconds: 5000";
  ASSERT_TRUE(commit(third_buddy, request_grant(third_buddy, "partner_health: 3 " + age), 30));
  primary.start();
  second_buddy.start();
  world.run_for(100ms);
  const uint64_t complete_disk = to_integer(primary.get_disk());
  const proto::Grant grant =
      request_grant(third_buddy, fmt::format("failed_candidates: {} {}", complete_disk, age));
  EXPECT_EQ(grant.candidate(), complete_disk);
}

TEST_F(ReconfigurationTest, BacklogAcceptsTimelyLinkThatIsNotThreeTimesFaster) {
  const uint64_t candidate = request_grant(primary).candidate();
  for (const bool has_backlog : {false, true}) {
    send(primary,
         "partner_requests <volume: 1 known_epoch: {} attempt: {} partner_health: 1 "
         "age_milliseconds: 5000 has_client_backlog: {}> "
         "links <peer: {} round_trip_microseconds: 600000 is_lagging: true> "
         "links <peer: {} round_trip_microseconds: 300000>",
         get_volume().epoch, has_backlog ? 1001 : 1000, has_backlog, buddy.get_disk(), candidate);
    ASSERT_EQ(primary.received.grants_size(), 1);
    EXPECT_EQ(primary.received.grants(0).candidate() == candidate, has_backlog);
  }
}

TEST_F(ReconfigurationTest, HoldExcludesOtherMemberUntilAbandoned) {
  const proto::Grant grant = request_grant(primary);
  EXPECT_EQ(request_grant(buddy, kRenewal).epoch(), 0U);
  send(primary, "abandoned_grants <volume: 1 epoch: {}>", grant.epoch());
  EXPECT_TRUE(request_grant(buddy, kRenewal).is_other_member());
}

TEST_F(ReconfigurationTest, FailingProposerDoesNotStarveOtherMember) {
  int round_count = 0;
  do {
    ASSERT_LT(++round_count, 50);
    request_grant(primary, kRenewal);
  } while (request_grant(buddy, kRenewal).epoch() == 0);
}

TEST_F(ReconfigurationTest, IssuesNoEpochWhileCommitIsInFlight) {
  const proto::Grant grant = request_grant(primary);
  log.set_conditions({.minimum_latency = 100ms, .maximum_latency = 100ms});
  EXPECT_FALSE(commit(primary, grant, 5));
  EXPECT_EQ(request_grant(primary).epoch(), 0U);
  wait_until([&] { return get_volume().epoch == Epoch{grant.epoch()}; });
}

TEST_F(ReconfigurationTest, NewLeaderRefusesEarlierLeadersGrant) {
  const proto::Grant grant = request_grant(primary);
  replace_leader();
  EXPECT_FALSE(commit(primary, grant, 5));
  EXPECT_EQ(primary.received.refusals_size(), 1);
}

TEST_F(ReconfigurationTest, RestartOfCandidateVoidsGrant) {
  const proto::Grant grant = request_grant(primary);
  FakeServer& candidate = get_server(DiskId{grant.candidate()});
  candidate.stop();
  candidate.start();
  world.run_for(100ms);
  EXPECT_FALSE(commit(primary, grant, 5));
}

TEST_F(ReconfigurationTest, BuddyYieldsToLivePrimaryButNotToDeadOne) {
  EXPECT_EQ(request_grant(buddy, "partner_health: 3").epoch(), 0U);
  world.get_network().isolate_host(primary.host);
  world.run_for(kHeartbeatInterval * 5 / 4);
  EXPECT_NE(request_grant(buddy, "partner_health: 3").epoch(), 0U);
}

TEST_F(ReconfigurationTest, EmptyBuddyGetsItsViewUnasked) {
  const FakeServer& new_buddy = replace_buddy(900);
  world.run_for(100ms);
  EXPECT_EQ(Epoch{new_buddy.views.at(1).epoch()}, get_volume().epoch);
}

TEST_F(ReconfigurationTest, BuddyDoesNotYieldToPrimaryThatCannotHearTheLeader) {
  for (const SimulatedHost* host : controller_hosts)
    world.get_network().block_link(*host, primary.host);
  controllers[get_leader()].reset();
  wait_until([&] { return find_leader().has_value(); });
  world.run_for(10ms);
  EXPECT_NE(request_grant(buddy).epoch(), 0U);
}

TEST_F(ReconfigurationTest, RestartedMemberPairsOnlyWithOtherMemberUnlessItIsLost) {
  buddy.stop();
  EXPECT_TRUE(request_grant(primary, "is_restarted: true has_epoch_ended: true").is_other_member());
  ASSERT_EQ(
      call("set_server_mode <name: '{}' mode: MODE_REMOVED>", buddy.host.get_name()).error_code(),
      0U);
  world.run_for(10ms);
  EXPECT_TRUE(primary.views.at(1).is_partner_lost());
  const proto::Grant grant = request_grant(primary, "is_restarted: true has_epoch_ended: true");
  EXPECT_FALSE(grant.is_other_member());
  EXPECT_TRUE(commit(primary, grant, 5));
}

// The commit would follow the removal in the log, and erase the record of the lost copy.
TEST_F(ReconfigurationTest, CandidateWithQueuedRemovalGetsNoGrant) {
  // An absent partner is rated as degraded, and a restarted member may take no replacement.
  const std::string fields =
      "is_restarted: true has_epoch_ended: true client_health: 3 age_milliseconds: 5000";
  world.get_network().isolate_host(buddy.host);
  world.run_for(kHeartbeatInterval * 5 / 4);
  ASSERT_TRUE(request_grant(primary, fields).is_other_member());
  log.set_conditions({.minimum_latency = 100ms, .maximum_latency = 100ms});
  admin->send(parse_message<proto::AdminRequest>(
      "request_id: 1 set_server_mode <name: '{}' mode: MODE_REMOVED>", buddy.host.get_name()));
  std::vector<uint64_t> granted_epochs;
  while (get_volume().lost_copies.empty()) {
    ASSERT_LT(granted_epochs.size(), 100U);
    granted_epochs.push_back(request_grant(primary, fields).epoch());
  }
  // A request takes 30 ms, so the last two arrived while the removal was queued or applied.
  granted_epochs.pop_back();
  EXPECT_NE(granted_epochs.at(0), 0U);
  EXPECT_EQ(granted_epochs.back(), 0U);
}

TEST_F(ReconfigurationTest, RenewalFallsBackWhenOtherMemberIsDead) {
  buddy.stop();
  world.run_for(10ms);
  const proto::Grant grant = request_grant(primary, kRenewal);
  EXPECT_NE(grant.epoch(), 0U);
  EXPECT_FALSE(grant.is_other_member());
}

TEST_F(ReconfigurationTest, IncompleteMemberDeposesLivePrimaryOnlyForRetainedCopyAfterTimeout) {
  FakeServer& incomplete = replace_buddy(900);
  EXPECT_EQ(request_grant(incomplete).epoch(), 0U);
  buddy.start();
  world.run_for(100ms);
  EXPECT_EQ(request_grant(incomplete, "partner_health: 3 age_milliseconds: 1900").epoch(), 0U);
  EXPECT_EQ(DiskId{request_grant(incomplete).candidate()}, buddy.get_disk());
}

TEST_F(ReconfigurationTest, IncompleteMemberDoesNotEndAnExtendedAttempt) {
  FakeServer& incomplete = replace_buddy(900);
  ASSERT_NE(request_grant(primary, kRenewal).epoch(), 0U);
  world.run_for(2500ms);
  EXPECT_EQ(request_grant(incomplete, kRenewal).epoch(), 0U);
  world.run_for(1s);
  EXPECT_NE(request_grant(incomplete, kRenewal).epoch(), 0U);
}

TEST_F(ReconfigurationTest, IncompleteMemberNeverDeposesSlowPrimary) {
  FakeServer& incomplete = replace_buddy(900);
  primary.heartbeat.set_condition(proto::CONDITION_SLOW_DISK);
  for (int second = 0; second < 10; ++second) {
    world.run_for(1s);
    EXPECT_EQ(request_grant(incomplete).epoch(), 0U);
  }
}

TEST_F(ReconfigurationTest, IncompleteSurvivorWaitsForRetainedCopyThatCoversItsGap) {
  FakeServer& incomplete = replace_buddy(900);
  primary.stop();
  EXPECT_EQ(request_grant(incomplete).epoch(), 0U);
  EXPECT_EQ(call("get_status <>").status().volumes().unavailable(), 1U);
  buddy.start();
  world.run_for(100ms);
  const proto::Grant grant = request_grant(incomplete);
  EXPECT_EQ(DiskId{grant.candidate()}, buddy.get_disk());
  EXPECT_EQ(grant.keep_through(), 900U);
  ASSERT_TRUE(commit(incomplete, grant, 1500));
  EXPECT_EQ(get_volume().find_copy(buddy.get_disk())->coverage,
            (SequenceRanges{{0, 900}, {1500, kMaxSequence}}));
}

TEST_F(ReconfigurationTest, FlappingReusesRetainedCopies) {
  for (Sequence sequence = 100; sequence <= 1000; sequence += 100) {
    FakeServer& old_buddy = get_server(get_volume().buddy);
    replace_buddy(sequence);
    old_buddy.start();
    world.run_for(100ms);
  }
  EXPECT_EQ(get_volume().copies.size(), 3U);
}

class SpareSpaceReplacementTest : public ReconfigurationTest {
 protected:
  proto::Grant exhaust_buddy(const std::string& fields = "") {
    get_server(get_volume().buddy).heartbeat.set_lacks_spare_space(true);
    world.run_for(2 * kHeartbeatInterval);
    return request_grant(primary, "partner_health: 2 age_milliseconds: 5000 " + fields);
  }
};

TEST_F(SpareSpaceReplacementTest, EveryDiskWithSpareSpaceBecomesTheBuddyInTurn) {
  replace_buddy(100);
  for (const Sequence sequence : {200, 300, 400})
    ASSERT_TRUE(commit(primary, exhaust_buddy(), sequence)) << sequence;
  EXPECT_EQ(get_volume().copies.size(), servers.size());
  EXPECT_EQ(exhaust_buddy().epoch(), 0U);
}

TEST_F(SpareSpaceReplacementTest, RetainedCopyWithSpacePrecedesEmptyDiskWithout) {
  const FakeServer& retained = replace_buddy(100);
  call("set_server_mode <name: '{}' mode: MODE_MAINTENANCE>", retained.host.get_name());
  ASSERT_TRUE(commit(primary, exhaust_buddy(), 200));
  for (FakeServer& server : servers) server.heartbeat.set_lacks_spare_space(&server != &retained);
  EXPECT_EQ(DiskId{exhaust_buddy().candidate()}, retained.get_disk());
}

TEST_F(SpareSpaceReplacementTest, ReturnedMemberThatFailedAPreparePrecedesEmptyDiskWithoutSpace) {
  replace_buddy(100);
  buddy.start();
  for (FakeServer& server : servers) server.heartbeat.set_lacks_spare_space(true);
  const proto::Grant grant = exhaust_buddy(fmt::format("failed_candidates: {}", buddy.get_disk()));
  EXPECT_EQ(DiskId{grant.candidate()}, buddy.get_disk());
}

TEST_F(ReconfigurationTest, WaitPolicyRefusesReplacement) {
  call("update_settings <recovery_policy: POLICY_WAIT_FOR_BUDDY server_wait_seconds: 3>");
  buddy.stop();
  world.run_for(10ms);
  EXPECT_EQ(request_grant(primary).epoch(), 0U);
  world.run_for(3s);
  EXPECT_NE(request_grant(primary).epoch(), 0U);
}

TEST_F(ReconfigurationTest, UnrecordedCopyIsReleasedOnlyAfterItsGrantIsVoid) {
  const proto::Grant grant = request_grant(primary);
  FakeServer& candidate = get_server(DiskId{grant.candidate()});
  send(candidate, "copy_reports <volume: 1> copy_reports <volume: 99>");
  EXPECT_EQ(candidate.received.releases_size(), 0);
  wait_until([&] { return !candidate.received.releases().empty(); });
  ASSERT_EQ(candidate.received.releases_size(), 1);
  EXPECT_GT(candidate.received.releases(0).number(), grant.epoch());
  EXPECT_FALSE(commit(primary, grant, 5));
}

TEST_F(ReconfigurationTest, FillResultCountsOnlyUnderItsOwnLeaderAndThenReleasesRetainedCopy) {
  call("update_settings <server_wait_seconds: 0 outage_wait_seconds: 0>");
  FakeServer& target = replace_buddy(900);
  const auto await_fill_number = [&] {
    wait_until([&] { return !primary.received.fill_orders().empty(); });
    return primary.received.fill_orders(0).number();
  };
  const uint64_t old_number = await_fill_number();
  primary.received.Clear();
  replace_leader();
  send(target, "fill_results <volume: 1 number: {}>", old_number);
  EXPECT_FALSE(get_volume().is_complete(target.get_disk()));

  send(target, "fill_results <volume: 1 number: {} durable_position: 77>", await_fill_number());
  EXPECT_TRUE(primary.views.at(1).is_buddy_complete());
  EXPECT_EQ(get_state().disks.find(target.get_disk())->position, 77U);
  wait_until([&] { return get_volume().copies.size() == 2; });
  EXPECT_EQ(get_state().disks.find(buddy.get_disk())->reserved_bytes, 0U);
}

}  // namespace
}  // namespace buddy::control_testing
