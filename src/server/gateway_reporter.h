#pragma once

#include <map>

#include "replication/replica_table.h"

namespace buddy {

// Sends a GatewayReport for each volume of which this disk is the primary, once per epoch and
// control session, and away from the moment of a failover unless a lookup waits for it. Primary
// reports the later changes.
class GatewayReporter {
 public:
  GatewayReporter(ReplicaHost& host, const ReplicaTable& replicas)
      : host_(host), replicas_(replicas) {}

  // Call every kHeartbeatInterval.
  void send_reports_if_due();
  // Does nothing without a copy. A buddy learns of a commit late, so it reports its newest table.
  void send_report(VolumeId volume);
  void answer_query(const proto::GatewayQuery& query);

 private:
  ReplicaHost& host_;
  const ReplicaTable& replicas_;
  uint64_t session_ = 0;
  MonotonicTime next_scan_time_{};
  VolumeId next_volume_{};  // Of the current scan.
  std::map<VolumeId, Epoch> reported_epochs_;
};

}  // namespace buddy
