// Feeds the store's decoders, and applies the operations that they accept. The harness sets the
// envelope's length and checksum, which the fuzzer could not guess.

#include "common/checksum.h"
#include "storage/copy_table.h"
#include "storage/index_manifest.h"

namespace buddy::storage {
namespace {

std::vector<std::byte> wrap_payload(std::string_view magic, ByteSpan payload) {
  std::vector<std::byte> bytes(sizeof(uint64_t));
  const uint64_t payload_bytes = payload.size();
  for (const ByteSpan part : {std::as_bytes(std::span(magic)), encode_struct(kFormatVersion),
                              encode_struct(payload_bytes), payload}) {
    bytes.insert(bytes.end(), part.begin(), part.end());
  }
  const uint64_t checksum = compute_checksum(ByteSpan(bytes).subspan(sizeof(uint64_t)));
  std::memcpy(bytes.data(), &checksum, sizeof(checksum));
  return bytes;
}

void apply_operations(const std::vector<Operation>& operations) {
  CopyTable table;
  for (const Operation& operation : operations) {
    const std::vector<BlockPointer> blocks(operation.get_data_block_count(), {kMinSegmentBlocks});
    if (!table.apply_operation(operation, blocks, {})) break;
  }
  for (const auto& [volume, copy] : table.get_copies()) {
    Lookup lookup{
        .end_block = kMaxVolumeBlocks, .snapshots = copy.state.snapshots, .max_records = 16};
    copy.active.find_records(lookup);
  }
  Manifest manifest;
  table.freeze_state(manifest);
  if (!decode_manifest(encode_manifest(manifest))) std::abort();
}

void decode_input(ByteSpan input) {
  (void)decode_superblock(input);
  (void)decode_superblock(wrap_payload("BDSB", input));
  if (const auto header = decode_batch_header(wrap_payload("BDLG", input), 0)) {
    apply_operations(header->operations);
  }
  if (const auto manifest = decode_manifest(wrap_payload("BDMF", input))) {
    apply_operations(manifest->operations);
    (void)restore_index(*manifest);
  }
}

}  // namespace
}  // namespace buddy::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  buddy::storage::decode_input(std::as_bytes(std::span(data, size)));
  return 0;
}
