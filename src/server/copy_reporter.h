#pragma once

#include <map>

#include "replication/replica_host.h"

namespace buddy {

// Tells the control leader which copies exist and how large they are, away from the moment of a
// failover.
class CopyReporter {
 public:
  explicit CopyReporter(ReplicaHost& host) : host_(host) {}

  // Call every kHeartbeatInterval.
  void send_reports_if_due();
  void answer_query(VolumeId volume);

 private:
  ReplicaHost& host_;
  uint64_t session_ = 0;
  MonotonicTime next_report_time_{};
  MonotonicTime next_full_report_time_{};
  std::map<VolumeId, uint64_t> reported_bytes_;
};

}  // namespace buddy
