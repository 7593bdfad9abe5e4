#include "server/performance_meter.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace buddy {

void PerformanceMeter::DeviceWindow::add_sample(const OperationTimes& previous,
                                                const OperationTimes& current) {
  const uint64_t count = current.count - previous.count;
  counts.add_sample(count);
  test_counts.add_sample(current.test_count - previous.test_count);
  byte_counts.add_sample(current.size_bytes - previous.size_bytes);
  if (count == 0) return;
  service_times.add_sample((current.service_time - previous.service_time) /
                           static_cast<int64_t>(count));
}

void PerformanceMeter::DeviceWindow::describe(double seconds,
                                              proto::DevicePerformance& performance) const {
  const auto compute_rate = [seconds](uint64_t count) {
    return static_cast<float>(static_cast<double>(count) / seconds);
  };
  performance.set_service_seconds(static_cast<float>(to_seconds(service_times.get_median())));
  performance.set_operations_per_second(compute_rate(counts.get_sum()));
  performance.set_ordinary_operations_per_second(
      compute_rate(subtract_saturating(counts.get_sum(), test_counts.get_sum())));
  performance.set_ordinary_bytes_per_second(compute_rate(
      subtract_saturating(byte_counts.get_sum(), test_counts.get_sum() * kBlockBytes)));
}

void PerformanceMeter::add_samples(const Totals& totals, const std::vector<LinkSample>& links) {
  const Totals previous = std::exchange(totals_, totals);
  intervals_.add_sample(totals.time - previous.time);
  busy_times_.add_sample(totals.busy_time - previous.busy_time);
  request_costs_.add_sample(totals.request_cost - previous.request_cost);
  reads_.add_sample(previous.device.reads, totals.device.reads);
  writes_.add_sample(previous.device.durable_writes, totals.device.durable_writes);

  std::map<DiskId, LinkWindow> former_links = std::exchange(links_, {});
  for (const LinkSample& sample : links) {
    links_.insert(former_links.extract(sample.peer));
    add_link_sample(sample, links_[sample.peer]);
  }
}

void PerformanceMeter::add_link_sample(const LinkSample& sample, LinkWindow& window) {
  const LinkSample last_sample = std::exchange(window.last_sample, sample);
  const SegmentCounts previous =
      last_sample.connect_time == sample.connect_time ? last_sample.segments : SegmentCounts{};
  const uint32_t sent_count = sample.segments.sent - previous.sent;
  const uint32_t retransmitted_count = sample.segments.retransmitted - previous.retransmitted;
  const uint32_t spurious_count = sample.segments.spurious - previous.spurious;
  window.round_trips.add_sample(sample.round_trip);
  window.segment_counts.add_sample(sent_count);
  window.loss_counts.add_sample(int64_t{retransmitted_count} - spurious_count);
  segment_count_ += sent_count;
  retransmission_count_ += retransmitted_count;
  spurious_count_ += spurious_count;
}

std::optional<proto::Performance> PerformanceMeter::describe_performance() const {
  if (!intervals_.is_full()) return std::nullopt;
  const double seconds = to_seconds(intervals_.get_sum());
  proto::Performance performance;
  reads_.describe(seconds, *performance.mutable_reads());
  writes_.describe(seconds, *performance.mutable_writes());
  performance.set_load(static_cast<float>(static_cast<double>(request_costs_.get_sum()) / seconds));
  performance.set_event_loop_utilization(
      static_cast<float>(to_seconds(busy_times_.get_sum()) / seconds));
  for (const auto& [peer, window] : links_) {
    proto::LinkPerformance& link = *performance.add_links();
    link.set_peer(to_integer(peer));
    link.set_round_trip_microseconds(static_cast<uint32_t>(window.round_trips.get_median() / 1us));
    link.set_segment_count(window.segment_counts.get_sum());
    link.set_lost_segment_count(
        static_cast<uint32_t>(std::max<int64_t>(window.loss_counts.get_sum(), 0)));
  }
  return performance;
}

void PerformanceMeter::collect_metrics(MetricList& metrics) const {
  for (const auto& [name, times, window] :
       {std::tuple("read", &totals_.device.reads, &reads_),
        std::tuple("write", &totals_.device.durable_writes, &writes_)}) {
    const MetricLabels labels = {{"operation", name}};
    add_metric(metrics, "buddy_server_disk_operations_total",
               "Finished reads and durable writes of the device.", times->count, labels);
    add_metric(metrics, "buddy_server_disk_latency_seconds_total",
               "The sum of the latencies of those operations.", to_seconds(times->latency), labels);
    add_metric(
        metrics, "buddy_server_disk_service_seconds",
        "Latency per queued operation in the last 10 s, which a longer queue does not raise.",
        to_seconds(window->service_times.get_median()), labels);
  }
  std::vector<double> round_trips;
  round_trips.reserve(links_.size());
  for (const auto& [peer, window] : links_)
    round_trips.push_back(to_seconds(window.round_trips.get_median()));
  std::ranges::sort(round_trips);
  if (!round_trips.empty()) {
    for (const auto& [name, index] : {std::pair("median", (round_trips.size() - 1) / 2),
                                      std::pair("slowest", round_trips.size() - 1)}) {
      add_metric(metrics, "buddy_server_round_trip_seconds",
                 "Median round trip to another server in the last 10 s.", round_trips[index],
                 {{"link", name}});
    }
  }
  add_metric(metrics, "buddy_server_segments_total",
             "TCP segments with data sent to other servers, without re-copy.", segment_count_);
  add_metric(metrics, "buddy_server_retransmissions_total", "Those that were retransmissions.",
             retransmission_count_);
  add_metric(metrics, "buddy_server_spurious_retransmissions_total",
             "The retransmissions of segments that were only late.", spurious_count_);
}

}  // namespace buddy
