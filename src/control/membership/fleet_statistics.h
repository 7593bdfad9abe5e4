#pragma once

#include <array>
#include <functional>
#include <map>

#include "common/identifiers.h"
#include "common/latency_histogram.h"
#include "common/units.h"
#include "control/control_log.pb.h"
#include "control/state/cluster_state.h"
#include "rpc/admin.pb.h"

namespace buddy {

// Sums the servers' Statistics messages over a sliding window, for one term.
class FleetStatistics {
 public:
  explicit FleetStatistics(MonotonicTime now) : start_time_(now) {}

  void add_report(const Disk& sender, const proto::Statistics& statistics, MonotonicTime now);
  // Returns the increments of the cumulative counters since the last call.
  proto::CounterEntry take_counters() { return std::exchange(counters_, {}); }
  void describe_traffic(const proto::ClusterSettings& settings, MonotonicTime now,
                        proto::ClusterStatus& status) const;
  // Null if the disk has not reported in this term.
  const std::string* find_version(DiskId disk) const;
  // MonotonicTime::min() if the disk has not reported in this term.
  MonotonicTime get_report_time(DiskId disk) const;
  // Visits each working link of each recent report, with the peer and the time of the report.
  void visit_links(MonotonicTime now,
                   const std::function<void(DiskId, MonotonicTime)>& visit) const;

 private:
  static constexpr size_t kReportCount = 10;

  struct Increments {
    double seconds = 0;
    uint64_t read_count = 0;
    uint64_t write_count = 0;
    uint64_t recopy_bytes = 0;
    double event_loop_utilization = 0;
    double disk_utilization = 0;
    double sent_bytes_per_second = 0;
    double received_bytes_per_second = 0;
  };

  struct DiskReports {
    MonotonicTime time;
    uint32_t disk_index = 0;
    uint32_t host_index = 0;
    uint32_t rack_index = 0;
    uint32_t zone_index = 0;
    std::string version;
    std::vector<uint64_t> linked_peers;
    std::array<Increments, kReportCount> increments;  // The latest first.
  };

  struct Interval {
    int64_t second = -1;
    LatencyHistogram write_latencies;
  };

  // The disks with the same `index` share one resource, which carries a `load` of up to `capacity`.
  struct ResourceKind {
    std::string name;
    uint32_t DiskReports::*index;
    double Increments::*load;
    double capacity = 1;
    std::string_view remedy = "add servers";
  };

  // Warns if the other zones could not carry the load of the largest one too.
  void check_headroom(const ResourceKind& kind, MonotonicTime now,
                      proto::ClusterStatus& status) const;

  MonotonicTime start_time_;
  // One for each whole second of the window, and one for the current second.
  std::array<Interval, 11> intervals_;
  std::map<DiskId, DiskReports> disks_;
  proto::CounterEntry counters_;
};

}  // namespace buddy
