#pragma once

#include <optional>

#include "health/stall_bound.h"

namespace buddy {

// Measures the part of a very long network time that a client's own requests do not cause. Replies
// cannot tell that from a queue. So the client pauses for one network time, which empties its part
// of any queue, and then sends a single attempt as a probe.
//
// A pause disturbs a saturated link, so it needs a delay that no queue readily explains: a steady
// one, which has begun at once or has outlasted a window's decreases. See
// journal/decisions/queue-or-path.md.
class PathDelay {
 public:
  // Beyond get_delay(), a longer time is late. The network is then outside the stall bound's
  // conditions, and the minimum rates of many volumes would keep it there.
  static constexpr Duration kCollapseLatency = 1s;
  // A longer pause could outlast its cause by more than the stall bound.
  static constexpr Duration kMaxNetworkTime = kStallBound - kMaxDetectionTime;
  // No pause begins for this long after an unanswered probe, or after late replies have ended.
  static constexpr Duration kRetryInterval = 10s;

  struct Sample {
    Duration network_time{};
    MonotonicTime send_time{};
    MonotonicTime reply_time{};
    bool is_window_minimal = false;  // The volume's window cannot shrink further.
  };

  // The lowest network time since the last late probe, or zero if there was none.
  Duration get_delay() const { return delay_; }
  // When a probe last raised get_delay().
  MonotonicTime get_increase_time() const { return increase_time_; }

  // Whether a volume must send nothing now. One whose `last_reply_time` precedes the late replies
  // may have a timely path, and never pauses.
  bool is_paused(MonotonicTime last_reply_time, MonotonicTime now) const;
  // A volume that never pauses may be unavailable, so its attempt is no probe.
  void record_attempt(MonotonicTime last_reply_time, MonotonicTime now);
  void add_sample(const Sample& sample);

 private:
  struct Pause {
    MonotonicTime probe_time{};
    MonotonicTime end_time{};  // If the probe is not answered.
    bool is_probe_sent = false;
  };

  // The replies since the last timely one.
  struct LatePeriod {
    MonotonicTime start_time{};
    bool has_risen = false;  // As the delay of a growing queue does.
    // The lowest network time of each later round trip has been close to this one's.
    Sample steady_sample;
    MonotonicTime steady_reply_time{};  // Of the latest such reply.
    std::optional<Pause> pause;
  };

  bool has_late_reply(MonotonicTime last_reply_time) const {
    return late_period_ && last_reply_time >= late_period_->start_time;
  }
  void extend_late_period(const Sample& sample);
  void handle_late_probe(const Sample& sample);
  void start_pause(const Sample& sample, MonotonicTime probe_time);

  Duration delay_{};
  MonotonicTime increase_time_ = MonotonicTime::min();
  MonotonicTime retry_time_ = MonotonicTime::min();
  std::optional<LatePeriod> late_period_;
};

}  // namespace buddy
