// The stall of a failover in simulated time, and the faults that must cause none.

#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

using Kind = VolumeHistory::Kind;

class FailoverTimeTest : public ScenarioTest {
 protected:
  // The longest stall of one request that follows `inject`, over the phases of the heartbeats, both
  // members, and reads and writes.
  Duration measure_longest_stall(const std::function<void(SimulatedServer&)>& inject) {
    Duration longest_stall = 0s;
    ClusterOptions options = make_options();
    for (options.seed = 1; options.seed <= 40; ++options.seed) {
      start_cluster(options);
      cluster->run_for(2s + 5ms * options.seed);
      SimulatedServer& server = options.seed % 2 == 0 ? *old_primary : *old_buddy;
      const Duration start_time = cluster->get_world().get_time();
      inject(server);
      EXPECT_TRUE(cluster->execute_io(volume, options.seed % 4 < 2 ? Kind::kWrite : Kind::kRead, 0,
                                      kSectorsPerBlock));
      longest_stall = std::max(longest_stall, cluster->get_world().get_time() - start_time);
      EXPECT_FALSE(is_member(server));
    }
    RecordProperty("longest_stall_milliseconds", static_cast<int>(longest_stall / 1ms));
    return longest_stall;
  }

  void set_port_conditions(const SimulatedServer& server, const LinkConditions& conditions) {
    cluster->record_fault("port_conditions", server.get_name());
    for (const SimulatedHost& host : cluster->get_world().get_hosts()) {
      get_network().get_link(server.get_host(), host).conditions = conditions;
      get_network().get_link(host, server.get_host()).conditions = conditions;
    }
  }

  void write_for(Duration duration) {
    const Duration end_time = cluster->get_world().get_time() + duration;
    while (cluster->get_world().get_time() < end_time) {
      ASSERT_TRUE(cluster->write_blocks(volume, 3));
      cluster->run_for(10ms);
    }
  }
};

TEST_F(FailoverTimeTest, KilledServerIsReplacedWithoutTimeout) {
  EXPECT_LT(measure_longest_stall([](SimulatedServer& server) { server.kill(); }), 50ms);
}

TEST_F(FailoverTimeTest, PausedServerIsReplacedWithin250Milliseconds) {
  EXPECT_LT(measure_longest_stall([](SimulatedServer& server) { server.get_host().pause(); }),
            250ms);
}

TEST_F(FailoverTimeTest, IsolatedServerIsReplacedWithin250Milliseconds) {
  EXPECT_LT(
      measure_longest_stall([this](SimulatedServer& server) { cluster->isolate_process(server); }),
      250ms);
}

TEST_F(FailoverTimeTest, IdleBuddyReplacesPrimaryWhoseHeartbeatIsOverdue) {
  ClusterOptions options = make_options();
  for (options.seed = 1; options.seed <= 12; ++options.seed) {
    start_cluster(options);
    // The delays of the start no longer affect the timeouts.
    cluster->run_for(61s + 41ms * options.seed);
    cluster->isolate_process(*old_primary);
    EXPECT_TRUE(cluster->run_until([&] { return !is_member(*old_primary); }, 500ms));
  }
}

TEST_F(FailoverTimeTest, RetransmissionOrResetOnOneLinkCausesNoFailover) {
  start_cluster();
  const Epoch epoch = get_epoch();
  for (int count = 0; count < 8; ++count) {
    const SimulatedProcess& peer =
        count % 2 == 0 ? static_cast<SimulatedProcess&>(*old_buddy) : get_client();
    // Long enough for the timeouts to fall to their minimum again.
    cluster->run_for(61s);
    submit_write(3);
    if (count < 4) {
      get_network().reset_connections(old_primary->get_host(), &peer.get_host());
    } else {
      partition_processes(*old_primary, peer);
      cluster->run_for(1ms);
      get_network().heal_partitions();
    }
    write_for(1s);
  }
  EXPECT_EQ(get_epoch(), epoch);
}

TEST_F(FailoverTimeTest, ServerThatIsOftenDescheduledKeepsItsRole) {
  start_cluster();
  const Epoch epoch = get_epoch();
  // The pauses grow beyond what a quiet server would survive.
  for (Duration pause = 20ms; pause <= 400ms; pause += 20ms) {
    for (SimulatedServer* server : {old_primary, old_buddy}) {
      server->get_host().pause();
      submit_write(4);
      cluster->run_for(pause);
      server->get_host().resume();
      write_for(500ms);
    }
  }
  EXPECT_EQ(get_epoch(), epoch);
}

TEST_F(FailoverTimeTest, ServerWhosePortDropsLargePacketsLosesItsRoles) {
  for (const bool is_primary : {true, false}) {
    start_cluster();
    const SimulatedServer& server = is_primary ? *old_primary : *old_buddy;
    set_port_conditions(server, {.max_segment_bytes = 1500});
    write_for(10s);
    EXPECT_FALSE(cluster->run_until([&] { return is_member(server); }, 30s));
    set_port_conditions(server, {});
    expect_convergence();
  }
}

TEST_F(FailoverTimeTest, ClientLeavesPrimaryThatIsLateButNeverSilent) {
  start_cluster();
  LinkConditions& conditions =
      get_network().get_link(old_primary->get_host(), get_client().get_host()).conditions;
  for (Duration delay = 100ms; delay <= 600ms; delay += 100ms) {
    conditions = {.minimum_delay = delay, .maximum_delay = delay};
    write_for(1s);
  }
  write_for(2s);
  EXPECT_EQ(&get_primary(), old_buddy);
  EXPECT_EQ(&get_buddy(), old_primary);
}

}  // namespace
}  // namespace buddy
