#include "replication/repair/block_request_queue.h"

namespace buddy {

bool BlockRequestQueue::is_pending(uint64_t request_id) const {
  return queued_requests_.contains(request_id) ||
         (session_ == link_->get_session() && sent_ids_.contains(request_id));
}

void BlockRequestQueue::add_request(const BlockRequest& request) {
  const uint64_t request_id = request.request_id;
  if (!is_pending(request_id)) queued_requests_.emplace(request_id, request);
}

void BlockRequestQueue::record_reply(uint64_t request_id, MonotonicTime now) {
  if (sent_ids_.erase(request_id) > 0) last_reply_time_ = now;
}

void BlockRequestQueue::send_requests() {
  if (session_ != link_->get_session()) sent_ids_.clear();
  session_ = link_->get_session();
  while (session_ != 0 && !queued_requests_.empty() && sent_ids_.size() < kMaxSentCount) {
    const auto node = queued_requests_.extract(queued_requests_.begin());
    sent_ids_.insert(node.key());
    link_->send(node.mapped());
  }
}

}  // namespace buddy
