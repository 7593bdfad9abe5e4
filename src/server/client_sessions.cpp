#include "server/client_sessions.h"

#include <algorithm>
#include <set>

#include "common/checksum.h"
#include "common/log.h"
#include "health/channel_monitor.h"
#include "rpc/rights.h"

namespace buddy {
namespace {

// After its channel has closed, a live client reconnects within this time.
constexpr Duration kClosedSessionGracePeriod = 2s;
constexpr Duration kSilentSessionTimeout = 2min;
constexpr size_t kMaxUnsentReplyBytes = 32 * kMiB;
constexpr Duration kResumeCheckInterval = 5ms;

// A key that opens no volume gets identifiers of its own, so that it counts as no volume's client.
ClientId bind_client_to_key(ClientId client, const Principal& peer) {
  if (may_use_volumes(peer)) return client;
  // The hash is cryptographic, so that nobody can aim at another client's identifier.
  const std::string text = fmt::format("{} {}", peer.name, client);
  const Secret digest = compute_hmac(Secret{}, std::as_bytes(std::span(text)));
  return ClientId{compute_checksum(std::as_bytes(std::span(digest))) | 1};
}

}  // namespace

class ClientSessions::Session final : public Connection::Handler {
 public:
  Session(ClientSessions& owner, uint64_t number, ClientId client,
          std::unique_ptr<Connection> connection)
      : owner_(owner), number_(number), client_(client), connection_(std::move(connection)) {
    connection_->set_handler(*this);
  }

  ClientId get_client() const { return client_; }
  MonotonicTime get_start_time() const { return start_time_; }
  Channel& get_channel() const { return connection_->get_channel(); }

  ClientPresence probe_client() {
    const MonotonicTime now = owner_.runtime_.get_time();
    const MonotonicTime receive_time = get_channel().get_last_receive_time();
    if (!probe_time_ || *probe_time_ < receive_time) {
      probe_time_ = now;
      get_channel().send(PresenceProbe{}, {}, Priority::kUrgent);
    }
    if (now < receive_time + kClientPresenceTimeout) return ClientPresence::kConnected;
    const MonotonicTime due_time = std::min(*probe_time_, receive_time + kClientKeepaliveInterval);
    return now < due_time + kClientPresenceTimeout ? ClientPresence::kUnconfirmed
                                                   : ClientPresence::kAbsent;
  }

  ClientPath probe_path(MonotonicTime start_time, bool accepts_write,
                        std::optional<VolumeId> waiter = std::nullopt) {
    if ((accepts_write ? large_frame_time_ : padded_ping_time_) >= start_time)
      return ClientPath::kConfirmed;
    if (waiter) (accepts_write ? large_frame_waiters_ : padded_ping_waiters_).insert(*waiter);
    if (!std::exchange(is_awaiting_large_frame_, true)) {
      has_sent_probe_ = true;
      get_channel().send(PresenceProbe{}, Buffer::allocate_zeroed(ChannelMonitor::kPaddingBytes),
                         Priority::kUrgent);
    }
    const Duration silence = owner_.runtime_.get_time() - get_channel().get_last_receive_time();
    return silence < ChannelMonitor::kLimits.max_timeout ? ClientPath::kActive
                                                         : ClientPath::kSilent;
  }

  // Returns whether receiving is paused.
  bool apply_back_pressure() {
    const bool is_full = get_channel().get_unsent_bytes() > kMaxUnsentReplyBytes;
    if (is_full != is_paused_) get_channel().set_receive_paused(is_full);
    is_paused_ = is_full;
    return is_paused_;
  }

 private:
  void handle_frame(Connection& /*connection*/, Frame& frame) override {
    ClientRequest header;
    ClientPing ping;
    if (frame.payload.size() >= kBlockBytes) {
      large_frame_time_ = get_channel().get_last_receive_time();
      if (frame.type == FrameType::kClientPing && std::exchange(is_awaiting_large_frame_, false) &&
          has_sent_probe_) {
        padded_ping_time_ = large_frame_time_;
        notify_waiters(padded_ping_waiters_);
        frame.payload = {};  // The probe has tested the echo's direction.
      }
      notify_waiters(large_frame_waiters_);
    }
    if (frame.type == FrameType::kClientRequest && frame.decode_header(header)) {
      owner_.on_request_({header, std::move(frame.payload), client_, number_,
                          get_channel().get_last_receive_time(), peer_});
    } else if (frame.type == FrameType::kClientPing && frame.decode_header(ping)) {
      get_channel().send(ping, std::move(frame.payload), Priority::kUrgent);
    } else {
      log_event(LogLevel::kWarning, "client_frame_invalid", "client={:016x} type={}", client_,
                frame.type);
      return owner_.close_session(number_);
    }
    if (apply_back_pressure()) owner_.resume_timer_->start(kResumeCheckInterval);
  }

  void notify_waiters(std::set<VolumeId>& waiters) const {
    if (waiters.empty()) return;
    for (const VolumeId volume : std::exchange(waiters, {})) owner_.on_path_confirmed_(volume);
  }

  void handle_close(Connection& /*connection*/, const Error& /*error*/) override {
    owner_.close_session(number_);
  }

  ClientSessions& owner_;
  const uint64_t number_;
  const ClientId client_;
  const MonotonicTime start_time_ = owner_.runtime_.get_time();
  std::unique_ptr<Connection> connection_;
  const std::shared_ptr<const Principal> peer_ =
      std::make_shared<const Principal>(get_channel().get_peer());
  bool is_paused_ = false;
  std::optional<MonotonicTime> probe_time_;
  bool has_sent_probe_ = false;  // A padded ping before that proves only one direction.
  MonotonicTime padded_ping_time_ = MonotonicTime::min();
  MonotonicTime large_frame_time_ = MonotonicTime::min();
  std::set<VolumeId> padded_ping_waiters_;
  std::set<VolumeId> large_frame_waiters_;
  // A client pads the first ping of a channel unasked.
  bool is_awaiting_large_frame_ = true;
};

ClientSessions::ClientSessions(Runtime& runtime, DiskId disk,
                               std::function<void(PendingRequest)> on_request,
                               std::function<void(VolumeId)> on_path_confirmed)
    : runtime_(runtime),
      disk_(disk),
      on_request_(std::move(on_request)),
      on_path_confirmed_(std::move(on_path_confirmed)),
      resume_timer_(runtime.create_timer([this] { resume_drained_sessions(); })) {}

ClientSessions::~ClientSessions() = default;

void ClientSessions::accept_connection(std::unique_ptr<Connection> connection,
                                       const Frame& first_frame) {
  ClientHello hello;
  if (!first_frame.decode_header(hello) || hello.server != disk_ || hello.client == ClientId{}) {
    return;
  }
  const uint64_t number = ++session_count_;
  const ClientId client = bind_client_to_key(hello.client, connection->get_channel().get_peer());
  sessions_[number] = std::make_unique<Session>(*this, number, client, std::move(connection));
}

void ClientSessions::send_reply(uint64_t session, const ClientReply& reply, Buffer payload) {
  if (const auto found = sessions_.find(session); found != sessions_.end()) {
    found->second->get_channel().send(reply, std::move(payload));
  }
}

ClientPresence ClientSessions::probe_client(ClientId client) {
  ClientPresence presence =
      close_times_.contains(client) ? ClientPresence::kRecentlyConnected : ClientPresence::kAbsent;
  for (const auto& [number, session] : sessions_) {
    if (session->get_client() == client) presence = std::min(presence, session->probe_client());
  }
  return presence;
}

ClientPath ClientSessions::probe_path(ClientId client, MonotonicTime start_time, bool accepts_write,
                                      std::optional<VolumeId> waiter) {
  ClientPath path = ClientPath::kClosed;
  for (const auto& [number, session] : sessions_) {
    if (session->get_client() == client)
      path = std::min(path, session->probe_path(start_time, accepts_write, waiter));
  }
  return path;
}

void ClientSessions::send_notice(ClientId client, const ReconnectNotice& notice) {
  for (const auto& [number, session] : sessions_) {
    if (session->get_client() == client) session->get_channel().send(notice, {}, Priority::kUrgent);
  }
}

// The notice has the priority of a probe, which therefore cannot overtake it.
bool ClientSessions::confirm_notice(ClientId client, MonotonicTime send_time) {
  return std::ranges::any_of(sessions_, [&](const auto& entry) {
    Session& session = *entry.second;
    return session.get_client() == client && session.get_start_time() <= send_time &&
           session.probe_path(send_time + 1ns, /*accepts_write=*/false) == ClientPath::kConfirmed;
  });
}

void ClientSessions::expire_sessions() {
  const MonotonicTime now = runtime_.get_time();
  std::erase_if(close_times_, [now](const auto& entry) {
    return now > entry.second + kClosedSessionGracePeriod;
  });
  if (now < next_scan_time_) return;
  next_scan_time_ = now + kSilentSessionTimeout / 8;
  std::erase_if(sessions_, [now](const auto& entry) {
    return now > entry.second->get_channel().get_last_receive_time() + kSilentSessionTimeout;
  });
}

void ClientSessions::close_session(uint64_t session) {
  close_times_[sessions_.at(session)->get_client()] = runtime_.get_time();
  sessions_.erase(session);
}

void ClientSessions::resume_drained_sessions() {
  for (const auto& [number, session] : sessions_) {
    if (session->apply_back_pressure()) resume_timer_->start(kResumeCheckInterval);
  }
}

}  // namespace buddy
