#include "admin/admin_client.h"

#include <list>

#include "admin/snapshot_requests.h"
#include "common/quantities.h"
#include "config/client_config.h"
#include "rpc/admin_ticket.h"
#include "rpc/client_key_set.h"
#include "rpc/client_messages.h"

namespace buddy {
namespace {

constexpr Duration kPollInterval = 100ms;
// A gateway detaches shortly after its last client has exited.
constexpr Duration kDetachTimeout = 1s;
constexpr Duration kEpochChangeTimeout = 30s;
constexpr Duration kDetachPollInterval = 20ms;
// A primary may not have seen the end of the previous reservation yet, so a request is repeated.
constexpr Duration kReservationRetryTimeout = 3s;
// How long a forced deletion waits for the volume's primary.
constexpr Duration kForcedDeletionTimeout = 5s;

Result<proto::AdminReply> check_reply(proto::AdminReply reply) {
  if (reply.error_code() == 0) return reply;
  return tl::unexpected(Error{static_cast<ErrorCode>(reply.error_code()), reply.error_message()});
}

Error make_attached_error(const std::string& name, const AttachmentStatus& status,
                          bool is_rollback) {
  if (status.has_possible_reader && describe_holder(status).empty()) {
    return {
        ErrorCode::kAttachedElsewhere,
        fmt::format("volume '{}' is attached to an NBD reader that has not sent NBD_CMD_DISC and "
                    "may reconnect; stop that client, and force the rollback (--force)",
                    name)};
  }
  std::string message =
      fmt::format("volume '{}' is attached to {}; stop that client", name, describe_holder(status));
  if (!is_rollback || !status.has_active_client) {
    message += fmt::format(", or force the {} (--force)", is_rollback ? "rollback" : "deletion");
  }
  return {ErrorCode::kAttachedElsewhere, std::move(message)};
}

// For a failure to reach the primary.
Error make_unchecked_error(Error error, bool is_rollback) {
  if (!is_retryable(error.code)) return error;
  error.message = fmt::format(
      "cannot tell whether a client has the volume attached, so {}: {}",
      is_rollback ? "it is not rolled back" : "only a forced deletion (--force) is possible",
      error.message);
  return error;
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
  self.key_path_ = std::filesystem::absolute(config->key_path).lexically_normal();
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
  if (!request.has_roll_back_volume()) timeout = limit_timeout(timeout);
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
    } else if (now - last_session_time > std::min(leader_timeout_, timeout) ||
               is_refusal(connection_->get_last_error())) {
      error = connection_->get_last_error();
    }
    if (!error && now - start_time > timeout) {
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
    *channel = connect_channel(*loop_, address, client_options_.credential, Service::kController,
                               {.on_frame = on_frame, .on_closed = [&, channel](const Error&) {
                                  channels.erase(channel);
                                }});
    (*channel)->send_message(FrameType::kAdminRequest, request);
  }
  const MonotonicTime deadline = loop_->get_time() + timeout;
  while (!channels.empty() && loop_->get_time() < deadline) pause(kPollInterval);
  return replies;
}

Result<AttachmentStatus> AdminClient::send_attachment_command(const std::string& name,
                                                              const AttachmentCommand& command,
                                                              Duration timeout) {
  client_options_.io_timeout = limit_timeout(timeout);
  const std::unique_ptr<Client> client = create_client(*loop_, client_options_);
  std::optional<Result<AttachmentStatus>> status;
  client->control_attachment(name, command, [&](Result<AttachmentStatus> result) {
    status = std::move(result);
    loop_->stop();
  });
  while (!status) pause(kPollInterval);
  return std::move(*status);
}

Result<AttachmentStatus> AdminClient::control_attachment(const std::string& name,
                                                         const AttachmentCommand& command,
                                                         Duration timeout) {
  if (command.kind != AttachmentCommand::Kind::kInspect)
    return send_attachment_command(name, command, timeout);
  const MonotonicTime deadline = loop_->get_time() + 2 * kClientPresenceTimeout;
  Result<AttachmentStatus> status = send_attachment_command(name, {}, timeout);
  for (Duration delay = kDetachPollInterval; status && status->is_holder_unconfirmed;
       delay += kDetachPollInterval) {
    if (loop_->get_time() >= deadline)
      return make_error(ErrorCode::kTimeout, "volume '{}': the probe of its holder has no result",
                        name);
    pause(delay);
    status = send_attachment_command(name, {}, timeout);
  }
  return status;
}

Result<> AdminClient::delete_volume(const std::string& name, bool is_forced) {
  proto::AdminRequest request;
  request.mutable_delete_volume()->set_name(name);
  Result<proto::AdminReply> reply = is_forced ? call_with_forced_reservation(request)
                                              : call_with_reservation(name, is_forced, request);
  if (is_forced && !reply && reply.error().code == ErrorCode::kFenced) {
    // The clients are unknown. An untagged process reconnects to the gateway that has its session.
    ClientKeySet keys;
    keys.insert_kind(ClientKind::kTag);
    keys.insert_kind(ClientKind::kAnonymous);
    request.mutable_delete_volume()->set_client_keys(keys.encode_keys());
    request.mutable_delete_volume()->clear_reservation();
    reply = call(request);
  }
  return reply.map([](const proto::AdminReply&) {});
}

Result<proto::AdminReply> AdminClient::call_with_forced_reservation(proto::AdminRequest& deletion) {
  proto::DeleteVolume& fields = *deletion.mutable_delete_volume();
  proto::AdminRequest query;
  query.mutable_show_volume()->set_name(fields.name());
  const auto shown = call(query);
  RETURN_IF_ERROR(shown);
  const proto::VolumeDescription& volume = shown->volume();
  fields.set_expected_volume(volume.id());
  const auto refuse = [&] {
    return make_error(ErrorCode::kFenced, "volume '{}' cannot be reserved", volume.name());
  };
  // The controller refuses most volumes with snapshots, whose clients must then not be stalled.
  if (volume.reason() == kUnconfirmedReason || !volume.snapshots().empty()) return refuse();
  fields.mutable_reservation()->set_volume(volume.id());
  if (volume.epoch() == 0) return call(deletion);
  // Leaves time for the deletion itself.
  const Duration timeout = limit_timeout(3 * kForcedDeletionTimeout) / 3;
  const MonotonicTime deadline = loop_->get_time() + std::min(kDetachTimeout, timeout);
  Result<AttachmentStatus> status = send_attachment_command(volume.name(), {}, timeout);
  // A client that has just ended must be able to open the next volume of this name.
  while (status && !describe_holder(*status).empty() && loop_->get_time() < deadline) {
    pause(kDetachPollInterval);
    status = send_attachment_command(volume.name(), {}, timeout);
  }
  if (!status || status->volume != VolumeId{volume.id()}) return refuse();
  status = send_attachment_command(volume.name(),
                                   {AttachmentCommand::Kind::kReserveForForcedDeletion}, timeout);
  if (!status || status->volume != VolumeId{volume.id()}) return refuse();
  fields.mutable_reservation()->set_number(status->reservation);
  fields.set_client_keys(status->client_keys);
  return call(deletion);
}

Result<proto::AdminReply> AdminClient::roll_back_volume(const std::string& path, bool is_forced) {
  const auto request = make_rollback_request(path);
  RETURN_IF_ERROR(request);
  return call_with_reservation(request->roll_back_volume().volume(), is_forced, *request);
}

Result<proto::AdminReply> AdminClient::call_with_reservation(const std::string& name,
                                                             bool is_forced,
                                                             proto::AdminRequest request) {
  const bool is_rollback = request.has_roll_back_volume();
  proto::VolumeReservation& reservation =
      is_rollback ? *request.mutable_roll_back_volume()->mutable_reservation()
                  : *request.mutable_delete_volume()->mutable_reservation();
  proto::AdminRequest query;
  query.mutable_show_volume()->set_name(name);
  std::optional<MonotonicTime> deadline;
  std::optional<uint64_t> generation;
  while (true) {
    const auto shown = call(query);
    RETURN_IF_ERROR(shown);
    // A repetition must not reach a later volume of that name.
    if (reservation.volume() == 0) reservation.set_volume(shown->volume().id());
    const Result<AttachmentStatus> status =
        reserve_volume(shown->volume(), is_rollback, is_forced, generation);
    RETURN_IF_ERROR(status);
    reservation.set_number(status->reservation);
    if (!is_rollback) request.mutable_delete_volume()->set_client_keys(status->client_keys);
    if (!deadline) deadline = loop_->get_time() + limit_timeout(kReservationRetryTimeout);
    Result<proto::AdminReply> reply = call(request, is_rollback ? kRollbackTimeout : kReplyTimeout);
    if (reply || reply.error().code != ErrorCode::kFenced) return reply;
    if (loop_->get_time() >= *deadline) {
      return tl::unexpected(Error{ErrorCode::kFailedPrecondition, reply.error().message});
    }
    pause(kDetachPollInterval);
  }
}

Result<AttachmentStatus> AdminClient::reserve_volume(const proto::VolumeDescription& volume,
                                                     bool is_rollback, bool is_forced,
                                                     std::optional<uint64_t>& generation) {
  using Kind = AttachmentCommand::Kind;
  const std::string& name = volume.name();
  // The controller could not end a reservation of such a volume.
  if (volume.reason() == kUnconfirmedReason) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is unconfirmed after a restore{}", name,
                      is_rollback ? "" : ", so only a forced deletion (--force) is possible");
  }
  if (!volume.rollback_snapshot().empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is being rolled back", name);
  }
  if (volume.epoch() == 0) {  // It has never started.
    generation = 0;
    return AttachmentStatus();
  }
  const auto check_status = [&](const AttachmentStatus& status) -> Result<> {
    if (status.volume != VolumeId{volume.id()}) {
      return make_error(ErrorCode::kNotFound, "volume '{}' has been deleted", name);
    }
    if (generation.value_or(status.generation) == status.generation) return {};
    return make_error(
        ErrorCode::kFailedPrecondition,
        "volume '{}' was used after the check for clients, so the request has changed nothing",
        name);
  };
  const MonotonicTime deadline = loop_->get_time() + limit_timeout(2 * kDetachTimeout) / 2;
  const MonotonicTime epoch_deadline =
      loop_->get_time() + limit_timeout(kDetachTimeout + kEpochChangeTimeout);
  const Duration timeout = is_forced ? kEpochChangeTimeout : kDefaultLeaderTimeout;
  const Kind unforced_kind = is_rollback ? Kind::kReserveForRollback : Kind::kReserve;
  while (loop_->get_time() < epoch_deadline) {
    auto status = send_attachment_command(name, {}, timeout);
    if (!status) return tl::unexpected(make_unchecked_error(status.error(), is_rollback));
    RETURN_IF_ERROR(check_status(*status));
    const bool is_attached = is_forced ? status->has_active_client
                                       : !describe_holder(*status).empty() ||
                                             (is_rollback && status->has_possible_reader);
    if (is_attached && loop_->get_time() >= deadline) {
      return tl::unexpected(make_attached_error(name, *status, is_rollback));
    }
    if (!is_attached && (is_forced || !status->may_omit_clients)) {
      status = send_attachment_command(name, {is_forced ? Kind::kReserveByForce : unforced_kind},
                                       timeout);
      if (status) {
        RETURN_IF_ERROR(check_status(*status));
        generation = status->generation;
        return status;
      }
      if (status.error().code != ErrorCode::kAttachedElsewhere) {
        return tl::unexpected(make_unchecked_error(status.error(), is_rollback));
      }
    }
    pause(kDetachPollInterval);
  }
  return tl::unexpected(make_unchecked_error(
      {ErrorCode::kTimeout, fmt::format("the epoch of volume '{}' has changed too recently", name)},
      is_rollback));
}

void AdminClient::pause(Duration duration) {
  wake_timer_->start(duration);
  loop_->run();
}

// Leaves every step the time for an attempt.
Duration AdminClient::limit_timeout(Duration timeout) const {
  if (!deadline_) return timeout;
  return std::min(timeout, std::max<Duration>(*deadline_ - loop_->get_time(), kPollInterval));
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
