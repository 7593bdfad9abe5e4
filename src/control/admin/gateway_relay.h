#pragma once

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
  // Unanswered ones at one gateway, over all of the key's connections, also closed ones.
  static constexpr size_t kMaxCallsPerKey = 1024;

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
    ConnectionId caller{};
    uint64_t request_id = 0;  // The caller's.
    std::string key_name;
    size_t awaited_count = 0;
    proto::AdminReply reply{};  // It has an error if any gateway's has.
  };

  struct AwaitedGateway {
    std::set<uint64_t> call_numbers;
    std::map<std::string, size_t> call_counts;  // By key name.
  };

  Result<std::set<ConnectionId>> select_gateways(const proto::AdminRequest& request,
                                                 const VolumeGateways& attachments) const;
  Result<> check_call_counts(const std::string& key_name, const std::set<ConnectionId>& gateways);
  // Also answers the caller, if this is the last awaited reply.
  void merge_reply(uint64_t call_number, const proto::AdminReply& reply);

  const ClusterState& state_;
  ConnectionTable& connections_;
  const ProcessRegistry& processes_;
  const SubscriptionTable& subscriptions_;
  // A gateway gets the call's number as the request's identifier, because callers choose theirs.
  uint64_t last_call_number_ = 0;
  std::map<uint64_t, Call> calls_;
  std::map<ConnectionId, AwaitedGateway> gateways_;
};

}  // namespace buddy
