// Faults of idle disks and of slow links, which a failover must not discover one after another.

#include "simulator/scenarios/regression_fixture.h"

namespace buddy {
namespace {

class LatentFaultTest : public RegressionTest {
 protected:
  // For each choice of the only working spare server, hangs the buddy's disk and gives all other
  // spare servers `conditions`. Returns the longest stall.
  Duration measure_failover_among_faulty_spares(const DiskConditions& conditions) {
    const ClusterOptions options = make_options(900, /*server_count=*/7);
    Duration longest_stall = 0s;
    for (size_t spare_index = 0; spare_index < options.server_count; ++spare_index) {
      start_cluster(options);
      const SimulatedServer& spare = cluster->get_servers()[spare_index];
      if (is_member(spare)) continue;
      cluster->run_for(5s);
      for (const SimulatedServer& server : cluster->get_servers()) {
        if (&server != &spare && !is_member(server)) set_disk_conditions(server, conditions);
      }
      set_disk_conditions(*old_buddy, {.is_hung = true});
      longest_stall = std::max(longest_stall, measure_write(3));
      EXPECT_EQ(&get_buddy(), &spare);
    }
    return longest_stall;
  }

  void delay_outgoing_packets(const SimulatedServer& server, Duration delay) {
    for (const SimulatedHost& host : cluster->get_world().get_hosts()) {
      get_network().get_link(server.get_host(), host).conditions = {.minimum_delay = delay,
                                                                    .maximum_delay = delay};
    }
  }
};

// Seed 94705385.
TEST_F(LatentFaultTest, HungSpareDisksAreNoCandidates) {
  EXPECT_LT(measure_failover_among_faulty_spares({.is_hung = true}), 2s);
}

TEST_F(LatentFaultTest, SpareDisksThatHangOnlyOnWritesAreNoCandidates) {
  EXPECT_LT(measure_failover_among_faulty_spares({.is_hung = true, .are_reads_exempt = true}), 2s);
}

TEST_F(LatentFaultTest, SlowSpareDisksAreNoCandidates) {
  EXPECT_LT(
      measure_failover_among_faulty_spares({.minimum_latency = 450ms, .maximum_latency = 450ms}),
      2s);
}

// Seed 101086656.
TEST_F(LatentFaultTest, CandidateThatBecomesSlowDuringItsPrepareIsAbandoned) {
  start_cluster();
  const std::vector<const SimulatedServer*> spares = list_spare_servers();
  // The first spare is granted while it is only lagging, because the second is paused.
  set_disk_conditions(*spares[0], {.minimum_latency = 1400ms, .maximum_latency = 1400ms});
  spares[1]->get_host().pause();
  cluster->run_for(600ms);
  cluster->crash_server(*old_buddy);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kPrepare));
  spares[1]->get_host().resume();
  EXPECT_LT(measure_write(3), 1400ms);
  EXPECT_EQ(&get_buddy(), spares[1]);
  EXPECT_EQ(find_copy(*spares[0]), nullptr);
}

// Seed 101024263.
TEST_F(LatentFaultTest, HealthyMemberDoesNotWaitForHungProposer) {
  start_cluster();
  set_disk_conditions(*old_buddy, {.is_hung = true});
  submit_write(3);
  const Duration start_time = cluster->get_world().get_time();
  // The buddy gets a grant for the handover before it counts as hung.
  cluster->run_for(1ms);
  partition_processes(get_client(), *old_primary);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kPrepare, 1400ms));
  get_network().heal_partitions();
  ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy); }));
  EXPECT_LT(cluster->get_world().get_time() - start_time, 1800ms);
}

// Seed 95100092.
TEST_F(LatentFaultTest, RecoveredDiskReplacesSlowMember) {
  start_cluster_with_slow_spare();
  set_disk_conditions(*old_buddy, {});
  const SimulatedServer& slow = get_buddy();
  set_disk_conditions(slow, {.minimum_latency = 1400ms, .maximum_latency = 1400ms});
  submit_write(4);
  EXPECT_TRUE(cluster->run_until([&] { return !is_member(slow); }, 3s));
}

TEST_F(LatentFaultTest, DiskThatHangsRepeatedlyGetsNoRoleBack) {
  start_cluster();
  for (int count = 0; count < 4; ++count) {
    set_disk_conditions(*old_buddy, {.is_hung = true});
    ASSERT_TRUE(cluster->write_blocks(volume, 3));
    cluster->run_for(3s);
    set_disk_conditions(*old_buddy, {});
    EXPECT_FALSE(cluster->run_until([&] { return is_member(*old_buddy); }, 7s));
  }
  EXPECT_TRUE(cluster->run_until([&] { return is_member(*old_buddy); }, 10s));
}

// Seeds 94701761 and 100037565.
TEST_F(LatentFaultTest, PrimaryWithSlowLinksIsReplacedUntilTheyRecover) {
  for (const Duration delay : {450ms, 550ms, 650ms, 900ms}) {
    SCOPED_TRACE(fmt::format("delay={} ms", delay / 1ms));
    start_cluster();
    delay_outgoing_packets(*old_primary, delay);
    EXPECT_TRUE(cluster->run_until([&] { return !is_member(*old_primary); }, 2500ms));
    EXPECT_FALSE(cluster->run_until([&] { return is_member(*old_primary); }, 20s));
    EXPECT_LT(measure_write(3), 100ms);
    delay_outgoing_packets(*old_primary, 100us);
    EXPECT_TRUE(cluster->run_until([&] { return is_member(*old_primary); }, 10s));
  }
}

TEST_F(LatentFaultTest, RoundTripWithinTheLimitCausesNoReconfiguration) {
  for (const bool is_primary_delayed : {true, false}) {
    start_cluster();
    const Epoch epoch = get_epoch();
    const SimulatedServer& delayed = is_primary_delayed ? *old_primary : *old_buddy;
    // A single step of 350 ms could not be told from a failure within 250 ms.
    delay_outgoing_packets(delayed, 120ms);
    cluster->run_for(1s);
    delay_outgoing_packets(delayed, 350ms);
    cluster->run_for(20s);
    EXPECT_TRUE(cluster->write_blocks(volume, 3));
    EXPECT_EQ(get_epoch(), epoch);
  }
}

}  // namespace
}  // namespace buddy
