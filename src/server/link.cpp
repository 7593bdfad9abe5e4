#include "server/link.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/log.h"
#include "common/seeded_bug.h"
#include "rpc/server_condition.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

constexpr Duration kUnusedTimeout = 10s;
constexpr Duration kIdlePingInterval = 500ms;
// The controllers check for a silent zone at different times, and with adaptive timeouts.
constexpr Duration kZoneNoticeTimeout = 100ms;
// Lagging links would otherwise get twice the pings of idle ones, which keeps their queue full.
constexpr Duration kSlowPingInterval = 1s;

// The higher disk waits longer, so that the two sides' pings do not cross.
Duration get_idle_interval(DiskId disk, DiskId peer) {
  return disk < peer ? kIdlePingInterval : kIdlePingInterval * 9 / 8;
}

uint64_t hash_address(const std::string& address) {
  return compute_checksum(std::as_bytes(std::span(address)));
}

}  // namespace

Link::Link(LinkContext& context, DiskId peer, Duration expected_round_trip)
    : context_(context),
      peer_(peer),
      connect_delay_(kHeartbeatInterval),
      monitor_(context.runtime, *this, get_idle_interval(context.disk, peer)),
      last_needed_time_(context.runtime.get_time()),
      echo_request_timer_(context.runtime.create_timer([this] { send_ping(); })) {
  monitor_.record_expected_round_trip(expected_round_trip);
}

Health Link::get_health() const {
  return std::max(monitor_.get_health(), to_health(peer_condition_));
}

uint64_t Link::request_echo(VolumeId volume) {
  if (!echo_request_timer_->is_started()) echo_request_timer_->start(Duration::zero());
  const std::pair waiter(ping_count_ + 1, volume);
  if (echo_waiters_.empty() || echo_waiters_.back() != waiter) echo_waiters_.push_back(waiter);
  return is_bug_seeded("earlier_ping_confirms_read") ? ping_count_ : waiter.first;
}

std::shared_ptr<PeerLink> Link::acquire_handle() {
  std::shared_ptr<PeerLink> handle = handle_.lock();
  // LinkTable owns the link, and keeps it while it is needed.
  if (!handle) handle_ = handle = std::shared_ptr<PeerLink>(this, [](PeerLink*) {});
  return handle;
}

bool Link::is_unused(MonotonicTime now) const {
  // Nobody reconnects a link that is not needed, so its peer would stay listed as unreachable.
  // An open connection may only be slow, and a new link would start with the shortest timeout
  // again.
  const bool may_recover = connection_ && !is_bug_seeded("slow_link_is_deleted");
  const bool is_dead =
      !is_reachable() && !may_recover && !is_bug_seeded("unneeded_dead_link_is_kept");
  return !is_needed() && (is_dead || now > last_needed_time_ + kUnusedTimeout);
}

void Link::adopt_connection(std::unique_ptr<Connection> connection, const PeerHello& hello) {
  // A process that has missed its fence must not take the link from the duplicate that replaced it.
  if (session_ != 0 && is_reachable() && session_address_hash_ == hash_address(address_) &&
      hello.address_hash != session_address_hash_) {
    return;
  }
  // When both sides connect at once, both keep the connection of the lower disk.
  if (connection_ && is_outgoing_ && context_.disk < peer_ &&
      connection_->get_channel().is_ready() &&
      context_.runtime.get_time() < connect_time_ + kMaxHandshakeTime) {
    return;
  }
  close_connection();
  connection_ = std::move(connection);
  connection_->set_handler(*this);
  is_outgoing_ = false;
  send_hello();
  start_session(hello);
}

void Link::update_connection(const std::string& address) {
  const MonotonicTime now = context_.runtime.get_time();
  address_ = address;
  if (is_needed()) last_needed_time_ = now;
  if (session_ != 0 && connection_->get_channel().get_unsent_bytes() == 0)
    prepare_end_offsets_.clear();
  report_receive_progress();
  if (connection_ && monitor_.should_reconnect()) replace_silent_connection();
  connect_if_due();
}

// Neither side's pings pass a frame that takes seconds. Its sender would otherwise take the
// connection for silent, replace it, and send the frame again.
void Link::report_receive_progress() {
  const MonotonicTime receive_time = get_last_receive_time();
  const bool has_bytes = std::exchange(checked_receive_time_, receive_time) != receive_time;
  if (!std::exchange(has_received_frame_, false) && has_bytes && !is_reachable() &&
      !is_bug_seeded("receive_progress_is_not_reported")) {
    send_heartbeat();
  }
}

void Link::send_prepare(const Prepare& prepare, Buffer payload) {
  if (payload.size() >= kBlockBytes)
    prepare_end_offsets_[prepare.volume] = queued_bytes_ + payload.size();
  send(prepare, std::move(payload));
}

// The unsent bytes include headers, so a prepare may count as queued until a few more have left.
bool Link::has_queued_prepare(VolumeId volume) const {
  const auto end_offset = prepare_end_offsets_.find(volume);
  return end_offset != prepare_end_offsets_.end() &&
         queued_bytes_ - end_offset->second < connection_->get_channel().get_unsent_bytes();
}

std::unique_ptr<Connection> Link::open_connection() {
  Connection::Handler& handler = *this;
  return std::make_unique<Connection>(context_.runtime, address_, context_.credential, handler);
}

void Link::replace_silent_connection() {
  if (session_ == 0 || !is_needed() || address_.empty() || monitor_.should_close() ||
      is_bug_seeded("queued_connection_is_closed")) {
    return close_connection();
  }
  if (replacement_ &&
      context_.runtime.get_time() < replacement_connect_time_ + ChannelMonitor::kReconnectTimeout) {
    return;
  }
  replacement_ = open_connection();
  replacement_connect_time_ = replacement_->get_channel().get_last_receive_time();
}

void Link::connect_if_due() {
  const MonotonicTime now = context_.runtime.get_time();
  if (connection_ || !is_needed() || address_.empty() || now < next_connect_time_) return;
  std::unique_ptr<Connection> connection = open_connection();
  const MonotonicTime connect_time = connection->get_channel().get_last_receive_time();
  use_outgoing_connection(std::move(connection), connect_time);
}

void Link::use_outgoing_connection(std::unique_ptr<Connection> connection,
                                   MonotonicTime connect_time) {
  close_connection();
  connection_ = std::move(connection);
  send_hello();
  is_outgoing_ = true;
  connect_time_ = connect_time;
  next_connect_time_ = connect_time + add_jitter(context_.runtime, connect_delay_);
  connect_delay_ = std::min(2 * connect_delay_, ChannelMonitor::kReconnectTimeout);
  monitor_.record_ping();
}

void Link::probe_peer(Duration max_sample_age) {
  if (monitor_.is_sample_older_than(max_sample_age)) send_ping();
}

std::optional<LinkSample> Link::take_sample() const {
  const auto segments = session_ != 0 ? connection_->get_channel().count_segments() : std::nullopt;
  if (!segments) return std::nullopt;
  return LinkSample{peer_, session_start_time_, monitor_.get_round_trip(), *segments};
}

void Link::suspect_peer(size_t controller_index) {
  probe_peer(0s);
  monitor_.record_suspicion();
  const bool was_zone_lost = is_zone_lost();
  if (suspecting_controllers_.empty())
    zone_notice_deadline_ = context_.runtime.get_time() + kZoneNoticeTimeout;
  suspecting_controllers_.insert(controller_index);
  if (is_zone_lost() != was_zone_lost) context_.on_change(peer_);
}

bool Link::is_zone_lost() const {
  return !is_reachable() && 2 * suspecting_controllers_.size() > context_.controller_count;
}

void Link::send_heartbeat(PeerHeartbeat heartbeat, Buffer padding) {
  if (session_ == 0) return;
  heartbeat.condition = static_cast<uint16_t>(context_.condition);
  heartbeat.unreserved_window_size = static_cast<uint16_t>(std::min<uint64_t>(
      context_.unreserved_window_bytes / context_.count_links() / kMaxRequestBytes, UINT16_MAX));
  heartbeat.space_shortage = static_cast<uint8_t>(context_.space_shortage);
  heartbeat.is_network_slow = context_.is_network_slow ? 1 : 0;
  heartbeat.needs_link = is_needed() ? 1 : 0;
  send_frame(PeerHeartbeat::kType, encode_struct(heartbeat), std::move(padding), Priority::kUrgent);
}

void Link::send_with_ping(PeerHeartbeat heartbeat, size_t padding_bytes) {
  const MonotonicTime time = monitor_.record_ping();
  if (session_ == 0) return;
  heartbeat.ping_number = ++ping_count_;
  heartbeat.ping_time = time.time_since_epoch().count();
  send_heartbeat(heartbeat, padding_bytes == 0 ? Buffer() : Buffer::allocate_zeroed(padding_bytes));
}

void Link::send_frame(FrameType type, ByteSpan header, Buffer payload, Priority priority) {
  if (session_ == 0) return;
  send_queued_watermarks();
  if (priority == Priority::kNormal) queued_bytes_ += payload.size();
  connection_->get_channel().send_frame(type, header, std::move(payload), priority);
}

void Link::send_queued_watermarks() {
  for (const Watermark& watermark : watermarks_) connection_->get_channel().send(watermark);
  watermarks_.clear();
}

void Link::add_wait_count(int count) {
  wait_count_ += count;
  monitor_.set_waiting(wait_count_ > 0);
}

MonotonicTime Link::get_last_receive_time() const {
  return connection_ ? connection_->get_channel().get_last_receive_time() : MonotonicTime::min();
}

Duration Link::get_min_ping_interval() const {
  return context_.is_network_slow || is_peer_network_slow_ ? kSlowPingInterval : 0s;
}

void Link::handle_health_change() {
  if (is_reachable()) replacement_.reset();
  if (!is_reachable()) log_event(LogLevel::kWarning, "peer_unreachable", "peer={:016x}", peer_);
  if (monitor_.get_health() != Health::kHealthy) context_.on_impaired();
  context_.on_change(peer_);
}

void Link::handle_ready(Connection& connection) {
  if (&connection == replacement_.get())
    use_outgoing_connection(std::move(replacement_), replacement_connect_time_);
}

void Link::handle_frame(Connection& /*connection*/, Frame& frame) {
  suspecting_controllers_.clear();
  has_received_frame_ = true;
  bool is_valid = false;
  if (session_ == 0) {
    PeerHello hello;
    is_valid =
        frame.type == FrameType::kPeerHello && frame.decode_header(hello) && hello.sender == peer_;
    if (is_valid) start_session(hello);
  } else if (frame.type == FrameType::kPeerHeartbeat) {
    PeerHeartbeat heartbeat;
    is_valid = frame.decode_header(heartbeat) && heartbeat.echoed_number <= ping_count_ &&
               proto::ServerCondition_IsValid(static_cast<int>(heartbeat.condition));
    if (is_valid) handle_heartbeat(heartbeat);
  } else {
    if (frame.payload.size() >= kBlockBytes || frame.type == FrameType::kPrepareReply)
      record_block_progress();
    is_valid = context_.on_frame(acquire_handle(), frame);
  }
  if (!is_valid) {
    log_event(LogLevel::kWarning, "peer_frame_invalid", "peer={:016x} type={}", peer_, frame.type);
    close_connection();
    monitor_.record_refusal();
  }
}

void Link::handle_close(Connection& connection, const Error& error) {
  log_event(LogLevel::kDebug, "link_closed", "peer={:016x} error=\"{}\"", peer_, error.message);
  // After a reset the next connection works, whereas a process that has ended refuses it.
  const MonotonicTime receive_time = connection.get_channel().get_last_receive_time();
  const bool is_refused = &connection == replacement_.get()
                              ? receive_time == replacement_connect_time_
                              : is_outgoing_ && receive_time == connect_time_;
  close_connection();
  if (is_refused) return monitor_.record_refusal();
  connect_if_due();
  // Without a connection, the timeout runs from now.
  if (!connection_) monitor_.record_ping();
}

void Link::send_hello() {
  connection_->get_channel().send(PeerHello{context_.disk, peer_, hash_address(context_.address)},
                                  {}, Priority::kUrgent);
}

void Link::start_session(const PeerHello& hello) {
  session_address_hash_ = hello.address_hash;
  session_ = ++session_count_;
  session_start_time_ = context_.runtime.get_time();
  connect_delay_ = kHeartbeatInterval;
  send_with_ping({}, is_bug_seeded("first_ping_is_not_padded") ? 0 : ChannelMonitor::kPaddingBytes);
  if (context_.on_session_started) context_.on_session_started(connection_->get_channel());
  context_.on_change(peer_);
}

void Link::close_connection() {
  connection_.reset();
  replacement_.reset();
  session_ = 0;
  watermarks_.clear();
  prepare_end_offsets_.clear();
}

void Link::handle_heartbeat(const PeerHeartbeat& heartbeat) {
  if (heartbeat.needs_link != 0) last_needed_time_ = context_.runtime.get_time();
  if (heartbeat.requests_polling != 0) context_.runtime.start_polling();
  is_peer_network_slow_ = heartbeat.is_network_slow != 0;
  peer_space_shortage_ = SpaceShortage{heartbeat.space_shortage};
  unreserved_window_.set_limit(heartbeat.unreserved_window_size * kMaxRequestBytes);
  const auto condition = static_cast<proto::ServerCondition>(heartbeat.condition);
  if (std::exchange(peer_condition_, condition) != condition) context_.on_change(peer_);
  if (heartbeat.ping_number != 0) {
    const PeerHeartbeat echo{.echoed_number = heartbeat.ping_number,
                             .echoed_time = heartbeat.ping_time};
    // One exchange then measures the link for both sides.
    if (monitor_.is_sample_older_than(std::max(kIdlePingInterval / 2, get_min_ping_interval()))) {
      send_with_ping(echo);
    } else {
      send_heartbeat(echo);
    }
  }
  if (heartbeat.echoed_number <= echoed_number_) return;

  monitor_.record_echo(MonotonicTime(Duration(heartbeat.echoed_time)));
  echoed_number_ = heartbeat.echoed_number;
  while (!echo_waiters_.empty() && echo_waiters_.front().first <= echoed_number_) {
    const VolumeId volume = echo_waiters_.front().second;
    echo_waiters_.pop_front();
    context_.on_echo(volume);
  }
}

}  // namespace buddy
