// Changes bytes of a store's index pages, and then corrects every checksum from the page up to the
// superblocks. Opening the store and querying it may fail or return other data, but must not crash.

#include "common/checksum.h"
#include "storage/testing/store_fixture.h"

namespace buddy::storage {
namespace {

constexpr VolumeId kVolume{1};
// Far apart, for a deep index.
constexpr std::array<uint64_t, 5> kBlocks = {0, 1, 300, 40'000, 5'000'000};
constexpr size_t kEnvelopeBytes = 24;

struct Change {
  uint8_t page_index;
  uint8_t value;
  uint16_t offset_bytes;
};

struct StoreImage {
  FileContent file;
  std::vector<uint64_t> block_offsets;  // Of the blocks that are not zero.
  std::vector<uint64_t> page_offsets;   // Of the first copy of each index page.
};

Buffer read_block(const FileContent& file, uint64_t offset_bytes) {
  Buffer block = Buffer::allocate(kBlockBytes);
  file.read(offset_bytes, block.span());
  return block;
}

void list_pages(StoreImage& image, const Subtree& subtree) {
  if (subtree.node.page.is_null()) return;
  const Buffer page = read_block(
      image.file, image.page_offsets.emplace_back(subtree.node.page.location * kBlockBytes));
  for (size_t slot = 0; subtree.level > 0 && slot < kInteriorSlots; ++slot) {
    list_pages(image, {get_slot<NodePointer>(page, slot), subtree.level - 1});
  }
}

StoreImage create_image() {
  StoreFixture fixture;
  CHECK(fixture.open_store());
  fixture.store->record_promise(kVolume, Epoch{1}, {});
  for (const uint64_t block : kBlocks) fixture.write_blocks(kVolume, block, 1);
  fixture.run_checkpoint();
  fixture.lose_power();
  const FileContent& file = fixture.get_file();
  StoreImage image{file, file.find_blocks([](ByteSpan) { return true; })};
  const Superblock superblock = decode_superblock(read_block(file, 0).span()).value();
  const Buffer manifest = read_block(file, superblock.manifest.location * kBlockBytes);
  list_pages(
      image,
      decode_manifest(manifest.span().subspan(sizeof(BlockPointer))).value().roots.at(0).root);
  CHECK_LT(kBlocks.size(), image.page_offsets.size());
  return image;
}

// Returns false unless `bytes` start with an envelope that has `magic`.
bool correct_envelope(std::span<std::byte> bytes, std::string_view magic) {
  if (!are_equal(bytes.subspan(8, magic.size()), std::as_bytes(std::span(magic)))) return false;
  uint64_t payload_bytes = 0;
  std::memcpy(&payload_bytes, &bytes[16], sizeof(payload_bytes));
  if (payload_bytes > bytes.size() - kEnvelopeBytes) return false;
  const uint64_t checksum = compute_checksum(bytes.subspan(8, kEnvelopeBytes - 8 + payload_bytes));
  std::memcpy(bytes.data(), &checksum, sizeof(checksum));
  return true;
}

// Writes both copies of a page, and corrects the blocks that point to it.
void replace_page(const StoreImage& image, FileContent& file, uint64_t offset_bytes,
                  const Buffer& page) {
  const Location location = offset_bytes / kBlockBytes;
  const BlockPointer old_pointer{location,
                                 compute_block_checksum(read_block(file, offset_bytes).span())};
  const BlockPointer new_pointer{location, compute_block_checksum(page.span())};
  if (old_pointer.checksum == new_pointer.checksum) return;
  file.write(offset_bytes, {page, page}, /*is_durable=*/true);
  for (const uint64_t parent_offset : image.block_offsets) {
    const Buffer parent = read_block(file, parent_offset);
    void* pointer = memmem(parent.data(), kBlockBytes, &old_pointer, sizeof(old_pointer));
    if (pointer == nullptr || parent_offset / kBlockBytes - location < kMetadataCopies) continue;
    std::memcpy(pointer, &new_pointer, sizeof(new_pointer));
    if (correct_envelope(parent.span(), "BDSB")) {
      file.write(parent_offset, {parent}, /*is_durable=*/true);
    } else {
      correct_envelope(parent.span().subspan(sizeof(BlockPointer)), "BDMF");
      replace_page(image, file, parent_offset, parent);
    }
  }
}

void query_changed_store(ByteSpan input) {
  static const StoreImage image = create_image();
  bool is_answered = false;
  StoreFixture fixture;
  CHECK(fixture.open_store());  // Creates the file.
  fixture.lose_power();
  FileContent& file = fixture.get_file() = image.file;
  for (Change change{}; consume_struct(input, change);) {
    const uint64_t offset_bytes = image.page_offsets[change.page_index % image.page_offsets.size()];
    const Buffer page = read_block(file, offset_bytes);
    page.span()[change.offset_bytes % kBlockBytes] = std::byte{change.value};
    replace_page(image, file, offset_bytes, page);
  }
  // Opening reads no index page, so this fails only if a checksum was not corrected.
  CHECK(fixture.open_store());

  const auto run_query = [&](const auto& start_query) {
    if (fixture.failure) return;
    is_answered = false;
    start_query([&](const auto&) { is_answered = true; });
    fixture.wait_until([&] { return is_answered || fixture.failure; });
  };
  Store& store = *fixture.store;
  for (const uint64_t block : kBlocks) {
    const uint64_t block_count = kMaxVolumeBlocks - block;
    const ScanRequest scan{.versions = SequenceRanges::make_complete(),
                           .first_block = block,
                           .end_block = kMaxVolumeBlocks,
                           .max_data_bytes = 64 * kKiB};
    run_query([&](auto callback) { store.read_blocks(kVolume, block, 4, callback); });
    run_query([&](auto callback) { store.scan_blocks(kVolume, scan, callback); });
    run_query([&](auto callback) { store.get_allocation(kVolume, block, block_count, callback); });
  }
}

}  // namespace
}  // namespace buddy::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  buddy::storage::query_changed_store(std::as_bytes(std::span(data, size)));
  return 0;
}
