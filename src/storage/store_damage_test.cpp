// One test per kind of corruption.

#include "storage/index_manifest.h"
#include "storage/testing/store_fixture.h"

namespace buddy::storage {
namespace {

class StoreDamageTest : public StoreTestBase {
 protected:
  // Writes blocks 0 to 2 with the versions 1 to 3, in one batch each.
  StoreDamageTest() {
    wait_until_durable();
    for (uint64_t block = 0; block < 3; ++block) {
      write_blocks(kVolume, block, 1);
      wait_until_durable();
    }
  }

  Buffer read_location(Location location) {
    Buffer block = Buffer::allocate(kBlockBytes);
    get_file().read(location * kBlockBytes, block.span());
    return block;
  }

  Superblock read_superblock() { return decode_superblock(read_location(0).span()).value(); }

  Manifest read_manifest() {
    const Buffer page = read_location(read_superblock().manifest.location);
    return decode_manifest(page.span().subspan(sizeof(BlockPointer))).value();
  }

  Location find_index_page() {
    return restore_index(read_manifest())->copies.at(kVolume)[0].runs.at(0)->get_page(0).location;
  }

  Location find_data(uint64_t block, Sequence version) {
    const Buffer data = make_data(block, 1, version);
    const auto is_data = [&](ByteSpan stored) { return are_equal(stored, data.span()); };
    return get_file().find_blocks(is_data).at(0) / kBlockBytes;
  }

  // Returns the location of the header of the batch that wrote `block`.
  Location find_batch(uint64_t block) { return find_data(block, block + 1) - 1; }

  void corrupt_location(Location location) { get_file().corrupt_byte(location * kBlockBytes + 30); }

  Location get_second_copy(Location page) { return page + read_superblock().segment_blocks / 2; }

  void corrupt_both_copies(Location location) {
    corrupt_location(location);
    corrupt_location(get_second_copy(location));
  }

  void zero_locations(Location first, uint64_t block_count) {
    get_file().write(first * kBlockBytes, {Buffer::allocate_zeroed(block_count * kBlockBytes)},
                     /*is_durable=*/true);
  }

  // The second copy can be damaged too once the first has been restored from it.
  void expect_recovery_from_either_copy(Location first, Location second) {
    for (const Location location : {first, second}) {
      corrupt_location(location);
      restart_after_power_loss();
      expect_blocks(kVolume, 1, 1, 2);
    }
  }

  void expect_mark_after_interrupted_opening(bool may_lack_only_writes) {
    const SimulatedDisk::Snapshot snapshot = get_disk().take_snapshot();
    get_disk().set_conditions({.minimum_latency = 1ms, .maximum_latency = 1ms});
    for (Duration delay = 0ms; delay < 20ms; delay += 500us) {
      store.reset();
      get_disk().restore_snapshot(snapshot);
      start_opening();
      world.run_for(delay);
      lose_power();
      ASSERT_TRUE(open_store());
      EXPECT_TRUE(store->find_copy(kVolume)->is_truncated) << delay.count();
      EXPECT_LE(store->find_copy(kVolume)->lacks_only_writes, may_lack_only_writes)
          << delay.count();
    }
  }

  void expect_damaged_block(uint64_t block, Sequence version) {
    const ReadResult result = read_blocks(kVolume, 0, 3);
    ASSERT_EQ(result.damaged_blocks.size(), 1U);
    EXPECT_EQ(result.damaged_blocks[0].block, block);
    EXPECT_EQ(result.damaged_blocks[0].version, version);
    EXPECT_EQ(scan_blocks(kVolume, {{{version - 1, version}}, block}).at(0).kind,
              ExtentKind::kDamaged);
  }
};

TEST_F(StoreDamageTest, TornLastBatchEndsLog) {
  const StorePosition position = store->get_position();
  corrupt_data_block(2, 3);
  restart_after_power_loss();
  EXPECT_EQ(store->get_position(), position - 1);
}

TEST_F(StoreDamageTest, DroppedBatchMarksItsCopyUntilCleared) {
  constexpr VolumeId kIdleVolume{2};
  store->record_promise(kIdleVolume, Epoch{1}, {});
  restart_after_power_loss();
  EXPECT_FALSE(store->find_copy(kVolume)->is_truncated);
  const Sequence sequence = write_blocks(kVolume, 0, 1);
  wait_until_durable();
  corrupt_data_block(0, sequence);
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    if (restart_count == 2) run_checkpoint();
    restart_after_power_loss();
    EXPECT_TRUE(store->find_copy(kVolume)->is_truncated);
    EXPECT_FALSE(store->find_copy(kIdleVolume)->is_truncated);
    world.run_for(100ms);
  }
  store->clear_truncation(kVolume);
  restart_after_power_loss();
  EXPECT_FALSE(store->find_copy(kVolume)->is_truncated);
}

TEST_F(StoreDamageTest, TruncationSurvivesPowerLossDuringOpening) {
  corrupt_data_block(2, 3);
  expect_mark_after_interrupted_opening(/*may_lack_only_writes=*/true);
}

TEST_F(StoreDamageTest, UnknownLossSurvivesPowerLossDuringOpening) {
  zero_locations(find_batch(1), 6);
  expect_mark_after_interrupted_opening(/*may_lack_only_writes=*/false);
}

TEST_F(StoreDamageTest, LostHeaderBeforeIntactBatchMarksEveryCopy) {
  format_store(kGiB);
  wait_until_durable();
  // Two concurrent batches, whose headers are too large to share a block.
  for (uint64_t block = 0; block < 80; ++block) write_blocks(kVolume, block, 1);
  wait_until_durable();
  const Location location = find_batch(0);
  const BatchHeader header =
      decode_batch_header(read_location(location).span(), read_superblock().log_secret).value();
  zero_locations(location, header.fields.next_location - location);
  restart_after_power_loss();
  EXPECT_TRUE(store->find_copy(kVolume)->is_truncated);
}

TEST_F(StoreDamageTest, DiscardedBatchStaysDiscardedWhenItsDataReappears) {
  const Location data_location = find_data(2, 3);
  corrupt_location(data_location);
  restart_after_power_loss();
  const StorePosition position = store->get_position();
  // As if a torn retry had rewritten only the data.
  corrupt_location(data_location);
  restart_after_power_loss();
  EXPECT_EQ(store->get_position(), position);
}

TEST_F(StoreDamageTest, DamagedDataInLogIsReportedAndRepaired) {
  corrupt_data_block(0, 1);
  restart_after_power_loss();
  expect_damaged_block(0, 1);
  store->repair_block(kVolume, {0, 1}, make_data(0, 1, 1));
  restart_after_power_loss();
  expect_blocks(kVolume, 0, 1, 1);
}

TEST_F(StoreDamageTest, DamagedDataInLastBatchOfIdleStoreIsNotTornWrite) {
  world.run_for(2s);
  corrupt_data_block(2, 3);
  restart_after_power_loss();
  expect_damaged_block(2, 3);
}

TEST_F(StoreDamageTest, DamagedDataInSealedBatchIsNotTornWrite) {
  world.run_for(30ms);
  corrupt_data_block(2, 3);
  restart_after_power_loss();
  ASSERT_EQ(store->find_copy(kVolume)->get_last_sequence(), 3);
  EXPECT_THAT(store->find_copy(kVolume)->tail.back().damaged_blocks, testing::ElementsAre(2));
}

// After 2 s, the erased range includes the confirming batch.
TEST_F(StoreDamageTest, ErasedEndOfSealedLogMarksItsCopy) {
  for (const Duration idle_time : {30ms, 2000ms}) {
    store->clear_truncation(kVolume);
    const Sequence sequence = write_blocks(kVolume, 5, 1);
    wait_until_durable();
    world.run_for(idle_time);
    zero_locations(find_data(5, sequence) - 1, 16);
    restart_after_power_loss();
    EXPECT_TRUE(store->find_copy(kVolume)->is_truncated) << idle_time.count();
    EXPECT_FALSE(store->find_copy(kVolume)->lacks_only_writes) << idle_time.count();
  }
}

TEST_F(StoreDamageTest, ErasedUnsealedBatchMarksOnlyItsCopy) {
  constexpr VolumeId kIdleVolume{2};
  store->record_promise(kIdleVolume, Epoch{1}, {});
  wait_until_durable();
  const Sequence sequence = write_blocks(kVolume, 5, 1);
  wait_until_durable();
  zero_locations(find_data(5, sequence) - 1, 3);
  restart_after_power_loss();
  EXPECT_TRUE(store->find_copy(kVolume)->is_truncated);
  EXPECT_FALSE(store->find_copy(kIdleVolume)->is_truncated);
  run_checkpoint();
  restart_after_power_loss();
  EXPECT_TRUE(store->find_copy(kVolume)->lacks_only_writes);
}

TEST_F(StoreDamageTest, DroppedBatchWithAnotherEntryLacksMoreThanWrites) {
  for (const EntryKind kind : {EntryKind::kAttach, EntryKind::kSnapshot}) {
    store->clear_truncation(kVolume);
    wait_until_durable();
    commit_entry(kVolume, kind);
    const Sequence sequence = write_blocks(kVolume, 5, 1);
    wait_until_durable();
    corrupt_data_block(5, sequence);
    restart_after_power_loss();
    EXPECT_TRUE(store->find_copy(kVolume)->is_truncated);
    EXPECT_FALSE(store->find_copy(kVolume)->lacks_only_writes);
  }
}

// The intent record of the third write confirms the second.
TEST_F(StoreDamageTest, UnknownLossLastsUntilCleared) {
  zero_locations(find_batch(1), 6);
  restart_after_power_loss();
  EXPECT_FALSE(store->find_copy(kVolume)->lacks_only_writes);
  const Sequence sequence = write_blocks(kVolume, 5, 1);
  wait_until_durable();
  corrupt_data_block(5, sequence);
  restart_after_power_loss();
  run_checkpoint();
  restart_after_power_loss();
  EXPECT_TRUE(store->find_copy(kVolume)->is_truncated);
  EXPECT_FALSE(store->find_copy(kVolume)->lacks_only_writes);
  store->clear_truncation(kVolume);
  restart_after_power_loss();
  EXPECT_FALSE(store->find_copy(kVolume)->is_truncated);
}

TEST_F(StoreDamageTest, PowerLossOftenDropsOnlyKnownWrites) {
  int truncation_count = 0;
  int known_count = 0;
  for (int crash_count = 0; crash_count < 200; ++crash_count) {
    for (uint64_t count = 1 + world.get_random().generate_below(8); count > 0; --count) {
      write_blocks(kVolume, 0, 1 + world.get_random().generate_below(20));
      world.run_for(world.get_random().generate_between(0us, 200us));
    }
    lose_power();
    ASSERT_TRUE(open_store());
    truncation_count += store->find_copy(kVolume)->is_truncated ? 1 : 0;
    known_count += store->find_copy(kVolume)->lacks_only_writes ? 1 : 0;
    store->clear_truncation(kVolume);
    wait_until_durable();
  }
  EXPECT_GT(known_count, truncation_count / 2);
}

TEST_F(StoreDamageTest, SealOfEarlierSessionConfirmsNoLaterBatch) {
  world.run_for(30ms);
  zero_locations(find_batch(0), 16);
  restart_after_power_loss();
  const Sequence sequence = write_blocks(kVolume, 5, 1);
  wait_until_durable();
  corrupt_data_block(5, sequence);
  restart_after_power_loss();
  EXPECT_EQ(store->find_copy(kVolume)->get_last_sequence(), sequence - 1);
}

TEST_F(StoreDamageTest, EarlierSessionSurvivesDamageToHeaderAndData) {
  for (int restart_count = 0; restart_count < 20; ++restart_count) {
    restart_after_power_loss();
    if (restart_count % 8 == 0) write_blocks(kVolume, 5, 1);
  }
  zero_locations(find_batch(1), 2);
  ASSERT_NO_FATAL_FAILURE(restart_after_power_loss());
  expect_damaged_block(1, 2);
}

TEST_F(StoreDamageTest, TrailerOfDroppedBatchDoesNotReplaceLostHeader) {
  const Sequence sequence = write_blocks(kVolume, 5, 8);
  wait_until_durable();
  const Location location = find_data(5, sequence) - 1;
  corrupt_data_block(5, sequence);
  // The truncation mark is a shorter batch with the same number and location.
  restart_after_power_loss();
  world.run_for(30ms);
  restart_after_power_loss();
  zero_locations(location, 3);
  expect_open_failure(ErrorCode::kDamaged, "durable log batch");
}

TEST_F(StoreDamageTest, UnreadableTailIsReloadedUnlessThePromiseChanges) {
  store->append_entry(kVolume, make_write(4, 1, 2));
  wait_until_durable();
  get_file().add_bad_sector(find_data(2, 4) * kBlockBytes);
  restart_after_power_loss();
  const LogEntry& entry = store->find_copy(kVolume)->tail.back();
  store->reload_tail(kVolume);
  world.run_for(2s);
  EXPECT_THAT(entry.damaged_blocks, testing::ElementsAre(2));

  get_file().clear_bad_sectors();
  store->reload_tail(kVolume);
  store->record_promise(kVolume, Epoch{2}, {});
  world.run_for(2s);
  EXPECT_THAT(entry.damaged_blocks, testing::ElementsAre(2));

  store->reload_tail(kVolume);
  world.run_for(2s);
  EXPECT_THAT(entry.damaged_blocks, testing::IsEmpty());
  EXPECT_TRUE(are_equal(entry.data.span(), make_data(1, 2, 4).span()));
}

TEST_F(StoreDamageTest, TailIsReloadedBeyondAPermanentReadError) {
  store->append_entry(kVolume, make_write(4, 1, 1));
  store->append_entry(kVolume, make_write(5, 2, 1));
  wait_until_durable();
  const uint64_t bad_offset_bytes = find_data(1, 4) * kBlockBytes;
  get_file().add_bad_sector(bad_offset_bytes);
  get_file().add_bad_sector(find_data(2, 5) * kBlockBytes);
  restart_after_power_loss();
  const std::deque<LogEntry>& tail = store->find_copy(kVolume)->tail;
  ASSERT_THAT(tail.back().damaged_blocks, testing::ElementsAre(2));
  get_file().clear_bad_sectors();
  get_file().add_bad_sector(bad_offset_bytes);
  store->reload_tail(kVolume);
  world.run_for(2s);
  EXPECT_THAT(tail.front().damaged_blocks, testing::ElementsAre(1));
  EXPECT_THAT(tail.back().damaged_blocks, testing::IsEmpty());
}

TEST_F(StoreDamageTest, RepairDoesNotRevertNewerWrite) {
  const Sequence sequence = write_blocks(kVolume, 0, 1);
  run_checkpoint();
  store->repair_block(kVolume, {0, 1}, make_data(0, 1, 1));
  expect_blocks(kVolume, 0, 1, sequence);
}

TEST_F(StoreDamageTest, CleanerPreservesDamage) {
  const Location location = find_data(1, 2);
  corrupt_location(location);
  const Buffer damaged = read_location(location);
  while (are_equal(read_location(location).span(), damaged.span())) {
    write_blocks(kVolume, 10 + world.get_random().generate_below(200), 1);
    wait_until_durable();
  }
  restart_after_power_loss();
  expect_damaged_block(1, 2);
}

TEST_F(StoreDamageTest, DamagedTailMarksOnlyThatBlock) {
  store->append_entry(kVolume, make_write(4, 1, 2));
  world.run_for(2s);
  corrupt_data_block(2, 4);
  restart_after_power_loss();
  const auto expect_marked_entry = [this](VolumeId volume) {
    const LogEntry& entry = store->find_copy(volume)->tail.at(0);
    EXPECT_THAT(entry.damaged_blocks, testing::ElementsAre(2));
    EXPECT_TRUE(are_equal(get_block(entry.data, 0).span(), make_data(1, 1, 4).span()));
  };
  expect_marked_entry(kVolume);
  // The mark survives both a prepare in the log and a checkpoint.
  store->accept_prepare(kVolume, {Epoch{2}, 3, 3, {}, {store->find_copy(kVolume)->tail[0]}});
  restart_after_power_loss();
  expect_marked_entry(kVolume);
  run_checkpoint();
  restart_after_power_loss();
  expect_marked_entry(kVolume);

  store->advance_watermark(kVolume, 4);
  expect_damaged_block(2, 4);
  store->repair_block(kVolume, {2, 4}, make_data(2, 1, 4));
  expect_blocks(kVolume, 1, 2, 4);
}

TEST_F(StoreDamageTest, UnreadableBlockOfLongReadIsReportedAlone) {
  const Sequence sequence = write_blocks(kVolume, 0, 3);
  wait_until_durable();
  get_file().add_bad_sector(find_data(1, sequence) * kBlockBytes, /*is_permanent=*/true);
  expect_damaged_block(1, sequence);
  // The batch is the last one and unconfirmed, yet it is not taken for a torn write.
  restart_after_power_loss();
  store->advance_watermark(kVolume, sequence);
  expect_damaged_block(1, sequence);
  store->repair_block(kVolume, {1, sequence}, make_data(1, 1, sequence));
  expect_blocks(kVolume, 0, 3, sequence);
  EXPECT_FALSE(failure);
}

TEST_F(StoreDamageTest, CleanerMovesAroundUnreadableBlock) {
  get_file().add_bad_sector(find_data(1, 2) * kBlockBytes);
  while (get_metric("unreadable_blocks_total") == 0) {
    write_blocks(kVolume, 10 + world.get_random().generate_below(200), 1);
    wait_until_durable();
  }
  run_checkpoint();
  restart_after_power_loss();
  expect_damaged_block(1, 2);
}

TEST_F(StoreDamageTest, UnreadableDeviceFailsStoreWithoutReportingDamage) {
  get_disk().set_conditions({.error_probability = 1});
  store->read_blocks(kVolume, 0, 1, [](const ReadResult&) { FAIL(); });
  wait_until([this] { return failure.has_value(); });
  EXPECT_EQ(failure.value_or(Error{}).code, ErrorCode::kIoError);
}

TEST_F(StoreDamageTest, RemovedFileMakesNoWriteDurable) {
  const StorePosition position = store->get_position();
  get_disk().remove_file(options.path);
  write_blocks(kVolume, 0, 1);
  wait_until([this] { return failure.has_value(); });
  EXPECT_EQ(store->get_durable_position(), position);
}

TEST_F(StoreDamageTest, ProbeFindsFileOverwrittenWithOldContent) {
  const FileContent old_content = get_file();
  run_checkpoint();
  run_checkpoint();
  corrupt_location(kSuperblockLocations[0]);
  store->probe_device();
  world.run_for(1s);
  EXPECT_FALSE(failure);
  get_file() = old_content;
  store->probe_device();
  world.run_for(1s);
  EXPECT_THAT(failure.value_or(Error{}).message, testing::HasSubstr("overwritten"));
}

TEST_F(StoreDamageTest, DamagedBatchHeaderIsRestored) {
  expect_recovery_from_either_copy(find_batch(1), find_batch(1) + 2);
}

TEST_F(StoreDamageTest, LastHeaderOfEarlierSessionGetsSecondCopy) {
  const StorePosition position = store->get_position();
  restart_after_power_loss();
  world.run_for(1ms);
  corrupt_location(find_batch(2));
  restart_after_power_loss();
  EXPECT_EQ(store->get_position(), position);
}

TEST_F(StoreDamageTest, HeaderOfUnconfirmedBatchHasSecondCopy) {
  const StorePosition position = store->get_position();
  zero_locations(find_batch(2), 1);
  restart_after_power_loss();
  EXPECT_EQ(store->get_position(), position);
}

TEST_F(StoreDamageTest, LoneWriteTakesThreeBlocks) {
  const uint64_t written_bytes = get_metric("written_bytes_total");
  write_blocks(kVolume, 3, 1);
  wait_until_durable();
  EXPECT_EQ(get_metric("written_bytes_total") - written_bytes, 3 * kBlockBytes);
}

// An opening replaces the session of the intent record before a later batch carries the header.
TEST_F(StoreDamageTest, HeaderWithoutTrailerSurvivesDamageAfterInterruptedOpening) {
  const StorePosition position = store->get_position();
  const Location location = find_batch(2);
  const SimulatedDisk::Snapshot snapshot = get_disk().take_snapshot();
  get_disk().set_conditions({.minimum_latency = 1ms, .maximum_latency = 1ms});
  for (Duration delay = 0ms; delay < 20ms; delay += 500us) {
    store.reset();
    get_disk().restore_snapshot(snapshot);
    start_opening();
    world.run_for(delay);
    lose_power();
    zero_locations(location, 1);
    ASSERT_TRUE(open_store()) << delay.count();
    EXPECT_EQ(store->get_position(), position) << delay.count();
    EXPECT_FALSE(store->find_copy(kVolume)->is_truncated) << delay.count();
  }
}

TEST_F(StoreDamageTest, FullHeaderCarriesThatOfBatchWithoutTrailer) {
  format_store(kGiB);
  write_blocks(kVolume, 0, 1);
  wait_until_durable();
  for (uint64_t block = 1; block < 200; ++block) write_blocks(kVolume, block, 1);
  world.run_for(2s);
  const StorePosition position = store->get_position();
  zero_locations(find_batch(0), 1);
  for (const Location location : kIntentLocations) zero_locations(location, 1);
  ASSERT_NO_FATAL_FAILURE(restart_after_power_loss());
  EXPECT_EQ(store->get_position(), position);
}

TEST_F(StoreDamageTest, LossOfAnyTwoBlocksOfLastWriteLeavesNoSilentGap) {
  world.run_for(30ms);
  const Sequence sequence = store->find_copy(kVolume)->get_last_sequence();
  std::vector<Location> locations(kIntentLocations.begin(), kIntentLocations.end());
  locations.insert(locations.end(), {kSealLocation, find_batch(2), find_batch(2) + 1});
  const SimulatedDisk::Snapshot snapshot = get_disk().take_snapshot();
  for (const Location first : locations) {
    for (const Location second : locations) {
      store.reset();
      get_disk().restore_snapshot(snapshot);
      zero_locations(first, 1);
      zero_locations(second, 1);
      ASSERT_TRUE(open_store());
      const CopyState& copy = *store->find_copy(kVolume);
      EXPECT_TRUE(copy.get_last_sequence() == sequence || copy.is_truncated)
          << first << " " << second;
    }
  }
}

TEST_F(StoreDamageTest, LaterBatchRestoresHeadersOfDamagedRange) {
  world.run_for(2s);
  const StorePosition position = store->get_position();
  zero_locations(find_batch(0), find_batch(2) - find_batch(0));
  ASSERT_NO_FATAL_FAILURE(restart_after_power_loss());
  EXPECT_EQ(store->get_position(), position);
  EXPECT_EQ(read_blocks(kVolume, 0, 3).damaged_blocks.size(), 2U);
}

TEST_F(StoreDamageTest, EveryHeaderOfLongLogHasSecondCopy) {
  format_store(kTiB);
  // Small and large headers, and batches that end a segment.
  for (uint64_t count = 1; count < 32; ++count) {
    for (uint64_t block = 0; block < count; ++block) write_blocks(kVolume, block, 1);
    wait_until_durable();
  }
  world.run_for(2s);
  const StorePosition position = store->get_position();
  const uint64_t log_secret = read_superblock().log_secret;
  const SimulatedDisk::Snapshot snapshot = get_disk().take_snapshot();
  const std::vector<uint64_t> offsets = get_file().find_blocks(
      [&](ByteSpan block) { return decode_batch_header(block, log_secret).has_value(); });
  ASSERT_GT(offsets.size(), 32U);
  for (const uint64_t offset_bytes : offsets) {
    store.reset();
    get_disk().restore_snapshot(snapshot);
    get_file().add_bad_sector(offset_bytes);
    ASSERT_TRUE(open_store()) << offset_bytes;
    ASSERT_EQ(store->get_position(), position) << offset_bytes;
  }
}

TEST_F(StoreDamageTest, LostBatchHeaderFailsOpening) {
  world.run_for(2s);
  // The first copy, the trailer, and what the two later batches carry.
  const Location header_location = find_batch(1);
  zero_locations(header_location, 3);
  const uint64_t log_secret = read_superblock().log_secret;
  for (Location location = header_location; location < header_location + 9; ++location) {
    if (const auto header = decode_batch_header(read_location(location).span(), log_secret))
      get_file().corrupt_byte(location * kBlockBytes + header->get_encoded_bytes());
  }
  expect_open_failure(ErrorCode::kDamaged, "durable log batch");
}

TEST_F(StoreDamageTest, LostLastBatchOfEarlierSessionFailsOpening) {
  restart_after_power_loss();
  world.run_for(1ms);
  // Its header, the next batch that carries it, and the intent records.
  zero_locations(find_batch(2), 5);
  for (const Location location : kIntentLocations) corrupt_location(location);
  expect_open_failure(ErrorCode::kDamaged, "durable log batch");
}

TEST_F(StoreDamageTest, DamagedSuperblockIsRestored) {
  run_checkpoint();
  expect_recovery_from_either_copy(kSuperblockLocations[0], kSuperblockLocations[1]);
}

TEST_F(StoreDamageTest, LostSuperblocksFailOpeningInsteadOfFormatting) {
  for (const Location location : kSuperblockLocations) corrupt_location(location);
  expect_open_failure(ErrorCode::kDamaged, "no valid superblock");
}

TEST_F(StoreDamageTest, DamagedManifestIsRestored) {
  run_checkpoint();
  const Location location = read_superblock().manifest.location;
  expect_recovery_from_either_copy(location, get_second_copy(location));
}

TEST_F(StoreDamageTest, DamagedSegmentTableIsRestored) {
  run_checkpoint();
  const Location location = read_manifest().table_pages.at(0).location;
  expect_recovery_from_either_copy(location, get_second_copy(location));
}

TEST_F(StoreDamageTest, DamagedIndexPageIsRestored) {
  run_checkpoint();
  const Location location = find_index_page();
  expect_recovery_from_either_copy(location, get_second_copy(location));
}

TEST_F(StoreDamageTest, LostIndexPageFailsStore) {
  run_checkpoint();
  corrupt_both_copies(find_index_page());
  restart_after_power_loss();
  store->read_blocks(kVolume, 0, 1, [](const ReadResult&) { FAIL(); });
  wait_until([this] { return failure.has_value(); });
  EXPECT_EQ(failure.value_or(Error{}).code, ErrorCode::kDamaged);
}

TEST_F(StoreDamageTest, SurvivesDamageToAnySingleBlock) {
  run_checkpoint();
  write_blocks(kVolume, 3, 1);
  world.run_for(2s);
  const StorePosition position = store->get_position();
  const SimulatedDisk::Snapshot snapshot = get_disk().take_snapshot();
  for (const uint64_t offset_bytes : get_file().find_blocks([](ByteSpan) { return true; })) {
    for (const bool is_unreadable : {false, true}) {
      store.reset();
      get_disk().restore_snapshot(snapshot);
      if (is_unreadable) {
        get_file().add_bad_sector(offset_bytes, /*is_permanent=*/true);
      } else {
        corrupt_location(offset_bytes / kBlockBytes);
      }
      ASSERT_TRUE(open_store()) << offset_bytes;
      EXPECT_EQ(store->get_position(), position);
      EXPECT_LE(read_blocks(kVolume, 0, 4).damaged_blocks.size(), 1U);
    }
  }
}

TEST_F(StoreDamageTest, SurvivesDamageToAnyTwoAdjacentBlocks) {
  run_checkpoint();
  for (uint64_t block = 3; block < 10; ++block) {
    commit_entry(kVolume, EntryKind::kZero, block, 1);
    wait_until_durable();
    write_blocks(kVolume, block, 1);
    wait_until_durable();
  }
  world.run_for(2s);
  const StorePosition position = store->get_position();
  const SimulatedDisk::Snapshot snapshot = get_disk().take_snapshot();
  for (const uint64_t offset_bytes : get_file().find_blocks([](ByteSpan) { return true; })) {
    store.reset();
    get_disk().restore_snapshot(snapshot);
    zero_locations(offset_bytes / kBlockBytes, 2);
    ASSERT_TRUE(open_store()) << offset_bytes;
    EXPECT_EQ(store->get_position(), position);
    EXPECT_LE(read_blocks(kVolume, 0, 10).damaged_blocks.size(), 2U);
  }
}

TEST_F(StoreDamageTest, PagesSurviveDamageToHalfTheirSegment) {
  format_store(kGiB);
  write_blocks(kVolume, 0, 3);
  run_checkpoint();
  zero_locations(find_index_page(), 512 * kKiB / kBlockBytes);
  ASSERT_NO_FATAL_FAILURE(restart_after_power_loss());
  expect_blocks(kVolume, 0, 3, 1);
}

}  // namespace
}  // namespace buddy::storage
