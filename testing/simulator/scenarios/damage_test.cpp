// Bad sectors stay local: the block is repaired or reported, and everything else serves.

#include <gmock/gmock.h>

#include "admin/snapshot_requests.h"
#include "checkers/durability_checker.h"
#include "simulator/scenarios/damage_fixture.h"
#include "storage/format.h"

namespace buddy {
namespace {

TEST_F(DamageTest, RebuildPassesDamagedBlockAndKeepsItsOnlyIntactVersion) {
  start_without_scrub();
  rebuild_around_damage();
  EXPECT_TRUE(read_block(kBlock + 1));
  EXPECT_TRUE(is_reported_damaged(kBlock));

  for (SimulatedProcess* process : cluster->list_processes()) {
    if (process == old_buddy) continue;
    process->lose_power();
    process->start();
  }
  cluster->run_for(60s);
  EXPECT_NE(find_copy(*old_buddy), nullptr);
  EXPECT_FALSE(set_mode(*old_buddy, proto::MODE_REMOVED));
  const proto::ClusterStatus status = get_status();
  EXPECT_EQ(status.traffic().damaged_block_count(), 2);
  EXPECT_EQ(status.volumes().degraded(), 1);
  EXPECT_THAT(status.warnings(),
              testing::Contains(testing::HasSubstr(old_primary->get_name() + " has 1 damaged")));

  expect_convergence();
  EXPECT_EQ(get_status().traffic().repaired_block_count(), 2);
}

TEST_F(DamageTest, RemovedDiskRepairsTheMembersAfterARestore) {
  start_without_scrub();
  proto::AdminRequest request;
  request.mutable_read_backup();
  *request.mutable_restore_backup() = cluster->execute_request(request)->backup_chunk();
  rebuild_around_damage();
  cluster->run_for(2s);
  expect_loss_of_block();
  ASSERT_TRUE(remove_by_force(*old_buddy));
  // Begins an epoch whose views are from after the removal.
  old_primary->kill();
  old_primary->start();
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  cluster->run_for(2s);
  cluster->wipe_control_plane();
  old_buddy->start();
  cluster->run_for(2s);
  ASSERT_TRUE(cluster->execute_request(request));
  cluster->run_for(20s);
  EXPECT_TRUE(read_block(kBlock));
  expect_convergence();
}

TEST_F(DamageTest, CopyThatIsAbsentDuringARestoreRepairsTheMembers) {
  start_without_scrub();
  proto::AdminRequest request;
  request.mutable_read_backup();
  *request.mutable_restore_backup() = cluster->execute_request(request)->backup_chunk();
  rebuild_around_damage();
  cluster->run_for(2s);
  cluster->wipe_control_plane();
  cluster->run_for(2s);
  ASSERT_TRUE(cluster->execute_request(request));
  cluster->run_for(20s);
  ASSERT_FALSE(cluster->get_volume(volume).is_unconfirmed);
  EXPECT_NE(find_copy(*old_buddy), nullptr);
  expect_convergence();
}

TEST_F(DamageTest, CheckerExcusesOnlyTheMarkersThatAFillHasSent) {
  start_without_scrub();
  rebuild_around_damage();
  EXPECT_TRUE(check_copies(*cluster, cluster->get_volume(volume)));
  cluster->get_observations().received_markers.erase({get_buddy().get_name(), kBlock});
  EXPECT_FALSE(check_copies(*cluster, cluster->get_volume(volume)));
}

TEST_F(DamageTest, MarkerIsRepairedAfterItsSourceIsRemoved) {
  start_without_scrub();
  rebuild_around_damage();
  cluster->crash_server(*old_primary);
  cluster->run_for(3s);
  ASSERT_TRUE(remove_by_force(*old_primary));
  old_primary->destroy_host();
  cluster->run_for(30s);
  expect_convergence();
}

// Only the new buddy can repair the primary, and the removed copy stays recorded until it has.
TEST_F(DamageTest, CloneWithDamagedParentBlockBecomesIndependent) {
  ClusterOptions options = make_options(kShortWaitSeconds, /*server_count=*/6);
  options.settings.set_server_bytes_per_second(kSlowBudget / 16);
  start_cluster(options);
  cluster->get_observations().expected_errors.insert(
      {ErrorCode::kDamaged, ErrorCode::kDamagedOnReachableCopies});
  const std::string path = cluster->get_volume(volume).name + "@first";
  ASSERT_TRUE(cluster->execute_request(make_create_snapshot_request(path, {}).value()));
  ASSERT_TRUE(cluster->execute_request(make_clone_request(path, "clone").value()));
  const VolumeId clone = cluster->get_state().volume_ids.at("clone");
  ASSERT_TRUE(wait_for_fill_bytes(kPrefilledBytes / 4));
  SimulatedServer& primary = cluster->get_pair(clone).primary;
  SimulatedServer& buddy = cluster->get_pair(clone).buddy;
  ASSERT_FALSE(is_member(primary));
  damage_block(primary, kBlock);
  ASSERT_TRUE(cluster->run_until(
      [&] { return cluster->get_state().has_damaged_member(cluster->get_volume(clone)); }, 10min));
  cluster->crash_server(buddy);
  ASSERT_TRUE(remove_by_force(buddy));
  buddy.destroy_host();
  EXPECT_TRUE(cluster->run_until([&] { return cluster->get_state().clones.empty(); }, 10min));
}

TEST_F(DamageTest, TailOfRetainedCopyIsRepairSource) {
  start_without_scrub();
  ASSERT_TRUE(cluster->write_blocks(volume, kBlock));
  rebuild_around_damage();
  expect_convergence();
}

TEST_F(DamageTest, OverwriteEndsTheWaitForTheAbsentCopy) {
  start_without_scrub();
  rebuild_around_damage();
  ASSERT_TRUE(cluster->write_blocks(volume, kBlock));
  EXPECT_TRUE(wait_until_synchronized());
}

TEST_F(DamageTest, ReadWaitsForAwaitedCopyWithoutDelayingWrites) {
  start_without_scrub(/*wait_seconds=*/900);
  damage_block(*old_primary, kBlock);
  replace_buddy();
  std::optional<Result<>> read;
  get_client().submit_request(volume, VolumeHistory::Kind::kRead, kBlock * kSectorsPerBlock,
                              kSectorsPerBlock, [&](Result<> result) { read = std::move(result); });
  const Epoch epoch = get_epoch();
  for (int count = 0; count < 50; ++count) {
    cluster->run_for(370ms);
    EXPECT_LT(measure_write(100), 50ms);
  }
  EXPECT_EQ(get_epoch(), epoch);
  EXPECT_FALSE(read);
  get_network().heal_partitions();
  ASSERT_TRUE(cluster->run_until([&] { return read.has_value(); }));
  EXPECT_TRUE(read && *read);
}

// The partition reduces the client's window to one request.
TEST_F(DamageTest, WaitingReadsDoNotStarveOtherResentRequests) {
  start_without_scrub(/*wait_seconds=*/900);
  damage_block(*old_primary, kBlock);
  replace_buddy();
  cluster->isolate_process(get_client());
  for (int count = 0; count < 32; ++count) submit_request(VolumeHistory::Kind::kRead, kBlock);
  bool is_written = false;
  get_client().submit_request(volume, VolumeHistory::Kind::kWrite, 0, kSectorsPerBlock,
                              [&](const Result<>& result) { is_written = result.has_value(); });
  cluster->run_for(3s);
  get_network().heal_partitions();
  cluster->isolate_process(*old_buddy);
  EXPECT_TRUE(cluster->run_until([&] { return is_written; }, 3s));
}

TEST_F(DamageTest, ReadWaitsUntilAControllerHasCheckedTheRestartedCopy) {
  start_without_scrub(/*wait_seconds=*/900);
  damage_block(*old_primary, kBlock);
  cluster->crash_server(*old_buddy);
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  isolate_from_controllers(*old_buddy);
  old_buddy->start();
  submit_request(VolumeHistory::Kind::kRead, kBlock);
  cluster->run_for(8s);
  EXPECT_EQ(get_client().get_attachments().at(volume).submission_times.size(), 1U);
  get_network().heal_partitions();
  EXPECT_TRUE(read_block(kBlock));
}

TEST_F(DamageTest, StallCheckerTimesOtherBlocksWhileARepairIsAwaited) {
  start_without_scrub(/*wait_seconds=*/900);
  damage_block(*old_primary, kBlock);
  const SimulatedServer& replacement = replace_buddy();
  submit_request(VolumeHistory::Kind::kRead, kBlock);
  cluster->run_for(8s);
  EXPECT_LT(cluster->get_longest_stall(), 500ms);
  set_disk_conditions(replacement, {.is_hung = true});
  ASSERT_TRUE(cluster->write_blocks(volume, 100));
  EXPECT_GT(cluster->get_longest_stall(), 500ms);
}

TEST_F(DamageTest, BlockThatNoCopyHoldsDoesNotStopADrain) {
  start_without_scrub();
  expect_loss_of_block();
  damage_block(*old_primary, kBlock, /*is_unreadable=*/false);
  damage_block(*old_buddy, kBlock, /*is_unreadable=*/false);
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_DRAINING));
  EXPECT_TRUE(cluster->run_until([&] { return find_copy(*old_buddy) == nullptr; }));
  EXPECT_TRUE(is_reported_damaged(kBlock));
  ASSERT_TRUE(cluster->write_blocks(volume, kBlock));
  expect_convergence();
}

TEST_F(DamageTest, DrainKeepsUnreadableBlockUntilItIsReadOrOverwritten) {
  for (const bool is_error_temporary : {true, false}) {
    start_without_scrub();
    expect_loss_of_block();
    damage_block(*old_primary, kBlock, /*is_unreadable=*/false);
    damage_block(*old_buddy, kBlock);
    ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_DRAINING));
    ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy) && is_pair_complete(); }));
    cluster->run_for(60s);
    ASSERT_NE(find_copy(*old_buddy), nullptr);
    EXPECT_TRUE(is_reported_damaged(kBlock));
    if (is_error_temporary) {
      get_store_file(*old_buddy).clear_bad_sectors();
    } else {
      ASSERT_TRUE(cluster->write_blocks(volume, kBlock));
    }
    EXPECT_TRUE(read_block(kBlock));
    EXPECT_TRUE(cluster->run_until([&] { return find_copy(*old_buddy) == nullptr; }, 2min));
    expect_convergence();
  }
}

TEST_F(DamageTest, ReadAfterRebuildWaitsForRestartingCopy) {
  start_without_scrub();
  rebuild_around_damage();
  cluster->run_for(10s);
  // The copy returns without the means to repair the members, and then restarts.
  damage_block(*old_buddy, kBlock);
  expect_loss_of_block();
  old_buddy->start();
  cluster->run_for(3s);
  old_buddy->kill();
  get_store_file(*old_buddy).clear_bad_sectors();
  cluster->get_world().schedule(3s, [this] { old_buddy->start(); });
  EXPECT_TRUE(read_block(kBlock));
  expect_convergence();
}

TEST_F(DamageTest, DamagedTailIsRepairedFromTheOtherMember) {
  // Bit 0 selects the primary, and bit 1 the buddy. Each loses another block of the last write.
  for (const int damaged_members : {1, 2, 3}) {
    for (const bool is_primary_first : {true, false}) {
      start_without_scrub(/*wait_seconds=*/900);
      ASSERT_TRUE(cluster->write_blocks(volume, kBlock, 2));
      cluster->crash_server(*old_primary);
      cluster->crash_server(*old_buddy);
      if ((damaged_members & 1) != 0) damage_block(*old_primary, kBlock);
      if ((damaged_members & 2) != 0) damage_block(*old_buddy, kBlock + 1);
      (is_primary_first ? old_primary : old_buddy)->start();
      cluster->run_for(1s);
      expect_convergence();
      EXPECT_EQ(cluster->get_fill_bytes(), 0);
    }
  }
}

TEST_F(DamageTest, DamagedTailOfIncompletePairLeavesRetainedCopyComplete) {
  ClusterOptions options = make_options();
  options.settings.set_server_bytes_per_second(0);
  start_cluster(options);
  SimulatedServer& new_buddy = replace_buddy();
  cluster->run_for(2s);
  ASSERT_TRUE(cluster->write_blocks(volume, kBlock));
  get_network().heal_partitions();
  cluster->isolate_process(*old_primary);
  cluster->run_for(5s);
  ASSERT_TRUE(is_member(new_buddy) && is_member(*old_buddy));
  const Sequence start_sequence = cluster->get_volume(volume).start_sequence;

  cluster->crash_server(new_buddy);
  damage_block(new_buddy, kBlock);
  new_buddy.start();
  const Epoch epoch = get_epoch();
  ASSERT_TRUE(cluster->run_until([&] { return get_epoch() > epoch; }));
  EXPECT_EQ(cluster->get_volume(volume).start_sequence, start_sequence);
  get_network().heal_partitions();
  EXPECT_TRUE(read_block(kBlock));
}

TEST_F(DamageTest, BuddyWithoutAViewAcceptsDamagedTailOfCompletePrimary) {
  start_without_scrub(/*wait_seconds=*/900);
  cluster->isolate_process(*old_buddy);
  ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy); }));
  isolate_from_controllers(get_buddy());
  ASSERT_TRUE(cluster->write_blocks(volume, kBlock));

  cluster->crash_server(*old_primary);
  damage_block(*old_primary, kBlock);
  old_primary->start();
  EXPECT_LT(measure_write(3), 5s);
}

TEST_F(DamageTest, DamagedEntryThatOnlyOneMemberHoldsIsDropped) {
  for (const bool is_primary_first : {true, false}) {
    start_without_scrub(/*wait_seconds=*/900);
    partition_processes(*old_primary, *old_buddy);
    submit_write(kBlock);
    cluster->run_for(50ms);
    get_client().kill();
    cluster->crash_server(*old_primary);
    cluster->crash_server(*old_buddy);
    damage_block(*old_primary, kBlock);
    get_network().heal_partitions();
    (is_primary_first ? old_primary : old_buddy)->start();
    cluster->run_for(1s);
    expect_convergence();
  }
}

TEST_F(DamageTest, MemberWithDamagedTailWaitsDespiteVouch) {
  start_without_scrub(/*wait_seconds=*/900);
  partition_processes(*old_primary, *old_buddy);
  submit_write(kBlock);
  cluster->run_for(50ms);
  cluster->crash_server(*old_primary);
  cluster->crash_server(*old_buddy);
  damage_block(*old_primary, kBlock);
  old_primary->start();
  cluster->run_for(5s);
  const proto::WaitingDisks disks = list_waiting_disks();
  ASSERT_EQ(disks.disks_size(), 1);
  ASSERT_TRUE(vouch_for_disks(disks));
  cluster->run_for(5s);
  EXPECT_TRUE(is_member(*old_buddy));
  expect_convergence();
}

class TruncatedCopyTest : public DamageTest {
 protected:
  // The primary restarts without an acknowledged write, and the buddy stays down.
  void SetUp() override {
    start_without_scrub(/*wait_seconds=*/900);
    ASSERT_TRUE(cluster->write_blocks(volume, kBlock));
    cluster->crash_server(*old_primary);
    cluster->crash_server(*old_buddy);
    damage_block(*old_primary, kBlock, /*is_unreadable=*/false);
    old_primary->start();
    cluster->run_for(5s);
  }

  void expect_wait_despite_vouch() {
    ASSERT_TRUE(vouch_for_disks(list_waiting_disks()));
    cluster->run_for(5s);
    const proto::WaitingDisks disks = list_waiting_disks();
    ASSERT_EQ(disks.disks_size(), 1);
    EXPECT_EQ(disks.disks(0).truncated_volume_count(), 1);
    EXPECT_TRUE(is_member(*old_buddy));
  }

  void restore_control_plane() {
    proto::AdminRequest request;
    request.mutable_read_backup();
    *request.mutable_restore_backup() = cluster->execute_request(request)->backup_chunk();
    cluster->wipe_control_plane();
    cluster->run_for(2s);
    ASSERT_TRUE(cluster->execute_request(request));
    cluster->run_for(10s);
  }

  void start_partner_with_unreadable_write() {
    expect_loss_of_block();
    damage_block(*old_buddy, kBlock);
    old_buddy->start();
    cluster->run_for(5s);
  }

  // With `is_writer_fenced`, the client has seen a lost write acknowledged.
  void expect_service_after_advised_vouch(bool is_writer_fenced = true) {
    const Epoch epoch = get_epoch();
    cluster->run_for(10s);
    EXPECT_EQ(get_epoch(), epoch);
    EXPECT_THAT(get_status().findings(),
                testing::Contains(testing::Property(&proto::Finding::message,
                                                    testing::HasSubstr("`buddy vouch --force`"))));
    proto::WaitingDisks disks = list_waiting_disks();
    disks.set_is_forced(true);
    ASSERT_TRUE(vouch_for_disks(disks));
    EXPECT_TRUE(cluster->run_until([&] { return get_epoch() > epoch; }, 5s));
    if (is_writer_fenced) {
      cluster->get_observations().expected_errors.insert(ErrorCode::kFenced);
      const Result<> result = cluster->write_blocks(volume, kBlock);
      ASSERT_FALSE(result);
      EXPECT_THAT(result.error().message, testing::HasSubstr("attach the volume again"));
      cluster->run_for(1s);
      EXPECT_THAT(get_status().findings(), testing::Contains(testing::Property(
                                               &proto::Finding::code, "writes_possibly_lost")));
      ASSERT_TRUE(cluster->attach_volume(volume));
    }
    EXPECT_TRUE(cluster->write_blocks(volume, kBlock));
    expect_convergence();
  }
};

TEST_F(TruncatedCopyTest, WaitsForItsPartnerDespiteVouch) {
  expect_wait_despite_vouch();
  EXPECT_FALSE(set_mode(*old_buddy, proto::MODE_REMOVED));
  old_buddy->start();
  EXPECT_TRUE(read_block(kBlock));
  EXPECT_FALSE(old_primary->list_stores().front()->find_copy(volume)->is_truncated);
  expect_convergence();
}

TEST_F(TruncatedCopyTest, WriteThatBothMembersDropIsGivenUpOnlyByAForcedVouch) {
  expect_loss_of_block();
  damage_block(*old_buddy, kBlock, /*is_unreadable=*/false);
  const Epoch epoch = get_epoch();
  old_buddy->start();
  cluster->run_for(10s);
  EXPECT_EQ(get_epoch(), epoch);
  expect_service_after_advised_vouch();
}

TEST_F(TruncatedCopyTest, ServesWhenThePartnersReadErrorEnds) {
  damage_block(*old_buddy, kBlock);
  const Epoch epoch = get_epoch();
  old_buddy->start();
  cluster->run_for(20s);
  EXPECT_EQ(get_epoch(), epoch);
  get_store_file(*old_buddy).clear_bad_sectors();
  EXPECT_TRUE(cluster->run_until([&] { return get_epoch() > epoch; }, 5s));
  EXPECT_TRUE(read_block(kBlock));
  EXPECT_TRUE(cluster->get_state().volumes_with_saved_tail.empty());
  expect_convergence();
}

TEST_F(DamageTest, SealedWriteThatIsCorruptOnBothMembersFailsItsReads) {
  start_without_scrub();
  ASSERT_TRUE(cluster->write_blocks(volume, kBlock, 2));
  cluster->run_for(30ms);
  expect_loss_of_block();
  for (SimulatedServer* member : {old_primary, old_buddy}) {
    cluster->crash_server(*member);
    damage_block(*member, kBlock, /*is_unreadable=*/false);
    member->start();
  }
  EXPECT_TRUE(read_block(kBlock + 1));
  EXPECT_TRUE(is_reported_damaged(kBlock));
}

TEST_F(TruncatedCopyTest, WaitsAfterARestore) {
  restore_control_plane();
  expect_wait_despite_vouch();
}

TEST_F(TruncatedCopyTest, ForcedVouchEndsTheWaitForAnUnreadableWrite) {
  start_partner_with_unreadable_write();
  expect_service_after_advised_vouch();
}

TEST_F(TruncatedCopyTest, ForcedVouchEndsTheWaitForAnUnreadableWriteAfterARestore) {
  start_partner_with_unreadable_write();
  restore_control_plane();
  ASSERT_EQ(confirm_restore(), "");
  expect_service_after_advised_vouch();
}

// Both members restart without the batch of an acknowledged write.
class ErasedBatchTest : public TruncatedCopyTest {
 protected:
  void SetUp() override { start_without_scrub(/*wait_seconds=*/900); }

  void erase_last_write(Duration idle_time) {
    erase_batches([&] {
      ASSERT_TRUE(cluster->write_blocks(volume, kBlock));
      cluster->run_for(idle_time);
      expect_loss_of_block();
    });
  }

  // Both members have stored the write, but the client has no reply.
  void erase_unacknowledged_write(const std::function<void()>& before_restart = [] {}) {
    erase_batches([&] {
      const auto get_position = [](const SimulatedServer* member) {
        return member->list_stores().front()->get_durable_position();
      };
      const std::array positions = {get_position(old_primary), get_position(old_buddy)};
      submit_write(kBlock);
      ASSERT_TRUE(cluster->run_until([&] { return get_position(old_buddy) > positions[1]; }));
      partition_processes(*old_primary, get_client());
      ASSERT_TRUE(cluster->run_until([&] { return get_position(old_primary) > positions[0]; }));
      before_restart();
    });
  }

  // Restarts both members with only the intent records of what `append_entries` has written.
  void erase_batches(const std::function<void()>& append_entries) {
    // A heartbeat with the write's position would get the stores quarantined.
    for (SimulatedServer* member : {old_primary, old_buddy}) isolate_from_controllers(*member);
    const std::array old_files = {get_store_file(*old_primary), get_store_file(*old_buddy)};
    append_entries();
    old_epoch = get_epoch();
    for (SimulatedServer* member : {old_primary, old_buddy}) {
      cluster->crash_server(*member);
      const Buffer fixed_blocks = Buffer::allocate(storage::kMinSegmentBlocks * kBlockBytes);
      FileContent& file = get_store_file(*member);
      file.read(0, fixed_blocks.span());
      file = old_files[member == old_primary ? 0 : 1];
      file.write(0, {fixed_blocks}, /*is_durable=*/true);
      member->start();
    }
    get_network().heal_partitions();
    cluster->run_for(10s);
  }

  void expect_wait_until_forced_vouch(bool is_writer_fenced = true) {
    EXPECT_EQ(get_epoch(), old_epoch);
    ASSERT_TRUE(vouch_for_disks(list_waiting_disks()));
    expect_service_after_advised_vouch(is_writer_fenced);
  }

  Epoch old_epoch{};
};

TEST_F(ErasedBatchTest, SealedWriteIsGivenUpOnlyByAForcedVouch) {
  erase_last_write(30ms);
  expect_wait_until_forced_vouch();
}

TEST_F(ErasedBatchTest, WaitOutlastsARestore) {
  erase_last_write(30ms);
  restore_control_plane();
  ASSERT_EQ(confirm_restore(), "");
  expect_wait_until_forced_vouch();
}

TEST_F(ErasedBatchTest, UnsealedWriteIsGivenUpOnlyByAForcedVouch) {
  erase_last_write(0ms);
  expect_wait_until_forced_vouch();
}

TEST_F(ErasedBatchTest, WriterOfAnErasedWriteReleasesNothing) {
  erase_last_write(0ms);
  submit_write(kBlock + 1);
  cluster->run_for(10s);
  expect_wait_until_forced_vouch();
}

TEST_F(ErasedBatchTest, WriterOfAnUnacknowledgedWriteReleasesThePair) {
  erase_unacknowledged_write();
  EXPECT_GT(get_epoch(), old_epoch);
  EXPECT_EQ(list_waiting_disks().disks_size(), 0);
  EXPECT_TRUE(read_block(kBlock));
  expect_convergence();
}

TEST_F(ErasedBatchTest, WriterOfAWriteThatAnotherClientHasReadReleasesNothing) {
  const std::unique_ptr<Client> client =
      create_client(cluster->get_world().add_host("reader"), cluster->get_client_options());
  const auto open_volume = [&](auto callback) {
    client->open_volume(cluster->get_volume(volume).name, callback);
  };
  auto reader =
      cluster->wait_for_result<std::shared_ptr<OpenVolume>>(open_volume).value()->create_view({});
  const auto read = [&](auto callback) {
    reader->read(kBlock * kBlockBytes, kBlockBytes, callback);
  };
  ASSERT_TRUE(cluster->wait_for_result<Buffer>(read));
  cluster->run_for(1s);
  erase_unacknowledged_write([&] {
    ASSERT_TRUE(cluster->wait_for_result<Buffer>(read));
    reader.reset();
    expect_loss_of_block();
  });
  expect_wait_until_forced_vouch(/*is_writer_fenced=*/false);
}

TEST_F(ErasedBatchTest, RestartedWriterReleasesNothing) {
  erase_unacknowledged_write([&] { get_client().lose_power(); });
  get_client().start();
  get_client().attach_volume(volume, cluster->get_volume(volume).name, /*is_forced=*/true);
  cluster->run_for(10s);
  expect_wait_until_forced_vouch(/*is_writer_fenced=*/false);
}

TEST_F(DamageTest, DamagedTailOfLastCopyFailsOnlyItsBlock) {
  start_without_scrub();
  ASSERT_TRUE(cluster->write_blocks(volume, kBlock, 2));
  expect_loss_of_block();
  cluster->crash_server(*old_primary);
  old_buddy->destroy_host();
  damage_block(*old_primary, kBlock);
  old_primary->start();
  cluster->run_for(3s);
  EXPECT_FALSE(set_mode(*old_buddy, proto::MODE_REMOVED));
  ASSERT_TRUE(remove_by_force(*old_buddy));
  ASSERT_TRUE(wait_until_synchronized());
  EXPECT_TRUE(read_block(kBlock + 1));
  EXPECT_TRUE(is_reported_damaged(kBlock));
}

// The gateway detaches between the two connections, and a detach waits for earlier writes.
TEST_F(DamageTest, PartialWriteOfLostConnectionDoesNotBlockTheReconnectedGuest) {
  start_without_scrub(/*wait_seconds=*/900, /*gateway_count=*/1);
  get_client().detach_volume(volume);
  damage_block(*old_primary, kBlock);
  cluster->crash_server(*old_buddy);
  const size_t guest_index = cluster->get_clients().size() - 1;
  const auto write_intact_block = [&] {
    return cluster->execute_io(volume, VolumeHistory::Kind::kWrite, 0, kSectorsPerBlock,
                               guest_index);
  };
  ASSERT_TRUE(get_client(guest_index).is_guest() && write_intact_block());
  get_client(guest_index)
      .submit_request(volume, VolumeHistory::Kind::kWrite, kBlock * kSectorsPerBlock, 1);
  cluster->run_for(2s);
  get_network().reset_connections(get_client(guest_index).get_host());
  EXPECT_TRUE(write_intact_block());
}

}  // namespace
}  // namespace buddy
