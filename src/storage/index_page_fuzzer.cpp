// Decodes arbitrary bytes as two index pages and merges them. The records may be nonsense, but they
// must lie in the lookup's range, and must survive encoding them again.

#include "common/check.h"
#include "storage/index_page.h"

namespace buddy::storage {
namespace {

Records decode_bytes(ByteSpan bytes, const Lookup& lookup) {
  const Buffer page = Buffer::allocate_zeroed(kBlockBytes);
  copy_bytes(bytes.first(std::min(bytes.size(), kBlockBytes)), page.data());
  Records records;
  decode_index_page(page.span(), lookup, records);
  return records;
}

void check_pages(ByteSpan input) {
  uint16_t first_block = 0;
  if (!consume_struct(input, first_block)) return;
  const Lookup lookup{first_block, kMaxVolumeBlocks};
  const std::array<Sequence, 2> snapshots = {3, 100};
  const Records records =
      merge_records(decode_bytes(input.first(input.size() / 2), lookup),
                    decode_bytes(input.subspan(input.size() / 2), lookup), snapshots);
  for (const Record& record : records) {
    CHECK_LE(lookup.first_block, record.first_block);
    CHECK_LT(record.first_block, record.end_block);
    CHECK_LE(record.end_block, lookup.end_block);
  }
  IndexPageBuilder builder(kBlockBytes);
  if (records.empty() || !builder.add_records(records)) return;
  CHECK(std::ranges::equal(decode_bytes(builder.take_page(0).span(), lookup), records,
                           [](const Record& left, const Record& right) {
                             return std::ranges::equal(encode_struct(left), encode_struct(right));
                           }));
}

}  // namespace
}  // namespace buddy::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  buddy::storage::check_pages(std::as_bytes(std::span(data, size)));
  return 0;
}
