#include "health/channel_monitor.h"

#include <utility>

#include "common/seeded_bug.h"

namespace buddy {
namespace {

// Also a channel that is never silent has its round trip measured, at this multiple of the timeout.
constexpr int kSampleIntervalFactor = 2;
// One lost segment silences a working connection for almost this long.
constexpr Duration kMinSilence = kRetransmissionTimeout + 20ms;

}  // namespace

ChannelMonitor::ChannelMonitor(Runtime& runtime, Owner& owner, Duration idle_interval)
    : runtime_(runtime),
      owner_(owner),
      idle_interval_(idle_interval),
      change_time_(runtime.get_time()),
      unanswered_ping_time_(change_time_),
      last_ping_time_(change_time_),
      timer_deadline_(change_time_ + kLimits.min_timeout),
      timer_(runtime.create_timer([this] { handle_timer(); })) {
  timer_->start(kLimits.min_timeout);
}

void ChannelMonitor::set_waiting(bool is_waiting) {
  if (is_waiting == wait_start_time_.has_value() || is_bug_seeded("requests_are_not_watched"))
    return;
  const MonotonicTime now = runtime_.get_time();
  wait_start_time_ = is_waiting ? std::optional(now) : std::nullopt;
  start_timer(now);
}

MonotonicTime ChannelMonitor::record_ping() {
  last_ping_time_ = runtime_.get_time();
  if (!unanswered_ping_time_) unanswered_ping_time_ = last_ping_time_;
  start_timer(last_ping_time_);
  return last_ping_time_;
}

void ChannelMonitor::record_echo(MonotonicTime ping_time) {
  const MonotonicTime now = runtime_.get_time();
  record_round_trip(now - std::clamp(ping_time, now - kReconnectTimeout, now), now);
  unanswered_ping_time_ = ping_time < last_ping_time_ ? std::optional(now) : std::nullopt;
  is_in_grace_period_ = is_suspected_ = false;
  const bool was_connecting = is_connecting();
  // The first timeout is short, so that a failover soon tries another peer too. A handshake that
  // outlasts it is no fault to recover from.
  const bool is_timely_handshake = !std::exchange(has_echo_, true) &&
                                   now <= change_time_ + kMaxHandshakeTime &&
                                   !is_bug_seeded("slow_handshake_counts_as_fault");
  if (health_ == Health::kUnreachable && !is_timely_handshake)
    recovery_end_time_ = now + HealthEstimator::kRecoveryTime;
  set_health(estimator_.get_health(Duration::zero()));
  if (was_connecting) owner_.handle_health_change();
  start_timer(now);
}

// Unlike a ping, a request waits behind all queued data, so only a ping can show a slow path.
void ChannelMonitor::record_reply(MonotonicTime send_time, Duration round_trip) {
  if (round_trip * HealthEstimator::kTimeoutFactor > estimator_.get_timeout() || is_lagging()) {
    sampled_request_time_ = MonotonicTime::min();
    return;
  }
  sampled_request_time_ = std::max(sampled_request_time_, send_time);
  record_round_trip(round_trip, runtime_.get_time());
}

void ChannelMonitor::record_round_trip(Duration round_trip, MonotonicTime now) {
  previous_round_trip_ = std::exchange(round_trip_, round_trip);
  estimator_.record_delay(round_trip, now);
  const Duration latency = round_trip > owner_.get_min_timeout() ? round_trip : 0s;
  if (latency > kLimits.max_latency) late_time_ = now;
  estimator_.record_latency(latency, now);
}

Duration ChannelMonitor::get_ping_age() const {
  return unanswered_ping_time_ ? runtime_.get_time() - *unanswered_ping_time_ : 0s;
}

bool ChannelMonitor::is_delay_similar(const ChannelMonitor& other) const {
  const Duration max_similar_delay =
      std::max({other.round_trip_, other.previous_round_trip_, other.get_ping_age()}) +
      kLimits.max_latency;
  const Duration repeated_delay =
      std::min(round_trip_, std::max(previous_round_trip_, get_ping_age()));
  return repeated_delay <= max_similar_delay &&
         std::max(round_trip_, get_ping_age()) <= max_similar_delay + kLimits.max_latency;
}

void ChannelMonitor::record_expected_round_trip(Duration round_trip) {
  estimator_.record_delay(round_trip, runtime_.get_time());
}

void ChannelMonitor::record_refusal() {
  if (!is_bug_seeded("refused_connection_is_no_evidence")) set_health(Health::kUnreachable);
}

void ChannelMonitor::record_suspicion() {
  is_suspected_ = true;
  start_timer(runtime_.get_time());
}

// A timeout that has grown postpones this too, because resends would add to the congestion.
bool ChannelMonitor::is_silent_for(Duration duration) const {
  return health_ == Health::kUnreachable &&
         runtime_.get_time() >
             std::max(owner_.get_last_receive_time(), change_time_ - kLimits.min_timeout) +
                 std::max(duration, owner_.get_min_timeout());
}

// The peer's pings postpone this side's, so an idle link carries one exchange per interval.
MonotonicTime ChannelMonitor::get_next_ping_time() const {
  const MonotonicTime receive_time = std::max(owner_.get_last_receive_time(), last_ping_time_);
  const MonotonicTime sample_time = get_sample_time();
  if (!wait_start_time_ && !is_lagging()) {
    return std::min(receive_time + idle_interval_,
                    sample_time + std::max(idle_interval_, kLimits.max_timeout));
  }
  const MonotonicTime deadline = sample_time + std::max(idle_interval_, kLimits.max_timeout / 2);
  const MonotonicTime start_time = wait_start_time_.value_or(last_ping_time_);
  // The first reply of a wait gets some time to provide the sample.
  return std::min(std::max(receive_time, start_time) + estimator_.get_timeout() / 3,
                  std::clamp(start_time + kLimits.min_timeout / 3,
                             sample_time + kSampleIntervalFactor * kLimits.min_timeout, deadline));
}

MonotonicTime ChannelMonitor::get_silence_start_time(MonotonicTime ping_time) const {
  return std::max(std::min(wait_start_time_.value_or(ping_time), ping_time),
                  owner_.get_last_receive_time());
}

// After a one-way cut other bytes keep arriving, so the ping has a deadline of its own.
MonotonicTime ChannelMonitor::get_overdue_time(MonotonicTime ping_time) const {
  const int factor = health_ == Health::kDegraded && !is_bug_seeded("congested_link_times_out")
                         ? kCongestionFactor
                         : 1;
  const Duration timeout = std::min(factor * estimator_.get_timeout(), kMaxDetectionTime);
  const MonotonicTime start_time = get_silence_start_time(ping_time);
  // The segment that started the silence may have been lost. A path that had been idle has few
  // segments to lose, and its fault may already be old.
  const Duration retransmission_time = std::min(
      kMinSilence + HealthEstimator::kTimeoutFactor * std::max(round_trip_, previous_round_trip_),
      kLimits.max_timeout);
  const Duration idle_time = wait_start_time_ ? kLimits.max_timeout : 2 * kRetransmissionTimeout;
  const MonotonicTime min_time = has_echo_ ? std::min(start_time + retransmission_time,
                                                      owner_.get_last_receive_time() + idle_time)
                                           : start_time;
  const MonotonicTime overdue_time =
      std::min(std::max({start_time + timeout, ping_time + timeout * 2 / 3, min_time}),
               ping_time + kMaxDetectionTime);
  if (!is_suspected_) return overdue_time;
  const Duration ping_timeout =
      std::max(kLimits.min_timeout / 3, HealthEstimator::kTimeoutFactor * round_trip_);
  return std::min(overdue_time, std::max(owner_.get_last_receive_time() + kLimits.min_timeout,
                                         ping_time + ping_timeout));
}

// Restarting the timer is much cheaper than a needless wake-up. One that is already due is kept,
// because it measures this process's pause.
void ChannelMonitor::start_timer(MonotonicTime now) {
  if (health_ == Health::kUnreachable || is_in_grace_period_) return;
  const MonotonicTime deadline =
      unanswered_ping_time_ ? get_overdue_time(*unanswered_ping_time_) : get_next_ping_time();
  if (timer_deadline_ <= now || timer_deadline_ == deadline) return;
  timer_deadline_ = std::max(deadline, now);
  timer_->start(timer_deadline_ - now);
}

void ChannelMonitor::handle_timer() {
  const MonotonicTime now = runtime_.get_time();
  // Time in which this process did not run is no evidence against the peer, which may have shared
  // the pause.
  const Duration pause = std::max(now - std::exchange(timer_deadline_, MonotonicTime::max()), 0ns);
  const bool was_in_grace_period = std::exchange(is_in_grace_period_, false);
  estimator_.record_delay(pause, now);
  if (!unanswered_ping_time_) {
    if (now < get_next_ping_time()) return start_timer(now);
    const MonotonicTime start_time = wait_start_time_.value_or(last_ping_time_);
    if (try_postpone(std::max(start_time, last_ping_time_) + owner_.get_min_ping_interval()))
      return;
    owner_.send_ping();
  } else if (now >= get_overdue_time(*unanswered_ping_time_)) {
    const MonotonicTime ping_time = *unanswered_ping_time_;
    const MonotonicTime start_time = std::min(ping_time, get_silence_start_time(ping_time));
    const Duration min_timeout = owner_.get_min_timeout();
    if (try_postpone(std::max(start_time + min_timeout, ping_time + min_timeout * 2 / 3))) return;
    if (was_in_grace_period || is_bug_seeded("own_pause_counts_as_silence")) {
      estimator_.record_timeout();
      return set_health(Health::kUnreachable,
                        std::max(get_overdue_time(ping_time) - start_time, min_timeout));
    }
    is_in_grace_period_ = true;
    timer_deadline_ = now + std::min(pause, kLimits.min_timeout);
    return timer_->start(timer_deadline_ - now);
  }
  start_timer(now);
}

// Returns whether `min_time` is in the future. It is then checked again soon, because it may fall.
bool ChannelMonitor::try_postpone(MonotonicTime min_time) {
  const MonotonicTime now = runtime_.get_time();
  if (min_time <= now) return false;
  timer_deadline_ = std::min(min_time, now + kLimits.min_timeout * 2 / 3);
  timer_->start(timer_deadline_ - now);
  return true;
}

void ChannelMonitor::set_health(Health health, Duration detection_time) {
  if (std::exchange(health_, health) == health) return;
  change_time_ = runtime_.get_time();
  detection_time_ = detection_time;
  owner_.handle_health_change();
}

}  // namespace buddy
