// A real drive takes seconds to fail a read, so the request that met a bad sector is gone by then.

#include "simulator/scenarios/damage_fixture.h"

namespace buddy {
namespace {

// The parameters are the error's latency in seconds, and whether it blocks the disk.
class SlowReadErrorTest : public DamageTest,
                          public testing::WithParamInterface<std::tuple<int, bool>> {
 protected:
  void SetUp() override {
    start_without_scrub();
    set_disk_conditions(*old_primary, {.read_error_latency = 1s * std::get<0>(GetParam()),
                                       .is_blocked_by_read_errors = std::get<1>(GetParam())});
    damage_block(*old_primary, kBlock);
  }

  uint64_t count_read_errors() {
    return old_primary->get_host().get_disk().get_counters().bad_sector_read_count;
  }
};

INSTANTIATE_TEST_SUITE_P(Drives, SlowReadErrorTest,
                         testing::Combine(testing::Values(1, 2, 7), testing::Bool()));

TEST_P(SlowReadErrorTest, BlockThatAReadHasMetSurvivesTheLossOfTheOtherCopy) {
  EXPECT_TRUE(read_block(kBlock));
  ASSERT_GT(count_read_errors(), 0U);
  cluster->run_for(2min);
  ASSERT_TRUE(wait_until_synchronized());
  old_buddy->destroy_host();
  cluster->run_for(3s);
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_REMOVED));
  EXPECT_TRUE(read_block(kBlock));
}

TEST_P(SlowReadErrorTest, RebuildPassesTheSectorAndRarelyReadsItAgain) {
  cluster->crash_server(*old_buddy);
  ASSERT_TRUE(
      cluster->run_until([&] { return !is_member(*old_buddy) && is_pair_complete(); }, 2min));
  EXPECT_TRUE(read_block(kBlock + 1));
  EXPECT_TRUE(is_reported_damaged(kBlock));
  cluster->run_for(10min);
  EXPECT_TRUE(cluster->get_state().has_damaged_member(cluster->get_volume(volume)));
  EXPECT_LE(count_read_errors(), 8U);
  expect_convergence();
}

// The copy's record has fewer ranges than this test damages, so they cover most of the volume.
TEST_F(DamageTest, RepairAfterARestartSkipsIntactBlocksQuickly) {
  constexpr uint64_t kBlockCount = 8192;
  ClusterOptions options = make_options();
  options.settings.set_scrub_bytes_per_second(0);
  options.settings.set_server_bytes_per_second(100 * kMiB);
  start_cluster(options);
  for (uint64_t block = 0; block < kBlockCount; block += kPrefilledBlocks)
    ASSERT_TRUE(cluster->write_blocks(volume, block, kPrefilledBlocks));
  cluster->run_for(10s);
  cluster->crash_server(*old_buddy);
  for (uint64_t block = 0; block < kBlockCount; block += 64) {
    damage_block(*old_primary, block, /*is_unreadable=*/false);
    old_primary->list_stores().front()->read_blocks(volume, block, 1, [](const ReadResult&) {});
  }
  cluster->run_for(3s);
  ASSERT_EQ(get_status().traffic().damaged_block_count(), kBlockCount / 64);
  old_primary->kill();
  old_primary->start();
  old_buddy->start();
  EXPECT_TRUE(
      cluster->run_until([&] { return get_status().traffic().damaged_block_count() == 0; }, 4s));
  cluster->run_for(2s);
  EXPECT_EQ(get_status().traffic().repaired_block_count(), kBlockCount / 64);
}

}  // namespace
}  // namespace buddy
