#pragma once

#include <functional>
#include <map>

#include "replication/replica_host.h"
#include "replication/volume_view.h"

namespace buddy {

// Tells the control leader which copies exist and how large they are, away from the moment of a
// failover.
class CopyReporter {
 public:
  // Returns null for a volume without a replica.
  using ViewFinder = std::function<const VolumeView*(VolumeId)>;

  CopyReporter(ReplicaHost& host, ViewFinder find_view)
      : host_(host), find_view_(std::move(find_view)) {}

  // Call every kHeartbeatInterval.
  void maintain();

 private:
  ReplicaHost& host_;
  ViewFinder find_view_;
  uint64_t session_ = 0;
  MonotonicTime next_report_time_{};
  MonotonicTime next_full_report_time_{};
  std::map<VolumeId, uint64_t> reported_bytes_;
};

}  // namespace buddy
