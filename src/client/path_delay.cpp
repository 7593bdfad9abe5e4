#include "client/path_delay.h"

#include <algorithm>

namespace buddy {
namespace {

// A steady network time varies by less than this part of it.
constexpr int kSteadyDivisor = 8;
// A delay that has risen must be steady for this many further round trips.
constexpr int kRoundTripsAfterRise = 2;

}  // namespace

bool PathDelay::is_paused(MonotonicTime last_reply_time, MonotonicTime now) const {
  if (!has_late_reply(last_reply_time)) return false;
  const std::optional<Pause>& pause = late_period_->pause;
  return pause && now < pause->end_time && (now < pause->probe_time || pause->is_probe_sent);
}

void PathDelay::record_attempt(MonotonicTime last_reply_time, MonotonicTime now) {
  if (has_late_reply(last_reply_time) && late_period_->pause &&
      now >= late_period_->pause->probe_time)
    late_period_->pause->is_probe_sent = true;
}

void PathDelay::add_sample(const Sample& sample) {
  delay_ = std::min(delay_, sample.network_time);
  if (sample.network_time <= delay_ + kCollapseLatency) {
    if (late_period_) retry_time_ = sample.reply_time + kRetryInterval;
    return late_period_.reset();
  }
  if (!late_period_)
    late_period_ = LatePeriod{.start_time = sample.reply_time, .steady_sample = sample};
  const std::optional<Pause>& pause = late_period_->pause;
  if (!pause || sample.reply_time >= pause->end_time) {
    extend_late_period(sample);
  } else if (sample.send_time >= pause->probe_time) {
    handle_late_probe(sample);
  }
}

void PathDelay::extend_late_period(const Sample& sample) {
  LatePeriod& period = *late_period_;
  const Duration change = sample.network_time - period.steady_sample.network_time;
  const Duration tolerance = period.steady_sample.network_time / kSteadyDivisor;
  // A slow reply among faster ones has waited only in its own connection.
  if (change > tolerance && sample.send_time < period.steady_reply_time) return;
  period.steady_reply_time = sample.reply_time;
  if (std::chrono::abs(change) > tolerance) {
    period.steady_sample = sample;
    period.has_risen |= change > 0s;
  }
  if (sample.reply_time < retry_time_ || sample.network_time > kMaxNetworkTime) return;
  // The attempts of one round trip share its delay, which may be that of a paused process.
  const Duration steady_duration = sample.send_time - period.steady_sample.reply_time;
  if (period.has_risen && !sample.is_window_minimal) return;
  if (steady_duration >= (period.has_risen ? kRoundTripsAfterRise * sample.network_time : 0s))
    start_pause(sample, /*probe_time=*/sample.reply_time + sample.network_time);
}

void PathDelay::handle_late_probe(const Sample& sample) {
  // The queue of other clients may still be draining.
  const Duration previous = late_period_->steady_sample.network_time;
  if (sample.network_time < previous - previous / kSteadyDivisor)
    return start_pause(sample, /*probe_time=*/sample.reply_time);
  delay_ = sample.network_time;
  increase_time_ = retry_time_ = sample.reply_time;
  late_period_.reset();
}

void PathDelay::start_pause(const Sample& sample, MonotonicTime probe_time) {
  late_period_->steady_sample = sample;
  late_period_->pause =
      Pause{.probe_time = probe_time, .end_time = probe_time + sample.network_time * 3 / 2};
  retry_time_ = sample.reply_time + kRetryInterval;
}

}  // namespace buddy
