#include "control/admin/gateway_relay.h"

#include "control/admin/query_service.h"

namespace buddy {
namespace {

// For KeyThrottle: a gateway's request and reply cost as much as this many volumes.
constexpr size_t kCostPerGateway = 32;

}  // namespace

void GatewayRelay::handle_request(ConnectionId connection, const proto::AdminRequest& request,
                                  const VolumeGateways& attachments) {
  const Result<std::set<ConnectionId>> gateways = select_gateways(request, attachments);
  if (!gateways || gateways->empty()) {
    return send_admin_result(connections_, connection, request.request_id(),
                             gateways.map([](const auto&) {}));
  }
  const Principal peer = connections_.get_peer(connection);
  if (const Result<> result = check_call_counts(peer.name, *gateways); !result)
    return send_admin_result(connections_, connection, request.request_id(), result);
  connections_.get_throttle().add_cost(peer, kCostPerGateway * gateways->size());
  proto::AdminRequest relayed = request;
  relayed.set_request_id(++last_call_number_);
  calls_[last_call_number_] = {connection, request.request_id(), peer.name, gateways->size()};
  for (const ConnectionId gateway : *gateways) {
    gateways_[gateway].call_numbers.insert(last_call_number_);
    ++gateways_[gateway].call_counts[peer.name];
    connections_.send_message(gateway, FrameType::kAdminRequest, relayed);
  }
}

void GatewayRelay::handle_reply(ConnectionId gateway, const proto::AdminReply& reply) {
  const auto entry = gateways_.find(gateway);
  if (entry == gateways_.end() || entry->second.call_numbers.erase(reply.request_id()) == 0) return;
  --entry->second.call_counts.at(calls_.at(reply.request_id()).key_name);
  merge_reply(reply.request_id(), reply);
}

void GatewayRelay::handle_closed_connection(ConnectionId connection) {
  const auto gateway = gateways_.extract(connection);
  if (!gateway) return;
  proto::AdminReply reply;
  reply.set_error_code(to_integer(ErrorCode::kUnavailable));
  reply.set_error_message("the gateway has disconnected");
  for (const uint64_t call_number : gateway.mapped().call_numbers) merge_reply(call_number, reply);
}

Result<> GatewayRelay::check_call_counts(const std::string& key_name,
                                         const std::set<ConnectionId>& gateways) {
  for (const ConnectionId gateway : gateways) {
    if (gateways_[gateway].call_counts[key_name] < kMaxCallsPerKey) continue;
    return make_error(ErrorCode::kUnavailable,
                      "a gateway has not answered {} earlier requests of key '{}'", kMaxCallsPerKey,
                      key_name);
  }
  return {};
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

void GatewayRelay::merge_reply(uint64_t call_number, const proto::AdminReply& reply) {
  Call& call = calls_.at(call_number);
  call.reply.MergeFrom(reply);
  if (--call.awaited_count > 0) return;
  call.reply.set_request_id(call.request_id);
  connections_.send_message(call.caller, FrameType::kAdminReply, call.reply);
  calls_.erase(call_number);
}

}  // namespace buddy
