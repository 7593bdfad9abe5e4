#include "bench/bench_result.h"

#include <algorithm>
#include <cmath>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace buddy {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kResultFormatVersion = 1;
constexpr size_t kMaxExampleCount = 10;

double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

// The index of the first non-empty bucket, then the counts up to the last one.
Json encode_histogram(const LatencyHistogram& histogram) {
  Json encoded = Json::array();
  uint64_t remaining_count = histogram.get_count();
  for (size_t index = 0; remaining_count > 0; ++index) {
    const uint64_t count = histogram.get_bucket(index);
    if (encoded.empty() && count == 0) continue;
    if (encoded.empty()) encoded.push_back(index);
    encoded.push_back(count);
    remaining_count -= count;
  }
  return encoded;
}

double get_rate(uint64_t count, Duration duration) {
  return duration > 0s ? static_cast<double>(count) / to_seconds(duration) : 0;
}

Json encode_latencies(const LatencyHistogram& histogram, Duration duration) {
  return {{"count", histogram.get_count()},
          {"per_second", get_rate(histogram.get_count(), duration)},
          {"p50_ms", to_milliseconds(histogram.get_quantile(0.5))},
          {"p99_ms", to_milliseconds(histogram.get_quantile(0.99))},
          {"p999_ms", to_milliseconds(histogram.get_quantile(0.999))},
          {"max_ms", to_milliseconds(histogram.get_quantile(1))},
          {"histogram", encode_histogram(histogram)}};
}

Json encode_failures(const FailureList& failures) {
  return {{"count", failures.count}, {"examples", failures.examples}};
}

Json encode_timeline(const BenchResult& result) {
  Json timeline = Json::array();
  for (const TimelineSample& sample : result.timeline) {
    timeline.push_back({encode_histogram(sample.write_latencies[0]),
                        encode_histogram(sample.write_latencies[1]), sample.stalled_volume_count});
  }
  return timeline;
}

Json encode_volumes(const BenchResult& result) {
  Json volumes = Json::array();
  for (const VolumeResult& volume : result.volumes) {
    volumes.push_back({volume.name, volume.is_affected ? 1 : 0,
                       std::chrono::ceil<std::chrono::milliseconds>(volume.longest_stall).count(),
                       volume.stall_start / 1ms, volume.changed_bytes, volume.is_probed ? 1 : 0});
  }
  return volumes;
}

Json encode_listed_stalls(const BenchResult& result) {
  Json stalls = Json::object();
  for (const VolumeResult& volume : result.volumes) {
    for (const auto& [start, end] : volume.listed_stalls) {
      stalls[volume.name].push_back({to_seconds(start), to_seconds(end)});
    }
  }
  return stalls;
}

// By volume name, in milliseconds. Omits the volumes whose `field` is zero.
Json encode_durations(const BenchResult& result, Duration VolumeResult::*field) {
  // Unlike Json, this type inserts a key in logarithmic time.
  nlohmann::json durations = nlohmann::json::object();
  for (const VolumeResult& volume : result.volumes) {
    if (volume.*field == 0s) continue;
    durations[volume.name] = std::chrono::ceil<std::chrono::milliseconds>(volume.*field).count();
  }
  return durations;
}

std::string format_longest_duration(const char* title, const BenchResult& result,
                                    Duration VolumeResult::*field) {
  const auto longest = std::ranges::max_element(result.volumes, {}, field);
  if (longest == result.volumes.end() || (*longest).*field == 0s)
    return fmt::format("{:<20} none\n", title);
  return fmt::format("{:<20} {:.1f} ms ({})\n", title, to_milliseconds((*longest).*field),
                     longest->name);
}

std::string format_latency_row(const char* title, const LatencyHistogram& histogram,
                               Duration duration) {
  std::string row = fmt::format("{:<10} {:>10} {:>10.0f}", title, histogram.get_count(),
                                get_rate(histogram.get_count(), duration));
  for (const double quantile : {0.5, 0.99, 0.999, 1.0}) {
    row += fmt::format(" {:>9.3f}", to_milliseconds(histogram.get_quantile(quantile)));
  }
  return row + "\n";
}

std::string format_failures(const char* title, const FailureList& failures) {
  std::string text = fmt::format("{:<20} {}\n", title, failures.count);
  for (const std::string& example : failures.examples) text += fmt::format("  {}\n", example);
  return text;
}

}  // namespace

void FailureList::add(std::string description) {
  if (++count <= kMaxExampleCount) examples.push_back(std::move(description));
}

void FailureList::merge(const FailureList& other) {
  count += other.count;
  examples.insert(examples.end(), other.examples.begin(), other.examples.end());
  examples.resize(std::min(examples.size(), kMaxExampleCount));
}

void BenchResult::merge(const BenchResult& other) {
  read_latencies.merge(other.read_latencies);
  write_latencies.merge(other.write_latencies);
  send_delays.merge(other.send_delays);
  client_waits.merge(other.client_waits);
  transferred_bytes += other.transferred_bytes;
  skipped_count += other.skipped_count;
  unfinished_count += other.unfinished_count;
  verified_bytes += other.verified_bytes;
  wrong_reads.merge(other.wrong_reads);
  lost_writes.merge(other.lost_writes);
  client_errors.merge(other.client_errors);
  timeline.resize(std::max(timeline.size(), other.timeline.size()));
  for (size_t index = 0; index < other.timeline.size(); ++index) {
    timeline[index].write_latencies[0].merge(other.timeline[index].write_latencies[0]);
    timeline[index].write_latencies[1].merge(other.timeline[index].write_latencies[1]);
    timeline[index].stalled_volume_count += other.timeline[index].stalled_volume_count;
  }
  volumes.insert(volumes.end(), other.volumes.begin(), other.volumes.end());
}

bool BenchResult::is_correct() const {
  return wrong_reads.count + lost_writes.count + client_errors.count + unfinished_count == 0;
}

std::string format_bench_json(const BenchResult& result) {
  Json bucket_bounds = Json::array();
  for (size_t index = 0; index < LatencyHistogram::kBucketCount; ++index) {
    bucket_bounds.push_back(LatencyHistogram::get_upper_bound(index) / 1us);
  }
  const Json document = {
      {"format_version", kResultFormatVersion},
      {"start_time", result.start_unix_seconds},
      {"duration_seconds", to_seconds(result.duration)},
      {"reads", encode_latencies(result.read_latencies, result.duration)},
      {"writes", encode_latencies(result.write_latencies, result.duration)},
      {"send_delays", encode_latencies(result.send_delays, result.duration)},
      {"client_waits", encode_latencies(result.client_waits, result.duration)},
      {"bytes_per_second", get_rate(result.transferred_bytes, result.duration)},
      {"skipped_count", result.skipped_count},
      {"unfinished_count", result.unfinished_count},
      {"verified_bytes", result.verified_bytes},
      {"wrong_reads", encode_failures(result.wrong_reads)},
      {"lost_writes", encode_failures(result.lost_writes)},
      {"client_errors", encode_failures(result.client_errors)},
      {"bucket_bounds_microseconds", bucket_bounds},
      {"sample_seconds", to_seconds(result.sample_interval)},
      {"timeline", encode_timeline(result)},
      {"long_stalls", encode_listed_stalls(result)},
      {"resume_ms", encode_durations(result, &VolumeResult::resume_time)},
      {"longest_wait_ms", encode_durations(result, &VolumeResult::longest_wait)},
      {"full_backlog_ms", encode_durations(result, &VolumeResult::longest_full_backlog)},
      {"volumes", encode_volumes(result)}};
  return document.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string format_bench_summary(const BenchResult& result) {
  std::string text = fmt::format("{:<10} {:>10} {:>10} {:>9} {:>9} {:>9} {:>9}\n", "", "COUNT",
                                 "PER SECOND", "P50 MS", "P99 MS", "P99.9 MS", "MAX MS");
  text += format_latency_row("writes", result.write_latencies, result.duration);
  text += format_latency_row("reads", result.read_latencies, result.duration);
  text += format_latency_row("send delay", result.send_delays, result.duration);
  text += format_latency_row("in client", result.client_waits, result.duration);
  text += fmt::format("\n{:<20} {:.1f} MiB/s on {} volumes\n", "throughput",
                      get_rate(result.transferred_bytes, result.duration) / kMiB,
                      result.volumes.size());
  const auto slowest = std::ranges::max_element(result.volumes, {}, &VolumeResult::longest_stall);
  if (slowest != result.volumes.end()) {
    text += fmt::format("{:<20} {:.1f} ms ({}, at {:.1f} s)\n", "longest stall",
                        to_milliseconds(slowest->longest_stall), slowest->name,
                        to_seconds(slowest->stall_start));
  }
  text += format_longest_duration("  request's wait", result, &VolumeResult::longest_wait);
  text += format_longest_duration("  full backlog", result, &VolumeResult::longest_full_backlog);
  text += fmt::format("{:<20} {:.1f} MiB\n", "final verification",
                      static_cast<double>(result.verified_bytes) / kMiB);
  text += fmt::format("{:<20} {}\n", "skipped requests", result.skipped_count);
  text += fmt::format("{:<20} {}\n", "unfinished requests", result.unfinished_count);
  return text + format_failures("wrong reads", result.wrong_reads) +
         format_failures("lost writes", result.lost_writes) +
         format_failures("client errors", result.client_errors);
}

}  // namespace buddy
