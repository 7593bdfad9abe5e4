#include "control/membership/fleet_statistics.h"

namespace buddy {
namespace {

constexpr int64_t kRecopyWindowSeconds = 3;

}  // namespace

void FleetStatistics::add_report(const proto::Statistics& statistics, MonotonicTime now) {
  const int64_t second = (now - start_time_) / 1s;
  Interval& interval = intervals_[static_cast<size_t>(second) % intervals_.size()];
  if (interval.second != second) interval = {.second = second};
  interval.read_count += statistics.read_count();
  interval.write_count += statistics.write_count();
  interval.recopy_bytes += statistics.replay_bytes() + statistics.full_copy_bytes();
  const int bucket_count =
      std::min(statistics.write_latency_buckets_size(), statistics.write_latency_counts_size());
  for (int index = 0; index < bucket_count; ++index) {
    interval.write_latencies.add_to_bucket(statistics.write_latency_buckets(index),
                                           statistics.write_latency_counts(index));
  }

  counters_.set_replay_bytes(counters_.replay_bytes() + statistics.replay_bytes());
  counters_.set_full_copy_bytes(counters_.full_copy_bytes() + statistics.full_copy_bytes());
  counters_.set_repaired_block_count(counters_.repaired_block_count() +
                                     statistics.repaired_block_count());
}

void FleetStatistics::describe_traffic(MonotonicTime now, proto::ClusterStatus& status) const {
  const int64_t second = (now - start_time_) / 1s;
  const int64_t window_seconds = std::clamp<int64_t>(second, 1, std::ssize(intervals_) - 1);
  const int64_t recopy_window_seconds = std::min(window_seconds, kRecopyWindowSeconds);
  Interval total;
  for (const Interval& interval : intervals_) {
    const int64_t age_seconds = second - interval.second;
    if (age_seconds < 1 || age_seconds > window_seconds) continue;
    total.read_count += interval.read_count;
    total.write_count += interval.write_count;
    total.write_latencies.merge(interval.write_latencies);
    if (age_seconds <= recopy_window_seconds) total.recopy_bytes += interval.recopy_bytes;
  }
  status.mutable_recopy()->set_bytes_per_second(total.recopy_bytes / recopy_window_seconds);
  proto::TrafficStatus& traffic = *status.mutable_traffic();
  traffic.set_reads_per_second(static_cast<double>(total.read_count) / window_seconds);
  traffic.set_writes_per_second(static_cast<double>(total.write_count) / window_seconds);
  traffic.set_write_p50_seconds(to_seconds(total.write_latencies.get_quantile(0.5)));
  traffic.set_write_p99_seconds(to_seconds(total.write_latencies.get_quantile(0.99)));
}

}  // namespace buddy
