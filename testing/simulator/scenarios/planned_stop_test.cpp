// Whatever `ok-to-stop` permits must leave every volume serving.

#include <gmock/gmock.h>

#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

using testing::HasSubstr;

class PlannedStopTest : public ScenarioTest {
 protected:
  Result<proto::AdminReply> check_stop(const proto::CheckStop& selection) {
    proto::AdminRequest request;
    *request.mutable_check_stop() = selection;
    return cluster->execute_request(request);
  }

  // Returns the first obstacle, or "".
  std::string find_obstacle(const std::vector<SimulatedProcess*>& processes) {
    proto::CheckStop selection;
    for (const SimulatedProcess* process : processes) selection.add_names(process->get_name());
    const proto::StopVerdict verdict = check_stop(selection).value().stop_verdict();
    EXPECT_EQ(verdict.is_ok(), verdict.obstacles().empty());
    return verdict.is_ok() ? "" : verdict.obstacles(0).reason();
  }

  // The same, but it awaits the probes of the paths, as the command does.
  std::string find_probed_obstacle(const SimulatedProcess& process) {
    proto::CheckStop selection;
    selection.add_names(process.get_name());
    const Duration start_time = cluster->get_world().get_time();
    for (;; cluster->run_for(250ms)) {
      const double elapsed_seconds = to_seconds(cluster->get_world().get_time() - start_time);
      const proto::StopVerdict verdict = check_stop(selection).value().stop_verdict();
      if (!verdict.is_ok()) return verdict.obstacles(0).reason();
      if (verdict.control_state_age_seconds() <= elapsed_seconds) return "";
      if (elapsed_seconds > 20) return "the probes have not ended";
    }
  }

  std::vector<SimulatedProcess*> list_servers_except(const SimulatedServer& exception) {
    std::vector<SimulatedProcess*> servers;
    for (SimulatedServer& server : cluster->get_servers()) {
      if (&server != &exception) servers.push_back(&server);
    }
    return servers;
  }
};

TEST_F(PlannedStopTest, NeedsACompleteMemberAndAnotherHost) {
  start_cluster();
  cluster->run_for(5s);
  EXPECT_EQ(find_obstacle({old_primary}), "");
  EXPECT_EQ(find_obstacle({old_primary, old_buddy}), "both members would stop");
  EXPECT_THAT(find_obstacle(list_servers_except(*old_buddy)), HasSubstr("on another host"));

  SimulatedServer& temporary_buddy = replace_buddy();
  cluster->run_for(3s);
  EXPECT_EQ(find_obstacle({old_primary}), "its only complete member would stop");
  EXPECT_EQ(find_obstacle({&temporary_buddy, old_buddy}), "");
}

TEST_F(PlannedStopTest, RemainingMemberMustReachACandidate) {
  start_cluster(make_options(/*wait_seconds=*/900, /*server_count=*/6));
  cluster->run_for(5s);
  std::vector<SimulatedProcess*> candidates = list_servers_except(*old_buddy);
  std::erase(candidates, old_primary);
  // The server in the buddy's own zone is no partner, so only a further probe finds it.
  for (const SimulatedProcess* candidate : candidates) {
    for (const SimulatedProcess* other : candidates) {
      if (other != candidate) partition_processes(*old_buddy, *other);
    }
    EXPECT_EQ(find_probed_obstacle(*old_primary), "") << candidate->get_name();
    get_network().heal_partitions();
    cluster->run_for(30s);
  }
  for (const SimulatedProcess* candidate : candidates) partition_processes(*old_buddy, *candidate);
  EXPECT_THAT(find_probed_obstacle(*old_primary), HasSubstr("reaches no server"));
  EXPECT_EQ(find_probed_obstacle(*old_buddy), "");
}

TEST_F(PlannedStopTest, SelectsRacksAndZonesAndRejectsUnknownNames) {
  start_cluster(make_options(/*wait_seconds=*/900, /*server_count=*/6));
  cluster->run_for(10s);
  proto::CheckStop selection;
  selection.add_zones("zone-0");
  selection.add_racks("zone-1/rack-1");
  EXPECT_THAT(check_stop(selection).value().stop_verdict().names(),
              testing::ElementsAre("server-0", "server-3", "server-4"));
  selection.add_racks("rack-9");
  EXPECT_EQ(check_stop(selection).error().message, "rack 'rack-9' has no server");
  selection.add_names("server-9");
  EXPECT_THAT(check_stop(selection).error().message, HasSubstr("'server-9' does not exist"));
}

TEST_F(PlannedStopTest, KeepsOneController) {
  start_cluster();
  cluster->run_for(5s);
  auto& controllers = cluster->get_controllers();
  EXPECT_EQ(find_obstacle({&controllers[0], &controllers[1]}), "");
  controllers[2].kill();
  cluster->run_for(1s);
  EXPECT_THAT(find_obstacle({&controllers[0], &controllers[1]}), HasSubstr("0 of 3 controller"));
}

// The stops follow each other without waiting for the replays, so most find degraded volumes.
TEST_F(PlannedStopTest, PermittedStopsKeepEveryVolumeServingWithoutAFullCopy) {
  start_cluster(make_options(/*wait_seconds=*/900, /*server_count=*/6));
  std::vector<VolumeId> volumes = {volume};
  while (volumes.size() < 4) volumes.push_back(cluster->create_volume());
  for (const VolumeId id : volumes) ASSERT_TRUE(cluster->write_blocks(id, 0, kPrefilledBlocks));
  Random& random = cluster->get_world().get_random();
  size_t degraded_stop_count = 0;
  for (uint64_t round = 0; round < 150; ++round) {
    cluster->run_for(random.generate_between(0s, 1s));
    std::vector<SimulatedProcess*> stopped;
    for (SimulatedServer& server : cluster->get_servers()) {
      if (random.generate_bool(0.3)) stopped.push_back(&server);
    }
    if (stopped.empty() || !find_obstacle(stopped).empty()) continue;
    degraded_stop_count +=
        std::ranges::any_of(volumes, [&](VolumeId id) { return !cluster->is_synchronized(id); });
    for (SimulatedProcess* process : stopped)
      cluster->find_server(process->get_host())->shut_down();
    ASSERT_TRUE(cluster->run_until(
        [&] { return std::ranges::none_of(stopped, &SimulatedProcess::is_running); }));
    const Duration start_time = cluster->get_world().get_time();
    for (const VolumeId id : volumes) ASSERT_TRUE(cluster->write_blocks(id, round));
    ASSERT_LT((cluster->get_world().get_time() - start_time) / 1ms, 50) << "round " << round;
    for (SimulatedProcess* process : stopped) process->start();
  }
  EXPECT_GT(degraded_stop_count, 10U);
  expect_convergence();
  EXPECT_EQ(cluster->get_state().full_copy_bytes, 0U);
}

}  // namespace
}  // namespace buddy
