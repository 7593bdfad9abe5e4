#include "control/log/takeover_policy.h"

#include <algorithm>
#include <utility>
#include "common/seeded_bug.h"

namespace buddy {
namespace {

constexpr Duration kSilenceTimeout = 450ms;
constexpr Duration kStaggerInterval = 75ms;
// Added to the timeout before a leader counts as isolated. It outlasts a reconnection.
constexpr Duration kIsolationDelay = 1s;
// Leaves a live leader one liveness interval and one poll to append after the log has recovered.
constexpr Duration kMaxBackdating = 300ms;
constexpr Duration kNewLeaderPeriod = 3s;
constexpr Duration kNewLeaderTimeoutPerVolume = 15us;
constexpr Duration kContentionWindow = 20s;
// The timeout doubles with each contention in the window after the first two, up to this many.
constexpr size_t kMaxContentionCount = 4;
// Without evidence from the fleet, the timeout doubles with each slow or failed read in the window.
constexpr Duration kSlowReadInterval = 250ms;
constexpr Duration kSlowReadWindow = 10s;
constexpr size_t kMaxSlowReadCount = 4;
// After this long without a slow read, the stall bound applies again.
constexpr Duration kLogRecoveryPeriod = 1s;
constexpr Duration kSilenceWindow = 30s;
constexpr int kSilenceFactor = 3;
// Leaves about 3 s of the stall bound for a failover after the takeover.
constexpr Duration kMaxTimeout = 1800ms;
constexpr Duration kMaxNewLeaderTimeout = 3s;
// The new leader's timeout, or kMinOverloadTimeout, doubles with each return after this many.
constexpr size_t kFreeReturnCount = 3;
constexpr Duration kMinOverloadTimeout = 15ms;
constexpr Duration kMaxOverloadTimeout = 14'400ms;
constexpr size_t kMaxDoublingCount = 10;
// Outlasts the work that a takeover causes.
constexpr Duration kSteadyPeriod = 5s;

// Drops the events before `start_time`. Returns kSilenceTimeout, doubled for each remaining event
// after the first `free_count`.
Duration get_doubled_timeout(std::deque<MonotonicTime>& event_times, MonotonicTime start_time,
                             size_t free_count, size_t max_count) {
  while (!event_times.empty() &&
         (event_times.front() < start_time || event_times.size() > max_count)) {
    event_times.pop_front();
  }
  return kSilenceTimeout * (1 << (std::max(event_times.size(), free_count) - free_count));
}

// The timeout is at least this multiple of the longest recent silence of a live leader.
int get_silence_factor(FleetEvidence evidence) {
  if (evidence == FleetEvidence::kLeaderless) return 0;
  return evidence == FleetEvidence::kOutage ? 1 : kSilenceFactor;
}

}  // namespace

FleetEvidence assess_fleet(uint32_t leader_disk_count, uint32_t own_disk_count,
                           uint32_t leaderless_disk_count) {
  if (leaderless_disk_count > own_disk_count / 2) return FleetEvidence::kLeaderless;
  const bool is_outage = uint64_t{own_disk_count} * 10 < uint64_t{leader_disk_count} * 9;
  return is_outage ? FleetEvidence::kOutage : FleetEvidence::kNone;
}

void TakeoverPolicy::record_progress(MonotonicTime now, bool is_same_leader) {
  const Duration silence = std::exchange(silence_, {});
  // The leader's last record may become readable only after etcd's election. Dating it from then
  // would make the two timeouts run one after the other.
  head_time_ = is_same_leader ? head_time_ + kLivenessInterval : now;
  progress_time_ = now;
  backdating_ = std::clamp<Duration>(now - head_time_, 0s, kMaxBackdating);
  if (is_same_leader && (silence >= longest_silence_ || now >= longest_silence_expiry_time_)) {
    longest_silence_ = silence;
    longest_silence_expiry_time_ = now + kSilenceWindow;
  }
}

void TakeoverPolicy::record_new_leader(MonotonicTime now, size_t volume_count) {
  new_leader_end_time_ = now + kNewLeaderPeriod;
  new_leader_timeout_ =
      std::min<Duration>(kNewLeaderTimeoutPerVolume * volume_count, kMaxNewLeaderTimeout);
  series_start_time_ = now;
}

void TakeoverPolicy::record_append(MonotonicTime now) {
  if (now - std::exchange(append_time_, now) >= kSilenceTimeout) series_start_time_ = now;
  if (now - series_start_time_ >= kSteadyPeriod &&
      !is_bug_seeded("steady_leader_keeps_overload_timeout"))
    return_count_ = 0;
}

void TakeoverPolicy::record_contention(MonotonicTime now) {
  contention_times_.push_back(now);
  isolation_start_time_.reset();
}

bool TakeoverPolicy::is_leader_silent(MonotonicTime read_start_time, MonotonicTime now,
                                      FleetEvidence evidence) {
  head_time_ = read_start_time;
  silence_ = read_start_time - progress_time_;
  if (now - std::exchange(read_end_time_, now) >= kSlowReadInterval)
    slow_read_times_.push_back(now);
  // A log that reads slowly also delays the leader's appends.
  const Duration timeout = get_timeout(now, evidence) + 2 * (now - read_start_time);
  Duration slow_log_timeout =
      get_doubled_timeout(slow_read_times_, now - kSlowReadWindow, 0, kMaxSlowReadCount);
  if (!slow_read_times_.empty() && now - slow_read_times_.back() >= kLogRecoveryPeriod &&
      !is_bug_seeded("recovered_log_delays_takeover")) {
    slow_log_timeout = std::min(slow_log_timeout, kMaxTimeout);
  }
  if (evidence == FleetEvidence::kNone) return silence_ >= std::max(timeout, slow_log_timeout);
  return silence_ + backdating_ >= timeout;
}

bool TakeoverPolicy::is_leader_isolated(uint32_t leader_disk_count, uint32_t own_disk_count,
                                        MonotonicTime now) {
  if (uint64_t{own_disk_count} * 4 <= uint64_t{leader_disk_count} * 5) {
    isolation_start_time_.reset();
    return false;
  }
  if (!isolation_start_time_) isolation_start_time_ = now;
  return now - *isolation_start_time_ >= get_timeout(now, FleetEvidence::kNone) + kIsolationDelay;
}

Duration TakeoverPolicy::get_timeout(MonotonicTime now, FleetEvidence evidence) {
  const Duration timeout = std::max(
      {get_doubled_timeout(contention_times_, now - kContentionWindow, 2, kMaxContentionCount),
       get_silence_factor(evidence) * longest_silence_,
       progress_time_ < new_leader_end_time_ ? new_leader_timeout_ : 0s});
  const Duration max_timeout = is_bug_seeded("slow_leader_delays_takeover")
                                   ? timeout
                                   : std::max(kMaxTimeout, new_leader_timeout_);
  return std::max(std::min(timeout, max_timeout), get_overload_timeout()) +
         kStaggerInterval * controller_index_;
}

Duration TakeoverPolicy::get_overload_timeout() const {
  if (return_count_ <= kFreeReturnCount) return 0s;
  const size_t doubling_count = std::min(return_count_ - kFreeReturnCount, kMaxDoublingCount);
  const Duration min_timeout =
      is_bug_seeded("few_returns_delay_takeover") ? kSilenceTimeout : kMinOverloadTimeout;
  return std::min(std::max(new_leader_timeout_, min_timeout) * (1 << doubling_count),
                  kMaxOverloadTimeout);
}

}  // namespace buddy
