#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "common/units.h"
#include "health/health_estimator.h"

namespace buddy {

// While it is needed, a leader appends a record this often, which proves that it reaches the log.
inline constexpr Duration kLivenessInterval = 100ms;
// Between a standby's reads, and between the leader's heartbeats to the standbys.
inline constexpr Duration kLogPollInterval = 50ms;
// A deposed leader sends no rate lease later than this after its successor's planner has started.
inline constexpr Duration kLeadershipTimeout = 1s;
// The stall bound holds up to this latency of the log, and up to this processor time of the leader
// between two of the log's answers.
inline constexpr Duration kMaxLogLatency = 300ms;
// While the leader is not needed, it appends and the standbys read this often. The slowest log
// takes as long, so no timeout depends on this interval.
inline constexpr Duration kIdleAppendInterval = kMaxLogLatency;
// The verdict warns before kMaxLogLatency is reached.
inline constexpr Duration kSlowLogLatency = kMaxLogLatency / 2;

// What the servers' heartbeats and the log tell a standby.
struct HeartbeatSummary {
  // The reachable disks, according to the leader's last record and to this standby.
  uint32_t leader_disk_count = 0;
  uint32_t own_disk_count = 0;
  // See HeartbeatMonitor.
  bool is_leader_needed = false;
  bool has_silent_zone = false;
  bool has_unanswered_report = false;
};

// Decides when a standby replaces the leader, which is when:
//
// - its heartbeats and its records have stopped together;
// - its records have stopped for longer than a slow log explains; or
// - it hears far fewer disks than this standby, or any fewer while a report is unanswered.
//
// Safety does not depend on it: the log's compare-and-swap fences the old leader.
class TakeoverPolicy {
 public:
  explicit TakeoverPolicy(MonotonicTime now);

  // The leader of the current term has sent a heartbeat.
  void record_heartbeat(MonotonicTime now);
  // A record has been applied, as a standby or as the leader. `is_takeover` if it began a term.
  void record_append(MonotonicTime now, bool is_takeover, size_t volume_count);
  // As the leader, this controller has used `busy_time` of processor time between two answers of
  // the log. Unlike elapsed time, that excludes pauses and partitions.
  void record_busy_time(Duration busy_time);
  // This controller's takeover has succeeded.
  void record_leadership(MonotonicTime now);
  // Gives the leader a whole timeout from `now`.
  void restart_timeout(MonotonicTime now);

  // A read that began at `read_start_time` has reached the head of the log.
  bool should_take_over(MonotonicTime read_start_time, const HeartbeatSummary& heartbeats);
  // Whether the leader has timed out at `time`, provided that the log has no further record.
  bool is_leader_silent(MonotonicTime time, const HeartbeatSummary& heartbeats) const;
  // Whether the leader is idle and healthy, and its next record is not yet due.
  bool may_postpone_read(MonotonicTime now, const HeartbeatSummary& heartbeats) const;
  bool is_heartbeat_late(MonotonicTime now) const {
    return heartbeat_time_ && now - *heartbeat_time_ > kLogPollInterval * 3 / 2;
  }
  // Until the next read.
  Duration get_poll_interval(MonotonicTime now) const;
  // The time without a heartbeat or a record, as of the last call of should_take_over.
  Duration get_silence() const { return read_time_ - progress_time_; }

 private:
  bool is_heartbeat_overdue(MonotonicTime now) const;
  Duration compute_log_silence(MonotonicTime time) const;
  Duration get_timeout(Duration urgent_timeout, bool is_leader_needed) const;

  // The leader is known to have been alive after this time.
  MonotonicTime progress_time_;
  // When the last read that reached the head began.
  MonotonicTime read_time_;
  // The part of the time since the last record in which the log has answered.
  Duration log_silence_{};
  // Unset unless the leader's heartbeats reach this standby, because their absence then means
  // nothing.
  std::optional<MonotonicTime> heartbeat_time_;
  HealthEstimator heartbeat_estimator_;
  // Since when the leader has heard fewer disks than this standby.
  std::optional<MonotonicTime> isolation_start_time_;
  // Whether only an unanswered report caused the last decision to take over.
  bool is_report_takeover_ = false;
  MonotonicTime next_report_takeover_time_ = MonotonicTime::min();

  size_t volume_count_ = 0;
  // The takeovers since a leader last appended steadily.
  uint32_t takeover_count_ = 0;
  // This controller's longest busy time as an overloaded leader since then, or 0.
  Duration overload_busy_time_{};
  // The takeovers since the leader last appended another record or was not needed, or a read was
  // slow.
  uint32_t unproductive_takeover_count_ = 0;
  MonotonicTime takeover_time_{};
  // When the leader was last needed, or the timeout was restarted. A controller that has just
  // resumed has no current heartbeats, so only a longer time shows that the leader is not needed.
  MonotonicTime needed_time_{};
  // The last record, and the first of its series: one term's records without a long interval.
  MonotonicTime append_time_{};
  MonotonicTime series_start_time_{};
};

}  // namespace buddy
