#pragma once

#include "common/units.h"
#include "health/health.h"

namespace buddy {

// Derives a timeout and a health from the delays of one link, disk or server. It does no I/O.
class HealthEstimator {
 public:
  struct Limits {
    Duration min_timeout{};
    Duration max_timeout{};
    // A longer latency is late.
    Duration max_latency{};
  };

  // The timeout is this multiple of the longest delay of the current and the previous window.
  static constexpr int kTimeoutFactor = 4;
  static constexpr Duration kDelayWindow = 30s;
  // Health is degraded after requests have been late for this long in total.
  static constexpr Duration kDegradationTime = 1500ms;
  // Lag and degradation end with a timely request this long after the last late one.
  static constexpr Duration kRecoveryTime = 1s;

  explicit HealthEstimator(const Limits& limits) : limits_(limits) {}

  // A wait has ended after `delay`, so a wait of that length is no failure.
  void record_delay(Duration delay, MonotonicTime now);
  // `latency` is that of a finished request, or the age of a running one.
  void record_latency(Duration latency, MonotonicTime now);

  // A wait has exceeded the timeout, which counts like one very late request.
  void record_timeout() { late_duration_ = std::max(late_duration_, kDegradationTime / 2); }

  Duration get_timeout() const { return timeout_; }
  // A recent request was late, which may not affect the health yet.
  bool is_lagging() const { return is_lagging_; }
  // `wait` is the time for which an answer has been due without any progress.
  Health get_health(Duration wait) const;

 private:
  Limits limits_;
  Duration timeout_ = limits_.min_timeout;
  Duration longest_delay_{};
  Duration previous_longest_delay_{};
  MonotonicTime window_end_ = MonotonicTime::min();

  MonotonicTime sample_time_{};
  MonotonicTime late_sample_time_{};
  Duration late_duration_{};
  bool is_lagging_ = false;
  bool is_degraded_ = false;
};

}  // namespace buddy
