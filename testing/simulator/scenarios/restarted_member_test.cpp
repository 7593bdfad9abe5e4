// A member that restarts while its partner is absent may have an old disk. It waits for that
// partner, or for an operator's vouch.

#include <gmock/gmock.h>

#include "checkers/sector_content.h"
#include "rpc/peer_messages.h"
#include "simulator/known_miss.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

using testing::HasSubstr;

class RestartedMemberTest : public ScenarioTest {
 protected:
  // Both members lose power, and `survivor` starts again, from `snapshot` if there is one.
  void restart_alone(SimulatedServer& survivor, const SimulatedDisk::Snapshot* snapshot = nullptr) {
    cluster->crash_server(*old_primary);
    cluster->crash_server(*old_buddy);
    if (snapshot != nullptr) cluster->roll_back_server(survivor, *snapshot);
    cluster->run_for(9s);  // The client's requests time out.
    get_network().heal_partitions();
    survivor.start();
    expect_no_new_configuration();
  }

  void expect_no_new_configuration() {
    const Epoch epoch = get_epoch();
    submit_request(VolumeHistory::Kind::kRead, 9);
    cluster->run_for(10s);
    EXPECT_EQ(get_epoch(), epoch);
  }

  // No later heartbeat of old_buddy can expose a rollback to the result.
  SimulatedDisk::Snapshot take_undetectable_snapshot() {
    isolate_from_controllers(*old_buddy);
    return old_buddy->get_host().get_disk().take_snapshot();
  }

  // Commits a write of `block` whose reply is lost, so that the checkers accept its loss. Returns
  // the disk of old_buddy from before it.
  SimulatedDisk::Snapshot commit_unacknowledged_write(uint64_t block) {
    SimulatedDisk::Snapshot snapshot = take_undetectable_snapshot();
    get_network().block_link(old_primary->get_host(), get_client().get_host());
    submit_write(block);
    EXPECT_TRUE(cluster->run_until_step(ProtocolStep::kClientReply));
    return snapshot;
  }

  // A drain's fill skips a block because of a write that old_buddy then loses.
  void roll_back_during_drain(bool is_fill_finished) {
    start_cluster(make_options(/*wait_seconds=*/900, /*server_count=*/3));
    ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_DRAINING));
    ASSERT_TRUE(wait_for_fill_bytes(is_fill_finished ? kPrefilledBytes : kPrefilledBytes / 2));
    const SimulatedDisk::Snapshot snapshot =
        commit_unacknowledged_write(is_fill_finished ? kPrefilledBlocks - 1 : kPrefilledBlocks / 2);
    if (is_fill_finished) {
      ASSERT_TRUE(cluster->run_until(
          [&] { return !cluster->get_volume(volume).copies.back().coverage.empty(); }));
    } else {
      cluster->run_for(200ms);
    }
    restart_alone(*old_buddy, &snapshot);
  }

  // The volume continues from a disk that lacks a write that old_primary has committed.
  void vouch_for_old_disk(uint32_t wait_seconds = 900) {
    start_cluster(make_options(wait_seconds));
    // The durability checker assumes that a vouch is true.
    cluster->set_sample_probabilities(0, 0);
    cluster->run_for(2s);
    const SimulatedDisk::Snapshot snapshot = commit_unacknowledged_write(3);
    cluster->run_for(2s);  // The watermark becomes durable.
    restart_alone(*old_buddy, &snapshot);
    ASSERT_TRUE(vouch_for_disks(list_waiting_disks()));
    ASSERT_TRUE(cluster->write_blocks(volume, 4));
  }

  // Only old_buddy, which is the primary, and old_primary with its diverged copy keep running.
  void crash_spares_without_diverged_copy() {
    vouch_for_old_disk();
    old_primary->start();
    ASSERT_TRUE(
        cluster->run_until([&] { return cluster->get_state().diverged_volumes.contains(volume); }));
    for (SimulatedServer& server : cluster->get_servers()) {
      if (&server != old_buddy && &server != old_primary) cluster->crash_server(server);
    }
  }

  bool confirm_volume(bool is_forced = false) {
    proto::AdminRequest request;
    request.mutable_confirm_volume()->set_is_forced(is_forced);
    request.mutable_confirm_volume()->set_name(cluster->get_volume(volume).name);
    return cluster->execute_request(request).has_value();
  }

  uint64_t get_stored_bytes(const SimulatedServer& server) {
    return server.list_stores().front()->find_copy(volume)->stored_bytes;
  }
};

TEST_F(RestartedMemberTest, AttachNeedsNoReconfiguration) {
  start_cluster();
  const Epoch epoch = get_epoch();
  isolate_from_controllers(*old_primary);
  isolate_from_controllers(*old_buddy);
  EXPECT_TRUE(cluster->execute_io(volume, VolumeHistory::Kind::kWrite, 0, 8, /*client_index=*/1));
  EXPECT_EQ(get_epoch(), epoch);
}

TEST_F(RestartedMemberTest, OldDiskWaitsForItsPartner) {
  for (const size_t client_index : {0, 1}) {
    start_cluster();
    const SimulatedDisk::Snapshot snapshot = take_undetectable_snapshot();
    ASSERT_TRUE(cluster->execute_io(volume, VolumeHistory::Kind::kWrite, 0, 8, client_index));
    restart_alone(*old_buddy, &snapshot);
    expect_convergence();
  }
}

TEST_F(RestartedMemberTest, DrainKeepsBlockWhoseOverwriteAnOldDiskLost) {
  for (const bool is_vouched : {false, true}) {
    for (const bool is_fill_finished : {false, true}) {
      roll_back_during_drain(is_fill_finished);
      if (is_vouched) {
        cluster->set_sample_probabilities(0, 0);
        ASSERT_TRUE(vouch_for_disks(list_waiting_disks()));
        ASSERT_TRUE(cluster->read_written_blocks(volume));
      }
      old_primary->start();
      ASSERT_TRUE(cluster->run_until([&] { return find_copy(*old_buddy) == nullptr; }, 10min));
      expect_convergence();
    }
  }
}

TEST_F(RestartedMemberTest, DrainOfThePartnerDoesNotPreventItsReplacement) {
  start_cluster(make_options(/*wait_seconds=*/900, /*server_count=*/3));
  ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_DRAINING));
  cluster->run_for(1s);
  cluster->crash_server(*old_primary);
  cluster->crash_server(*old_buddy);
  get_network().set_conditions({.minimum_delay = 5ms, .maximum_delay = 5ms});
  partition_processes(*old_primary, *old_buddy);
  old_primary->start();
  submit_write(3);
  cluster->run_for(3s);
  const auto waiting_disks = list_waiting_disks();
  old_buddy->start();
  cluster->run_for(1min);
  ASSERT_TRUE(vouch_for_disks(waiting_disks));
  EXPECT_LT(measure_write(4) / 1ms, 1000);
}

TEST_F(RestartedMemberTest, IntactCopyOutlastsOldDiskThatThenFails) {
  start_cluster();
  const SimulatedDisk::Snapshot snapshot = commit_unacknowledged_write(3);
  restart_alone(*old_buddy, &snapshot);
  old_primary->start();
  cluster->run_for(2s);
  cluster->wipe_server(*old_buddy);
  expect_convergence();
}

TEST_F(RestartedMemberTest, DuplicateStoreDoesNotDeposeServingPair) {
  start_cluster();
  cluster->run_for(2s);
  isolate_from_controllers(*old_primary);
  isolate_from_controllers(*old_buddy);
  cluster->run_for(2s);
  const SimulatedServer& duplicate = cluster->duplicate_server(*old_buddy);
  partition_processes(duplicate, *old_primary);
  partition_processes(get_client(), *old_buddy);
  cluster->run_for(5s);
  ASSERT_THAT(cluster->get_state().disks.find(cluster->get_volume(volume).buddy)->address,
              HasSubstr("duplicate"));

  const Epoch epoch = get_epoch();
  old_primary->get_host().pause();
  submit_write(3);
  cluster->run_for(2s);
  isolate_from_controllers(get_client());
  old_primary->get_host().resume();
  EXPECT_TRUE(cluster->write_blocks(volume, 4));
  cluster->run_for(10s);
  EXPECT_TRUE(cluster->write_blocks(volume, 5));
  EXPECT_EQ(get_epoch(), epoch);
}

TEST_F(RestartedMemberTest, VouchEndsTheWaitThatStatusExplains) {
  for (const bool is_primary : {true, false}) {
    start_cluster();
    SimulatedServer& survivor = is_primary ? *old_primary : *old_buddy;
    submit_write(3);
    ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kClientReply));
    restart_alone(survivor);
    proto::AdminRequest request;
    request.mutable_show_volume()->set_name(cluster->get_volume(volume).name);
    const proto::VolumeDescription description = cluster->execute_request(request).value().volume();
    EXPECT_THAT(description.reason(), HasSubstr("restarted while its partner is absent"));
    EXPECT_THAT(description.waiting_for(), HasSubstr("`buddy vouch`"));
    EXPECT_THAT(get_finding("restarted_servers_wait"), HasSubstr("`buddy vouch`"));

    const proto::WaitingDisks disks = list_waiting_disks();
    ASSERT_EQ(disks.disks_size(), 1);
    EXPECT_EQ(disks.disks(0).server_name(), survivor.get_name());
    EXPECT_EQ(disks.disks(0).volume_count(), 1);
    ASSERT_TRUE(vouch_for_disks(disks));
    EXPECT_LT(measure_write(4), 1s);
    EXPECT_EQ(get_finding("restarted_servers_wait"), "");
    expect_convergence();
    EXPECT_LT(cluster->get_fill_bytes(), kPrefilledBytes / 8);
    EXPECT_EQ(get_finding("volumes_diverged"), "");
  }
}

TEST_F(RestartedMemberTest, VouchOutlastsTheLeaderButNotTheProcess) {
  for (const bool is_restarted_again : {false, true}) {
    start_cluster(make_options(/*wait_seconds=*/900, /*server_count=*/3));
    SimulatedServer& candidate = *std::ranges::find_if(
        cluster->get_servers(), [&](const SimulatedServer& server) { return !is_member(server); });
    cluster->crash_server(candidate);
    restart_alone(*old_buddy);
    const proto::WaitingDisks disks = list_waiting_disks();
    ASSERT_TRUE(vouch_for_disks(disks));
    cluster->find_leader()->lose_power();
    if (is_restarted_again) {
      restart_alone(*old_buddy);
      EXPECT_FALSE(vouch_for_disks(disks));
    }
    candidate.start();
    EXPECT_NE(cluster->run_until([&] { return is_member(candidate); }, 10s), is_restarted_again);
    expect_convergence();
  }
}

TEST_F(RestartedMemberTest, DivergedCopyIsReportedAndKeptUntilTheVolumeIsConfirmed) {
  vouch_for_old_disk();
  old_primary->start();
  ASSERT_TRUE(wait_for_fill_bytes(kPrefilledBytes / 4));
  EXPECT_THAT(get_finding("volumes_diverged"), HasSubstr(cluster->get_volume(volume).name));
  EXPECT_FALSE(confirm_volume());
  cluster->find_leader()->lose_power();
  ASSERT_TRUE(wait_until_synchronized());
  cluster->run_for(2min);
  EXPECT_GE(get_stored_bytes(*old_primary), kPrefilledBytes);
  EXPECT_NE(get_finding("volumes_diverged"), "");
  EXPECT_FALSE(confirm_volume());
  EXPECT_FALSE(set_mode(*old_primary, proto::MODE_REMOVED));
  EXPECT_TRUE(confirm_volume(/*is_forced=*/true));
  expect_convergence();
  EXPECT_EQ(get_finding("volumes_diverged"), "");
}

TEST_F(RestartedMemberTest, DelayedConfirmationKeepsACopyThatDivergedLater) {
  vouch_for_old_disk();
  proto::AdminRequest delayed;
  delayed.mutable_confirm_volume()->set_name(cluster->get_volume(volume).name);
  delayed.mutable_confirm_volume()->set_is_forced(true);
  // A valid ticket from before the divergence is known.
  delayed.mutable_ticket()->set_number(cluster->get_state().recent_requests.back().ticket_number());
  delayed.mutable_ticket()->set_last_volume_id(to_integer(volume));
  old_primary->start();
  ASSERT_TRUE(
      cluster->run_until([&] { return cluster->get_state().diverged_volumes.contains(volume); }));
  ASSERT_TRUE(wait_until_synchronized());
  EXPECT_FALSE(cluster->execute_request(delayed));
  EXPECT_NE(get_finding("volumes_diverged"), "");
}

TEST_F(RestartedMemberTest, ForcedConfirmationFreesTheOnlySpareOfItsDivergedCopy) {
  vouch_for_old_disk();
  for (SimulatedServer& server : cluster->get_servers()) {
    if (&server != old_buddy && &server != old_primary) cluster->crash_server(server);
  }
  old_primary->start();
  cluster->run_for(10s);
  EXPECT_FALSE(confirm_volume());
  ASSERT_TRUE(confirm_volume(/*is_forced=*/true));
  EXPECT_LT(measure_write(5), 1s);
}

TEST_F(RestartedMemberTest, WriteSucceedsAlthoughTheOnlySpareHasADivergedCopy) {
  crash_spares_without_diverged_copy();
  const bool has_written = cluster->write_blocks(volume, 5).has_value();
  Result<>& verdict = cluster->get_observations().verdict;
  if (!verdict && verdict.error().message.starts_with("stall bound:")) verdict = {};
  check_known_failure(has_written,
                      "a server with a diverged copy accepts no other copy of that volume");
}

TEST_F(RestartedMemberTest, StatusNamesADivergedSpareAndANewServerEndsTheWait) {
  crash_spares_without_diverged_copy();
  const uint64_t diverged_bytes = get_stored_bytes(*old_primary);
  cluster->run_for(10s);
  EXPECT_THAT(get_finding("volumes_unavailable"), HasSubstr("holds a diverged copy"));
  EXPECT_THAT(get_finding("volumes_wait_for_spare"), HasSubstr("add another server"));
  cluster->add_server();
  EXPECT_LT(measure_write(5), 2s);
  EXPECT_EQ(get_finding("volumes_wait_for_spare"), "");
  EXPECT_EQ(get_stored_bytes(*old_primary), diverged_bytes);
}

// The backup still has the limit that the lost control log had cleared.
TEST_F(RestartedMemberTest, CheckedCopyThatAcceptedAPrepareHasNotDivergedAfterARestore) {
  start_cluster();
  cluster->run_for(2s);
  restart_alone(*old_buddy);
  ASSERT_TRUE(vouch_for_disks(list_waiting_disks()));
  ASSERT_TRUE(cluster->write_blocks(volume, 4));
  proto::AdminRequest request;
  request.mutable_read_backup();
  const proto::BackupChunk backup = cluster->execute_request(request).value().backup_chunk();
  old_primary->start();
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kPrepare));
  cluster->wipe_control_plane();
  cluster->run_for(2s);
  *request.mutable_restore_backup() = backup;
  ASSERT_TRUE(cluster->execute_request(request));
  cluster->run_for(10s);
  EXPECT_EQ(get_finding("volumes_diverged"), "");
  EXPECT_EQ(get_finding("writes_possibly_lost"), "");
  expect_convergence();
  EXPECT_LT(cluster->get_fill_bytes(), kPrefilledBytes / 8);
}

// The power fails before the watermark of the committed write is durable.
TEST_F(RestartedMemberTest, LostWriteThatIsOnlyInTheTailIsReportedAndSaved) {
  start_cluster();
  cluster->set_sample_probabilities(0, 0);
  cluster->run_for(2s);
  const Epoch epoch = get_epoch();
  const SimulatedDisk::Snapshot snapshot = commit_unacknowledged_write(3);
  restart_alone(*old_buddy, &snapshot);
  ASSERT_TRUE(vouch_for_disks(list_waiting_disks()));
  ASSERT_TRUE(cluster->write_blocks(volume, 4));
  expect_convergence();
  cluster->find_leader()->lose_power();
  EXPECT_THAT(get_finding("writes_possibly_lost"), HasSubstr(cluster->get_volume(volume).name));

  const auto file =
      old_primary->get_host().open_file(fmt::format("store-0.tail-{}-{}", volume, epoch));
  const Buffer content = Buffer::allocate_aligned(kBlockBytes);
  file.value()->read(0, content, [](const Result<>&) {});
  cluster->run_for(1s);
  const ByteSpan sector = content.span().subspan(sizeof(EntryHeader), kSectorBytes);
  EXPECT_NE(identify_sector(sector, 3 * kSectorsPerBlock).value_or(WriteId{}), WriteId{});

  proto::AdminRequest request;
  request.mutable_clear_saved_tails();
  cluster->run_for(5s);
  EXPECT_FALSE(set_mode(*old_primary, proto::MODE_REMOVED));
  ASSERT_TRUE(cluster->execute_request(request));
  EXPECT_EQ(get_finding("writes_possibly_lost"), "");
  EXPECT_TRUE(set_mode(*old_primary, proto::MODE_REMOVED));
}

TEST_F(RestartedMemberTest, CopyOnAFullDiskIsUnusedUntilItsTailIsSaved) {
  start_cluster();
  cluster->set_sample_probabilities(0, 0);
  cluster->run_for(2s);
  const SimulatedDisk::Snapshot snapshot = commit_unacknowledged_write(3);
  restart_alone(*old_buddy, &snapshot);
  ASSERT_TRUE(vouch_for_disks(list_waiting_disks()));
  ASSERT_TRUE(cluster->write_blocks(volume, 4));
  cluster->isolate_process(*old_primary);
  old_primary->start();
  cluster->run_for(1s);
  set_disk_conditions(*old_primary, {.is_full = true});
  get_network().heal_partitions();
  cluster->run_for(20s);
  const DiskId disk = old_primary->list_stores().front()->get_disk_id();
  EXPECT_TRUE(cluster->get_state().disks.find(disk)->is_unverified(cluster->get_volume(volume)));
  set_disk_conditions(*old_primary, {});
  expect_convergence();
  EXPECT_NE(get_finding("writes_possibly_lost"), "");
}

TEST_F(RestartedMemberTest, DivergedCopyIsReportedAfterTheVolumeWasRebuilt) {
  vouch_for_old_disk(kShortWaitSeconds);
  ASSERT_TRUE(wait_until_synchronized());
  old_primary->start();
  cluster->run_for(10s);
  EXPECT_NE(get_finding("volumes_diverged"), "");
  EXPECT_TRUE(confirm_volume(/*is_forced=*/true));
  expect_convergence();
}

TEST_F(RestartedMemberTest, DivergedCopyIsReportedAfterAPrepareLoweredItsWatermark) {
  vouch_for_old_disk();
  cluster->isolate_process(*old_primary);
  old_primary->start();
  cluster->run_for(1s);
  auto& store = const_cast<Store&>(*old_primary->list_stores().front());
  const CopyState copy = *store.find_copy(volume);
  store.accept_prepare(volume, {.epoch = Epoch{to_integer(copy.promise) + 1},
                                .start_sequence = copy.watermark - 1,
                                .tail = {{copy.watermark, EntryKind::kAttach}}});
  get_network().heal_partitions();
  cluster->run_for(3s);
  EXPECT_NE(get_finding("volumes_diverged"), "");
}

TEST_F(RestartedMemberTest, RestoredControlPlaneChecksTheReplacedCopy) {
  for (const bool is_disk_old : {false, true}) {
    start_cluster();
    if (is_disk_old) cluster->set_sample_probabilities(0, 0);
    proto::AdminRequest request;
    request.mutable_read_backup();
    const proto::BackupChunk backup = cluster->execute_request(request).value().backup_chunk();
    const SimulatedDisk::Snapshot snapshot = commit_unacknowledged_write(3);
    cluster->run_for(2s);
    restart_alone(*old_buddy, is_disk_old ? &snapshot : nullptr);
    ASSERT_TRUE(vouch_for_disks(list_waiting_disks()));
    ASSERT_TRUE(cluster->write_blocks(volume, 4));
    cluster->run_for(2s);

    cluster->wipe_control_plane();
    old_primary->start();
    cluster->run_for(2s);
    *request.mutable_restore_backup() = backup;
    ASSERT_TRUE(cluster->execute_request(request));
    cluster->run_for(6s);
    ASSERT_TRUE(wait_until_synchronized());
    EXPECT_NE(get_finding("volumes_diverged").empty(), is_disk_old);
    EXPECT_TRUE(!is_disk_old || confirm_volume(/*is_forced=*/true));
    expect_convergence();
    EXPECT_EQ(cluster->get_fill_bytes() > kPrefilledBytes / 2, is_disk_old);
  }
}

TEST_F(RestartedMemberTest, DivergedCopyIsNeitherUsedNorDeletedIfTheOldDiskFails) {
  vouch_for_old_disk();
  cluster->wipe_server(*old_buddy);
  old_buddy->start();
  cluster->run_for(5s);
  old_primary->start();
  cluster->run_for(2min);
  EXPECT_FALSE(confirm_volume(/*is_forced=*/true));
  EXPECT_FALSE(cluster->read_written_blocks(volume));
  EXPECT_GE(get_stored_bytes(*old_primary), kPrefilledBytes);
  EXPECT_NE(get_finding("volumes_diverged"), "");
}

TEST_F(RestartedMemberTest, DivergedCopyStaysUnusableUntilItsDeletionIsDurable) {
  vouch_for_old_disk();
  old_primary->start();
  ASSERT_TRUE(wait_until_synchronized());
  const DiskId disk = old_primary->list_stores().front()->get_disk_id();
  set_disk_conditions(*old_primary, {.minimum_latency = 300ms, .maximum_latency = 300ms});
  ASSERT_TRUE(confirm_volume(/*is_forced=*/true));
  ASSERT_TRUE(cluster->run_until([&] { return get_stored_bytes(*old_primary) == 0; }));
  cluster->run_for(200ms);
  EXPECT_TRUE(cluster->get_state().disks.find(disk)->is_unverified(cluster->get_volume(volume)));
  set_disk_conditions(*old_primary, {});
  cluster->run_for(1s);
  EXPECT_FALSE(cluster->get_state().disks.find(disk)->is_unverified(cluster->get_volume(volume)));
}

}  // namespace
}  // namespace buddy
