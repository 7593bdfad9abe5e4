#pragma once

#include <memory>

#include <absl/container/btree_map.h>
#include <boost/unordered/unordered_flat_map.hpp>

#include "client/route_directory.h"
#include "rpc/channel.h"
#include "rpc/client_messages.h"

namespace buddy {

// The client's channel to one server, shared by all volumes. It keeps the attachments there alive,
// tells a slow server from an unreachable one by pinging it, and reconnects.
class ServerLink {
 public:
  class User {
   public:
    virtual void handle_reply(ServerLink& link, const ClientReply& reply, Buffer payload) = 0;
    // is_ready() has changed. If it is false, the unanswered requests are never answered.
    virtual void handle_link_change(ServerLink& link) = 0;
    virtual void handle_notice(const ReconnectNotice& notice) = 0;

   protected:
    ~User() = default;
  };

  ServerLink(Runtime& runtime, const RouteDirectory& directory, const ClientOptions& options,
             const ClientHello& hello);

  void add_user(VolumeId volume, User& user) { users_[volume] = &user; }
  // The user must have cancelled its requests.
  void remove_user(VolumeId volume) { users_.erase(volume); }

  // Requires is_ready() and a request_id that is unique in this process.
  void send_request(const ClientRequest& request, Buffer payload, User& user);
  // Discards the reply. The server may still execute the request.
  void cancel_request(uint64_t request_id) { unanswered_requests_.erase(request_id); }

  // Call it every kClientTickInterval.
  void handle_tick();

  DiskId get_disk() const { return hello_.server; }
  bool is_ready() const { return channel_ != nullptr && channel_->is_ready(); }
  // A reply from the server has been outstanding for over a second.
  bool is_unreachable() const;
  // The server has been answering for as long as is_unreachable() takes to become true.
  bool is_stable() const;
  // It has had no user for some seconds.
  bool is_obsolete() const;
  // The address, and why it is not reachable, for error messages.
  std::string describe() const;

 private:
  void open_channel();
  void close_channel(const Error& error);
  void handle_ready();
  void handle_frame(Frame& frame);
  void notify_users();
  void observe_silence();
  void send_ping_if_due();

  Runtime& runtime_;
  const RouteDirectory& directory_;
  const ClientOptions& options_;
  const ClientHello hello_;

  absl::btree_map<VolumeId, User*> users_;
  // Never iterated.
  boost::unordered_flat_map<uint64_t, User*> unanswered_requests_;
  std::unique_ptr<Channel> channel_;
  std::string last_error_;

  MonotonicTime observed_receive_time_{};
  bool is_ping_unanswered_ = false;
  // Ticks in which an answer was due and nothing arrived: on this channel, and on any channel.
  uint32_t channel_silent_ticks_ = 0;
  uint32_t server_silent_ticks_ = 0;
  uint64_t responsive_ticks_ = 0;
  uint32_t unused_ticks_ = 0;
  uint32_t ticks_until_keepalive_ = 0;
  uint32_t ticks_until_reconnect_ = 0;
};

}  // namespace buddy
