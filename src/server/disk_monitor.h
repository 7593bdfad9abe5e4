#pragma once

#include "common/units.h"
#include "health/health_estimator.h"
#include "health/stall_bound.h"
#include "rpc/control.pb.h"

namespace buddy {

// Classifies a disk by its I/O progress, since a server with a hung disk still sends heartbeats.
class DiskMonitor {
 public:
  struct Sample {
    Duration oldest_io_age{};
    Duration write_refusal_age{};
    bool is_full = false;
  };

  // Call every kHeartbeatInterval. Returns the disk's condition.
  proto::ServerCondition observe(const Sample& sample, MonotonicTime now);
  // A recent operation was slow, which may not affect the condition yet.
  bool is_lagging() const { return estimator_.is_lagging(); }
  // Permanent, because a failed write cannot be retried safely.
  void record_failure() { has_failed_ = true; }

 private:
  // The next observation and its report take the rest.
  static constexpr Duration kMaxHungIoAge = kMaxDetectionTime * 3 / 4;

  bool has_failed_ = false;
  HealthEstimator estimator_{
      {.min_timeout = 1s, .max_timeout = kMaxHungIoAge, .max_latency = kMaxDiskLatency}};
  Duration previous_io_age_{};
  MonotonicTime observation_time_{};
  MonotonicTime progress_time_{};
};

}  // namespace buddy
