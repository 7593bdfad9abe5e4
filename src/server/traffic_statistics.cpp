#include "server/traffic_statistics.h"

#include "common/version.h"
#include "rpc/load_unit.h"
#include "rpc/peer_messages.h"

namespace buddy {
namespace {

// The latency target applies to writes up to this size.
constexpr uint64_t kSmallWriteBytes = 16 * kKiB;
// With a report each second, a window lasts 3 s.
constexpr Duration kMinVolumeWindow = 2500ms;

}  // namespace

void TrafficStatistics::record_reply(const PendingRequest& request, ReplyStatus status,
                                     MonotonicTime now) {
  if (status == ReplyStatus::kOk) idle_time_ = now + kIdleTimeout;
  const ClientRequest& header = request.header;
  if (status != ReplyStatus::kOk) {
    ++total_.refusal_count;
  } else if (header.operation == Operation::kRead) {
    record_volume_request(header, now - request.arrival_time);
    loads_.record_read(header.length_bytes);
    ++total_.read_count;
    total_.read_bytes += header.length_bytes;
  } else if (header.operation == Operation::kWrite) {
    record_volume_request(header, now - request.arrival_time);
    loads_.record_write(header.volume, header.length_bytes);
    ++total_.write_count;
    total_.written_bytes += header.length_bytes;
    if (header.length_bytes <= kSmallWriteBytes)
      current_latency_.record(now - request.arrival_time);
  }
}

void TrafficStatistics::record_append(const Frame& frame, MonotonicTime now) {
  idle_time_ = now + kIdleTimeout;
  total_.appended_bytes += frame.payload.size();
  Append append;
  total_cost_ += compute_request_cost(frame.payload.size());
  if (frame.decode_header(append)) loads_.record_write(append.volume, frame.payload.size());
}

void TrafficStatistics::record_volume_request(const ClientRequest& header, Duration latency) {
  total_cost_ += compute_request_cost(header.length_bytes);
  proto::VolumeTrafficReport& volume = volumes_[header.volume];
  const auto microseconds = static_cast<uint64_t>(std::max<Duration>(latency, 0s) / 1us);
  volume.set_max_microseconds(std::max(volume.max_microseconds(), microseconds));
  if (header.operation == Operation::kRead) {
    volume.set_read_count(volume.read_count() + 1);
    volume.set_read_bytes(volume.read_bytes() + header.length_bytes);
    volume.set_read_microseconds(volume.read_microseconds() + microseconds);
  } else {
    volume.set_write_count(volume.write_count() + 1);
    volume.set_written_bytes(volume.written_bytes() + header.length_bytes);
    volume.set_write_microseconds(volume.write_microseconds() + microseconds);
  }
}

void TrafficStatistics::write_volume_reports(proto::Statistics& report, MonotonicTime now) {
  if (!window_start_time_) window_start_time_ = now - 1s;
  if (now - *window_start_time_ < kMinVolumeWindow) return;
  report.set_volume_window_microseconds((now - *window_start_time_) / 1us);
  window_start_time_ = now;
  for (auto& [id, volume] : std::exchange(volumes_, {})) {
    volume.set_volume(to_integer(id));
    *report.add_volume_traffic() = std::move(volume);
  }
}

void TrafficStatistics::record_fill(uint64_t data_bytes, bool is_full_copy) {
  (is_full_copy ? total_.full_copy_bytes : total_.replay_bytes) += data_bytes;
  total_cost_ += data_bytes;
}

const LatencyHistogram& TrafficStatistics::finish_interval(MonotonicTime now) {
  loads_.apply_decay(now);
  return finished_latency_ = std::exchange(current_latency_, {});
}

void TrafficStatistics::write_report(proto::Statistics& report, uint64_t repaired_block_count,
                                     MonotonicTime now) {
  report.set_version(get_product_version());
  report.set_interval_microseconds((now - report_time_.value_or(now - 1s)) / 1us);
  report_time_ = now;
  report.set_is_idle(is_idle(now));
  write_volume_reports(report, now);
  total_.repaired_block_count = repaired_block_count;
  report.set_read_count(total_.read_count - reported_.read_count);
  report.set_write_count(total_.write_count - reported_.write_count);
  // A primary forwards each write to its buddy.
  const uint64_t written_bytes = total_.written_bytes - reported_.written_bytes;
  report.set_sent_bytes(written_bytes + total_.read_bytes - reported_.read_bytes);
  report.set_received_bytes(written_bytes + total_.appended_bytes - reported_.appended_bytes);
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
