#include "server/traffic_statistics.h"

namespace buddy {
namespace {

// The latency target applies to writes up to this size.
constexpr uint64_t kSmallWriteBytes = 16 * kKiB;

}  // namespace

void TrafficStatistics::record_reply(const PendingRequest& request, ReplyStatus status,
                                     MonotonicTime now) {
  const ClientRequest& header = request.header;
  if (status != ReplyStatus::kOk) {
    ++total_.refusal_count;
  } else if (header.operation == Operation::kRead) {
    ++total_.read_count;
    total_.read_bytes += header.length_bytes;
  } else if (header.operation == Operation::kWrite) {
    ++total_.write_count;
    total_.written_bytes += header.length_bytes;
    interval_.written_bytes += header.length_bytes;
    if (header.length_bytes <= kSmallWriteBytes)
      current_latency_.record(now - request.arrival_time);
  }
}

void TrafficStatistics::record_fill(uint64_t data_bytes, bool is_full_copy) {
  (is_full_copy ? total_.full_copy_bytes : total_.replay_bytes) += data_bytes;
}

void TrafficStatistics::record_fill_reply(uint64_t frame_bytes, Duration delay) {
  interval_.fill_bytes += frame_bytes;
  interval_.delays.record(delay);
}

ForegroundBaseline::Interval TrafficStatistics::finish_interval() {
  finished_latency_ = std::exchange(current_latency_, {});
  interval_.delays.merge(finished_latency_);
  return std::exchange(interval_, {});
}

void TrafficStatistics::write_report(proto::Statistics& report, uint64_t repaired_block_count) {
  total_.repaired_block_count = repaired_block_count;
  report.set_read_count(total_.read_count - reported_.read_count);
  report.set_write_count(total_.write_count - reported_.write_count);
  report.set_replay_bytes(total_.replay_bytes - reported_.replay_bytes);
  report.set_full_copy_bytes(total_.full_copy_bytes - reported_.full_copy_bytes);
  report.set_repaired_block_count(total_.repaired_block_count - reported_.repaired_block_count);
  reported_ = total_;
  for (uint32_t index = 0; index < LatencyHistogram::kBucketCount; ++index) {
    if (finished_latency_.get_bucket(index) == 0) continue;
    report.add_write_latency_buckets(index);
    report.add_write_latency_counts(finished_latency_.get_bucket(index));
  }
}

void TrafficStatistics::collect_metrics(MetricList& metrics) const {
  add_metric(metrics, "buddy_server_reads_total", "Reads served.", total_.read_count);
  add_metric(metrics, "buddy_server_writes_total", "Writes acknowledged.", total_.write_count);
  add_metric(metrics, "buddy_server_read_bytes_total", "Bytes read by clients.", total_.read_bytes);
  add_metric(metrics, "buddy_server_written_bytes_total", "Bytes written by clients.",
             total_.written_bytes);
  add_metric(metrics, "buddy_server_refusals_total", "Client requests refused.",
             total_.refusal_count);
  add_metric(metrics, "buddy_server_replay_bytes_total", "Block data sent by replays.",
             total_.replay_bytes);
  add_metric(metrics, "buddy_server_full_copy_bytes_total", "Block data sent by full copies.",
             total_.full_copy_bytes);
  add_metric(metrics, "buddy_server_write_latency_p99_seconds",
             "99th percentile latency of writes up to 16 KiB in the last second.",
             to_seconds(finished_latency_.get_quantile(0.99)));
}

}  // namespace buddy
