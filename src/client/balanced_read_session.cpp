#include "client/balanced_read_session.h"

#include "client/client_timing.h"

namespace buddy {
namespace {

// It leaves the primary most of the stall bound.
constexpr Duration kAttemptTimeout = 1s;
constexpr Duration kSuspensionTime = 1s;

}  // namespace

BalancedReadSession::BalancedReadSession(ClientContext& context,
                                         std::shared_ptr<VolumeHandle> handle)
    : context_(context), handle_(std::move(handle)) {}

BalancedReadSession::~BalancedReadSession() {
  cancel_attempts();
}

void BalancedReadSession::submit(VolumeRequest request) {
  ServerLink* link = find_buddy();
  if (!attempts_.empty() && (link == nullptr || link->get_disk() != buddy_)) fall_back_to_primary();
  if (link == nullptr || !is_buddy_preferred(request)) return handle_->submit(std::move(request));
  send_to_buddy(*link, std::move(request));
}

ServerLink* BalancedReadSession::find_buddy() const {
  const std::optional<VolumeRoute>& route = handle_->get_route();
  ServerLink* link = route ? route->get_buddy() : nullptr;
  const bool is_healthy =
      link != nullptr && link->is_ready() && link->get_health() == Health::kHealthy;
  return is_healthy ? link : nullptr;
}

bool BalancedReadSession::is_buddy_preferred(const VolumeRequest& request) {
  if (request.operation != Operation::kRead || request.length_bytes == 0 ||
      request.length_bytes > kMaxRequestBytes) {
    return false;
  }
  const size_t primary_count = handle_->count_requests();
  const bool has_turn = attempts_.size() < primary_count ||
                        (attempts_.size() == primary_count && does_buddy_win_ties_);
  const MonotonicTime now = context_.runtime.get_time();
  return has_turn && now >= suspension_end_time_ && attempts_.size() < kMaxRequestsInFlight &&
         flow_control_.check_window(request, now);
}

void BalancedReadSession::send_to_buddy(ServerLink& link, VolumeRequest request) {
  const MonotonicTime now = context_.runtime.get_time();
  request.submit_time = now;
  request.deadline = compute_deadline(now, context_.options.io_timeout);
  RequestPart part =
      split_next_part(requests_.insert(requests_.end(), std::move(request)), kMaxRequestBytes);
  part.request_id = context_.allocate_number();
  part.send_time = now;
  flow_control_.add_attempt(part);
  const bool is_polling =
      chain_detector_.record_request(now, part.length_bytes, attempts_.size()) &&
      context_.runtime.start_polling();
  attempts_.emplace(part.request_id, part);
  buddy_ = link.get_disk();
  schedule_tick(*tick_timer_);
  link.send_request({.request_id = part.request_id,
                     .volume = handle_->get_info().id,
                     .epoch = handle_->get_route()->get_epoch(),
                     .offset_bytes = part.offset_bytes,
                     .length_bytes = part.length_bytes,
                     .snapshots = part.request->snapshots,
                     .operation = Operation::kRead,
                     .flags = is_polling ? kPollingFlag : 0},
                    {}, *this);
}

void BalancedReadSession::handle_reply(ServerLink& /*link*/, const ClientReply& reply,
                                       Buffer payload) {
  RequestPart& part = attempts_.at(reply.request_id);
  if (reply.status != ReplyStatus::kOk || !part.store_reply_payload(std::move(payload)))
    return fall_back_to_primary();
  flow_control_.finish_attempt(part, reply);
  const MonotonicTime now = context_.runtime.get_time();
  flow_control_.handle_reply(part, reply, now);
  chain_detector_.record_reply(now, now - part.send_time);
  RequestList finished;
  finished.splice(finished.end(), requests_, part.request);
  attempts_.erase(reply.request_id);
  completions_.push_all(finished);
}

void BalancedReadSession::handle_tick() {
  if (attempts_.empty()) return;
  const ServerLink* link = find_buddy();
  if (link == nullptr || link->get_disk() != buddy_ ||
      context_.runtime.get_time() >= attempts_.begin()->second.send_time + kAttemptTimeout) {
    return fall_back_to_primary();
  }
  schedule_tick(*tick_timer_);
}

void BalancedReadSession::cancel_attempts() {
  // The client destroys a link that no route uses.
  const auto link = context_.links.find(buddy_);
  for (auto& [request_id, part] : std::exchange(attempts_, {})) {
    if (link != context_.links.end()) link->second.cancel_request(request_id);
    flow_control_.finish_attempt(part);
  }
}

void BalancedReadSession::fall_back_to_primary() {
  suspension_end_time_ = context_.runtime.get_time() + kSuspensionTime;
  cancel_attempts();
  for (VolumeRequest& request : std::exchange(requests_, {})) {
    request.pieces.clear();
    request.split_bytes = request.unfinished_part_count = 0;
    handle_->submit(std::move(request));
  }
}

}  // namespace buddy
