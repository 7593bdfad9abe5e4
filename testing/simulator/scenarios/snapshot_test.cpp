// Snapshots on the paths that random schedules seldom take. LineageWorkload covers the rest.

#include "admin/snapshot_requests.h"
#include "control/lineage/lineage_queries.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class SnapshotScenarioTest : public ScenarioTest {
 protected:
  std::string get_path() { return cluster->get_volume(volume).name + "@first"; }

  [[nodiscard]] bool execute_request(const Result<proto::AdminRequest>& request) {
    return cluster->execute_request(request.value()).has_value();
  }

  // Reserves the volume for a rollback or a deletion, and returns the request to send.
  proto::AdminRequest prepare_request(const proto::AdminRequest& request) {
    const auto reserved = std::make_shared<std::optional<Result<proto::AdminRequest>>>();
    reserve_volume(cluster->get_control_client(), request,
                   [reserved](auto result) { *reserved = std::move(result); });
    EXPECT_TRUE(cluster->run_until([&] { return reserved->has_value(); }));
    return reserved->value_or(request).value();
  }

  // Block 0 of the snapshot at `index`, from the store of `server`.
  Buffer read_snapshot(const SimulatedServer& server, int index = 0) {
    const Sequence snapshot = cluster->get_volume(volume).get_lineage().snapshots(index).sequence();
    const auto data = std::make_shared<Buffer>();
    server.list_stores().front()->read_blocks(
        volume, 0, 1, [data](ReadResult result) { *data = std::move(result.data); }, snapshot);
    EXPECT_TRUE(cluster->run_until([&] { return !data->empty(); }));
    return *data;
  }

  // Attaches `volume` from a new host, outside the history, which knows no clone or rollback.
  AttachedVolume& attach_new_client(bool is_forced) {
    SimulatedHost& host = cluster->get_world().add_host(fmt::format("user-{}", clients_.size()));
    clients_.push_back(create_client(host, cluster->get_client_options()));
    clients_.back()->attach_volume(
        cluster->get_volume(volume).name, is_forced,
        [this](const auto& handle) { handles_.push_back(handle.value()); });
    EXPECT_TRUE(cluster->run_until([&] { return handles_.size() == clients_.size(); }));
    return *handles_.at(clients_.size() - 1);
  }

  Buffer read_block(AttachedVolume& handle, uint64_t block) {
    const auto data = std::make_shared<Buffer>();
    handle.read(block * kBlockBytes, kBlockBytes,
                [data](const Result<Buffer>& result) { *data = result.value(); });
    EXPECT_TRUE(cluster->run_until([&] { return !data->empty(); }));
    return *data;
  }

  void expect_snapshot_content() {
    EXPECT_TRUE(std::ranges::equal(read_block(attach_new_client(/*is_forced=*/true), 0).span(),
                                   expected_.span()));
  }

  // Takes the snapshot, and then changes block 0.
  void overwrite_snapshot() {
    start_cluster(make_options(kShortWaitSeconds));
    ASSERT_TRUE(execute_request(make_create_snapshot_request(get_path(), {})));
    expected_ = read_snapshot(*old_primary);
    ASSERT_TRUE(cluster->write_blocks(volume, 0));
  }

  void take_backup() {
    proto::AdminRequest request;
    request.mutable_read_backup();
    *restore_request_.mutable_restore_backup() = cluster->execute_request(request)->backup_chunk();
  }

  // Every server loses power, and `old_server` returns with `old_disk`.
  void restore_backup(SimulatedServer& old_server, const SimulatedDisk::Snapshot& old_disk) {
    for (SimulatedClient& client : cluster->get_clients()) client.lose_power();
    for (SimulatedServer& server : cluster->get_servers()) cluster->crash_server(server);
    cluster->roll_back_server(old_server, old_disk);
    begin_restore();
    ASSERT_EQ(confirm_restore(), "");
  }

  // Starts every server except `absent`.
  void begin_restore(const SimulatedServer* absent = nullptr) {
    cluster->wipe_control_plane();
    get_network().heal_partitions();
    for (SimulatedServer& server : cluster->get_servers()) {
      if (&server != absent) server.start();
    }
    cluster->run_for(2s);
    ASSERT_TRUE(execute_request(restore_request_));
    cluster->run_for(8s);
  }

  const CopyState& get_copy(const SimulatedServer& server) {
    return *server.list_stores().front()->find_copy(volume);
  }

  Buffer expected_;  // Block 0 of the snapshot.

 private:
  proto::AdminRequest restore_request_;
  std::vector<std::unique_ptr<Client>> clients_;
  std::vector<std::shared_ptr<AttachedVolume>> handles_;
};

TEST_F(SnapshotScenarioTest, PreCopyForADrainKeepsOldVersions) {
  start_cluster();
  ASSERT_TRUE(execute_request(make_create_snapshot_request(get_path(), {})));
  const Buffer expected = read_snapshot(*old_primary);
  ASSERT_TRUE(cluster->write_blocks(volume, 0));
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_DRAINING));
  ASSERT_TRUE(cluster->run_until([&] { return find_copy(*old_buddy) == nullptr; }));
  ASSERT_TRUE(wait_until_synchronized());
  EXPECT_TRUE(std::ranges::equal(read_snapshot(get_buddy()).span(), expected.span()));
}

// Without the list, the new member would not know which block versions a snapshot keeps.
TEST_F(SnapshotScenarioTest, NewMemberListsTheSnapshotsBeforeItsFill) {
  overwrite_snapshot();
  ASSERT_TRUE(execute_request(make_budget_request(0)));
  const CopyState& copy = get_copy(replace_buddy());
  ASSERT_EQ(copy.fill_fence, Epoch{});
  const Sequence snapshot = cluster->get_volume(volume).get_lineage().snapshots(0).sequence();
  EXPECT_EQ(copy.snapshots, std::vector{snapshot});
}

// The deletion removes every trace of the rollback from the control log.
TEST_F(SnapshotScenarioTest, DiskFromBeforeARollbackWaitsForItsPartner) {
  start_cluster();
  ASSERT_TRUE(execute_request(make_create_snapshot_request(get_path(), {})));
  get_client().detach_volume(volume);
  cluster->run_for(2s);
  isolate_from_controllers(*old_buddy);
  const SimulatedDisk::Snapshot old_disk = old_buddy->get_host().get_disk().take_snapshot();
  ASSERT_TRUE(execute_request(prepare_request(*make_rollback_request(get_path()))));
  ASSERT_TRUE(execute_request(make_delete_snapshot_request(get_path())));
  const Epoch epoch = get_epoch();
  cluster->crash_server(*old_primary);
  cluster->roll_back_server(*old_buddy, old_disk);
  get_network().heal_partitions();
  old_buddy->start();
  cluster->run_for(20s);
  EXPECT_EQ(get_epoch(), epoch);
  expect_convergence();
}

// The deletion reaches only the retained copy, which is absent at the volume's confirmation.
class RestoredSnapshotTest : public SnapshotScenarioTest {
 protected:
  void SetUp() override {
    start_cluster();
    ASSERT_TRUE(execute_request(make_create_snapshot_request(get_path(), {})));
    expected_ = read_snapshot(*old_primary);
    ASSERT_TRUE(cluster->write_blocks(volume, 0));
    SimulatedServer& new_buddy = replace_buddy();
    // Once the holder answers, it queues the report whose answer is the view without the snapshot.
    get_network().unblock_link(get_client().get_host(), old_buddy->get_host());
    get_network().unblock_link(old_buddy->get_host(), get_client().get_host());
    cluster->run_for(2s);
    take_backup();
    get_network().heal_partitions();
    for (const SimulatedServer* member : {old_primary, &new_buddy})
      isolate_from_controllers(*member);
    ASSERT_TRUE(execute_request(make_delete_snapshot_request(get_path())));
    ASSERT_TRUE(cluster->run_until([&] { return get_copy(*old_buddy).snapshots.empty(); }));
    cluster->run_for(1min);
    cluster->crash_server(*old_buddy);
    begin_restore(old_buddy);
    ASSERT_FALSE(cluster->get_volume(volume).is_unconfirmed);
    ASSERT_EQ(cluster->get_volume(volume).get_lineage().snapshots_size(), 1);
  }
};

TEST_F(RestoredSnapshotTest, IsDeletedAgainWhenTheCopyReturns) {
  old_buddy->start();
  cluster->run_for(8s);
  EXPECT_EQ(cluster->get_volume(volume).get_lineage().snapshots_size(), 0);
  EXPECT_NE(find_copy(*old_buddy), nullptr);
  ASSERT_EQ(confirm_restore(), "");
  expect_convergence();
}

TEST_F(RestoredSnapshotTest, IsKeptForANewCloneAndNotReadFromTheCopy) {
  ASSERT_TRUE(execute_request(make_budget_request(0)));
  cluster->mark_disks_damaged(*old_buddy);
  cluster->record_forgotten_copies(cluster->get_volume(volume));
  proto::AdminRequest removal = make_mode_request(old_buddy->get_name(), proto::MODE_REMOVED);
  removal.mutable_set_server_mode()->set_is_forced(true);
  ASSERT_TRUE(execute_request(removal));
  ASSERT_EQ(confirm_restore(), "");
  ASSERT_TRUE(execute_request(make_clone_request(get_path(), "clone")));
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_ACTIVE));
  old_buddy->start();
  cluster->run_for(8s);
  EXPECT_EQ(find_copy(*old_buddy), nullptr);
  ASSERT_TRUE(execute_request(make_budget_request(100 * kMiB)));
  ASSERT_TRUE(wait_until_synchronized());
  for (const SimulatedServer* member : {&get_primary(), &get_buddy()})
    EXPECT_TRUE(std::ranges::equal(read_snapshot(*member).span(), expected_.span()));
}

TEST_F(SnapshotScenarioTest, RecoveredSnapshotHasAnIdentifier) {
  start_cluster();
  take_backup();
  cluster->get_administrator().submit_request(*make_create_snapshot_request(get_path(), {}));
  cluster->add_state_observer([this, is_cut = false]() mutable {
    if (std::exchange(is_cut, true)) return;
    for (const SimulatedController& controller : cluster->get_controllers())
      get_network().block_link(old_primary->get_host(), controller.get_host());
  });
  ASSERT_TRUE(cluster->run_until([&] { return !get_copy(*old_primary).snapshots.empty(); }));
  begin_restore();
  const proto::Lineage& lineage = cluster->get_volume(volume).get_lineage();
  ASSERT_EQ(lineage.snapshots_size(), 1);
  EXPECT_TRUE(lineage.snapshots(0).name().starts_with("recovered-"));
  EXPECT_NE(lineage.snapshots(0).request_id(), 0U);
}

// The writes do not need the parent, and their success must not hide the stalled read.
TEST_F(SnapshotScenarioTest, CloneMovesToTheMemberThatReachesItsParent) {
  start_cluster(make_options(900, /*server_count=*/6));
  ASSERT_TRUE(execute_request(make_create_snapshot_request(get_path(), {})));
  ASSERT_TRUE(execute_request(make_budget_request(0)));
  ASSERT_TRUE(execute_request(make_clone_request(get_path(), "clone")));
  volume = cluster->get_state().volume_ids.at("clone");
  AttachedVolume& clone = attach_new_client(/*is_forced=*/false);
  cluster->run_for(5s);
  ASSERT_FALSE(is_member(*old_primary) || is_member(*old_buddy));
  partition_processes(get_primary(), *old_primary);
  partition_processes(get_primary(), *old_buddy);
  const auto is_read = std::make_shared<bool>(false);
  clone.read(0, kBlockBytes,
             [is_read](const Result<Buffer>& data) { *is_read = data.has_value(); });
  for (Duration time{}; time < StallChecker::kStallBound; time += 100ms) {
    clone.write_zeroes(kBlockBytes, kBlockBytes, [](const Result<>&) {});
    cluster->run_for(100ms);
  }
  EXPECT_TRUE(*is_read);
}

// The snapshot is damaged on both members, and intact on the absent `old_buddy`.
class WaitingRollbackTest : public SnapshotScenarioTest {
 protected:
  void SetUp() override {
    overwrite_snapshot();
    replace_buddy();
    cluster->add_bad_sectors(*old_primary, 10'000);
    ASSERT_TRUE(cluster->run_until([&] { return find_copy(get_buddy())->coverage.is_complete(); }));
  }

  void start_rollback() {
    if (get_client().find_usable_attachment(volume) != nullptr) get_client().detach_volume(volume);
    cluster->run_for(30s);
    cluster->get_administrator().submit_request(prepare_request(*make_rollback_request(get_path())),
                                                [this](const auto& reply) { reply_ = reply; });
    cluster->run_for(10s);
  }

  void expect_rollback_after_return() {
    start_rollback();
    ASSERT_FALSE(reply_);
    get_network().heal_partitions();
    old_buddy->start();
    ASSERT_TRUE(cluster->run_until([&] { return reply_ && reply_->has_value(); }));
    expect_snapshot_content();
  }

  std::optional<Result<proto::AdminReply>> reply_;
};

TEST_F(WaitingRollbackTest, FinishesWhenTheIntactCopyReturns) {
  expect_rollback_after_return();
}

TEST_F(WaitingRollbackTest, CloneWaitsForTheIntactCopyOfItsParent) {
  ASSERT_TRUE(execute_request(make_clone_request(get_path(), "clone")));
  volume = cluster->get_state().volume_ids.at("clone");
  ASSERT_TRUE(execute_request(make_create_snapshot_request(get_path(), {})));
  AttachedVolume& clone = attach_new_client(/*is_forced=*/false);
  clone.write_zeroes(0, kBlockBytes, [](const Result<>& result) { EXPECT_TRUE(result); });
  cluster->run_for(1s);
  clone.detach([](const Result<>&) {});
  expect_rollback_after_return();
}

// The views name no such copy as a source of repairs.
TEST_F(WaitingRollbackTest, WaitsForACopyThatIsUnverifiedAfterAVouch) {
  overwrite_snapshot();
  cluster->run_for(3s);
  cluster->crash_server(*old_buddy);
  cluster->crash_server(*old_primary);
  old_primary->start();
  cluster->run_for(10s);
  cluster->add_bad_sectors(*old_primary, 10'000);
  ASSERT_TRUE(vouch_for_disks(list_waiting_disks()));
  ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy); }));
  expect_rollback_after_return();
}

TEST_F(WaitingRollbackTest, FailsWithoutAChangeWhenTheIntactCopyIsRemoved) {
  // The snapshot has zeros here, which no damage keeps from a rollback.
  ASSERT_TRUE(cluster->write_blocks(volume, kPrefilledBlocks));
  start_rollback();
  for (uint64_t block = 0; block < kPrefilledBlocks; ++block) {
    cluster->get_observations().destroyed_blocks.emplace(volume, block);
  }
  proto::AdminRequest request = make_mode_request(old_buddy->get_name(), proto::MODE_REMOVED);
  request.mutable_set_server_mode()->set_is_forced(true);
  ASSERT_TRUE(execute_request(request));
  EXPECT_TRUE(cluster->run_until(
      [&] { return reply_ && !reply_->has_value() && is_damage(reply_->error().code); }));
  const Buffer block = read_block(attach_new_client(/*is_forced=*/true), kPrefilledBlocks);
  EXPECT_NE(std::ranges::count(block.span(), std::byte{}), kBlockBytes);
}

// Each new primary would start the rollback again.
TEST_F(WaitingRollbackTest, RefusedStandbyCausesNoHandover) {
  ASSERT_TRUE(cluster->change_attachments(volume, make_permit(60s)));
  cluster->run_for(1s);
  AttachedVolume& standby = attach_new_client(/*is_forced=*/false);
  SimulatedHost& host = cluster->get_world().get_hosts().back();
  host.pause();
  start_rollback();
  const Epoch epoch = get_epoch();
  host.resume();
  standby.write_zeroes(0, kBlockBytes, [](const Result<>& result) { EXPECT_FALSE(result); });
  cluster->run_for(10s);
  EXPECT_FALSE(reply_);
  EXPECT_EQ(get_epoch(), epoch);
}

class ReservationTest : public SnapshotScenarioTest {
 protected:
  void SetUp() override {
    overwrite_snapshot();
    get_client().detach_volume(volume);
    cluster->run_for(5s);
  }

  void submit_rollback(const proto::AdminRequest& request) {
    cluster->get_administrator().submit_request(request,
                                                [this](const auto& reply) { reply_ = reply; });
  }

  void expect_refusal(const proto::AdminRequest& request) {
    const auto reply = cluster->execute_request(request);
    EXPECT_TRUE(!reply && reply.error().code == ErrorCode::kFenced);
  }

  const AttachmentState& get_attachment() {
    return get_primary().list_stores().front()->find_copy(volume)->attachment;
  }

  std::optional<Result<proto::AdminReply>> reply_;
};

TEST_F(ReservationTest, AttachWaitsForARollbackThatThePrimaryHasNotReceived) {
  isolate_from_controllers(*old_primary);
  submit_rollback(prepare_request(*make_rollback_request(get_path())));
  cluster->get_world().schedule(kReservationTimeout + 2s,
                                [this] { get_network().heal_partitions(); });
  cluster->run_for(kReservationTimeout);
  ASSERT_TRUE(cluster->get_volume(volume).get_lineage().has_rollback());
  expect_snapshot_content();
  EXPECT_TRUE(cluster->run_until([&] { return reply_ && reply_->has_value(); }));
}

class InterruptedRollbackTest : public ReservationTest {
 protected:
  // Both members lose power while their logs name the rollback.
  void interrupt_rollback() {
    take_backup();
    submit_rollback(prepare_request(*make_rollback_request(get_path())));
    ASSERT_TRUE(
        cluster->run_until([&] { return get_copy(*old_buddy).attachment.rollback_snapshot != 0; }));
    for (SimulatedServer* server : {old_primary, old_buddy}) cluster->crash_server(*server);
    cluster->add_state_observer([this] {
      const Volume* record = cluster->get_state().volumes.find(volume);
      if (!has_rollback_ && cluster->get_state().restored_term != 0 && !record->is_unconfirmed)
        has_rollback_ = record->get_lineage().has_rollback();
    });
  }

  void expect_rollback_to_finish() {
    EXPECT_EQ(has_rollback_, true);
    ASSERT_TRUE(cluster->run_until(
        [&] { return !cluster->get_volume(volume).get_lineage().has_rollback(); }));
    expect_snapshot_content();
  }

  std::optional<bool> has_rollback_;  // At the volume's confirmation.
};

TEST_F(InterruptedRollbackTest, RestoreRecordsTheRollback) {
  interrupt_rollback();
  begin_restore();
  ASSERT_EQ(confirm_restore(), "");
  expect_rollback_to_finish();
}

TEST_F(InterruptedRollbackTest, RestoreRecordsARollbackThatNoViewNames) {
  isolate_from_controllers(*old_buddy);
  interrupt_rollback();
  cluster->mark_disks_damaged(*old_primary);
  begin_restore(old_primary);
  proto::AdminRequest request = make_mode_request(old_primary->get_name(), proto::MODE_REMOVED);
  request.mutable_set_server_mode()->set_is_forced(true);
  ASSERT_TRUE(execute_request(request));
  request.mutable_confirm_volume()->set_name(cluster->get_volume(volume).name);
  request.mutable_confirm_volume()->set_is_forced(true);
  ASSERT_TRUE(execute_request(request));
  confirm_names();
  expect_rollback_to_finish();
}

TEST_F(ReservationTest, DelayedRollbackIsRefusedAfterALaterOne) {
  const proto::AdminRequest delayed = prepare_request(*make_rollback_request(get_path()));
  ASSERT_TRUE(execute_request(prepare_request(*make_rollback_request(get_path()))));
  expect_refusal(delayed);
}

TEST_F(ReservationTest, ReservationOutlastsBothProcessesAndEndsOnlyByTheController) {
  ASSERT_TRUE(execute_request(make_delete_snapshot_request(get_path())));
  const proto::AdminRequest delayed =
      prepare_request(make_delete_request(cluster->get_volume(volume).name));
  const Epoch epoch = get_epoch();
  for (SimulatedServer* server : {old_primary, old_buddy}) cluster->crash_server(*server);
  for (SimulatedServer* server : {old_primary, old_buddy}) server->start();
  ASSERT_TRUE(cluster->run_until([&] { return get_epoch() != epoch; }));
  cluster->run_for(1s);
  for (SimulatedServer* server : {&get_primary(), &get_buddy()}) isolate_from_controllers(*server);
  cluster->run_for(2 * kReservationTimeout);
  EXPECT_EQ(get_attachment().reservation, delayed.delete_volume().reservation().number());
  get_network().heal_partitions();
  EXPECT_TRUE(cluster->write_blocks(volume, 1));
  expect_refusal(delayed);
}

TEST_F(ReservationTest, RefusedRequestEndsItsReservationAtOnce) {
  EXPECT_FALSE(execute_request(prepare_request(*make_rollback_request(get_path() + "-absent"))));
  EXPECT_LT(measure_write(1), 1s);
}

TEST_F(ReservationTest, NextPrimaryReportsAFinishedRollbackDespiteAReader) {
  // The durability checker's history has no rollback, so it would expect the discarded write.
  cluster->set_sample_probabilities(0, 0);
  const proto::AdminRequest request = prepare_request(*make_rollback_request(get_path()));
  submit_rollback(request);
  ASSERT_TRUE(cluster->run_until([&] { return get_attachment().rollback_snapshot != 0; }));
  isolate_from_controllers(*old_primary);
  cluster->run_for(1s);
  ASSERT_FALSE(reply_);
  std::shared_ptr<AttachedVolume> reader;
  cluster->get_control_client().open_volume(cluster->get_volume(volume).name, [&](auto handle) {
    reader = handle.value()->create_view({.rollback_count = 1});
  });
  ASSERT_TRUE(cluster->run_until([&] { return reader != nullptr; }));
  EXPECT_TRUE(std::ranges::equal(read_block(*reader, 0).span(), expected_.span()));
  cluster->crash_server(*old_primary);
  read_block(*reader, 0);
  EXPECT_TRUE(cluster->run_until([&] { return reply_ && reply_->has_value(); }));
}

// The buddy gets no view, and `old_disk_` is the primary's disk from before any snapshot.
class SnapshotRestoreTest : public SnapshotScenarioTest {
 protected:
  void SetUp() override {
    start_cluster();
    take_backup();
    cluster->run_for(2s);
    old_disk_ = old_primary->get_host().get_disk().take_snapshot();
    isolate_from_controllers(*old_buddy);
  }

  SimulatedDisk::Snapshot old_disk_;
};

TEST_F(SnapshotRestoreTest, AcknowledgedSnapshotKeepsItsName) {
  set_disk_conditions(*old_buddy, {.minimum_latency = 40ms, .maximum_latency = 40ms});
  cluster->get_world().schedule(5s, [this] { get_network().heal_partitions(); });
  ASSERT_TRUE(execute_request(make_create_snapshot_request(get_path(), {})));
  ASSERT_TRUE(is_member(*old_buddy));
  restore_backup(*old_primary, old_disk_);
  EXPECT_TRUE(resolve_snapshot(cluster->get_state(), get_path()));
}

TEST_F(SnapshotRestoreTest, NameThatOnlyThePrimaryForwardedSurvivesItsOldDisk) {
  set_disk_conditions(*old_buddy, {.minimum_latency = 40ms, .maximum_latency = 40ms});
  ASSERT_TRUE(execute_request(make_create_snapshot_request(get_path(), {})));
  ASSERT_TRUE(is_member(*old_buddy));
  restore_backup(*old_primary, old_disk_);
  EXPECT_TRUE(resolve_snapshot(cluster->get_state(), get_path()));
}

// The restore begins before the primary forwards the names.
TEST_F(SnapshotRestoreTest, SnapshotsWithoutNameKeepTheirBlocks) {
  std::vector<Buffer> expected;
  for (int index = 0; index < 2; ++index) {
    cluster->get_administrator().submit_request(
        *make_create_snapshot_request(get_path() + std::to_string(index), {}));
    cluster->run_for(200ms);
    ASSERT_TRUE(cluster->get_volume(volume).get_lineage().snapshots(index).is_unreplicated());
    expected.push_back(read_snapshot(*old_primary, index));
    ASSERT_TRUE(cluster->write_blocks(volume, 0));
  }
  restore_backup(*old_primary, old_disk_);
  ASSERT_TRUE(cluster->run_until(
      [&] { return cluster->get_volume(volume).get_lineage().snapshots_size() == 2; }));
  ASSERT_TRUE(wait_until_synchronized());
  for (int index = 0; index < 2; ++index) {
    for (const SimulatedServer* member : {&get_primary(), &get_buddy()}) {
      EXPECT_TRUE(std::ranges::equal(read_snapshot(*member, index).span(), expected[index].span()));
    }
  }
}

// `volume` is a clone that has copied its parent, and `old_disk_` a member's disk from before that.
class OldCloneDiskTest : public SnapshotScenarioTest {
 protected:
  // Returns when only the control log knows that the copy has finished.
  void copy_parent(bool is_primary_old) {
    start_cluster();
    take_backup();
    const std::string path = parent_path_ = get_path();
    ASSERT_TRUE(execute_request(make_create_snapshot_request(path, {})));
    expected_ = read_snapshot(*old_primary);
    ASSERT_TRUE(execute_request(make_budget_request(0)));
    ASSERT_TRUE(execute_request(make_clone_request(path, "clone")));
    volume = cluster->get_state().volume_ids.at("clone");
    cluster->run_for(5s);
    old_member_ = is_primary_old ? &get_primary() : &get_buddy();
    partner_ = is_primary_old ? &get_buddy() : &get_primary();
    old_disk_ = old_member_->get_host().get_disk().take_snapshot();
    const Epoch epoch = get_epoch();
    ASSERT_TRUE(execute_request(make_budget_request(100 * kMiB)));
    ASSERT_TRUE(cluster->run_until(
        [&] { return !cluster->get_volume(volume).get_lineage().has_parent(); }));
    ASSERT_EQ(get_epoch(), epoch);
  }

  void create_independent_clone(bool is_primary_old) {
    ASSERT_NO_FATAL_FAILURE(copy_parent(is_primary_old));
    const Epoch epoch = get_epoch();
    cluster->run_for(1s);
    ASSERT_TRUE(execute_request(make_delete_snapshot_request(parent_path_)));
    ASSERT_EQ(get_epoch(), epoch);
    for (SimulatedClient& client : cluster->get_clients()) client.lose_power();
  }

  // Like the old disk, but without the lower store position that a heartbeat reveals.
  void remove_parent_blocks_flag() {
    Store& store = *old_member_->list_stores().front();
    store.write_extents(volume, store.find_copy(volume)->fill_fence, {}, {});
    cluster->mark_disks_damaged(*old_member_);
  }

  [[nodiscard]] bool wait_until_lost(DiskId disk) {
    return cluster->run_until([&] { return cluster->get_state().disks.find(disk)->is_lost; });
  }

  void expect_refill_after_restore(bool is_primary_old) {
    ASSERT_NO_FATAL_FAILURE(create_independent_clone(is_primary_old));
    const DiskId disk = old_member_->list_stores().front()->get_disk_id();
    restore_backup(*old_member_, old_disk_);
    expect_snapshot_content();
    ASSERT_TRUE(wait_until_synchronized());
    EXPECT_TRUE(cluster->get_volume(volume).is_member(disk));
    cluster->crash_server(*partner_);
    expect_snapshot_content();
  }

  std::string parent_path_;
  SimulatedServer* old_member_ = nullptr;
  SimulatedServer* partner_ = nullptr;
  SimulatedDisk::Snapshot old_disk_;
};

TEST_F(OldCloneDiskTest, RestoreRefillsThePrimary) {
  expect_refill_after_restore(/*is_primary_old=*/true);
}

TEST_F(OldCloneDiskTest, RestoreRefillsTheBuddy) {
  expect_refill_after_restore(/*is_primary_old=*/false);
}

// The restored clone reads its never-written blocks from the parent again.
TEST_F(OldCloneDiskTest, ParentIsKeptUntilBothMembersHaveStoredTheIndependence) {
  ASSERT_NO_FATAL_FAILURE(copy_parent(/*is_primary_old=*/true));
  isolate_from_controllers(*partner_);
  cluster->run_for(1s);
  EXPECT_FALSE(execute_request(make_delete_snapshot_request(parent_path_)));
  cluster->run_for(1s);
  restore_backup(*old_member_, old_disk_);
  ASSERT_TRUE(cluster->run_until([&] { return cluster->get_state().clones.empty(); }));
  EXPECT_TRUE(execute_request(make_delete_snapshot_request(parent_path_)));
  expect_snapshot_content();
}

TEST_F(OldCloneDiskTest, MemberRejectsAViewThatCountsItAsComplete) {
  ASSERT_NO_FATAL_FAILURE(create_independent_clone(/*is_primary_old=*/true));
  const DiskId disk = cluster->get_volume(volume).primary;
  remove_parent_blocks_flag();
  ASSERT_TRUE(execute_request(make_resize_request("clone", 2 * kGiB)));
  EXPECT_TRUE(wait_until_lost(disk));
  expect_snapshot_content();
}

TEST_F(OldCloneDiskTest, MemberIsNoSourceForAnotherClone) {
  ASSERT_NO_FATAL_FAILURE(create_independent_clone(/*is_primary_old=*/true));
  ASSERT_TRUE(execute_request(make_create_snapshot_request(get_path(), {})));
  cluster->run_for(5s);
  const DiskId disk = cluster->get_volume(volume).primary;
  remove_parent_blocks_flag();
  // The clones of one parent alternate between its members.
  for (const char* name : {"first", "second"}) {
    ASSERT_TRUE(execute_request(make_clone_request(get_path(), name)));
  }
  EXPECT_TRUE(wait_until_lost(disk));
}

}  // namespace
}  // namespace buddy
