// Sustained load on stores that are full or aged, and whose index exceeds their cache.

#include "simulator/known_miss.h"
#include "storage/testing/store_fixture.h"

namespace buddy::storage {
namespace {

class StoreLoadTest : public StoreTestBase {
 protected:
  static constexpr uint64_t kVolumeCount = 8;
  static constexpr Duration kLatency = 1ms;

  // Writes every block of the volumes, which together take `fill` of the usable capacity.
  void fill_store(uint64_t capacity_bytes, double fill) {
    format_store(capacity_bytes);
    volume_blocks_ = static_cast<uint64_t>(store->get_space_usage().capacity_bytes * fill) /
                     kVolumeCount / kBlockBytes / 64 * 64;
    for (uint64_t volume = 1; volume <= kVolumeCount; ++volume) {
      store->record_promise(VolumeId{volume}, Epoch{1}, {});
      for (uint64_t block = 0; block < volume_blocks_; block += 64) {
        ASSERT_NE(write_blocks(VolumeId{volume}, block, 64), 0U);
      }
    }
  }

  uint64_t get_block_count() const { return kVolumeCount * volume_blocks_; }
  VolumeId generate_volume() { return VolumeId{1 + random_.generate_below(kVolumeCount)}; }
  uint64_t generate_block() { return random_.generate_below(volume_blocks_); }

  void write_random_block() { ASSERT_NE(write_blocks(generate_volume(), generate_block(), 1), 0U); }

  // Returns the device blocks written per call of `write`.
  double measure_amplification(uint64_t count, const std::function<void()>& write) {
    const uint64_t start_bytes = get_metric("written_bytes_total");
    for (uint64_t index = 0; index < count && !HasFatalFailure(); ++index) write();
    return static_cast<double>(get_metric("written_bytes_total") - start_bytes) / kBlockBytes /
           count;
  }

  // Returns the longest wait of a mutation, in device operations.
  uint64_t measure_longest_wait(uint64_t count, const std::function<void()>& mutate) {
    get_disk().set_conditions({.minimum_latency = kLatency, .maximum_latency = kLatency});
    Duration longest{};
    for (uint64_t index = 0; index < count && !HasFatalFailure(); ++index) {
      const Duration start_time = world.get_time();
      mutate();
      longest = std::max(longest, world.get_time() - start_time);
    }
    return longest / kLatency;
  }

  Random& random_ = world.get_random();
  uint64_t volume_blocks_ = 0;
};

// A checkpoint visits every copy, and its manifest becomes garbage at the next one.
TEST_F(StoreLoadTest, ManyEmptyCopiesCauseNoChainOfCheckpoints) {
  constexpr uint64_t kCopyCount = 3000;
  format_store(64 * kGiB);
  for (uint64_t round = 1; round <= 4; ++round) {
    for (uint64_t volume = 1; volume <= kCopyCount; ++volume) {
      store->record_promise(VolumeId{volume}, Epoch{round}, {});
      store->set_copy_record(VolumeId{volume}, std::string(150, static_cast<char>(round)));
      if (volume % 4 == 0) write_blocks(VolumeId{volume}, 0, 1);
      world.run_for(1ms);
    }
  }
  // The 3,000 writes and the small mutations fill the log a few times.
  EXPECT_LE(get_metric("checkpoints_total"), 12U);
}

// Every pass rewrites the manifest, and a page of each copy that it touches.
TEST_F(StoreLoadTest, ManySmallCopiesCauseNoChainOfPasses) {
  constexpr uint64_t kCopyCount = 2000;
  constexpr uint64_t kCopyBlocks = 8;
  format_store(64 * kGiB);
  for (uint64_t volume = 1; volume <= kCopyCount; ++volume) {
    store->record_promise(VolumeId{volume}, Epoch{1}, {});
    store->set_copy_record(VolumeId{volume}, std::string(300, 'r'));
    write_blocks(VolumeId{volume}, 0, kCopyBlocks);
  }
  const auto write_alone = [&] {
    write_blocks(VolumeId{1 + random_.generate_below(kCopyCount)},
                 random_.generate_below(kCopyBlocks), 1);
    world.run_for(1ms);
  };
  EXPECT_LT(measure_amplification(2 * kCopyCount * kCopyBlocks, write_alone), 7);
}

TEST_F(StoreLoadTest, FullStoreNeitherStallsNorAmplifiesWrites) {
  options.cache_bytes = 512 * kKiB;
  fill_store(512 * kMiB, 1);
  measure_amplification(get_block_count() / 2, [this] { write_random_block(); });
  EXPECT_LT(measure_amplification(get_block_count() / 4, [this] { write_random_block(); }), 5);
  // A checkpoint takes about 60 device operations.
  EXPECT_LT(measure_longest_wait(get_block_count() / 4, [this] { write_random_block(); }), 15);
}

TEST_F(StoreLoadTest, ScatteredTrimsOfFullStoreStallNoWrite) {
  options.cache_bytes = 256 * kKiB;
  options.max_index_page_records = 64;
  fill_store(256 * kMiB, 0.9);
  const auto trim_and_write = [&] {
    commit_entry(generate_volume(), EntryKind::kZero, generate_block(), 1);
    if (random_.generate_bool(0.02)) write_random_block();
  };
  const uint64_t checkpoint_count = get_metric("checkpoints_total");
  EXPECT_LT(measure_longest_wait(50'000, trim_and_write), 15);
  // Each checkpoint merges a bounded number of changes.
  EXPECT_GT(get_metric("checkpoints_total") - checkpoint_count, 50'000U / 1024);
}

class RecoveredLogTest : public StoreLoadTest {
 protected:
  void recover_log(uint64_t log_bytes) {
    options.cache_bytes = 2 * kMiB;
    options.max_index_page_records = 16;
    fill_store(512 * kMiB, 0.5);
    // A checkpoint starts at 4 MiB of log, and writes stop at 10 MiB. Restarts keep it from
    // finishing.
    for (uint64_t count = 0; get_metric("log_bytes") < log_bytes; ++count) {
      ASSERT_LT(count, get_block_count());
      if (count % 32 == 0 && get_metric("log_bytes") >= 4 * kMiB) restart_after_power_loss();
      write_random_block();
    }
    restart_after_power_loss();
    ASSERT_GE(get_metric("log_bytes"), log_bytes);
  }
};

TEST_F(RecoveredLogTest, CheckpointOfFullRecoveredLogStallsNoWrite) {
  ASSERT_NO_FATAL_FAILURE(recover_log(10 * kMiB));
  check_known_miss<uint64_t>(measure_longest_wait(2048, [this] { write_random_block(); }), 6,
                             /*max_ratio=*/10,
                             "a log at its limit admits no write until its checkpoint ends");
}

TEST_F(RecoveredLogTest, CheckpointOfLongRecoveredLogStallsNoWrite) {
  ASSERT_NO_FATAL_FAILURE(recover_log(8 * kMiB));
  // A checkpoint reports no progress during its last four device operations.
  EXPECT_LE(measure_longest_wait(2048, [this] { write_random_block(); }), 6);
}

TEST_F(StoreLoadTest, ColdReadOfAgedStoreTakesTwoDeviceReads) {
  options.cache_bytes = 16 * kKiB;
  options.max_index_page_records = 64;
  fill_store(256 * kMiB, 0.5);
  for (uint64_t index = 0; index < get_block_count() / 4; ++index) write_random_block();
  restart_after_power_loss();
  world.run_for(100ms);
  const uint64_t read_count = get_metric("reads_total");
  for (int count = 0; count < 1000; ++count) read_blocks(generate_volume(), generate_block(), 1);
  EXPECT_LT(get_metric("reads_total") - read_count, 2050U);
}

TEST_F(StoreLoadTest, LoneWritesKeepSmallStoreSmall) {
  fill_store(8 * kTiB, 128.0 * kMiB / (7.2 * kTiB));
  // The fill was a burst, which may add garbage.
  world.run_for(5s);
  uint64_t max_file_bytes = 0;
  const auto write_alone = [&] {
    write_random_block();
    wait_until_durable();
    if (random_.generate_bool(0.01))
      max_file_bytes = std::max(max_file_bytes, get_file().get_allocated_bytes());
  };
  measure_amplification(get_block_count(), write_alone);
  const uint64_t read_count = get_metric("reads_total");
  const uint64_t moved_bytes = get_metric("cleaner_moved_bytes_total");
  // Includes one block for the intent record.
  EXPECT_LT(measure_amplification(get_block_count() / 2, write_alone), 5.9);
  const double size_ratio = max_file_bytes * 1.0 / (get_block_count() * kBlockBytes);
  EXPECT_LT(size_ratio, 1.55);
  // The cleaner's blocks alternate with headers, and share their device reads nevertheless.
  const uint64_t moved_count =
      (get_metric("cleaner_moved_bytes_total") - moved_bytes) / kBlockBytes;
  EXPECT_LT(get_metric("reads_total") - read_count, moved_count / 4);
}

TEST_F(StoreLoadTest, SteadyWritesReturnNoSpaceUntilTheyEnd) {
  options.max_tail_reserve_bytes = 64 * kMiB;
  fill_store(8 * kTiB, 64.0 * kMiB / (7.2 * kTiB));
  uint64_t file_bytes = 0;
  uint64_t returned_bytes = 0;
  const auto write_alone = [&] {
    write_random_block();
    world.run_for(1ms);
    const uint64_t previous_bytes = std::exchange(file_bytes, get_file().get_allocated_bytes());
    returned_bytes += subtract_saturating(previous_bytes, file_bytes);
  };
  measure_amplification(get_block_count(), write_alone);
  returned_bytes = 0;
  measure_amplification(get_block_count() / 2, write_alone);
  EXPECT_EQ(returned_bytes, 0U);
  world.run_for(10s);
  EXPECT_LT(get_file().get_allocated_bytes(), file_bytes);
}

// The writes take 60% of a device that serves one operation at a time.
TEST_F(StoreLoadTest, CleaningFormsNoQueueInBusyDevice) {
  constexpr uint64_t kBytesPerSecond = 16 * kMiB;
  fill_store(8 * kTiB, 64.0 * kMiB / (7.2 * kTiB));
  world.run_for(5s);
  get_disk().set_conditions({.operations_per_second = 1000, .bytes_per_second = kBytesPerSecond});
  Duration longest{};
  for (uint64_t count = 0; count < get_block_count(); ++count) {
    write_random_block();
    world.run_for(3300us);
    longest = std::max(longest, store->get_oldest_io_age());
  }
  EXPECT_GT(get_metric("cleaner_moved_bytes_total"), 16 * kMiB);
  EXPECT_LT(to_seconds(longest) * kBytesPerSecond, 768 * kKiB);
}

TEST_F(StoreLoadTest, BatchesOverlapOnlyIfDeviceHasNoQueue) {
  format_store(64 * kGiB);
  store->record_promise(kVolume, Epoch{1}, {});
  uint64_t block = 0;
  // Returns the batches that a write starts while another batch is being written.
  const auto count_overlapping_batches = [&](const DiskConditions& conditions) {
    get_disk().set_conditions(conditions);
    uint64_t batch_count = 0;
    for (int round = 0; round < 32; ++round) {
      write_blocks(kVolume, block++, 1);
      world.run_for(10us);
      const uint64_t flush_count = get_metric("flushes_total");
      write_blocks(kVolume, block++, 1);
      world.run_for(10us);
      batch_count += round >= 16 && get_metric("flushes_total") > flush_count ? 1 : 0;
      wait_until_durable();
    }
    return batch_count;
  };
  EXPECT_EQ(count_overlapping_batches({.minimum_latency = 2ms, .maximum_latency = 2ms}), 16U);
  EXPECT_EQ(count_overlapping_batches({.minimum_latency = 2ms, .maximum_latency = 6ms}), 0U);
}

TEST_F(StoreLoadTest, FileShrinksAgainAfterBurst) {
  fill_store(8 * kTiB, 256.0 * kMiB / (7.2 * kTiB));
  const uint64_t data_bytes = get_block_count() * kBlockBytes;
  EXPECT_LT(measure_amplification(2 * get_block_count(), [this] { write_random_block(); }), 1.7);
  EXPECT_LT(get_file().get_allocated_bytes(), data_bytes * 5 / 2);
  world.run_for(20s);
  EXPECT_LT(get_file().get_allocated_bytes(), data_bytes * 1.55);
}

TEST_F(StoreLoadTest, ReleaseEndsBurstAndReturnsSpace) {
  fill_store(8 * kTiB, 256.0 * kMiB / (7.2 * kTiB));
  for (const VolumeId volume : store->list_copies()) store->release_copy(volume, Epoch{2});
  world.run_for(10s);
  EXPECT_LT(get_file().get_allocated_bytes(), 16 * kMiB);
}

class StoreDefragmentationTest : public StoreLoadTest {
 protected:
  StoreDefragmentationTest() {
    fill_store(kGiB, 0.16);
    for (uint64_t index = 0; index < volume_blocks_; ++index)
      write_blocks(kVolume, generate_block(), 1);
    wait_until_durable();
  }

  // Reads the volume in order, and returns the device reads per 64 blocks.
  double measure_sequential_reads() {
    const uint64_t read_count = get_metric("reads_total");
    for (uint64_t block = 0; block < volume_blocks_; block += 64) {
      EXPECT_TRUE(read_blocks(kVolume, block, 64).damaged_blocks.empty());
    }
    return static_cast<double>(get_metric("reads_total") - read_count) * 64 / volume_blocks_;
  }
};

TEST_F(StoreLoadTest, ReadOfLongWriteSpansReplacedBlocks) {
  format_store(kGiB);
  const Sequence old_sequence = write_blocks(kVolume, 0, 64);
  wait_until_durable();
  Buffer expected = make_data(0, 64, old_sequence);
  for (const uint64_t block : {40, 3, 20, 21, 10}) {
    fill_block(get_block(expected, block).data(), block, write_blocks(kVolume, block, 1));
    wait_until_durable();
  }
  const auto count_reads = [&] {
    const uint64_t read_count = get_metric("reads_total");
    const ReadResult result = read_blocks(kVolume, 0, 64);
    EXPECT_TRUE(result.damaged_blocks.empty());
    EXPECT_TRUE(are_equal(result.data.span(), expected.span()));
    return get_metric("reads_total") - read_count;
  };
  EXPECT_LE(count_reads(), 1U + 5);

  // A bad sector in a replaced block is no damage, and delays only one read.
  const Buffer replaced = make_data(10, 1, old_sequence);
  get_file().add_bad_sector(
      get_file()
          .find_blocks([&](ByteSpan stored) { return are_equal(stored, replaced.span()); })
          .at(0),
      /*is_permanent=*/true);
  count_reads();
  EXPECT_EQ(count_reads(), 5U + 5);
}

TEST_F(StoreDefragmentationTest, IdleStoreDefragments) {
  world.run_for(10s);
  EXPECT_LT(measure_sequential_reads(), 2);
}

TEST_F(StoreDefragmentationTest, BusyStoreDefragmentsOnlyWhatIsReadSequentially) {
  const auto write_for_ten_seconds = [this] {
    for (int count = 0; count < 1000; ++count) {
      write_blocks(VolumeId{2}, 0, 1);
      world.run_for(10ms);
    }
  };
  write_for_ten_seconds();
  EXPECT_GT(measure_sequential_reads(), 32);
  write_for_ten_seconds();
  EXPECT_LT(measure_sequential_reads(), 2);
}

}  // namespace
}  // namespace buddy::storage
