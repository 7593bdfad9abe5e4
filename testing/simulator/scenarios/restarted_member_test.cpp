// A member that restarts while its partner is absent may have an old disk, so it waits.

#include <gmock/gmock.h>

#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class RestartedMemberTest : public ScenarioTest {
 protected:
  // Both members lose power, and `survivor` starts again, from `snapshot` if there is one.
  void restart_alone(SimulatedServer& survivor, const SimulatedDisk::Snapshot* snapshot = nullptr) {
    cluster->crash_server(*old_primary);
    cluster->crash_server(*old_buddy);
    if (snapshot != nullptr) cluster->roll_back_server(survivor, *snapshot);
    survivor.start();
  }

  // No later heartbeat of `server` can expose a rollback to the result.
  SimulatedDisk::Snapshot take_undetectable_snapshot(SimulatedServer& server) {
    cluster->run_for(2s);
    isolate_from_controllers(server);
    return server.get_host().get_disk().take_snapshot();
  }

  void expect_no_new_configuration() {
    const Epoch epoch = get_epoch();
    get_network().heal_partitions();
    submit_write(9);
    cluster->run_for(20s);
    EXPECT_EQ(get_epoch(), epoch);
  }
};

TEST_F(RestartedMemberTest, AttachNeedsNoControlPlane) {
  start_cluster();
  const Epoch epoch = get_epoch();
  isolate_from_controllers(*old_primary);
  isolate_from_controllers(*old_buddy);
  EXPECT_TRUE(cluster->execute_io(volume, VolumeHistory::Kind::kWrite, 0, 8, /*client_index=*/1));
  EXPECT_EQ(get_epoch(), epoch);
}

TEST_F(RestartedMemberTest, DiskWithoutAnAcknowledgedWriteWaits) {
  start_cluster();
  const SimulatedDisk::Snapshot snapshot = take_undetectable_snapshot(*old_buddy);
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  restart_alone(*old_buddy, &snapshot);
  expect_no_new_configuration();
  expect_convergence();
}

TEST_F(RestartedMemberTest, DiskFromBeforeTheLastAttachWaits) {
  start_cluster();
  const SimulatedDisk::Snapshot snapshot = take_undetectable_snapshot(*old_buddy);
  ASSERT_TRUE(cluster->execute_io(volume, VolumeHistory::Kind::kWrite, 0, 8, /*client_index=*/1));
  restart_alone(*old_buddy, &snapshot);
  expect_no_new_configuration();
  expect_convergence();
}

}  // namespace
}  // namespace buddy
