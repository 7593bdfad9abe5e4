#pragma once

// Finds the volumes that may be attached at a gateway, and misses none. VolumeGateways can lag, so
// a survey asks every disk after the request has arrived. A volume is left out only if the primary
// of its current epoch has answered that it is not attached there.
//
// A survey's cost grows with the cell, so one serves all waiting requests, and none begins during a
// mass failover.

#include <map>
#include <memory>
#include <set>
#include <vector>

#include <boost/unordered/unordered_flat_set.hpp>

#include "control/membership/server_sessions.h"
#include "control/membership/volume_gateways.h"
#include "rpc/admin.pb.h"

namespace buddy {

class GatewaySurvey {
 public:
  GatewaySurvey(LeaderContext& context, ServerSessions& sessions, const VolumeGateways& gateways);

  // Unless it fails, it sends the reply later.
  Result<> add_request(ConnectionId connection, const proto::AdminRequest& request);
  void handle_answer(const Disk& sender, const proto::GatewayAnswer& answer);

 private:
  enum class Phase { kIdle, kCollecting, kConfirming, kPausing };

  struct Call {
    ConnectionId connection{};
    uint64_t request_id = 0;
    std::string gateway;
  };

  void handle_timer();
  void send_queries();
  void end_collection();
  void send_replies();
  proto::GatewayVolumes list_volumes(const std::string& gateway,
                                     const std::vector<const Volume*>& unanswered);

  LeaderContext& context_;
  ServerSessions& sessions_;
  const VolumeGateways& gateways_;
  Phase phase_ = Phase::kIdle;
  std::vector<Call> waiting_calls_;
  // The rest describes the current survey.
  uint64_t number_ = 0;
  std::vector<Call> calls_;
  std::set<DiskId> awaited_disks_;
  bool has_all_candidates_ = false;  // See GatewayVolumes.
  boost::unordered_flat_set<VolumeId> answered_volumes_;
  std::map<std::string, std::set<VolumeId>> attached_volumes_;  // By gateway.
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
