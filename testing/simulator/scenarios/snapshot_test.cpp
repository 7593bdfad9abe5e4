// Snapshots on the paths that random schedules seldom take. LineageWorkload covers the rest.

#include "admin/snapshot_requests.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class SnapshotScenarioTest : public ScenarioTest {
 protected:
  std::string get_path() { return cluster->get_volume(volume).name + "@first"; }

  [[nodiscard]] bool execute_request(const Result<proto::AdminRequest>& request) {
    return cluster->execute_request(request.value()).has_value();
  }

  // Block 0 of the snapshot, from the store of `server`.
  Buffer read_snapshot(const SimulatedServer& server) {
    const Sequence snapshot = cluster->get_volume(volume).get_lineage().snapshots(0).sequence();
    const auto data = std::make_shared<Buffer>();
    server.list_stores().front()->read_blocks(
        volume, 0, 1, [data](ReadResult result) { *data = std::move(result.data); }, snapshot);
    EXPECT_TRUE(cluster->run_until([&] { return !data->empty(); }));
    return *data;
  }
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

// The deletion removes every trace of the rollback from the control log.
TEST_F(SnapshotScenarioTest, DiskFromBeforeARollbackWaitsForItsPartner) {
  start_cluster();
  ASSERT_TRUE(execute_request(make_create_snapshot_request(get_path(), {})));
  get_client().detach_volume(volume);
  cluster->run_for(2s);
  isolate_from_controllers(*old_buddy);
  const SimulatedDisk::Snapshot old_disk = old_buddy->get_host().get_disk().take_snapshot();
  ASSERT_TRUE(execute_request(make_rollback_request(get_path())));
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

// `volume` is a clone that has copied its parent, and `old_disk_` a member's disk from before that.
class OldCloneDiskTest : public SnapshotScenarioTest {
 protected:
  void create_independent_clone(bool is_primary_old) {
    start_cluster();
    proto::AdminRequest request;
    request.mutable_read_backup();
    *restore_request_.mutable_restore_backup() = cluster->execute_request(request)->backup_chunk();
    const std::string path = get_path();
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
    ASSERT_TRUE(cluster->run_until([&] { return cluster->get_state().clones.empty(); }));
    cluster->run_for(1s);
    ASSERT_TRUE(execute_request(make_delete_snapshot_request(path)));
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

  void expect_parent_content() {
    SimulatedWorld& world = cluster->get_world();
    const auto client =
        create_client(world.add_host(fmt::format("reader-{}", world.get_hosts().size())),
                      cluster->get_client_options());
    std::shared_ptr<AttachedVolume> handle;
    client->attach_volume("clone", true,
                          [&](const auto& result) { handle = result.value_or(nullptr); });
    ASSERT_TRUE(cluster->run_until([&] { return handle != nullptr; }));
    Buffer data;
    handle->read(0, kBlockBytes,
                 [&](const Result<Buffer>& result) { data = result.value_or(Buffer()); });
    ASSERT_TRUE(cluster->run_until([&] { return !data.empty(); }));
    EXPECT_TRUE(std::ranges::equal(data.span(), expected_.span()));
  }

  proto::AdminRequest restore_request_;
  Buffer expected_;
  SimulatedServer* old_member_ = nullptr;
  SimulatedServer* partner_ = nullptr;
  SimulatedDisk::Snapshot old_disk_;
};

TEST_F(OldCloneDiskTest, RestoreRefillsTheParentsBlocks) {
  for (const bool is_primary_old : {true, false}) {
    ASSERT_NO_FATAL_FAILURE(create_independent_clone(is_primary_old));
    const DiskId disk = old_member_->list_stores().front()->get_disk_id();
    cluster->crash_server(*partner_);
    cluster->roll_back_server(*old_member_, old_disk_);
    cluster->wipe_control_plane();
    for (SimulatedServer& server : cluster->get_servers()) server.start();
    cluster->run_for(2s);
    ASSERT_TRUE(execute_request(restore_request_));
    cluster->run_for(6s);
    expect_parent_content();
    ASSERT_TRUE(wait_until_synchronized());
    EXPECT_TRUE(cluster->get_volume(volume).is_member(disk));
    cluster->crash_server(*partner_);
    expect_parent_content();
  }
}

TEST_F(OldCloneDiskTest, MemberRejectsAViewThatCountsItAsComplete) {
  ASSERT_NO_FATAL_FAILURE(create_independent_clone(/*is_primary_old=*/true));
  const DiskId disk = cluster->get_volume(volume).primary;
  remove_parent_blocks_flag();
  ASSERT_TRUE(execute_request(make_resize_request("clone", 2 * kGiB)));
  EXPECT_TRUE(wait_until_lost(disk));
  expect_parent_content();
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
