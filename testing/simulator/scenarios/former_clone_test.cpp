// Clones whose parent the control log does not name correctly.

#include "admin/snapshot_requests.h"
#include "simulator/known_miss.h"
#include "simulator/scenarios/new_client.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class FormerCloneTest : public ScenarioTest {
 protected:
  // The clone copies nothing yet, and shares no server with its parent.
  void SetUp() override {
    start_cluster(make_options(/*wait_seconds=*/900, /*server_count=*/6));
    proto::AdminRequest request;
    request.mutable_read_backup();
    *restore_request_.mutable_restore_backup() = cluster->execute_request(request)->backup_chunk();
    ASSERT_TRUE(cluster->execute_request(*make_create_snapshot_request(kPath, {})));
    ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
    for (const auto* member : {old_primary, old_buddy})
      ASSERT_TRUE(set_mode(*member, proto::MODE_MAINTENANCE));
    ASSERT_TRUE(cluster->execute_request(*make_clone_request(kPath, "clone")));
    volume = cluster->get_state().volume_ids.at("clone");
    cluster->run_for(5s);
  }

  // Rewrites the control log as release 0.2.0 would have written it, and restarts the controllers.
  void remove_copied_parent_flags() {
    for (SimulatedController& controller : cluster->get_controllers()) controller.kill();
    cluster->run_for(2s);
    SimulatedLog::State state = cluster->get_log().get_state();
    for (std::string& bytes : state.records) {
      proto::LogRecord record;
      ASSERT_TRUE(record.ParseFromString(bytes));
      for (proto::LogEntry& entry : *record.mutable_entries()) {
        if (!entry.has_set_lineage()) continue;
        entry.mutable_set_lineage()->mutable_lineage()->clear_has_copied_parent();
        entry.mutable_set_lineage()->mutable_lineage()->clear_former_parent();
        entry.mutable_set_lineage()->mutable_lineage()->clear_was_never_clone();
      }
      bytes = record.SerializeAsString();
    }
    cluster->get_log().restore_state(std::move(state));
    for (SimulatedController& controller : cluster->get_controllers()) controller.start();
    cluster->run_for(5s);
  }

  // Makes the clone independent, and returns a disk of its primary from before that.
  SimulatedDisk::Snapshot copy_parent() {
    SimulatedDisk::Snapshot old_disk = get_primary().get_host().get_disk().take_snapshot();
    EXPECT_TRUE(cluster->execute_request(make_budget_request(100 * kMiB)));
    EXPECT_TRUE(cluster->run_until([&] { return cluster->get_state().clones.empty(); }));
    return old_disk;
  }

  // The cluster's own state does not follow remove_copied_parent_flags.
  static bool has_stored_copied_parent(const SimulatedServer& member, VolumeId id) {
    proto::VolumeView view;
    return view.ParseFromString(member.list_stores().front()->find_copy(id)->record) &&
           view.lineage().has_copied_parent();
  }

  // Stores a finished replay as release 0.2.0 did, which kept no record of the previous fill.
  void replace_fill_progress(const SimulatedServer& member) {
    Store& store = *member.list_stores().front();
    const Epoch fill_number = std::max(store.find_copy(volume)->fill_fence, Epoch{1});
    store.write_extents(volume, fill_number, {},
                        {{{kParentVersion, kParentVersion + 1}}, kMaxVolumeBlocks});
    cluster->run_for(1s);
  }

  void expect_member_with_old_view_is_kept(bool has_later_fill) {
    SimulatedServer& member = get_buddy();
    Store& store = *member.list_stores().front();
    const std::string dependent_record = store.find_copy(volume)->record;
    copy_parent();
    // Keeps the members from exchanging the parent's blocks before the records are forged.
    ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
    remove_copied_parent_flags();
    if (has_later_fill) replace_fill_progress(member);
    store.set_copy_record(volume, dependent_record);
    const DiskId disk = store.get_disk_id();
    EXPECT_TRUE(has_parent_data(member));
    EXPECT_FALSE(cluster->get_state().disks.find(disk)->is_lost);
  }

  // Empty mutations raise the position of `old_disk` above the recorded one, before a controller
  // sees it. Returns its server.
  SimulatedServer& start_unrevealed_old_disk(const SimulatedDisk::Snapshot& old_disk) {
    SimulatedServer& member = get_primary();
    const StorePosition position = member.list_stores().front()->get_durable_position();
    for (SimulatedServer& server : cluster->get_servers()) isolate_from_controllers(server);
    cluster->roll_back_server(member, old_disk);
    // A rejoin does not make this disk intact, because no fill sends the parent's blocks again.
    cluster->get_observations().rolled_back_disks.clear();
    member.start();
    cluster->run_for(2s);
    Store& store = *member.list_stores().front();
    while (cluster->get_verdict() && store.get_durable_position() <= position + 100) {
      store.write_extents(volume, store.find_copy(volume)->fill_fence, {}, {});
      cluster->run_for(10ms);
    }
    get_network().heal_partitions();
    cluster->run_for(10s);
    return member;
  }

  // Reads the clone after a crash of the member that is not `old_member`.
  bool has_parent_data(const SimulatedServer& old_member) {
    EXPECT_TRUE(wait_until_synchronized());
    cluster->crash_server(&get_primary() == &old_member ? get_buddy() : get_primary());
    const Buffer data = read_as_new_client(*cluster, "clone", 0).value().value();
    return std::ranges::count(data.span(), std::byte{}) != kBlockBytes;
  }

  static constexpr const char* kPath = "volume-1@base";
  proto::AdminRequest restore_request_;
};

TEST_F(FormerCloneTest, StorePositionRevealsAnOldDiskOfAnEarlierReleasesClone) {
  const SimulatedDisk::Snapshot old_disk = copy_parent();
  remove_copied_parent_flags();
  SimulatedServer& member = get_primary();
  cluster->roll_back_server(member, old_disk);
  member.start();
  cluster->run_for(5s);
  EXPECT_TRUE(has_parent_data(member));
}

TEST_F(FormerCloneTest, UnrevealedOldDiskReturnsNoZeros) {
  EXPECT_TRUE(has_parent_data(start_unrevealed_old_disk(copy_parent())));
}

TEST_F(FormerCloneTest, UnrevealedOldDiskOfAnEarlierReleasesCloneReturnsNoZeros) {
  const SimulatedDisk::Snapshot old_disk = copy_parent();
  remove_copied_parent_flags();
  EXPECT_TRUE(has_parent_data(start_unrevealed_old_disk(old_disk)));
}

TEST_F(FormerCloneTest, OldDiskOfAnEarlierReleasesCloneWithAnotherFillReturnsNoZeros) {
  replace_fill_progress(get_primary());
  const SimulatedDisk::Snapshot old_disk = copy_parent();
  remove_copied_parent_flags();
  EXPECT_TRUE(has_parent_data(start_unrevealed_old_disk(old_disk)));
}

TEST_F(FormerCloneTest, OldDiskThatAnEarlierReleaseAcceptedReceivesTheParentsBlocks) {
  replace_fill_progress(get_primary());
  const SimulatedDisk::Snapshot old_disk = copy_parent();
  ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
  remove_copied_parent_flags();
  SimulatedServer& member = start_unrevealed_old_disk(old_disk);
  const DiskId disk = member.list_stores().front()->get_disk_id();
  ASSERT_TRUE(cluster->get_volume(volume).is_member(disk));
  ASSERT_TRUE(cluster->execute_request(make_budget_request(100 * kMiB)));
  ASSERT_TRUE(cluster->run_until([&] { return has_stored_copied_parent(member, volume); }));
  EXPECT_TRUE(has_parent_data(member));
  EXPECT_FALSE(cluster->get_state().disks.find(disk)->is_lost);
}

TEST_F(FormerCloneTest, OldDiskThatAnEarlierReleaseAcceptedReturnsNoZerosBeforeTheExchange) {
  replace_fill_progress(get_primary());
  const SimulatedDisk::Snapshot old_disk = copy_parent();
  ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
  remove_copied_parent_flags();
  const SimulatedServer& member = start_unrevealed_old_disk(old_disk);
  if (&get_primary() != &member) cluster->crash_server(get_primary());
  const auto data = read_as_new_client(*cluster, "clone", 0);
  const bool has_zeros =
      data && *data && std::ranges::count((*data)->span(), std::byte{}) == kBlockBytes;
  cluster.reset();  // Its checkers report the same failure.
  check_known_failure(!has_zeros, "reads do not wait for the exchange of the parent's blocks");
}

TEST_F(FormerCloneTest, IntactCloneFailsOverBeforeTheExchange) {
  copy_parent();
  ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
  remove_copied_parent_flags();
  cluster->crash_server(get_primary());
  const auto data = read_as_new_client(*cluster, "clone", 0);
  ASSERT_TRUE(data && *data);
  EXPECT_NE(std::ranges::count((*data)->span(), std::byte{}), kBlockBytes);
}

TEST_F(FormerCloneTest, OnlyAVolumeOfAnEarlierReleaseExchangesParentBlocks) {
  const VolumeId parent = cluster->get_state().volume_ids.at("volume-1");
  copy_parent();
  for (auto* member : {old_primary, old_buddy}) ASSERT_TRUE(set_mode(*member, proto::MODE_ACTIVE));
  cluster->crash_server(*old_primary);
  old_primary->start();
  cluster->run_for(30s);
  ASSERT_GE(cluster->get_volume(parent).start_sequence, kParentVersion);
  EXPECT_FALSE(has_stored_copied_parent(*old_primary, parent));
  const uint64_t fill_bytes = cluster->get_fill_bytes();
  remove_copied_parent_flags();
  EXPECT_TRUE(has_stored_copied_parent(*old_primary, parent));
  EXPECT_LT(cluster->get_fill_bytes() - fill_bytes, kBlockBytes);
  EXPECT_TRUE(cluster->write_blocks(parent, 0));
}

TEST_F(FormerCloneTest, IntactMemberThatMissedAnEarlierReleasesLastViewIsKept) {
  expect_member_with_old_view_is_kept(/*has_later_fill=*/false);
}

TEST_F(FormerCloneTest, IntactMemberWhoseEvidenceAnEarlierReleaseReplacedIsKept) {
  expect_member_with_old_view_is_kept(/*has_later_fill=*/true);
}

TEST_F(FormerCloneTest, ReadOfAReturnedCloneWithoutItsSnapshotFails) {
  const ServerPair members = cluster->get_pair(volume);
  for (SimulatedServer* server : {&members.primary, &members.buddy}) cluster->crash_server(*server);
  ASSERT_TRUE(cluster->execute_request(make_delete_request("clone")));
  ASSERT_TRUE(cluster->execute_request(*make_delete_snapshot_request(kPath)));
  cluster->run_for(2s);
  get_client().lose_power();
  cluster->wipe_control_plane();
  for (SimulatedServer& server : cluster->get_servers()) server.start();
  cluster->run_for(2s);
  ASSERT_TRUE(cluster->execute_request(restore_request_));
  cluster->run_for(8s);
  ASSERT_EQ(confirm_restore(), "");
  ASSERT_TRUE(cluster->get_state().volume_ids.contains("clone"));
  const auto read = read_as_new_client(*cluster, "clone", 0);
  ASSERT_FALSE(read && *read);
  EXPECT_TRUE(read && !is_retryable(read->error().code));
}

}  // namespace
}  // namespace buddy
