// The known cases in which a stall is longer than the documents state.

#include "control/log/takeover_policy.h"
#include "simulator/scenarios/stall_fixture.h"

namespace buddy {
namespace {

constexpr int64_t kPlannedGoalMilliseconds = 50;
constexpr int64_t kFailoverGoalMilliseconds = 250;

using StallGoalTest = StallTest;

TEST_F(StallGoalTest, PausedServerIsReplacedQuicklyOnLoadedMachines) {
  Duration longest_stall{};
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    start_cluster(make_stall_options(4, seed));
    get_network().set_conditions(kLoadedMachineConditions);
    measure_steady_writes(5s + 13ms * seed);
    (seed % 2 == 0 ? get_primary() : get_buddy()).get_host().pause();
    longest_stall = std::max(longest_stall, measure_stall());
  }
  check_known_miss(longest_stall / 1ms, kFailoverGoalMilliseconds, 2,
                   "the network has round trips of 5 to 17 ms");
}

TEST_F(StallGoalTest, PausedServerIsReplacedQuicklyAfterALongDelay) {
  start_cluster(make_stall_options(4));
  for (Duration pause = 20ms; pause <= 400ms; pause += 20ms) {
    old_buddy->get_host().pause();
    submit_write(4);
    cluster->run_for(pause);
    old_buddy->get_host().resume();
    measure_steady_writes(500ms);
  }
  ASSERT_TRUE(wait_until_synchronized());
  measure_steady_writes(10s);
  get_buddy().get_host().pause();
  check_known_miss(measure_stall() / 1ms, kFailoverGoalMilliseconds, 6,
                   "a long delay raises a link's timeout for a minute");
}

TEST_F(StallGoalTest, RestartsInQuickSuccessionStallBriefly) {
  start_cluster(make_stall_options(4));
  old_buddy->shut_down();
  ASSERT_TRUE(cluster->run_until([&] { return !old_buddy->is_running(); }));
  for (uint64_t index = 0; index < 2; ++index)
    ASSERT_TRUE(cluster->write_blocks(volume, index * kPrefilledBlocks, kPrefilledBlocks));
  old_buddy->start();
  old_primary->shut_down();
  ASSERT_TRUE(cluster->run_until([&] { return !old_primary->is_running(); }));
  cluster->get_world().schedule(1s, [this] { old_primary->start(); });
  check_known_miss(measure_stall() / 1ms, kPlannedGoalMilliseconds, 100,
                   "a stopping server leaves after 5 s, even with the only complete copy");
}

TEST_F(StallGoalTest, PlannedStopOnABusyDiskStallsBriefly) {
  start_cluster(make_stall_options(4));
  for (const SimulatedServer& server : cluster->get_servers())
    set_disk_conditions(server, {25ms, 25ms});
  const Duration usual_latency = measure_steady_writes(2s);
  cluster->get_world().schedule(1s, [this] { old_primary->shut_down(); });
  Duration longest_latency{};
  while (cluster->get_verdict() && old_primary->is_running())
    longest_latency = std::max(longest_latency, measure_write(3));
  ASSERT_LT(usual_latency / 1ms, kPlannedGoalMilliseconds);
  check_known_miss(longest_latency / 1ms, kPlannedGoalMilliseconds, 5,
                   "a handover waits for further disk writes");
}

class DescheduledLeaderTest : public StallTest {
 protected:
  // Pauses each term's leader once for `pause`, and kills the primary `failure_delay` into the
  // first pause. Returns the latency of a write.
  Duration measure_failover(Duration pause, Duration failure_delay, Duration timeout) {
    start_cluster(make_stall_options(4));
    cluster->run_for(2s);
    uint64_t paused_term = 0;
    const auto pause_new_leader = [&] {
      SimulatedController* leader = cluster->find_leader();
      if (leader == nullptr || cluster->get_log().get_state().head.term <= paused_term) return;
      paused_term = cluster->get_log().get_state().head.term;
      if (pause > 1s) cluster->record_fault("pause", leader->get_name());
      leader->get_host().pause();
      cluster->get_world().schedule(pause, [leader] { leader->get_host().resume(); });
    };
    pause_new_leader();
    cluster->run_for(failure_delay);
    old_primary->kill();
    submit_write(3);
    const Duration start_time = cluster->get_world().get_time();
    const auto get_stall = [&] { return cluster->get_world().get_time() - start_time; };
    const auto is_written = [&] {
      return get_client().get_attachments().at(volume).submission_times.empty();
    };
    while (cluster->get_verdict() && !is_written() && get_stall() < timeout) {
      pause_new_leader();
      cluster->run_for(50us);
    }
    return get_stall();
  }
};

TEST_F(DescheduledLeaderTest, FailoverFitsTheStallBoundWithShortPauses) {
  EXPECT_LT(measure_failover(1s, /*failure_delay=*/0s, 2 * kStallBound) / 1ms, kStallBound / 1ms);
}

// Otherwise the standbys depose each leader before it resumes, for as long as the pauses recur.
TEST_F(DescheduledLeaderTest, TakeoverTimeoutOutgrowsLongPauses) {
  for (const Duration pause : std::initializer_list<Duration>{1500ms, 2500ms, 3400ms}) {
    for (const Duration failure_delay : {0s, 1s}) {
      SCOPED_TRACE(fmt::format("pause_ms={} delay_ms={}", pause / 1ms, failure_delay / 1ms));
      const Duration limit = 3 * pause + kStallBound;
      EXPECT_LT(measure_failover(pause, failure_delay, limit) / 1ms, limit / 1ms);
    }
  }
}

TEST_F(DescheduledLeaderTest, PausesAboveTheLongestTakeoverTimeoutAllowAFailover) {
  bool is_timely = true;
  for (const Duration pause : std::initializer_list<Duration>{4s, 5s, 6s}) {
    const Duration limit = 6 * pause + kStallBound;
    is_timely &= measure_failover(pause, /*failure_delay=*/1s, limit) < limit;
  }
  check_known_failure(is_timely, "the takeover timeout does not grow beyond 3.6 s");
}

// The servers close their connections to a controller that pauses this long.
TEST_F(DescheduledLeaderTest, ResumedControllerKeepsItsLongerTimeout) {
  constexpr Duration kLimit = 8s + kStallBound;
  EXPECT_LT(measure_failover(8s, /*failure_delay=*/0s, kLimit) / 1ms, kLimit / 1ms);
}

// The simulator has no processor time, so this drives the policy directly.
TEST_F(StallGoalTest, OverloadedControllerTakesOverWithinTheStallBound) {
  const MonotonicTime start_time{};
  TakeoverPolicy policy(start_time);
  policy.record_busy_time(301ms);
  for (int count = 0; count < 100; ++count)
    policy.record_append(start_time, /*is_takeover=*/true, /*volume_count=*/150'000);
  policy.record_heartbeat(start_time);
  const HeartbeatSummary heartbeats{9, 9, /*is_leader_needed=*/true};
  MonotonicTime now = start_time;
  while (!policy.should_take_over(now, heartbeats) && now < start_time + 1min)
    now += kLogPollInterval;
  EXPECT_LT((now - start_time) / 1ms, kStallBound / 1ms);
}

}  // namespace
}  // namespace buddy
