#pragma once

#include <functional>
#include <map>
#include <memory>

#include "replication/replica_host.h"
#include "server/connection.h"

namespace buddy {

// The channels from clients. A client that does not read its replies is not read from either.
class ClientSessions final : public ClientDirectory {
 public:
  // See probe_path for `on_path_confirmed`.
  ClientSessions(Runtime& runtime, DiskId disk, std::function<void(PendingRequest)> on_request,
                 std::function<void(VolumeId)> on_path_confirmed);
  ~ClientSessions();

  void accept_connection(std::unique_ptr<Connection> connection, const Frame& first_frame);
  // Discards the reply if the session has ended.
  void send_reply(uint64_t session, const ClientReply& reply, Buffer payload);
  ClientPresence probe_client(ClientId client) override;
  ClientPath probe_path(ClientId client, MonotonicTime start_time, bool accepts_write,
                        std::optional<VolumeId> waiter) override;
  void send_notice(ClientId client, const ReconnectNotice& notice) override;
  bool confirm_notice(ClientId client, MonotonicTime send_time) override;
  bool has_session(uint64_t session) const { return sessions_.contains(session); }
  size_t get_session_count() const { return sessions_.size(); }

  // Call every kHeartbeatInterval.
  void expire_sessions();

 private:
  class Session;

  void close_session(uint64_t session);
  void resume_drained_sessions();

  Runtime& runtime_;
  const DiskId disk_;
  std::function<void(PendingRequest)> on_request_;
  std::function<void(VolumeId)> on_path_confirmed_;
  std::map<uint64_t, std::unique_ptr<Session>> sessions_;
  uint64_t session_count_ = 0;
  std::map<ClientId, MonotonicTime> close_times_;
  MonotonicTime next_scan_time_ = MonotonicTime::min();
  std::unique_ptr<Timer> resume_timer_;
};

}  // namespace buddy
