#include "admin/admin_client.h"

#include "common/quantities.h"
#include "config/client_config.h"
#include "rpc/admin_ticket.h"

namespace buddy {
namespace {

constexpr Duration kPollInterval = 100ms;

Result<proto::AdminReply> check_reply(proto::AdminReply reply) {
  if (reply.error_code() == 0) return reply;
  return tl::unexpected(Error{static_cast<ErrorCode>(reply.error_code()), reply.error_message()});
}

}  // namespace

Result<std::unique_ptr<AdminClient>> AdminClient::connect(const std::filesystem::path& config_path,
                                                          Duration leader_timeout) {
  auto config = load_admin_config(config_path);
  RETURN_IF_ERROR(config);
  auto loop = create_event_loop();
  RETURN_IF_ERROR(loop);

  auto client = std::make_unique<AdminClient>();
  AdminClient& self = *client;
  self.leader_timeout_ = leader_timeout;
  self.loop_ = std::move(*loop);
  self.wake_timer_ = self.loop_->create_timer([&self] { self.loop_->stop(); });
  const auto on_session_started = [&self] {
    ++self.session_count_;
    self.send_request();
  };
  self.connection_ = connect_controllers(
      *self.loop_, config->controller_addresses, config->credential,
      {on_session_started, [&self](Frame& frame) { self.handle_frame(frame); }});
  return client;
}

Result<proto::AdminReply> AdminClient::call(proto::AdminRequest request) {
  request.set_request_id(loop_->generate_random() | 1);
  request_ = std::move(request);
  reply_.reset();
  send_request();

  const MonotonicTime start_time = loop_->get_time();
  MonotonicTime last_session_time = start_time;
  std::optional<Error> error;
  while (!reply_ && !error) {
    pause(kPollInterval);
    const MonotonicTime now = loop_->get_time();
    if (connection_->has_session()) {
      last_session_time = now;
    } else if (now - last_session_time > leader_timeout_ ||
               connection_->get_last_error().code == ErrorCode::kUnauthenticated) {
      error = connection_->get_last_error();
    }
    if (now - start_time > kReplyTimeout) {
      error = Error{ErrorCode::kTimeout,
                    "the leader has not answered within " + format_duration(kReplyTimeout)};
    }
  }
  const bool is_change_sent = std::exchange(request_, {})->has_ticket();
  if (reply_ || !error) return check_reply(std::move(reply_).value_or(proto::AdminReply()));
  if (is_change_sent) error->message += "; the request was sent and may still take effect";
  return tl::unexpected(*error);
}

void AdminClient::pause(Duration duration) {
  wake_timer_->start(duration);
  loop_->run();
}

void AdminClient::send_request() {
  if (!request_ || !connection_->has_session()) return;
  connection_->send_to_leader(FrameType::kAdminRequest, *request_);
}

void AdminClient::handle_frame(const Frame& frame) {
  proto::AdminReply reply;
  if (frame.type != FrameType::kAdminReply || !frame.decode_message(reply)) return;
  if (!request_ || reply.request_id() != request_->request_id()) return;
  if (reply.has_ticket()) {
    if (adopt_ticket(*request_, reply)) send_request();
    return;
  }
  reply_ = std::move(reply);
  loop_->stop();
}

}  // namespace buddy
