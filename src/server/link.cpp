#include "server/link.h"

#include <algorithm>

#include "common/log.h"
#include "common/seeded_bug.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

// A silent channel is reopened, because TCP's own retransmissions back off for minutes.
constexpr Duration kSilentChannelTimeout = 2s;
constexpr Duration kMaxConnectDelay = 2s;
constexpr Duration kMaxRoundTrip = 400ms;
// A peer is unreachable if no round trip has been within kMaxRoundTrip for this long.
constexpr Duration kSlowLinkTimeout = 2 * kFailureTimeout;
constexpr Duration kUnusedTimeout = 10s;
// A heartbeat joins other frames after this interval, which saves its own packet.
constexpr Duration kPiggybackInterval = kHeartbeatInterval / 3;
// Heartbeats pause after this silence, so that the peer also notices a one-way cut. A shorter one
// would let a delay below kFailureTimeout make the peer suspect this disk.
constexpr Duration kHeartbeatPauseSilence = kFailureTimeout - kHeartbeatInterval;
constexpr Duration kReplyOverdueTime = kHeartbeatInterval * 9 / 8;

}  // namespace

Link::Link(LinkContext& context, DiskId peer)
    : context_(context),
      peer_(peer),
      connect_delay_(kHeartbeatInterval),
      suspicion_time_(context.runtime.get_time() + kFailureTimeout),
      last_needed_time_(context.runtime.get_time()),
      echo_request_timer_(context.runtime.create_timer([this] { send_heartbeat(true); })) {}

uint64_t Link::request_echo(VolumeId volume) {
  if (!echo_request_timer_->is_started()) echo_request_timer_->start(Duration::zero());
  const std::pair waiter(heartbeat_count_ + 1, volume);
  if (echo_waiters_.empty() || echo_waiters_.back() != waiter) echo_waiters_.push_back(waiter);
  return is_bug_seeded("earlier_heartbeat_confirms_read") ? heartbeat_count_ : waiter.first;
}

MonotonicTime Link::get_suspicion_time() const {
  if (session_ == 0) return suspicion_time_;
  return std::max(suspicion_time_,
                  connection_->get_channel().get_last_receive_time() + kFailureTimeout);
}

void Link::discount_pause(Duration pause) {
  echo_deadline_ = context_.runtime.get_time() + kSlowLinkTimeout;
  // Bytes that were read since the pause have already restarted the timeout.
  suspicion_time_ =
      std::min(get_suspicion_time() + pause, context_.runtime.get_time() + kFailureTimeout);
}

bool Link::is_unused(MonotonicTime now) const {
  // Nobody reconnects a link that is not needed, so its peer would stay listed as unreachable.
  return !is_needed_ && (!is_reachable_ || now > last_needed_time_ + kUnusedTimeout);
}

void Link::adopt_connection(std::unique_ptr<Connection> connection) {
  // When both sides connect at once, both keep the connection of the lower disk.
  if (connection_ && is_outgoing_ && context_.disk < peer_ &&
      connection_->get_channel().is_ready() &&
      context_.runtime.get_time() < connect_time_ + kSilentChannelTimeout / 2) {
    return;
  }
  close_connection();
  connection_ = std::move(connection);
  connection_->set_handler(*this);
  is_outgoing_ = false;
  connection_->get_channel().send(PeerHello{context_.disk, peer_}, {}, Priority::kUrgent);
  start_session();
}

void Link::maintain(const std::string& address, bool is_needed) {
  const MonotonicTime now = context_.runtime.get_time();
  is_needed_ = is_needed;
  if (is_needed) last_needed_time_ = now;
  if (connection_ &&
      now > connection_->get_channel().get_last_receive_time() + kSilentChannelTimeout &&
      !is_reachable_) {
    close_connection();
  }
  if (!connection_ && is_needed && !address.empty() && now >= next_connect_time_) {
    Connection::Handler& handler = *this;
    connection_ =
        std::make_unique<Connection>(context_.runtime, address, context_.credential, handler);
    connection_->get_channel().send(PeerHello{context_.disk, peer_}, {}, Priority::kUrgent);
    is_outgoing_ = true;
    connect_time_ = now;
    next_connect_time_ = now + add_jitter(context_.runtime, connect_delay_);
    connect_delay_ = std::min(2 * connect_delay_, kMaxConnectDelay);
  }
  if (are_heartbeats_paused(now)) return;
  // Only a requested reply measures the round trip without the wait for the next heartbeat.
  if (is_echo_late_ || !is_reachable_) return send_heartbeat(true);
  // On an idle link the lower disk sends and the higher one replies. The reply carries TCP's
  // acknowledgement, which saves one packet in four.
  const bool is_initiator = context_.disk < peer_;
  if (now >= last_heartbeat_time_ + (is_initiator ? kHeartbeatInterval / 2 : kReplyOverdueTime)) {
    send_heartbeat(is_initiator);
  }
}

// One heartbeat must be unanswered, or two processes that were paused together would both wait.
bool Link::are_heartbeats_paused(MonotonicTime now) const {
  if (session_ == 0) return false;
  const MonotonicTime receive_time = connection_->get_channel().get_last_receive_time();
  return now > receive_time + kHeartbeatPauseSilence &&
         last_heartbeat_time_ > receive_time + kHeartbeatInterval;
}

void Link::update_reachability() {
  const MonotonicTime now = context_.runtime.get_time();
  const bool is_reachable = now < get_suspicion_time() && (session_ == 0 || now < echo_deadline_);
  // Only a timely echo or a new session makes a peer reachable again.
  if (is_reachable || !is_reachable_) return;
  is_reachable_ = false;
  log_event(LogLevel::kWarning, "peer_unreachable", "peer={:016x}", peer_);
  context_.on_change();
}

void Link::send_heartbeat(bool requests_reply) {
  if (session_ == 0) return;
  last_heartbeat_time_ = context_.runtime.get_time();
  const PeerHeartbeat heartbeat{.number = ++heartbeat_count_,
                                .sent_time = last_heartbeat_time_.time_since_epoch().count(),
                                .echoed_number = received_heartbeat_.number,
                                .echoed_time = received_heartbeat_.sent_time,
                                .condition = static_cast<uint32_t>(context_.condition),

                                .requests_reply = requests_reply,
                                .needs_link = is_needed_};
  connection_->get_channel().send(heartbeat, {}, Priority::kUrgent);
}

void Link::send_frame(FrameType type, ByteSpan header, Buffer payload, Priority priority) {
  if (session_ == 0) return;
  if (context_.runtime.get_time() >= last_heartbeat_time_ + kPiggybackInterval) {
    send_heartbeat(false);
  }
  connection_->get_channel().send_frame(type, header, std::move(payload), priority);
}

void Link::handle_frame(Connection& /*connection*/, Frame& frame) {
  bool is_valid = false;
  if (session_ == 0) {
    PeerHello hello;
    is_valid =
        frame.type == FrameType::kPeerHello && frame.decode_header(hello) && hello.sender == peer_;
    if (is_valid) start_session();
  } else if (frame.type == FrameType::kPeerHeartbeat) {
    PeerHeartbeat heartbeat;
    is_valid = frame.decode_header(heartbeat) && heartbeat.echoed_number <= heartbeat_count_ &&
               proto::ServerCondition_IsValid(static_cast<int>(heartbeat.condition));
    if (is_valid) handle_heartbeat(heartbeat);
  } else {
    is_valid = context_.on_frame(shared_from_this(), frame);
  }
  if (!is_valid) {
    log_event(LogLevel::kWarning, "peer_frame_invalid", "peer={:016x} type={}", peer_, frame.type);
    close_connection();
  }
}

void Link::handle_close(Connection& /*connection*/, const Error& error) {
  log_event(LogLevel::kDebug, "link_closed", "peer={:016x} error=\"{}\"", peer_, error.message);
  close_connection();
}

void Link::start_session() {
  session_ = ++session_count_;
  connect_delay_ = kHeartbeatInterval;
  echo_deadline_ = context_.runtime.get_time() + kSlowLinkTimeout;
  is_reachable_ = true;
  send_heartbeat(true);
  context_.on_change();
}

void Link::close_connection() {
  suspicion_time_ = get_suspicion_time();
  connection_.reset();
  session_ = 0;
  received_heartbeat_ = {};
}

void Link::handle_heartbeat(const PeerHeartbeat& heartbeat) {
  const MonotonicTime now = context_.runtime.get_time();
  received_heartbeat_ = heartbeat;
  bool has_recovered = false;
  if (heartbeat.echoed_number != 0) {
    const MonotonicTime sent_time = std::min(MonotonicTime(Duration(heartbeat.echoed_time)), now);

    is_echo_late_ = now > sent_time + kMaxRoundTrip;
    if (is_echo_late_) {
      last_congestion_time_ = now;
    } else {
      echo_deadline_ = now + kSlowLinkTimeout;
      // Otherwise a link near the limit would return with each lucky round trip.
      const bool is_convincing =
          now <= sent_time + kMaxRoundTrip / 2 || now > last_congestion_time_ + kSlowLinkTimeout;
      if (is_convincing) has_recovered = !std::exchange(is_reachable_, true);
    }
  }
  if (heartbeat.needs_link != 0) last_needed_time_ = now;
  if (heartbeat.requests_reply != 0) send_heartbeat(false);

  const auto condition = static_cast<proto::ServerCondition>(heartbeat.condition);
  const bool has_condition_changed = std::exchange(peer_condition_, condition) != condition;
  if (has_recovered || has_condition_changed) context_.on_change();

  echoed_number_ = std::max(echoed_number_, heartbeat.echoed_number);
  while (!echo_waiters_.empty() && echo_waiters_.front().first <= echoed_number_) {
    const VolumeId volume = echo_waiters_.front().second;
    echo_waiters_.pop_front();
    context_.on_echo(volume);
  }
}

}  // namespace buddy
