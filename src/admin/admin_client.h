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

// For example "gateway gateway-1, buddy (pid 71) on host-a". Empty if nothing is attached.
std::string describe_holder(const AttachmentStatus& status);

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
  // An inspection also awaits the primary's probe of a silent holder, for kClientPresenceTimeout.
  Result<AttachmentStatus> control_attachment(const std::string& name,
                                              const AttachmentCommand& command,
                                              Duration timeout = kDefaultLeaderTimeout);
  // Without `is_forced`, fails unless the volume is known not to be attached.
  Result<> delete_volume(const std::string& name, bool is_forced);

  // Absolute.
  const std::filesystem::path& get_key_path() const { return key_path_; }

  // Keeps the connections alive for `duration`.
  void pause(Duration duration);
  // Increases when the leader or the connection to it changes.
  uint64_t get_session_count() const { return session_count_; }

  // `path` is VOLUME@NAME. The primary refuses a connected client's volume even if `is_forced`.
  Result<proto::AdminReply> roll_back_volume(const std::string& path, bool is_forced);

 private:
  Result<AttachmentStatus> send_attachment_command(const std::string& name,
                                                   const AttachmentCommand& command,
                                                   Duration timeout);
  // Completes and sends `deletion`. Fails with kFenced if the volume cannot be reserved, or the
  // reservation has ended.
  Result<proto::AdminReply> call_with_forced_reservation(proto::AdminRequest& deletion);
  // Sends a deletion or a rollback of volume `name` with a reservation from its primary.
  Result<proto::AdminReply> call_with_reservation(const std::string& name, bool is_forced,
                                                  proto::AdminRequest request);
  // Returns the reservation's status. `is_forced` needs `is_rollback`. The first call sets
  // `generation`, and a later one fails if the volume's attach generation differs from it.
  Result<AttachmentStatus> reserve_volume(const proto::VolumeDescription& volume, bool is_rollback,
                                          bool is_forced, std::optional<uint64_t>& generation);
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
