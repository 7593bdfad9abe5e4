#pragma once

// Scripted counterparts of the controller, for its tests.

#include <map>
#include <optional>
#include <vector>

#include "rpc/admin.pb.h"
#include "rpc/admin_ticket.h"
#include "rpc/control.pb.h"
#include "rpc/controller_connection.h"
#include "rpc/timing.h"
#include "simulator/simulated_world.h"

namespace buddy::control_testing {

// Speaks the control protocol without a store. It starts new volumes by itself, and otherwise only
// records what it receives.
class FakeServer {
 public:
  FakeServer(SimulatedHost& host, std::vector<std::string> controllers, const std::string& zone)
      : host(host),
        controllers_(std::move(controllers)),
        timer_(host.create_timer([this] { send_heartbeat(); })) {
    description.set_name(host.get_name());
    description.set_zone(zone);
    description.set_rack(host.get_name());
    description.set_address(host.get_name() + ":1");
    description.set_fill_address(host.get_name() + ":2");
    description.set_capacity_bytes(100 * kTiB);
    format_disk();
  }

  DiskId get_disk() const { return DiskId{heartbeat.disk()}; }

  void format_disk() {
    heartbeat.set_disk(host.generate_random() | 1);
    registration.Clear();
  }

  void start() {
    heartbeat.set_incarnation(host.generate_random() | 1);
    registration.set_is_first(true);
    reply.reset();
    connection_ = connect_controllers(
        host, controllers_, {},
        {.on_session_started = [this] { send_registration(); },
         .on_frame = [this](Frame& frame) { handle_frame(frame); },
         .on_standby_frame = [this](Frame& frame) { handle_standby_frame(frame); }});
    timer_->start(kHeartbeatInterval);
  }

  void stop() {
    connection_.reset();
    timer_->stop();
  }

  void send(const proto::ServerMessage& message) {
    connection_->send_to_leader(FrameType::kServerMessage, message);
  }

  SimulatedHost& host;
  proto::ServerDescription description;
  proto::Register registration;
  proto::Heartbeat heartbeat;
  // Commits every grant at once with this start_sequence, not only those of new volumes.
  std::optional<Sequence> automatic_start_sequence;
  std::function<void()> on_accepted;

  std::optional<proto::RegisterReply> reply;
  proto::ServerSettings settings;
  std::map<uint64_t, proto::VolumeView> views;
  // Everything else that has arrived, merged.
  proto::ControllerMessage received;
  proto::ControllerMessage received_from_standbys;

 private:
  static constexpr uint64_t kStartAttempt = 1;

  void send_registration() {
    proto::ServerMessage message;
    *message.mutable_registration() = registration;
    *message.mutable_registration()->mutable_description() = description;
    *message.mutable_heartbeat() = heartbeat;
    send(message);
  }

  void send_heartbeat() {
    proto::ServerMessage message;
    *message.mutable_heartbeat() = heartbeat;
    send(message);
    connection_->send_to_standbys(FrameType::kServerMessage, message);
    timer_->start(kHeartbeatInterval);
  }

  void handle_standby_frame(const Frame& frame) {
    proto::ControllerMessage message;
    if (frame.decode_message(message)) received_from_standbys.MergeFrom(message);
  }

  void handle_frame(const Frame& frame) {
    proto::ControllerMessage message;
    if (!frame.decode_message(message)) return;
    if (message.has_register_reply()) reply = message.register_reply();
    if (!reply || reply->outcome() != proto::REGISTRATION_ACCEPTED) return;
    registration.set_is_first(false);
    registration.set_cluster_id(reply->cluster_id());
    *registration.mutable_seen_position() = message.position();
    if (message.has_settings()) settings = message.settings();
    if (message.has_register_reply() && on_accepted) on_accepted();

    proto::ServerMessage answer;
    for (const proto::VolumeView& view : message.views()) {
      views[view.volume()] = view;
      if (view.epoch() != 0 || view.primary() != heartbeat.disk()) continue;
      proto::PartnerRequest& request = *answer.add_partner_requests();
      request.set_volume(view.volume());
      request.set_attempt(kStartAttempt);
      request.set_has_epoch_ended(true);
    }
    for (const proto::Grant& grant : message.grants()) {
      if (grant.attempt() != kStartAttempt && !automatic_start_sequence) continue;
      proto::CommitRequest& commit = *answer.add_commit_requests();
      commit.set_volume(grant.volume());
      commit.set_epoch(grant.epoch());
      commit.set_start_sequence(automatic_start_sequence.value_or(0));
    }
    if (answer.ByteSizeLong() != 0) send(answer);
    message.clear_views();
    received.MergeFrom(message);
  }

  std::vector<std::string> controllers_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<ControllerConnection> connection_;
};

// An administrator or a gateway. It repeats its last requests in each new session.
class FakeClient {
 public:
  FakeClient(SimulatedHost& host, std::vector<std::string> controllers,
             const Credential& credential)
      : connection_(
            connect_controllers(host, std::move(controllers), credential,
                                {.on_session_started = [this] { repeat_requests(); },
                                 .on_frame = [this](Frame& frame) { handle_frame(frame); }})) {}

  void send(const proto::AdminRequest& request) {
    reply.reset();
    admin_request_ = request;
    connection_->send_to_leader(FrameType::kAdminRequest, request);
  }

  void send(const proto::RouteRequest& request) {
    route_request_ = request;
    connection_->send_to_leader(FrameType::kRouteRequest, request);
  }

  // A ticket counts as the reply, so that a test can delay the change.
  bool is_ticket_returned = false;
  std::optional<proto::AdminReply> reply;
  proto::RouteUpdate updates;  // Merged.

 private:
  void repeat_requests() {
    if (admin_request_ && !reply) send(proto::AdminRequest(*admin_request_));
    if (route_request_) send(proto::RouteRequest(*route_request_));
  }

  void handle_frame(const Frame& frame) {
    proto::RouteUpdate update;
    proto::AdminReply received;
    if (frame.type == FrameType::kAdminReply && frame.decode_message(received)) {
      if (!received.has_ticket() || is_ticket_returned) {
        reply = received;
      } else if (adopt_ticket(*admin_request_, received)) {
        connection_->send_to_leader(FrameType::kAdminRequest, *admin_request_);
      }
    }
    if (frame.type == FrameType::kRouteUpdate && frame.decode_message(update)) {
      updates.MergeFrom(update);
    }
  }

  std::optional<proto::AdminRequest> admin_request_;
  std::optional<proto::RouteRequest> route_request_;
  std::unique_ptr<ControllerConnection> connection_;
};

}  // namespace buddy::control_testing
