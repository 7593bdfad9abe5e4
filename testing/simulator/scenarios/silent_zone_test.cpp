#include "simulator/scenarios/regression_fixture.h"

namespace buddy {
namespace {

class SilentZoneTest : public RegressionTest {
 protected:
  // Leaves every adaptive timeout near its maximum.
  void start_cluster_after_delays(uint64_t seed, uint32_t server_count = 9) {
    ClusterOptions options = make_options(900, server_count);
    options.seed = seed;
    start_cluster(options);
    const Epoch epoch = get_epoch();
    for (const Duration delay : {40ms, 0ms, 150ms}) {
      get_network().set_conditions({.minimum_delay = delay, .maximum_delay = delay});
      cluster->run_for(2s);
    }
    get_network().set_conditions({});
    cluster->run_for(3s + 41ms * seed);
    ASSERT_EQ(get_epoch(), epoch);
  }

  std::vector<SimulatedServer*> list_zone_servers(const SimulatedServer& member) {
    std::vector<SimulatedServer*> servers;
    for (SimulatedServer& server : cluster->get_servers()) {
      if (server.get_loop_options().front().zone == member.get_loop_options().front().zone)
        servers.push_back(&server);
    }
    return servers;
  }
};

TEST_F(SilentZoneTest, FailoverWaitsForNoAdaptiveTimeout) {
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    start_cluster_after_delays(seed);
    if (seed % 4 < 2) cluster->find_leader()->get_host().pause();
    for (SimulatedServer* server : list_zone_servers(seed % 2 == 0 ? *old_primary : *old_buddy))
      cluster->isolate_process(*server);
    EXPECT_LT(measure_write(3) / 1ms, 300) << "seed=" << seed;
  }
}

TEST_F(SilentZoneTest, MemberReportsItsLinkBeforeTheLeaderIsReplaced) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    start_cluster_after_delays(seed);
    cluster->find_leader()->get_host().pause();
    cluster->get_log().start_election(1s);
    for (SimulatedServer* server : list_zone_servers(*old_buddy)) cluster->isolate_process(*server);
    const Duration cut_time = cluster->get_world().get_time();
    Duration report_delay = 1h;
    cluster->add_step_trigger(ProtocolStep::kPartnerRequest, 0s, [&](auto&, auto&) {
      report_delay = cluster->get_world().get_time() - cut_time;
    });
    measure_write(3);
    EXPECT_LT(report_delay / 1ms, 350) << "seed=" << seed;
  }
}

TEST_F(SilentZoneTest, FailoverSendsTheHolderNoProbe) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    ClusterOptions options = make_options(900, /*server_count=*/36);
    options.seed = seed;
    start_cluster(options);
    cluster->run_for(3s + 41ms * seed);
    const SimulatedServer& member = seed % 2 == 0 ? *old_primary : *old_buddy;
    size_t probe_count = 0;
    cluster->get_frame_monitor().add_observer([&](const ObservedFrame& frame) {
      if (frame.type == PresenceProbe::kType && &frame.stream.source != &member.get_host())
        ++probe_count;
    });
    if (seed % 4 < 2) cluster->find_leader()->get_host().pause();
    for (SimulatedServer* server : list_zone_servers(member)) cluster->isolate_process(*server);
    EXPECT_TRUE(cluster->run_until([&] { return !is_member(member); }, 2s)) << "seed=" << seed;
    EXPECT_EQ(probe_count, 0U) << "seed=" << seed;
  }
}

// The leader's partner would get the grant at once, and leave the holder without a primary.
TEST_F(SilentZoneTest, ZoneThatOnlyTheLeaderFindsSilentKeepsItsHolder) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    start_cluster_after_delays(seed);
    for (const SimulatedServer* server : list_zone_servers(*old_primary)) {
      partition_processes(*server, *cluster->find_leader());
      partition_processes(*server, *old_buddy);
    }
    partition_processes(*old_buddy, get_client());
    cluster->run_for(2s);
    EXPECT_TRUE(is_member(*old_primary)) << "seed=" << seed;
  }
}

// LeaderWatchdog needs 100 ms to find etcd's leader silent, and should not wait any longer.
TEST_F(SilentZoneTest, LogIsUrgentWithin125MillisecondsButNotForOneServer) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    start_cluster_after_delays(seed, /*server_count=*/36);
    const auto is_urgent = [&] { return cluster->get_log().is_urgent(); };
    cluster->isolate_process(*old_buddy);
    EXPECT_FALSE(cluster->run_until(is_urgent, 3s)) << "seed=" << seed;
    for (SimulatedServer* server : list_zone_servers(*old_buddy)) cluster->isolate_process(*server);
    EXPECT_TRUE(cluster->run_until(is_urgent, 125ms)) << "seed=" << seed;
  }
}

TEST_F(SilentZoneTest, ZoneThatIsCutOnlyFromTheControllersKeepsItsPairs) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    start_cluster_after_delays(seed);
    const Epoch epoch = get_epoch();
    for (const SimulatedServer* server : list_zone_servers(*old_primary)) {
      for (const SimulatedController& controller : cluster->get_controllers())
        partition_processes(*server, controller);
    }
    cluster->run_for(3s);
    EXPECT_EQ(get_epoch(), epoch) << "seed=" << seed;
  }
}

// Its servers may share a host. Only a pause that the controller has not seen before may count.
TEST_F(SilentZoneTest, RepeatedPausesOfAZoneCountAsSilenceAtMostOnce) {
  bool is_zone_reported = false;
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    start_cluster_after_delays(seed);
    const std::vector<SimulatedServer*> servers = list_zone_servers(*old_primary);
    cluster->get_frame_monitor().add_observer([&](const ObservedFrame& frame) {
      if (frame.type != FrameType::kControllerMessage) return;
      is_zone_reported |=
          !frame.decode_message<proto::ControllerMessage>().silent_zone_disks().empty();
    });
    int detection_count = 0;
    for (int index = 0; index < 20; ++index) {
      is_zone_reported = false;
      for (SimulatedServer* server : servers) server->get_host().pause();
      cluster->run_for(140ms);
      for (SimulatedServer* server : servers) server->get_host().resume();
      cluster->run_for(1s + 37ms * index);
      detection_count += is_zone_reported ? 1 : 0;
    }
    EXPECT_LE(detection_count, 1) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace buddy
