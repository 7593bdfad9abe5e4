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
  enum class Phase {
    kNormal,
    // The server misses a partner. After a few seconds, the heal will start with the lowest limits.
    kOutage,
    // It sends or receives fills.
    kFilling,
  };

  ForegroundBaseline();

  // Of about one second of the small writes that the server served as the primary.
  void record_latencies(const LatencyHistogram& latencies, Phase phase);
  const BackgroundLimits& get_limits() const { return limits_; }
  // The usual write latency. It is empty before the first 50 writes.
  std::optional<Duration> get_median() const {
    return medians_.empty() ? std::nullopt : std::optional(median_);
  }

 private:
  LatencyHistogram unfinished_group_;
  // One entry per group of samples, oldest first.
  std::deque<Duration> medians_;
  std::deque<Duration> p99s_;
  Duration median_{};
  Duration p99_{};
  // Below 1 while the current p99 exceeds its goal.
  double scale_ = 1;
  BackgroundLimits limits_;
};

}  // namespace buddy
