// Failures reported for similar systems: stale or incomplete copies trusted, and split brain.

#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

using StaleCopyTest = ScenarioTest;

TEST_F(StaleCopyTest, PartialCopyNeverServesAndOldCopyIsKept) {
  start_cluster(make_options(kShortWaitSeconds));
  SimulatedServer& target = replace_buddy();
  for (int round = 0; round < 4; ++round) {
    ASSERT_TRUE(wait_for_fill_bytes(cluster->get_fill_bytes() + kPrefilledBytes / 10));
    partition_processes(*old_primary, target);
    cluster->run_for(400ms);
    get_network().unblock_link(old_primary->get_host(), target.get_host());
    get_network().unblock_link(target.get_host(), old_primary->get_host());
  }
  cluster->crash_server(*old_primary);
  EXPECT_FALSE(cluster->read_written_blocks(volume));
  EXPECT_NE(find_copy(*old_buddy), nullptr);

  get_network().heal_partitions();
  EXPECT_TRUE(cluster->read_written_blocks(volume));
}

TEST_F(StaleCopyTest, OnlyCompleteCopyServesInEveryRestartOrder) {
  std::array order = {0, 1, 2};
  do {
    start_cluster(make_options(kShortWaitSeconds));
    const std::array holders = {old_primary, old_buddy, &replace_buddy()};
    ASSERT_TRUE(wait_for_fill_bytes(kPrefilledBytes / 2));
    for (SimulatedServer* server : holders) cluster->crash_server(*server);
    get_network().heal_partitions();
    for (const int index : order) {
      holders[index]->start();
      submit_request(VolumeHistory::Kind::kRead, 3);
      submit_request(VolumeHistory::Kind::kRead, kPrefilledBlocks - 1);
      cluster->run_for(3s);
    }
    expect_convergence();
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(StaleCopyTest, StaleCopyThatStartsFirstIsNotPromoted) {
  start_cluster();
  SimulatedServer& new_buddy = replace_buddy();
  for (SimulatedServer* server : {old_primary, old_buddy, &new_buddy})
    cluster->crash_server(*server);
  get_network().heal_partitions();
  old_buddy->get_host().set_clock_drift(40'000);
  old_buddy->start();
  cluster->run_for(60s);
  EXPECT_FALSE(cluster->read_written_blocks(volume));
  EXPECT_FALSE(is_member(*old_buddy));
  expect_convergence();
}

TEST_F(StaleCopyTest, PrimaryIsolatedWithItsClientServesNothing) {
  start_cluster();
  cluster->isolate_process(*old_primary);
  cluster->isolate_process(get_client());
  for (int count = 0; count < 2; ++count) {
    get_network().unblock_link(old_primary->get_host(), get_client().get_host());
    get_network().unblock_link(get_client().get_host(), old_primary->get_host());
  }
  ASSERT_TRUE(cluster->execute_io(volume, VolumeHistory::Kind::kWrite, 0, 8, /*client_index=*/1));
  EXPECT_FALSE(cluster->read_written_blocks(volume));
  EXPECT_FALSE(cluster->write_blocks(volume, 0));
  expect_convergence();
}

TEST_F(StaleCopyTest, UnacknowledgedWriteOnOneCopyNeverFlips) {
  start_cluster();
  partition_processes(*old_primary, *old_buddy);
  submit_write(3);
  cluster->run_for(100ms);
  get_client().kill();
  cluster->crash_server(*old_primary);
  get_client().start();
  ASSERT_TRUE(cluster->read_written_blocks(volume));

  expect_convergence();
  cluster->crash_server(*old_buddy);
  EXPECT_TRUE(cluster->read_written_blocks(volume));
}

TEST_F(StaleCopyTest, WipedServerAtSameAddressIsNewAndEmpty) {
  start_cluster();
  const DiskId old_disk = cluster->get_volume(volume).buddy;
  cluster->wipe_server(*old_buddy);
  old_buddy->start();
  expect_convergence();
  EXPECT_TRUE(cluster->get_state().disks.find(old_disk)->is_lost);
  EXPECT_GE(cluster->get_fill_bytes(), kPrefilledBytes);
}

TEST_F(StaleCopyTest, LastCompleteCopyIsNeitherRemovedNorDrainedMidCopy) {
  start_cluster();
  cluster->wipe_server(*old_buddy);
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_REMOVED));
  ASSERT_TRUE(wait_for_fill_bytes(kPrefilledBytes / 100));
  EXPECT_FALSE(set_mode(*old_primary, proto::MODE_REMOVED));
  ASSERT_TRUE(set_mode(*old_primary, proto::MODE_DRAINING));
  EXPECT_TRUE(cluster->run_until([&] { return find_copy(*old_primary) == nullptr; }));
  expect_convergence();
}

TEST_F(StaleCopyTest, CopyFromTwoPairsAgoReturnsWithoutHarm) {
  start_cluster(make_options(kShortWaitSeconds));
  replace_buddy();
  ASSERT_TRUE(wait_until_synchronized());
  cluster->isolate_process(*old_primary);
  ASSERT_TRUE(cluster->write_blocks(volume, 4));
  ASSERT_FALSE(is_member(*old_primary));
  expect_convergence();
}

TEST_F(StaleCopyTest, PrimaryRejoinsAfterPowerLossAndDropsUnacknowledgedBlocks) {
  start_cluster();
  partition_processes(*old_primary, *old_buddy);
  for (uint64_t block = 0; block < 8; ++block) submit_write(block);
  cluster->run_for(100ms);
  cluster->crash_server(*old_primary);
  get_client().drop_attachment(volume);
  ASSERT_TRUE(cluster->write_blocks(volume, 0, 4));
  expect_convergence();
  EXPECT_TRUE(is_member(*old_primary));
}

TEST_F(StaleCopyTest, BothHoldersReturnInEitherOrderAfterTheWait) {
  for (const bool is_primary_first : {true, false}) {
    start_cluster(make_options(kShortWaitSeconds));
    submit_write(3);
    ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kAppendReply));
    cluster->crash_server(*old_primary);
    cluster->crash_server(*old_buddy);
    cluster->run_for(60s);
    (is_primary_first ? old_primary : old_buddy)->start();
    cluster->run_for(20s);
    expect_convergence();
  }
}

TEST_F(StaleCopyTest, EpochsRiseThroughRepeatedPowerLossOfAllControllers) {
  start_cluster();
  for (int round = 0; round < 4; ++round) {
    const Epoch epoch = get_epoch();
    cluster->isolate_process(get_buddy());
    ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kCommitRequest));
    cluster->run_for(round * 1ms);
    for (SimulatedController& controller : cluster->get_controllers()) controller.lose_power();
    cluster->run_for(1s);
    for (SimulatedController& controller : cluster->get_controllers()) controller.start();
    ASSERT_TRUE(cluster->write_blocks(volume, round));
    EXPECT_GT(get_epoch(), epoch);
    expect_convergence();
  }
}

TEST_F(StaleCopyTest, RolledBackControlLogIsNotLed) {
  start_cluster();
  const SimulatedLog::State old_state = cluster->get_log().get_state();
  replace_buddy();
  cluster->run_for(15s);
  for (SimulatedController& controller : cluster->get_controllers()) controller.kill();
  cluster->get_log().restore_state(old_state);
  for (SimulatedController& controller : cluster->get_controllers()) controller.start();
  cluster->run_for(30s);
  EXPECT_EQ(cluster->get_log().get_state().head, old_state.head);
  EXPECT_TRUE(cluster->write_blocks(volume, 4));
}

TEST_F(StaleCopyTest, ViewAfterReconnectionStoresTheControlLogPosition) {
  start_cluster();
  isolate_from_controllers(*old_buddy);
  old_primary->kill();
  old_primary->start();
  // A write would make the primary forward the view.
  ASSERT_TRUE(cluster->run_until([this, epoch = get_epoch()] { return get_epoch() > epoch; }));
  cluster->run_for(100ms);
  ASSERT_EQ(&get_buddy(), old_buddy);
  const Store& store = *old_buddy->list_stores().front();
  const std::string owner_record = store.get_owner_record();
  const std::string view = store.find_copy(volume)->record;
  // The view that is in transit is lost, so the next follows a reply with the same position.
  get_network().reset_connections(old_buddy->get_host(), nullptr);
  get_network().heal_partitions();
  ASSERT_TRUE(cluster->run_until([&] { return store.find_copy(volume)->record != view; }));
  EXPECT_NE(store.get_owner_record(), owner_record);
}

TEST_F(StaleCopyTest, RestartedServersExposeRolledBackControlLog) {
  start_cluster();
  const SimulatedLog::State old_state = cluster->get_log().get_state();
  replace_buddy();
  for (SimulatedProcess* process : cluster->list_processes()) process->lose_power();
  for (SimulatedController& controller : cluster->get_controllers()) {
    controller.get_host().get_disk().wipe();
  }
  cluster->run_for(2s);
  cluster->get_log().restore_state(old_state);
  cluster->get_log().set_append_observer({});
  for (SimulatedProcess* process : cluster->list_processes()) process->start();
  cluster->run_for(30s);
  EXPECT_GT(cluster->get_log().get_state().head.term, old_state.head.term);
  EXPECT_EQ(cluster->find_leader(), nullptr);
}

TEST_F(StaleCopyTest, UnavailableVolumeDoesNotAffectOthers) {
  start_cluster(make_options(900, /*server_count=*/6));
  std::vector<VolumeId> others(6);
  for (VolumeId& other : others) other = cluster->create_volume();
  cluster->crash_server(*old_primary);
  cluster->crash_server(*old_buddy);
  for (uint64_t block = 0; block < kPrefilledBlocks; ++block) submit_write(block);
  int served_count = 0;
  for (const VolumeId other : others) {
    const ServerPair pair = cluster->get_pair(other);
    if (!pair.primary.is_running() && !pair.buddy.is_running()) continue;
    EXPECT_TRUE(cluster->write_blocks(other, 0));
    ++served_count;
  }
  EXPECT_GT(served_count, 0);
  cluster->run_for(1s);
  proto::AdminRequest request;
  request.mutable_get_status();
  const auto reply = cluster->execute_request(request);
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->status().volumes().unavailable(), others.size() + 1 - served_count);
}

}  // namespace
}  // namespace buddy
