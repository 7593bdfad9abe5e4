#pragma once

// One event loop's durable copies of volumes.
//
// A mutation takes effect in memory at once and becomes durable later, in call order and
// atomically: recovery yields the state after some prefix of the mutations, which includes all
// through get_durable_position(). Watermarks are the exception (see advance_watermark).
//
// No callback runs inside the call that registered it, or after the store has failed or been
// destroyed. Mutations of a failed store never become durable.

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/identifiers.h"
#include "common/metrics.h"
#include "common/result.h"
#include "common/sequence_ranges.h"
#include "runtime/runtime.h"

namespace buddy {

// Counts the store's mutations over its lifetime. Recovery and background work never advance it,
// so a store that opens below a position that it once reported as durable is an old disk.
using StorePosition = uint64_t;

// Limits that callers observe. An entry of up to 256 KiB spans one more block if it is unaligned.
inline constexpr uint64_t kMaxEntryBlocks = 65;
inline constexpr uint64_t kMaxTailBytes = 4 * kMiB;
inline constexpr size_t kMaxTailEntries = 512;
inline constexpr size_t kMaxFillRanges = 64;
// The highest sequence and block version that a store accepts.
inline constexpr Sequence kMaxStoredSequence = (Sequence{1} << 56) - 1;

// The client that may use a volume. A detached volume has the client 0.
struct Attachment {
  uint64_t generation = 0;
  ClientId client{};

  bool operator==(const Attachment&) const = default;
};

enum class EntryKind : uint32_t { kWrite = 1, kZero, kAttach };

struct LogEntry {
  Sequence sequence = 0;
  EntryKind kind = EntryKind::kWrite;
  // kWrite and kZero. A kZero entry may span a whole volume, and leaves a versioned tombstone.
  uint64_t first_block = 0;
  uint64_t block_count = 0;
  Buffer data;            // kWrite: block_count whole blocks.
  Attachment attachment;  // kAttach.
};

// Every block below next_block whose latest version is in `ranges` is stored.
struct FillProgress {
  SequenceRanges ranges;
  uint64_t next_block = 0;
};

struct CopyState {
  // False after a release: only `promise` remains.
  bool exists = false;
  Epoch promise{};
  // The arguments of the last record_promise.
  Epoch proposed_epoch{};
  DiskId proposed_candidate{};
  // The highest fill number received as a target.
  Epoch fill_fence{};
  Sequence watermark = 0;
  Attachment attachment;  // As of the watermark.
  // The entries above the watermark, consecutive and with their data. Reads do not see them.
  std::deque<LogEntry> tail;
  uint64_t tail_bytes = 0;
  FillProgress fill_progress;
  // Bytes of data blocks held. May overestimate until the next checkpoint.
  uint64_t stored_bytes = 0;
  // Opaque to the store. See set_copy_record.
  std::string record;

  Sequence get_last_sequence() const { return watermark + tail.size(); }
};

struct PreparedLog {
  Epoch epoch{};
  Sequence keep_through = 0;
  Sequence start_sequence = 0;
  Attachment attachment;  // As of start_sequence.
  std::vector<LogEntry> tail;
};

enum class ExtentKind : uint32_t {
  kData = 1,
  kZero,
  // The version is known but the data failed its checksum. Stored by write_extents, it makes reads
  // report the blocks as damaged.
  kDamaged,
};

// Consecutive blocks with one version. Only kZero extents may exceed kMaxEntryBlocks.
struct Extent {
  ExtentKind kind = ExtentKind::kData;
  uint64_t first_block = 0;
  uint64_t block_count = 0;
  Sequence version = 0;
  Buffer data;  // kData.
};

struct DamagedBlock {
  uint64_t block = 0;
  Sequence version = 0;
};

struct ReadResult {
  Buffer data;  // Must not be used if damaged_blocks is not empty.
  std::vector<DamagedBlock> damaged_blocks;
};

struct ScanRequest {
  SequenceRanges versions;
  uint64_t first_block = 0;
  uint64_t end_block = kMaxVolumeBlocks;
  // At least one block. An extent of zeros counts as the 32 bytes that describe it in a fill.
  // A scan also stops after 1,024 extents or a bounded amount of index I/O.
  uint64_t max_data_bytes = 256 * kKiB;
};

struct ScanResult {
  std::vector<Extent> extents;  // Ascending.
  uint64_t next_block = 0;      // Above first_block; end_block when the scan is finished.
};

struct AllocationRun {
  uint64_t block_count = 0;
  bool is_zero = false;  // Never written, or zeroed.
};

struct SpaceUsage {
  uint64_t capacity_bytes = 0;  // What copies may occupy, after the store's own overhead.
  uint64_t used_bytes = 0;
  // Writes are refused for lack of space, in the store or in its file system.
  bool is_full = false;
};

class Store {
 public:
  struct Handlers {
    // get_durable_position() has advanced, or can_write() may have become true.
    std::function<void()> on_progress;
    // An I/O error or damaged metadata. Called once; the state in memory stays readable.
    std::function<void(const Error&)> on_failed;
  };

  virtual ~Store() = default;

  virtual void set_handlers(Handlers handlers) = 0;
  virtual DiskId get_disk_id() const = 0;
  // The position of the latest mutation.
  virtual StorePosition get_position() const = 0;
  virtual StorePosition get_durable_position() const = 0;
  virtual SpaceUsage get_space_usage() const = 0;
  // How long the oldest unfinished device operation has been running; zero if there is none.
  virtual Duration get_oldest_io_age() const = 0;
  // For how long can_write() has been asked repeatedly and has refused every time.
  virtual Duration get_write_refusal_age() const = 0;
  // Reads one block unless an operation is running, so that get_oldest_io_age() also reveals an
  // idle device that is slow or hung.
  virtual void probe_device() = 0;
  virtual void collect_metrics(MetricList& metrics) const = 0;

  // Null for a volume that was never seen. The pointer is valid for the store's lifetime.
  virtual const CopyState* find_copy(VolumeId volume) const = 0;
  // The volumes whose copy exists, ascending.
  virtual std::vector<VolumeId> list_copies() const = 0;

  // Back-pressure and space admission. Callers check it before each mutation that carries block
  // data. Mutations without data, and repairs, are always accepted.
  virtual bool can_write(uint64_t data_bytes) const = 0;

  // The copy exists, and entry.sequence is get_last_sequence() + 1.
  virtual void append_entry(VolumeId volume, LogEntry entry) = 0;

  // Applies the tail through `watermark`, which is at most get_last_sequence(); a lower value than
  // the current one changes nothing. An entry overwrites only lower block versions. This takes no
  // position: it is durable with the store's next mutation, or about a second later.
  virtual void advance_watermark(VolumeId volume, Sequence watermark) = 0;

  // The proposer's step: records `epoch` as the promise, with the current watermark. Creates an
  // empty copy if none exists.
  virtual void record_promise(VolumeId volume, Epoch epoch, DiskId candidate) = 0;

  // The candidate's step: applies the tail through keep_through, drops the rest, sets the watermark
  // to start_sequence (even if that is lower), stores the attachment and the new tail, and
  // promises the epoch. Creates the copy if none exists.
  virtual void accept_prepare(VolumeId volume, PreparedLog log) = 0;

  // The fill target's step: stores each block of `extents` unless its stored version is higher,
  // then `progress`, and raises fill_fence to fill_number. Creates the copy if none exists.
  virtual void write_extents(VolumeId volume, Epoch fill_number, std::vector<Extent> extents,
                             FillProgress progress) = 0;

  // Replaces a damaged block with the same version from another copy, unless the stored version is
  // higher by now. The copy exists.
  virtual void repair_block(VolumeId volume, DamagedBlock block, Buffer data) = 0;

  // Deletes the copy's blocks, tail and progress, and keeps `number` as the promise. Reads and
  // scans in flight still call back, with unspecified content.
  virtual void release_copy(VolumeId volume, Epoch number) = 0;

  // Replaces CopyState::record, which lasts until a release. The copy exists, and `record` is not
  // empty.
  virtual void set_copy_record(VolumeId volume, std::string_view record) = 0;

  // At most 256 bytes that belong to the store's owner.
  virtual const std::string& get_owner_record() const = 0;
  virtual void set_owner_record(std::string record) = 0;

  // The queries see each block as of the call or later, and never the tail. The copy exists.

  // block_count is at most kMaxEntryBlocks.
  virtual void read_blocks(VolumeId volume, uint64_t first_block, uint64_t block_count,
                           std::function<void(ReadResult)> callback) = 0;
  // Finds the blocks and tombstones whose version is in request.versions. Its cost follows the
  // blocks that match, not the volume's size. Blocks that were never written match nothing.
  virtual void scan_blocks(VolumeId volume, ScanRequest request,
                           std::function<void(ScanResult)> callback) = 0;
  // Returns at most 4,096 runs that describe a non-empty prefix of the range.
  virtual void get_allocation(VolumeId volume, uint64_t first_block, uint64_t block_count,
                              std::function<void(std::vector<AllocationRun>)> callback) = 0;
};

struct StoreOptions {
  std::string path;
  // Bounds the file's size, unless the mutations that are always accepted exhaust the store's
  // reserve. At least 4 MiB. Memory and disk use follow the stored data instead.
  uint64_t capacity_bytes = 0;
  // Bounds the index cache and the changes that await a checkpoint.
  uint64_t cache_bytes = 64 * kMiB;
};

// Recovers the store, or formats it with a new DiskId if the file is empty. Returns at once; the
// store may be used after `on_opened` has reported success. It reports kDamaged if the metadata or
// a tail that was once durable cannot be recovered.
std::unique_ptr<Store> open_store(Runtime& runtime, StoreOptions options,
                                  std::function<void(Result<>)> on_opened);

}  // namespace buddy
