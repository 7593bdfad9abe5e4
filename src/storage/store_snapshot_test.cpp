#include "storage/testing/store_fixture.h"

namespace buddy::storage {
namespace {

class StoreSnapshotTest : public StoreTestBase {
 protected:
  const CopyState& get_copy() { return *store->find_copy(kVolume); }

  void write_range(uint64_t first_block, uint64_t end_block) {
    for (uint64_t block = first_block; block < end_block; block += 64) {
      ASSERT_NE(write_blocks(kVolume, block, 64), 0U);
    }
  }
};

TEST_F(StoreSnapshotTest, CountsAndReturnsSpaceThatOnlySnapshotKeeps) {
  write_range(0, 2048);
  const Sequence snapshot = commit_entry(kVolume, EntryKind::kSnapshot);
  write_range(0, 512);
  commit_entry(kVolume, EntryKind::kZero, 1024, 256);
  world.run_for(5s);
  restart_after_power_loss();
  EXPECT_EQ(get_copy().stored_bytes, (2048 + 512) * kBlockBytes);
  EXPECT_EQ(get_copy().snapshot_bytes, (512 + 256) * kBlockBytes);
  expect_blocks(kVolume, 1024, 64, 17, snapshot);

  store->set_snapshots(kVolume, {});
  // The removal is only in the log when the store restarts.
  restart_after_power_loss();
  world.run_for(5s);
  EXPECT_EQ(get_copy().stored_bytes, (2048 - 256) * kBlockBytes);
  EXPECT_EQ(get_copy().snapshot_bytes, 0U);
  EXPECT_LT(get_metric("live_bytes"), get_copy().stored_bytes + 128 * kKiB);
}

TEST_F(StoreSnapshotTest, KeepsMoreVersionsOfOneBlockThanFitPage) {
  // The versions are far apart, which makes each record as wide as possible.
  constexpr Sequence kStep = kMaxStoredSequence / (2 * kMaxSnapshots);
  std::vector<Sequence> snapshots;
  for (size_t index = 1; index <= 2 * kMaxSnapshots; ++index) snapshots.push_back(index * kStep);
  store->set_snapshots(kVolume, snapshots);
  for (const Sequence version : snapshots) {
    ASSERT_TRUE(wait_until_writable(3 * kBlockBytes));
    store->write_extents(kVolume, Epoch{1},
                         {{ExtentKind::kData, 4, 3, version, make_data(4, 3, version)}}, {});
  }
  run_checkpoint();
  restart_after_power_loss();
  for (const Sequence version : snapshots) expect_blocks(kVolume, 5, 1, version, version);
  const ScanRequest request{.versions = SequenceRanges::make_complete(),
                            .max_data_bytes = kBlockBytes};
  EXPECT_EQ(scan_blocks(kVolume, request).size(), 3 * snapshots.size());
}

TEST_F(StoreSnapshotTest, SnapshotsAddNoDeviceReadToColdRead) {
  format_store(kGiB);
  for (int count = 0; count < 32; ++count) {
    write_range(0, 256);
    commit_entry(kVolume, EntryKind::kSnapshot);
  }
  const Sequence version = write_blocks(kVolume, 64, 64);
  run_checkpoint();
  restart_after_power_loss();
  const uint64_t read_count = get_disk().get_counters().read_count;
  expect_blocks(kVolume, 100, 1, version);
  expect_blocks(kVolume, 200, 1, 4, get_copy().snapshots[0]);
  EXPECT_EQ(get_disk().get_counters().read_count, read_count + 4);
}

TEST_F(StoreSnapshotTest, MetadataScanReadsNoData) {
  write_range(0, 256);
  wait_until_durable();
  const uint64_t read_bytes = get_metric("read_bytes_total");
  EXPECT_EQ(scan_blocks(kVolume, {.versions = {{1, 3}}, .is_metadata_only = true}).size(), 2U);
  EXPECT_EQ(get_metric("read_bytes_total"), read_bytes);
}

}  // namespace
}  // namespace buddy::storage
