#include "control/log/takeover_policy.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/seeded_bug.h"

namespace buddy {
namespace {

// A takeover interrupts the fills, so it is worth haste only while a server waits for the leader.
constexpr Duration kUrgentTimeout = 300ms;
constexpr Duration kIdleTimeout = 1500ms;
// The leader's work in an outage delays its appends in proportion to the volumes. Each takeover
// multiplies this allowance by kBackoffFactor, until a leader appends steadily for kSteadyPeriod.
constexpr Duration kAllowancePerVolume = 1us;
constexpr double kBackoffFactor = 3;
constexpr Duration kMaxAllowance = 15s;
constexpr Duration kSteadyPeriod = 5s;
// After the timeout, this many quick reads must find no record. A log that is slow, or has just
// elected its own leader, thus has time for the leader's append.
constexpr uint32_t kConfirmationReadCount = 7;
// The stall bound holds up to this latency of the log, where that many reads would take too long.
// Consecutive reads within it suffice once they span the longest gap between two records.
constexpr Duration kMaxLogLatency = 300ms;
constexpr Duration kMaxConfirmationTime = 2 * kMaxLogLatency + kLivenessInterval;

}  // namespace

// The record may have been stored long before an election in the log made it readable. Dating it
// from the previous read lets that election and the timeout overlap.
void TakeoverPolicy::record_append(MonotonicTime now, bool is_takeover, size_t volume_count) {
  progress_time_ = read_time_;
  late_read_count_ = 0;
  volume_count_ = volume_count;
  if (now - std::exchange(append_time_, now) >= kUrgentTimeout) series_start_time_ = now;
  if (is_takeover) {
    ++takeover_count_;
    series_start_time_ = now;
    restart_timeout(now);
  } else if (now - series_start_time_ >= kSteadyPeriod &&
             !is_bug_seeded("steady_leader_keeps_takeover_backoff")) {
    takeover_count_ = 0;
  }
}

void TakeoverPolicy::restart_timeout(MonotonicTime now) {
  progress_time_ = read_time_ = now;
  late_read_count_ = 0;
  isolation_start_time_.reset();
}

bool TakeoverPolicy::should_take_over(MonotonicTime read_start_time,
                                      const HeartbeatSummary& heartbeats) {
  const bool is_log_slow = read_start_time - read_time_ > kMaxLogLatency + kLogPollInterval;
  // The confirmation overlaps the time until a server reports that it waits.
  const bool was_silent = get_silence() >= get_timeout(/*is_server_waiting=*/true);
  read_time_ = std::max(read_time_, read_start_time);
  const bool is_late = get_silence() >= get_timeout(heartbeats.is_server_waiting);
  late_read_count_ = is_late ? late_read_count_ + 1 : 0;
  if (!was_silent || is_log_slow) confirmation_start_time_ = read_time_;
  if (late_read_count_ >= kConfirmationReadCount ||
      (is_late && read_time_ >= confirmation_start_time_ + kMaxConfirmationTime)) {
    return true;
  }

  if (uint64_t{heartbeats.own_disk_count} * 4 <= uint64_t{heartbeats.leader_disk_count} * 5) {
    isolation_start_time_.reset();
    return false;
  }
  if (!isolation_start_time_) isolation_start_time_ = read_time_;
  return read_time_ - *isolation_start_time_ >= get_timeout(/*is_server_waiting=*/false);
}

Duration TakeoverPolicy::get_poll_interval() const {
  return late_read_count_ > 0 ? kLogPollInterval / kConfirmationReadCount : kLogPollInterval;
}

Duration TakeoverPolicy::get_timeout(bool is_server_waiting) const {
  const double allowance_seconds = to_seconds(kAllowancePerVolume * (volume_count_ + 1)) *
                                   std::pow(kBackoffFactor, takeover_count_);
  if (is_bug_seeded("waiting_server_does_not_hasten_takeover")) is_server_waiting = false;
  return (is_server_waiting ? kUrgentTimeout : kIdleTimeout) +
         from_seconds(std::min(allowance_seconds, to_seconds(kMaxAllowance)));
}

}  // namespace buddy
