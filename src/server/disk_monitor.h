#pragma once

#include "common/units.h"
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
  bool is_lagging() const { return is_lagging_; }
  // Permanent, because a failed write cannot be retried safely.
  void record_failure() { has_failed_ = true; }

 private:
  bool has_failed_ = false;
  // Smoothed share of the observations that found a slow operation.
  double slow_share_ = 0;
  MonotonicTime last_late_time_ = MonotonicTime::min();
  bool is_lagging_ = false;
  bool is_slow_ = false;
};

}  // namespace buddy
