#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <tuple>
#include <vector>

#include "common/lifetime.h"
#include "replication/repair/block_request_queue.h"
#include "replication/replica_host.h"
#include "rpc/peer_messages.h"
#include "rpc/repair_messages.h"

namespace buddy {

// Several blocks together have the last listed outcome that any of them has.
enum class RepairOutcome {
  kRepaired,
  kUnstored,     // The block is in RepairResult::unstored_blocks.
  kSuperseded,   // A later version is committed, so the damaged one is not needed.
  kLost,         // No copy can supply the block.
  kUnavailable,  // A copy that may hold the block did not answer. Try again later.
};

// Intact data, by block and version.
using BlockContents = std::map<std::pair<uint64_t, Sequence>, Buffer>;

struct RepairResult {
  RepairOutcome outcome = RepairOutcome::kRepaired;
  std::vector<DamagedBlock> unrepaired_blocks;
  // Those of them that were found, but for which the store has no space.
  BlockContents unstored_blocks;
  // The sources that may hold an unrepaired block.
  std::set<DiskId> unanswered_sources;
  // The sources that hold a requested block, but cannot read it now.
  std::set<DiskId> unreadable_sources;
};

// Replaces blocks that fail their checksum from other copies, and answers such requests. A version
// identifies a block's content, so any copy that holds the version is a safe source, however stale.
class BlockRepairer {
 public:
  using Callback = std::function<void(const RepairResult&)>;
  // Sends the block that a request has asked for, once the re-copy budget allows it.
  using BackgroundSender =
      std::function<void(const std::shared_ptr<PeerLink>&, const BackgroundBlockRequest&, Buffer)>;

  explicit BlockRepairer(ReplicaHost& host);

  // `blocks` is not empty. It does not wait for unreachable sources. The callback never runs inside
  // the call.
  void repair_blocks(VolumeId volume, const std::vector<DamagedBlock>& blocks,
                     const std::vector<DiskId>& sources, Callback callback);
  // The same within the re-copy budget. A source counts as unanswered if it gets no rate, or if the
  // store has no space for the block.
  void repair_blocks_in_background(VolumeId volume, const std::vector<DamagedBlock>& blocks,
                                   const std::vector<DiskId>& sources, Callback callback);
  // After a failed repair_blocks call at `start_time`: reads `blocks` from this store, at least
  // once, and until the timeout of that call while they are unreadable. Stores them anew if that
  // succeeds.
  void reread_blocks(VolumeId volume, const std::vector<DamagedBlock>& blocks,
                     MonotonicTime start_time, Callback callback);

  void set_background_sender(BackgroundSender sender) { background_sender_ = std::move(sender); }
  void apply_kept_log(const proto::KeptLog& log);
  void handle_request(const std::shared_ptr<PeerLink>& link, const BlockRequest& request);
  void handle_request(const std::shared_ptr<PeerLink>& link, const BackgroundBlockRequest& message);
  void handle_reply(DiskId sender, const BlockReply& reply, Buffer data);

  uint64_t get_repaired_count() const { return repaired_count_; }

 private:
  struct Group {
    size_t remaining_count = 0;
    RepairResult result;
    Callback callback;
    bool is_background = false;
    // When the group started, or the sources last settled one of its blocks.
    MonotonicTime progress_time{};
  };

  using BlockKey = std::tuple<VolumeId, uint64_t, Sequence>;

  struct Repair {
    BlockKey get_key() const { return {volume, block.block, block.version}; }

    VolumeId volume{};
    DamagedBlock block;
    std::vector<std::shared_ptr<PeerLink>> unanswered_links;
    // These sources have had a read error. They are asked until the deadline, because it may end.
    std::vector<std::shared_ptr<PeerLink>> unreadable_links;
    MonotonicTime deadline{};
    std::shared_ptr<Group> group;
    bool is_local = false;  // See reread_blocks.
    bool is_reading_store = false;
    bool is_requested = false;
    // By source, the link session of the background request that awaits a reply.
    std::map<DiskId, uint64_t> request_sessions;
    Buffer found_data;  // Not empty while the block waits for space, until `deadline`.
  };

  void start_repairs(VolumeId volume, const std::vector<DamagedBlock>& blocks,
                     const std::vector<DiskId>& sources, Callback callback, bool is_background);
  void send_request(uint64_t request_id, Repair& repair, const std::shared_ptr<PeerLink>& link);
  // Whether a source that keeps replying has yet to reach this foreground request.
  bool is_request_progressing(uint64_t request_id, MonotonicTime now) const;
  void apply_reply(DiskId sender, const BlockReply& reply, Buffer data);
  void queue_found_block(uint64_t request_id, Buffer data);
  void store_found_blocks();
  // Also finishes the foreground repairs of the same version, such as those of a repeated read.
  void finish_found_block(uint64_t request_id, bool is_stored);
  // Looks for one version in this store. The callback may run inside the call.
  void find_block(VolumeId volume, DamagedBlock block,
                  const std::function<void(BlockOutcome, Buffer)>& callback);
  void reread_block(uint64_t request_id);
  void poll();
  void finish_repair(uint64_t request_id, RepairOutcome outcome);

  ReplicaHost& host_;
  BackgroundSender background_sender_;
  std::map<uint64_t, Repair> repairs_;
  std::set<std::pair<BlockKey, uint64_t>> foreground_ids_;  // An index of repairs_.
  std::map<DiskId, BlockRequestQueue> request_queues_;
  std::deque<uint64_t> found_ids_;  // The repairs with found_data. Some may have finished.
  uint64_t last_request_id_;
  uint64_t repaired_count_ = 0;
  std::unique_ptr<Timer> poll_timer_;
  std::unique_ptr<Timer> space_timer_;
  Lifetime lifetime_;
};

}  // namespace buddy
