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

// The whole volume is trimmed before each of its snapshots.
class StoreRepeatedTrimTest : public StoreSnapshotTest {
 protected:
  static constexpr uint64_t kBlockCount = 4096;
  static constexpr uint64_t kSnapshotCount = 64;

  StoreRepeatedTrimTest() {
    format_store(128 * kMiB);
    for (uint64_t count = 0; count < kSnapshotCount; ++count) {
      commit_entry(kVolume, EntryKind::kZero, 0, kBlockCount);
      commit_entry(kVolume, EntryKind::kSnapshot);
    }
  }

  // A record for each block and snapshot would take over 4 MiB.
  void expect_small_index(uint64_t data_bytes) {
    run_checkpoint();
    restart_after_power_loss();
    EXPECT_LT(get_metric("live_bytes"), data_bytes + kMiB);
    EXPECT_LT(get_metric("live_bytes"), get_copy().stored_bytes + 128 * kKiB);
    EXPECT_EQ(get_copy().stored_bytes - get_copy().snapshot_bytes, data_bytes);
    const ScanRequest request{SequenceRanges::make_complete(), 100, 101};
    EXPECT_EQ(scan_blocks(kVolume, request).size(), kSnapshotCount + 1);
  }
};

TEST_F(StoreRepeatedTrimTest, WritesDoNotSplitTombstonesOfEverySnapshot) {
  write_range(0, kBlockCount);
  expect_small_index(kBlockCount * kBlockBytes);
  const uint64_t read_count = get_disk().get_counters().read_count;
  expect_blocks(kVolume, kBlockCount - 1, 1, get_copy().watermark);
  EXPECT_EQ(get_disk().get_counters().read_count, read_count + 2);
}

TEST_F(StoreRepeatedTrimTest, SmallTrimsDoNotSplitTombstonesOfEverySnapshot) {
  for (uint64_t block = 0; block < kBlockCount; block += 2) {
    commit_entry(kVolume, EntryKind::kZero, block, 1);
  }
  expect_small_index(0);
}

TEST_F(StoreSnapshotTest, FiltersOfTombstoneRunsCountAsStored) {
  format_store(kGiB);
  for (int round = 0; round < 8; ++round) {
    for (uint64_t index = 0; index < 4096; ++index) {
      commit_entry(kVolume, EntryKind::kZero, index * 16, 8);
    }
    commit_entry(kVolume, EntryKind::kSnapshot);
  }
  world.run_for(10s);
  EXPECT_LT(get_metric("live_bytes"), get_copy().stored_bytes + 128 * kKiB);
}

// This is why a tombstone that follows another one cannot be dropped.
TEST_F(StoreSnapshotTest, RepeatedTombstoneHidesLowerVersionThatIsFilledLater) {
  store->set_snapshots(kVolume, {10, 20, 30, 40});
  for (const Sequence version : {5, 15, 25, 35, 45}) {
    store->write_extents(kVolume, Epoch{1}, {{ExtentKind::kZero, 0, 64, version}}, {});
  }
  run_checkpoint();
  store->write_extents(kVolume, Epoch{1}, {{ExtentKind::kData, 7, 1, 12, make_data(7, 1, 12)}}, {});
  run_checkpoint();
  EXPECT_TRUE(get_allocation(kVolume, 7, 1, 20)[0].is_zero);
}

TEST_F(StoreSnapshotTest, MetadataScanReadsNoData) {
  write_range(0, 256);
  wait_until_durable();
  const uint64_t read_bytes = get_metric("read_bytes_total");
  EXPECT_EQ(scan_blocks(kVolume, {.versions = {{1, 3}}, .is_metadata_only = true}).size(), 2U);
  EXPECT_EQ(get_metric("read_bytes_total"), read_bytes);
}

// One shard of 128 pages, whose merge is worth 64 blocks. Its three snapshots are followed by
// overwrites of 16, 1,024 and 16 blocks. All but the last are merged into the base.
class StoreSnapshotRemovalTest : public StoreSnapshotTest {
 protected:
  static constexpr uint64_t kIndexBytes = 128 * kMetadataCopies * kBlockBytes;

  StoreSnapshotRemovalTest() {
    options.max_index_page_records = 128;
    format_store(kGiB);
    write_range(0, 16384);
    snapshots_.push_back(commit_entry(kVolume, EntryKind::kSnapshot));
    write_blocks(kVolume, 0, 16);
    snapshots_.push_back(commit_entry(kVolume, EntryKind::kSnapshot));
    write_range(1024, 2048);
    snapshots_.push_back(commit_entry(kVolume, EntryKind::kSnapshot));
    world.run_for(20s);
    write_blocks(kVolume, 1024, 16);
    run_checkpoint();
    restart_after_power_loss();
    world.run_for(5s);
  }

  // Returns the bytes that the removal of the other snapshots reads and writes.
  uint64_t measure_removal_bytes(const std::vector<Sequence>& kept_snapshots) {
    const auto get_device_bytes = [this] {
      return get_metric("read_bytes_total") + get_metric("written_bytes_total");
    };
    const uint64_t start_bytes = get_device_bytes();
    store->set_snapshots(kVolume, kept_snapshots);
    world.run_for(10s);
    return get_device_bytes() - start_bytes;
  }

  std::vector<Sequence> snapshots_;
};

TEST_F(StoreSnapshotRemovalTest, SmallGainFromLatestSnapshotRewritesNoBase) {
  EXPECT_LT(measure_removal_bytes({snapshots_[0], snapshots_[1]}), kIndexBytes / 4);
}

TEST_F(StoreSnapshotRemovalTest, SmallGainFromOldestSnapshotWaitsForLargerGain) {
  EXPECT_LT(measure_removal_bytes({snapshots_[1], snapshots_[2]}), kIndexBytes / 4);
  restart_after_power_loss();
  measure_removal_bytes({snapshots_[2]});
  EXPECT_EQ(get_copy().snapshot_bytes, 16 * kBlockBytes);
}

}  // namespace
}  // namespace buddy::storage
