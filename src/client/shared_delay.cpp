#include "client/shared_delay.h"

#include <algorithm>

#include "client/client_timing.h"
#include "health/channel_monitor.h"

namespace buddy {

void SharedDelay::record_round_trip(DiskId disk, Duration round_trip) {
  const MonotonicTime now = runtime_.get_time();
  if (round_trip <= kMaxRoundTrip) timely_answer_time_ = now;
  const Sample sample{disk, now - round_trip, round_trip};
  auto& [latest, other] = samples_;
  if (sample.send_time >= latest.send_time) {
    if (disk != latest.disk) other = latest;
    latest = sample;
  } else if (disk != latest.disk && sample.send_time >= other.send_time) {
    other = sample;
  }
}

Duration SharedDelay::get_delay() const {
  const MonotonicTime now = runtime_.get_time();
  const auto is_outdated = [now](const Sample& sample) {
    return now > sample.send_time + (1 + HealthEstimator::kTimeoutFactor) * sample.round_trip;
  };
  if (std::ranges::any_of(samples_, is_outdated)) return 0s;
  return std::min(samples_[0].round_trip, samples_[1].round_trip);
}

// The stall bound limits the timeout only on the links for which it holds.
Duration SharedDelay::get_min_timeout() const {
  const Duration delay = get_delay();
  const Duration timeout = HealthEstimator::kTimeoutFactor * delay;
  return delay > kMaxRoundTrip ? timeout : std::min(timeout, ChannelMonitor::kLimits.max_timeout);
}

bool SharedDelay::is_client_slow() const {
  return get_delay() > kMaxRoundTrip &&
         runtime_.get_time() >= timely_answer_time_ + HealthEstimator::kRecoveryTime;
}

bool SharedDelay::try_admit_ping() {
  return get_delay() > kMaxRoundTrip && try_start_interval(next_ping_time_);
}

bool SharedDelay::try_admit_reconnect() {
  return get_delay() <= kMaxRoundTrip || try_start_interval(next_reconnect_time_);
}

bool SharedDelay::try_start_interval(MonotonicTime& end_time) {
  if (runtime_.get_time() < end_time) return false;
  end_time = runtime_.get_time() + kClientTickInterval;
  return true;
}

}  // namespace buddy
