// Regressions in administration, routing, storage and re-copy.

#include "control/membership/intact_copies.h"
#include "simulator/scenarios/regression_fixture.h"

namespace buddy {
namespace {

TEST_F(RegressionTest, BlockStatusCoversPartialLastBlock) {
  start_cluster(make_options(), kGiB + kSectorBytes);
  EXPECT_TRUE(
      cluster->execute_io(volume, VolumeHistory::Kind::kBlockStatus, kGiB / kSectorBytes, 1));
}

TEST_F(RegressionTest, NewVolumeStartsAfterItsPlannedPrimaryIsLost) {
  start_cluster();
  cluster->get_administrator().submit_request(make_create_request("added", kGiB));
  const ClusterState& state = cluster->get_state();
  ASSERT_TRUE(cluster->run_until([&] { return state.volume_ids.contains("added"); }));
  volume = state.volume_ids.at("added");
  cluster->wipe_server(get_primary());
  get_primary().start();
  EXPECT_TRUE(cluster->run_until([&] { return cluster->get_administrator().is_idle(); }));
  expect_convergence();
}

TEST_F(RegressionTest, CopiesOnTwoLoopsOfOneServerCountAsOne) {
  ClusterOptions options = make_options();
  options.loop_count = 2;
  start_cluster(options);
  const ClusterState& state = cluster->get_state();
  Volume record = cluster->get_volume(volume);
  for (const DiskId disk : state.disks.find(record.primary)->server->disks) {
    if (disk != record.primary) record.copies.push_back({disk, SequenceRanges::make_complete()});
  }
  const DiskId retained = std::exchange(record.buddy, record.copies.back().disk);
  EXPECT_FALSE(IntactCopies(state, [](DiskId) { return false; }).is_releasable(record, retained));
}

TEST_F(RegressionTest, DeposedLeaderDoesNotDenyNewVolume) {
  start_cluster();
  isolate_client_with_deposed_leader();
  const Result<> result = cluster->attach_volume(cluster->create_volume());
  ASSERT_FALSE(result);
  EXPECT_TRUE(is_retryable(result.error().code)) << result.error().message;
}

// Seed 30188588.
TEST_F(RegressionTest, DeposedLeaderDoesNotResolveNameToDeletedVolume) {
  start_cluster();
  isolate_client_with_deposed_leader();
  const std::string name = cluster->get_volume(volume).name;
  ASSERT_TRUE(cluster->execute_request(make_delete_request(name)));
  ASSERT_TRUE(cluster->execute_request(make_create_request(name, kGiB)));
  const Result<> result = cluster->attach_volume(cluster->get_state().volume_ids.at(name));
  ASSERT_FALSE(result);
  EXPECT_TRUE(is_retryable(result.error().code)) << result.error().message;
}

TEST_F(RegressionTest, StoreWithDamagedMetadataIsReplacedWithoutRestart) {
  ClusterOptions options = make_options();
  options.capacity_bytes = 32 * kMiB;
  options.cache_bytes = 256 * kKiB;
  start_cluster(options, kPrefilledBytes);
  const DiskId disk = cluster->get_volume(volume).primary;
  cluster->run_for(10s);
  // The restart empties the cache of index pages.
  cluster->crash_server(*old_primary);
  old_primary->start();
  cluster->run_for(100ms);
  cluster->get_observations().expected_errors.insert(
      {ErrorCode::kDamaged, ErrorCode::kDamagedOnReachableCopies});
  cluster->corrupt_disk(*old_primary, /*block_count=*/10'000, /*is_client_data_only=*/false);
  EXPECT_TRUE(
      cluster->run_until([&] { return cluster->get_state().disks.find(disk)->is_lost; }, 5min));
  expect_convergence();
}

// Seeds 12076149 and 20240413.
TEST_F(RegressionTest, CreateThatIsRepeatedAfterDeleteCreatesNothing) {
  start_cluster();
  const ClusterState& state = cluster->get_state();
  SimulatedAdministrator& administrator = cluster->get_administrator();
  administrator.submit_request(make_create_request("added", kGiB));
  ASSERT_TRUE(cluster->run_until([&] { return state.volume_ids.contains("added"); }));
  // The volume cannot start, so the creation stays unanswered.
  const ServerPair pair = cluster->get_pair(state.volume_ids.at("added"));
  cluster->crash_server(pair.primary);
  cluster->crash_server(pair.buddy);
  cluster->run_for(100ms);
  administrator.submit_request(make_delete_request("added"));
  ASSERT_TRUE(cluster->run_until([&] { return !state.volume_ids.contains("added"); }));
  cluster->find_leader()->lose_power();
  EXPECT_TRUE(cluster->run_until([&] { return administrator.is_idle(); }));
  EXPECT_FALSE(state.volume_ids.contains("added"));
}

// Seed 20979148. The delay outlasts the budget checker's window.
TEST_F(RegressionTest, FillTargetDoesNotAnswerDelayedDataWithoutBudget) {
  enum class Delay { kLinkCut, kTargetIsolated, kTargetPaused };
  for (const Delay delay : {Delay::kLinkCut, Delay::kTargetIsolated, Delay::kTargetPaused}) {
    start_cluster(make_options(kShortWaitSeconds));
    SimulatedServer& target = replace_buddy();
    ASSERT_TRUE(wait_for_fill_bytes(kPrefilledBytes / 4));
    ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kFillData));
    old_primary->get_host().pause();  // The source would otherwise close the channel.
    if (delay == Delay::kLinkCut) partition_processes(*old_primary, target);
    if (delay == Delay::kTargetIsolated) cluster->isolate_process(target);
    if (delay == Delay::kTargetPaused) target.get_host().pause();
    ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
    cluster->run_for(20s);
    const uint64_t fill_bytes = cluster->get_fill_bytes();
    get_network().heal_partitions();
    target.get_host().resume();
    cluster->run_for(15s);
    EXPECT_EQ(cluster->get_fill_bytes(), fill_bytes);
    old_primary->get_host().resume();
    ASSERT_TRUE(cluster->execute_request(make_budget_request(kSlowBudget)));
    expect_convergence();
  }
}

// Seed 30296440. The source is paused while its connection to the target opens.
TEST_F(RegressionTest, PausedFillSourceSendsNothingAfterItsLease) {
  // The seed orders the events that the pause has deferred.
  ClusterOptions options = make_options(kShortWaitSeconds);
  for (options.seed = 1; options.seed <= 8; ++options.seed) {
    start_cluster(options);
    const SimulatedServer& target = replace_buddy();
    ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kFillOrder));
    partition_processes(*old_primary, target);
    cluster->run_for(300ms);
    old_primary->get_host().pause();
    get_network().heal_partitions();
    ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
    cluster->run_for(4s);
    old_primary->get_host().resume();
    cluster->run_for(1s);
    EXPECT_EQ(cluster->get_fill_bytes(), 0U) << "seed " << options.seed;
  }
}

// Seed 70335322. The client learns from the earlier request that it is fenced.
TEST_F(RegressionTest, FinalReadIsAnsweredBehindFencedRequest) {
  start_cluster();
  ASSERT_TRUE(cluster->attach_volume(volume, /*client_index=*/1, /*is_forced=*/true));
  ASSERT_NE(get_client().find_usable_attachment(volume), nullptr);
  submit_write(0);
  expect_convergence();
}

// Seed 70524524. If the two spare servers receive all new volumes, neither has space for `volume`.
TEST_F(RegressionTest, NewLeaderPlacesQueuedVolumesAfterServersReconnect) {
  ClusterOptions options = make_options(kShortWaitSeconds);
  options.zone_count = 1;
  options.capacity_bytes = 11 * kGiB;
  start_cluster(options, 2 * kGiB);
  for (SimulatedController& controller : cluster->get_controllers()) controller.kill();
  old_buddy->kill();
  isolate_from_controllers(*old_primary);
  for (SimulatedController& controller : cluster->get_controllers()) controller.start();
  ASSERT_TRUE(cluster->run_until([&] { return cluster->find_leader() != nullptr; }));
  cluster->run_for(800ms);
  for (int index = 0; index < 8; ++index) {
    cluster->get_administrator().submit_request(
        make_create_request(fmt::format("queued-{}", index), kGiB));
  }
  cluster->run_for(200ms);
  get_network().heal_partitions();
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  EXPECT_TRUE(wait_until_synchronized());
  EXPECT_EQ(cluster->get_state().volumes.size(), 9U);
}

// Seed 20201418.
TEST_F(RegressionTest, FinalRequestsWaitForCompetingAttach) {
  for (Duration delay = 0us; delay < 3ms; delay += 250us) {
    start_cluster();
    get_client(1).attach_volume(volume, cluster->get_volume(volume).name, /*is_forced=*/true);
    cluster->run_for(delay);
    expect_convergence();
  }
}

}  // namespace
}  // namespace buddy
