#pragma once

#include <array>

#include "common/latency_histogram.h"
#include "common/units.h"
#include "control/control_log.pb.h"
#include "rpc/admin.pb.h"

namespace buddy {

// Sums the servers' Statistics messages over a sliding window, for one term.
class FleetStatistics {
 public:
  explicit FleetStatistics(MonotonicTime now) : start_time_(now) {}

  void add_report(const proto::Statistics& statistics, MonotonicTime now);
  // Returns the increments of the cumulative counters since the last call.
  proto::CounterEntry take_counters() { return std::exchange(counters_, {}); }
  void describe_traffic(MonotonicTime now, proto::ClusterStatus& status) const;

 private:
  struct Interval {
    int64_t second = -1;
    uint64_t read_count = 0;
    uint64_t write_count = 0;
    uint64_t recopy_bytes = 0;
    LatencyHistogram write_latencies;
  };

  MonotonicTime start_time_;
  // One for each whole second of the window, and one for the current second.
  std::array<Interval, 11> intervals_;
  proto::CounterEntry counters_;
};

}  // namespace buddy
