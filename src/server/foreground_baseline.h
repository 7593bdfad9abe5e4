#pragma once

#include <deque>
#include <optional>

#include "common/latency_histogram.h"
#include "replication/background_window.h"

namespace buddy {

// Learns how a server's foreground behaves without re-copy, and derives the limits of its
// background work from that. An outage counts too, because a heal need not be calmer than the
// outage that it ends.
class ForegroundBaseline {
 public:
  ForegroundBaseline();

  // Of about one second: the small writes that the server served as the primary, and the data of
  // all writes and appends since its start. `is_filling` if it sends or receives fills.
  void record_interval(const LatencyHistogram& latencies, uint64_t total_bytes, bool is_filling);
  // The calm rate is that of all flows together.
  const BackgroundLimits& get_limits() const { return limits_; }
  // The bytes per second that all replays together may send although their delays are high.
  uint64_t get_replay_floor() const;
  // The usual write latency. It is empty before the first 50 writes.
  std::optional<Duration> get_median() const {
    return medians_.empty() ? std::nullopt : std::optional(median_);
  }

 private:
  LatencyHistogram unfinished_group_;
  // One entry per group of samples, oldest first.
  std::deque<Duration> medians_;
  std::deque<Duration> means_;
  std::deque<Duration> p99s_;
  Duration median_{};
  Duration mean_{};
  Duration p99_{};
  uint64_t total_bytes_ = 0;
  double bytes_per_second_ = 0;
  BackgroundLimits limits_;
};

}  // namespace buddy
