#include "health/health_estimator.h"

#include <utility>

#include "common/seeded_bug.h"

namespace buddy {

void HealthEstimator::record_delay(Duration delay, MonotonicTime now) {
  if (now >= window_end_) {
    previous_longest_delay_ = std::exchange(longest_delay_, Duration::zero());
    window_end_ = now + kDelayWindow;
  }
  if (is_bug_seeded("timeout_ignores_delays")) return;
  longest_delay_ = std::max(longest_delay_, delay);
  timeout_ = std::clamp(kTimeoutFactor * std::max(longest_delay_, previous_longest_delay_),
                        limits_.min_timeout, limits_.max_timeout);
}

void HealthEstimator::record_latency(Duration latency, MonotonicTime now) {
  const Duration interval = now - std::exchange(sample_time_, now);
  if (latency > limits_.max_latency) {
    // Overlapping requests count once, and a single one is never enough.
    late_duration_ = std::min(late_duration_ + std::min({interval, latency, kDegradationTime / 2}),
                              kDegradationTime);
    late_sample_time_ = now;
    is_lagging_ = true;
    is_degraded_ = is_degraded_ || late_duration_ >= kDegradationTime;
  } else if (now < late_sample_time_ + kRecoveryTime || is_bug_seeded("degradation_never_ends")) {
    late_duration_ -= std::min(late_duration_, interval / 4);
  } else {
    // A relapse then counts sooner.
    late_duration_ -= std::min(late_duration_, interval / 8);
    is_lagging_ = is_degraded_ = false;
  }
}

Health HealthEstimator::get_health(Duration wait) const {
  if (wait > timeout_) return Health::kUnreachable;
  return is_degraded_ && !is_bug_seeded("lateness_is_ignored") ? Health::kDegraded
                                                               : Health::kHealthy;
}

}  // namespace buddy
