#pragma once

#include <deque>
#include <memory>

#include "replication/peer_link.h"
#include "rpc/fill_cost.h"
#include "rpc/repair_messages.h"

namespace buddy {

// The blocks for one peer's background repairs that wait for the re-copy budget. The newest is sent
// first, because another source may already have answered the older requests.
class RepairReplyQueue {
 public:
  // Of one reply and its request.
  static constexpr FillCost compute_reply_cost() {
    const FillCost cost = compute_frame_cost(sizeof(BlockReply) + kBlockBytes);
    return {cost.forward_bytes, cost.reverse_bytes + sizeof(BackgroundBlockRequest)};
  }

  bool empty() const { return replies_.empty(); }

  void add_reply(std::shared_ptr<PeerLink> link, uint64_t request_id, Buffer data,
                 MonotonicTime now) {
    if (replies_.size() == kMaxReplyCount) replies_.pop_front();
    const uint64_t session = link->get_session();
    replies_.push_back({std::move(link), session, request_id, std::move(data)});
    progress_time_ = now;
  }

  // The requester has given up on these, or repeats them in its next session.
  void drop_expired_replies(MonotonicTime now) {
    std::erase_if(replies_, [&](const Reply& reply) {
      return now >= progress_time_ + kBackgroundRepairTimeout ||
             reply.link->get_session() != reply.session;
    });
  }

  // Requires !empty().
  void send_reply(MonotonicTime now) {
    Reply reply = std::move(replies_.back());
    replies_.pop_back();
    progress_time_ = now;
    reply.link->send(BlockReply{reply.request_id, BlockOutcome::kFound}, std::move(reply.data));
  }

 private:
  struct Reply {
    std::shared_ptr<PeerLink> link;
    uint64_t session = 0;
    uint64_t request_id = 0;
    Buffer data;
  };

  static constexpr size_t kMaxReplyCount = 2 * kMaxBackgroundRequestCount;

  std::deque<Reply> replies_;
  MonotonicTime progress_time_{};
};

}  // namespace buddy
