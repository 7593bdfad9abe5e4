#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "health/channel_monitor.h"
#include "replication/peer_link.h"
#include "rpc/peer_messages.h"
#include "server/connection.h"

namespace buddy {

// What all links of a server share.
struct LinkContext {
  Runtime& runtime;
  Credential credential;
  DiskId disk{};
  std::string address;
  size_t controller_count = 0;
  proto::ServerCondition condition = proto::CONDITION_HEALTHY;
  SpaceShortage space_shortage = SpaceShortage::kNone;
  // See Heartbeat.is_network_slow. LinkTable sets it.
  bool is_network_slow = false;
  // The sum of the limits that the peers get for their UnreservedWindow, in equal parts.
  uint64_t unreserved_window_bytes = 0;
  std::function<size_t()> count_links;  // LinkTable sets it.
  // Returns false if the frame is malformed.
  std::function<bool(const std::shared_ptr<PeerLink>&, Frame&)> on_frame;
  // Optional. Sends what a new session begins with.
  std::function<void(Channel&)> on_session_started;
  // A session with that peer began, or the health changed. It must not call back into the link.
  std::function<void(DiskId)> on_change;
  // A link became degraded or unreachable. LinkTable sets it.
  std::function<void()> on_impaired;
  // See PeerLink::request_echo.
  std::function<void(VolumeId)> on_echo;
};

struct LinkSample {
  DiskId peer{};
  MonotonicTime connect_time;  // Identifies the connection to which `segments` belongs.
  Duration round_trip{};
  SegmentCounts segments;
};

// The channel to one peer, with its heartbeats and its health.
class Link final : public PeerLink, private Connection::Handler, private ChannelMonitor::Owner {
 public:
  Link(LinkContext& context, DiskId peer, Duration expected_round_trip = {});

  DiskId get_peer() const override { return peer_; }
  uint64_t get_session() const override { return session_; }
  Health get_health() const override;
  bool is_reachable() const override { return monitor_.get_health() != Health::kUnreachable; }
  bool is_zone_lost() const override;
  MonotonicTime get_zone_notice_deadline() const override { return zone_notice_deadline_; }
  MonotonicTime get_last_receive_time() const override;
  Duration get_detection_time() const override { return monitor_.get_detection_time(); }
  uint64_t get_block_progress_count() const override { return block_progress_count_; }
  void record_block_progress() override { ++block_progress_count_; }
  bool is_lagging() const override { return monitor_.is_lagging(); }
  Duration get_round_trip() const override { return monitor_.get_round_trip(); }
  bool is_connecting() const override { return monitor_.is_connecting(); }
  proto::ServerCondition get_condition() const override { return peer_condition_; }
  SpaceShortage get_space_shortage() const override { return peer_space_shortage_; }
  UnreservedWindow& get_unreserved_window() override { return unreserved_window_; }
  uint64_t request_echo(VolumeId volume) override;
  void request_polling() override { send_heartbeat({.requests_polling = 1}); }
  uint64_t get_echoed_number() const override { return echoed_number_; }
  void record_reply(MonotonicTime send_time, Duration round_trip) override {
    monitor_.record_reply(send_time, round_trip);
  }
  void queue_watermark(const Watermark& watermark) override { watermarks_.push_back(watermark); }
  void send_prepare(const Prepare& prepare, Buffer payload) override;
  bool has_queued_prepare(VolumeId volume) const override;

  // This side needs the link for as long as a copy of the result exists.
  std::shared_ptr<PeerLink> acquire_handle();
  const ChannelMonitor& get_monitor() const { return monitor_; }
  // Neither side has needed the link for a while.
  bool is_unused(MonotonicTime now) const;

  // Takes a connection on which the peer has sent `hello`.
  void adopt_connection(std::unique_ptr<Connection> connection, const PeerHello& hello);
  // Call every kHeartbeatInterval. Connects to `address` if the link is needed and closed.
  void update_connection(const std::string& address);
  // Sends a ping unless the link has been measured within `max_sample_age`.
  void probe_peer(Duration max_sample_age = ChannelMonitor::kLimits.min_timeout);
  // Sends a ping with the size of a block. With a session, returns the number of that ping.
  uint64_t send_test_ping() {
    send_with_ping({}, kBlockBytes);
    return ping_count_;
  }
  // Empty without a session.
  std::optional<LinkSample> take_sample() const;
  // That controller has found the peer's zone silent. Sends a ping, and calls
  // ChannelMonitor::record_suspicion.
  void suspect_peer(size_t controller_index);
  // Discards the message without a session.
  void send_message(FrameType type, const google::protobuf::MessageLite& message) {
    if (session_ != 0) connection_->get_channel().send_message(type, message);
  }
  // Tells the peer this disk's condition.
  void send_heartbeat(PeerHeartbeat heartbeat = {}, Buffer padding = {});

 private:
  void send_frame(FrameType type, ByteSpan header, Buffer payload, Priority priority) override;
  void add_wait_count(int count) override;
  void handle_ready(Connection& connection) override;
  void handle_frame(Connection& connection, Frame& frame) override;
  void handle_close(Connection& connection, const Error& error) override;
  void send_ping() override { send_with_ping({}); }
  void handle_health_change() override;
  Duration get_min_ping_interval() const override;

  bool is_needed() const { return !handle_.expired(); }
  void send_with_ping(PeerHeartbeat heartbeat, size_t padding_bytes = 0);
  void send_queued_watermarks();
  void report_receive_progress();
  std::unique_ptr<Connection> open_connection();
  void replace_silent_connection();
  void connect_if_due();
  void use_outgoing_connection(std::unique_ptr<Connection> connection, MonotonicTime connect_time);
  void send_hello();
  void start_session(const PeerHello& hello);
  void close_connection();
  void handle_heartbeat(const PeerHeartbeat& heartbeat);

  LinkContext& context_;
  const DiskId peer_;
  std::string address_;
  std::unique_ptr<Connection> connection_;
  // Replaces a silent connection_, if its handshake finishes before that one echoes a ping.
  std::unique_ptr<Connection> replacement_;
  MonotonicTime replacement_connect_time_{};
  bool is_outgoing_ = false;
  uint64_t session_address_hash_ = 0;
  MonotonicTime connect_time_{};
  MonotonicTime next_connect_time_ = MonotonicTime::min();
  Duration connect_delay_;
  uint64_t session_ = 0;
  uint64_t session_count_ = 0;
  MonotonicTime session_start_time_{};
  std::vector<Watermark> watermarks_;
  // The payload of the normal frames that have been queued, and that total after each volume's last
  // prepare.
  uint64_t queued_bytes_ = 0;
  std::map<VolumeId, uint64_t> prepare_end_offsets_;
  // At and since the last report_receive_progress.
  MonotonicTime checked_receive_time_ = MonotonicTime::min();
  bool has_received_frame_ = false;

  ChannelMonitor monitor_;
  std::set<size_t> suspecting_controllers_;  // Since the last frame.
  MonotonicTime zone_notice_deadline_ = MonotonicTime::min();
  proto::ServerCondition peer_condition_ = proto::CONDITION_HEALTHY;
  SpaceShortage peer_space_shortage_ = SpaceShortage::kNone;
  bool is_peer_network_slow_ = false;
  UnreservedWindow unreserved_window_{context_.runtime};
  int wait_count_ = 0;
  std::weak_ptr<PeerLink> handle_;
  MonotonicTime last_needed_time_;

  uint64_t block_progress_count_ = 0;
  uint64_t ping_count_ = 0;
  uint64_t echoed_number_ = 0;
  std::deque<std::pair<uint64_t, VolumeId>> echo_waiters_;
  std::unique_ptr<Timer> echo_request_timer_;
};

}  // namespace buddy
