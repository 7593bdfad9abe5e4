// Faults that leave a server partly working, and the liveness rules of docs/protocol.md.

#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

using GrayFailureTest = ScenarioTest;

TEST_F(GrayFailureTest, MemberWithHungOrSlowDiskLosesItsRole) {
  for (const DiskConditions& conditions :
       {DiskConditions{.is_hung = true}, {.minimum_latency = 400ms, .maximum_latency = 800ms}}) {
    for (const bool is_primary : {true, false}) {
      start_cluster();
      const SimulatedServer& server = is_primary ? *old_primary : *old_buddy;
      set_disk_conditions(server, conditions);
      for (int count = 0; count < 30 && is_member(server); ++count) {
        ASSERT_TRUE(cluster->write_blocks(volume, 3));
      }
      EXPECT_FALSE(is_member(server));
      set_disk_conditions(server, {});
      expect_convergence();
    }
  }
}

TEST_F(GrayFailureTest, ClientThatReachesOnlyTheBuddyGetsHandover) {
  start_cluster();
  partition_processes(get_client(), *old_primary);
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  EXPECT_EQ(&get_primary(), old_buddy);
  EXPECT_EQ(&get_buddy(), old_primary);
}

TEST_F(GrayFailureTest, FlappingLinksCauseBoundedRetainedCopies) {
  start_cluster(make_options(900, /*server_count=*/8));
  for (int round = 0; round < 30; ++round) {
    partition_processes(get_primary(), get_buddy());
    ASSERT_TRUE(cluster->write_blocks(volume, round));
    get_network().heal_partitions();
    cluster->run_for(500ms);
    EXPECT_LE(cluster->get_volume(volume).copies.size(), 5U);
  }
  expect_convergence();
}

TEST_F(GrayFailureTest, PairServesThroughControlOutageAndResumesAfterLinkFault) {
  start_cluster();
  for (SimulatedController& controller : cluster->get_controllers()) controller.kill();
  cluster->run_for(2min);
  ASSERT_TRUE(cluster->write_blocks(volume, 3));

  partition_processes(*old_primary, *old_buddy);
  EXPECT_FALSE(cluster->write_blocks(volume, 4));
  get_network().heal_partitions();
  EXPECT_TRUE(cluster->write_blocks(volume, 4));
  expect_convergence();
}

TEST_F(GrayFailureTest, IncompleteBuddyDoesNotDeposeOnlyReachableCompleteCopy) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    ClusterOptions options = make_options(900, /*server_count=*/5);
    options.seed = seed;
    start_cluster(options);
    partition_processes(*old_primary, replace_buddy());
    ASSERT_TRUE(cluster->write_blocks(volume, 4));
    EXPECT_EQ(&get_primary(), old_primary);
  }
}

TEST_F(GrayFailureTest, CompetingProposersCommitDespiteSlowPrepares) {
  start_cluster();
  for (const SimulatedServer& server : cluster->get_servers())
    set_disk_conditions(server, {.minimum_latency = 90ms, .maximum_latency = 90ms});

  partition_processes(*old_primary, *old_buddy);
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  proto::AdminRequest request;
  request.mutable_get_status();
  const auto reply = cluster->execute_request(request);
  ASSERT_TRUE(reply);
  // One started the volume.
  EXPECT_EQ(reply->status().control().grant_count(), 2U);
}

TEST_F(GrayFailureTest, RestartedMemberWithShorterLogWaitsUntilPartnerReachesController) {
  start_cluster();
  isolate_from_controllers(*old_primary);
  submit_write(3);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kAppend));
  cluster->crash_server(*old_buddy);
  old_buddy->start();
  EXPECT_FALSE(cluster->write_blocks(volume, 4));
  get_network().heal_partitions();
  EXPECT_TRUE(cluster->write_blocks(volume, 4));
  expect_convergence();
}

TEST_F(GrayFailureTest, GracefulStopHandsOverWithoutTimeout) {
  for (const bool is_primary : {true, false}) {
    start_cluster();
    cluster->run_for(1s);
    (is_primary ? old_primary : old_buddy)->shut_down();
    while (old_primary->is_running() && old_buddy->is_running()) {
      const Duration start_time = cluster->get_world().get_time();
      ASSERT_TRUE(cluster->write_blocks(volume, 3));
      EXPECT_LT(cluster->get_world().get_time() - start_time, 50ms);
      cluster->run_for(2ms);
    }
    EXPECT_EQ(get_counter("control.configuration"), 2U);
  }
}

TEST_F(GrayFailureTest, DamagedBlocksAreRepairedByReadsAndByScrub) {
  for (const bool is_primary : {true, false}) {
    start_cluster();
    SimulatedServer& damaged = is_primary ? *old_primary : *old_buddy;
    SimulatedServer& intact = is_primary ? *old_buddy : *old_primary;
    cluster->run_for(30s);
    cluster->corrupt_disk(damaged, 20, /*is_client_data_only=*/true);
    ASSERT_TRUE(cluster->read_written_blocks(volume));
    cluster->run_for(5min);
    cluster->crash_server(intact);
    EXPECT_TRUE(cluster->read_written_blocks(volume));
  }
}

TEST_F(GrayFailureTest, FillRepairsDamagedSourceBlocksInsteadOfCopyingThem) {
  ClusterOptions options = make_options();
  options.settings.set_scrub_bytes_per_second(0);
  start_cluster(options);
  cluster->run_for(30s);
  cluster->corrupt_disk(*old_primary, 20, /*is_client_data_only=*/true);
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_DRAINING));
  ASSERT_TRUE(cluster->run_until([&] { return find_copy(*old_buddy) == nullptr; }));
  cluster->crash_server(*old_primary);
  EXPECT_TRUE(cluster->read_written_blocks(volume));
}

TEST_F(GrayFailureTest, ScrubStaysWithinItsRate) {
  constexpr uint64_t kScrubRate = 8 * kKiB;
  constexpr uint64_t kScrubChunkBytes = 128 * kKiB;
  ClusterOptions options = make_options();
  options.settings.set_scrub_bytes_per_second(kScrubRate);
  start_cluster(options);
  cluster->run_for(30s);
  const SimulatedDisk::Counters& counters = old_buddy->get_host().get_disk().get_counters();
  const uint64_t initial_bytes = counters.read_bytes;
  cluster->run_for(200s);
  // The probe of the idle disk reads one block per 0.8 s.
  EXPECT_NEAR(counters.read_bytes - initial_bytes, 200 * kScrubRate + 250 * kBlockBytes,
              kScrubChunkBytes);
}

TEST_F(GrayFailureTest, BuddyThatHearsNothingStopsItsHeartbeats) {
  start_cluster();
  const Duration cut_time = cluster->get_world().get_time();
  cluster->record_fault("one_way_cut", old_buddy->get_name());
  for (const SimulatedProcess* process : cluster->list_processes()) {
    get_network().block_link(process->get_host(), old_buddy->get_host());
  }
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  EXPECT_LT((cluster->get_world().get_time() - cut_time) / 1ms, 1300);
}

}  // namespace
}  // namespace buddy
