#pragma once

#include <memory>

#include <absl/container/btree_map.h>
#include <boost/unordered/unordered_flat_map.hpp>

#include "client/client.h"
#include "client/shared_delay.h"
#include "health/channel_monitor.h"
#include "rpc/channel.h"
#include "rpc/client_messages.h"

namespace buddy {

// The client's channel to one server, shared by all volumes. It estimates the path's health, and
// reconnects.
//
// An idle channel is rarely pinged, so a fault that its next request finds may be old. The link
// then tries a second connection at once. If that works, only the channel is broken and is
// replaced. If not even the server's kernel answers, the path is cut.
class ServerLink final : private ChannelMonitor::Owner {
 public:
  class User {
   public:
    virtual void handle_reply(ServerLink& link, const ClientReply& reply, Buffer payload) = 0;
    // is_ready() has changed. If it is false, the unanswered requests are never answered.
    virtual void handle_link_change(ServerLink& link) = 0;
    virtual void handle_notice(const ReconnectNotice& notice) = 0;
    virtual void handle_health_change() = 0;

   protected:
    ~User() = default;
  };

  // `address` outlives the link, and may change. The link starts `tick_timer` when it needs a
  // call of handle_tick().
  ServerLink(Runtime& runtime, Timer& tick_timer, SharedDelay& shared_delay,
             const std::string& address, const ClientOptions& options, const ClientHello& hello);

  void add_user(VolumeId volume, User& user) { users_[volume] = &user; }
  // The user must have cancelled its requests.
  void remove_user(VolumeId volume);

  // Requires is_ready() and a request_id that is unique in this process.
  void send_request(const ClientRequest& request, Buffer payload, User& user);
  // Discards the reply. The server may still execute the request.
  void cancel_request(uint64_t request_id);

  // No ping is unanswered, and no answer is recent.
  bool is_idle() const;
  // Pings an idle channel, which the server may have lost.
  void probe_server();
  // Pings it if SharedDelay needs the round trip of another path.
  void measure_shared_delay();
  // Returns whether it has begun to reconnect.
  bool handle_tick();

  DiskId get_disk() const { return hello_.server; }
  bool is_ready() const { return channel_ != nullptr && channel_->is_ready(); }
  Health get_health() const { return monitor_.get_health(); }
  Duration get_round_trip() const { return monitor_.get_round_trip(); }
  // Whether a queue that this path shares with `other` may explain its delay.
  bool is_queue_shared(const ServerLink& other) const {
    return other.monitor_.was_recently_late() && monitor_.is_delay_similar(other.monitor_);
  }
  MonotonicTime get_health_change_time() const { return monitor_.get_change_time(); }
  bool is_unreachable() const { return get_health() == Health::kUnreachable; }
  // Its first connection has neither been answered nor failed.
  bool is_opening() const { return !has_answered_ && last_error_.empty(); }
  // It is unreachable, and a second connection has confirmed that.
  bool is_path_cut() const { return is_path_cut_; }
  MonotonicTime get_last_receive_time() const override;
  // It has had no user for some seconds.
  bool is_obsolete() const;
  // The address, and why it is not reachable, for error messages.
  std::string describe() const;

 private:
  struct UnansweredRequest {
    User* user = nullptr;
    MonotonicTime send_time;
    Epoch epoch{};
  };

  bool is_send_queue_full() const;
  void schedule_tick_if_needed();
  bool is_reconnect_due() const;
  bool can_keep_silent_channel() const;
  void open_channel();
  void reconnect();
  void discard_channel(const Error& error);
  void close_channel(const Error& error);
  void handle_ready();
  void handle_frame(Frame& frame);
  void notify_users();
  void open_probe_channel();
  void adopt_probe_channel(const std::string& address);
  void handle_probe_timeout();
  void handle_probe_close(const Error& error);
  void send_ping() override;
  void send_padded_ping(Buffer padding);
  void handle_health_change() override;
  Duration get_min_timeout() const override { return shared_delay_.get_min_timeout(); }
  Duration get_min_ping_interval() const override {
    return std::max(ping_backoff_, get_min_timeout() / 3);
  }

  Runtime& runtime_;
  Timer& tick_timer_;
  SharedDelay& shared_delay_;
  const std::string& address_;
  const ClientOptions& options_;
  const ClientHello hello_;

  absl::btree_map<VolumeId, User*> users_;
  // Never iterated.
  boost::unordered_flat_map<uint64_t, UnansweredRequest> unanswered_requests_;
  std::unique_ptr<Channel> channel_;
  std::string channel_address_;
  std::string last_error_;
  std::unique_ptr<Channel> probe_channel_;
  std::unique_ptr<Timer> probe_timer_;
  bool is_path_cut_ = false;
  bool has_answered_ = false;
  Duration ping_backoff_{};  // Grows while the server echoes pings, but answers no request.

  ChannelMonitor monitor_;
  MonotonicTime last_use_time_;
  MonotonicTime next_connect_time_{};
};

}  // namespace buddy
