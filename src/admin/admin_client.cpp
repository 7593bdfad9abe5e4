#include "admin/admin_client.h"

#include <list>

#include "admin/snapshot_requests.h"
#include "common/quantities.h"
#include "config/client_config.h"
#include "rpc/admin_ticket.h"

namespace buddy {
namespace {

constexpr Duration kPollInterval = 100ms;
// A gateway detaches shortly after its last client has exited.
constexpr Duration kDetachTimeout = 1s;
constexpr Duration kEpochChangeTimeout = 30s;
constexpr Duration kDetachPollInterval = 20ms;

Result<proto::AdminReply> check_reply(proto::AdminReply reply) {
  if (reply.error_code() == 0) return reply;
  return tl::unexpected(Error{static_cast<ErrorCode>(reply.error_code()), reply.error_message()});
}

}  // namespace

std::string describe_holder(const AttachmentStatus& status) {
  const std::vector<std::string>& others =
      status.standbys.empty() ? status.readers : status.standbys;
  if (!status.holder) return others.empty() ? "" : others.back();
  return *status.holder + (status.is_holder_connected ? "" : ", which does not answer");
}

Result<std::unique_ptr<AdminClient>> AdminClient::connect(const std::filesystem::path& config_path,
                                                          Duration leader_timeout) {
  auto config = load_admin_config(config_path);
  RETURN_IF_ERROR(config);
  auto loop = create_event_loop();
  RETURN_IF_ERROR(loop);

  auto client = std::make_unique<AdminClient>();
  AdminClient& self = *client;
  self.client_options_ = {.controller_addresses = config->controller_addresses,
                          .credential = config->credential};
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

Result<proto::AdminReply> AdminClient::call(proto::AdminRequest request, Duration timeout) {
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
               is_refusal(connection_->get_last_error())) {
      error = connection_->get_last_error();
    }
    if (now - start_time > timeout) {
      error = Error{ErrorCode::kTimeout,
                    "the leader has not answered within " + format_duration(timeout)};
    }
  }
  const bool is_change_sent = std::exchange(request_, {})->has_ticket();
  if (reply_ || !error) return check_reply(std::move(reply_).value_or(proto::AdminReply()));
  if (is_change_sent) error->message += "; the request was sent and may still take effect";
  return tl::unexpected(*error);
}

std::vector<proto::AdminReply> AdminClient::call_each_controller(proto::AdminRequest request,
                                                                 Duration timeout) {
  request.set_request_id(loop_->generate_random() | 1);
  std::vector<proto::AdminReply> replies;
  std::list<std::unique_ptr<Channel>> channels;  // Of the controllers that may still reply.
  for (const std::string& address : client_options_.controller_addresses) {
    const auto channel = channels.emplace(channels.end());
    const auto on_frame = [&, channel](Frame& frame) {
      proto::AdminReply reply;
      if (frame.type != FrameType::kAdminReply || !frame.decode_message(reply)) return;
      replies.push_back(std::move(reply));
      channels.erase(channel);
    };
    *channel = connect_channel(*loop_, address, client_options_.credential,
                               {.on_frame = on_frame, .on_closed = [&, channel](const Error&) {
                                  channels.erase(channel);
                                }});
    (*channel)->send_message(FrameType::kAdminRequest, request);
  }
  const MonotonicTime deadline = loop_->get_time() + timeout;
  while (!channels.empty() && loop_->get_time() < deadline) pause(kPollInterval);
  return replies;
}

Result<AttachmentStatus> AdminClient::control_attachment(const std::string& name,
                                                         const AttachmentCommand& command,
                                                         Duration timeout) {
  client_options_.io_timeout = timeout;
  const std::unique_ptr<Client> client = create_client(*loop_, client_options_);
  std::optional<Result<AttachmentStatus>> status;
  client->control_attachment(name, command, [&](Result<AttachmentStatus> result) {
    status = std::move(result);
    loop_->stop();
  });
  while (!status) pause(kPollInterval);
  return std::move(*status);
}

Result<> AdminClient::delete_volume(const std::string& name, bool is_forced) {
  if (!is_forced) RETURN_IF_ERROR(check_detached(name, "deletion"));
  proto::AdminRequest request;
  request.mutable_delete_volume()->set_name(name);
  return call(request).map([](const proto::AdminReply&) {});
}

Result<proto::AdminReply> AdminClient::roll_back_volume(const std::string& path, bool is_forced) {
  const auto request = make_rollback_request(path);
  RETURN_IF_ERROR(request);
  if (!is_forced) RETURN_IF_ERROR(check_detached(request->roll_back_volume().volume(), "rollback"));
  return call(*request, kRollbackTimeout);
}

Result<> AdminClient::check_detached(const std::string& name, std::string_view operation) {
  proto::AdminRequest request;
  request.mutable_show_volume()->set_name(name);
  const auto reply = call(request);
  RETURN_IF_ERROR(reply);
  if (reply->volume().epoch() == 0) return {};  // It has never started.
  const MonotonicTime deadline = loop_->get_time() + kDetachTimeout;
  while (true) {
    auto status = control_attachment(name, {});
    if (status && status->may_omit_clients && loop_->get_time() >= deadline + kEpochChangeTimeout) {
      status = make_error(ErrorCode::kTimeout, "the epoch of volume '{}' keeps changing", name);
    }
    if (!status && is_retryable(status.error().code)) {
      return make_error(status.error().code,
                        "cannot tell whether a client has the volume attached, so only a forced "
                        "{} (--force) is possible: {}",
                        operation, status.error().message);
    }
    RETURN_IF_ERROR(status);
    const std::string holder = describe_holder(*status);
    if (holder.empty() && !status->may_omit_clients) return {};
    if (!holder.empty() && loop_->get_time() >= deadline) {
      return make_error(ErrorCode::kAttachedElsewhere,
                        "volume '{}' is attached to {}; stop that client, or force the {} "
                        "(--force)",
                        name, holder, operation);
    }
    pause(kDetachPollInterval);
  }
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
