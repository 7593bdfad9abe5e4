// A member that restarts while its partner is absent serves only with a proof that its log is
// current.

#include <gmock/gmock.h>

#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class RestartProofTest : public ScenarioTest {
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

TEST_F(RestartProofTest, AttachedClientProvesEitherMember) {
  for (const bool is_primary : {true, false}) {
    start_cluster();
    cluster->run_for(2s);
    SimulatedServer& survivor = is_primary ? *old_primary : *old_buddy;
    submit_write(3);
    ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kAppend));
    restart_alone(survivor);
    EXPECT_LT(measure_write(4), StallChecker::kStallBound);
    EXPECT_EQ(&get_primary(), &survivor);
    expect_convergence();
    EXPECT_LT(cluster->get_fill_bytes(), kPrefilledBytes / 8);
  }
}

TEST_F(RestartProofTest, DetachedVolumeNeedsNoClient) {
  start_cluster();
  get_client().detach_volume(volume);
  cluster->run_for(1s);
  restart_alone(*old_buddy);
  ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_primary); }, 5s));
  EXPECT_TRUE(cluster->read_written_blocks(volume, /*client_index=*/1));
}

TEST_F(RestartProofTest, VolumeWhoseClientHasEndedWaitsAndSaysSo) {
  start_cluster();
  get_client().kill();
  restart_alone(*old_buddy);
  cluster->run_for(10s);
  EXPECT_FALSE(cluster->attach_volume(volume, /*client_index=*/1));
  proto::AdminRequest request;
  request.mutable_show_volume()->set_name(cluster->get_volume(volume).name);
  EXPECT_THAT(cluster->execute_request(request).value().volume().reason(),
              testing::HasSubstr("no attached client has proved its disk current"));
  expect_convergence();
}

TEST_F(RestartProofTest, DiskWithoutAnAcknowledgedWriteIsNotProven) {
  start_cluster();
  const SimulatedDisk::Snapshot snapshot = take_undetectable_snapshot(*old_buddy);
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  restart_alone(*old_buddy, &snapshot);
  expect_no_new_configuration();
  expect_convergence();
}

TEST_F(RestartProofTest, FencedClientDoesNotProveADiskFromBeforeTheNextAttach) {
  start_cluster();
  const SimulatedDisk::Snapshot snapshot = take_undetectable_snapshot(*old_buddy);
  ASSERT_TRUE(cluster->execute_io(volume, VolumeHistory::Kind::kWrite, 0, 8, /*client_index=*/1));
  restart_alone(*old_buddy, &snapshot);
  expect_no_new_configuration();
  expect_convergence();
}

// The primary has committed a write, whose reply is delayed until after the proof.
TEST_F(RestartProofTest, CopyWithAWriteThatTheProvenDiskLostIsDiscarded) {
  start_cluster();
  const SimulatedDisk::Snapshot snapshot = take_undetectable_snapshot(*old_buddy);
  get_network().block_link(old_primary->get_host(), get_client().get_host());
  submit_write(3);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kClientReply));
  cluster->roll_back_server(*old_buddy, snapshot);
  get_network().heal_partitions();
  cluster->isolate_process(*old_primary);
  old_buddy->start();
  ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_primary); }));
  ASSERT_TRUE(cluster->read_written_blocks(volume));

  get_network().heal_partitions();
  ASSERT_TRUE(cluster->run_until([&] { return find_copy(*old_primary) == nullptr; }, 5s));
  EXPECT_FALSE(cluster->get_volume(volume).is_complete(cluster->get_volume(volume).buddy));
  expect_convergence();
}

}  // namespace
}  // namespace buddy
