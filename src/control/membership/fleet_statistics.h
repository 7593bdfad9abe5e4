#pragma once

#include <array>

#include <absl/container/btree_map.h>

#include "common/latency_histogram.h"
#include "control/control_log.pb.h"
#include "control/state/cluster_state.h"

namespace buddy {

// Sums the servers' Statistics messages over a sliding window, for one term.
class FleetStatistics {
 public:
  explicit FleetStatistics(MonotonicTime now) : start_time_(now) {}

  void add_report(DiskId sender, const proto::Statistics& statistics, MonotonicTime now);
  // Returns the increments of the cumulative counters since the last call.
  proto::CounterEntry take_counters() { return std::exchange(counters_, {}); }
  void describe_traffic(const ClusterState& state, MonotonicTime now,
                        proto::ClusterStatus& status) const;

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
  absl::btree_map<DiskId, uint64_t> damaged_block_counts_;
};

}  // namespace buddy
