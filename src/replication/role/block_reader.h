#pragma once

#include <memory>

#include "common/lifetime.h"
#include "replication/repair/block_repairer.h"
#include "replication/role/read_queue.h"
#include "replication/volume_view.h"

namespace buddy {

// Reads a volume's committed blocks, and repairs damaged ones before returning them. Destroying it
// cancels the callbacks.
class BlockReader {
 public:
  BlockReader(ReplicaHost& host, VolumeId volume, const VolumeView& view)
      : host_(host), volume_(volume), view_(view), queue_(host.get_disk_scheduler(), volume) {}

  // Calls callback(status, data). The status is kOk, kUnavailable or kDamaged.
  template <typename Callback>
  void read_blocks(uint64_t first_block, uint64_t block_count, Callback callback) {
    auto on_read = [=, this, callback = std::move(callback)](ReadResult result) {
      if (result.damaged_blocks.empty()) return callback(ReplyStatus::kOk, std::move(result.data));
      auto on_repaired = [=, this](RepairOutcome outcome) {
        if (outcome == RepairOutcome::kRepaired) {
          return read_blocks(first_block, block_count, callback);
        }
        const bool is_lost = outcome == RepairOutcome::kLost;
        callback(is_lost ? ReplyStatus::kDamaged : ReplyStatus::kUnavailable, Buffer());
      };
      host_.get_repairer().repair_blocks(volume_, result.damaged_blocks,
                                         view_.list_other_copies(host_.get_store().get_disk_id()),
                                         lifetime_.guard(std::move(on_repaired)));
    };
    const auto start = [=, this](auto on_finished) {
      host_.get_store().read_blocks(volume_, first_block, block_count, std::move(on_finished));
    };
    queue_.submit(block_count * kBlockBytes, start, std::move(on_read));
  }

  template <typename Callback>
  void get_allocation(uint64_t first_block, uint64_t block_count, Callback callback) {
    const auto start = [=, this](auto on_finished) {
      host_.get_store().get_allocation(volume_, first_block, block_count, std::move(on_finished));
    };
    queue_.submit(DiskScheduler::estimate_index_bytes(block_count), start, std::move(callback));
  }

 private:
  ReplicaHost& host_;
  const VolumeId volume_;
  const VolumeView& view_;
  ReadQueue queue_;
  Lifetime lifetime_;
};

}  // namespace buddy
