#include <set>

#include "storage/geometry.h"
#include "storage/testing/store_fixture.h"

namespace buddy::storage {
namespace {

using testing::HasSubstr;

constexpr VolumeId kOtherVolume{2};

class StoreTest : public StoreTestBase {
 protected:
  uint64_t get_operation_count() {
    const SimulatedDisk::Counters& counters = get_disk().get_counters();
    return counters.read_count + counters.write_count + counters.sync_count;
  }

  // Returns the first block that was refused.
  uint64_t write_until_full() {
    uint64_t block = 0;
    while (write_blocks(kVolume, block, 16) != 0) block += 16;
    return block;
  }
};

TEST_F(StoreTest, RejectsTinyCapacity) {
  options.capacity_bytes = kMiB;
  expect_open_failure(ErrorCode::kInvalidArgument, "capacity_bytes=1048576");
}

TEST_F(StoreTest, GetsNewDiskIdOnlyOnEmptyFile) {
  const DiskId disk_id = store->get_disk_id();
  restart_after_power_loss();
  EXPECT_EQ(store->get_disk_id(), disk_id);
  store.reset();
  get_disk().wipe();
  ASSERT_TRUE(open_store());
  EXPECT_NE(store->get_disk_id(), disk_id);
}

TEST_F(StoreTest, KeepsOwnerRecordInLogAndCheckpoint) {
  const std::string record = std::string(255, '\0') + "x";
  store->set_owner_record("replaced");
  store->set_owner_record(record);
  restart_after_power_loss();
  EXPECT_EQ(store->get_owner_record(), record);
  run_checkpoint();
  restart_after_power_loss();
  EXPECT_EQ(store->get_owner_record(), record);
}

TEST_F(StoreTest, KeepsCopyRecordAndProposalUntilRelease) {
  const std::string record = std::string(5000, '\0') + "x";
  store->set_copy_record(kVolume, "replaced");
  store->set_copy_record(kVolume, record);
  store->record_promise(kVolume, Epoch{5}, DiskId{77});
  store->accept_prepare(kVolume, {.epoch = Epoch{6}});
  restart_after_power_loss();
  EXPECT_EQ(store->find_copy(kVolume)->record, record);
  run_checkpoint();
  restart_after_power_loss();
  EXPECT_EQ(store->find_copy(kVolume)->record, record);
  EXPECT_EQ(store->find_copy(kVolume)->proposed_epoch, Epoch{5});
  EXPECT_EQ(store->find_copy(kVolume)->proposed_candidate, DiskId{77});
  store->release_copy(kVolume, Epoch{9});
  restart_after_power_loss();
  EXPECT_EQ(store->find_copy(kVolume)->record, "");
}

TEST_F(StoreTest, OldReleasesAreErasedAndStillFence) {
  constexpr uint64_t kReleaseCount = 3000;
  for (uint64_t index = 1; index <= kReleaseCount; ++index) {
    store->release_copy(VolumeId{100 + index}, Epoch{100 + index});
  }
  run_checkpoint();
  run_checkpoint();
  restart_after_power_loss();
  EXPECT_LT(get_metric("live_bytes"), 64 * kKiB);
  for (uint64_t index = 1; index <= kReleaseCount; ++index) {
    const CopyState& copy = *store->find_copy(VolumeId{100 + index});
    EXPECT_FALSE(copy.exists);
    EXPECT_GE(copy.promise, Epoch{100 + index});
  }
  // A recent release fences no other volume, and none changes an existing copy.
  EXPECT_LT(store->find_copy(kOtherVolume)->promise, Epoch{kReleaseCount});
  EXPECT_EQ(store->find_copy(kVolume)->promise, Epoch{1});
  store->write_extents(VolumeId{101}, Epoch{5000}, {}, {});
  EXPECT_GE(store->find_copy(VolumeId{101})->promise, Epoch{101});
}

TEST_F(StoreTest, CommitsSimultaneousWritesWithOneBatch) {
  wait_until_durable();
  const uint64_t operation_count = get_operation_count();
  for (uint64_t block = 0; block < 20; ++block) write_blocks(kVolume, block * 7, 1);
  wait_until_durable();
  // The batch and its intent record.
  EXPECT_EQ(get_operation_count(), operation_count + 2);
}

TEST_F(StoreTest, LoneWritesNeedNoExtraBatchForWatermarks) {
  format_store(kGiB);
  store->record_promise(kOtherVolume, Epoch{1}, {});
  write_blocks(kOtherVolume, 0, 1);
  world.run_for(100ms);
  const uint64_t operation_count = get_operation_count();
  for (uint64_t block = 0; block < 10; ++block) {
    write_blocks(kVolume, block, 1);
    world.run_for(700ms);
  }
  // Each write takes its batch, an intent record and a seal.
  EXPECT_EQ(get_operation_count(), operation_count + 30);
  restart_after_power_loss();
  EXPECT_EQ(store->find_copy(kOtherVolume)->watermark, 1U);
}

TEST_F(StoreTest, PersistsWatermarkWithoutAdvancingPosition) {
  store->append_entry(kVolume, make_write(1, 0, 1));
  wait_until_durable();
  const StorePosition position = store->get_position();
  store->advance_watermark(kVolume, 1);
  world.run_for(1100ms);
  restart_after_power_loss();
  EXPECT_EQ(store->find_copy(kVolume)->watermark, 1U);
  EXPECT_EQ(store->get_position(), position);
}

TEST_F(StoreTest, AcceptsLargestPrepareAtomically) {
  PreparedLog log{.epoch = Epoch{9}, .start_sequence = 100};
  for (uint64_t index = 0; index < kMaxTailEntries; ++index) {
    log.tail.push_back(make_write(101 + index, index * 2, 2));
  }
  wait_until_durable();
  const SimulatedDisk::Snapshot snapshot = get_disk().take_snapshot();
  std::set<size_t> tail_sizes;
  for (Duration delay = 0s; !tail_sizes.contains(kMaxTailEntries); delay += 500us) {
    store.reset();
    get_disk().restore_snapshot(snapshot);
    ASSERT_TRUE(open_store());
    ASSERT_TRUE(wait_until_writable(kMaxTailBytes));
    store->accept_prepare(kVolume, log);
    world.run_for(delay);
    lose_power();
    ASSERT_TRUE(open_store());
    // A later mutation must not complete the truncated one.
    store->record_promise(kOtherVolume, Epoch{1}, {});
    restart_after_power_loss();
    const CopyState& copy = *store->find_copy(kVolume);
    EXPECT_EQ(copy.promise == log.epoch, !copy.tail.empty());
    tail_sizes.insert(copy.tail.size());
  }
  EXPECT_THAT(tail_sizes, testing::ElementsAre(0, kMaxTailEntries));
}

TEST_F(StoreTest, ScatteredTailPinsNeitherLogNorSegments) {
  store->record_promise(kOtherVolume, Epoch{1}, {});
  for (Sequence sequence = 1; sequence <= 300; ++sequence) {
    store->append_entry(kOtherVolume, make_write(sequence, sequence, 1));
    ASSERT_NE(write_blocks(kVolume, 0, 32), 0U);
  }
  world.run_for(5s);
  EXPECT_LT(get_file().get_allocated_bytes(), 6 * kMiB);
  restart_after_power_loss();
  ASSERT_EQ(store->find_copy(kOtherVolume)->tail.size(), 300U);
  store->advance_watermark(kOtherVolume, 300);
  expect_blocks(kOtherVolume, 17, 1, 17);
}

TEST_F(StoreTest, IdleStoreHasNoIoAndNoTimer) {
  for (uint64_t index = 0; index < 500; ++index) write_blocks(kVolume, index % 50 * 3, 4);
  world.run_for(5s);
  const uint64_t event_count = world.get_event_count();
  world.run_for(1h);
  EXPECT_EQ(world.get_event_count(), event_count);
}

TEST_F(StoreTest, SmallCopiesUseLittleSpaceOfLargeCapacity) {
  format_store(8 * kTiB);
  for (uint64_t volume = 1; volume <= 150; ++volume)
    store->record_promise(VolumeId{volume}, Epoch{1}, {});
  Random& random = world.get_random();
  for (int index = 0; index < 6000; ++index) {
    write_blocks(VolumeId{1 + random.generate_below(150)}, random.generate_below(8), 1);
    wait_until_durable();
  }
  world.run_for(5s);
  EXPECT_LE(get_file().get_allocated_bytes(), 23 * kMiB);
}

TEST_F(StoreTest, ReturnsSpaceAfterRelease) {
  write_until_full();
  store->release_copy(kVolume, Epoch{5});
  world.run_for(5s);
  EXPECT_LT(get_file().get_allocated_bytes(), 2 * kMiB);
  restart_after_power_loss();
  EXPECT_EQ(store->find_copy(kVolume)->promise, Epoch{5});
  EXPECT_TRUE(store->list_copies().empty());
}

// A deallocation locks the file, and so delays the writes of the other copies.
TEST_F(StoreTest, ReturnsSpaceInShortRuns) {
  write_until_full();
  store->release_copy(kVolume, Epoch{5});
  uint64_t allocated_bytes = get_file().get_allocated_bytes();
  uint64_t longest_run_bytes = 0;
  for (Duration elapsed{}; elapsed < 5s; elapsed += 40us) {
    world.run_for(40us);
    const uint64_t previous_bytes =
        std::exchange(allocated_bytes, get_file().get_allocated_bytes());
    longest_run_bytes =
        std::max(longest_run_bytes, subtract_saturating(previous_bytes, allocated_bytes));
  }
  EXPECT_EQ(longest_run_bytes,
            8 * Geometry::choose_segment_blocks(options.capacity_bytes) * kBlockBytes);
}

TEST_F(StoreTest, ZeroesWholeVolumeWithOneTombstone) {
  write_blocks(kVolume, 1'000'000, 8);
  run_checkpoint();
  const Sequence sequence = store->find_copy(kVolume)->watermark + 1;
  store->append_entry(kVolume, {sequence, EntryKind::kZero, 0, kMaxVolumeBlocks});
  store->advance_watermark(kVolume, sequence);
  world.run_for(5s);
  EXPECT_EQ(store->find_copy(kVolume)->stored_bytes, 0U);
  const std::vector<Extent> extents = scan_blocks(kVolume, {SequenceRanges::make_complete()});
  ASSERT_EQ(extents.size(), 1U);
  EXPECT_EQ(extents[0].block_count, kMaxVolumeBlocks);
}

TEST_F(StoreTest, ScanCountsTombstonesAgainstItsByteLimit) {
  Sequence sequence = write_blocks(kVolume, 0, 1);
  for (uint64_t block = 0; block < 200; ++block) {
    store->append_entry(kVolume, {++sequence, EntryKind::kZero, block, 1});
  }
  store->advance_watermark(kVolume, sequence);
  const ScanRequest request{.versions = SequenceRanges::make_complete(),
                            .max_data_bytes = kBlockBytes};
  std::optional<ScanResult> result;
  store->scan_blocks(kVolume, request, [&](ScanResult scanned) { result = std::move(scanned); });
  world.run_for(1s);
  ASSERT_TRUE(result);
  EXPECT_EQ(result->extents.size(), 128U);
  EXPECT_EQ(result->next_block, 128U);
}

TEST_F(StoreTest, ScanReadsOnlyChangedPages) {
  options.max_index_page_records = 16;
  format_store(options.capacity_bytes);
  Sequence sequence = 0;
  for (uint64_t index = 0; index < 600; ++index) sequence = write_blocks(kVolume, index * 256, 1);
  write_blocks(kVolume, 77'777, 1);
  run_checkpoint();
  restart_after_power_loss();
  world.run_for(1s);
  const uint64_t operation_count = get_operation_count();
  EXPECT_EQ(scan_blocks(kVolume, {{{sequence, kMaxSequence}}}).size(), 1U);
  EXPECT_LE(get_operation_count(), operation_count + 2);
  EXPECT_EQ(scan_blocks(kVolume, {{{0, sequence}}}).size(), 600U);
}

TEST_F(StoreTest, ReadsConsecutiveBlocksWithOneOperation) {
  write_blocks(kVolume, 0, 20);
  wait_until_durable();
  const uint64_t operation_count = get_operation_count();
  expect_blocks(kVolume, 0, 20, 1);
  EXPECT_EQ(get_operation_count(), operation_count + 1);
}

TEST_F(StoreTest, SustainsOverwritesAtFullCapacity) {
  const uint64_t block_count = store->get_space_usage().capacity_bytes / kBlockBytes;
  for (uint64_t block = 0; block < block_count; ++block)
    ASSERT_NE(write_blocks(kVolume, block, 1), 0U);
  for (uint64_t index = 0; index < 2 * block_count; ++index) {
    ASSERT_NE(write_blocks(kVolume, world.get_random().generate_below(block_count), 1), 0U);
  }
  EXPECT_TRUE(wait_until_writable(kMaxTailBytes));
  EXPECT_GT(get_metric("cleaner_moved_bytes_total"), 0U);
  const std::vector<uint64_t> offsets = get_file().find_blocks([](ByteSpan) { return true; });
  EXPECT_LT(offsets.back(), options.capacity_bytes);
}

TEST_F(StoreTest, SlowCheckpointPacesWritesInsteadOfStallingThem) {
  options.cache_bytes = 2 * kMiB;
  format_store(kGiB);
  constexpr uint64_t kBlockCount = 16384;
  for (uint64_t block = 0; block < kBlockCount; block += 64) write_blocks(kVolume, block, 64);
  // Each operation takes equally long, so the cleaner's small reads fall behind the log.
  constexpr Duration kLatency = 10ms;
  get_disk().set_conditions({.minimum_latency = kLatency, .maximum_latency = kLatency});
  Duration longest_delay{};
  for (uint64_t index = 0; index < 2 * kBlockCount; ++index) {
    const Duration start_time = world.get_time();
    write_blocks(kVolume, world.get_random().generate_below(kBlockCount), 1);
    longest_delay = std::max(longest_delay, world.get_time() - start_time);
  }
  EXPECT_GT(get_metric("cleaner_moved_bytes_total"), 0U);
  // Simulated time, in device operations. A whole checkpoint takes about 100.
  EXPECT_LT(longest_delay / kLatency, 30);
}

TEST_F(StoreTest, FullStoreServesReadsAndRecoversAfterZeroing) {
  const uint64_t block_count = write_until_full();
  EXPECT_GE(block_count * kBlockBytes, store->get_space_usage().capacity_bytes);
  restart_after_power_loss();
  world.run_for(5s);
  EXPECT_TRUE(is_full());
  expect_blocks(kVolume, 0, 16, 1);
  const Sequence sequence = store->find_copy(kVolume)->get_last_sequence() + 1;
  store->append_entry(kVolume, {sequence, EntryKind::kZero, 0, block_count / 2});
  store->advance_watermark(kVolume, sequence);
  wait_until([this] { return !is_full(); });
  EXPECT_NE(write_blocks(kVolume, 0, 16), 0U);
}

TEST_F(StoreTest, FullFileSystemRefusesDataAndRecovers) {
  get_disk().set_conditions({.is_full = true});
  write_until_full();
  store->record_promise(kOtherVolume, Epoch{3}, {});
  wait_until_durable();
  expect_blocks(kVolume, 0, 16, 1);
  restart_after_power_loss();
  EXPECT_EQ(store->find_copy(kOtherVolume)->promise, Epoch{3});
  EXPECT_TRUE(is_full());

  get_disk().set_conditions({});
  wait_until([this] { return !is_full(); });
  EXPECT_NE(write_blocks(kVolume, 0, kMaxEntryBlocks), 0U);
}

TEST_F(StoreTest, ReleaseFreesSpaceOnFullFileSystem) {
  for (uint64_t block = 0; block < 2048; block += 16) write_blocks(kVolume, block, 16);
  get_disk().set_conditions({.is_full = true});
  while (write_blocks(kVolume, 2048 + store->get_position() * 16, 16) != 0) continue;
  store->release_copy(kVolume, Epoch{2});
  world.run_for(5s);
  EXPECT_LT(get_file().get_allocated_bytes(), 2 * kMiB);
  EXPECT_FALSE(is_full());
}

TEST_F(StoreTest, FormattingFailsOnFullFileSystem) {
  store.reset();
  get_disk().wipe();
  get_disk().set_conditions({.is_full = true});
  expect_open_failure(ErrorCode::kNoSpace, "write at offset_bytes=0");
}

TEST_F(StoreTest, FailedWriteFailsStoreAndStopsCallbacks) {
  wait_until_durable();
  const StorePosition position = store->get_position();
  get_disk().set_conditions({.error_probability = 1});
  write_blocks(kVolume, 0, 1);
  wait_until([this] { return failure.has_value(); });
  EXPECT_THAT(std::exchange(failure, std::nullopt).value_or(Error{}).message,
              HasSubstr("write at"));

  get_disk().set_conditions({});
  store->record_promise(kVolume, Epoch{8}, {});
  store->read_blocks(kVolume, 0, 1, [](const ReadResult&) { FAIL(); });
  world.run_for(10s);
  EXPECT_FALSE(failure);
  EXPECT_FALSE(store->can_write(kBlockBytes));
  EXPECT_EQ(store->get_durable_position(), position);
  ASSERT_TRUE(open_store());
  EXPECT_EQ(store->find_copy(kVolume)->promise, Epoch{1});
}

TEST_F(StoreTest, HungDiskShowsInIoAgeAndBoundsPendingData) {
  format_store(kGiB);
  get_disk().set_conditions({.is_hung = true});
  for (uint64_t block = 0; store->can_write(kBlockBytes); ++block) write_blocks(kVolume, block, 1);
  world.run_for(3s);
  EXPECT_GE(store->get_oldest_io_age(), 3s);
  get_disk().set_conditions({});
  world.run_for(5s);
  EXPECT_EQ(store->get_oldest_io_age(), 0s);
  EXPECT_EQ(store->get_durable_position(), store->get_position());
}

TEST_F(StoreTest, CallbackMayDestroyStore) {
  write_blocks(kVolume, 0, 1);
  store->read_blocks(kVolume, 0, 1, [this](const ReadResult&) { store.reset(); });
  store->read_blocks(kVolume, 0, 1, [](const ReadResult&) { FAIL(); });
  world.run_for(5s);
  EXPECT_EQ(store, nullptr);
}

}  // namespace
}  // namespace buddy::storage
