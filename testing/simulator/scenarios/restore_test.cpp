// The loss of every control-plane disk, mostly together with the power of every server.

#include <gmock/gmock.h>

#include "admin/snapshot_requests.h"
#include "control/membership/intact_copies.h"
#include "simulator/scenarios/stall_fixture.h"
#include "simulator/schedule/workload.h"

namespace buddy {
namespace {

using testing::HasSubstr;

// Includes the report of a disk that replaces a quarantined one.
constexpr Duration kReportDelay = 8s;

class RestoreScenarioTest : public StallTest {
 protected:
  void start_with_backup(ClusterOptions options = make_options(900, 6)) {
    start_cluster(std::move(options));
    take_backup();
  }

  void take_backup() {
    proto::AdminRequest request;
    request.mutable_read_backup();
    *restore_request_.mutable_restore_backup() = cluster->execute_request(request)->backup_chunk();
  }

  void stop_clients() {
    for (SimulatedClient& client : cluster->get_clients()) client.lose_power();
  }

  void lose_all_power() {
    stop_clients();
    for (SimulatedServer& server : cluster->get_servers()) cluster->crash_server(server);
  }

  // Starts every server except `absent`, and confirms the restore if all are running, else only the
  // names.
  void restore_backup(const SimulatedServer* absent = nullptr) {
    cluster->wipe_control_plane();
    get_network().heal_partitions();
    for (SimulatedServer& server : cluster->get_servers()) {
      if (&server != absent) server.start();
    }
    cluster->run_for(2s);
    EXPECT_TRUE(cluster->execute_request(restore_request_));
    cluster->run_for(kReportDelay);
    if (absent == nullptr &&
        std::ranges::none_of(cluster->get_servers(), &SimulatedServer::is_destroyed)) {
      EXPECT_EQ(confirm_restore(), "");
    } else {
      confirm_names();
    }
  }

  void start_last_server(SimulatedServer& server) {
    server.start();
    cluster->run_for(kReportDelay);
    EXPECT_EQ(confirm_restore(), "");
  }

  bool is_confirmed() { return !cluster->get_volume(volume).is_unconfirmed; }

  // Returns the error message, or nothing on success.
  std::string confirm_volume(bool is_forced) {
    proto::AdminRequest request;
    request.mutable_confirm_volume()->set_name(cluster->get_volume(volume).name);
    request.mutable_confirm_volume()->set_is_forced(is_forced);
    const auto reply = cluster->execute_request(request);
    cluster->run_for(100ms);
    return reply ? "" : reply.error().message;
  }

  void remove_server(const SimulatedServer& server) {
    proto::AdminRequest request = make_mode_request(server.get_name(), proto::MODE_REMOVED);
    request.mutable_set_server_mode()->set_is_forced(true);
    EXPECT_TRUE(cluster->execute_request(request));
  }

  void move_off(SimulatedServer& server) {
    ASSERT_TRUE(set_mode(server, proto::MODE_DRAINING));
    ASSERT_TRUE(cluster->run_until([&] { return find_copy(server) == nullptr; }));
    ASSERT_TRUE(cluster->write_blocks(volume, 5));
  }

  proto::AdminRequest restore_request_;
};

TEST_F(RestoreScenarioTest, VolumeThatFailedOverReplaysOnlyItsChanges) {
  start_with_backup();
  replace_buddy();
  const Epoch old_epoch = get_epoch();
  lose_all_power();
  restore_backup();
  EXPECT_TRUE(is_confirmed());
  expect_convergence();
  EXPECT_GT(get_term(get_epoch()), get_term(old_epoch));
  EXPECT_LT(cluster->get_fill_bytes(), kPrefilledBytes / 2);
}

// Both members restart before the restore, and cannot compare their logs before the buddy fails.
class RestartBeforeRestoreTest : public RestoreScenarioTest {
 protected:
  void SetUp() override {
    start_with_backup();
    partition_processes(*old_primary, *old_buddy);
    lose_all_power();
    for (SimulatedServer& server : cluster->get_servers()) server.start();
    cluster->run_for(kReportDelay);
    cluster->wipe_control_plane();
    cluster->run_for(2s);
    ASSERT_TRUE(cluster->execute_request(restore_request_));
    cluster->run_for(kReportDelay);
    ASSERT_EQ(confirm_restore(), "");
    ASSERT_TRUE(is_confirmed());
    cluster->crash_server(*old_buddy);
    cluster->run_for(kReportDelay);
  }
};

TEST_F(RestartBeforeRestoreTest, VouchReleasesTheWaitingMember) {
  const proto::WaitingDisks disks = list_waiting_disks();
  ASSERT_EQ(disks.disks_size(), 1);
  EXPECT_EQ(disks.disks(0).server_name(), old_primary->get_name());
  ASSERT_TRUE(vouch_for_disks(disks));
  EXPECT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy); }));
  expect_convergence();
}

TEST_F(RestartBeforeRestoreTest, PartnerOfTheWaitingMemberCannotBeRemoved) {
  EXPECT_FALSE(set_mode(*old_buddy, proto::MODE_REMOVED));
}

TEST_F(RestoreScenarioTest, VolumeThatLeftBothMembersRecovers) {
  start_with_backup();
  move_off(*old_primary);
  move_off(*old_buddy);
  lose_all_power();
  restore_backup();
  expect_convergence();
}

TEST_F(RestoreScenarioTest, VolumeWithoutCompleteMemberRecovers) {
  start_with_backup();
  replace_buddy();
  ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
  cluster->crash_server(*old_primary);
  get_network().heal_partitions();
  ASSERT_TRUE(cluster->run_until([&] { return is_member(*old_buddy); }));
  cluster->run_for(2s);
  lose_all_power();
  cluster->mark_disks_damaged(*old_primary);
  restore_backup(old_primary);
  EXPECT_THAT(confirm_volume(false), HasSubstr("buddy vouch"));
  ASSERT_TRUE(vouch_for_disks(list_waiting_disks()));
  cluster->run_for(1s);
  EXPECT_TRUE(is_confirmed());
  get_client().start();
  EXPECT_TRUE(cluster->read_written_blocks(volume));
}

// StallChecker must not take the backup's members for complete copies.
TEST_F(RestoreScenarioTest, SplitHistoryIsOutsideTheConditionsOfTheStallBound) {
  start_with_backup(make_stall_options(/*server_count=*/6));
  replace_buddy();
  ASSERT_TRUE(cluster->write_blocks(volume, 4));
  ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
  cluster->run_for(1s);
  cluster->crash_server(*old_primary);
  get_network().heal_partitions();
  ASSERT_TRUE(cluster->run_until([&] { return is_member(*old_buddy); }));
  cluster->run_for(2s);
  partition_processes(get_primary(), get_buddy());
  cluster->wipe_control_plane();
  cluster->run_for(2s);
  ASSERT_TRUE(cluster->execute_request(restore_request_));
  ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
  get_network().heal_partitions();
  ASSERT_TRUE(cluster->run_until([&] { return is_confirmed(); }));
  EXPECT_GT(measure_stall(), kStallBound);
  expect_no_violation();
  ASSERT_TRUE(cluster->execute_request(make_budget_request(kSlowBudget)));
  EXPECT_LT(measure_stall(), kStallBound);
}

TEST_F(RestoreScenarioTest, ReadFinishesAfterTheRestoreHasUndoneAResize) {
  start_with_backup(make_stall_options(/*server_count=*/6));
  isolate_from_controllers(*old_primary);
  isolate_from_controllers(*old_buddy);
  ASSERT_TRUE(cluster->execute_request(make_resize_request("volume-1", 2 * kGiB)));
  cluster->run_for(100ms);
  restore_backup();
  ASSERT_EQ(cluster->get_volume(volume).size_bytes, kGiB);
  const auto error_code = std::make_shared<std::optional<ErrorCode>>();
  get_client().submit_request(volume, VolumeHistory::Kind::kRead, kGiB / kSectorBytes,
                              kSectorsPerBlock, [error_code](const Result<>& result) {
                                if (!result) *error_code = result.error().code;
                              });
  cluster->run_for(kStallBound);
  EXPECT_EQ(*error_code, ErrorCode::kOutOfRange);
  ASSERT_TRUE(cluster->execute_request(make_resize_request("volume-1", 2 * kGiB)));
  cluster->run_for(100ms);
  EXPECT_TRUE(cluster->write_blocks(volume, kGiB / kBlockBytes));
}

TEST_F(RestoreScenarioTest, ReplacedMemberIsNotPromotedWhileLatestOneIsAbsent) {
  start_with_backup();
  replace_buddy();
  lose_all_power();
  restore_backup(old_primary);
  EXPECT_THAT(confirm_volume(false), HasSubstr(old_primary->get_name()));
  EXPECT_THAT(confirm_volume(true), HasSubstr("remove it"));
  EXPECT_FALSE(is_confirmed());
  start_last_server(*old_primary);
  expect_convergence();
}

// Both members of the backup's configuration return without a later view.
TEST_F(RestoreScenarioTest, WaitsForCandidateOfLastProposal) {
  start_with_backup();
  cluster->isolate_process(*old_buddy);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kCommitRequest));
  ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy); }));
  cluster->crash_server(*old_primary);
  SimulatedServer& candidate = get_buddy();
  cluster->run_for(100ms);
  lose_all_power();
  restore_backup(&candidate);
  EXPECT_THAT(confirm_volume(false), HasSubstr(candidate.get_name()));
  start_last_server(candidate);
  expect_convergence();
}

TEST_F(RestoreScenarioTest, RecoversFromPowerLossAtEveryStepOfFailover) {
  using enum ProtocolStep;
  for (const ProtocolStep step : {kGrant, kPrepare, kPrepareReply, kCommitRequest, kView}) {
    for (const Duration delay : {0ms, 1ms, 5ms}) {
      start_with_backup();
      cluster->isolate_process(*old_primary);
      submit_write(3);
      ASSERT_TRUE(cluster->run_until_step(step));
      cluster->run_for(delay);
      lose_all_power();
      restore_backup();
      ASSERT_TRUE(is_confirmed()) << confirm_volume(false);
      expect_convergence();
    }
  }
}

TEST_F(RestoreScenarioTest, ForcedConfirmationContinuesWithoutLostMember) {
  start_with_backup();
  move_off(*old_buddy);
  SimulatedServer& lost = get_buddy();
  lose_all_power();
  cluster->mark_disks_damaged(lost);
  lost.destroy_host();
  restore_backup();
  remove_server(lost);
  cluster->run_for(5s);
  EXPECT_FALSE(is_confirmed());
  EXPECT_EQ(confirm_volume(true), "");
  expect_convergence();
}

TEST_F(RestoreScenarioTest, VolumeOnLostServerThatBackupLacksIsListedAndCanBeForced) {
  start_with_backup(make_options(900, 2));
  SimulatedServer& added = cluster->add_server();
  cluster->run_for(1s);
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_DRAINING));
  volume = cluster->create_volume();
  ASSERT_TRUE(is_member(added));
  ASSERT_TRUE(cluster->write_blocks(volume, 0, 8));
  lose_all_power();
  cluster->mark_disks_damaged(added);
  added.destroy_host();
  restore_backup();
  EXPECT_EQ(cluster->get_volume(volume).name, "volume-2");
  EXPECT_THAT(confirm_volume(false), HasSubstr("added after the backup"));
  EXPECT_EQ(confirm_volume(true), "");
  get_client().start();
  EXPECT_TRUE(cluster->read_written_blocks(volume));
}

TEST_F(RestoreScenarioTest, OldMemberIsQuarantinedAndItsVolumesRecover) {
  start_with_backup();
  const auto old_files = old_primary->get_host().get_disk().take_snapshot();
  move_off(*old_buddy);
  lose_all_power();
  cluster->roll_back_server(*old_primary, old_files);
  // A server that is fenced first may reopen the old store before it reads the next reply.
  cluster->get_frame_monitor().add_observer([](const ObservedFrame& frame) {
    if (frame.type != FrameType::kControllerMessage) return;
    EXPECT_NE(frame.decode_message<proto::ControllerMessage>().register_reply().outcome(),
              proto::REGISTRATION_FENCED);
  });
  restore_backup();
  EXPECT_TRUE(is_confirmed()) << confirm_volume(false);
  expect_convergence();
}

TEST_F(RestoreScenarioTest, ForcedConfirmationContinuesWithoutOldMember) {
  start_with_backup();
  const auto old_files = old_primary->get_host().get_disk().take_snapshot();
  move_off(*old_buddy);
  lose_all_power();
  cluster->roll_back_server(*old_primary, old_files);
  restore_backup(old_buddy);
  EXPECT_THAT(confirm_volume(false), HasSubstr(old_buddy->get_name()));
  EXPECT_EQ(confirm_volume(true), "");
  get_client().start();
  EXPECT_TRUE(cluster->read_written_blocks(volume));
}

// Neither member has restarted, and only the primary's promise shows the duplicate's epoch.
TEST_F(RestoreScenarioTest, OriginalThatMissedItsFenceWaitsForEveryOtherServer) {
  start_with_backup(make_options(900, 2));
  isolate_from_controllers(*old_buddy);
  cluster->run_for(2s);
  const Epoch old_epoch = get_epoch();
  SimulatedServer& duplicate = cluster->duplicate_server(*old_buddy);
  ASSERT_TRUE(cluster->run_until([&] { return get_epoch() != old_epoch; }));
  cluster->isolate_process(*old_primary);
  cluster->add_server();
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  const ServerPair members = cluster->get_pair(volume);
  stop_clients();
  for (SimulatedServer* member : {&members.primary, &members.buddy}) member->get_host().pause();
  restore_backup(&duplicate);
  EXPECT_THAT(confirm_volume(false), HasSubstr("buddy control confirm"));
}

// The old disk and the replaced member agree on the configuration of the backup.
TEST_F(RestoreScenarioTest, RestartedMembersWaitForEveryOtherServer) {
  start_with_backup();
  const auto old_files = old_primary->get_host().get_disk().take_snapshot();
  replace_buddy();
  SimulatedServer& new_buddy = get_buddy();
  cluster->run_for(1s);
  lose_all_power();
  cluster->roll_back_server(*old_primary, old_files);
  restore_backup(&new_buddy);
  EXPECT_THAT(confirm_volume(false), HasSubstr(new_buddy.get_name()));
  start_last_server(new_buddy);
  expect_convergence();
}

TEST_F(RestoreScenarioTest, ConfigurationThatAFalseVouchSkippedIsReported) {
  start_with_backup();
  const auto old_files = old_primary->get_host().get_disk().take_snapshot();
  cluster->isolate_process(*old_buddy);
  ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy); }));
  SimulatedServer& new_buddy = get_buddy();
  cluster->run_for(2s);
  lose_all_power();
  cluster->roll_back_server(*old_primary, old_files);
  restore_backup(&new_buddy);
  ASSERT_TRUE(vouch_for_disks(list_waiting_disks()));
  ASSERT_TRUE(cluster->run_until([&] { return is_confirmed(); }));
  new_buddy.start();
  cluster->run_for(10s);
  EXPECT_TRUE(cluster->get_state().diverged_volumes.contains(volume));
}

// The second restore's latest epoch is higher than the skipped one, but does not descend from it.
TEST_F(RestoreScenarioTest, ConfigurationThatAnEarlierRestoreSkippedIsReported) {
  for (const bool was_reported : {false, true}) {
    for (const bool is_absent : {false, true}) {
      SCOPED_TRACE(fmt::format("was_reported={} is_absent={}", was_reported, is_absent));
      start_with_backup();
      const auto old_files = old_primary->get_host().get_disk().take_snapshot();
      cluster->isolate_process(*old_buddy);
      ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy); }));
      SimulatedServer& skipped = get_buddy();
      cluster->run_for(2s);
      lose_all_power();
      cluster->roll_back_server(*old_primary, old_files);
      restore_backup(&skipped);
      ASSERT_TRUE(vouch_for_disks(list_waiting_disks()));
      if (was_reported) skipped.start();
      cluster->run_for(10s);
      ASSERT_GT(get_term(get_epoch()), cluster->get_state().restored_term);
      ASSERT_EQ(cluster->get_state().diverged_volumes.contains(volume), was_reported);

      cluster->crash_server(skipped);
      restore_backup(is_absent ? &skipped : nullptr);
      if (is_absent) start_last_server(skipped);
      cluster->run_for(30s);
      EXPECT_TRUE(cluster->get_state().diverged_volumes.contains(volume));
      EXPECT_TRUE(skipped.list_stores().at(0)->find_copy(volume)->exists);
      EXPECT_EQ(confirm_volume(true), "");
      cluster->run_for(10min);
      EXPECT_FALSE(cluster->get_state().diverged_volumes.contains(volume));
    }
  }
}

// The server asks for a new partner before its first report, and a view would replace the evidence.
TEST_F(RestoreScenarioTest, SkippedConfigurationOfRunningServerIsReported) {
  start_with_backup();
  const auto old_files = old_primary->get_host().get_disk().take_snapshot();
  cluster->isolate_process(*old_buddy);
  ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy); }));
  SimulatedServer& new_buddy = get_buddy();
  cluster->run_for(2s);
  stop_clients();
  new_buddy.get_host().pause();
  cluster->crash_server(*old_primary);
  cluster->roll_back_server(*old_primary, old_files);
  restore_backup(&new_buddy);
  ASSERT_TRUE(vouch_for_disks(list_waiting_disks()));
  cluster->run_for(3s);
  ASSERT_GT(get_term(get_epoch()), cluster->get_state().restored_term);
  partition_processes(new_buddy, *old_primary);
  new_buddy.get_host().resume();
  cluster->run_for(10s);
  EXPECT_TRUE(cluster->get_state().diverged_volumes.contains(volume));
}

// The server of the skipped configuration is the only spare, and is needed as soon as it returns.
class SkippedConfigurationTest : public RestoreScenarioTest {
 protected:
  void expect_no_skipped_write(bool has_view, const std::function<void()>& request_new_copy) {
    ClusterOptions options = make_options(kShortWaitSeconds, 3);
    options.settings.set_server_bytes_per_second(100 * kMiB);
    start_with_backup(options);
    const auto old_files = old_primary->get_host().get_disk().take_snapshot();
    cluster->isolate_process(*old_buddy);
    ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy); }));
    SimulatedServer& skipped = get_buddy();
    cluster->run_for(2s);
    // The write bypasses the clients, so the checkers allow its loss, but not its reappearance.
    stop_clients();
    cluster->crash_server(*old_primary);
    Store& store = *skipped.list_stores().front();
    const Sequence sequence = store.find_copy(volume)->get_last_sequence() + 1;
    store.append_entry(volume, {.sequence = sequence, .kind = EntryKind::kZero, .block_count = 8});
    store.advance_watermark(volume, sequence);
    if (!has_view) {
      proto::VolumeView empty_record;
      empty_record.set_volume(to_integer(volume));
      store.set_copy_record(volume, empty_record.SerializeAsString());
    }
    cluster->run_for(2s);
    lose_all_power();
    cluster->roll_back_server(*old_primary, old_files);
    restore_backup(&skipped);
    ASSERT_TRUE(vouch_for_disks(list_waiting_disks()));
    ASSERT_TRUE(cluster->run_until([&] { return is_confirmed(); }));
    get_client().start();
    ASSERT_TRUE(cluster->write_blocks(volume, 100, 8));

    request_new_copy();
    skipped.start();
    EXPECT_EQ(cluster->run_until(
                  [&] { return cluster->get_state().diverged_volumes.contains(volume); }, 20s),
              has_view);
    // The server takes no new copy until the operator has given up the diverged one.
    if (has_view) {
      EXPECT_EQ(confirm_volume(true), "");
      cluster->run_for(16s);
    }
    EXPECT_TRUE(is_member(skipped));
    expect_convergence();
  }
};

TEST_F(SkippedConfigurationTest, EmptyBuddyKeepsNoSkippedWrite) {
  for (const bool has_view : {true, false}) {
    expect_no_skipped_write(has_view, [&] {
      cluster->crash_server(get_buddy());
      submit_write(200);
    });
  }
}

TEST_F(SkippedConfigurationTest, FillTargetKeepsNoSkippedWrite) {
  for (const bool has_view : {true, false}) {
    expect_no_skipped_write(has_view,
                            [&] { ASSERT_TRUE(set_mode(get_buddy(), proto::MODE_DRAINING)); });
  }
}

TEST_F(RestoreScenarioTest, RestartedMembersWaitForServerThatBackupLacks) {
  start_with_backup(make_options(900, 2));
  const auto old_files = old_primary->get_host().get_disk().take_snapshot();
  // Only the disk that will be rolled back learns of the new server.
  cluster->crash_server(*old_buddy);
  SimulatedServer& added = cluster->add_server();
  ASSERT_TRUE(cluster->run_until([&] { return is_member(added); }));
  ASSERT_TRUE(cluster->write_blocks(volume, 5));
  lose_all_power();
  cluster->roll_back_server(*old_primary, old_files);
  restore_backup(&added);
  EXPECT_THAT(confirm_volume(false), HasSubstr("buddy control confirm"));
  start_last_server(added);
  expect_convergence();
}

TEST_F(RestoreScenarioTest, RestartedMembersWaitForDiskThatBackupListsAsLost) {
  start_cluster(make_options(900, 3));
  cluster->crash_server(*old_buddy);
  cluster->run_for(2s);
  remove_server(*old_buddy);
  take_backup();
  old_buddy->start();
  ASSERT_TRUE(wait_until_synchronized());
  cluster->run_for(5s);
  SimulatedServer& primary = get_primary();
  if (is_member(*old_buddy)) move_off(*old_buddy);
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_ACTIVE));
  const auto old_files = primary.get_host().get_disk().take_snapshot();
  ASSERT_EQ(&replace_buddy(), old_buddy);
  lose_all_power();
  cluster->roll_back_server(primary, old_files);
  restore_backup(old_buddy);
  EXPECT_THAT(confirm_volume(false), HasSubstr("buddy control confirm"));
  start_last_server(*old_buddy);
  expect_convergence();
}

TEST_F(RestoreScenarioTest, SecondRestoreStillDistrustsMembersThatRestartedBeforeTheFirst) {
  start_with_backup();
  const auto old_files = old_primary->get_host().get_disk().take_snapshot();
  SimulatedServer& new_buddy = replace_buddy();
  lose_all_power();
  cluster->roll_back_server(*old_primary, old_files);
  restore_backup(&new_buddy);
  restore_backup(&new_buddy);
  EXPECT_THAT(confirm_volume(false), HasSubstr(new_buddy.get_name()));
  start_last_server(new_buddy);
  expect_convergence();
}

TEST_F(RestoreScenarioTest, WritesSurviveOnBuddyThatNoControllerHasSentAView) {
  for (const bool is_primary_lost : {false, true}) {
    start_with_backup();
    const auto old_files = old_primary->get_host().get_disk().take_snapshot();
    cluster->isolate_process(*old_buddy);
    ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy); }));
    isolate_from_controllers(get_buddy());
    ASSERT_TRUE(cluster->write_blocks(volume, 3));
    lose_all_power();
    cluster->roll_back_server(*old_primary, old_files);
    if (is_primary_lost) old_primary->destroy_host();
    restore_backup();
    if (is_primary_lost) remove_server(*old_primary);
    EXPECT_EQ(confirm_volume(is_primary_lost), "");
    expect_convergence();
  }
}

// Version 0.2.0 could leave such a store.
TEST_F(RestoreScenarioTest, WritesWithoutAnyViewAreGivenUpOnlyByForce) {
  start_with_backup();
  const auto old_files = old_primary->get_host().get_disk().take_snapshot();
  SimulatedServer& new_buddy = replace_buddy();
  cluster->run_for(2s);
  proto::VolumeView empty_record;
  empty_record.set_volume(to_integer(volume));
  new_buddy.list_stores().front()->set_copy_record(volume, empty_record.SerializeAsString());
  cluster->run_for(1s);
  lose_all_power();
  cluster->roll_back_server(*old_primary, old_files);
  restore_backup();
  EXPECT_THAT(confirm_volume(false), HasSubstr("give up those writes"));
}

TEST_F(RestoreScenarioTest, RemovalOfRunningServerCanBeUndoneUntilTheConfirmation) {
  start_with_backup();
  lose_all_power();
  cluster->mark_disks_damaged(*old_primary);
  old_primary->destroy_host();
  restore_backup();
  EXPECT_FALSE(set_mode(*old_buddy, proto::MODE_REMOVED));
  remove_server(*old_buddy);
  cluster->run_for(3s);
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_ACTIVE));
  remove_server(*old_primary);
  cluster->run_for(8s);
  EXPECT_EQ(confirm_volume(true), "");
  expect_convergence();
}

// In some seeds all reports arrive before the volume has any record.
TEST_F(RestoreScenarioTest, UncheckedCopyThatBackupLacksIsChecked) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    ClusterOptions options = make_options(900, 3);
    options.seed = seed;
    start_with_backup(options);
    volume = cluster->create_volume();
    ASSERT_TRUE(cluster->write_blocks(volume, 0));
    const ServerPair pair = cluster->get_pair(volume);
    cluster->crash_server(pair.primary);
    cluster->crash_server(pair.buddy);
    pair.primary.start();
    cluster->run_for(5s);
    ASSERT_TRUE(vouch_for_disks(list_waiting_disks()));
    ASSERT_TRUE(cluster->write_blocks(volume, 1));
    stop_clients();
    restore_backup();
    expect_convergence();
  }
}

TEST_F(RestoreScenarioTest, LimitOfAnUncheckedCopyOutlastsItsRecordAndTwoRestores) {
  for (const bool is_disk_in_backup : {true, false}) {
    start_with_backup(make_options(kShortWaitSeconds, 2));
    SimulatedServer& unchecked = cluster->add_server();
    cluster->run_for(1s);
    if (is_disk_in_backup) take_backup();
    move_off(*old_buddy);
    ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_ACTIVE));
    const DiskId disk = find_copy(unchecked)->disk;
    cluster->crash_server(unchecked);
    cluster->crash_server(*old_primary);
    old_primary->start();
    cluster->run_for(5s);
    ASSERT_TRUE(vouch_for_disks(list_waiting_disks()));
    ASSERT_TRUE(cluster->run_until([&] { return find_copy(unchecked) == nullptr; }));
    cluster->run_for(2s);
    const auto limits = cluster->get_state().disks.find(disk)->watermark_limits;
    ASSERT_EQ(limits.size(), 1U);
    // Its placeholder is recorded as lost.
    if (!is_disk_in_backup) cluster->get_observations().displaced_disks.insert(disk);
    stop_clients();
    for (int restore_count = 0; restore_count < 2; ++restore_count) {
      restore_backup(&unchecked);
      ASSERT_NE(cluster->get_state().disks.find(disk), nullptr);
      EXPECT_EQ(cluster->get_state().disks.find(disk)->watermark_limits, limits);
    }
    start_last_server(unchecked);
    expect_convergence();
    EXPECT_TRUE(cluster->get_state().limited_copies.empty());
    EXPECT_TRUE(cluster->get_state().diverged_volumes.empty());
  }
}

TEST_F(RestoreScenarioTest, OldDiskThatLacksOnlyAFillIsFilledAgain) {
  start_with_backup(make_options(kShortWaitSeconds, 6));
  cluster->crash_server(*old_buddy);
  ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy); }));
  SimulatedServer& new_buddy = get_buddy();
  const auto old_files = new_buddy.get_host().get_disk().take_snapshot();
  ASSERT_TRUE(wait_until_synchronized());
  cluster->run_for(2s);
  lose_all_power();
  // Not marked as damaged, so the checker compares its blocks with its recorded coverage.
  new_buddy.get_host().get_disk().restore_snapshot(old_files);
  cluster->get_observations().volumes_with_forgotten_copies.insert(volume);
  restore_backup();
  EXPECT_TRUE(is_confirmed()) << confirm_volume(false);
  expect_convergence();
  EXPECT_GE(cluster->get_fill_bytes(), 2 * kPrefilledBytes);
}

// The confirmation forgets the lost copy, and the next epoch also its disk.
TEST_F(RestoreScenarioTest, PrimaryLosesItsDiskBeforeTheConfirmation) {
  start_cluster(make_options(900, 6));
  replace_buddy();
  take_backup();
  lose_all_power();
  restore_backup(old_primary);
  cluster->wipe_server(*old_primary);
  start_last_server(*old_primary);
  EXPECT_EQ(confirm_volume(true), "");
  expect_convergence();
  EXPECT_TRUE(cluster->get_observations().volumes_with_forgotten_copies.empty());
}

TEST_F(RestoreScenarioTest, FinishedFillCountsWithoutAView) {
  start_with_backup(make_options(kShortWaitSeconds, 6));
  SimulatedServer& new_buddy = replace_buddy();
  Store& store = *new_buddy.list_stores().front();
  const std::string incomplete_record = store.find_copy(volume)->record;
  ASSERT_TRUE(wait_until_synchronized());
  get_network().heal_partitions();
  cluster->run_for(10s);
  // As if the buddy had missed the view that shows it as complete.
  store.set_copy_record(volume, incomplete_record);
  cluster->run_for(1s);
  lose_all_power();
  cluster->mark_disks_damaged(*old_primary);
  old_primary->destroy_host();
  restore_backup();
  remove_server(*old_primary);
  ASSERT_EQ(confirm_volume(true), "");
  expect_convergence();
}

TEST_F(RestoreScenarioTest, SnapshotIsKeptWhileAnAbsentServerMayHaveAClone) {
  start_with_backup();
  ASSERT_TRUE(cluster->execute_request(*make_create_snapshot_request("volume-1@base", {})));
  ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
  for (const auto* member : {old_primary, old_buddy})
    ASSERT_TRUE(set_mode(*member, proto::MODE_DRAINING));
  ASSERT_TRUE(cluster->execute_request(*make_clone_request("volume-1@base", "clone")));
  const ServerPair clone = cluster->get_pair(cluster->get_state().volume_ids.at("clone"));
  cluster->run_for(2s);
  stop_clients();
  cluster->crash_server(clone.primary);
  clone.buddy.get_host().pause();
  restore_backup(&clone.primary);
  ASSERT_TRUE(is_confirmed());
  ASSERT_TRUE(cluster->get_state().clones.empty());
  const auto delete_snapshot = [&] {
    const auto reply = cluster->execute_request(*make_delete_snapshot_request("volume-1@base"));
    return reply ? "" : reply.error().message;
  };
  EXPECT_THAT(confirm_restore(), HasSubstr("has not reported"));
  EXPECT_THAT(delete_snapshot(), HasSubstr("buddy control confirm"));
  clone.buddy.get_host().resume();
  start_last_server(clone.primary);
  EXPECT_THAT(delete_snapshot(), HasSubstr("has clones"));
}

// The primary is lost before any fill, so the retained copy has the only old blocks.
TEST_F(RestoreScenarioTest, RetainedCopyThatIsAbsentAtTheConfirmationIsUsedLater) {
  for (const bool is_removed : {false, true}) {
    start_with_backup();
    ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
    replace_buddy();
    cluster->crash_server(*old_buddy);
    cluster->run_for(2s);
    if (is_removed) remove_server(*old_buddy);
    take_backup();
    stop_clients();
    restore_backup(old_buddy);
    ASSERT_TRUE(is_confirmed());
    EXPECT_EQ(cluster->get_volume(volume).lost_copies.size(), is_removed ? 1U : 0U);
    start_last_server(*old_buddy);
    cluster->mark_disks_damaged(*old_primary);
    old_primary->destroy_host();
    remove_server(*old_primary);
    ASSERT_TRUE(cluster->execute_request(make_budget_request(100 * kMiB)));
    expect_convergence();
  }
}

TEST_F(RestoreScenarioTest, IntactPairKeepsNoLostCopy) {
  start_cluster();
  replace_buddy();
  cluster->crash_server(*old_buddy);
  remove_server(*old_buddy);
  ASSERT_EQ(cluster->get_volume(volume).lost_copies.size(), 1U);
  take_backup();
  ASSERT_TRUE(wait_until_synchronized());
  restore_backup(old_buddy);
  ASSERT_TRUE(is_confirmed());
  EXPECT_TRUE(cluster->get_volume(volume).lost_copies.empty());
}

TEST_F(RestoreScenarioTest, RetainedCopyThatReturnsWithoutItsCoverageLosesItsRecord) {
  start_with_backup();
  const auto old_files = old_buddy->get_host().get_disk().take_snapshot();
  const DiskId disk = cluster->get_volume(volume).buddy;
  ASSERT_TRUE(cluster->write_blocks(volume, 7));
  replace_buddy();
  cluster->run_for(2s);
  stop_clients();
  cluster->roll_back_server(*old_buddy, old_files);
  restore_backup(old_buddy);
  ASSERT_NE(find_copy(*old_buddy), nullptr);
  start_last_server(*old_buddy);
  EXPECT_EQ(find_copy(*old_buddy), nullptr);
  EXPECT_FALSE(cluster->get_state().disks.find(disk)->is_lost);
}

// The primary loses its disk, and the buddy the view that omits the released copy.
TEST_F(RestoreScenarioTest, ReleasedCopyThatAViewRetainsLosesItsRecord) {
  start_with_backup();
  const auto old_files = old_primary->get_host().get_disk().take_snapshot();
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_DRAINING));
  ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy); }));
  isolate_from_controllers(get_buddy());
  ASSERT_TRUE(cluster->write_blocks(volume, 5));
  ASSERT_TRUE(cluster->run_until([&] { return find_copy(*old_buddy) == nullptr; }));
  cluster->run_for(100ms);
  lose_all_power();
  cluster->roll_back_server(*old_primary, old_files);
  restore_backup(old_buddy);
  ASSERT_EQ(confirm_volume(true), "");
  ASSERT_NE(find_copy(*old_buddy), nullptr);
  old_buddy->start();
  EXPECT_TRUE(cluster->run_until([&] { return find_copy(*old_buddy) == nullptr; }, 1s));
  expect_convergence();
}

TEST_F(RestoreScenarioTest, UnverifiedCopyPermitsNoReleaseOfAnotherCopy) {
  start_with_backup();
  replace_buddy();
  cluster->run_for(2s);
  stop_clients();
  cluster->crash_server(*old_buddy);
  restore_backup(old_buddy);
  ASSERT_TRUE(is_confirmed());
  const ClusterState& state = cluster->get_state();
  Volume record = cluster->get_volume(volume);
  const Disk* spare = *std::ranges::find_if(
      state.disks_by_index, [&](const Disk* disk) { return !record.find_copy(disk->id); });
  ASSERT_NE(find_copy(*old_buddy), nullptr);
  record.copies.push_back({spare->id, find_copy(*old_buddy)->coverage});
  EXPECT_FALSE(IntactCopies(state, [](DiskId) { return false; }).is_releasable(record, spare->id));
}

// No member has stored a view of the backup's configuration.
TEST_F(RestoreScenarioTest, MemberThatBackupListsAsLostKeepsItsCopy) {
  start_cluster();
  const DiskId disk = cluster->get_volume(volume).primary;
  ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
  cluster->isolate_process(*old_buddy);
  ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy); }));
  lose_all_power();
  cluster->run_for(2s);
  remove_server(*old_primary);
  take_backup();
  restore_backup();
  ASSERT_TRUE(is_confirmed()) << confirm_volume(false);
  ASSERT_TRUE(cluster->get_volume(volume).is_complete(disk));
  EXPECT_EQ(cluster->get_fill_bytes(), 0U);
  ASSERT_TRUE(cluster->execute_request(make_budget_request(100 * kMiB)));
  expect_convergence();
}

TEST_F(RestoreScenarioTest, RemovedDiskThatReturnsSuppliesTheOldestData) {
  start_with_backup();
  replace_buddy();
  remove_server(*old_buddy);
  replace_buddy();
  lose_all_power();
  cluster->mark_disks_damaged(*old_primary);
  old_primary->destroy_host();
  restore_backup();
  remove_server(*old_primary);
  EXPECT_EQ(confirm_volume(true), "");
  expect_convergence();
}

TEST_F(RestoreScenarioTest, LostDiskThatIsPresentAtTheRestoreKeepsItsCopy) {
  start_with_backup();
  const DiskId disk = cluster->get_volume(volume).buddy;
  ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
  const auto return_disk = cluster->displace_disk(*old_buddy, {});
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  old_buddy->start();
  ASSERT_TRUE(cluster->run_until([&] { return cluster->get_state().disks.find(disk)->is_lost; }));
  cluster->run_for(2s);
  return_disk();
  stop_clients();
  restore_backup();
  EXPECT_TRUE(is_confirmed()) << confirm_volume(false);
  expect_convergence();
  EXPECT_LT(cluster->get_fill_bytes(), kPrefilledBytes / 2);
}

TEST_F(RestoreScenarioTest, VolumeKeepsItsNameWhenCopyWithoutViewReportsFirst) {
  start_with_backup();
  volume = cluster->create_volume();
  ASSERT_TRUE(cluster->write_blocks(volume, 0, 256));
  ASSERT_TRUE(cluster->execute_request(make_budget_request(64 * kKiB)));
  ASSERT_TRUE(set_mode(get_buddy(), proto::MODE_DRAINING));
  ASSERT_TRUE(cluster->run_until([&] {
    const auto& copies = cluster->get_volume(volume).copies;
    return copies.size() == 3 &&
           cluster->get_server(copies.back().disk).list_stores().at(0)->find_copy(volume);
  }));
  const ServerPair members = cluster->get_pair(volume);
  stop_clients();
  for (SimulatedServer* member : {&members.primary, &members.buddy}) member->get_host().pause();
  restore_backup(&members.primary);
  EXPECT_EQ(cluster->get_volume(volume).name, "recovered-2");
  for (SimulatedServer* member : {&members.primary, &members.buddy}) member->get_host().resume();
  cluster->run_for(10s);
  EXPECT_EQ(cluster->get_volume(volume).name, "volume-2");
  EXPECT_TRUE(is_confirmed());
}

TEST_F(RestoreScenarioTest, RecreatedVolumeKeepsItsNameAndSize) {
  start_with_backup();
  const VolumeId deleted = volume;
  stop_clients();
  ASSERT_TRUE(cluster->execute_request(make_delete_request("volume-1")));
  ASSERT_TRUE(cluster->execute_request(make_create_request("volume-1", kGiB)));
  ASSERT_TRUE(cluster->execute_request(make_resize_request("volume-1", 2 * kGiB)));
  volume = cluster->get_state().volume_ids.at("volume-1");
  get_client().start();
  ASSERT_TRUE(cluster->write_blocks(volume, kGiB / kBlockBytes));
  lose_all_power();
  restore_backup();
  EXPECT_EQ(cluster->get_volume(volume).name, "volume-1");
  EXPECT_EQ(cluster->get_volume(volume).size_bytes, 2 * kGiB);
  EXPECT_TRUE(cluster->get_volume(deleted).is_unconfirmed);
  ASSERT_TRUE(cluster->execute_request(make_delete_request("superseded-1")));
  expect_convergence();
}

TEST_F(RestoreScenarioTest, DiskThatBackupListsAsLostKeepsItsLaterCopies) {
  start_cluster(make_options(900, 2));
  cluster->crash_server(*old_buddy);
  cluster->run_for(2s);
  remove_server(*old_buddy);
  take_backup();
  old_buddy->start();
  expect_convergence();
  lose_all_power();
  restore_backup();
  EXPECT_TRUE(is_confirmed()) << confirm_volume(false);
  expect_convergence();
}

TEST_F(RestoreScenarioTest, ReturnedCloneOfADeletedSnapshotIsReportedAsUnavailable) {
  start_with_backup();
  ASSERT_TRUE(cluster->execute_request(*make_create_snapshot_request("volume-1@base", {})));
  ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
  for (const auto* member : {old_primary, old_buddy})
    ASSERT_TRUE(set_mode(*member, proto::MODE_MAINTENANCE));
  ASSERT_TRUE(cluster->execute_request(*make_clone_request("volume-1@base", "clone")));
  cluster->run_for(2s);
  const ServerPair clone = cluster->get_pair(cluster->get_state().volume_ids.at("clone"));
  for (SimulatedServer* server : {&clone.primary, &clone.buddy}) cluster->crash_server(*server);
  ASSERT_TRUE(cluster->execute_request(make_delete_request("clone")));
  ASSERT_TRUE(cluster->execute_request(*make_delete_snapshot_request("volume-1@base")));
  cluster->run_for(2s);
  stop_clients();
  restore_backup();
  cluster->run_for(kReportDelay);
  proto::AdminRequest request;
  request.mutable_show_volume()->set_name("clone");
  const proto::VolumeDescription shown = cluster->execute_request(request).value().volume();
  EXPECT_EQ(shown.state(), proto::VOLUME_UNAVAILABLE);
  EXPECT_THAT(shown.reason(), HasSubstr("snapshot has been deleted"));
}

TEST_F(RestoreScenarioTest, RecoveredVolumeStaysDeleted) {
  start_with_backup();
  volume = cluster->create_volume();
  ASSERT_TRUE(cluster->write_blocks(volume, 0));
  SimulatedServer& absent = get_buddy();
  lose_all_power();
  restore_backup(&absent);
  EXPECT_FALSE(cluster->execute_request(make_delete_request("volume-2")));
  start_last_server(absent);
  cluster->crash_server(absent);
  ASSERT_TRUE(cluster->execute_request(make_delete_request("volume-2")));
  absent.start();
  cluster->run_for(10s);
  EXPECT_EQ(cluster->get_state().volumes.find(volume), nullptr);
  EXPECT_FALSE(absent.list_stores().at(0)->find_copy(volume)->exists);
}

TEST_F(RestoreScenarioTest, SecondRestoreOfOneBackupReusesNoTermOrVolumeIdentifier) {
  start_with_backup();
  std::set<VolumeId> volumes;
  for (int round = 0; round < 2; ++round) {
    // The servers keep running, so they ignore the low term of a controller in restore mode.
    stop_clients();
    const uint64_t previous_term = cluster->get_state().term;
    restore_backup();
    EXPECT_GT(cluster->get_state().term, previous_term);
    get_client().start();
    volume = cluster->create_volume();
    EXPECT_TRUE(volumes.insert(volume).second);
    ASSERT_TRUE(cluster->write_blocks(volume, 0));
  }
  EXPECT_EQ(cluster->get_state().volumes.size(), 3U);
  expect_convergence();
}

// The first restore has used terms that the second one would otherwise use again.
class RepeatedRestoreTest : public RestoreScenarioTest {
 protected:
  // Restores the backup, and afterwards gives both members their earlier disks.
  void restore_and_roll_back(const std::function<void()>& after_restore) {
    start_with_backup(make_options(900, 2));
    lose_all_power();
    const auto primary_files = old_primary->get_host().get_disk().take_snapshot();
    const auto buddy_files = old_buddy->get_host().get_disk().take_snapshot();
    restore_backup();
    for (int count = 0; count < 3; ++count) {
      SimulatedController& leader = *cluster->find_leader();
      leader.kill();
      leader.start();
      cluster->run_for(3s);
    }
    after_restore();
    for (SimulatedController& controller : cluster->get_controllers()) controller.lose_power();
    cluster->roll_back_server(*old_primary, primary_files);
    cluster->roll_back_server(*old_buddy, buddy_files);
  }
};

TEST_F(RepeatedRestoreTest, RestoreContinuesAboveATermThatOnlyAClientHasSeen) {
  uint64_t first_term = 0;
  restore_and_roll_back([&] {
    get_client().start();
    cluster->run_for(2s);
    first_term = cluster->get_state().term;
  });
  restore_backup();
  EXPECT_GT(cluster->get_state().restored_term, first_term);
  EXPECT_TRUE(cluster->read_written_blocks(volume));
}

TEST_F(RestoreScenarioTest, SecondRestoreQuarantinesAStoreFromBeforeTheFirst) {
  start_with_backup();
  const auto old_files = old_buddy->get_host().get_disk().take_snapshot();
  const DiskId old_disk = cluster->get_volume(volume).buddy;
  lose_all_power();
  restore_backup();
  expect_convergence();
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  lose_all_power();
  cluster->roll_back_server(*old_buddy, old_files);
  restore_backup();
  EXPECT_TRUE(cluster->get_state().disks.find(old_disk)->is_lost);
  EXPECT_TRUE(is_confirmed()) << confirm_volume(false);
  expect_convergence();
}

TEST_F(RepeatedRestoreTest, OmittedServerOfAnEarlierRestoreStopsNoController) {
  SimulatedServer* added = nullptr;
  restore_and_roll_back([&] {
    added = &cluster->add_server();
    cluster->run_for(2s);
    cluster->crash_server(*added);
  });
  restore_backup(added);
  ASSERT_EQ(confirm_restore(), "");
  const uint64_t term = cluster->get_state().term;
  added->start();
  cluster->run_for(kReportDelay);
  ASSERT_NE(cluster->find_leader(), nullptr);
  EXPECT_EQ(cluster->get_state().term, term);
  EXPECT_THAT(get_finding("server_refused"), HasSubstr("another restore"));
  get_client().start();
  EXPECT_TRUE(cluster->read_written_blocks(volume));

  cluster->wipe_server(*added);
  expect_convergence();
}

// Servers fail and return under load, and then lose power one after another, or keep running.
TEST_F(RestoreScenarioTest, RecoversEveryVolumeAfterRandomFaults) {
  const char* seed_count = std::getenv("BUDDY_RESTORE_SEED_COUNT");
  for (uint64_t seed = 1; seed <= (seed_count != nullptr ? std::stoull(seed_count) : 20); ++seed) {
    SCOPED_TRACE(seed);
    ClusterOptions options = make_options(kShortWaitSeconds, 6);
    options.seed = seed;
    options.settings.set_server_bytes_per_second(seed % 2 == 0 ? kSlowBudget : 100 * kMiB);
    start_with_backup(options);
    cluster->set_sample_probabilities(0.01, 0.2);
    cluster->create_volume();
    cluster->create_volume();
    Random& random = cluster->get_world().get_random();
    Workload workload(*cluster);
    workload.start();
    for (uint64_t count = random.generate_below(8); count > 0; --count) {
      SimulatedServer& server = random.select_element(cluster->get_servers());
      random.generate_bool(0.5) ? cluster->crash_server(server) : cluster->isolate_process(server);
      cluster->run_for(1ms * random.generate_below(8000));
      if (random.generate_bool(0.3)) continue;
      get_network().heal_partitions();
      server.start();
    }
    for (SimulatedServer& server : cluster->get_servers()) {
      cluster->run_for(1ms * random.generate_below(700));
      if (seed % 4 != 0 || random.generate_bool(0.5)) cluster->crash_server(server);
    }
    cluster->run_for(1ms * random.generate_below(1000));
    workload.stop();
    stop_clients();
    restore_backup();
    ASSERT_EQ(cluster->get_state().volumes.size(), 3U);
    for (const auto& [name, id] : std::map(cluster->get_state().volume_ids)) {
      volume = id;
      EXPECT_TRUE(is_confirmed()) << confirm_volume(false);
    }
    expect_convergence();
  }
}

}  // namespace
}  // namespace buddy
