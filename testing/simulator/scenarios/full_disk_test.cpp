// Failures reported for similar systems: disks that fill up during recovery.

#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class FullDiskTest : public ScenarioTest {
 protected:
  // Three volumes on three servers reserve about 85% of each.
  void start_nearly_full_cluster(uint32_t wait_seconds) {
    constexpr uint64_t kVolumeBytes = 42 * kGiB;
    ClusterOptions options = make_options(wait_seconds, /*server_count=*/3);
    options.capacity_bytes = 108 * kGiB;
    start_cluster(options, kVolumeBytes);
    for (int count = 0; count < 2; ++count) {
      ASSERT_TRUE(cluster->write_blocks(cluster->create_volume(kVolumeBytes), 0));
    }
  }

  uint64_t get_reserved_bytes() {
    uint64_t total_bytes = 0;
    for (const auto& [id, disk] : cluster->get_state().disks) total_bytes += disk.reserved_bytes;
    return total_bytes;
  }
};

TEST_F(FullDiskTest, CopiesQueueWithReasonWhileWritesContinue) {
  start_nearly_full_cluster(kShortWaitSeconds);
  replace_buddy();
  cluster->run_for(60s);
  EXPECT_EQ(cluster->get_fill_bytes(), 0U);
  EXPECT_TRUE(cluster->write_blocks(volume, 4));

  proto::AdminRequest request;
  request.mutable_show_volume()->set_name(cluster->get_volume(volume).name);
  const auto reply = cluster->execute_request(request);
  ASSERT_TRUE(reply);
  EXPECT_NE(reply->volume().waiting_for().find("space"), std::string::npos)
      << reply->volume().waiting_for();
}

TEST_F(FullDiskTest, SourceIsKeptWhenTargetFillsAtEveryStage) {
  for (const ProtocolStep step :
       {ProtocolStep::kFillOrder, ProtocolStep::kFillData, ProtocolStep::kFillResult}) {
    SCOPED_TRACE(to_integer(step));
    start_cluster(make_options(kShortWaitSeconds));
    const SimulatedServer& target = replace_buddy();
    ASSERT_TRUE(cluster->run_until_step(step));
    set_disk_conditions(target, {.is_full = true});
    EXPECT_TRUE(wait_until_synchronized());
    set_disk_conditions(target, {});
    expect_convergence();
  }
}

TEST_F(FullDiskTest, SourceIsKeptWhenCopyIsCancelledAtEveryStage) {
  for (const ProtocolStep step :
       {ProtocolStep::kFillOrder, ProtocolStep::kFillData, ProtocolStep::kFillResult}) {
    SCOPED_TRACE(to_integer(step));
    start_cluster();
    const uint64_t reserved_bytes = get_reserved_bytes();
    ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_DRAINING));
    ASSERT_TRUE(cluster->run_until_step(step));
    ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_ACTIVE));
    expect_convergence();
    EXPECT_EQ(get_reserved_bytes(), reserved_bytes);
  }
}

TEST_F(FullDiskTest, QueuedCopyIsPlannedAgainWhenItsTargetFills) {
  start_cluster(make_options(kShortWaitSeconds));
  ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
  const SimulatedServer& target = replace_buddy();
  cluster->run_for(10s);
  set_disk_conditions(target, {.is_full = true});
  for (int count = 0; count < 64 && is_member(target); ++count) {
    ASSERT_TRUE(cluster->write_blocks(volume, 0, kPrefilledBlocks / 2));
  }
  ASSERT_TRUE(cluster->execute_request(make_budget_request(kSlowBudget)));
  EXPECT_TRUE(wait_until_synchronized());
  EXPECT_FALSE(is_member(target));
}

TEST_F(FullDiskTest, CrashLoopInCrowdedClusterLeaksNoSpace) {
  start_nearly_full_cluster(kShortWaitSeconds);
  const uint64_t reserved_bytes = get_reserved_bytes();
  cluster->crash_server(*old_buddy);
  for (int round = 0; round < 6; ++round) {
    ASSERT_TRUE(cluster->write_blocks(volume, round));
    SimulatedServer& server = round % 2 == 0 ? get_primary() : get_buddy();
    cluster->crash_server(server);
    server.start();
    cluster->run_for(2s);
  }
  expect_convergence();
  EXPECT_EQ(get_reserved_bytes(), reserved_bytes);
  EXPECT_LT(cluster->get_fill_bytes(), kPrefilledBytes / 4);
}

TEST_F(FullDiskTest, RepeatedOutagesLeakNoSpaceAndOldBuddyIsReused) {
  start_nearly_full_cluster(kShortWaitSeconds);
  const uint64_t reserved_bytes = get_reserved_bytes();
  for (int round = 0; round < 4; ++round) {
    replace_buddy();
    cluster->run_for(10s);
    expect_convergence();
    EXPECT_TRUE(is_member(*old_buddy));
    EXPECT_EQ(get_reserved_bytes(), reserved_bytes);
  }
}

TEST_F(FullDiskTest, FullServersRestartServeReadsAndRecover) {
  start_cluster(make_options(900, /*server_count=*/2));
  cluster->get_observations().expected_errors.insert(ErrorCode::kNoSpace);
  for (SimulatedServer& server : cluster->get_servers()) {
    set_disk_conditions(server, {.is_full = true});
  }
  Result<> result;
  for (uint64_t index = 1; result && index < 256; ++index) {
    result = cluster->write_blocks(volume, index * kPrefilledBlocks, kPrefilledBlocks);
  }
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kNoSpace);

  cluster->crash_server(*old_primary);
  old_primary->start();
  EXPECT_TRUE(cluster->execute_io(volume, VolumeHistory::Kind::kRead, 0, kSectorsPerBlock));
  for (SimulatedServer& server : cluster->get_servers()) set_disk_conditions(server, {});
  expect_convergence();
}

}  // namespace
}  // namespace buddy
