#pragma once

#include <absl/container/btree_map.h>

#include "common/latency_histogram.h"
#include "common/metrics.h"
#include "replication/replica_host.h"
#include "server/load_averages.h"

namespace buddy {

// Counts a server's foreground and fill traffic, for the control leader and for Prometheus.
class TrafficStatistics {
 public:
  explicit TrafficStatistics(MonotonicTime start_time) : loads_(start_time) {}

  void record_reply(const PendingRequest& request, ReplyStatus status, MonotonicTime now);
  void record_fill(uint64_t data_bytes, bool is_full_copy);
  void record_received_fill(uint64_t size_bytes) { total_cost_ += size_bytes; }
  void record_append(const Frame& frame, MonotonicTime now);
  // Of all requests, appends and fills so far. See rpc/load_unit.h.
  uint64_t get_total_cost() const { return total_cost_; }
  // The data of all writes and appends so far.
  uint64_t get_written_bytes() const { return total_.written_bytes + total_.appended_bytes; }
  bool is_idle(MonotonicTime now) const { return now >= idle_time_; }

  // Returns the latencies of the small writes since the previous call.
  const LatencyHistogram& finish_interval(MonotonicTime now);
  const LoadAverages& get_loads() const { return loads_; }
  // Moves the increments since the previous call into `report`.
  void write_report(proto::Statistics& report, uint64_t repaired_block_count, MonotonicTime now);
  void collect_metrics(MetricList& metrics) const;

 private:
  static constexpr Duration kIdleTimeout = 1s;

  struct Counters {
    uint64_t read_count = 0;
    uint64_t write_count = 0;
    uint64_t read_bytes = 0;
    uint64_t written_bytes = 0;
    uint64_t appended_bytes = 0;
    uint64_t refusal_count = 0;
    uint64_t replay_bytes = 0;
    uint64_t full_copy_bytes = 0;
    uint64_t repaired_block_count = 0;
  };

  void record_volume_request(const ClientRequest& header, Duration latency);
  void write_volume_reports(proto::Statistics& report, MonotonicTime now);

  // Only the volumes with requests in the current window.
  absl::btree_map<VolumeId, proto::VolumeTrafficReport> volumes_;
  // Both are unset before the first report.
  std::optional<MonotonicTime> report_time_;
  std::optional<MonotonicTime> window_start_time_;
  LoadAverages loads_;
  Counters total_;
  Counters reported_;
  uint64_t total_cost_ = 0;
  LatencyHistogram current_latency_;
  LatencyHistogram finished_latency_;
  MonotonicTime idle_time_ = MonotonicTime::min();
};

}  // namespace buddy
