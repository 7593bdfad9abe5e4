#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "replication/peer_link.h"
#include "rpc/peer_messages.h"
#include "server/connection.h"

namespace buddy {

// What all links of a server share.
struct LinkContext {
  Runtime& runtime;
  Credential credential;
  DiskId disk{};
  proto::ServerCondition condition = proto::CONDITION_HEALTHY;
  // Returns false if the frame is malformed.
  std::function<bool(const std::shared_ptr<PeerLink>&, Frame&)> on_frame;
  // A session began, or reachability or a condition changed. It must not call back into the link.
  std::function<void()> on_change;
  // See PeerLink::request_echo.
  std::function<void(VolumeId)> on_echo;
};

// The channel to one peer, its heartbeats and the failure detector. Any received byte counts as a
// sign of life, so a busy link is not a dead one, unless its round trip stays too long.
class Link final : public PeerLink,
                   public std::enable_shared_from_this<Link>,
                   private Connection::Handler {
 public:
  Link(LinkContext& context, DiskId peer);

  DiskId get_peer() const override { return peer_; }
  uint64_t get_session() const override { return session_; }
  bool is_reachable() const override { return is_reachable_; }
  proto::ServerCondition get_condition() const override { return peer_condition_; }
  uint64_t request_echo(VolumeId volume) override;
  uint64_t get_echoed_number() const override { return echoed_number_; }

  // The latest round trip was so long that the peer becomes unreachable if it stays so.
  bool is_congested() const { return is_echo_late_; }
  MonotonicTime get_last_congestion_time() const { return last_congestion_time_; }
  // When the peer becomes unreachable if it stays silent.
  MonotonicTime get_suspicion_time() const;
  // Neither side has needed the link for a while.
  bool is_unused(MonotonicTime now) const;

  // Takes a connection on which the peer has sent PeerHello.
  void adopt_connection(std::unique_ptr<Connection> connection);
  // Call every kHeartbeatInterval. Connects to `address` if the link is needed and closed.
  void maintain(const std::string& address, bool is_needed);
  void update_reachability();
  // This process did not run for `pause`, so the peer's silence meanwhile proves nothing.
  void discount_pause(Duration pause);
  void send_heartbeat(bool requests_reply);

 private:
  void send_frame(FrameType type, ByteSpan header, Buffer payload, Priority priority) override;
  void handle_frame(Connection& connection, Frame& frame) override;
  void handle_close(Connection& connection, const Error& error) override;
  bool are_heartbeats_paused(MonotonicTime now) const;
  void start_session();
  void close_connection();
  void handle_heartbeat(const PeerHeartbeat& heartbeat);

  LinkContext& context_;
  const DiskId peer_;
  std::unique_ptr<Connection> connection_;
  bool is_outgoing_ = false;
  MonotonicTime connect_time_{};
  MonotonicTime next_connect_time_ = MonotonicTime::min();
  Duration connect_delay_;
  uint64_t session_ = 0;
  uint64_t session_count_ = 0;

  bool is_reachable_ = true;
  MonotonicTime suspicion_time_;
  proto::ServerCondition peer_condition_ = proto::CONDITION_HEALTHY;
  bool is_needed_ = true;
  MonotonicTime last_needed_time_;

  MonotonicTime last_heartbeat_time_{};
  uint64_t heartbeat_count_ = 0;
  uint64_t echoed_number_ = 0;
  PeerHeartbeat received_heartbeat_;  // The latest of this session.
  std::deque<std::pair<uint64_t, VolumeId>> echo_waiters_;
  std::unique_ptr<Timer> echo_request_timer_;
  bool is_echo_late_ = false;
  MonotonicTime last_congestion_time_ = MonotonicTime::min();
  // When the peer becomes unreachable if every echo until then is late.
  MonotonicTime echo_deadline_{};
};

}  // namespace buddy
