// A member that works in part must not keep the other one from taking over.

#include "simulator/scenarios/regression_fixture.h"

namespace buddy {
namespace {

using PartialServiceTest = RegressionTest;

// Seed 103040199.
TEST_F(PartialServiceTest, BuddyTakesOverFromBusyPrimaryThatMissedResize) {
  start_cluster();
  isolate_from_controllers(*old_primary);
  ASSERT_TRUE(
      cluster->execute_request(make_resize_request(cluster->get_volume(volume).name, 2 * kGiB)));
  cluster->run_for(100ms);
  submit_write(kGiB / kBlockBytes);
  for (int count = 0; count < 50; ++count) {
    ASSERT_TRUE(cluster->write_blocks(volume, 3));
    cluster->run_for(20ms);
  }
  EXPECT_EQ(&get_primary(), old_buddy);
}

TEST_F(PartialServiceTest, SlowPrimaryReplacesSlowBuddy) {
  start_cluster();
  isolate_from_controllers(*old_primary);
  isolate_from_controllers(*old_buddy);
  set_disk_conditions(*old_primary, {.minimum_latency = 450ms, .maximum_latency = 450ms});
  set_disk_conditions(*old_buddy, {.minimum_latency = 1300ms, .maximum_latency = 1300ms});
  cluster->run_for(20s);
  ASSERT_TRUE(is_member(*old_buddy));
  get_network().heal_partitions();
  // The controller cannot tell which of the two is slower.
  isolate_from_controllers(*old_buddy);
  cluster->run_for(2s);
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  EXPECT_FALSE(is_member(*old_buddy));
}

// Seed 104168428. No operation is slow enough to count, and checkpoints once blocked the writes.
TEST_F(PartialServiceTest, CheckpointsOnSlowDiskDoNotBlockWrites) {
  ClusterOptions options = make_options();
  options.cache_bytes = 256 * kKiB;
  start_cluster(options, /*size_bytes=*/64 * kGiB);
  set_disk_conditions(*old_primary, {.minimum_latency = 95ms, .maximum_latency = 95ms});
  size_t finished_count = 0;
  for (uint64_t round = 0; round < 100; ++round) {
    // Scattered writes make a checkpoint long, and large ones fill the log meanwhile.
    for (uint64_t index = 0; index < 16; ++index)
      submit_write((index + round % 16 * 16 + 1) * 60'000);
    get_client().submit_request(volume, VolumeHistory::Kind::kWrite,
                                round % 4 * 64 * kSectorsPerBlock, 64 * kSectorsPerBlock,
                                [&](const Result<>&) { ++finished_count; });
    cluster->run_for(100ms);
    // At most one second of them is outstanding.
    ASSERT_GE(finished_count + 10, round);
  }
  cluster->run_for(1s);
  EXPECT_EQ(finished_count, 100U);
}

// Seed 120472079. The fault is not the primary's, although all its links are congested.
TEST_F(PartialServiceTest, PrimaryWhosePeersAreAllSlowReplacesSilentBuddy) {
  start_cluster(make_options(900, /*server_count=*/9));
  // Only the servers of its own zone are no partners.
  const std::string& zone = old_primary->get_loop_options().front().zone;
  for (const SimulatedServer* server : list_spare_servers()) {
    if (server->get_loop_options().front().zone == zone) continue;
    get_network().get_link(server->get_host(), old_primary->get_host()).conditions = {
        .minimum_delay = 600ms, .maximum_delay = 600ms};
  }
  cluster->run_for(3s);
  cluster->crash_server(*old_buddy);
  EXPECT_LT(measure_write(3), 3s);
}

// Seed 130153384.
TEST_F(PartialServiceTest, OutdatedConditionOfPrimaryDoesNotPreventHandover) {
  start_cluster(make_options(900, /*server_count=*/2));
  set_disk_conditions(*old_primary, {.is_hung = true});
  cluster->run_for(3s);
  isolate_from_controllers(*old_primary);
  set_disk_conditions(*old_primary, {});
  cluster->run_for(3s);
  partition_processes(get_client(), *old_primary);
  EXPECT_LT(measure_write(3), 2s);
}

// Seed 103012250.
TEST_F(PartialServiceTest, LinkNearTheRoundTripLimitStaysFailed) {
  start_cluster();
  LinkConditions& conditions =
      get_network().get_link(old_buddy->get_host(), old_primary->get_host()).conditions;
  conditions = {.minimum_delay = 900ms, .maximum_delay = 900ms};
  ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy); }));
  const Epoch epoch = get_epoch();
  for (int count = 0; count < 10; ++count) {
    for (const Duration delay : {300ms, 500ms}) {
      conditions = {.minimum_delay = delay, .maximum_delay = delay};
      cluster->run_for(900ms);
    }
  }
  EXPECT_EQ(get_epoch(), epoch);
  conditions = {.minimum_delay = 300ms, .maximum_delay = 300ms};
  EXPECT_TRUE(cluster->run_until([&] { return is_member(*old_buddy); }, 5s));
}

// Seed 103105105.
TEST_F(PartialServiceTest, OtherMemberProposesAfterFailedAttempt) {
  start_cluster(make_options(900, /*server_count=*/5));
  partition_processes(*old_primary, *old_buddy);
  cluster->add_step_trigger(ProtocolStep::kPrepare, 0s, [&](auto&, SimulatedHost& candidate) {
    partition_processes(*old_primary, *cluster->find_server(candidate));
  });
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kPrepare));
  const Duration start_time = cluster->get_world().get_time();
  const Epoch epoch = get_epoch();
  cluster->run_for(1ms);
  cluster->add_step_trigger(ProtocolStep::kPrepare, 0s, [&](auto&, SimulatedHost& candidate) {
    set_disk_conditions(*cluster->find_server(candidate), {.is_hung = true});
  });
  ASSERT_TRUE(cluster->run_until([&] { return get_epoch() != epoch; }));
  EXPECT_EQ(&get_primary(), old_buddy);
  EXPECT_LT(cluster->get_world().get_time() - start_time, 2s);
}

}  // namespace
}  // namespace buddy
