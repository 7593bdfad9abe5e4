// A store whose file system has no space left.

#include "attachment/attachment_table.h"
#include "simulator/known_miss.h"
#include "storage/testing/store_fixture.h"

namespace buddy::storage {
namespace {

void deallocate_evidence_blocks(FileContent& file) {
  for (const Location location : kIntentLocations)
    file.deallocate(location * kBlockBytes, kBlockBytes);
  file.deallocate(kSealLocation * kBlockBytes, kBlockBytes);
}

class FullFileSystemTest : public testing::TestWithParam<int>, public StoreFixture {
 protected:
  static constexpr VolumeId kGuest{1};
  static constexpr VolumeId kSpare{2};
  static constexpr uint64_t kVolumeBlocks = 8192;
  static constexpr uint64_t kFirstSmallVolume = 100;
  static constexpr uint64_t kEndSmallVolume = 400;

  FullFileSystemTest() : StoreFixture(GetParam()) {
    options.capacity_bytes = (128 * kMiB) << random_.generate_below(4);
    options.cache_bytes = (256 * kKiB) << random_.generate_below(8);
    CHECK(open_store());
    store->record_promise(kGuest, Epoch{1}, {});
    store->record_promise(kSpare, Epoch{1}, {});
  }

  void SetUp() override {
    // The volumes share every segment, so a deletion frees none without cleaning.
    for (uint64_t block = 0; block < kVolumeBlocks; ++block) {
      ASSERT_TRUE(write_guest_block(block));
      ASSERT_NE(write_blocks(kSpare, block, 1), 0U);
    }
  }

  // Returns false if the store is full.
  bool write_guest_block(uint64_t block) {
    const Sequence version = write_blocks(kGuest, block, 1);
    if (version != 0) versions_[block] = version;
    return version != 0;
  }

  bool try_wait_until_durable() {
    return world.run_until(
        [this] { return store->get_durable_position() == store->get_position(); }, kTimeout);
  }

  void restart_with_probability(double probability) {
    wait_until_durable();
    if (!random_.generate_bool(probability)) return;
    world.run_for(random_.generate_between(0s, 50ms));
    lose_power();
    CHECK(open_store());
  }

  void fill_file_system() {
    get_disk().set_conditions({.max_file_bytes = get_file().get_allocated_bytes()});
    for (int round = 0; round < 3; ++round) {
      while (write_guest_block(end_block_)) ++end_block_;
      restart_with_probability(0.3);
      world.run_for(random_.generate_between(0s, 5s));
    }
  }

  void delete_spare_without_reserves() {
    fill_file_system();
    do {
      const Sequence sequence = store->find_copy(kGuest)->get_last_sequence() + 1;
      store->append_entry(kGuest, make_write(sequence, end_block_++, 1));
      store->advance_watermark(kGuest, sequence);
    } while (try_wait_until_durable());
    lose_power();
    CHECK(open_store());
    store->release_copy(kSpare, Epoch{2});
    world.run_for(kTimeout);
  }

  // Like the first start after an upgrade from a release without intent records.
  void restart_without_intent_blocks(bool can_reuse_space) {
    world.run_for(5s);
    lose_power();
    deallocate_evidence_blocks(get_file());
    get_disk().set_conditions(
        {.is_full = !can_reuse_space, .max_file_bytes = get_file().get_allocated_bytes()});
    CHECK(open_store());
  }

  bool has_intent_blocks() {
    return std::ranges::all_of(kIntentLocations, [this](Location location) {
      return get_file().is_allocated(location * kBlockBytes, kBlockBytes);
    });
  }

  void create_small_copies() {
    for (uint64_t id = kFirstSmallVolume; id < kEndSmallVolume; ++id)
      store->record_promise(VolumeId{id}, Epoch{1}, {});
  }

  // Gives each small copy the largest table, until the log waits for space.
  void append_large_tables() {
    LogEntry entry{1, EntryKind::kAttach};
    entry.attachment.table.resize(kMaxEncodedTableBytes);
    for (uint64_t id = kFirstSmallVolume; id < kEndSmallVolume && try_wait_until_durable(); ++id) {
      store->append_entry(VolumeId{id}, entry);
      store->advance_watermark(VolumeId{id}, entry.sequence);
    }
  }

  void expect_space_is_freed(uint64_t block_count = kVolumeBlocks / 2) {
    world.run_for(10s);
    for (uint64_t count = 0; count < block_count; ++count, ++end_block_) {
      ASSERT_TRUE(write_guest_block(end_block_))
          << "count=" << count << " live_bytes=" << get_metric("live_bytes")
          << " garbage_bytes=" << get_metric("garbage_bytes")
          << " file_bytes=" << get_metric("file_bytes");
    }
    for (const auto& [block, version] : versions_) {
      ASSERT_TRUE(are_equal(read_blocks(kGuest, block, 1).data.span(),
                            make_data(block, 1, version).span()));
    }
  }

  uint64_t end_block_ = kVolumeBlocks;
  Random& random_ = world.get_random();
  std::map<uint64_t, Sequence> versions_;
};

TEST_P(FullFileSystemTest, DeletionFreesSpace) {
  const bool deletes_snapshot = GetParam() % 3 == 0;
  if (deletes_snapshot) {
    commit_entry(kSpare, EntryKind::kSnapshot);
    commit_entry(kSpare, EntryKind::kZero, 0, kVolumeBlocks);
  }
  for (uint64_t count = random_.generate_below(2 * kVolumeBlocks); count > 0; --count) {
    ASSERT_TRUE(write_guest_block(random_.generate_below(kVolumeBlocks)));
  }
  fill_file_system();

  if (deletes_snapshot) {
    store->set_snapshots(kSpare, {});
  } else if (GetParam() % 3 == 1) {
    store->release_copy(kSpare, Epoch{2});
  } else {
    commit_entry(kSpare, EntryKind::kZero, 0, kVolumeBlocks);
  }
  restart_with_probability(0.5);
  // A restart may have returned the trim to the tail.
  store->advance_watermark(kSpare, store->find_copy(kSpare)->get_last_sequence());
  expect_space_is_freed();
}

TEST_P(FullFileSystemTest, DeletionFreesSpaceInAStoreThatNeverHadATailReserve) {
  create_small_copies();
  fill_file_system();
  options.max_tail_reserve_bytes = 64 * kMiB;
  restart_with_probability(1);
  store->release_copy(kSpare, Epoch{2});
  expect_space_is_freed();
}

TEST_P(FullFileSystemTest, ReservedTailsLeaveSpaceForDeletion) {
  options.max_tail_reserve_bytes = 64 * kMiB;
  restart_with_probability(1);
  fill_file_system();
  restart_with_probability(1);
  for (const VolumeId volume : {kGuest, kSpare}) {
    ASSERT_TRUE(
        world.run_until([this] { return store->can_use_reserve(kMaxTailBytes); }, kTimeout));
    const Sequence sequence = store->find_copy(volume)->get_last_sequence();
    PreparedLog log{Epoch{2}, sequence, sequence};
    for (uint64_t block = 0; block < kMaxTailBytes / kBlockBytes; block += 64)
      log.tail.push_back(make_write(sequence + 1 + log.tail.size(), end_block_ + block, 64));
    store->accept_prepare(volume, std::move(log));
    ASSERT_TRUE(try_wait_until_durable());
    store->advance_watermark(volume, store->find_copy(volume)->get_last_sequence());
  }
  store->release_copy(kSpare, Epoch{3});
  expect_space_is_freed();
}

TEST_P(FullFileSystemTest, OpeningExchangesASegmentForIntentBlocks) {
  restart_without_intent_blocks(/*can_reuse_space=*/true);
  EXPECT_TRUE(has_intent_blocks());
  store->release_copy(kSpare, Epoch{2});
  expect_space_is_freed();
}

TEST_P(FullFileSystemTest, FullStoreWithoutIntentBlocksAdmitsTrims) {
  fill_file_system();
  restart_without_intent_blocks(/*can_reuse_space=*/true);
  check_known_failure(store->can_write(0), "an exchange would leave too little for a deletion");
}

TEST_P(FullFileSystemTest, StoreWithoutIntentBlocksRefusesWritesUntilADeletion) {
  fill_file_system();
  restart_without_intent_blocks(/*can_reuse_space=*/false);
  EXPECT_TRUE(is_full());
  EXPECT_FALSE(store->can_write(0));
  EXPECT_FALSE(store->can_write(kBlockBytes));
  EXPECT_FALSE(store->can_use_reserve(kBlockBytes));
  world.run_for(kTimeout);
  get_disk().set_conditions({.max_file_bytes = get_file().get_allocated_bytes()});
  store->release_copy(kSpare, Epoch{2});
  expect_space_is_freed();
  EXPECT_TRUE(has_intent_blocks());
}

TEST_P(FullFileSystemTest, AttachWithoutIntentBlocksIsAcknowledgedAfterADeletion) {
  fill_file_system();
  restart_without_intent_blocks(/*can_reuse_space=*/false);
  store->append_entry(kGuest,
                      {store->find_copy(kGuest)->get_last_sequence() + 1, EntryKind::kAttach});
  EXPECT_FALSE(try_wait_until_durable());
  get_disk().set_conditions({.max_file_bytes = get_file().get_allocated_bytes()});
  store->release_copy(kSpare, Epoch{2});
  EXPECT_TRUE(try_wait_until_durable());
  expect_space_is_freed();
}

TEST_P(FullFileSystemTest, RepairsLeaveSpaceForDeletion) {
  get_disk().set_conditions({.max_file_bytes = get_file().get_allocated_bytes()});
  wait_until([this] { return store->can_repair_block(); });
  for (const auto& [block, version] : versions_) {
    if (store->can_repair_block())
      store->repair_block(kGuest, {block, version}, make_data(block, 1, version));
  }
  store->release_copy(kSpare, Epoch{2});
  expect_space_is_freed();
}

TEST_P(FullFileSystemTest, RepairsLeaveSpaceForTheRunningPass) {
  // A burst makes many segments ready, so that a pass plans more moves than the reserves hold.
  for (uint64_t block = kVolumeBlocks; block < 2 * kVolumeBlocks; block += 64) {
    if (write_blocks(kSpare, block, 64) == 0) break;
  }
  get_disk().set_conditions({.max_file_bytes = get_file().get_allocated_bytes()});
  for (const auto& [block, version] : versions_) {
    if (!world.run_until([this] { return store->can_repair_block(); }, 1s)) break;
    store->repair_block(kGuest, {block, version}, make_data(block, 1, version));
    if (block % 64 == 0) world.run_for(random_.generate_between(0s, 1ms));
  }
  store->release_copy(kSpare, Epoch{2});
  expect_space_is_freed();
}

TEST_P(FullFileSystemTest, TrimsLeaveSpaceForDeletion) {
  fill_file_system();
  // Each round frees nothing and adds a tombstone run.
  for (int round = 0; round < 250 && wait_until_writable(0); ++round) {
    const Sequence sequence = commit_entry(kGuest, EntryKind::kZero, end_block_, kVolumeBlocks);
    store->append_entry(kGuest, {sequence + 1, EntryKind::kSnapshot});
    store->advance_watermark(kGuest, sequence + 1);
    world.run_for(1s);
  }
  store->release_copy(kSpare, Epoch{2});
  expect_space_is_freed();
}

TEST_P(FullFileSystemTest, SingleBlockTrimsLeaveSpaceForDeletion) {
  // The log length at which a checkpoint is due then exceeds all ready segments.
  options.capacity_bytes = kGiB;
  options.cache_bytes = 64 * kMiB;
  restart_with_probability(1);
  for (uint64_t block = kVolumeBlocks; block < 3 * kVolumeBlocks; block += 64)
    ASSERT_NE(write_blocks(kSpare, block, 64), 0U);
  fill_file_system();
  // Each trim takes a batch. Cleaning refills the pool between two attempts to grow the file.
  for (int count = 0; count < 1500; ++count) {
    ASSERT_TRUE(world.run_until([this] { return store->can_write(0); }, kTimeout))
        << "count=" << count;
    const uint64_t block = random_.generate_below(kVolumeBlocks);
    const VolumeId volume = count % 2 == 0 ? kGuest : kSpare;
    commit_entry(volume, EntryKind::kZero, block, 1);
    if (volume == kGuest) versions_.erase(block);
    ASSERT_TRUE(try_wait_until_durable()) << "count=" << count;
  }
  store->release_copy(kSpare, Epoch{2});
  expect_space_is_freed();
}

TEST_P(FullFileSystemTest, AttachesAndSnapshotsLeaveSpaceForDeletion) {
  fill_file_system();
  for (int count = 1; count <= 5000; ++count) {
    const Sequence sequence = store->find_copy(kGuest)->get_last_sequence() + 1;
    store->append_entry(kGuest,
                        {sequence, count % 80 == 0 ? EntryKind::kSnapshot : EntryKind::kAttach});
    store->advance_watermark(kGuest, sequence);
    wait_until_durable();
  }
  store->release_copy(kSpare, Epoch{2});
  expect_space_is_freed();
}

TEST_P(FullFileSystemTest, TrimsBetweenRestartsLeaveSpaceForDeletion) {
  fill_file_system();
  for (int round = 0; round < 250 && wait_until_writable(0); ++round) {
    const Sequence sequence = commit_entry(kGuest, EntryKind::kZero, end_block_, kVolumeBlocks);
    store->append_entry(kGuest, {sequence + 1, EntryKind::kSnapshot});
    store->advance_watermark(kGuest, sequence + 1);
    world.run_for(2s);
    restart_with_probability(wait_until_writable(0) ? 0 : 1);
  }
  store->release_copy(kSpare, Epoch{2});
  expect_space_is_freed();
}

TEST_P(FullFileSystemTest, OverwritesAtFullSpeedWaitForTheCleaner) {
  fill_file_system();
  store->release_copy(kSpare, Epoch{2});
  // This uses half of the freed space.
  ASSERT_NO_FATAL_FAILURE(expect_space_is_freed());
  for (uint64_t count = 0; count < 2 * kVolumeBlocks; ++count) {
    ASSERT_TRUE(write_guest_block(random_.generate_below(kVolumeBlocks)))
        << "count=" << count << " garbage_bytes=" << get_metric("garbage_bytes");
  }
}

TEST_P(FullFileSystemTest, LargeManifestLeavesSpaceForDeletion) {
  create_small_copies();
  append_large_tables();
  run_checkpoint();
  fill_file_system();
  store->release_copy(kSpare, Epoch{2});
  expect_space_is_freed();
}

TEST_P(FullFileSystemTest, TablesOfManyVolumesLeaveSpaceForDeletion) {
  create_small_copies();
  fill_file_system();
  append_large_tables();
  store->release_copy(kSpare, Epoch{2});
  world.run_for(kTimeout);
  check_known_failure(!is_full(), "attach entries have used up the reserves");
  get_disk().set_conditions({.max_file_bytes = get_file().get_allocated_bytes() + 32 * kMiB});
  expect_space_is_freed();
}

// Early releases kept no reserves. Writes that ignore can_write leave the file in that state.
TEST_P(FullFileSystemTest, DeletionFreesSpaceInAStoreWithoutReserves) {
  delete_spare_without_reserves();
  check_known_failure(!is_full(), "the checkpoint that frees the segments needs space itself");
  get_disk().set_conditions({.max_file_bytes = get_file().get_allocated_bytes() + 8 * kMiB});
  expect_space_is_freed();
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullFileSystemTest, testing::Range(0, 12));
// The guest uses up the ready segments before the next pass has started.
INSTANTIATE_TEST_SUITE_P(DuePass, FullFileSystemTest, testing::Values(59, 179, 264));
// The guest uses them up while all garbage is still in the log.
INSTANTIATE_TEST_SUITE_P(GarbageInLog, FullFileSystemTest, testing::Values(1075));

using GrownFileSystemTest = FullFileSystemTest;

TEST_P(GrownFileSystemTest, EightMebibytesEndTheShortageOfAStoreWithoutReserves) {
  delete_spare_without_reserves();
  get_disk().set_conditions({.max_file_bytes = get_file().get_allocated_bytes() + 8 * kMiB});
  world.run_for(10s);
  const uint64_t end_block = end_block_ + kVolumeBlocks / 2;
  while (end_block_ < end_block && write_guest_block(end_block_)) ++end_block_;
  check_known_failure(end_block_ == end_block, "the store stays full despite the added space");
}

INSTANTIATE_TEST_SUITE_P(Seeds, GrownFileSystemTest, testing::Values(246, 376));

// Like a full copy-on-write file system: the log has unwritten space, but no overwrite succeeds.
class MissingIntentRecordTest : public StoreTestBase,
                                public testing::WithParamInterface<EntryKind> {
 protected:
  void SetUp() override {
    commit_entry(kVolume, EntryKind::kAttach);
    world.run_for(5s);
    old_file_ = get_file();
    deallocate_evidence_blocks(get_file());
    get_disk().set_conditions({.is_full = true});
    LogEntry entry =
        GetParam() == EntryKind::kWrite ? make_write(2, 0, 1) : LogEntry{2, GetParam()};
    entry.block_count = changes_blocks(GetParam()) ? 1 : 0;
    store->append_entry(kVolume, std::move(entry));
  }

  FileContent old_file_;
};

TEST_P(MissingIntentRecordTest, EntryIsAcknowledgedOnlyOnceItsLossLeavesEvidence) {
  world.run_for(kTimeout);
  EXPECT_LT(store->get_durable_position(), store->get_position());
  EXPECT_TRUE(is_full());
  get_disk().set_conditions({});
  wait_until_durable();

  lose_power();
  const Buffer fixed_blocks = Buffer::allocate(kMinSegmentBlocks * kBlockBytes);
  get_file().read(0, fixed_blocks.span());
  get_file() = old_file_;
  get_file().write(0, {fixed_blocks}, /*is_durable=*/true);
  ASSERT_TRUE(open_store());
  EXPECT_EQ(store->find_copy(kVolume)->get_last_sequence(), 1U);
  EXPECT_TRUE(store->find_copy(kVolume)->is_truncated);
}

INSTANTIATE_TEST_SUITE_P(Kinds, MissingIntentRecordTest,
                         testing::Values(EntryKind::kWrite, EntryKind::kZero, EntryKind::kAttach,
                                         EntryKind::kSnapshot, EntryKind::kDamaged));

}  // namespace
}  // namespace buddy::storage
