#pragma once

// One event loop's durable copies of volumes.
//
// A mutation takes effect in memory at once and becomes durable later, in call order and
// atomically: recovery yields the state after some prefix of the mutations, which includes all
// through get_durable_position(). Watermarks are the exception (see advance_watermark).
//
// Of each block, a copy keeps the highest version, and for each of its snapshots the highest
// version up to that sequence. So a version replaces only the lower ones in its snapshot interval.
//
// No callback runs inside the call that registered it, or after the store has failed or been
// destroyed. Mutations of a failed store never become durable.

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/attachment.h"
#include "common/buffer.h"
#include "common/identifiers.h"
#include "common/metrics.h"
#include "common/result.h"
#include "common/sequence_ranges.h"
#include "runtime/runtime.h"
#include "storage/device_times.h"

namespace buddy {

// Counts the store's mutations over its lifetime. Recovery and background work never advance it,
// so a store that opens below a position that it once reported as durable is an old disk.
using StorePosition = uint64_t;

// Limits that callers observe. An entry of up to 256 KiB spans one more block if it is unaligned.
inline constexpr uint64_t kMaxEntryBlocks = 65;
inline constexpr uint64_t kMaxTailBytes = 4 * kMiB;
inline constexpr size_t kMaxTailEntries = 512;
inline constexpr size_t kMaxFillRanges = 64;
inline constexpr size_t kMaxSnapshots = 256;
// The highest sequence and block version that a store accepts.
inline constexpr Sequence kMaxStoredSequence = (Sequence{1} << 56) - 1;

// Applying a kSnapshot entry adds its sequence to CopyState::snapshots. A kDamaged entry replaces
// at most kMaxEntryBlocks blocks with damage markers, as ExtentKind::kDamaged does.
enum class EntryKind : uint32_t { kWrite = 1, kZero, kAttach, kSnapshot, kDamaged };

constexpr bool changes_blocks(EntryKind kind) {
  return kind != EntryKind::kAttach && kind != EntryKind::kSnapshot;
}

struct LogEntry {
  Sequence sequence = 0;
  EntryKind kind = EntryKind::kWrite;
  // If changes_blocks(kind). A kZero entry may span a whole volume, and leaves a versioned
  // tombstone.
  uint64_t first_block = 0;
  uint64_t block_count = 0;
  Buffer data;                 // kWrite: block_count whole blocks.
  AttachmentState attachment;  // kAttach. kWrite and kZero may have one of its write_records.
  // kWrite: the volume blocks, ascending, whose part of `data` was lost and must not be used.
  // Applying the entry stores them as damaged. Only recovery and accept_prepare set this.
  std::vector<uint64_t> damaged_blocks;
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
  AttachmentState attachment;  // As of the watermark.
  // The entries above the watermark, consecutive and with their data. Reads do not see them.
  std::deque<LogEntry> tail;
  uint64_t tail_bytes = 0;
  FillProgress fill_progress;
  // Ascending. See set_snapshots.
  std::vector<Sequence> snapshots;
  // Bytes of data blocks held, of all kept versions, and of the index pages that tombstones fill. A
  // replaced block still counts until background work has found it.
  uint64_t stored_bytes = 0;
  // The part of stored_bytes that only snapshots keep, as far as background work has found it.
  // While the copy has snapshots, it includes all tombstones.
  uint64_t snapshot_bytes = 0;
  // Opaque to the store. See set_copy_record.
  std::string record;
  // Recovery has dropped a mutation that may have been reported as durable, because damage to the
  // log's last batches looks like a torn write. Lasts until clear_truncation or a release.
  bool is_truncated = false;
  // With is_truncated: every dropped mutation is known, and only appended a write or a zeroing.
  bool lacks_only_writes = false;

  Sequence get_last_sequence() const { return watermark + tail.size(); }
};

struct PreparedLog {
  Epoch epoch{};
  Sequence keep_through = 0;
  Sequence start_sequence = 0;
  AttachmentState attachment;  // As of start_sequence.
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

// The blocks of the kDamaged extents.
std::vector<DamagedBlock> list_damaged_blocks(const std::vector<Extent>& extents);

struct ReadResult {
  Buffer data;  // Not shared. The content of damaged_blocks is unspecified.
  std::vector<DamagedBlock> damaged_blocks;
};

struct ScanRequest {
  SequenceRanges versions;
  uint64_t first_block = 0;
  uint64_t end_block = kMaxVolumeBlocks;
  // At least one block. An extent of zeros counts as the 32 bytes that describe it in a fill.
  // A scan also stops after 1,024 extents or a bounded amount of index I/O.
  uint64_t max_data_bytes = 256 * kKiB;
  // Selects only the version of each block that is visible at this sequence, which is a snapshot or
  // kMaxSequence. Without it, every kept version is a candidate.
  std::optional<Sequence> as_of;
  // Reads no data: kData extents have none, are not verified, and count like extents of zeros.
  bool is_metadata_only = false;
};

struct ScanResult {
  // Ascending by first_block, then by version. They overlap if a block has several versions.
  std::vector<Extent> extents;
  // Above first_block; end_block when the scan is finished. `extents` has all matching versions of
  // the blocks below it, even if those of first_block alone exceed max_data_bytes.
  uint64_t next_block = 0;
  // Some kDamaged extent is due to a read error, which may end.
  bool has_unreadable_blocks = false;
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
    // A write or sync has failed, the file was unlinked or replaced, or both copies of some
    // metadata are damaged. Called once; the state in memory stays readable.
    std::function<void(const Error&)> on_failed;
    // A query, the cleaner, defragmentation or recovery has met damaged blocks of an existing copy.
    // It precedes the query's callback, and does not depend on what its caller does with that.
    std::function<void(VolumeId, const std::vector<DamagedBlock>&)> on_damage_found{};
  };

  virtual ~Store() = default;

  virtual void set_handlers(Handlers handlers) = 0;
  virtual DiskId get_disk_id() const = 0;
  // The format of the file. An operation that a format has added requires it here.
  virtual uint32_t get_format_version() const = 0;
  // See StoreOptions::may_convert. Such a store has only its identifier, positions, capacity, owner
  // record and copy states.
  virtual bool needs_conversion() const = 0;
  // Raises the format to that of `version`, with the next checkpoint. The process supports it.
  virtual void enable_cluster_version(ClusterVersion version) = 0;
  // The position of the latest mutation.
  virtual StorePosition get_position() const = 0;
  // Recovery keeps the mutations through this position, or marks the copies whose log entries it
  // has lost. On a full file system, the evidence for that may have to wait for space.
  virtual StorePosition get_durable_position() const = 0;
  virtual SpaceUsage get_space_usage() const = 0;
  // How long the oldest unfinished device operation has been running; zero if there is none.
  virtual Duration get_oldest_io_age() const = 0;
  // For how long can_write() has been asked repeatedly and has refused every time.
  virtual Duration get_write_refusal_age() const = 0;
  // Reads and writes one block unless an operation is running, so that get_oldest_io_age() also
  // reveals an idle device that is slow or hung.
  virtual void probe_device() = 0;
  // Durably writes and reads a block without data, unless several such operations are running.
  virtual void start_test_operation() = 0;
  virtual const DeviceTimes& get_device_times() const = 0;
  virtual void collect_metrics(MetricList& metrics) const = 0;

  // Null only for a volume that was never seen. The pointer is valid until the copy is released.
  // Old releases are merged into one state, whose promise is their highest number. That state then
  // stands for every volume without a state of its own, and a new copy starts with its promise.
  virtual const CopyState* find_copy(VolumeId volume) const = 0;
  // The volumes whose copy exists, ascending.
  virtual std::vector<VolumeId> list_copies() const = 0;
  // The lowest of those that is at least `first`.
  virtual std::optional<VolumeId> find_next_copy(VolumeId first) const = 0;

  // Back-pressure and space admission. Callers check it before each mutation that carries block
  // data, and with data_bytes = 0 before a zeroing, which a full store admits until tombstones
  // endanger its reserves. Other mutations are always accepted.
  virtual bool can_write(uint64_t data_bytes) const = 0;
  // Replaces can_write before repair_block. It checks only for space, because reads await repairs.
  virtual bool can_repair_block() const = 0;
  // Whether a full store can take `data_bytes` and still finish a checkpoint and clean. Only for
  // data without which a volume cannot serve.
  virtual bool can_use_reserve(uint64_t data_bytes) const = 0;
  // While enabled, the store finds replaced blocks as early as a full one does, so that
  // CopyState::stored_bytes and snapshot_bytes lag less.
  virtual void set_eager_merges(bool is_enabled) = 0;

  // The copy exists, and entry.sequence is get_last_sequence() + 1. The entry is not damaged.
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

  // Drops the entries above the watermark. The copy exists.
  virtual void drop_tail(VolumeId volume) = 0;

  // Starts to read the tail's blocks that were unreadable at opening, unless the last attempt is
  // recent. Those that are intact leave LogEntry::damaged_blocks, but only while the promise is
  // that of this call, so the tail of a later proposal never changes.
  virtual void reload_tail(VolumeId volume) = 0;

  // Resets CopyState::is_truncated and lacks_only_writes if they are set.
  virtual void clear_truncation(VolumeId volume) = 0;

  // The fill target's step: stores each block of `extents`, in any order, unless a higher version
  // in its snapshot interval is stored, then `progress`, and raises fill_fence to fill_number.
  // Creates the copy if none exists.
  virtual void write_extents(VolumeId volume, Epoch fill_number, std::vector<Extent> extents,
                             FillProgress progress) = 0;

  // Replaces a damaged block with the same version from another copy, unless that version is no
  // longer kept. The copy exists.
  virtual void repair_block(VolumeId volume, DamagedBlock block, Buffer data) = 0;

  // Replaces CopyState::snapshots with at most kMaxSnapshots ascending, positive sequences. List a
  // sequence before any higher version is applied or filled. What only a removed one kept is freed
  // in the background, and scans no longer return it. Creates the copy if none exists.
  virtual void set_snapshots(VolumeId volume, const std::vector<Sequence>& snapshots) = 0;

  // Deletes the copy's blocks, snapshots, tail and progress, and keeps `number` as the promise.
  // Reads and scans in flight still call back, with unspecified content.
  virtual void release_copy(VolumeId volume, Epoch number) = 0;

  // Replaces CopyState::record, which lasts until a release. `record` is not empty. Creates the
  // copy if none exists.
  virtual void set_copy_record(VolumeId volume, std::string_view record) = 0;

  // At most 256 bytes that belong to the store's owner.
  virtual const std::string& get_owner_record() const = 0;
  virtual void set_owner_record(std::string record) = 0;

  // The queries see each block as of the call or later, and never the tail. The copy exists.
  // `as_of` is one of its snapshots, or kMaxSequence for the latest versions. Any other value
  // gives some version up to it.

  // A block that is unreadable or fails its checksum is reported as damaged. block_count is at most
  // kMaxEntryBlocks.
  virtual void read_blocks(VolumeId volume, uint64_t first_block, uint64_t block_count,
                           std::function<void(ReadResult)> callback,
                           Sequence as_of = kMaxSequence) = 0;
  // Finds the blocks and tombstones whose version is in request.versions. Its cost follows the
  // blocks that match, not the volume's size. Blocks that were never written match nothing.
  virtual void scan_blocks(VolumeId volume, ScanRequest request,
                           std::function<void(ScanResult)> callback) = 0;
  // Returns at most 4,096 runs that describe a non-empty prefix of the range.
  virtual void get_allocation(VolumeId volume, uint64_t first_block, uint64_t block_count,
                              std::function<void(std::vector<AllocationRun>)> callback,
                              Sequence as_of = kMaxSequence) = 0;
};

struct StoreOptions {
  std::string path;
  // Bounds the file's size, unless the mutations that are always accepted exhaust the store's
  // reserve. At least 4 MiB. Memory and disk use follow the stored data instead.
  uint64_t capacity_bytes = 0;
  // Bounds the index cache and the changes that await a checkpoint.
  uint64_t cache_bytes = 64 * kMiB;
  // The file keeps space allocated for one whole tail per copy, up to this total. Only
  // can_use_reserve admits data to it.
  uint64_t max_tail_reserve_bytes = 0;
  // If false, a store whose format this release does not write is only read, so that the release
  // that wrote it can still open it.
  bool may_convert = true;
  // Tests lower this, so that little data gives an index of many pages, runs and shards.
  uint64_t max_index_page_records = 512;
};

// Recovers the store, or formats it with a new DiskId if the file is empty. Returns at once; the
// store may be used after `on_opened` has reported success. It reports kDamaged if both copies of
// some metadata are damaged, and kIoError if the device cannot be read.
std::unique_ptr<Store> open_store(Runtime& runtime, StoreOptions options,
                                  std::function<void(Result<>)> on_opened);

}  // namespace buddy
