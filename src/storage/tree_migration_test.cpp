// tests/fixtures has stores that releases wrote. This image adds the rare parts of version 2.

#include "common/checksum.h"
#include "storage/testing/store_fixture.h"

namespace buddy::storage {
namespace {

constexpr VolumeId kVolume{1};
constexpr uint64_t kSegmentBlocks = 32;
constexpr uint64_t kLeafBlocks = 256;

class TreeMigrationTest : public testing::Test, public StoreFixture {
 protected:
  // Leaves 0 and 2 hold data, leaf 1 is a tombstone without a page, and one more leaf is dropped.
  TreeMigrationTest() {
    options.max_index_page_records = 8;
    CHECK(open_store());
    store.reset();
    get_file() = {};
    const Buffer root = Buffer::allocate_zeroed(kBlockBytes);
    set_slot(root, 0, NodePointer{write_leaf(0), 9});
    set_slot(root, 1, NodePointer{{}, 7});
    set_slot(root, 2, NodePointer{write_leaf(2 * kLeafBlocks), 9});
    const TreeRoot tree{kVolume, {{write_blocks(root, kMetadataCopies), 9}, 1}};
    const Subtree dropped{{write_leaf(0), 9}, 0};
    const BlockPointer table_page = write_blocks(Buffer::copy_from(table_.span()), kMetadataCopies);

    const Operation promise{.code = OperationCode::kPromise, .volume = kVolume, .arguments = {3}};
    std::vector<std::byte> bytes(sizeof(BlockPointer) + kEnvelopeBytes);
    for (const ByteSpan element : {encode_struct(table_page), encode_struct(tree),
                                   encode_struct(dropped), encode_struct(promise)}) {
      std::ranges::copy(encode_struct(uint64_t{1}), std::back_inserter(bytes));
      std::ranges::copy(element, std::back_inserter(bytes));
    }
    bytes.resize(kBlockBytes);
    const Buffer manifest = Buffer::copy_from(bytes);
    write_envelope(manifest.slice(sizeof(BlockPointer), kBlockBytes - sizeof(BlockPointer)),
                   "BDMF");
    const Buffer superblock =
        encode_superblock({.disk_id = DiskId{5},
                           .segment_blocks = kSegmentBlocks,
                           .generation = 1,
                           .log_start = {kSegmentBlocks},
                           .manifest = write_blocks(manifest, kMetadataCopies)});
    write_envelope(superblock, "BDSB");
    for (const Location location : kSuperblockLocations) {
      get_file().write(location * kBlockBytes, {superblock}, /*is_durable=*/true);
    }
  }

  // The superblocks, the log and every block that they refer to.
  std::vector<std::byte> read_old_store() {
    std::vector<std::byte> bytes(next_location_ * kBlockBytes);
    get_file().read(0, bytes);
    return bytes;
  }

  bool has_new_superblock() {
    const std::vector<std::byte> bytes = read_old_store();
    return std::ranges::any_of(kSuperblockLocations, [&](Location location) {
      const auto superblock =
          decode_superblock(ByteSpan(bytes).subspan(location * kBlockBytes, kBlockBytes));
      return superblock && superblock->generation > 1;
    });
  }

  void expect_content() {
    const std::vector<Extent> extents = scan_blocks(kVolume, {SequenceRanges::make_complete()});
    std::map<std::pair<ExtentKind, Sequence>, uint64_t> block_counts;
    for (const Extent& extent : extents) {
      block_counts[{extent.kind, extent.version}] += extent.block_count;
      if (extent.kind != ExtentKind::kData) continue;
      EXPECT_TRUE(are_equal(extent.data.span(),
                            make_data(extent.first_block, extent.block_count, 9).span()));
    }
    EXPECT_EQ(block_counts, (decltype(block_counts){{{ExtentKind::kData, 9}, 200},
                                                    {{ExtentKind::kZero, 7}, kLeafBlocks},
                                                    {{ExtentKind::kZero, 8}, 2},
                                                    {{ExtentKind::kDamaged, 6}, 2}}));
    EXPECT_EQ(store->find_copy(kVolume)->stored_bytes, 200 * kBlockBytes);
  }

 private:
  static constexpr size_t kEnvelopeBytes = 24;

  // Declares all of `bytes` as a structure of version 2.
  static void write_envelope(const Buffer& bytes, std::string_view magic) {
    copy_bytes(std::as_bytes(std::span(magic)), bytes.data() + 8);
    set_slot(bytes, 3, uint32_t{2});
    set_slot(bytes, 2, uint64_t{bytes.size() - kEnvelopeBytes});
    set_slot(bytes, 0, compute_checksum(bytes.span().subspan(8)));
  }

  BlockPointer write_blocks(const Buffer& block, uint16_t copy_count) {
    const Location location = std::exchange(next_location_, next_location_ + kMetadataCopies);
    get_file().write(location * kBlockBytes, std::vector(copy_count, block), /*is_durable=*/true);
    const size_t segment = location / kSegmentBlocks;
    set_slot<uint16_t>(table_, segment, get_slot<uint16_t>(table_, segment) + copy_count);
    return {location, compute_block_checksum(block.span())};
  }

  BlockPointer write_leaf(uint64_t first_block) {
    const Buffer leaf = Buffer::allocate_zeroed(kBlockBytes);
    for (size_t slot = 0; slot < 100; ++slot) {
      set_slot(leaf, slot, BlockEntry(9, write_blocks(make_data(first_block + slot, 1, 9), 1)));
    }
    set_slot(leaf, 200, BlockEntry::make_damaged(6));
    set_slot(leaf, 201, BlockEntry::make_zero(8));
    return write_blocks(leaf, kMetadataCopies);
  }

  Buffer table_ = Buffer::allocate_zeroed(kBlockBytes);
  Location next_location_ = 2 * kSegmentBlocks;
};

TEST_F(TreeMigrationTest, OpensWholeAfterPowerLossAtAnyMoment) {
  const SimulatedDisk::Snapshot snapshot = get_disk().take_snapshot();
  for (Duration delay = 0s; delay < 8ms && !HasFailure(); delay += 100us) {
    store.reset();
    get_disk().restore_snapshot(snapshot);
    start_opening();
    world.run_for(delay);
    lose_power();
    // A store that the previous release cannot open must not need space for a conversion.
    get_disk().set_conditions({.is_full = has_new_superblock()});
    ASSERT_TRUE(open_store());
    EXPECT_EQ(store->get_disk_id(), DiskId{5});
    expect_content();
    get_disk().set_conditions({});
  }
}

TEST_F(TreeMigrationTest, FullFileSystemLeavesOldStoreUnchanged) {
  const std::vector<std::byte> old_store = read_old_store();
  get_disk().set_conditions({.is_full = true});
  const Result<> result = open_store();
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("needs 384 KiB more free space"));
  EXPECT_TRUE(read_old_store() == old_store);

  get_disk().set_conditions({});
  ASSERT_TRUE(open_store());
  expect_content();
}

TEST_F(TreeMigrationTest, LeavesNoReferenceToTrees) {
  ASSERT_TRUE(open_store());
  store->release_copy(kVolume, Epoch{4});
  world.run_for(10s);
  EXPECT_EQ(get_metric("live_bytes"), 2 * kMetadataCopies * kBlockBytes);
}

}  // namespace
}  // namespace buddy::storage
