#pragma once

#include <list>
#include <map>
#include <set>

#include "control/membership/process_registry.h"
#include "control/membership/volume_gateways.h"
#include "control/routing/subscription_table.h"
#include "rpc/admin.pb.h"

namespace buddy {

// Passes requests to gateways, which have no port for commands, and returns their merged answers.
// Nothing is durable: the requests can be repeated, and each gateway stores its own sockets.
class GatewayRelay {
 public:
  // Callers give up without notice, so a further request fails the connection's oldest one.
  static constexpr size_t kMaxCallsPerConnection = 1024;

  GatewayRelay(const ClusterState& state, ConnectionTable& connections,
               const ProcessRegistry& processes, const SubscriptionTable& subscriptions)
      : state_(state),
        connections_(connections),
        processes_(processes),
        subscriptions_(subscriptions) {}

  static bool is_relayed(const proto::AdminRequest& request) {
    return request.has_open_socket() || request.has_check_sockets() || request.has_list_guests();
  }

  // A connection may have several unanswered requests, because an API shares one among its callers.
  void handle_request(ConnectionId connection, const proto::AdminRequest& request,
                      const VolumeGateways& attachments);
  void handle_reply(ConnectionId gateway, const proto::AdminReply& reply);
  void handle_closed_connection(ConnectionId connection);

 private:
  struct Call {
    uint64_t request_id = 0;
    std::set<ConnectionId> awaited_gateways;
    proto::AdminReply reply{};  // It has an error if any gateway's has.
  };

  Result<std::set<ConnectionId>> select_gateways(const proto::AdminRequest& request,
                                                 const VolumeGateways& attachments) const;
  // Also answers the callers for which `gateway` was the last to answer.
  void merge_reply(ConnectionId gateway, std::optional<uint64_t> request_id,
                   const proto::AdminReply& reply);

  const ClusterState& state_;
  ConnectionTable& connections_;
  const ProcessRegistry& processes_;
  const SubscriptionTable& subscriptions_;
  std::map<ConnectionId, std::list<Call>> calls_;  // By caller, oldest first. No list is empty.
};

}  // namespace buddy
