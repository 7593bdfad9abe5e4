#include "control/log/takeover_policy.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/seeded_bug.h"
#include "health/stall_bound.h"

namespace buddy {
namespace {

constexpr Duration kMaxReadInterval = kMaxLogLatency + kLogPollInterval;
constexpr Duration kMaxRecordInterval = 2 * kMaxLogLatency + kLivenessInterval;
// Exceeds the interval at which a standby sees the records of a needed leader on a fast log.
constexpr Duration kMinSilenceTimeout = kLivenessInterval + kLogPollInterval * 3 / 2;
// A takeover interrupts the fills, so the shorter timeouts apply only while the leader is needed.
constexpr Duration kIdleTimeout = 1500ms;
// A server whose own port drops its large reports would depose every leader in turn.
constexpr Duration kReportTakeoverInterval = 2min;
// The leader's work in an outage delays it in proportion to the volumes. Each takeover multiplies
// this allowance by kBackoffFactor, until a leader appends steadily for kSteadyPeriod.
constexpr Duration kAllowancePerVolume = 1us;
constexpr double kBackoffFactor = 3;
constexpr Duration kSteadyPeriod = kStallBound;
constexpr Duration kMaxSteadyInterval = kIdleAppendInterval + kSlowLogLatency;
// The back-off ends at kMaxRecordInterval, which fits the stall bound. Overloaded leaders would
// then depose each other without end, so their limit grows by a multiple of their processor time.
// The factor allows for a successor that shares its processor.
constexpr int kOverloadBackoffFactor = 8;
constexpr Duration kMaxOverloadTimeout = 3 * kStallBound;
// Descheduled leaders use no processor time. After this many takeovers without another record, the
// timeout is at least kUnproductiveTimeout, which fits the stall bound.
constexpr uint32_t kMinUnproductiveTakeoverCount = 2;
constexpr Duration kUnproductiveTimeout = 1200ms;
// Only a timeout that exceeds its pause lets a leader finish a failover. So after further such
// takeovers the timeout is this long, although a slow failover then exceeds the stall bound.
constexpr uint32_t kMinLongTimeoutTakeoverCount = 4;
constexpr Duration kLongUnproductiveTimeout = 3 * kUnproductiveTimeout;
static_assert(kLongUnproductiveTimeout < kStallBound);

Duration get_unproductive_timeout(uint32_t takeover_count) {
  if (takeover_count >= kMinLongTimeoutTakeoverCount &&
      !is_bug_seeded("takeover_timeout_never_outgrows_pauses")) {
    return kLongUnproductiveTimeout;
  }
  return takeover_count >= kMinUnproductiveTakeoverCount ? kUnproductiveTimeout : 0s;
}

}  // namespace

TakeoverPolicy::TakeoverPolicy(MonotonicTime now)
    : progress_time_(now),
      read_time_(now),
      heartbeat_estimator_({.min_timeout = kMinSilenceTimeout, .max_timeout = kMaxRecordInterval}) {
}

void TakeoverPolicy::record_heartbeat(MonotonicTime now) {
  // The estimator sees hundreds of intervals, so half of its usual margin suffices.
  if (heartbeat_time_) heartbeat_estimator_.record_delay((now - *heartbeat_time_) / 2, now);
  heartbeat_time_ = progress_time_ = now;
}

// The record may have been stored long before an election in the log made it readable. Dating it
// from the previous read lets that election and the timeout overlap.
void TakeoverPolicy::record_append(MonotonicTime now, bool is_takeover, size_t volume_count) {
  progress_time_ = std::max(progress_time_, read_time_);
  if (heartbeat_time_ && progress_time_ - *heartbeat_time_ > heartbeat_estimator_.get_timeout()) {
    heartbeat_time_.reset();
  }
  log_silence_ = {};
  volume_count_ = volume_count;
  if (is_takeover) {
    ++unproductive_takeover_count_;
    takeover_time_ = now;
  } else if (now - takeover_time_ >= kLogPollInterval) {
    // An earlier record may have been in flight when the leader was descheduled.
    unproductive_takeover_count_ = 0;
  }
  if (now - std::exchange(append_time_, now) > kMaxSteadyInterval) series_start_time_ = now;
  if (is_takeover) {
    ++takeover_count_;
    series_start_time_ = now;
    restart_timeout(now);
    isolation_start_time_.reset();
  } else if (now - series_start_time_ >= kSteadyPeriod &&
             !is_bug_seeded("steady_leader_keeps_takeover_backoff")) {
    takeover_count_ = 0;
    overload_busy_time_ = {};
  }
}

void TakeoverPolicy::record_busy_time(Duration busy_time) {
  if (busy_time > kMaxLogLatency) overload_busy_time_ = std::max(overload_busy_time_, busy_time);
}

void TakeoverPolicy::record_leadership(MonotonicTime now) {
  isolation_start_time_.reset();
  if (std::exchange(is_report_takeover_, false))
    next_report_takeover_time_ = now + kReportTakeoverInterval;
}

// An isolated leader still appends, so a takeover that loses to its record does not end the
// isolation.
void TakeoverPolicy::restart_timeout(MonotonicTime now) {
  progress_time_ = read_time_ = needed_time_ = now;
  log_silence_ = {};
  heartbeat_time_.reset();
}

// A log that delays reads also delays the leader's append, so a slow read counts as a fast one.
Duration TakeoverPolicy::compute_log_silence(MonotonicTime time) const {
  const Duration interval = std::max(time - std::max(read_time_, append_time_), 0ns);
  return log_silence_ + (interval <= kMaxReadInterval ? interval : kLogPollInterval);
}

bool TakeoverPolicy::is_leader_silent(MonotonicTime time,
                                      const HeartbeatSummary& heartbeats) const {
  const bool is_needed = heartbeats.is_leader_needed;
  const Duration silence_timeout =
      heartbeats.has_silent_zone ? kMinSilenceTimeout : heartbeat_estimator_.get_timeout();
  const Duration silence = std::max(read_time_, time) - progress_time_;
  return compute_log_silence(time) >= get_timeout(kMaxRecordInterval, is_needed) ||
         (heartbeat_time_ && silence >= get_timeout(silence_timeout, is_needed));
}

bool TakeoverPolicy::should_take_over(MonotonicTime read_start_time,
                                      const HeartbeatSummary& heartbeats) {
  is_report_takeover_ = false;
  if (heartbeats.is_leader_needed) needed_time_ = read_start_time;
  // On a slow log, a failover has no time for the longer timeout.
  if (read_start_time - needed_time_ >= kMaxReadInterval ||
      read_start_time > read_time_ + kLogPollInterval + kSlowLogLatency) {
    unproductive_takeover_count_ = 0;
  }
  const bool is_silent = is_leader_silent(read_start_time, heartbeats);
  log_silence_ = compute_log_silence(read_start_time);
  read_time_ = std::max(read_time_, read_start_time);
  if (is_silent) return true;

  const bool is_leader_isolated =
      uint64_t{heartbeats.own_disk_count} * 4 > uint64_t{heartbeats.leader_disk_count} * 5;
  const bool is_report_lost = heartbeats.has_unanswered_report &&
                              heartbeats.own_disk_count > heartbeats.leader_disk_count &&
                              read_time_ >= next_report_takeover_time_;
  if (!is_leader_isolated && !is_report_lost) {
    isolation_start_time_.reset();
    return false;
  }
  if (!isolation_start_time_) isolation_start_time_ = read_time_;
  if (read_time_ - *isolation_start_time_ < get_timeout(kIdleTimeout, heartbeats.is_leader_needed))
    return false;
  is_report_takeover_ = !is_leader_isolated;
  return true;
}

bool TakeoverPolicy::is_heartbeat_overdue(MonotonicTime now) const {
  return heartbeat_time_ && now - *heartbeat_time_ > 2 * kLogPollInterval;
}

bool TakeoverPolicy::may_postpone_read(MonotonicTime now,
                                       const HeartbeatSummary& heartbeats) const {
  return !heartbeats.is_leader_needed && heartbeat_time_ && !is_heartbeat_overdue(now) &&
         now - std::min(read_time_, append_time_) < kIdleAppendInterval;
}

Duration TakeoverPolicy::get_poll_interval(MonotonicTime now) const {
  return is_heartbeat_overdue(now) ? kLogPollInterval / 5 : kLogPollInterval;
}

Duration TakeoverPolicy::get_timeout(Duration urgent_timeout, bool is_leader_needed) const {
  if (is_bug_seeded("waiting_server_does_not_hasten_takeover")) is_leader_needed = false;
  const Duration timeout = is_leader_needed ? urgent_timeout : kIdleTimeout;
  const Duration allowance = kAllowancePerVolume * (volume_count_ + 1);
  const Duration max_timeout = std::min(
      kMaxRecordInterval + kOverloadBackoffFactor * overload_busy_time_, kMaxOverloadTimeout);
  const double backoff_seconds =
      std::min(to_seconds(allowance) * std::pow(kBackoffFactor, takeover_count_),
               to_seconds(max_timeout - timeout));
  return std::max(timeout + std::max(allowance, from_seconds(backoff_seconds)),
                  get_unproductive_timeout(unproductive_takeover_count_));
}

}  // namespace buddy
