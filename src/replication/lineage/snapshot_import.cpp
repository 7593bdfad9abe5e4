#include "replication/lineage/snapshot_import.h"

#include "common/log.h"
#include "common/seeded_bug.h"
#include "rpc/fill_cost.h"

namespace buddy {
namespace {

constexpr uint64_t kMaxReadBytes = 128 * kKiB;
// Bounds the import's share of the disks and the link to that of one moderate client.
constexpr uint64_t kMaxWindowBytes = 2 * kMiB;
constexpr uint64_t kReadsPerWindow = 4;
// Bounds the runs in the answer, and so its bytes.
constexpr uint64_t kBlocksPerAllocationQuery = 64 * 1024;
constexpr uint64_t kAllocationQueryBytes = 256;
constexpr Duration kRetryDelay = 1s;

}  // namespace

SnapshotImport::SnapshotImport(ReplicaHost& host, PrimaryLog& log, VolumeReader& reader,
                               const proto::SnapshotReference& source,
                               std::function<void()> on_progress)
    : host_(host),
      log_(log),
      reader_(reader),
      source_{.volume = VolumeId{source.volume()},
              .sequence = source.sequence(),
              .size_bytes = divide_rounding_up(source.size_bytes(), kBlockBytes) * kBlockBytes,
              .is_import = true},
      block_count_(source_.size_bytes / kBlockBytes),
      on_progress_(std::move(on_progress)),
      timer_(host.get_runtime().create_timer([this] { on_progress_(); })) {
  find_appended_blocks(0);
}

void SnapshotImport::find_appended_blocks(uint64_t first_block) {
  auto on_changes = [this, first_block](ReplyStatus, const std::vector<AllocationRun>& runs) {
    uint64_t block = first_block;
    for (const AllocationRun& run : runs) {
      block += run.block_count;
      if (!run.is_zero) appended_end_block_ = block;
    }
    if (block < block_count_) return find_appended_blocks(block);
    if (appended_end_block_ > 0 && is_bug_seeded("import_resumes_one_block_late"))
      appended_end_block_ = std::min(appended_end_block_ + 1, block_count_);
    next_block_ = appended_end_block_;
    state_ = State::kCopying;
    timer_->start(0s);
  };
  reader_.get_changes({first_block, block_count_ - first_block}, 0, kMaxSequence,
                      lifetime_->guard(std::move(on_changes)));
}

void SnapshotImport::advance() {
  if (state_ != State::kCopying) return;
  append_entries();
  ImportLease* lease = host_.find_import_lease(log_.get_volume(), log_.get_epoch());
  if (lease == nullptr || is_finished()) return;
  if (!client_) {
    client_ = lease->create_source_client();
    snapshot_ = client_->open_snapshot(source_);
  }
  const uint64_t window_bytes = std::min(compute_window_bytes(lease->get_rate()), kMaxWindowBytes);
  const uint64_t blocks_per_read =
      std::clamp(window_bytes / kReadsPerWindow, kBlockBytes, kMaxReadBytes) / kBlockBytes;
  while (!data_ranges_.empty() && read_bytes_ + log_.get_copy().tail_bytes < window_bytes) {
    BlockRange& rest = data_ranges_.front();
    const BlockRange range{rest.first_block, std::min(rest.block_count, blocks_per_read)};
    if (!try_consume(*lease, range.block_count * kBlockBytes)) return;
    rest = {range.get_end_block(), rest.block_count - range.block_count};
    if (rest.block_count == 0) data_ranges_.pop_front();
    start_read(range);
  }
  if (data_ranges_.empty() && next_block_ < block_count_ && !is_querying_ &&
      try_consume(*lease, kAllocationQueryBytes)) {
    query_allocation();
  }
}

void SnapshotImport::append_entries() {
  while (!reads_.empty()) {
    auto& [range, data] = reads_.front();
    if (!data || !log_.can_append(EntryKind::kWrite, range.block_count)) return;
    log_.append({.kind = EntryKind::kWrite,
                 .first_block = range.first_block,
                 .block_count = range.block_count,
                 .data = std::move(*data)});
    appended_end_block_ = range.get_end_block();
    read_bytes_ -= range.block_count * kBlockBytes;
    reads_.pop_front();
  }
}

bool SnapshotImport::try_consume(ImportLease& lease, uint64_t size_bytes) {
  const Duration delay =
      is_bug_seeded("import_ignores_its_rate") ? 0s : lease.try_consume(size_bytes);
  if (delay > 0s) timer_->start(delay);
  return delay == 0s;
}

void SnapshotImport::query_allocation() {
  is_querying_ = true;
  auto on_statuses = [this](const Result<std::vector<BlockStatus>>& statuses) {
    if (!statuses) return handle_failure(statuses.error());
    is_querying_ = false;
    for (const BlockStatus& status : *statuses) {
      const uint64_t block_count = status.length_bytes / kBlockBytes;
      if (!status.is_zero) data_ranges_.push_back({next_block_, block_count});
      next_block_ += block_count;
    }
    on_progress_();
  };
  snapshot_->get_block_status(
      next_block_ * kBlockBytes,
      std::min(block_count_ - next_block_, kBlocksPerAllocationQuery) * kBlockBytes,
      lifetime_->guard(std::move(on_statuses)));
}

void SnapshotImport::start_read(BlockRange range) {
  read_bytes_ += range.block_count * kBlockBytes;
  // A deque keeps its elements' addresses, and a read leaves it only with its data.
  Read& read = reads_.emplace_back(Read{range});
  snapshot_->read(range.first_block * kBlockBytes, range.block_count * kBlockBytes,
                  lifetime_->guard([this, &read](Result<Buffer> data) {
                    if (!data) return handle_failure(data.error());
                    read.data = std::move(*data);
                    on_progress_();
                  }));
}

void SnapshotImport::handle_failure(const Error& error) {
  if (std::exchange(state_, State::kFailed) == State::kFailed) return;
  log_event(LogLevel::kWarning, "import_read_failed", "volume={} error={:?}", log_.get_volume(),
            error.message);
  retry_time_ = host_.get_runtime().get_time() + kRetryDelay;
}

void SnapshotImport::poll() {
  const bool must_retry = state_ == State::kFailed && host_.get_runtime().get_time() >= retry_time_;
  if (!must_retry && !is_finished()) return;
  lifetime_.emplace();
  snapshot_.reset();
  client_.reset();
  if (!must_retry) return;
  state_ = State::kCopying;
  next_block_ = appended_end_block_;
  is_querying_ = false;
  data_ranges_.clear();
  reads_.clear();
  read_bytes_ = 0;
}

}  // namespace buddy
