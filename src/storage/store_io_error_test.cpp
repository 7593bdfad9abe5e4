// Errors that end, and zeros in place of metadata, must not cost any stored byte.

#include "storage/testing/store_fixture.h"

namespace buddy::storage {
namespace {

class StoreIoErrorTest : public StoreTestBase {
 protected:
  static constexpr uint64_t kIndexedBlockCount = 8;
  static constexpr uint64_t kBlockCount = 40;

  // Block n has version n + 1. The first blocks are in the index, and the others in a log of
  // several segments. The last one is in the tail, and its batch is unconfirmed.
  StoreIoErrorTest() {
    for (uint64_t block = 0; block + 1 < kBlockCount; ++block) {
      if (block == kIndexedBlockCount) run_checkpoint();
      write_blocks(kVolume, block, 1);
      wait_until_durable();
    }
    store->append_entry(kVolume, make_write(kBlockCount, kBlockCount - 1, 1));
    wait_until_durable();
    position = store->get_position();
    disk_id = store->get_disk_id();
    lose_power();
    image = get_disk().take_snapshot();
  }

  void restore_image() {
    store.reset();
    get_disk().restore_snapshot(image);
  }

  void add_bad_sectors(Location first, uint64_t count) {
    for (Location location = first; location < first + count; ++location) {
      get_file().add_bad_sector(location * kBlockBytes, /*is_permanent=*/true);
    }
  }

  Location find_data(uint64_t block) {
    const Buffer data = make_data(block, 1, block + 1);
    const auto is_data = [&](ByteSpan stored) { return are_equal(stored, data.span()); };
    return get_file().find_blocks(is_data).at(0) / kBlockBytes;
  }

  void add_bad_sectors_for_data(uint64_t block) { add_bad_sectors(find_data(block), 1); }

  // Writes and releases another copy, which causes a checkpoint unless the store fails or waits.
  void start_checkpoint() {
    constexpr VolumeId kOtherVolume{2};
    store->record_promise(kOtherVolume, Epoch{1}, {});
    store->append_entry(kOtherVolume, make_write(1, 0, 1));
    store->release_copy(kOtherVolume, Epoch{2});
    world.run_for(5s);
  }

  // Opens and uses the store while errors occur, and then checks it without them.
  void expect_no_loss_from_errors() {
    const Result<> opened = open_store();
    if (opened) start_checkpoint();
    const std::optional<Error> error = opened ? failure : opened.error();
    if (error) {
      EXPECT_EQ(error->code, ErrorCode::kIoError) << error->message;
    }
    lose_power();
    get_file().clear_bad_sectors();
    get_disk().set_conditions({});
    ASSERT_TRUE(open_store());
    expect_all_blocks();
  }

  void expect_all_blocks() {
    ASSERT_EQ(store->get_disk_id(), disk_id);
    ASSERT_GE(store->get_position(), position);
    store->advance_watermark(kVolume, kBlockCount);
    for (uint64_t block = 0; block < kBlockCount; ++block) {
      expect_blocks(kVolume, block, 1, block + 1);
    }
  }

  // Overwrites higher blocks, so that the cleaner runs and segments are reused.
  void write_twice_the_capacity(VolumeId volume) {
    for (uint64_t count = 0; count < 2 * options.capacity_bytes / kBlockBytes; ++count) {
      write_blocks(volume, kBlockCount + world.get_random().generate_below(200), 1);
      wait_until_durable();
    }
  }

  StorePosition position = 0;
  DiskId disk_id{};
  SimulatedDisk::Snapshot image;
};

TEST_F(StoreIoErrorTest, UnreadableRangeDuringOneRunLosesNothing) {
  const uint64_t end_location = get_file().get_size_bytes() / kBlockBytes;
  for (const uint64_t count : {1, 2, 5, 32}) {
    for (Location first = 0; first < end_location && !HasFailure(); ++first) {
      SCOPED_TRACE(fmt::format("first={} count={}", first, count));
      restore_image();
      add_bad_sectors(first, count);
      expect_no_loss_from_errors();
    }
  }
}

TEST_F(StoreIoErrorTest, OneBadSectorFailsOpeningOnlyAtTheLogEnd) {
  ASSERT_TRUE(open_store());
  world.run_for(5s);
  lose_power();
  image = get_disk().take_snapshot();
  const uint64_t end_location = get_file().get_size_bytes() / kBlockBytes + kMinSegmentBlocks;
  int failure_count = 0;
  for (Location location = 0; location < end_location; ++location) {
    restore_image();
    add_bad_sectors(location, 1);
    if (!open_store()) ++failure_count;
  }
  EXPECT_EQ(failure_count, 1);
}

TEST_F(StoreIoErrorTest, UnreadableBlocksBehindZeroedHeaderLoseNothing) {
  constexpr uint64_t kLoggedBlock = 20;
  const Location header_location = find_data(kLoggedBlock) - 1;
  for (const uint64_t count : {uint64_t{2}, uint64_t{kMinSegmentBlocks}}) {
    restore_image();
    get_file().write(header_location * kBlockBytes, {Buffer::allocate_zeroed(kBlockBytes)},
                     /*is_durable=*/true);
    add_bad_sectors(header_location + 1, count);
    expect_no_loss_from_errors();
  }
}

TEST_F(StoreIoErrorTest, FailureOfAnyOneOperationLosesNothing) {
  ASSERT_TRUE(open_store());
  const auto count_operations = [this] {
    const SimulatedDisk::Counters& counters = get_disk().get_counters();
    return counters.read_count + counters.write_count + counters.sync_count;
  };
  // This includes the operations that wrote the image, so it exceeds those of one run.
  start_checkpoint();
  const uint64_t operation_count = count_operations();
  for (uint64_t number = 1; number <= operation_count && !HasFailure(); ++number) {
    SCOPED_TRACE(fmt::format("failing_operation_number={}", number));
    restore_image();
    get_disk().set_conditions({.failing_operation_number = number});
    expect_no_loss_from_errors();
  }
}

TEST_F(StoreIoErrorTest, UnreadableIndexCountsAsHangAndEndsWithoutRestart) {
  ASSERT_TRUE(open_store());
  world.run_for(5s);
  ASSERT_TRUE(open_store());
  add_bad_sectors(kMinSegmentBlocks, get_file().get_size_bytes() / kBlockBytes);
  std::optional<ReadResult> result;
  store->read_blocks(kVolume, 0, 1, [&](ReadResult value) { result = std::move(value); });
  world.run_for(30s);
  ASSERT_FALSE(failure);
  EXPECT_FALSE(result);
  EXPECT_GE(store->get_oldest_io_age(), 29s);

  get_file().clear_bad_sectors();
  world.run_for(1s);
  EXPECT_TRUE(result && result->damaged_blocks.empty());
  EXPECT_LT(store->get_oldest_io_age(), 1s);
  expect_all_blocks();
}

TEST_F(StoreIoErrorTest, CleanerKeepsUnreadableBlock) {
  ASSERT_TRUE(open_store());
  store->advance_watermark(kVolume, kBlockCount);
  add_bad_sectors_for_data(1);
  write_twice_the_capacity(kVolume);
  ASSERT_GT(get_metric("unreadable_blocks_total"), 0U);
  get_file().clear_bad_sectors();
  expect_all_blocks();
}

TEST_F(StoreIoErrorTest, CleanerReportsUnreadableAndCorruptBlocks) {
  ASSERT_TRUE(open_store());
  store->advance_watermark(kVolume, kBlockCount);
  add_bad_sectors_for_data(1);
  corrupt_data_block(2, 3);
  write_twice_the_capacity(kVolume);
  EXPECT_THAT(reported_blocks, testing::ElementsAre(1, 2));
}

TEST_F(StoreIoErrorTest, QueriesReportDamageThatTheirCallersIgnore) {
  ASSERT_TRUE(open_store());
  add_bad_sectors_for_data(1);
  add_bad_sectors_for_data(2);
  corrupt_data_block(3, 4);
  store->read_blocks(kVolume, 1, 1, [](const ReadResult&) {});
  store->scan_blocks(kVolume, {.versions = SequenceRanges::make_complete(), .first_block = 2},
                     [](const ScanResult&) {});
  world.run_for(1s);
  EXPECT_THAT(reported_blocks, testing::ElementsAre(1, 2, 3));
}

TEST_F(StoreIoErrorTest, RecoveryReportsUnreadableDataInTheLog) {
  ASSERT_TRUE(open_store());
  run_checkpoint();
  write_blocks(kVolume, kBlockCount, 1);
  write_blocks(kVolume, 0, 1);
  wait_until_durable();
  add_bad_sectors_for_data(kBlockCount);
  restart_after_power_loss();
  EXPECT_THAT(reported_blocks, testing::ElementsAre(kBlockCount));
}

TEST_F(StoreIoErrorTest, SlowBadSectorIsReadRarelyUntilItsErrorEnds) {
  ASSERT_TRUE(open_store());
  get_disk().set_conditions({.read_error_latency = 7s});
  add_bad_sectors_for_data(20);
  const uint64_t& error_count = get_disk().get_counters().bad_sector_read_count;
  ASSERT_THAT(read_blocks(kVolume, 16, 8).damaged_blocks, testing::SizeIs(1));
  EXPECT_EQ(error_count, 2U);

  Duration max_io_age{};
  for (int second = 0; second < 3600; ++second) {
    store->read_blocks(kVolume, 16, 8, [](const ReadResult& result) {
      EXPECT_THAT(result.damaged_blocks, testing::SizeIs(1));
    });
    world.run_for(1s);
    max_io_age = std::max(max_io_age, store->get_oldest_io_age());
  }
  EXPECT_LE(error_count, 12U);
  EXPECT_LT(max_io_age, 100ms);

  get_file().clear_bad_sectors();
  world.run_for(11min);
  expect_all_blocks();
}

TEST_F(StoreIoErrorTest, SlowBadSectorServesAgainOnceItIsWritten) {
  ASSERT_TRUE(open_store());
  store->advance_watermark(kVolume, kBlockCount);
  get_disk().set_conditions({.read_error_latency = 7s});
  const Location location = find_data(20);
  get_file().add_bad_sector(location * kBlockBytes);
  ASSERT_THAT(read_blocks(kVolume, 20, 1).damaged_blocks, testing::SizeIs(1));
  EXPECT_TRUE(commit_entry(kVolume, EntryKind::kZero, 0, kBlockCount));
  // This ends long before the block's retry, and reads whatever is stored in its place.
  for (int round = 0; round < 500; ++round) {
    const Sequence sequence = write_blocks(kVolume, 0, 32);
    wait_until_durable();
    expect_blocks(kVolume, 0, 32, sequence);
  }
  EXPECT_FALSE(get_file().has_bad_sector(location * kBlockBytes, kBlockBytes));
}

TEST_F(StoreIoErrorTest, CleanerKeepsTailBlockThatWasUnreadableAtOpening) {
  constexpr VolumeId kOtherVolume{2};
  add_bad_sectors_for_data(kBlockCount - 1);
  ASSERT_TRUE(open_store());
  ASSERT_THAT(store->find_copy(kVolume)->tail.back().damaged_blocks, testing::SizeIs(1));
  get_file().clear_bad_sectors();
  store->record_promise(kOtherVolume, Epoch{1}, {});
  write_twice_the_capacity(kOtherVolume);
  expect_all_blocks();
}

TEST_F(StoreIoErrorTest, ZeroedSuperblocksAreNotTakenForEmptyFile) {
  for (const Location location : kSuperblockLocations) {
    get_file().write(location * kBlockBytes, {Buffer::allocate_zeroed(kBlockBytes)},
                     /*is_durable=*/true);
  }
  const uint64_t write_count = get_disk().get_counters().write_count;
  expect_open_failure(ErrorCode::kDamaged, "no valid superblock");
  EXPECT_EQ(get_disk().get_counters().write_count, write_count);
}

TEST_F(StoreIoErrorTest, ProbeRewritesABadSuperblockAndDoesNotReadItAgain) {
  for (const bool is_permanent : {false, true}) {
    restore_image();
    ASSERT_TRUE(open_store());
    world.run_for(10s);
    get_disk().set_conditions({.read_error_latency = 1s});
    const uint64_t offset_bytes = kSuperblockLocations[0] * kBlockBytes;
    get_file().add_bad_sector(offset_bytes, is_permanent);
    const auto count_errors_after_probes = [this] {
      for (int count = 0; count < 300; ++count) {
        store->probe_device();
        world.run_for(200ms);
      }
      return get_disk().get_counters().bad_sector_read_count;
    };
    const uint64_t error_count = count_errors_after_probes();
    EXPECT_EQ(get_file().has_bad_sector(offset_bytes, kBlockBytes), is_permanent);
    EXPECT_EQ(count_errors_after_probes(), error_count);
    EXPECT_FALSE(failure);
  }
}

TEST_F(StoreIoErrorTest, UnreadableSuperblockBesideDamagedOneIsNoDamage) {
  ASSERT_TRUE(open_store());
  world.run_for(5s);
  get_file().corrupt_byte(kSuperblockLocations[0] * kBlockBytes);
  add_bad_sectors(kSuperblockLocations[1], 1);
  store->probe_device();
  world.run_for(5s);
  EXPECT_FALSE(failure);
  expect_open_failure(ErrorCode::kIoError, "unreadable");
  get_file().clear_bad_sectors();
  ASSERT_TRUE(open_store());
  expect_all_blocks();
}

}  // namespace
}  // namespace buddy::storage
