#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "common/latency_histogram.h"
#include "common/units.h"

namespace buddy {

// A wait of this length shows in the timeline as a stalled volume.
inline constexpr Duration kLongStall = 500ms;
// Each stall of this length is listed, since a volume's longest stall would hide its others.
inline constexpr Duration kMinListedStall = 5s;
// The latency goal applies to writes up to this size.
inline constexpr uint64_t kMaxSmallWriteBytes = 16 * kKiB;

// Counts occurrences and keeps the first few descriptions.
struct FailureList {
  uint64_t count = 0;
  std::vector<std::string> examples;

  void add(std::string description);
  void merge(const FailureList& other);
};

// Offsets from the start of the load.
struct StallInterval {
  Duration start{};
  Duration end{};
};

struct VolumeResult {
  std::string name;
  bool is_affected = false;
  Duration longest_wait{};  // Of one request or probe.
  // From a skipped request until the backlog had halved.
  Duration longest_full_backlog{};
  // The greater of these two, and when it began, as an offset from the start of the load.
  Duration longest_stall{};
  Duration stall_start{};
  // Those of at least kMinListedStall, in order. Overlapping ones are merged.
  std::vector<StallInterval> listed_stalls;
  uint64_t changed_bytes = 0;
  // It is among the volumes that are probed after each fault time.
  bool is_probed = false;
  // The longest time from a fault to the completion of its probe. It is zero without such a probe.
  Duration resume_time{};
};

// The requests whose intended send time lies in one sample interval.
struct TimelineSample {
  // Small writes other than probes. Index 0 is for unaffected volumes and 1 for affected ones.
  std::array<LatencyHistogram, 2> write_latencies;
  uint64_t stalled_volume_count = 0;
};

struct BenchResult {
  double start_unix_seconds = 0;
  Duration duration{};
  Duration sample_interval = 1s;

  // Without probes. Unfinished requests count with the time for which they were awaited.
  LatencyHistogram read_latencies;
  LatencyHistogram write_latencies;
  uint64_t transferred_bytes = 0;
  // From the intended to the actual send time. It is part of each latency.
  LatencyHistogram send_delays;
  // In the native client, for a window, an overlapping request or a connection. Also part of it.
  LatencyHistogram client_waits;
  // Requests that were not sent because the volume's backlog was full.
  uint64_t skipped_count = 0;
  uint64_t unfinished_count = 0;
  // Read by the final verification.
  uint64_t verified_bytes = 0;

  FailureList wrong_reads;
  // Reads of the final verification that returned wrong data.
  FailureList lost_writes;
  FailureList client_errors;

  std::vector<TimelineSample> timeline;
  std::vector<VolumeResult> volumes;

  void merge(const BenchResult& other);
  bool is_correct() const;
};

// The result file. docs/bench.md describes its fields.
std::string format_bench_json(const BenchResult& result);
std::string format_bench_summary(const BenchResult& result);

}  // namespace buddy
