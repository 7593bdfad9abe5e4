#include "storage/format.h"

#include <bit>

#include "common/check.h"
#include "common/checksum.h"

namespace buddy::storage {
namespace {

enum class Magic : uint32_t {
  kSuperblock = 0x42534442,  // "BDSB"
  kBatch = 0x474c4442,       // "BDLG"
  kManifest = 0x464d4442,    // "BDMF"
  kSeal = 0x4c534442,        // "BDSL"
};

// Precedes each encoded structure. The checksum covers the rest of the envelope and the payload.
struct Envelope {
  uint64_t checksum = 0;
  Magic magic{};
  uint32_t version = kFormatVersion;
  uint64_t payload_bytes = 0;
};

uint64_t compute_envelope_checksum(ByteSpan encoded, uint64_t seed) {
  return compute_checksum(encoded.subspan(sizeof(Envelope::checksum)), seed);
}

// Writes a payload into zeroed memory, then the envelope in front of it.
class Encoder {
 public:
  explicit Encoder(std::span<std::byte> output) : output_(output) {}

  void append_bytes(ByteSpan bytes) {
    CHECK_LE(size_ + bytes.size(), output_.size());
    copy_bytes(bytes, output_.data() + size_);
    size_ += bytes.size();
  }

  template <PackedStruct Element>
  void append_array(const std::vector<Element>& elements) {
    append_bytes(encode_struct(uint64_t{elements.size()}));
    append_bytes(std::as_bytes(std::span(elements)));
  }

  void write_envelope(Magic magic, uint64_t seed, uint32_t version = kFormatVersion) {
    Envelope envelope{
        .magic = magic, .version = version, .payload_bytes = size_ - sizeof(Envelope)};
    copy_bytes(encode_struct(envelope), output_.data());
    envelope.checksum = compute_envelope_checksum(output_.first(size_), seed);
    copy_bytes(encode_struct(envelope), output_.data());
  }

 private:
  std::span<std::byte> output_;
  size_t size_ = sizeof(Envelope);
};

template <typename... Elements>
size_t get_encoded_bytes(const std::vector<Elements>&... arrays) {
  return (sizeof(Envelope) + ... + (sizeof(uint64_t) + arrays.size() * sizeof(Elements)));
}

Result<ByteSpan> decode_envelope(ByteSpan bytes, Magic magic, uint64_t seed,
                                 uint32_t max_version = kFormatVersion) {
  ByteSpan payload = bytes;
  Envelope envelope;
  if (!consume_struct(payload, envelope) || envelope.magic != magic ||
      envelope.payload_bytes > payload.size()) {
    return make_error(ErrorCode::kDamaged, "invalid magic number or length");
  }
  const ByteSpan encoded = bytes.first(sizeof(Envelope) + envelope.payload_bytes);
  if (envelope.checksum != compute_envelope_checksum(encoded, seed)) {
    return make_error(ErrorCode::kDamaged, "checksum mismatch");
  }
  if (envelope.version < kMinFormatVersion || envelope.version > max_version) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "format version {}, expected {} to {}: start the later release that has "
                      "converted this store",
                      envelope.version, kMinFormatVersion, max_version);
  }
  return payload.first(envelope.payload_bytes);
}

template <PackedStruct Element>
bool consume_array(ByteSpan& bytes, std::vector<Element>& elements) {
  uint64_t count = 0;
  if (!consume_struct(bytes, count) || count > bytes.size() / sizeof(Element)) return false;
  elements.resize(count);
  return std::ranges::all_of(elements,
                             [&](Element& element) { return consume_struct(bytes, element); });
}

Buffer allocate_zeroed_block() {
  Buffer block = Buffer::allocate_aligned(kBlockBytes);
  std::memset(block.data(), 0, kBlockBytes);
  return block;
}

bool is_valid_subtree(const Subtree& subtree) {
  return subtree.level <= kMaxTreeLevel && subtree.node.page.location <= kMaxLocation;
}

}  // namespace

uint32_t get_envelope_version(ByteSpan bytes) {
  Envelope envelope;
  CHECK(consume_struct(bytes, envelope));
  return envelope.version;
}

uint32_t compute_block_checksum(ByteSpan block) {
  return static_cast<uint32_t>(compute_checksum(block));
}

bool Operation::is_valid() const {
  if (commit > Commit::kMutation || text_bytes > sizeof(arguments)) return false;
  const auto is_valid_range = [this](uint64_t max_block_count) {
    const auto [version, first_block, block_count] = arguments;
    return version <= kMaxStoredSequence && block_count <= max_block_count &&
           first_block <= kMaxVolumeBlocks - block_count;
  };
  switch (code) {
    case OperationCode::kAppendWrite:
    case OperationCode::kPutData:
    case OperationCode::kPutDamaged:
    case OperationCode::kAppendDamaged:
      return is_valid_range(kMaxEntryBlocks);
    case OperationCode::kAppendZero:
    case OperationCode::kPutZero:
      return is_valid_range(kMaxVolumeBlocks);
    default:
      return code <= OperationCode::kFinishWriteRecord;
  }
}

std::optional<uint64_t> Superblock::find_session(uint64_t batch_number) const {
  if (batch_number >= session_first_batch) return session;
  for (const SessionStart& start : earlier_sessions) {
    if (start.session != 0 && batch_number >= start.first_batch) return start.session;
  }
  return std::nullopt;
}

// A power loss cannot tear one sector.
static_assert(sizeof(Envelope) + sizeof(Superblock) <= 512);

Buffer encode_superblock(const Superblock& superblock, uint32_t version) {
  Buffer block = allocate_zeroed_block();
  Encoder encoder(block.span());
  encoder.append_bytes(encode_struct(superblock));
  if (version == kTestFormatVersion)
    std::ranges::reverse(block.span().subspan(sizeof(Envelope), sizeof(superblock)));
  encoder.write_envelope(Magic::kSuperblock, 0, version);
  return block;
}

Result<Superblock> decode_superblock(ByteSpan block, uint32_t max_version) {
  if (std::ranges::all_of(block, [](std::byte byte) { return byte == std::byte{0}; })) {
    return make_error(ErrorCode::kNotFound, "the block is empty");
  }
  Result<ByteSpan> payload = decode_envelope(block, Magic::kSuperblock, 0, max_version);
  RETURN_IF_ERROR(payload);
  Superblock superblock;
  std::memcpy(static_cast<void*>(&superblock), payload->data(),
              std::min(payload->size(), sizeof(superblock)));
  if (get_envelope_version(block) == kTestFormatVersion)
    std::ranges::reverse(std::as_writable_bytes(std::span(&superblock, 1)));
  if (payload->size() < offsetof(Superblock, truncation) ||
      !std::has_single_bit(superblock.segment_blocks) ||
      superblock.segment_blocks < kMinSegmentBlocks ||
      superblock.segment_blocks > kMaxSegmentBlocks) {
    return make_error(ErrorCode::kDamaged, "invalid segment_blocks={}", superblock.segment_blocks);
  }
  return superblock;
}

size_t BatchHeader::get_encoded_bytes() const {
  return sizeof(Fields) + storage::get_encoded_bytes(operations, checksums);
}

Buffer encode_batch_header(const BatchHeader& header, uint64_t log_secret,
                           ByteSpan previous_header) {
  Buffer block = allocate_zeroed_block();
  Encoder encoder(block.span());
  encoder.append_bytes(encode_struct(header.fields));
  encoder.append_array(header.operations);
  encoder.append_array(header.checksums);
  encoder.write_envelope(Magic::kBatch, log_secret);
  encoder.append_bytes(previous_header);
  return block;
}

std::optional<BatchHeader> decode_batch_header(ByteSpan bytes, uint64_t log_secret) {
  Result<ByteSpan> payload = decode_envelope(bytes, Magic::kBatch, log_secret);
  BatchHeader header;
  if (!payload || !consume_struct(*payload, header.fields) ||
      !consume_array(*payload, header.operations) || !consume_array(*payload, header.checksums) ||
      !std::ranges::all_of(header.operations, &Operation::is_valid)) {
    return std::nullopt;
  }
  if (get_envelope_version(bytes) < 3) header.data_offset_blocks = 2;
  return header;
}

Buffer encode_log_seal(const LogSeal& seal, uint64_t log_secret) {
  Buffer block = allocate_zeroed_block();
  Encoder encoder(block.span());
  encoder.append_bytes(encode_struct(seal));
  encoder.write_envelope(Magic::kSeal, log_secret);
  return block;
}

std::optional<LogSeal> decode_log_seal(ByteSpan block, uint64_t log_secret) {
  Result<ByteSpan> payload = decode_envelope(block, Magic::kSeal, log_secret);
  LogSeal seal;
  if (!payload || !consume_struct(*payload, seal)) return std::nullopt;
  return seal;
}

std::vector<std::byte> encode_manifest(const Manifest& manifest) {
  std::vector<std::byte> bytes(get_encoded_bytes(manifest.table_pages, manifest.runs,
                                                 manifest.directory_pages, manifest.directory_words,
                                                 manifest.operations, manifest.tail_blocks));
  Encoder encoder(bytes);
  encoder.append_array(manifest.table_pages);
  encoder.append_array(manifest.runs);
  encoder.append_array(manifest.directory_pages);
  encoder.append_array(manifest.directory_words);
  encoder.append_array(manifest.operations);
  encoder.append_array(manifest.tail_blocks);
  encoder.write_envelope(Magic::kManifest, 0);
  return bytes;
}

Result<Manifest> decode_manifest(ByteSpan bytes) {
  Result<ByteSpan> payload = decode_envelope(bytes, Magic::kManifest, 0);
  RETURN_IF_ERROR(payload);
  Manifest manifest;
  const auto consume_arrays = [&payload](auto&... arrays) {
    return (consume_array(*payload, arrays) && ...);
  };
  if (!consume_arrays(manifest.table_pages) ||
      !(get_envelope_version(bytes) < 3
            ? consume_arrays(manifest.tree_roots, manifest.dropped_subtrees)
            : consume_arrays(manifest.runs, manifest.directory_pages, manifest.directory_words)) ||
      !consume_arrays(manifest.operations, manifest.tail_blocks)) {
    return make_error(ErrorCode::kDamaged, "an array is truncated");
  }
  if (!std::ranges::all_of(manifest.tree_roots, is_valid_subtree, &TreeRoot::root) ||
      !std::ranges::all_of(manifest.dropped_subtrees, is_valid_subtree) ||
      !std::ranges::all_of(manifest.operations, &Operation::is_valid)) {
    return make_error(ErrorCode::kDamaged, "a subtree or an operation is out of range");
  }
  return manifest;
}

}  // namespace buddy::storage
