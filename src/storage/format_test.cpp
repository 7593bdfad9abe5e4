// The golden bytes are format version 5. Changing one needs a new version and an upgrade path.

#include "storage/format.h"

#include <gtest/gtest.h>

#include "common/checksum.h"
#include "storage/block_filter.h"
#include "storage/index_page.h"
#include "storage/sorted_run.h"

namespace buddy::storage {
namespace {

constexpr uint64_t kLogSecret = 0x1122334455667788;
const Superblock kSuperblock{DiskId{0xd15c},  kLogSecret,     256, 5, 4, 30,
                             {0x102, 20, 99}, {0x300, 0xabcd}};
const Operation kOperation{
    OperationCode::kAppendWrite, Commit::kMutation, 0, VolumeId{7}, {9, 0x100, 1}};
const BatchHeader kBatchHeader{{4, 30, 29, 0x105}, {kOperation}, {0xc0ffee}};
const Manifest kManifest{
    {{0x302, 1}}, {{VolumeId{7}, 0x40, 1, 0, {0x5eed, 1, 3, 9, 10, 8, 2, 4, 0x77}}},
    {{0x306, 3}}, {0x40, 0x304, 0x77},
    {kOperation}, {{0x104, 4}}};

// Formats the bytes in groups of 8, without the trailing zeros.
std::string format_hex(ByteSpan bytes) {
  while (!bytes.empty() && bytes.back() == std::byte{0}) bytes = bytes.first(bytes.size() - 1);
  std::string text;
  for (size_t index = 0; index < bytes.size(); ++index) {
    text += fmt::format("{}{:02x}", index > 0 && index % 8 == 0 ? " " : "",
                        std::to_integer<int>(bytes[index]));
  }
  return text;
}

TEST(FormatTest, SuperblockHasGoldenBytes) {
  const Buffer block = encode_superblock(kSuperblock);
  EXPECT_EQ(format_hex(block.span()),
            "b434a2d442a19e5e 4244534205000000 6001000000000000 5cd1000000000000 8877665544332211 "
            "0001000000000000 0500000000000000 0400000000000000 1e00000000000000 0201000000000000 "
            "1400000000000000 6300000000000000 0003000000000000 cdab");
  EXPECT_EQ(format_hex(encode_struct(decode_superblock(block.span()).value())),
            format_hex(encode_struct(kSuperblock)));
}

TEST(FormatTest, BatchHeaderHasGoldenBytes) {
  EXPECT_EQ(format_hex(encode_batch_header(kBatchHeader, kLogSecret).span()),
            "24af333e4c14b01d 42444c4705000000 5c00000000000000 0400000000000000 1e00000000000000 "
            "1d00000000000000 0501000000000000 0100000000000000 0100020000000000 0700000000000000 "
            "0900000000000000 0001000000000000 0100000000000000 0100000000000000 eeffc0");
}

TEST(FormatTest, ManifestHasGoldenBytes) {
  const std::vector<std::byte> bytes = encode_manifest(kManifest);
  EXPECT_EQ(format_hex(bytes),
            "70b95038f1e99167 42444d4605000000 f400000000000000 0100000000000000 0203000000000000 "
            "0100000000000000 0100000000000000 0700000000000000 4000000000000000 0100000000000000 "
            "ed5e000000000000 0100000000000000 0300000000000000 0900000000000000 0a00000000000000 "
            "0800000000000000 0200000000000000 0400000000000000 7700000000000000 0100000000000000 "
            "0603000000000000 0300000000000000 0300000000000000 4000000004030000 7700000001000000 "
            "0000000001000200 0000000007000000 0000000009000000 0000000000010000 0000000001000000 "
            "0000000001000000 0000000004010000 0000000004");
  EXPECT_EQ(encode_manifest(decode_manifest(bytes).value()), bytes);
}

TEST(FormatTest, IndexSlotsHaveGoldenBytes) {
  const BlockEntry entry(0x01020304050607, {0x1112131415, 0x21222324});
  EXPECT_EQ(format_hex(encode_struct(entry)), "1107060504030201 1514131224232221");
  EXPECT_EQ(entry.get_location(), 0x1112131415U);
  EXPECT_EQ(format_hex(encode_struct(BlockEntry::make_damaged(2))), "0002000000000000 01");
  EXPECT_EQ(format_hex(encode_struct(NodePointer{{0x304, 2}, 8, 3})),
            "0403000000000000 0200000000000000 0800000000000000 03");
}

TEST(FormatTest, IndexPageHasGoldenBytes) {
  const Records records = {{0x100, 0x101, {5, {0x300, 0xc0ffee}}},
                           {0x100, 0x101, BlockEntry::make_damaged(7)},
                           {0x102, kMaxVolumeBlocks, BlockEntry::make_zero(6)}};
  IndexPageBuilder builder(records.size());
  ASSERT_TRUE(builder.add_records(records));
  const Buffer page = builder.take_page(0x5eed);
  EXPECT_EQ(format_hex(page.span()),
            "5964146203000000 020002000a002200 0001000000000000 0500000000000000 0000000000000000 "
            "00b0fb3f30001800 000000000640bfff ffff");
  EXPECT_TRUE(is_index_page_valid(page.span(), 0x5eed));
  EXPECT_FALSE(is_index_page_valid(page.span(), 0x5eee));
  Records decoded;
  decode_index_page(page.span(), {0, kMaxVolumeBlocks}, decoded);
  EXPECT_EQ(format_hex(std::as_bytes(std::span(decoded))),
            format_hex(std::as_bytes(std::span(records))));
}

TEST(FormatTest, DirectoryHasGoldenBytes) {
  BlockFilterBuilder filter;
  filter.add_range(3, 5);
  filter.add_range(0x1000, 0x1020);
  const SortedRun::Page page{kMaxVolumeBlocks - 2, kMaxLocation - 4, 0x12345678};
  const std::vector<uint32_t> words =
      SortedRun::encode_directory({&page, 1}, page.max_version, filter.build_filter());
  EXPECT_EQ(format_hex(std::as_bytes(std::span(words))),
            "fefffffffbffffff ac68e4ff03000000 1b20860808054f40");
  const SortedRun run({.page_count = 1, .max_version = page.max_version}, {}, words);
  EXPECT_EQ(run.get_page(0).first_block, page.first_block);
  EXPECT_EQ(run.get_page(0).location, page.location);
  EXPECT_EQ(run.get_page(0).max_version, 0x1234567fU);
  EXPECT_TRUE(run.may_contain(0x101f, 0x1020));
  EXPECT_FALSE(run.may_contain(6, 7));
}

TEST(FormatTest, BlockChecksumHasGoldenValue) {
  EXPECT_EQ(
      fmt::format("{:08x}", compute_block_checksum(Buffer::allocate_zeroed(kBlockBytes).span())),
      "48c689ba");
}

TEST(FormatTest, RejectsBatchHeaderOfAnotherStore) {
  const Buffer block = encode_batch_header(kBatchHeader, kLogSecret);
  EXPECT_TRUE(decode_batch_header(block.span(), kLogSecret));
  EXPECT_FALSE(decode_batch_header(block.span(), kLogSecret + 1));
}

TEST(FormatTest, RejectsOperationOutOfRange) {
  BatchHeader header = kBatchHeader;
  header.operations[0].arguments[1] = kMaxVolumeBlocks;
  EXPECT_FALSE(decode_batch_header(encode_batch_header(header, 0).span(), 0));
}

TEST(FormatTest, RejectsEveryBitFlipAndTruncationOfManifest) {
  std::vector<std::byte> bytes = encode_manifest(kManifest);
  for (size_t bit = 0; bit < bytes.size() * 8; ++bit) {
    bytes[bit / 8] ^= std::byte{1} << bit % 8;
    EXPECT_FALSE(decode_manifest(bytes)) << bit;
    bytes[bit / 8] ^= std::byte{1} << bit % 8;
    EXPECT_FALSE(decode_manifest(ByteSpan(bytes).first(bit / 8))) << bit;
  }
}

Result<Superblock> decode_superblock_of_version(uint32_t version) {
  const Buffer block = encode_superblock(kSuperblock);
  set_slot(block, 3, version);
  set_slot(block, 0, compute_checksum(block.span().subspan(8, 16 + sizeof(Superblock))));
  return decode_superblock(block.span());
}

TEST(FormatTest, ReadsVersion1AndNamesUnsupportedVersion) {
  for (const uint32_t version : {1, 2, 3, 4}) EXPECT_TRUE(decode_superblock_of_version(version));
  const Result<Superblock> decoded = decode_superblock_of_version(6);
  ASSERT_FALSE(decoded);
  EXPECT_TRUE(decoded.error().message.starts_with("format version 6, expected 1 to 5"));
}

}  // namespace
}  // namespace buddy::storage
