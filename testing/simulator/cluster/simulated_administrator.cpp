#include "simulator/cluster/simulated_administrator.h"

#include <algorithm>

#include "client/reservation_codec.h"
#include "common/check.h"
#include "rpc/admin_ticket.h"
#include "rpc/rights.h"

namespace buddy {

SimulatedAdministrator::SimulatedAdministrator(Runtime& runtime,
                                               std::vector<std::string> controller_addresses,
                                               const Credential& credential,
                                               std::vector<std::string> root_addresses)
    : runtime_(runtime),
      connection_(
          connect_controllers(runtime, std::move(controller_addresses), credential,
                              {.on_session_started = [this] { repeat_requests(); },
                               .on_frame = [this](Frame& frame) { handle_frame(frame); }})) {
  if (!root_addresses.empty())
    root_ =
        std::make_unique<SimulatedAdministrator>(runtime, std::move(root_addresses), credential);
}

void SimulatedAdministrator::submit_request(proto::AdminRequest request, Callback callback) {
  if (root_ && request.has_update_settings())
    return root_->submit_request(std::move(request), std::move(callback));
  if (request.request_id() == 0) request.set_request_id(runtime_.generate_random() | 1);
  connection_->send_to_leader(FrameType::kAdminRequest, request);
  const uint64_t request_id = request.request_id();
  pending_requests_[request_id] = {std::move(request), std::move(callback)};
}

bool SimulatedAdministrator::has_pending_removal() const {
  return std::ranges::any_of(pending_requests_, [](const auto& entry) {
    return entry.second.request.set_server_mode().mode() == proto::MODE_REMOVED;
  });
}

bool SimulatedAdministrator::claim_creation(const std::string& volume_name) {
  return std::ranges::any_of(pending_requests_, [&](auto& entry) {
    const auto& volumes = entry.second.request.create_volumes().volumes();
    return std::ranges::count(volumes, volume_name, &proto::VolumeSpecification::name) != 0 &&
           entry.second.claimed_names.insert(volume_name).second;
  });
}

bool SimulatedAdministrator::claim_deletion(const std::string& volume_name) {
  return std::ranges::any_of(pending_requests_, [&](auto& entry) {
    return entry.second.request.delete_volume().name() == volume_name &&
           entry.second.claimed_names.insert(volume_name).second;
  });
}

void SimulatedAdministrator::repeat_requests() {
  for (const auto& [request_id, pending] : pending_requests_) {
    connection_->send_to_leader(FrameType::kAdminRequest, pending.request);
  }
}

void SimulatedAdministrator::handle_frame(const Frame& frame) {
  proto::AdminReply reply;
  CHECK(frame.type == FrameType::kAdminReply && frame.decode_message(reply));
  const auto pending = pending_requests_.find(reply.request_id());
  if (pending == pending_requests_.end()) return;
  if (reply.has_ticket()) {
    proto::AdminRequest& request = pending->second.request;
    if (adopt_ticket(request, reply))
      connection_->send_to_leader(FrameType::kAdminRequest, request);
    return;
  }
  // The leader has delayed this refusal, so the repetition needs no timer.
  if (reply.error_message().starts_with("the control log is unverified") &&
      get_required_right(pending->second.request) != Right::kInspect) {
    return connection_->send_to_leader(FrameType::kAdminRequest, pending->second.request);
  }
  const auto node = pending_requests_.extract(pending);
  if (!node.mapped().callback) return;
  if (reply.error_code() == 0) {
    node.mapped().callback(std::move(reply));
  } else {
    node.mapped().callback(
        make_error(static_cast<ErrorCode>(reply.error_code()), "{}", reply.error_message()));
  }
}

void reserve_volume(Client& client, proto::AdminRequest request,
                    Client::Callback<proto::AdminRequest> callback) {
  const bool is_rollback = request.has_roll_back_volume();
  const std::string name =
      is_rollback ? request.roll_back_volume().volume() : request.delete_volume().name();
  const auto add_reservation = [is_rollback,
                                request = std::move(request)](const VolumeReservation& status) {
    proto::AdminRequest reserved = request;
    proto::VolumeReservation& reservation =
        is_rollback ? *reserved.mutable_roll_back_volume()->mutable_reservation()
                    : *reserved.mutable_delete_volume()->mutable_reservation();
    reservation = encode_reservation(status);
    return reserved;
  };
  client.reserve_volume(
      name, /*expected_id=*/{}, /*is_forced=*/is_rollback,
      [add_reservation, callback = std::move(callback)](const Result<VolumeReservation>& status) {
        callback(status.map(add_reservation));
      });
}

proto::AttachmentChange make_permit(std::chrono::seconds timeout) {
  proto::AttachmentChange change;
  change.mutable_allow_handover()->set_timeout_seconds(timeout.count());
  return change;
}

proto::AttachmentChange make_inspection() {
  proto::AttachmentChange change;
  change.mutable_inspect();
  return change;
}

proto::AttachmentChange make_attach(const std::string& name, const std::string& replaced_name) {
  proto::AttachmentChange change;
  change.mutable_attach()->set_name(name);
  change.mutable_attach()->set_replaced_name(replaced_name);
  return change;
}

proto::AttachmentChange make_detach(const std::string& name) {
  proto::AttachmentChange change;
  change.mutable_detach()->set_name(name);
  return change;
}

proto::AdminRequest make_create_request(const std::string& name, uint64_t size_bytes) {
  proto::AdminRequest request;
  proto::VolumeSpecification& volume = *request.mutable_create_volumes()->add_volumes();
  volume.set_name(name);
  volume.set_size_bytes(size_bytes);
  return request;
}

proto::AdminRequest make_resize_request(const std::string& name, uint64_t size_bytes) {
  proto::AdminRequest request;
  request.mutable_resize_volume()->set_name(name);
  request.mutable_resize_volume()->set_size_bytes(size_bytes);
  return request;
}

proto::AdminRequest make_move_request(const std::string& name, const std::string& from_server,
                                      const std::string& to_server) {
  proto::AdminRequest request;
  request.mutable_move_volume()->set_name(name);
  request.mutable_move_volume()->set_from_server(from_server);
  request.mutable_move_volume()->set_to_server(to_server);
  return request;
}

proto::AdminRequest make_delete_request(const std::string& name) {
  proto::AdminRequest request;
  request.mutable_delete_volume()->set_name(name);
  return request;
}

proto::AdminRequest make_mode_request(const std::string& server_name, proto::ServerMode mode) {
  proto::AdminRequest request;
  request.mutable_set_server_mode()->set_name(server_name);
  request.mutable_set_server_mode()->set_mode(mode);
  return request;
}

proto::AdminRequest make_finalize_request(bool is_forced) {
  proto::AdminRequest request;
  request.mutable_finalize_upgrade()->set_is_forced(is_forced);
  return request;
}

proto::AdminRequest make_budget_request(uint64_t server_bytes_per_second) {
  proto::AdminRequest request;
  request.mutable_update_settings()->set_server_bytes_per_second(server_bytes_per_second);
  return request;
}

}  // namespace buddy
