// Damages the superblocks, log batches, pages and data blocks of a store's file. The store must
// fail, open at a lower position, or return each block either intact or reported as damaged.

#include "storage/testing/store_fixture.h"

namespace buddy::storage {
namespace {

constexpr VolumeId kVolume{1};
// kBlocks[n] is written at version n + 1. The blocks are far apart, for a deep index.
constexpr std::array<uint64_t, 6> kBlocks = {0, 1, 300, 5'000'000, 2, 40'000};
constexpr size_t kCheckpointedBlockCount = 4;

struct Damage {
  uint8_t block_index;  // Among the file's blocks that are not zero.
  uint8_t kind;
  uint16_t argument;
};

struct StoreImage {
  FileContent file;
  StorePosition position = 0;
  std::vector<uint64_t> block_offsets;
};

StoreImage create_image() {
  StoreFixture fixture;
  CHECK(fixture.open_store());
  fixture.store->record_promise(kVolume, Epoch{1}, {});
  for (size_t index = 0; index < kBlocks.size(); ++index) {
    if (index == kCheckpointedBlockCount) fixture.run_checkpoint();
    fixture.write_blocks(kVolume, kBlocks[index], 1);
    fixture.wait_until_durable();
  }
  fixture.world.run_for(2s);  // Confirms the last batch.
  const StorePosition position = fixture.store->get_position();
  fixture.lose_power();
  const FileContent& file = fixture.get_file();
  return {file, position, file.find_blocks([](ByteSpan) { return true; })};
}

void apply_damage(const Damage& damage, const std::vector<uint64_t>& offsets, FileContent& file) {
  const uint64_t offset_bytes = offsets[damage.block_index % offsets.size()];
  const Buffer block = Buffer::allocate(kBlockBytes);
  switch (damage.kind % 3) {
    case 0:
      file.corrupt_byte(offset_bytes + damage.argument % kBlockBytes);
      return;
    case 1:  // A lost write.
      std::ranges::fill(block.span(), std::byte{});
      break;
    default:  // A misdirected write.
      file.read(offsets[damage.argument % offsets.size()], block.span());
  }
  file.write(offset_bytes, {block}, /*is_durable=*/true);
}

void check_damaged_store(ByteSpan input) {
  static const StoreImage image = create_image();
  std::optional<ReadResult> result;
  StoreFixture fixture;
  CHECK(fixture.open_store());  // Creates the file.
  fixture.lose_power();
  fixture.get_file() = image.file;
  const bool is_damaged = input.size() >= sizeof(Damage);
  for (Damage damage{}; consume_struct(input, damage);) {
    apply_damage(damage, image.block_offsets, fixture.get_file());
  }
  if (!fixture.open_store() || fixture.store->get_position() < image.position) {
    CHECK(is_damaged);
    return;
  }

  // A watermark takes no position, so the last one can be lost with its batch. Every other one
  // precedes the last append in the log.
  const CopyState& copy = *fixture.store->find_copy(kVolume);
  CHECK_EQ(copy.get_last_sequence(), kBlocks.size());
  CHECK_LE(copy.tail.size(), is_damaged ? 1U : 0U);
  for (size_t index = 0; index < kBlocks.size() && !fixture.failure; ++index) {
    const Buffer expected = make_data(kBlocks[index], 1, index + 1);
    // Committing the entry again must give the same result as if the watermark had survived.
    if (index >= copy.watermark) fixture.store->advance_watermark(kVolume, index + 1);
    result.reset();
    fixture.store->read_blocks(kVolume, kBlocks[index], 1,
                               [&](ReadResult value) { result = std::move(value); });
    fixture.wait_until([&] { return result || fixture.failure; });
    if (result && result->damaged_blocks.empty()) {
      CHECK(are_equal(result->data.span(), expected.span()));
    } else {
      CHECK(is_damaged);
    }
  }
}

}  // namespace
}  // namespace buddy::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  buddy::storage::check_damaged_store(std::as_bytes(std::span(data, size)));
  return 0;
}
