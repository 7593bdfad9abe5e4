#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class LeaderChangeTest : public ScenarioTest {
 protected:
  // Each pause is tolerated, and lengthens the takeover timeout.
  void pause_leader_repeatedly() {
    SimulatedController& leader = *cluster->find_leader();
    for (const Duration pause : {300ms, 600ms, 1200ms}) {
      leader.get_host().pause();
      cluster->run_for(pause);
      leader.get_host().resume();
      cluster->run_for(500ms);
    }
    ASSERT_EQ(cluster->find_leader(), &leader);
  }

  // Cuts each leader from the log until it is replaced, so that deposed processes lead again.
  void depose_leaders(int leader_count) {
    for (; leader_count > 0; --leader_count) {
      SimulatedController& leader = *cluster->find_leader();
      const uint64_t term = cluster->get_log().get_state().head.term;
      cluster->get_log().set_reachable(leader.get_host(), false);
      ASSERT_TRUE(
          cluster->run_until([&] { return cluster->get_log().get_state().head.term > term; }));
      cluster->get_log().set_reachable(leader.get_host(), true);
      cluster->run_for(1s);
    }
  }

  // No server falls silent or loses the leader, so the standbys have only the log to judge by.
  void cut_leader_from_log() {
    cluster->get_log().set_reachable(cluster->find_leader()->get_host(), false);
  }

  // The write needs a reconfiguration, and so a working leader.
  void expect_timely_handover() {
    partition_processes(get_client(), *old_primary);
    EXPECT_LT(measure_write(3) / 1ms, 2500);
  }
};

// The heartbeat is overdue after at most 250 ms, and an idle link then has its own timeout.
TEST_F(LeaderChangeTest, PauseOfLeaderDoesNotLengthenAFailover) {
  ClusterOptions options = make_options();
  for (options.seed = 1; options.seed <= 16; ++options.seed) {
    start_cluster(options);
    // The delays of the start no longer affect the timeouts.
    cluster->run_for(61s + 41ms * options.seed);
    cluster->find_leader()->get_host().pause();
    cluster->isolate_process(*old_primary);
    if (options.seed % 2 == 0) {
      EXPECT_LT(measure_write(3) / 1ms, 250);
    } else {
      EXPECT_TRUE(cluster->run_until([&] { return !is_member(*old_primary); }, 420ms));
    }
  }
}

TEST_F(LeaderChangeTest, KillOfRecentlySlowLeaderStallsAReconfigurationBriefly) {
  start_cluster();
  replace_buddy();
  SimulatedController& leader = *cluster->find_leader();
  pause_leader_repeatedly();
  get_network().heal_partitions();
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kPrepare));
  ASSERT_EQ(cluster->find_leader(), &leader);
  leader.kill();
  const Duration kill_time = cluster->get_world().get_time();
  ASSERT_TRUE(cluster->write_blocks(volume, 5));
  EXPECT_LT((cluster->get_world().get_time() - kill_time) / 1ms, 1000);
}

TEST_F(LeaderChangeTest, LeaderCutFromRecentlySlowLogIsReplacedWithinStallBound) {
  start_cluster();
  cluster->get_log().set_conditions({.minimum_latency = 220ms, .maximum_latency = 280ms});
  cluster->run_for(3s);
  cluster->get_log().set_conditions({});
  cut_leader_from_log();
  expect_timely_handover();
}

TEST_F(LeaderChangeTest, RecentlySlowLeaderCutFromLogIsReplacedWithinStallBound) {
  start_cluster();
  pause_leader_repeatedly();
  cut_leader_from_log();
  expect_timely_handover();
}

// Seeds 100016405 and 100014163, with held faults.
TEST_F(LeaderChangeTest, LeaderCutFromLogAfterManyTakeoversIsReplacedWithinStallBound) {
  start_cluster();
  depose_leaders(8);
  cut_leader_from_log();
  expect_timely_handover();
}

// Seed 100059438, with held faults.
TEST_F(LeaderChangeTest, LeaderKilledAfterManyTakeoversIsReplacedWithinStallBound) {
  start_cluster();
  depose_leaders(8);
  cluster->find_leader()->kill();
  expect_timely_handover();
}

TEST_F(LeaderChangeTest, SteadyLeaderEndsTheOverloadTimeout) {
  start_cluster();
  depose_leaders(14);
  cluster->run_for(5s);
  cut_leader_from_log();
  expect_timely_handover();
}

}  // namespace
}  // namespace buddy
