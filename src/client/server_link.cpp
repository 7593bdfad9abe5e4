#include "client/server_link.h"

#include "client/client_timing.h"
#include "common/log.h"
#include "common/seeded_bug.h"

namespace buddy {
namespace {

// A channel is idle after this time without a received byte.
constexpr Duration kMinIdleTime = 1s;
constexpr Duration kMaxReconnectDelay = 500ms;
constexpr Duration kUnusedTimeout = 5s;

}  // namespace

ServerLink::ServerLink(Runtime& runtime, Timer& tick_timer, SharedDelay& shared_delay,
                       const std::string& address, const ClientOptions& options,
                       const ClientHello& hello)
    : runtime_(runtime),
      tick_timer_(tick_timer),
      shared_delay_(shared_delay),
      address_(address),
      options_(options),
      hello_(hello),
      probe_timer_(runtime.create_timer([this] { handle_probe_timeout(); })),
      monitor_(runtime, *this, kClientKeepaliveInterval),
      last_use_time_(runtime.get_time()) {
  open_channel();
}

void ServerLink::remove_user(VolumeId volume) {
  users_.erase(volume);
  last_use_time_ = runtime_.get_time();
  schedule_tick_if_needed();
}

void ServerLink::send_request(const ClientRequest& request, Buffer payload, User& user) {
  if (unanswered_requests_.empty()) ping_backoff_ = {};
  unanswered_requests_.emplace(request.request_id,
                               UnansweredRequest{&user, runtime_.get_time(), request.epoch});
  channel_->send(request, std::move(payload));
  monitor_.set_waiting(true);
}

void ServerLink::cancel_request(uint64_t request_id) {
  unanswered_requests_.erase(request_id);
  monitor_.set_waiting(!unanswered_requests_.empty());
  schedule_tick_if_needed();
}

bool ServerLink::is_idle() const {
  return monitor_.is_sample_older_than(kMinIdleTime);
}

void ServerLink::probe_server() {
  if (is_idle()) send_ping();
}

void ServerLink::measure_shared_delay() {
  if (is_ready() && monitor_.is_sample_older_than(0s) && shared_delay_.try_admit_ping())
    send_ping();
}

bool ServerLink::handle_tick() {
  const bool is_reconnecting = is_reconnect_due() && shared_delay_.try_admit_reconnect();
  if (is_reconnecting) {
    reconnect();
  } else if (is_send_queue_full()) {
    close_channel({ErrorCode::kTimeout, "the send queue is full of cancelled requests"});
  }
  schedule_tick_if_needed();
  return is_reconnecting;
}

bool ServerLink::is_obsolete() const {
  return users_.empty() && runtime_.get_time() >= last_use_time_ + kUnusedTimeout;
}

std::string ServerLink::describe() const {
  return is_ready() || last_error_.empty() ? address_
                                           : fmt::format("{} ({})", address_, last_error_);
}

// Cancelled writes stay in the channel's queue, so a very slow link needs this bound.
bool ServerLink::is_send_queue_full() const {
  return channel_ != nullptr &&
         channel_->get_unsent_bytes() > 4 * kMaxBytesInFlight * (users_.size() + 1);
}

// A link that waits to reconnect is unreachable.
void ServerLink::schedule_tick_if_needed() {
  if (users_.empty() || is_unreachable() || is_send_queue_full()) schedule_tick(tick_timer_);
}

void ServerLink::open_channel() {
  monitor_.record_ping();
  channel_address_ = address_;
  channel_ = connect_channel(runtime_, address_, options_.credential, Service::kServer,
                             {.on_ready = [this] { handle_ready(); },
                              .on_frame = [this](Frame& frame) { handle_frame(frame); },
                              .on_closed = [this](const Error& error) { close_channel(error); }});
}

bool ServerLink::is_reconnect_due() const {
  const MonotonicTime now = runtime_.get_time();
  if (channel_ == nullptr) return now >= next_connect_time_;
  if (users_.empty() || !monitor_.should_reconnect()) return false;
  return !can_keep_silent_channel() || probe_channel_ == nullptr ||
         now >= probe_channel_->get_last_receive_time() +
                    std::max(ChannelMonitor::kReconnectTimeout, get_min_timeout());
}

bool ServerLink::can_keep_silent_channel() const {
  return is_ready() && !monitor_.should_close() && !is_send_queue_full() &&
         !is_bug_seeded("queued_client_channel_is_closed");
}

void ServerLink::reconnect() {
  if (can_keep_silent_channel()) return open_probe_channel();
  if (channel_ != nullptr) close_channel({ErrorCode::kTimeout, "the server does not answer"});
  if (channel_ == nullptr) open_channel();
}

void ServerLink::discard_channel(const Error& error) {
  if (last_error_.empty()) {
    log_event(LogLevel::kWarning, "server_link_closed", "address={} reason=\"{}\"", address_,
              error.message);
  }
  last_error_ = error.message;
  channel_.reset();
  probe_channel_.reset();
  unanswered_requests_.clear();
  monitor_.set_waiting(false);
  notify_users();
}

void ServerLink::close_channel(const Error& error) {
  const bool had_answer = last_error_.empty();
  discard_channel(error);
  // After a reset the next connection works, whereas a process that has ended refuses it.
  if (had_answer) return open_channel();
  monitor_.record_refusal();
  const MonotonicTime now = runtime_.get_time();
  next_connect_time_ = now + std::min((now - monitor_.get_change_time()) / 4, kMaxReconnectDelay);
}

void ServerLink::handle_ready() {
  channel_->send(hello_);
  // Not urgent, because it must not overtake the hello. Its echo proves that the disk is right.
  channel_->send(ClientPing{monitor_.record_ping().time_since_epoch().count()},
                 is_bug_seeded("first_client_ping_is_not_padded")
                     ? Buffer()
                     : Buffer::allocate_zeroed(ChannelMonitor::kPaddingBytes));
  notify_users();
}

void ServerLink::handle_frame(Frame& frame) {
  last_error_.clear();
  has_answered_ = true;
  if (ClientPing ping; frame.type == FrameType::kClientPing && frame.decode_header(ping)) {
    const MonotonicTime now = runtime_.get_time();
    const MonotonicTime ping_time = std::clamp(MonotonicTime(Duration(ping.time)), now - 1min, now);
    shared_delay_.record_round_trip(get_disk(), now - ping_time);
    return monitor_.record_echo(ping_time);
  }
  if (frame.type == PresenceProbe::kType) return send_padded_ping(std::move(frame.payload));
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
  // A process that a duplicate of its store has replaced may never close the channel.
  const bool is_served = entry != unanswered_requests_.end() && reply.status == ReplyStatus::kOk &&
                         reply.epoch >= entry->second.epoch;
  if (!is_served && channel_address_ != address_)
    return close_channel({ErrorCode::kUnavailable, "the disk has a new address"});
  if (entry == unanswered_requests_.end()) return;
  const auto [user, send_time, epoch] = entry->second;
  unanswered_requests_.erase(entry);
  ping_backoff_ = {};
  const Duration latency = runtime_.get_time() - send_time;
  const Duration round_trip = latency - std::clamp(reply.server_time, 0ns, latency);
  shared_delay_.record_round_trip(get_disk(), round_trip);
  monitor_.record_reply(send_time, round_trip);
  monitor_.set_waiting(!unanswered_requests_.empty());
  user->handle_reply(*this, reply, std::move(frame.payload));
}

void ServerLink::notify_users() {
  for (const auto& [volume, user] : users_) user->handle_link_change(*this);
}

void ServerLink::open_probe_channel() {
  probe_channel_ =
      connect_channel(runtime_, address_, options_.credential, Service::kServer,
                      {.on_ready = [this, address = address_] { adopt_probe_channel(address); },
                       .on_frame = [this](Frame& frame) { handle_frame(frame); },
                       .on_closed = [this](const Error& error) { handle_probe_close(error); }});
}

// A queue delays a handshake more than it does the first channel.
void ServerLink::handle_probe_close(const Error& error) {
  if (error.code != ErrorCode::kTimeout && !shared_delay_.is_client_slow()) close_channel(error);
}

void ServerLink::adopt_probe_channel(const std::string& address) {
  std::unique_ptr<Channel> channel = std::move(probe_channel_);
  discard_channel({ErrorCode::kTimeout, "only a new connection answers"});
  channel_ = std::move(channel);
  channel_address_ = address;
  handle_ready();
}

void ServerLink::handle_probe_timeout() {
  // The hello leaves once TCP has connected, which needs no time of a slow server process.
  if (probe_channel_ == nullptr || probe_channel_->get_unsent_bytes() == 0) return;
  log_event(LogLevel::kWarning, "server_path_cut", "address={}", address_);
  is_path_cut_ = true;
  for (const auto& [volume, user] : users_) user->handle_health_change();
}

MonotonicTime ServerLink::get_last_receive_time() const {
  return channel_ == nullptr ? MonotonicTime::min() : channel_->get_last_receive_time();
}

// In a zone outage, half of the waiting requests are at a primary that works and awaits a new
// buddy. It would be pinged 20 times per second. The limit is the interval of the longest timeout.
void ServerLink::send_ping() {
  if (!unanswered_requests_.empty()) {
    constexpr HealthEstimator::Limits kLimits = ChannelMonitor::kLimits;
    ping_backoff_ =
        std::clamp(2 * ping_backoff_, kLimits.min_timeout * 2 / 3, kLimits.max_timeout / 3);
  }
  send_padded_ping({});
}

void ServerLink::send_padded_ping(Buffer padding) {
  const ClientPing ping{monitor_.record_ping().time_since_epoch().count()};
  if (is_ready()) channel_->send(ping, std::move(padding), Priority::kUrgent);
}

void ServerLink::handle_health_change() {
  schedule_tick_if_needed();
  is_path_cut_ = false;
  probe_channel_.reset();
  const MonotonicTime wait_start_time = runtime_.get_time() - monitor_.get_detection_time();
  if (is_unreachable() && is_ready() && !users_.empty() &&
      wait_start_time >= get_last_receive_time() + kMinIdleTime &&
      shared_delay_.try_admit_reconnect()) {
    open_probe_channel();
    probe_timer_->start(monitor_.get_detection_time() / 3);
  }
  for (const auto& [volume, user] : users_) user->handle_health_change();
}

}  // namespace buddy
