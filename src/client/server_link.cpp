#include "client/server_link.h"

#include "client/client_timing.h"
#include "common/log.h"

namespace buddy {
namespace {

constexpr uint32_t kPingTicks = to_tick_count(200ms);
// Longer than the servers need to fail over by themselves.
constexpr uint32_t kUnreachableTicks = to_tick_count(1200ms);
// A new connection avoids TCP's retransmission backoff after a partition.
constexpr uint32_t kReopenTicks = to_tick_count(1500ms);
constexpr uint32_t kMaxReconnectTicks = to_tick_count(500ms);
// Leaves slack for late ticks.
constexpr uint32_t kKeepaliveTicks = to_tick_count(kClientKeepaliveInterval) - 2;
constexpr uint32_t kObsoleteTicks = to_tick_count(5s);

}  // namespace

ServerLink::ServerLink(Runtime& runtime, const RouteDirectory& directory,
                       const ClientOptions& options, const ClientHello& hello)
    : runtime_(runtime), directory_(directory), options_(options), hello_(hello) {
  open_channel();
}

void ServerLink::send_request(const ClientRequest& request, Buffer payload, User& user) {
  unanswered_requests_.emplace(request.request_id, &user);
  channel_->send(request, std::move(payload));
  // The server takes any frame as a keepalive.
  ticks_until_keepalive_ = kKeepaliveTicks;
}

void ServerLink::handle_tick() {
  unused_ticks_ = users_.empty() ? unused_ticks_ + 1 : 0;
  if (channel_ == nullptr) {
    ++server_silent_ticks_;
    if (--ticks_until_reconnect_ == 0) open_channel();
    return;
  }
  observe_silence();
  if (channel_silent_ticks_ >= kReopenTicks) {
    close_channel({ErrorCode::kTimeout, "the server does not answer"});
    return open_channel();
  }
  // Cancelled writes stay in the channel's queue, so a very slow link needs this bound.
  if (channel_->get_unsent_bytes() > 4 * kMaxBytesInFlight * (users_.size() + 1)) {
    return close_channel({ErrorCode::kTimeout, "the send queue is full of cancelled requests"});
  }
  if (!is_ready()) return;
  responsive_ticks_ = server_silent_ticks_ > kPingTicks ? 0 : responsive_ticks_ + 1;
  send_ping_if_due();
}

bool ServerLink::is_unreachable() const {
  return server_silent_ticks_ >= kUnreachableTicks;
}

bool ServerLink::is_stable() const {
  return is_ready() && responsive_ticks_ >= kUnreachableTicks - 1;
}

bool ServerLink::is_obsolete() const {
  return users_.empty() && unused_ticks_ >= kObsoleteTicks;
}

std::string ServerLink::describe() const {
  const std::string address = directory_.get_address(get_disk());
  return is_ready() || last_error_.empty() ? address : fmt::format("{} ({})", address, last_error_);
}

void ServerLink::open_channel() {
  channel_ = connect_channel(runtime_, directory_.get_address(get_disk()), options_.credential,
                             {.on_ready = [this] { handle_ready(); },
                              .on_frame = [this](Frame& frame) { handle_frame(frame); },
                              .on_closed = [this](const Error& error) { close_channel(error); }});
  observed_receive_time_ = channel_->get_last_receive_time();
  channel_silent_ticks_ = 0;
}

void ServerLink::close_channel(const Error& error) {
  if (last_error_.empty()) {
    log_event(LogLevel::kWarning, "server_link_closed", "address={} reason=\"{}\"",
              directory_.get_address(get_disk()), error.message);
  }
  last_error_ = error.message;
  channel_.reset();
  unanswered_requests_.clear();
  responsive_ticks_ = 0;
  ticks_until_reconnect_ = std::clamp(server_silent_ticks_ / 4, 1U, kMaxReconnectTicks);
  notify_users();
}

void ServerLink::handle_ready() {
  channel_->send(hello_, Buffer::copy_from(std::as_bytes(std::span(options_.description))));
  // Not urgent, because it must not overtake the hello. Its echo proves that the disk is right.
  channel_->send(ClientPing{});
  is_ping_unanswered_ = true;
  ticks_until_keepalive_ = 1 + runtime_.generate_random() % kKeepaliveTicks;
  notify_users();
}

void ServerLink::handle_frame(Frame& frame) {
  server_silent_ticks_ = 0;
  last_error_.clear();
  if (frame.type == FrameType::kClientPing) {
    is_ping_unanswered_ = false;
    return;
  }
  if (ReconnectNotice notice; frame.type == notice.kType && frame.decode_header(notice)) {
    const auto user = users_.find(notice.volume);
    if (user != users_.end()) user->second->handle_notice(notice);
    return;
  }
  ClientReply reply;
  if (frame.type != FrameType::kClientReply || !frame.decode_header(reply)) {
    return close_channel(
        {ErrorCode::kProtocolViolation, fmt::format("invalid frame of type {}", frame.type)});
  }
  const auto entry = unanswered_requests_.find(reply.request_id);
  if (entry == unanswered_requests_.end()) return;
  User* user = entry->second;
  unanswered_requests_.erase(entry);
  user->handle_reply(*this, reply, std::move(frame.payload));
}

void ServerLink::notify_users() {
  for (const auto& [volume, user] : users_) user->handle_link_change(*this);
}

void ServerLink::observe_silence() {
  const MonotonicTime receive_time = channel_->get_last_receive_time();
  if (std::exchange(observed_receive_time_, receive_time) != receive_time) {
    channel_silent_ticks_ = 0;
    // A handshake alone proves nothing: another disk may now have the address.
    if (last_error_.empty()) server_silent_ticks_ = 0;
  } else if (!is_ready() || is_ping_unanswered_ || !unanswered_requests_.empty()) {
    ++channel_silent_ticks_;
    ++server_silent_ticks_;
  }
}

void ServerLink::send_ping_if_due() {
  const bool is_suspected = channel_silent_ticks_ >= kPingTicks && !is_ping_unanswered_;
  if (--ticks_until_keepalive_ > 0 && !is_suspected) return;
  channel_->send(ClientPing{}, {}, Priority::kUrgent);
  is_ping_unanswered_ = true;
  ticks_until_keepalive_ = kKeepaliveTicks;
}

}  // namespace buddy
