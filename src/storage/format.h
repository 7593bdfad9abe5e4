#pragma once

// The store's on-disk structures, as specified in docs/storage-format.md.

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "common/buffer.h"
#include "storage/store.h"

namespace buddy::storage {

// Covers every structure in this file, and the pages of sorted runs. A store is created in this
// format, or converted to it when it opens. Only the superblock names a later one.
// A new operation code needs a new version too: a program that does not know the code takes it for
// damage, whereas it refuses an unknown version in the superblock.
inline constexpr uint32_t kFormatVersion = 5;
// That of kVersion8.
inline constexpr uint32_t kFormatVersion6 = 6;
// That of kTestVersion, whose superblock has its payload in reverse byte order.
inline constexpr uint32_t kTestFormatVersion = kFormatVersion6 + 1;
// Earlier versions lack some operations. Before version 3, the index is a radix tree per copy.
inline constexpr uint32_t kMinFormatVersion = 1;

// The format of the stores of a cluster with `version`.
constexpr uint32_t get_format_version(ClusterVersion version) {
  if (version < kVersion8) return kFormatVersion;
  return version < kTestVersion ? kFormatVersion6 : kTestFormatVersion;
}

// A block's index in the file. Segment 0 holds only the fixed locations below.
using Location = uint64_t;
using SegmentIndex = uint32_t;

inline constexpr Location kMaxLocation = (Location{1} << 40) - 1;
// Holds nothing, and is written to find a device on which only writes hang.
inline constexpr Location kProbeLocation = 4;
// Holds the LogSeal.
inline constexpr Location kSealLocation = 12;
// Used in turn for intent records: copies of a batch's header block that are written concurrently
// with the batch. No acknowledgement precedes them, so they reveal the loss of an unsealed batch.
inline constexpr std::array<Location, 4> kIntentLocations = {5, 13, 7, 15};
// In place of a data block's location: its content is lost.
inline constexpr Location kDamagedLocation = 1;
inline constexpr std::array<Location, 2> kSuperblockLocations = {0, 8};
inline constexpr uint32_t kMinSegmentBlocks = 16;
inline constexpr uint32_t kMaxSegmentBlocks = 2048;
// Pages and batch headers are stored this many times.
inline constexpr uint64_t kMetadataCopies = 2;

uint32_t compute_block_checksum(ByteSpan block);

inline Buffer get_block(const Buffer& blocks, uint64_t index) {
  return blocks.slice(index * kBlockBytes, kBlockBytes);
}

// Addresses a data block or a page. Location 0 is the null pointer.
struct BlockPointer {
  Location location = 0;
  uint32_t checksum = 0;
  uint32_t reserved = 0;

  bool is_null() const { return location == 0; }
};

// The state of one volume block. The default value is a block that was never written.
class BlockEntry {
 public:
  BlockEntry() = default;
  BlockEntry(Sequence version, BlockPointer data)
      : version_and_location_(version << 8 | data.location >> 32),
        location_low_(static_cast<uint32_t>(data.location)),
        checksum_(data.checksum) {}

  static BlockEntry make_zero(Sequence version) { return {version, {}}; }
  static BlockEntry make_damaged(Sequence version) { return {version, {kDamagedLocation}}; }

  Sequence get_version() const { return version_and_location_ >> 8; }
  Location get_location() const { return (version_and_location_ & 0xff) << 32 | location_low_; }
  uint32_t get_checksum() const { return checksum_; }
  bool is_zero() const { return get_location() == 0; }
  bool has_data() const { return get_location() > kDamagedLocation; }

  // Whether this entry replaces `earlier`. Within one version, data replaces anything, which
  // repairs a block, and a damage marker never replaces data.
  bool supersedes(const BlockEntry& earlier) const {
    if (get_version() != earlier.get_version()) return get_version() > earlier.get_version();
    return has_data() || get_location() > earlier.get_location();
  }

 private:
  uint64_t version_and_location_ = 0;
  uint32_t location_low_ = 0;
  uint32_t checksum_ = 0;
};

// What is known of a sorted run without reading it.
struct RunSummary {
  uint64_t checksum_seed = 0;  // Of its first page. Each further page adds 1.
  uint64_t page_count = 0;
  uint64_t directory_word_count = 0;
  uint64_t record_count = 0;
  uint64_t spanned_block_count = 0;  // Summed over the records.
  uint64_t data_block_count = 0;
  uint64_t snapshot_block_count = 0;  // The data blocks that have a higher version in the run.
  uint64_t fragment_count = 0;        // See is_fragment_boundary.
  Sequence max_version = 0;
};

inline constexpr size_t kDirectoryWordsPerPage = 3;

// Versions 1 and 2: a subtree of a copy's index. Without a page, all of its blocks are zero at
// max_version.
struct NodePointer {
  BlockPointer page;
  Sequence max_version = 0;
  uint64_t data_block_count = 0;
};

// Level 0 is a leaf, an array of BlockEntry. Pages of higher levels are arrays of NodePointer.
struct Subtree {
  NodePointer node;
  uint64_t level = 0;
};

inline constexpr uint64_t kMaxTreeLevel = 4;

template <PackedStruct Slot>
Slot get_slot(const Buffer& page, size_t index) {
  Slot slot;
  std::memcpy(&slot, page.data() + index * sizeof(Slot), sizeof(Slot));
  return slot;
}

template <PackedStruct Slot>
void set_slot(const Buffer& page, size_t index, const Slot& slot) {
  std::memcpy(page.data() + index * sizeof(Slot), &slot, sizeof(Slot));
}

// The comments name the arguments.
enum class OperationCode : uint16_t {
  kNone = 0,
  kAppendWrite,       // sequence, first_block, block_count; carries block_count data blocks
  kAppendZero,        // sequence, first_block, block_count
  kAppendAttach,      // sequence; before version 5 also generation, client
  kAdvanceWatermark,  // watermark
  kResetTail,         // watermark; before version 5 also generation, client
  kPromise,           // epoch; if not 0: proposed epoch, candidate
  kPutData,           // version, first_block, block_count; carries block_count data blocks
  kPutZero,           // version, first_block, block_count
  kPutDamaged,        // version, first_block, block_count
  kResetFill,         // fill_number, next_block
  kAddFillRange,      // after, through
  kRelease,           // number
  kClearOwnerRecord,
  kAppendOwnerRecord,  // text_bytes bytes of text
  kSetCopyRecord,      // text_bytes bytes of text
  kAppendCopyRecord,   // text_bytes bytes of text
  kDamageTailBlock,    // block of the tail's last entry
  kRaiseReleaseFloor,  // number
  kClearSnapshots,
  kAddSnapshot,      // sequence
  kAppendSnapshot,   // sequence
  kSetFormerOwners,  // Before version 5: owner, last_owner, permit_count << 32 | seconds
  // reservation, rollback_outcome: of the last entry, or of the copy if its tail is empty. Omitted
  // if both are 0.
  kSetAttachReservation,
  kAppendFormerClientRecords,  // Before version 5: text_bytes bytes of text
  kAppendDamaged,              // sequence, first_block, block_count
  kSetTruncated,               // Truncation. kOnlyWrites does not replace kAnyChange.
  // These two have the same target as kSetAttachReservation.
  kAppendAttachmentTable,  // text_bytes bytes of text
  kSetRollbackSnapshot,    // sequence
  // Since version 6, with the same target: the four quarters of a further WriteRecord.
  kAddWriteRecord,
  kContinueWriteRecord,
  kExtendWriteRecord,
  kFinishWriteRecord,
};

enum class Truncation : uint64_t {
  kNone = 0,
  kAnyChange = 1,   // CopyState::is_truncated. Version 4 also stores 2 for it.
  kOnlyWrites = 3,  // Also CopyState::lacks_only_writes
};

// Operations take effect in atomic groups, and the last one of a group says what the group is.
enum class Commit : uint16_t {
  kNone = 0,
  kBackground,
  kMutation,  // Advances the store's position.
};

struct Operation {
  OperationCode code = OperationCode::kNone;
  Commit commit = Commit::kNone;
  uint32_t text_bytes = 0;
  VolumeId volume{};
  std::array<uint64_t, 3> arguments{};

  uint64_t get_data_block_count() const {
    return code == OperationCode::kAppendWrite || code == OperationCode::kPutData ? arguments[2]
                                                                                  : 0;
  }
  // Whether the codes are known and the arguments are within the limits of store.h.
  bool is_valid() const;
};

// The start of a batch in the log.
struct LogCursor {
  Location location = 0;
  uint64_t batch_number = 0;
  // Counts the mutations that are complete in earlier batches.
  StorePosition position = 0;
};

struct SessionStart {
  uint64_t session = 0;  // 0 in an unused element.
  uint64_t first_batch = 0;
};

struct Superblock {
  DiskId disk_id{};
  // Seeds the checksums of batch headers, so that volume data can never pass for one.
  uint64_t log_secret = 0;
  uint64_t segment_blocks = 0;
  // Increases with each write of the superblocks.
  uint64_t generation = 0;
  // The generation at which the store was last opened, and the first batch number since then.
  uint64_t session = 0;
  uint64_t session_first_batch = 0;
  LogCursor log_start;
  BlockPointer manifest;
  // What the session's first group sets for its truncated copies. Absent before version 4.
  Truncation truncation = Truncation::kNone;
  // The latest sessions that have added batches, the latest first. Earlier programs omit them.
  std::array<SessionStart, 16> earlier_sessions{};

  // The session that has written the log's batch with this number, if it is known. Any other
  // session's batch with that number was dropped by a recovery.
  std::optional<uint64_t> find_session(uint64_t batch_number) const;
};

Buffer encode_superblock(const Superblock& superblock, uint32_t version = kFormatVersion);
// Fails with kNotFound for a block of zeros, kFailedPrecondition for an unknown format version, and
// kDamaged otherwise.
Result<Superblock> decode_superblock(ByteSpan block, uint32_t max_version = kFormatVersion);
// `bytes` start with a structure that has been decoded.
uint32_t get_envelope_version(ByteSpan bytes);

// One durable log write: a block with this header, one data block per checksum, and a trailer that
// repeats the first block. A batch without a trailer has its header carried by the next one. The
// operations and the data blocks are two streams, so a group may continue in later batches.
struct BatchHeader {
  struct Fields {
    uint64_t session = 0;
    uint64_t batch_number = 0;
    // All batches below this number were durable when this one was submitted.
    uint64_t durable_batch_end = 0;
    Location next_location = 0;
  };

  size_t get_encoded_bytes() const;

  Fields fields;
  std::vector<Operation> operations;
  std::vector<uint32_t> checksums;
  // Not encoded. Before version 3, the second copy was a block between the header and the data.
  uint64_t data_offset_blocks = 1;
};

// Returns a block. previous_header is the start of the previous batch's header block, or empty.
Buffer encode_batch_header(const BatchHeader& header, uint64_t log_secret,
                           ByteSpan previous_header = {});
// Decodes the header at the start of `bytes`.
std::optional<BatchHeader> decode_batch_header(ByteSpan bytes, uint64_t log_secret);

// Confirms batches from outside the log, so that no damaged range holds both.
struct LogSeal {
  uint64_t session = 0;
  // All batches below this number were durable when the seal was written.
  uint64_t durable_batch_end = 0;
};

Buffer encode_log_seal(const LogSeal& seal, uint64_t log_secret);
std::optional<LogSeal> decode_log_seal(ByteSpan block, uint64_t log_secret);

struct TreeRoot {
  VolumeId volume{};
  Subtree root;
};

struct StoredRun {
  VolumeId volume{};  // 0 if no copy has the run any more.
  uint64_t shard_first_block = 0;
  uint32_t has_removed_snapshot = 0;
  uint32_t directory_page_count = 0;  // If 0, the directory is in Manifest::directory_words.
  RunSummary summary;
};

// Everything that a checkpoint holds besides the sorted runs.
struct Manifest {
  // Pages of 16-bit live block counts, one count per segment.
  std::vector<BlockPointer> table_pages;
  // By volume, shard and age. The next two are the streams of their directories.
  std::vector<StoredRun> runs;
  std::vector<BlockPointer> directory_pages;
  std::vector<uint32_t> directory_words;
  // Rebuild the owner record and every CopyState. tail_blocks is their data stream.
  std::vector<Operation> operations;
  std::vector<BlockPointer> tail_blocks;
  // Only in versions 1 and 2, in place of the runs.
  std::vector<TreeRoot> tree_roots;
  std::vector<Subtree> dropped_subtrees;
};

std::vector<std::byte> encode_manifest(const Manifest& manifest);
// Ignores padding after the manifest.
Result<Manifest> decode_manifest(ByteSpan bytes);

}  // namespace buddy::storage
