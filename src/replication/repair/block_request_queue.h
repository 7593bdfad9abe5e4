#pragma once

#include <map>
#include <memory>
#include <set>

#include "replication/peer_link.h"

namespace buddy {

// The foreground BlockRequests to one source. Each is sent once, and only a window of them is in
// flight, so their replies neither fill the source's memory nor delay the link's other volumes.
class BlockRequestQueue {
 public:
  static constexpr size_t kMaxSentCount = 128;

  explicit BlockRequestQueue(std::shared_ptr<PeerLink> link) : link_(std::move(link)) {}

  // Whether the request is queued, or may still get a reply.
  bool is_pending(uint64_t request_id) const;
  MonotonicTime get_last_reply_time() const { return last_reply_time_; }

  // Ignores a request that is pending.
  void add_request(const BlockRequest& request);
  // A sent request stays in the window until its reply.
  void cancel_request(uint64_t request_id) { queued_requests_.erase(request_id); }
  void record_reply(uint64_t request_id, MonotonicTime now);
  // Fills the window, with the lowest identifiers first.
  void send_requests();

 private:
  std::shared_ptr<PeerLink> link_;
  std::map<uint64_t, BlockRequest> queued_requests_;
  std::set<uint64_t> sent_ids_;
  uint64_t session_ = 0;  // Of sent_ids_.
  MonotonicTime last_reply_time_ = MonotonicTime::min();
};

}  // namespace buddy
