#pragma once

// Proves, from the servers' heartbeats, that a controller's state lacks no record that has taken
// effect. An etcd member whose disk may be old can then start although another member is absent.
//
// Only a member commits a volume's next configuration, and it stores the record's position before
// it serves. So a volume whose members both report no later position is current. A volume without a
// reachable member cannot change until one returns, and that one then exposes a missing record.

#include <map>

#include "control/membership/heartbeat_monitor.h"

namespace buddy {

class LogWitness {
 public:
  LogWitness(const ClusterState& state, const HeartbeatMonitor& monitor)
      : state_(state), monitor_(monitor) {}

  void handle_heartbeat(const proto::Heartbeat& heartbeat);
  // Fails with the reason if there is no proof.
  Result<proto::LogProof> prove_state() const;

 private:
  Result<> check_disk(const Disk& disk) const;

  const ClusterState& state_;
  const HeartbeatMonitor& monitor_;
  // Of the disks that have no session, and so learn of no further record.
  std::map<DiskId, proto::LogPosition> positions_;
};

}  // namespace buddy
