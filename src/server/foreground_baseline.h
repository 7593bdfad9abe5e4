#pragma once

#include <deque>

#include "common/latency_histogram.h"
#include "replication/background_window.h"

namespace buddy {

// Learns how a server's foreground behaves without re-copy, and derives the limits of its
// background work from that.
class ForegroundBaseline {
 public:
  // About one second of the server's traffic.
  struct Interval {
    // Of the small writes that it served as the primary, and of the fill frames that it sent.
    LatencyHistogram delays;
    uint64_t written_bytes = 0;
    uint64_t fill_bytes = 0;
    size_t flow_count = 0;
    // It has received fills, or misses a partner.
    bool is_recovering = false;
  };

  ForegroundBaseline();

  void observe_interval(const Interval& interval);
  // For each of the flows of the latest interval.
  const BackgroundLimits& get_limits() const { return limits_; }

 private:
  void learn_delays(const LatencyHistogram& delays, bool is_starved);

  double write_rate_ = 0;
  LatencyHistogram unfinished_group_;
  uint64_t starved_group_count_ = 0;
  // One entry per group of samples, oldest first.
  std::deque<Duration> medians_;
  std::deque<Duration> p99s_;
  BackgroundLimits limits_;
};

}  // namespace buddy
