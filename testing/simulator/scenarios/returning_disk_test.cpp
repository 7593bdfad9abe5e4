// An intact disk that was recorded as lost is used again, and an outdated one never is.

#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class ReturningDiskTest : public ScenarioTest {
 protected:
  bool is_lost(DiskId disk) { return cluster->get_state().disks.find(disk)->is_lost; }

  // Starts the buddy with an empty disk, and writes block 3 without it. The result puts its disk
  // back, and leaves it without power.
  std::function<void()> start_buddy_without_disk() {
    const DiskId disk = cluster->get_volume(volume).buddy;
    auto return_disk = cluster->displace_disk(*old_buddy, {});
    old_buddy->start();
    EXPECT_TRUE(cluster->run_until([&] { return is_lost(disk); }));
    EXPECT_TRUE(cluster->write_blocks(volume, 3));
    return return_disk;
  }
};

TEST_F(ReturningDiskTest, StartWithoutDiskCostsOnlyAReplay) {
  start_cluster();
  const auto return_disk = start_buddy_without_disk();
  cluster->run_for(15s);
  return_disk();
  expect_convergence();
  EXPECT_TRUE(is_member(*old_buddy));
  EXPECT_LT(cluster->get_fill_bytes(), kPrefilledBytes / 16);
}

TEST_F(ReturningDiskTest, DiskThatIsLostBeforeItsReplacementLacksLaterWrites) {
  start_cluster();
  const DiskId disk = cluster->get_volume(volume).buddy;
  isolate_from_controllers(*old_primary);
  // The buddy's session must end while the primary's last heartbeat still counts.
  get_network().reset_connections(old_buddy->get_host());
  const auto return_disk = cluster->displace_disk(*old_buddy, {});
  old_buddy->start();
  ASSERT_TRUE(cluster->run_until([&] { return is_lost(disk); }));
  get_network().heal_partitions();
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  return_disk();
  old_buddy->start();
  ASSERT_TRUE(cluster->run_until([&] { return !is_lost(disk); }));
  cluster->check_all_copies();
  expect_convergence();
}

TEST_F(ReturningDiskTest, RecordOfLostCopySurvivesControllerRestarts) {
  ClusterOptions options = make_options();
  options.snapshot_interval_records = 2;
  start_cluster(options);
  const auto return_disk = start_buddy_without_disk();
  cluster->run_for(5s);
  for (SimulatedController& controller : cluster->get_controllers()) controller.lose_power();
  return_disk();
  expect_convergence();
  EXPECT_LT(cluster->get_fill_bytes(), kPrefilledBytes / 16);
}

TEST_F(ReturningDiskTest, ReturningDiskRestoresVolumeWhoseLastCompleteCopyIsDestroyed) {
  start_cluster();
  const auto return_disk = start_buddy_without_disk();
  ASSERT_TRUE(wait_for_fill_bytes(kPrefilledBytes / 4));
  // The checkers could not read the only copy of the old blocks.
  cluster->set_sample_probabilities(0, 0);
  cluster->wipe_server(*old_primary);
  old_primary->destroy_host();
  proto::AdminRequest removal = make_mode_request(old_primary->get_name(), proto::MODE_REMOVED);
  removal.mutable_set_server_mode()->set_is_forced(true);
  ASSERT_NE(&get_buddy(), old_buddy);
  ASSERT_TRUE(cluster->execute_request(removal));
  EXPECT_FALSE(cluster->read_written_blocks(volume));
  return_disk();
  expect_convergence();
}

TEST_F(ReturningDiskTest, DiskThatReturnsAfterTheRebuildIsEmptiedAndUsed) {
  start_cluster();
  const auto return_disk = start_buddy_without_disk();
  ASSERT_TRUE(wait_until_synchronized());
  ASSERT_TRUE(cluster->write_blocks(volume, 4));
  return_disk();
  expect_convergence();
  SimulatedDisk::Snapshot files = old_buddy->get_host().get_disk().take_snapshot();
  std::erase_if(files, [](const auto& file) { return file.first.ends_with(".revocations"); });
  EXPECT_EQ(files.size(), 1);
}

TEST_F(ReturningDiskTest, RemovedServerThatReturnsDuringTheRebuildKeepsItsCopy) {
  start_cluster();
  const DiskId disk = cluster->get_volume(volume).buddy;
  cluster->crash_server(*old_buddy);
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  cluster->run_for(1s);
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_REMOVED));
  expect_convergence();
  EXPECT_FALSE(is_lost(disk));
  EXPECT_LT(cluster->get_fill_bytes(), kPrefilledBytes / 2);
}

TEST_F(ReturningDiskTest, SubstituteThatStopsBeforeItsRecordCommitsCountsAsDestroyed) {
  start_cluster();
  const DiskId disk = cluster->get_volume(volume).buddy;
  const auto return_disk = cluster->displace_disk(*old_buddy, {});
  cluster->run_for(2s);
  cluster->get_log().start_election(1s);
  old_buddy->start();
  cluster->run_for(100ms);
  const DiskId substitute = old_buddy->get_latest_disks().at(0);
  old_buddy->shut_down();
  ASSERT_TRUE(cluster->run_until([&] { return !old_buddy->is_running(); }));
  ASSERT_FALSE(is_lost(disk));
  return_disk();
  ASSERT_TRUE(cluster->run_until([&] { return is_lost(disk); }));
  EXPECT_TRUE(cluster->get_observations().damaged_disks.contains(substitute));
  expect_convergence();
}

TEST_F(ReturningDiskTest, OldImageOfLostDiskDoesNotReturn) {
  start_cluster();
  const DiskId disk = cluster->get_volume(volume).buddy;
  const auto old_image = old_buddy->get_host().get_disk().take_snapshot();
  ASSERT_TRUE(cluster->write_blocks(volume, 5));
  cluster->run_for(2s);
  static_cast<void>(start_buddy_without_disk());
  cluster->roll_back_server(*old_buddy, old_image);
  old_buddy->start();
  EXPECT_FALSE(cluster->run_until([&] { return !is_lost(disk); }, 10s));
  expect_convergence();
}

TEST_F(ReturningDiskTest, ClonedServerDoesNotDisplaceTheOriginalDuringItsAbsence) {
  start_cluster();
  SimulatedServer& duplicate = cluster->duplicate_server(*old_buddy);
  ASSERT_TRUE(cluster->write_blocks(volume, 5));
  cluster->run_for(3s);

  cluster->crash_server(*old_buddy);
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  cluster->run_for(10s);
  old_buddy->start();
  ASSERT_TRUE(wait_until_synchronized());
  duplicate.destroy_host();
  expect_convergence();
  EXPECT_LT(cluster->get_fill_bytes(), kPrefilledBytes / 16);
}

TEST_F(ReturningDiskTest, OriginalThatKeptItsConnectionLearnsThatADuplicateReplacedIt) {
  start_cluster();
  cluster->run_for(3s);
  old_buddy->get_host().pause();
  SimulatedServer& duplicate = cluster->duplicate_server(*old_buddy);
  ASSERT_TRUE(cluster->run_until([&] { return find_copy(duplicate) != nullptr; }));
  // It has not yet changed its store, so the original is still current.
  duplicate.destroy_host();
  cluster->run_for(100ms);
  old_buddy->get_host().resume();
  EXPECT_TRUE(cluster->run_until([&] { return find_copy(*old_buddy) != nullptr; }, 5s));
  expect_convergence();
}

// If both accepted one prepare, the duplicate could continue without the original's writes.
TEST_F(ReturningDiskTest, OriginalAcceptsNoPrepareForItsDuplicate) {
  start_cluster(make_options(900, 2));
  SimulatedServer& original = cluster->add_server();
  cluster->run_for(5s);
  isolate_from_controllers(original);
  cluster->run_for(2s);
  const SimulatedServer& duplicate = cluster->duplicate_server(original);
  partition_processes(duplicate, *old_primary);
  cluster->run_for(3s);
  const auto prepare_count = std::make_shared<int>();
  cluster->get_frame_monitor().add_observer([&original, prepare_count](const ObservedFrame& frame) {
    if (frame.type == FrameType::kPrepare && &frame.stream.destination == &original.get_host())
      ++*prepare_count;
  });
  cluster->crash_server(*old_buddy);
  cluster->run_for(5s);
  EXPECT_GT(*prepare_count, 0);
  EXPECT_EQ(original.list_stores().front()->find_copy(volume), nullptr);
}

// The original keeps its connections to the client and the buddy, and reconnects to the buddy.
TEST_F(ReturningDiskTest, DuplicateServesWhileOriginalMissesItsFence) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    ClusterOptions options = make_options(900, 2);
    options.seed = seed;
    start_cluster(options);
    isolate_from_controllers(*old_primary);
    cluster->run_for(2s);
    const SimulatedServer& duplicate = cluster->duplicate_server(*old_primary);
    EXPECT_LT(measure_write(1), 2s);
    cluster->run_for(100ms);
    ASSERT_TRUE(is_member(duplicate));
    EXPECT_LT(measure_write(1), 2s);
  }
}

TEST_F(ReturningDiskTest, DuplicateOnAnotherServerIsRefused) {
  start_cluster();
  const auto return_disk =
      cluster->displace_disk(*old_buddy, old_primary->get_host().get_disk().take_snapshot());
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  cluster->crash_server(*old_primary);
  old_buddy->start();
  cluster->run_for(10s);
  return_disk();
  expect_convergence();
  EXPECT_EQ(cluster->get_state().disks.size(), cluster->get_servers().size());
}

}  // namespace
}  // namespace buddy
