// A store whose file system has no space left.

#include "storage/testing/store_fixture.h"

namespace buddy::storage {
namespace {

class FullFileSystemTest : public testing::TestWithParam<int>, public StoreFixture {
 protected:
  static constexpr VolumeId kGuest{1};
  static constexpr VolumeId kSpare{2};
  static constexpr uint64_t kVolumeBlocks = 8192;

  FullFileSystemTest() : StoreFixture(GetParam()) {
    options.capacity_bytes = (128 * kMiB) << random_.generate_below(4);
    options.cache_bytes = (256 * kKiB) << random_.generate_below(8);
    CHECK(open_store());
    store->record_promise(kGuest, Epoch{1}, {});
    store->record_promise(kSpare, Epoch{1}, {});
  }

  // Returns false if the store is full.
  bool write_guest_block(uint64_t block) {
    const Sequence version = write_blocks(kGuest, block, 1);
    if (version != 0) versions_[block] = version;
    return version != 0;
  }

  void restart_with_probability(double probability) {
    wait_until_durable();
    if (!random_.generate_bool(probability)) return;
    world.run_for(random_.generate_between(0s, 50ms));
    lose_power();
    CHECK(open_store());
  }

  Random& random_ = world.get_random();
  std::map<uint64_t, Sequence> versions_;
};

TEST_P(FullFileSystemTest, DeletionFreesSpace) {
  // The volumes share every segment, so a deletion frees none without cleaning.
  for (uint64_t block = 0; block < kVolumeBlocks; ++block) {
    ASSERT_TRUE(write_guest_block(block));
    ASSERT_NE(write_blocks(kSpare, block, 1), 0U);
  }
  const bool deletes_snapshot = GetParam() % 3 == 0;
  if (deletes_snapshot) {
    commit_entry(kSpare, EntryKind::kSnapshot);
    commit_entry(kSpare, EntryKind::kZero, 0, kVolumeBlocks);
  }
  for (uint64_t count = random_.generate_below(2 * kVolumeBlocks); count > 0; --count) {
    ASSERT_TRUE(write_guest_block(random_.generate_below(kVolumeBlocks)));
  }
  get_disk().set_conditions({.max_file_bytes = get_file().get_allocated_bytes()});
  uint64_t end_block = kVolumeBlocks;
  for (int round = 0; round < 3; ++round) {
    while (write_guest_block(end_block)) ++end_block;
    restart_with_probability(0.3);
    world.run_for(random_.generate_between(0s, 5s));
  }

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
  world.run_for(10s);
  for (uint64_t count = 0; count < kVolumeBlocks / 2; ++count, ++end_block) {
    ASSERT_TRUE(write_guest_block(end_block))
        << "count=" << count << " live_bytes=" << get_metric("live_bytes")
        << " garbage_bytes=" << get_metric("garbage_bytes")
        << " file_bytes=" << get_metric("file_bytes");
  }
  for (const auto& [block, version] : versions_) {
    ASSERT_TRUE(
        are_equal(read_blocks(kGuest, block, 1).data.span(), make_data(block, 1, version).span()));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullFileSystemTest, testing::Range(0, 12));
// The guest uses up the ready segments before the next pass has started.
INSTANTIATE_TEST_SUITE_P(DuePass, FullFileSystemTest, testing::Values(59, 179, 264));

}  // namespace
}  // namespace buddy::storage
