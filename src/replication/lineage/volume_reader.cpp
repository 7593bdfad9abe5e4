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

// Applies `is_zero` to the flags of each block, over the shorter of the two prefixes.
std::vector<AllocationRun> combine_runs(std::vector<AllocationRun> first,
                                        std::vector<AllocationRun> second,
                                        const std::function<bool(bool, bool)>& is_zero) {
  std::vector<AllocationRun> runs;
  auto first_run = first.begin();
  auto second_run = second.begin();
  while (first_run != first.end() && second_run != second.end()) {
    const uint64_t count = std::min(first_run->block_count, second_run->block_count);
    append_run(runs, count, is_zero(first_run->is_zero, second_run->is_zero));
    first_run->block_count -= count;
    second_run->block_count -= count;
    if (first_run->block_count == 0) ++first_run;
    if (second_run->block_count == 0) ++second_run;
  }
  return runs;
}

ReplyStatus get_status(const Error& parent_error) {
  if (parent_error.code == ErrorCode::kDamagedOnReachableCopies)
    return ReplyStatus::kDamagedOnReachableCopies;
  return parent_error.code == ErrorCode::kDamaged ? ReplyStatus::kDamaged
                                                  : ReplyStatus::kUnavailable;
}

// A read whose parts come from different volumes.
struct SplitRead {
  // The last part runs the callback, with the first failure if there was one.
  void finish_part(uint64_t offset_bytes, ReplyStatus part_status, const Buffer& part) {
    if (status == ReplyStatus::kOk) status = part_status;
    if (status == ReplyStatus::kOk) copy_bytes(part.span(), data.data() + offset_bytes);
    if (--unfinished_count > 0) return;
    callback(status, status == ReplyStatus::kOk ? std::move(data) : Buffer());
  }

  Buffer data;
  size_t unfinished_count = 0;
  VolumeReader::DataCallback callback;
  ReplyStatus status = ReplyStatus::kOk;
};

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
  const auto get_own_allocation = [this, as_of](BlockRange own_range, RunCallback on_runs) {
    local_.get_allocation(own_range.first_block, own_range.block_count,
                          std::bind_front(std::move(on_runs), ReplyStatus::kOk), as_of);
  };
  // The parent counts if it did before the query, which may precede the arrival of its blocks.
  if (!is_within_parent(range)) return get_own_allocation(range, std::move(callback));
  range.block_count = std::min(range.block_count, parent_block_count_ - range.first_block);
  // The scan comes first, because a block never loses its version: if it then has no data, it has
  // been zeroed.
  get_changes(range, 0, as_of, [=, this](ReplyStatus, const std::vector<AllocationRun>& changes) {
    get_own_allocation({range.first_block, count_blocks(changes)},
                       [=, this](ReplyStatus, std::vector<AllocationRun> runs) {
                         add_parent_allocation(range.first_block, changes, std::move(runs),
                                               callback);
                       });
  });
}

void VolumeReader::add_parent_allocation(uint64_t first_block, std::vector<AllocationRun> changes,
                                         std::vector<AllocationRun> runs,
                                         const RunCallback& callback) {
  if (view_.get_lineage().is_parent_deleted()) return callback(ReplyStatus::kDamaged, {});
  const uint64_t length_bytes = count_blocks(runs) * kBlockBytes;
  parent_->get_block_status(
      first_block * kBlockBytes, length_bytes,
      [changes = std::move(changes), runs = std::move(runs),
       callback](const Result<std::vector<BlockStatus>>& statuses) {
        if (!statuses) return callback(get_status(statuses.error()), {});
        std::vector<AllocationRun> parent;
        for (const BlockStatus& status : *statuses) {
          append_run(parent, status.length_bytes / kBlockBytes, status.is_zero);
        }
        const auto inherited = combine_runs(changes, parent, [](bool is_unwritten, bool is_zero) {
          return !is_unwritten || is_zero;
        });
        callback(ReplyStatus::kOk, combine_runs(runs, inherited, std::logical_and()));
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

void VolumeReader::find_change(Sequence since, uint64_t first_block,
                               std::function<void(bool)> callback) {
  auto on_scan = [this, since, callback = std::move(callback)](const ScanResult& result) {
    if (result.extents.empty() && result.next_block < kMaxVolumeBlocks) {
      return find_change(since, result.next_block, callback);
    }
    callback(!result.extents.empty());
  };
  local_.scan_blocks(
      {.versions = {{since, kMaxSequence}}, .first_block = first_block, .is_metadata_only = true},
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
        if (status != ReplyStatus::kDamaged && status != ReplyStatus::kDamagedOnReachableCopies) {
          return callback(status, std::move(data));
        }
        // A block is lost only if neither volume can repair it.
        read_with_parent(range, kParentVersion, as_of,
                         [=](ReplyStatus retry_status, Buffer retry_data) {
                           callback(retry_status == ReplyStatus::kDamaged ? status : retry_status,
                                    std::move(retry_data));
                         });
      });
}

// A block never loses its version. One that gets its first after the scan is written concurrently
// with this read, or has the parent's content.
void VolumeReader::read_with_parent(BlockRange range, Sequence since, Sequence as_of,
                                    DataCallback callback) {
  const uint64_t shared_count =
      std::min(range.block_count, subtract_saturating(parent_block_count_, range.first_block));
  auto on_scan = [=, this, callback = std::move(callback)](ReplyStatus /*status*/,
                                                           std::vector<AllocationRun> runs) {
    // The clone alone has the blocks past the end of its parent.
    if (!is_bug_seeded("clone_ignores_blocks_past_parent") || runs.size() != 1 ||
        !runs.front().is_zero) {
      append_run(runs, range.block_count - shared_count, /*is_zero=*/false);
    }
    read_runs(range, runs, as_of, callback);
  };
  get_all_changes({range.first_block, shared_count}, since, as_of, {}, std::move(on_scan));
}

void VolumeReader::read_runs(BlockRange range, const std::vector<AllocationRun>& runs,
                             Sequence as_of, DataCallback callback) {
  const auto read = std::make_shared<SplitRead>(SplitRead{
      Buffer::allocate_zeroed(range.block_count * kBlockBytes), runs.size(), std::move(callback)});
  uint64_t block = range.first_block;
  for (const AllocationRun& run : runs) {
    const auto on_part = [read, offset = (block - range.first_block) * kBlockBytes](
                             ReplyStatus status, const Buffer& part) {
      read->finish_part(offset, status, part);
    };
    if (run.is_zero && view_.get_lineage().is_parent_deleted()) {
      on_part(ReplyStatus::kDamaged, {});
    } else if (run.is_zero || (is_bug_seeded("parent_overwrites_clone") && runs.size() > 1)) {
      parent_->read(block * kBlockBytes, run.block_count * kBlockBytes,
                    [on_part](const Result<Buffer>& part) {
                      part ? on_part(ReplyStatus::kOk, *part)
                           : on_part(get_status(part.error()), {});
                    });
    } else {
      local_.read_blocks(block, run.block_count, on_part, as_of);
    }
    block += run.block_count;
  }
}

}  // namespace buddy
