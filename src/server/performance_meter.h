#pragma once

#include <map>

#include "common/metrics.h"
#include "rpc/control.pb.h"
#include "server/link.h"
#include "server/sample_window.h"
#include "storage/device_times.h"

namespace buddy {

// Measures a server's disk and links, for the leader's comparison with its peers and for
// Prometheus.
class PerformanceMeter {
 public:
  // Totals since any fixed time.
  struct Totals {
    MonotonicTime time;
    DeviceTimes device;
    Duration busy_time{};
    uint64_t request_cost = 0;  // See rpc/load_unit.h.
  };

  explicit PerformanceMeter(const Totals& totals) : totals_(totals) {}

  // Call once a second. `links` has each link with a session.
  void add_samples(const Totals& totals, const std::vector<LinkSample>& links);
  // Empty until the samples cover kPerformanceWindow.
  std::optional<proto::Performance> describe_performance() const;
  void collect_metrics(MetricList& metrics) const;

 private:
  struct DeviceWindow {
    void add_sample(const OperationTimes& previous, const OperationTimes& current);
    void describe(double seconds, proto::DevicePerformance& performance) const;

    SampleWindow<Duration> service_times;
    SampleWindow<uint64_t> counts;
    SampleWindow<uint64_t> test_counts;
    SampleWindow<uint64_t> byte_counts;
  };

  struct LinkWindow {
    LinkSample last_sample;
    SampleWindow<Duration> round_trips;
    SampleWindow<uint32_t> segment_counts;
    // A sample is negative if retransmissions of an earlier second were spurious.
    SampleWindow<int64_t> loss_counts;
  };

  void add_link_sample(const LinkSample& sample, LinkWindow& window);

  Totals totals_;
  SampleWindow<Duration> intervals_;
  SampleWindow<Duration> busy_times_;
  SampleWindow<uint64_t> request_costs_;
  DeviceWindow reads_;
  DeviceWindow writes_;
  std::map<DiskId, LinkWindow> links_;
  uint64_t segment_count_ = 0;
  uint64_t retransmission_count_ = 0;
  uint64_t spurious_count_ = 0;
};

}  // namespace buddy
