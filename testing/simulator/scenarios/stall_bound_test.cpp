// Faults under which adaptive timeouts, handshakes and retries must still fit the stall bound.

#include "health/stall_bound.h"
#include "control/failover/candidate_probes.h"
#include "control/log/takeover_policy.h"
#include "rpc/pair_report.h"
#include "rpc/timing.h"
#include "simulator/scenarios/stall_fixture.h"

namespace buddy {
namespace {

class StallBoundTest : public StallTest {
 protected:
  void set_round_trip(const SimulatedProcess& first, const SimulatedProcess& second,
                      Duration round_trip) {
    cluster->record_fault("delay", first.get_name());
    const LinkConditions conditions{.minimum_delay = round_trip / 2,
                                    .maximum_delay = round_trip / 2};
    get_network().get_link(first.get_host(), second.get_host()).conditions = conditions;
    get_network().get_link(second.get_host(), first.get_host()).conditions = conditions;
  }

  void set_round_trip_between_servers(Duration round_trip) {
    for (const SimulatedServer& first : cluster->get_servers()) {
      for (const SimulatedServer& second : cluster->get_servers()) {
        set_round_trip(first, second, round_trip);
      }
    }
  }

  void slow_down_log_and_disks() {
    cluster->get_log().set_conditions({.minimum_latency = 290ms, .maximum_latency = 290ms});
    for (const SimulatedServer& server : cluster->get_servers()) {
      set_disk_conditions(server, {.minimum_latency = 95ms, .maximum_latency = 95ms});
    }
  }

  void start_cluster_near_latency_limits(const ClusterOptions& options = make_options()) {
    start_cluster(options);
    const Epoch epoch = get_epoch();
    slow_down_log_and_disks();
    for (const Duration delay : {40ms, 120ms, 195ms}) {
      get_network().set_conditions({.minimum_delay = delay, .maximum_delay = delay});
      cluster->run_for(3s);
    }
    ASSERT_EQ(get_epoch(), epoch);
  }

  bool has_unfinished_request() {
    return !get_client().get_attachments().at(volume).submission_times.empty();
  }

  // old_buddy then reaches only a server of its own zone, to which it has no link yet.
  void isolate_other_zones_near_latency_limits(Duration delay) {
    start_cluster_near_latency_limits(make_stall_options(/*server_count=*/6));
    cluster->run_for(15s + delay);
    for (SimulatedServer& server : cluster->get_servers()) {
      if (server.get_loop_options().front().zone != old_buddy->get_loop_options().front().zone)
        cluster->isolate_process(server);
    }
  }

  void depose_leader() {
    SimulatedController* leader = cluster->find_leader();
    cluster->record_fault("pause", leader->get_name());
    leader->get_host().pause();
    ASSERT_TRUE(cluster->run_until(
        [&] { return cluster->find_leader() != nullptr && cluster->find_leader() != leader; }));
    leader->get_host().resume();
  }

  // The primary and the leader fail `delay` after the last of 14 takeovers. With one volume, those
  // give about the back-off of four with 150,000 volumes.
  void check_failure_after_takeovers(uint64_t seed, Duration delay, bool is_power_lost) {
    SCOPED_TRACE(
        fmt::format("seed={} delay_ms={} is_power_lost={}", seed, delay / 1ms, is_power_lost));
    ClusterOptions options = make_options();
    options.seed = seed;
    start_cluster_near_latency_limits(options);
    for (int takeover_count = 0; takeover_count < 14; ++takeover_count) depose_leader();
    cluster->run_for(delay);
    cluster->isolate_process(*old_primary);
    SimulatedController& leader = *cluster->find_leader();
    is_power_lost ? leader.lose_power() : leader.get_host().pause();
    EXPECT_LT(measure_write(3) / 1ms, kStallBound / 1ms);
  }

  void start_seeded_cluster(uint32_t server_count, uint64_t seed) {
    ClusterOptions options = make_options(/*wait_seconds=*/900, server_count);
    options.seed = seed;
    start_cluster(options);
  }

  // Every link between servers is slow, except one of the primary.
  void check_backlog_uses_only_timely_link() {
    const SimulatedServer& buddy = cluster->get_server(cluster->get_volume(volume).buddy);
    const SimulatedServer& timely_server = *std::ranges::find_if(
        cluster->get_servers(),
        [&](const SimulatedServer& server) { return !is_member(server) && &server != old_buddy; });
    for (const Duration round_trip : {120ms, 450ms}) {
      set_round_trip_between_servers(round_trip);
      cluster->run_for(4s);
    }
    set_round_trip(*old_primary, timely_server, 1ms);
    set_round_trip(*old_primary, buddy, 800ms);
    cluster->run_for(5s);
    ASSERT_TRUE(is_member(buddy));
    // Each request waits for the previous one.
    for (int index = 0; index < 10; ++index) {
      submit_write(3);
      submit_request(VolumeHistory::Kind::kRead, 3);
    }
    EXPECT_LT(measure_write(3) / 1ms, kStallBound / 1ms);
    EXPECT_TRUE(is_member(timely_server));
  }

  // Leaves every link degraded, with its longest timeout.
  void congest_network() {
    for (const Duration round_trip : {120ms, 450ms}) {
      set_round_trip_between_servers(round_trip);
      cluster->run_for(4s);
    }
    ASSERT_TRUE(is_member(*old_primary) && is_member(*old_buddy));
  }
};

TEST_F(StallBoundTest, FailoverFitsWithEveryLatencyNearItsLimit) {
  const std::map<std::string, std::function<void()>> faults = {
      {"silent primary", [&] { cluster->isolate_process(*old_primary); }},
      {"silent buddy", [&] { cluster->isolate_process(*old_buddy); }},
      {"cut pair", [&] { partition_processes(*old_primary, *old_buddy); }},
      {"cut client", [&] { partition_processes(get_client(), *old_primary); }},
      {"hung primary", [&] { set_disk_conditions(*old_primary, {.is_hung = true}); }},
      {"silent primary and leader", [&] {
         cluster->isolate_process(*old_primary);
         cluster->find_leader()->lose_power();
       }}};
  for (const auto& [name, inject_fault] : faults) {
    SCOPED_TRACE(name);
    start_cluster_near_latency_limits();
    inject_fault();
    EXPECT_LT(measure_write(3) / 1ms, kStallBound / 1ms);
  }
}

TEST_F(StallBoundTest, BacklogOfAFailoverFitsWithEveryLatencyNearItsLimit) {
  start_cluster_near_latency_limits();
  cluster->isolate_process(*old_primary);
  EXPECT_LT(measure_steady_writes(8s) / 1ms, kStallBound / 1ms);
}

TEST_F(StallBoundTest, CheckerCountsTheWaitBehindEarlierRequests) {
  start_cluster_near_latency_limits();
  cluster->isolate_process(*old_primary);
  for (uint64_t block = 0; block < 127; ++block) submit_write(2 * block);
  const Duration latency = measure_write(255);
  EXPECT_GT(cluster->get_longest_stall() / 1ms, (latency - 250ms) / 1ms);
}

// A power loss also starts an election in etcd.
TEST_F(StallBoundTest, FailureOfPrimaryAndLeaderFitsAtAnyTime) {
  for (Duration delay = 0ms; delay < 2400ms; delay += 30ms) {
    for (const bool is_power_lost : {false, true}) {
      start_cluster_near_latency_limits();
      cluster->run_for(delay);
      cluster->isolate_process(*old_primary);
      SimulatedController& leader = *cluster->find_leader();
      is_power_lost ? leader.lose_power() : leader.get_host().pause();
      EXPECT_LT(measure_write(3) / 1ms, kStallBound / 1ms);
    }
  }
}

TEST_F(StallBoundTest, OnlyCompleteMemberWithABacklogUsesItsOnlyTimelyLink) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    start_seeded_cluster(/*server_count=*/7, seed);
    cluster->crash_server(*old_buddy);
    ASSERT_TRUE(cluster->write_blocks(volume, 3));
    check_backlog_uses_only_timely_link();
  }
}

// With a third of the seeds, timely_server is no partner of the primary.
TEST_F(StallBoundTest, CompletePairWithABacklogUsesItsOnlyTimelyLink) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    start_seeded_cluster(/*server_count=*/7, seed);
    check_backlog_uses_only_timely_link();
  }
}

TEST_F(StallBoundTest, PairOfALargeClusterWithABacklogUsesItsOnlyTimelyLink) {
  start_seeded_cluster(/*server_count=*/kMaxProbedDiskCount + 4, /*seed=*/1);
  check_backlog_uses_only_timely_link();
}

TEST_F(StallBoundTest, NewPrimaryServesARequestThatOvertakesItsView) {
  start_cluster();
  set_round_trip(*old_buddy, *cluster->find_leader(), 60ms);
  cluster->run_for(2s);
  int attempt_count = 0;
  cluster->get_frame_monitor().add_observer([&](const ObservedFrame& frame) {
    const auto request = frame.decode_header<ClientRequest>();
    if (request && request->operation == Operation::kWrite &&
        &frame.stream.destination == &old_buddy->get_host()) {
      ++attempt_count;
    }
  });
  cluster->isolate_process(*old_primary);
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  EXPECT_EQ(attempt_count, 1);
}

TEST_F(StallBoundTest, FailureOfPrimaryAndLeaderFitsAfterRepeatedTakeovers) {
  for (Duration delay = 0ms; delay < 1500ms; delay += 30ms) {
    for (const bool is_power_lost : {false, true})
      check_failure_after_takeovers(/*seed=*/1, delay, is_power_lost);
  }
}

// These seeds have the longest stalls of 4,000, under this and under earlier takeover policies.
TEST_F(StallBoundTest, FailureOfPrimaryAndLeaderFitsInTheWorstPhasesAfterATakeover) {
  for (const int seed : {3, 301, 325, 813, 1307, 1308, 1701, 1709, 1805, 2823})
    check_failure_after_takeovers(seed, 30ms * (seed / 2 % 50), /*is_power_lost=*/seed % 2 == 1);
}

TEST_F(StallBoundTest, LatenciesThatVaryUpToTheirLimitsCauseNoTakeover) {
  start_cluster_near_latency_limits(make_options(900, /*server_count=*/6));
  cluster->get_log().set_conditions({.maximum_latency = 290ms});
  get_network().set_conditions({.maximum_delay = kMaxRoundTrip / 2});
  cluster->run_for(3s);
  const uint64_t term = cluster->get_log().get_state().head.term;
  // That server waits for the leader, so the standbys use their short timeouts.
  partition_processes(*list_spare_servers().front(), *cluster->find_leader());
  cluster->run_for(10min);
  EXPECT_EQ(cluster->get_log().get_state().head.term, term);
}

// Only a server of the primary's own zone, to which it has no link yet, is not congested.
TEST_F(StallBoundTest, WaitsOfLinkAndControllerDoNotAddUpUnderCongestion) {
  start_cluster(make_options(900, /*server_count=*/6));
  congest_network();
  const std::string& zone = old_primary->get_loop_options().front().zone;
  for (const SimulatedServer* spare : list_spare_servers()) {
    if (spare->get_loop_options().front().zone == zone) set_round_trip(*old_primary, *spare, 1ms);
  }
  partition_processes(*old_primary, *old_buddy);
  EXPECT_LT(measure_write(3) / 1ms, (kMaxDetectionTime + 1s) / 1ms);
}

TEST_F(StallBoundTest, PairThatReconnectsFromBothSidesAtTheRoundTripLimitResumes) {
  for (Duration delay = 0ms; delay < 200ms; delay += 50ms) {
    start_cluster();
    for (SimulatedController& controller : cluster->get_controllers()) controller.kill();
    set_round_trip(*old_primary, *old_buddy, kMaxRoundTrip);
    cluster->run_for(3s + delay);
    get_network().reset_connections(old_primary->get_host(), &old_buddy->get_host());
    EXPECT_LT(measure_write(3) / 1ms, (kMaxHandshakeTime + 2 * kMaxRoundTrip) / 1ms);
  }
}

TEST_F(StallBoundTest, OnlyCandidateNeedsHandshakeAtTheRoundTripLimit) {
  start_cluster(make_options(900, /*server_count=*/6));
  cluster->run_for(15s);
  const std::string& zone = old_primary->get_loop_options().front().zone;
  isolate_from_controllers(*old_buddy);
  for (const SimulatedServer& server : cluster->get_servers()) {
    if (server.get_loop_options().front().zone == zone) {
      set_round_trip(*old_primary, server, kMaxRoundTrip);
    } else {
      partition_processes(*old_primary, server);
    }
  }
  // The detection, the handshake, the prepare and the write.
  EXPECT_LT(measure_write(3) / 1ms, (1500ms + kMaxHandshakeTime + 2 * kMaxRoundTrip) / 1ms);
}

// The primary keeps reporting its degraded link, and each refusal delays the next report by 1 s.
TEST_F(StallBoundTest, RefusalOfAnEarlierReportDoesNotDelayANewOne) {
  for (Duration delay = 0ms; delay < 1400ms; delay += 100ms) {
    start_cluster();
    congest_network();
    for (const auto& controller : cluster->get_controllers())
      set_round_trip(*old_primary, controller, kMaxRoundTrip);
    cluster->run_for(2s + delay);
    const auto first_age = std::make_shared<Duration>(Duration::max());
    cluster->get_frame_monitor().add_observer([first_age](const ObservedFrame& frame) {
      if (frame.type != FrameType::kServerMessage) return;
      const auto message = frame.decode_message<proto::ServerMessage>();
      for (const proto::PartnerRequest& request : message.partner_requests()) {
        const PairReport report = decode_report(request);
        if (report.is_stalled()) *first_age = std::min(*first_age, report.age);
      }
    });
    cluster->crash_server(*old_buddy);
    submit_write(3);
    ASSERT_TRUE(cluster->run_until([&] { return *first_age != Duration::max(); }));
    EXPECT_LE(*first_age / 1ms, (kMaxRoundTrip + kHeartbeatInterval) / 1ms);
  }
}

TEST_F(StallBoundTest, DistantClientLeavesPrimaryThatMissedResizeInTime) {
  start_cluster();
  for (const Duration round_trip : {120ms, 390ms}) {
    set_round_trip(get_client(), *old_primary, round_trip);
    cluster->run_for(2s);
  }
  isolate_from_controllers(*old_primary);
  ASSERT_TRUE(
      cluster->execute_request(make_resize_request(cluster->get_volume(volume).name, 2 * kGiB)));
  cluster->run_for(1s);
  EXPECT_LT(measure_write(kGiB / kBlockBytes) / 1ms, (kMaxDetectionTime + 200ms) / 1ms);
}

TEST_F(StallBoundTest, IncompletePairAcceptsCompleteCopyOverLaggingLink) {
  start_cluster();
  ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
  replace_buddy();
  get_network().heal_partitions();
  cluster->isolate_process(*old_primary);
  ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_primary); }));
  get_network().heal_partitions();
  isolate_from_controllers(*old_primary);
  for (const SimulatedServer& server : cluster->get_servers())
    set_round_trip(*old_primary, server, 450ms);
  cluster->run_for(8s);
  get_network().heal_partitions();
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kGrant));
  EXPECT_LT(measure_write(4) / 1ms, kMaxFailoverTime / 1ms);
}

// Seed 96000669, with restores. The controller's host accepts a connection, and reboots before the
// process answers its hello.
TEST_F(StallBoundTest, RebootOfAControllerDuringAHandshakeDelaysARegistrationBriefly) {
  start_cluster();
  SimulatedController& leader = *cluster->find_leader();
  for (SimulatedController& controller : cluster->get_controllers()) {
    if (&controller != &leader) controller.kill();
  }
  leader.get_host().pause();
  for (SimulatedServer* member : {old_primary, old_buddy}) {
    member->kill();
    member->start();
  }
  cluster->run_for(200ms);
  leader.lose_power();
  leader.start();
  EXPECT_LT(measure_write(3) / 1ms, kMaxDetectionTime / 1ms);
}

// The links' timeouts are still at their minimum, so each candidate first counts as silent.
TEST_F(StallBoundTest, FailoverFitsIfEveryLinkBecomesSlowAroundTheFault) {
  Duration longest_stall{};
  for (Duration delay = 0ms; delay < 600ms; delay += 40ms) {
    for (const bool is_primary_lost : {false, true}) {
      start_cluster(make_options(900, /*server_count=*/6));
      slow_down_log_and_disks();
      cluster->run_for(3s);
      cluster->isolate_process(is_primary_lost ? *old_primary : *old_buddy);
      cluster->get_world().schedule(delay, [this] {
        get_network().set_conditions({195ms, 195ms});
      });
      longest_stall = std::max(longest_stall, measure_write(3));
    }
  }
  EXPECT_LT(longest_stall / 1ms, kStallBound / 1ms);
}

TEST_F(StallBoundTest, HandshakeOnASlowNetworkDoesNotFailTheOnlyCandidate) {
  for (Duration delay = 0ms; delay < 600ms; delay += 100ms) {
    isolate_other_zones_near_latency_limits(delay);
    cluster->get_log().set_conditions({});
    EXPECT_LT(measure_write(3) / 1ms, kStallBound / 1ms);
  }
}

TEST_F(StallBoundTest, FailoverFitsNearTheLatencyLimitsIfTheOnlyCandidateNeedsAHandshake) {
  Duration longest_stall{};
  for (const bool is_leader_lost : {false, true}) {
    isolate_other_zones_near_latency_limits(/*delay=*/0s);
    if (is_leader_lost) cluster->find_leader()->lose_power();
    submit_write(3);
    Duration stall{};
    for (; has_unfinished_request() && stall < 4 * kStallBound; stall += 10ms) {
      cluster->run_for(10ms);
      clear_stall_violation();
    }
    longest_stall = std::max(longest_stall, stall);
  }
  check_known_stall(longest_stall, "the handshake starts only after the grant");
}

// The write needs 2 s on any link, so the bound's conditions do not hold while it is queued.
TEST_F(StallBoundTest, LargeWriteFitsAlthoughEveryLinkOfTheOnlyCompleteMemberIsSlow) {
  start_cluster(make_stall_options(/*server_count=*/6));
  replace_buddy();
  cluster->run_for(1s);
  for (const SimulatedServer& server : cluster->get_servers())
    get_network().get_link(old_primary->get_host(), server.get_host()).conditions.bytes_per_second =
        115'000;
  get_client().submit_request(volume, VolumeHistory::Kind::kWrite, 0, 57 * kSectorsPerBlock);
  const auto is_finished = [this] { return !has_unfinished_request(); };
  check_known_failure(cluster->run_until(is_finished, kStallBound),
                      "a candidate counts as silent while it receives the prepare's tail");
  get_network().set_conditions({});
  EXPECT_TRUE(cluster->run_until(is_finished, kStallBound));
}

// At the bulk window's minimum rate, these reads would take 15 s.
TEST_F(StallBoundTest, LargeReadsFitOverAnIdleLinkWithJitter) {
  constexpr uint64_t kSectorsPerRead = 384 * kKiB / kSectorBytes;
  const auto measure_reads = [this] {
    const Duration start_time = cluster->get_world().get_time();
    for (uint64_t index = 0; index < 5; ++index)
      get_client().submit_request(volume, VolumeHistory::Kind::kRead, index * kSectorsPerRead,
                                  kSectorsPerRead);
    EXPECT_TRUE(cluster->run_until([this] { return !has_unfinished_request(); }));
    return cluster->get_world().get_time() - start_time;
  };
  for (const LinkConditions& conditions :
       std::vector<LinkConditions>{{0ms, 20ms},
                                   {0ms, 195ms},
                                   {20ms, 60ms},
                                   {100ms, 195ms},
                                   {.mean_batch_interval = 20ms}}) {
    start_cluster(make_stall_options(/*server_count=*/4));
    ASSERT_TRUE(cluster->write_blocks(volume, kPrefilledBlocks, kPrefilledBlocks));
    get_network().set_conditions(conditions);
    for (int round = 0; round < 10; ++round) EXPECT_LT(measure_reads() / 1ms, kStallBound / 1ms);
  }
}

// Two leaders in a row append no record after their takeover, which lengthens the next timeout.
TEST_F(StallBoundTest, FailoverFitsAfterTheFailureOfSeveralNewLeaders) {
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster_near_latency_limits(make_stall_options(/*server_count=*/4, seed));
    if (seed % 4 < 2)
      cluster->get_log().set_conditions({kSlowLogLatency - 5ms, kSlowLogLatency - 5ms});
    cluster->run_for(37ms * seed);
    cluster->isolate_process(*old_primary);
    submit_write(3);
    for (int takeover_count = 0; takeover_count < 3; ++takeover_count) depose_leader();
    SimulatedController& leader = *cluster->find_leader();
    cluster->record_fault("leader_failure", leader.get_name());
    seed % 2 == 0 ? leader.lose_power() : leader.get_host().pause();
    EXPECT_LT(measure_write(4) / 1ms, kStallBound / 1ms);
  }
}

TEST_F(StallBoundTest, FailoverFitsAfterTheFailureOfFourNewLeaders) {
  start_cluster_near_latency_limits(make_stall_options(/*server_count=*/4));
  cluster->get_log().set_conditions({kSlowLogLatency - 5ms, kSlowLogLatency - 5ms});
  cluster->run_for(37ms);
  cluster->isolate_process(*old_primary);
  submit_write(3);
  for (int takeover_count = 0; takeover_count < 4; ++takeover_count) depose_leader();
  SimulatedController& leader = *cluster->find_leader();
  cluster->record_fault("leader_failure", leader.get_name());
  leader.get_host().pause();
  check_known_stall(measure_stall(), "the takeover timeout is 3.6 s after four takeovers");
}

// The policy stands for any defect that keeps the primary from trying another server.
TEST_F(StallBoundTest, CheckerDoesNotExcuseAStallByATailThatNoLinkCarries) {
  ClusterOptions options = make_options();
  options.settings.set_recovery_policy(proto::POLICY_WAIT_FOR_BUDDY);
  start_cluster(options);
  for (const SimulatedServer* spare : list_spare_servers())
    get_network().get_link(old_primary->get_host(), spare->get_host()).conditions.bytes_per_second =
        512 * kKiB;
  cluster->isolate_process(*old_buddy);
  for (uint64_t block = 0; block < 64; ++block) submit_write(2 * block);
  cluster->run_for(3s);
  EXPECT_GT(cluster->get_longest_stall() / 1ms, 2500);
}

// The server reopens its store without a restart of its process.
TEST_F(StallBoundTest, ReadmittedMemberWaitsForItsPartnerOutsideTheBound) {
  start_cluster();
  cluster->run_for(1s);
  old_primary->get_host().pause();
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_REMOVED));
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_ACTIVE));
  EXPECT_FALSE(cluster->write_blocks(volume, 3));
  old_primary->get_host().resume();
  expect_convergence();
}

}  // namespace
}  // namespace buddy
