// Partitions that leave the holder a path to only some of the pairs that the servers can form.

#include <gmock/gmock.h>

#include "simulator/scenarios/stall_fixture.h"

namespace buddy {
namespace {

class PartialPartitionTest : public StallTest {
 protected:
  // Leaves old_primary a path to one other server, and old_buddy to none.
  void isolate_pair_except_from(const SimulatedServer& candidate) {
    for (const SimulatedServer& server : cluster->get_servers()) {
      if (&server != old_buddy) partition_processes(*old_buddy, server);
      if (!is_member(server) && &server != &candidate) partition_processes(*old_primary, server);
    }
  }

  std::vector<const SimulatedServer*> list_spares_in_primary_rack() {
    const auto& primary = old_primary->get_loop_options().front();
    std::vector<const SimulatedServer*> spares = list_spare_servers();
    std::erase_if(spares, [&](const SimulatedServer* server) {
      const auto& options = server->get_loop_options().front();
      return options.zone != primary.zone || options.rack != primary.rack;
    });
    return spares;
  }
};

TEST_F(PartialPartitionTest, IdleHolderKeepsAPrimaryWhenTheBuddyLosesBoth) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster(make_stall_options(/*server_count=*/6, seed));
    cluster->run_for(8s + 130ms * static_cast<int64_t>(seed));
    partition_processes(*old_buddy, *old_primary);
    partition_processes(*old_buddy, get_client());
    cluster->run_for(2s);
    EXPECT_LT(measure_stall() / 1ms, 100);
  }
}

TEST_F(PartialPartitionTest, MemberThatReceivesNoLargePacketsLeavesTheFailoverToItsPartner) {
  for (const bool is_primary : {true, false}) {
    SCOPED_TRACE(is_primary);
    start_cluster(make_stall_options(/*server_count=*/6));
    cluster->run_for(3s);
    const SimulatedServer& impaired = is_primary ? *old_primary : *old_buddy;
    const SimulatedServer& partner = is_primary ? *old_buddy : *old_primary;
    get_network().get_link(get_client().get_host(), impaired.get_host()).conditions = {
        .max_segment_bytes = 1500};
    partition_processes(impaired, partner);
    isolate_from_controllers(partner);
    cluster->run_for(2500ms);
    for (const SimulatedController& controller : cluster->get_controllers()) {
      get_network().unblock_link(partner.get_host(), controller.get_host());
      get_network().unblock_link(controller.get_host(), partner.get_host());
    }
    EXPECT_LT(measure_stall() / 1ms, kStallBound / 1ms);
    EXPECT_EQ(&get_primary(), &partner);
  }
}

TEST_F(PartialPartitionTest, PrimaryThatSendsNoLargePacketsLeavesTheFailoverToItsBuddy) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster(make_stall_options(/*server_count=*/6, seed));
    cluster->run_for(3s);
    get_network().get_link(old_primary->get_host(), get_client().get_host()).conditions = {
        .max_segment_bytes = 1500};
    partition_processes(*old_primary, *old_buddy);
    EXPECT_LT(measure_stall() / 1ms, kStallBound / 1ms);
    EXPECT_FALSE(is_member(*old_primary));
  }
}

TEST_F(PartialPartitionTest, PaddedPingOfANewConnectionIsNoEchoOfAProbe) {
  start_cluster(make_stall_options(/*server_count=*/6));
  cluster->run_for(3s);
  get_network().get_link(old_primary->get_host(), get_client().get_host()).conditions = {
      .max_segment_bytes = 1500};
  partition_processes(*old_primary, *old_buddy);
  isolate_from_controllers(*old_buddy);
  cluster->run_for(500ms);
  get_network().reset_connections(get_client().get_host());
  submit_write(3);
  cluster->run_for(1s);
  EXPECT_TRUE(is_member(*old_buddy));
}

TEST_F(PartialPartitionTest, VolumeOfADeadHolderFailsOver) {
  for (const bool has_waiting_client : {false, true}) {
    SCOPED_TRACE(has_waiting_client);
    start_cluster(make_stall_options(/*server_count=*/6));
    cluster->run_for(3s);
    get_client().lose_power();
    cluster->crash_server(*old_primary);
    // An earlier complaint would be reported before the buddy has noticed the silent link.
    constexpr Duration kAttachDelay = 700ms;
    cluster->run_for(kAttachDelay);
    if (has_waiting_client)
      get_client(1).attach_volume(volume, cluster->get_volume(volume).name, /*is_forced=*/true);
    // A new NBD client then waits for the holder to connect to the new primary.
    const Duration timeout =
        has_waiting_client ? kStallBound - kClientPresenceTimeout : kStallBound + 1s;
    EXPECT_TRUE(
        cluster->run_until([&] { return !is_member(*old_primary); }, timeout - kAttachDelay));
  }
}

TEST_F(PartialPartitionTest, MemberFindsItsOnlyCandidateInItsOwnRack) {
  for (const uint32_t server_count : {30U, 90U, 255U}) {
    SCOPED_TRACE(server_count);
    start_cluster(make_stall_options(server_count));
    cluster->run_for(3s);
    isolate_pair_except_from(*list_spares_in_primary_rack().back());
    EXPECT_LT(measure_stall() / 1ms, kStallBound / 1ms);
  }
}

TEST_F(PartialPartitionTest, MemberFindsItsOnlyCandidateAmong300Servers) {
  start_cluster(make_stall_options(/*server_count=*/300));
  cluster->run_for(3s);
  isolate_pair_except_from(*list_spares_in_primary_rack().back());
  EXPECT_LT(measure_stall() / 1ms, kStallBound / 1ms);
}

TEST_F(PartialPartitionTest, MemberFindsItsOnlyCandidateInAnotherRackAmong300Servers) {
  start_cluster(make_stall_options(/*server_count=*/300));
  cluster->run_for(3s);
  const auto& primary = old_primary->get_loop_options().front();
  const std::vector<const SimulatedServer*> spares = list_spare_servers();
  isolate_pair_except_from(**std::ranges::find_if(spares, [&](const SimulatedServer* server) {
    const auto& options = server->get_loop_options().front();
    return options.zone == primary.zone && options.rack != primary.rack;
  }));
  EXPECT_LT(measure_stall() / 1ms, kStallBound / 1ms);
}

// No failover helps, because the holder reaches no complete copy.
TEST_F(PartialPartitionTest, DrainEndsTheWaitOfAHolderThatReachesNeitherMember) {
  start_cluster(make_stall_options(/*server_count=*/4));
  partition_processes(get_client(), *old_primary);
  partition_processes(get_client(), *old_buddy);
  submit_write(3);
  cluster->run_for(20s);
  EXPECT_THAT(get_finding("volumes_unavailable"), testing::HasSubstr("reaches neither member"));
  EXPECT_EQ(cluster->get_fill_bytes(), 0U);
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_DRAINING));
  ASSERT_TRUE(cluster->run_until([&] { return find_copy(*old_buddy) == nullptr; }));
  EXPECT_LT(measure_stall() / 1ms, kStallBound / 1ms);
}

TEST_F(PartialPartitionTest, SurvivorThatReachesOnlyTheStandbysGetsAFailover) {
  start_cluster(make_stall_options(/*server_count=*/9));
  partition_processes(*old_buddy, *cluster->find_leader());
  cluster->run_for(5s);
  cluster->crash_server(*old_primary);
  EXPECT_LT(measure_stall() / 1ms, kStallBound / 1ms);
}

TEST_F(PartialPartitionTest, SurvivorGetsAFailoverIfEachControllerMissesOneServer) {
  start_cluster(make_stall_options(/*server_count=*/9));
  const SimulatedController& leader = *cluster->find_leader();
  for (const SimulatedController& controller : cluster->get_controllers())
    partition_processes(&controller == &leader ? *old_buddy : *list_spare_servers()[0], controller);
  cluster->run_for(5s);
  cluster->crash_server(*old_primary);
  check_known_failure(measure_stall() <= kStallBound,
                      "no standby takes over if it hears as many disks as the leader");
}

}  // namespace
}  // namespace buddy
