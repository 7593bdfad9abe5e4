#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <utility>

#include "health/stall_bound.h"
#include "rpc/control.pb.h"
#include "rpc/timing.h"
#include "runtime/runtime.h"

namespace buddy {

// Decides when a server's batch leaves for the leader, which pays more for a packet than for a
// request. That is at the end of the loop iteration, except in a mass failover:
//
// - While reports of waiting volumes are unanswered, so that batches grow with the leader's
// backlog.
// - Just after the leader has announced one, because links fail and prepares finish one at a time.
//
// While the path to the leader is late, the server's host or network is short of capacity, so a
// batch waits for kHeartbeatInterval.
class BatchTimer {
 public:
  BatchTimer(Runtime& runtime, std::function<void()> send_batch)
      : runtime_(runtime), timer_(runtime.create_timer(std::move(send_batch))) {}

  // Call it whenever something is added to the batch.
  void start() {
    if (!timer_->is_started()) timer_->start(get_delay());
  }
  void expedite() {
    if (timer_->is_started()) timer_->start(0s);
  }
  // For a new session.
  void reset() {
    timer_->stop();
    has_unanswered_reports_ = has_unanswered_requests_ = false;
    mass_failover_end_time_ = {};
  }

  void record_sent_batch(const proto::ServerMessage& batch) {
    if (!is_awaiting_reply()) request_time_ = runtime_.get_time();
    has_unanswered_reports_ |=
        !std::ranges::all_of(batch.partner_requests(), &proto::PartnerRequest::is_idle);
    has_unanswered_requests_ |= batch.partner_requests_size() + batch.commit_requests_size() > 0;
  }
  void handle_message(const proto::ControllerMessage& message) {
    mass_failover_end_time_ =
        message.is_mass_failover() ? runtime_.get_time() + kMassFailoverPeriod : MonotonicTime();
    const Duration delay = 1us * message.batch_delay_microseconds();
    mass_failover_delay_ =
        delay > 0s ? std::min(delay, kMaxMassFailoverDelay) : kMaxMassFailoverDelay;
    if (message.echoed_time() != 0) record_echo(MonotonicTime(Duration(message.echoed_time())));
    has_unanswered_requests_ = false;
    if (std::exchange(has_unanswered_reports_, false) && !is_path_late()) expedite();
  }
  // A recent round trip to the leader, or 0 without a sample.
  Duration get_round_trip() const {
    return runtime_.get_time() < sample_expiry_ ? round_trip_ : 0s;
  }
  // The leader's backlog also delays its announcement, so a late reply counts as one.
  bool is_mass_failover() const {
    const MonotonicTime now = runtime_.get_time();
    return now < mass_failover_end_time_ ||
           (is_awaiting_reply() && now - request_time_ >= 2 * kMaxReplyDelay);
  }
  // No message has arrived since a request left.
  bool is_awaiting_reply() const { return has_unanswered_reports_ || has_unanswered_requests_; }

 private:
  static constexpr Duration kMaxReplyDelay = kMaxRoundTrip;
  // Outlasts a report's time in the leader's queue. The next message may end it sooner.
  static constexpr Duration kMassFailoverPeriod = 5s;
  static constexpr Duration kMaxMassFailoverDelay = 30ms;
  // Outlasts the interval between the refusals of a repeated report.
  static constexpr Duration kSampleLifetime = 2 * kReportRepeatInterval;

  void record_echo(MonotonicTime echoed_time) {
    const MonotonicTime now = runtime_.get_time();
    const Duration round_trip = now - std::clamp(echoed_time, now - kStallBound, now);
    // The samples of a queue vary, so a shorter one replaces the last only if it is late too.
    if (round_trip < std::min(get_round_trip(), kMaxRoundTrip)) return;
    round_trip_ = round_trip;
    sample_expiry_ = now + kSampleLifetime;
  }
  bool is_path_late() const { return get_round_trip() > kMaxRoundTrip; }
  Duration get_delay() const {
    if (has_unanswered_reports_) return kMaxReplyDelay;
    if (is_path_late()) return kHeartbeatInterval;
    return is_mass_failover() ? mass_failover_delay_ : 0s;
  }

  Runtime& runtime_;
  std::unique_ptr<Timer> timer_;
  bool has_unanswered_reports_ = false;
  bool has_unanswered_requests_ = false;
  // Of the oldest unanswered request.
  MonotonicTime request_time_{};
  MonotonicTime mass_failover_end_time_{};
  Duration mass_failover_delay_ = kMaxMassFailoverDelay;
  Duration round_trip_{};
  MonotonicTime sample_expiry_ = MonotonicTime::min();
};

}  // namespace buddy
