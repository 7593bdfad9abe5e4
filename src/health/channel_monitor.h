#pragma once

#include <memory>
#include <optional>

#include "health/health_estimator.h"
#include "health/stall_bound.h"
#include "runtime/runtime.h"

namespace buddy {

// Estimates the health of the path to one process, over any number of connections.
//
// While requests are outstanding, any received byte is progress. After a third of the timeout
// without progress the monitor sends a ping, which tells a slow peer from a silent one. A peer is
// unreachable from the timeout or from a refused connection, until it echoes a ping.
class ChannelMonitor {
 public:
  class Owner {
   public:
    // MonotonicTime::min() without a connection.
    virtual MonotonicTime get_last_receive_time() const = 0;
    // Calls record_ping(), also if there is no connection.
    virtual void send_ping() = 0;
    virtual void handle_health_change() = 0;
    // For how long the owner's own delay explains a wait on any of its paths. It may change at any
    // time. It postpones timeouts and reconnects, and a shorter round trip is not late.
    virtual Duration get_min_timeout() const { return 0s; }
    // From the start of a wait, or from a ping, until the next ping. It may change at any time.
    virtual Duration get_min_ping_interval() const { return 0s; }

   protected:
    ~Owner() = default;
  };

  static constexpr HealthEstimator::Limits kLimits{
      .min_timeout = 150ms, .max_timeout = kMaxDetectionTime / 2, .max_latency = kMaxRoundTrip};
  // After this silence the owner opens a second connection, because TCP's retransmissions back off
  // for minutes. That replaces the first only once its handshake has finished: a queue delays both,
  // and the resends of a new session would lengthen it.
  static constexpr Duration kReconnectTimeout = kMaxDetectionTime;
  // After this silence the owner closes a connection even without a replacement.
  static constexpr Duration kCloseTimeout = 2 * kStallBound;
  // The first ping of a connection is padded beyond a jumbo frame, so that a path that drops large
  // packets stays unreachable.
  static constexpr size_t kPaddingBytes = 9216;

  // Without traffic it pings every `idle_interval`. It starts with an unanswered ping.
  ChannelMonitor(Runtime& runtime, Owner& owner, Duration idle_interval);

  // Whether requests are outstanding.
  void set_waiting(bool is_waiting);
  // A connection attempt counts as a ping too. Returns the time that the echo must carry.
  MonotonicTime record_ping();
  void record_echo(MonotonicTime ping_time);
  // The request of `send_time` was answered, and the network took `round_trip` of that time. This
  // replaces a periodic ping, unless the round trip is long enough to change the timeout.
  void record_reply(MonotonicTime send_time, Duration round_trip);
  // Other paths have `round_trip`, which lengthens the timeout before this one has been measured.
  void record_expected_round_trip(Duration round_trip);
  void record_refusal();
  // Other evidence says that the peer is lost. Until its next echo, only the latest round trip
  // lengthens the timeout.
  void record_suspicion();

  Health get_health() const { return health_; }
  MonotonicTime get_change_time() const { return change_time_; }
  // Of an unreachable peer: how long it had been silent at get_change_time().
  Duration get_detection_time() const {
    return health_ == Health::kUnreachable ? detection_time_ : 0s;
  }
  Duration get_round_trip() const { return round_trip_; }
  bool is_lagging() const { return estimator_.is_lagging(); }
  // A round trip was late within HealthEstimator::kDelayWindow.
  bool was_recently_late() const {
    return runtime_.get_time() < late_time_ + HealthEstimator::kDelayWindow;
  }
  // Whether a queue that this path shares with `other` may explain its round trip. The samples of
  // such a queue vary, so that is ruled out only by two in a row that are slower by
  // kMaxRoundTrip, or by one that is slower by twice as much.
  bool is_delay_similar(const ChannelMonitor& other) const;
  // No ping has been echoed yet, and none is overdue.
  bool is_connecting() const { return !has_echo_ && health_ != Health::kUnreachable; }
  // After a common fault, the other paths may be about to recover too.
  bool has_just_recovered() const { return runtime_.get_time() < recovery_end_time_; }
  bool should_reconnect() const { return is_silent_for(kReconnectTimeout); }
  bool should_close() const { return is_silent_for(kCloseTimeout); }
  // No ping is unanswered, and the round trip was last measured at least `age` ago.
  bool is_sample_older_than(Duration age) const {
    return !unanswered_ping_time_ && runtime_.get_time() >= get_sample_time() + age;
  }

 private:
  bool is_silent_for(Duration duration) const;
  MonotonicTime get_sample_time() const { return std::max(last_ping_time_, sampled_request_time_); }
  Duration get_ping_age() const;
  void record_round_trip(Duration round_trip, MonotonicTime now);
  MonotonicTime get_next_ping_time() const;
  MonotonicTime get_silence_start_time(MonotonicTime ping_time) const;
  MonotonicTime get_overdue_time(MonotonicTime ping_time) const;
  void start_timer(MonotonicTime now);
  void handle_timer();
  bool try_postpone(MonotonicTime min_time);
  void set_health(Health health, Duration detection_time = {});

  Runtime& runtime_;
  Owner& owner_;
  const Duration idle_interval_;
  HealthEstimator estimator_{kLimits};
  Health health_ = Health::kHealthy;
  MonotonicTime change_time_;
  Duration detection_time_{};
  MonotonicTime recovery_end_time_ = MonotonicTime::min();
  bool has_echo_ = false;
  bool is_suspected_ = false;
  Duration round_trip_{};
  Duration previous_round_trip_{};
  MonotonicTime late_time_ = MonotonicTime::min();

  std::optional<MonotonicTime> wait_start_time_;
  std::optional<MonotonicTime> unanswered_ping_time_;
  MonotonicTime last_ping_time_;
  // When the latest request was sent whose reply replaced a ping.
  MonotonicTime sampled_request_time_ = MonotonicTime::min();
  // The deadline has passed, and the bytes that arrived meanwhile are being read.
  bool is_in_grace_period_ = false;
  MonotonicTime timer_deadline_ = MonotonicTime::max();
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
