#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "common/units.h"

namespace buddy {

// An idle leader appends an empty record this often, which proves that it is alive.
inline constexpr Duration kLivenessInterval = 100ms;
// The pause between a standby's reads.
inline constexpr Duration kLogPollInterval = 50ms;

// What the servers' heartbeats tell a standby about a silent leader.
enum class FleetEvidence {
  kNone,
  // Over 10% of the disks that the leader last heard are unreachable, so volumes are waiting.
  kOutage,
  // Most disks have lost their session, as when the leader's process has ended.
  kLeaderless,
};

FleetEvidence assess_fleet(uint32_t leader_disk_count, uint32_t own_disk_count,
                           uint32_t leaderless_disk_count);

// Decides when a standby replaces the leader. Safety does not depend on it: the log's
// compare-and-swap fences the old leader. While the log is fast, earlier events lengthen the
// timeout only to a maximum that keeps the stall bound. The one exception is record_return.
class TakeoverPolicy {
 public:
  TakeoverPolicy(uint32_t controller_index, MonotonicTime now)
      : controller_index_(controller_index),
        progress_time_(now),
        head_time_(now),
        read_end_time_(now) {}

  // Restarts the timeout. `is_same_leader` says that the leader has ended its own silence. Such
  // silences lengthen the timeout for a while, because that leader is slow and not dead.
  void record_progress(MonotonicTime now, bool is_same_leader);
  // A new leader starts with every server's registration and the requests of a whole outage, which
  // delay its appends in proportion to `volume_count`. Deposing it would repeat all of that work.
  void record_new_leader(MonotonicTime now, size_t volume_count);
  // The term has changed, or a takeover has failed. Repeated ones lengthen the timeout, so that a
  // slow log or an overloaded leader does not cause endless takeovers.
  void record_contention(MonotonicTime now);
  // A deposed leader has taken over again. Many such returns with no steady leader in between mean
  // that the takeovers themselves overload each leader. They lengthen the timeout beyond its
  // maximum, and the more volumes there are, the fewer of them it takes.
  void record_return() { ++return_count_; }
  // A record has been applied, as a standby or as the leader. A steady series cancels the returns.
  void record_append(MonotonicTime now);

  // A read between the two times has found the head unchanged.
  bool is_leader_silent(MonotonicTime read_start_time, MonotonicTime now, FleetEvidence evidence);
  // As of the last call of is_leader_silent.
  Duration get_silence() const { return silence_; }
  // Whether the leader has for some time heard far fewer disks than this standby.
  bool is_leader_isolated(uint32_t leader_disk_count, uint32_t own_disk_count, MonotonicTime now);

 private:
  Duration get_timeout(MonotonicTime now, FleetEvidence evidence);
  Duration get_overload_timeout() const;

  uint32_t controller_index_;
  MonotonicTime progress_time_;
  // When the head was last read, plus kLivenessInterval for each record since.
  MonotonicTime head_time_;
  // How long before progress_time_ the last record was probably appended.
  Duration backdating_{};
  Duration silence_{};
  MonotonicTime read_end_time_;
  // The longest recent silence of a live leader, and when it is forgotten.
  Duration longest_silence_{};
  MonotonicTime longest_silence_expiry_time_{};
  MonotonicTime new_leader_end_time_{};
  Duration new_leader_timeout_{};
  std::deque<MonotonicTime> contention_times_;
  size_t return_count_ = 0;
  // The last record, and the first of its series: one term's records without a long interval.
  MonotonicTime append_time_{};
  MonotonicTime series_start_time_{};
  std::deque<MonotonicTime> slow_read_times_;
  std::optional<MonotonicTime> isolation_start_time_;
};

}  // namespace buddy
