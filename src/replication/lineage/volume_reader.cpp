#include "replication/lineage/volume_reader.h"

#include "common/seeded_bug.h"
#include "rpc/lineage.h"

namespace buddy {
namespace {

void append_run(std::vector<AllocationRun>& runs, uint64_t block_count, bool is_zero) {
  if (block_count == 0) return;
  if (runs.empty() || runs.back().is_zero != is_zero) runs.push_back({0, is_zero});
  runs.back().block_count += block_count;
}

uint64_t count_blocks(const std::vector<AllocationRun>& runs) {
  uint64_t block_count = 0;
  for (const AllocationRun& run : runs) block_count += run.block_count;
  return block_count;
}

// Zero where both are, over the shorter of the two prefixes.
std::vector<AllocationRun> overlay_runs(std::vector<AllocationRun> own,
                                        std::vector<BlockStatus> parent) {
  std::vector<AllocationRun> runs;
  auto own_run = own.begin();
  auto parent_run = parent.begin();
  while (own_run != own.end() && parent_run != parent.end()) {
    const uint64_t count = std::min(own_run->block_count, parent_run->length_bytes / kBlockBytes);
    append_run(runs, count, own_run->is_zero && parent_run->is_zero);
    own_run->block_count -= count;
    parent_run->length_bytes -= count * kBlockBytes;
    if (own_run->block_count == 0) ++own_run;
    if (parent_run->length_bytes < kBlockBytes) ++parent_run;
  }
  return runs;
}

ReplyStatus get_status(const Error& parent_error) {
  return parent_error.code == ErrorCode::kDamaged ? ReplyStatus::kDamaged
                                                  : ReplyStatus::kUnavailable;
}

}  // namespace

VolumeReader::VolumeReader(ReplicaHost& host, VolumeId volume, const VolumeView& view)
    : host_(host), view_(view), local_(host, volume, view) {
  update_parent();
}

void VolumeReader::update_parent() {
  const proto::SnapshotReference& parent = view_.get_lineage().parent();
  parent_block_count_ = divide_rounding_up(parent.size_bytes(), kBlockBytes);
  if (parent_block_count_ == 0 || parent_) return;
  parent_ = host_.get_snapshot_client().open_snapshot(
      {VolumeId{parent.volume()}, parent.sequence(), parent_block_count_ * kBlockBytes});
}

void VolumeReader::get_allocation(BlockRange range, Sequence as_of, RunCallback callback) {
  // The parent counts if it did before the query, which may precede the arrival of its blocks.
  const uint64_t parent_end = is_within_parent(range) ? parent_block_count_ : 0;
  if (parent_end != 0)
    range.block_count = std::min(range.block_count, parent_end - range.first_block);
  auto on_runs = [=, this, callback = std::move(callback)](std::vector<AllocationRun> runs) {
    if (parent_end == 0) return callback(ReplyStatus::kOk, std::move(runs));
    add_parent_allocation(range.first_block, std::move(runs), callback);
  };
  local_.get_allocation(range.first_block, range.block_count, std::move(on_runs), as_of);
}

void VolumeReader::add_parent_allocation(uint64_t first_block, std::vector<AllocationRun> runs,
                                         const RunCallback& callback) {
  const uint64_t length_bytes = count_blocks(runs) * kBlockBytes;
  parent_->get_block_status(
      first_block * kBlockBytes, length_bytes,
      [runs = std::move(runs), callback](Result<std::vector<BlockStatus>> status) {
        if (!status) return callback(get_status(status.error()), {});
        callback(ReplyStatus::kOk, overlay_runs(runs, std::move(*status)));
      });
}

void VolumeReader::get_changes(BlockRange range, Sequence since, Sequence as_of,
                               RunCallback callback) {
  auto on_scan = [range, callback = std::move(callback)](const ScanResult& result) {
    std::vector<AllocationRun> runs;
    const uint64_t end_block = std::min(result.next_block, range.get_end_block());
    uint64_t block = range.first_block;
    for (const Extent& extent : result.extents) {
      const uint64_t first = std::clamp(extent.first_block, block, end_block);
      const uint64_t end = std::clamp(extent.first_block + extent.block_count, first, end_block);
      append_run(runs, first - block, true);
      append_run(runs, end - first, false);
      block = end;
    }
    append_run(runs, end_block - block, true);
    callback(ReplyStatus::kOk, std::move(runs));
  };
  local_.scan_blocks({.versions = {{since, kMaxSequence}},
                      .first_block = range.first_block,
                      .end_block = range.get_end_block(),
                      .as_of = as_of,
                      .is_metadata_only = true},
                     std::move(on_scan));
}

void VolumeReader::get_all_changes(BlockRange range, Sequence since, Sequence as_of,
                                   std::vector<AllocationRun> runs, RunCallback callback) {
  const uint64_t known_count = count_blocks(runs);
  if (known_count == range.block_count) return callback(ReplyStatus::kOk, std::move(runs));
  get_changes({range.first_block + known_count, range.block_count - known_count}, since, as_of,
              [=, this, callback = std::move(callback)](ReplyStatus /*status*/,
                                                        const std::vector<AllocationRun>& more) {
                std::vector<AllocationRun> all = runs;
                for (const AllocationRun& run : more) append_run(all, run.block_count, run.is_zero);
                get_all_changes(range, since, as_of, std::move(all), callback);
              });
}

// Until both members have copied a block, only the parent has a second copy of it.
void VolumeReader::read_clone(BlockRange range, Sequence as_of, DataCallback callback) {
  read_with_parent(
      range, 0, as_of, [=, this, callback = std::move(callback)](ReplyStatus status, Buffer data) {
        if (status != ReplyStatus::kDamaged) return callback(status, std::move(data));
        if (!is_within_parent(range))
          return local_.read_blocks(range.first_block, range.block_count, callback, as_of);
        read_with_parent(range, kParentVersion, as_of, callback);
      });
}

// A block never loses its version. One that gets its first after the scan is written concurrently
// with this read, or has the parent's content.
void VolumeReader::read_with_parent(BlockRange range, Sequence since, Sequence as_of,
                                    DataCallback callback) {
  const BlockRange inherited{range.first_block,
                             std::min(range.block_count, parent_block_count_ - range.first_block)};
  auto on_scan = [=, this, callback = std::move(callback)](
                     ReplyStatus /*status*/, const std::vector<AllocationRun>& written) {
    if (written.size() == 1 && written.front().is_zero) {
      return add_parent_blocks(inherited, written,
                               Buffer::allocate_zeroed(range.block_count * kBlockBytes), callback);
    }
    if (written.size() == 1) {
      return local_.read_blocks(range.first_block, range.block_count, callback, as_of);
    }
    auto on_read = [=, this](ReplyStatus status, const Buffer& data) {
      if (status != ReplyStatus::kOk) return callback(status, {});
      add_parent_blocks(inherited, written, Buffer::copy_from(data.span()), callback);
    };
    local_.read_blocks(range.first_block, range.block_count, std::move(on_read), as_of);
  };
  get_all_changes(inherited, since, as_of, {}, std::move(on_scan));
}

void VolumeReader::add_parent_blocks(BlockRange range, const std::vector<AllocationRun>& written,
                                     Buffer data, const DataCallback& callback) {
  auto on_read = [written, data = std::move(data), callback](Result<Buffer> inherited) {
    if (!inherited) return callback(get_status(inherited.error()), {});
    size_t offset = 0;
    for (const AllocationRun& run : written) {
      const size_t length = run.block_count * kBlockBytes;
      if (run.is_zero || is_bug_seeded("parent_overwrites_clone")) {
        copy_bytes(inherited->span().subspan(offset, length), data.data() + offset);
      }
      offset += length;
    }
    callback(ReplyStatus::kOk, data);
  };
  parent_->read(range.first_block * kBlockBytes, range.block_count * kBlockBytes,
                std::move(on_read));
}

}  // namespace buddy
