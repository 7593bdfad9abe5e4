#include "control/admin/gateway_relay.h"

#include "control/admin/query_service.h"

namespace buddy {

void GatewayRelay::handle_request(ConnectionId connection, const proto::AdminRequest& request,
                                  const VolumeGateways& attachments) {
  const Result<std::set<ConnectionId>> gateways = select_gateways(request, attachments);
  if (!gateways || gateways->empty()) {
    return send_admin_result(connections_, connection, request.request_id(),
                             gateways.map([](const auto&) {}));
  }
  std::list<Call>& calls = calls_[connection];
  if (calls.size() == kMaxCallsPerConnection) {
    send_admin_result(connections_, connection, calls.front().request_id,
                      make_error(ErrorCode::kUnavailable,
                                 "the gateway has not answered before {} later requests of this "
                                 "connection",
                                 kMaxCallsPerConnection));
    calls.pop_front();
  }
  calls.push_back({request.request_id(), *gateways});
  for (const ConnectionId gateway : *gateways) {
    connections_.send_message(gateway, FrameType::kAdminRequest, request);
  }
}

void GatewayRelay::handle_reply(ConnectionId gateway, const proto::AdminReply& reply) {
  merge_reply(gateway, reply.request_id(), reply);
}

void GatewayRelay::handle_closed_connection(ConnectionId connection) {
  calls_.erase(connection);
  if (calls_.empty()) return;
  proto::AdminReply reply;
  reply.set_error_code(to_integer(ErrorCode::kUnavailable));
  reply.set_error_message("the gateway has disconnected");
  merge_reply(connection, std::nullopt, reply);
}

Result<std::set<ConnectionId>> GatewayRelay::select_gateways(
    const proto::AdminRequest& request, const VolumeGateways& attachments) const {
  if (request.has_open_socket()) {
    const std::string& name = request.open_socket().gateway();
    const ConnectionId gateway = processes_.find_gateway_connection(name);
    if (gateway != ConnectionId{}) return std::set{gateway};
    return make_error(ErrorCode::kUnavailable, "gateway {:?} is not connected", name);
  }
  // A gateway follows the route of each volume for which it has a socket or a connection.
  const proto::ShowVolume& subject =
      request.has_list_guests() ? request.list_guests() : request.check_sockets();
  const Result<const Volume*> volume = find_volume(state_, subject.name());
  RETURN_IF_ERROR(volume);
  std::set<ConnectionId> gateways;
  for (const ConnectionId subscriber : subscriptions_.get_connections((*volume)->id)) {
    if (!connections_.is_open(subscriber) || !processes_.is_gateway(subscriber)) continue;
    // The request reveals the volume's name, and the reply becomes part of its description.
    const Principal& peer = connections_.get_peer(subscriber);
    const std::optional<bool> has_right = attachments.may_use_volume(peer, **volume);
    if (!has_right.has_value() && request.has_list_guests()) {
      return make_error(ErrorCode::kUnavailable,
                        "the servers of volume '{}' have not reported its attachments yet",
                        subject.name());
    }
    if (has_right == true ||
        (request.has_check_sockets() && attachments.was_detached(peer, **volume))) {
      gateways.insert(subscriber);
    }
  }
  return gateways;
}

void GatewayRelay::merge_reply(ConnectionId gateway, std::optional<uint64_t> request_id,
                               const proto::AdminReply& reply) {
  for (auto entry = calls_.begin(); entry != calls_.end();) {
    const ConnectionId caller = entry->first;
    entry->second.remove_if([&](Call& call) {
      if (request_id.value_or(call.request_id) != call.request_id ||
          call.awaited_gateways.erase(gateway) == 0) {
        return false;
      }
      call.reply.MergeFrom(reply);
      if (!call.awaited_gateways.empty()) return false;
      call.reply.set_request_id(call.request_id);
      connections_.send_message(caller, FrameType::kAdminReply, call.reply);
      return true;
    });
    entry = entry->second.empty() ? calls_.erase(entry) : std::next(entry);
  }
}

}  // namespace buddy
