#pragma once

#include <algorithm>
#include <memory>

#include "common/lifetime.h"
#include "common/seeded_bug.h"
#include "replication/repair/damage_tracker.h"
#include "replication/role/read_queue.h"
#include "replication/volume_view.h"

namespace buddy {

// Reads a volume's committed blocks, and repairs damaged ones before returning them. Destroying it
// cancels the callbacks.
class BlockReader {
 public:
  BlockReader(ReplicaHost& host, VolumeId volume, const VolumeView& view)
      : host_(host), volume_(volume), view_(view), queue_(host.get_disk_scheduler(), volume) {}

  ReadQueue& get_queue() { return queue_; }

  // Calls callback(status, data). The status is kOk, kUnavailable, kWaitingForRepair, kDamaged or
  // kDamagedOnReachableCopies. `unstored` holds the blocks of this read's earlier repairs.
  template <typename Callback>
  void read_blocks(uint64_t first_block, uint64_t block_count, Callback callback, Sequence as_of,
                   const BlockContents& unstored = {}) {
    auto on_read = [=, this, callback = std::move(callback)](ReadResult result) {
      replace_damaged_blocks(result, first_block, unstored);
      if (result.damaged_blocks.empty()) return callback(ReplyStatus::kOk, std::move(result.data));
      repair_blocks(result.damaged_blocks, [=, this](ReplyStatus status, BlockContents found) {
        if (status != ReplyStatus::kOk) return callback(status, Buffer());
        found.insert(unstored.begin(), unstored.end());
        read_blocks(first_block, block_count, callback, as_of, found);
      });
    };
    const auto start = [=, this](auto on_finished) {
      host_.get_store().read_blocks(volume_, first_block, block_count, std::move(on_finished),
                                    as_of);
    };
    queue_.submit(block_count * kBlockBytes, start, std::move(on_read));
  }

  template <typename Callback>
  void get_allocation(uint64_t first_block, uint64_t block_count, Callback callback,
                      Sequence as_of) {
    const auto start = [=, this](auto on_finished) {
      host_.get_store().get_allocation(volume_, first_block, block_count, std::move(on_finished),
                                       as_of);
    };
    queue_.submit(DiskScheduler::estimate_index_bytes(block_count), start, std::move(callback));
  }

  // `request` is metadata-only.
  template <typename Callback>
  void scan_blocks(const ScanRequest& request, Callback callback) {
    const auto start = [=, this](auto on_finished) {
      host_.get_store().scan_blocks(volume_, request, std::move(on_finished));
    };
    queue_.submit(DiskScheduler::estimate_index_bytes(request.end_block - request.first_block),
                  start, std::move(callback));
  }

 private:
  static void replace_damaged_blocks(ReadResult& result, uint64_t first_block,
                                     const BlockContents& contents) {
    for (const DamagedBlock& damaged : std::exchange(result.damaged_blocks, {})) {
      const auto content = contents.find({damaged.block, damaged.version});
      if (content == contents.end()) {
        result.damaged_blocks.push_back(damaged);
      } else {
        copy_bytes(content->second.span(),
                   result.data.data() + (damaged.block - first_block) * kBlockBytes);
      }
    }
  }

  // The status is kOk if the read is worth repeating. No read fails for good before this copy has
  // been read again, because its own read error may end.
  void repair_blocks(const std::vector<DamagedBlock>& blocks,
                     const std::function<void(ReplyStatus, BlockContents)>& callback) {
    const MonotonicTime start_time = host_.get_runtime().get_time();
    auto on_repaired = [=, this](const RepairResult& repair) {
      if (repair.outcome <= RepairOutcome::kUnstored)
        return callback(ReplyStatus::kOk, repair.unstored_blocks);
      const ReplyStatus status = get_failure_status(repair);
      if (status == ReplyStatus::kUnavailable || status == ReplyStatus::kWaitingForRepair)
        return callback(status, {});
      // The repeated read asks only for the remaining blocks.
      if (!repair.unstored_blocks.empty())
        return callback(ReplyStatus::kOk, repair.unstored_blocks);
      host_.get_repairer().reread_blocks(
          volume_, repair.unrepaired_blocks, start_time,
          lifetime_.guard([=](const RepairResult& reread) {
            callback(reread.outcome <= RepairOutcome::kUnstored ? ReplyStatus::kOk : status,
                     reread.unstored_blocks);
          }));
    };
    host_.get_repairer().repair_blocks(volume_, blocks,
                                       view_.list_other_copies(host_.get_store().get_disk_id()),
                                       lifetime_.guard(std::move(on_repaired)));
  }

  // A read waits for an absent copy until the pair is rebuilt, and at least for the server wait.
  ReplyStatus get_failure_status(const RepairResult& repair) const {
    if (repair.outcome == RepairOutcome::kLost &&
        (!view_.has_unverified_copy || is_bug_seeded("read_ignores_unverified_copy")))
      return ReplyStatus::kDamaged;
    const auto may_answer = [this](DiskId source) {
      return view_.has_member(source) || host_.get_link(source)->is_reachable();
    };
    if (repair.outcome == RepairOutcome::kSuperseded) return ReplyStatus::kUnavailable;
    if (!view_.is_buddy_complete || std::ranges::any_of(repair.unanswered_sources, may_answer))
      return ReplyStatus::kWaitingForRepair;
    if (is_bug_seeded("rollback_ignores_absent_copy")) return ReplyStatus::kDamaged;
    const auto is_awaited = [this](DiskId source) {
      return host_.get_damage_tracker().is_source_awaited(volume_, source);
    };
    return std::ranges::any_of(repair.unanswered_sources, is_awaited)
               ? ReplyStatus::kWaitingForRepair
               : ReplyStatus::kDamagedOnReachableCopies;
  }

  ReplicaHost& host_;
  const VolumeId volume_;
  const VolumeView& view_;
  ReadQueue queue_;
  Lifetime lifetime_;
};

}  // namespace buddy
