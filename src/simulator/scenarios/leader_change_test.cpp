#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

using LeaderChangeTest = ScenarioTest;

TEST_F(LeaderChangeTest, KillOfRecentlySlowLeaderStallsAReconfigurationBriefly) {
  start_cluster();
  replace_buddy();
  SimulatedController& leader = *cluster->find_leader();
  // Each pause is tolerated, and lengthens the takeover timeout.
  for (const Duration pause : {300ms, 600ms, 1200ms}) {
    leader.get_host().pause();
    cluster->run_for(pause);
    leader.get_host().resume();
    cluster->run_for(500ms);
  }
  get_network().heal_partitions();
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kPrepare));
  ASSERT_EQ(cluster->find_leader(), &leader);
  leader.kill();
  const Duration kill_time = cluster->get_world().get_time();
  ASSERT_TRUE(cluster->write_blocks(volume, 5));
  EXPECT_LT((cluster->get_world().get_time() - kill_time) / 1ms, 1000);
}

// No server falls silent or loses the leader, so the standbys have only the log to judge by.
TEST_F(LeaderChangeTest, LeaderCutFromRecentlySlowLogIsReplacedWithinStallBound) {
  start_cluster();
  cluster->get_log().set_conditions({.minimum_latency = 220ms, .maximum_latency = 280ms});
  cluster->run_for(3s);
  cluster->get_log().set_conditions({});
  cluster->get_log().set_reachable(cluster->find_leader()->get_host(), false);
  partition_processes(get_client(), *old_primary);
  EXPECT_LT(measure_write(3), 4s);
}

}  // namespace
}  // namespace buddy
