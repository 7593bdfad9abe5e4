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

}  // namespace
}  // namespace buddy
