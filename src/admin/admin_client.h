#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "client/client.h"
#include "rpc/admin.pb.h"
#include "rpc/controller_connection.h"
#include "runtime/io_uring_runtime.h"

namespace buddy {

// Sends administrative requests to the leader, one at a time, and blocks for the reply.
class AdminClient {
 public:
  static constexpr Duration kDefaultLeaderTimeout = 6s;
  static constexpr Duration kReplyTimeout = 60s;

  // Does not wait for a connection. A call fails after `leader_timeout` without a leader.
  static Result<std::unique_ptr<AdminClient>> connect(
      const std::filesystem::path& config_path, Duration leader_timeout = kDefaultLeaderTimeout);

  // Every later wait fails with kTimeout once `timeout` has passed, except the wait for the end of
  // a rollback, whose duration grows with the volume.
  void set_deadline(Duration timeout) { deadline_ = loop_->get_time() + timeout; }

  // Repeats the request in each new session; the controller applies it once. A refusal becomes an
  // Error.
  Result<proto::AdminReply> call(proto::AdminRequest request, Duration timeout = kReplyTimeout);
  // For a request that needs no leader. Returns the replies that arrive within `timeout`.
  std::vector<proto::AdminReply> call_each_controller(proto::AdminRequest request,
                                                      Duration timeout);

  // Asks the volume's primary. Fails with kTimeout if none answers within `timeout`.
  Result<proto::AttachmentResult> change_attachments(const std::string& name,
                                                     const proto::AttachmentChange& change,
                                                     Duration timeout = kDefaultLeaderTimeout);
  // See Client::request_reconnect.
  Result<> request_reconnect(const std::string& name);
  // Without `is_forced`, fails unless the volume is known not to be attached.
  Result<> delete_volume(const std::string& name, bool is_forced);

  // Absolute.
  const std::filesystem::path& get_key_path() const { return key_path_; }

  // Keeps the connections alive for `duration`.
  void pause(Duration duration);
  // Increases when the leader or the connection to it changes.
  uint64_t get_session_count() const { return session_count_; }

  // `path` is VOLUME@NAME. Without `is_forced`, fails like delete_volume.
  Result<proto::AdminReply> roll_back_volume(const std::string& path, bool is_forced);

 private:
  // Calls start(client, callback) with a new client, and waits for the callback's result.
  template <typename Value, typename Start>
  Result<Value> call_primary(Duration timeout, Start start);
  // Sends a deletion or a rollback of volume `name` with a reservation from its primary.
  Result<proto::AdminReply> call_with_reservation(const std::string& name, bool is_forced,
                                                  proto::AdminRequest request);
  Result<VolumeReservation> reserve_volume(const proto::VolumeDescription& volume, bool is_rollback,
                                           bool is_forced);
  Duration limit_timeout(Duration timeout) const;
  void send_request();
  void handle_frame(const Frame& frame);

  ClientOptions client_options_;
  std::filesystem::path key_path_;
  Duration leader_timeout_{};
  std::optional<MonotonicTime> deadline_;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<Timer> wake_timer_;
  std::unique_ptr<ControllerConnection> connection_;
  uint64_t session_count_ = 0;
  std::optional<proto::AdminRequest> request_;
  std::optional<proto::AdminReply> reply_;
};

}  // namespace buddy
