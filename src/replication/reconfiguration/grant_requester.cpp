#include "replication/reconfiguration/grant_requester.h"

#include <algorithm>

#include "common/seeded_bug.h"
#include "rpc/client_messages.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

constexpr Duration kFailureLifetime = kStallBound;
constexpr Duration kMinRetryDelay = 5ms;

}  // namespace

std::optional<MonotonicTime> GrantRequester::send_request_if_due(PairReport report,
                                                                 Epoch known_epoch, Demand demand,
                                                                 MonotonicTime min_send_time) {
  Runtime& runtime = host_.get_runtime();
  const MonotonicTime now = runtime.get_time();
  const Duration client_age = std::exchange(report.age, {});
  // A client that has confirmed its fault reports an age beyond the controller's delay.
  const bool has_new_complaint =
      client_age > sent_client_age_ && client_age >= sent_client_age_ + retry_delay_;
  const PairReport previous = std::exchange(report_, report);
  if (!previous.has_fault() || report.is_stalled() != previous.is_stalled()) {
    fault_start_time_ = now;
  }
  if (!report.is_needed()) {
    finish_attempt();
    return std::nullopt;
  }
  // An idle volume can wait for its partner to return. In a mass failover, its later report would
  // cost the leader packets of its own.
  if (report.is_stalled() && demand == Demand::kNone && !host_.is_mass_failover() &&
      now < fault_start_time_ + kReportWindow && !is_bug_seeded("idle_volume_fails_over_at_once")) {
    finish_attempt();
    return fault_start_time_ + kReportWindow;
  }
  if (now < min_send_time) {
    finish_attempt();
    return min_send_time;
  }
  if (attempt_ == 0) {
    const bool has_changed = (report != sent_report_ || has_new_complaint) &&
                             !is_bug_seeded("refusal_delays_new_report");
    if (now < next_send_time_ && !has_changed) return next_send_time_;
    if (try_admit_ && !try_admit_(report)) return std::nullopt;
    attempt_ = runtime.generate_random() | 1;
    sent_session_ = 0;
  }

  const uint64_t session = host_.get_control_session();
  // In a mass failover the request is still in the leader's queue, which a repeat would lengthen.
  const bool is_repeat_due = now >= next_send_time_ && !host_.is_mass_failover();
  if (session == 0 || (session == sent_session_ && !is_repeat_due)) return std::nullopt;
  sent_session_ = session;
  sent_report_ = report;
  sent_client_age_ = client_age;
  next_send_time_ = now + add_jitter(runtime, kAttemptTimeout);

  proto::PartnerRequest& request = *host_.get_control_batch().add_partner_requests();
  request.set_volume(to_integer(volume_));
  request.set_attempt(attempt_);
  request.set_known_epoch(to_integer(known_epoch));
  report.age = std::max(report.has_fault() ? now - fault_start_time_ : 0s, client_age);
  encode_report(report, request);
  // A waiting client that has lost its primary tells the buddy.
  const bool has_no_request =
      demand == Demand::kNone || (demand == Demand::kUnknown && report.age >= kHandoverInterval &&
                                  report.client_health == Health::kHealthy);
  request.set_is_idle(has_no_request && report.is_stalled() && !report.has_epoch_ended);
  for (const Failure& failure : failures_) {
    if (failure.was_reachable || is_bug_seeded("returned_candidate_stays_failed")) {
      request.add_failed_candidates(to_integer(failure.link->get_peer()));
    }
  }
  return std::nullopt;
}

void GrantRequester::finish_attempt(Duration delay) {
  attempt_ = 0;
  next_send_time_ = host_.get_runtime().get_time() + delay;
}

void GrantRequester::handle_refusal(const proto::Refusal& refusal) {
  retry_delay_ = std::max<Duration>(1ms * refusal.retry_after_milliseconds(), kMinRetryDelay);
  finish_attempt(retry_delay_ +
                 add_jitter(host_.get_runtime(), std::min(retry_delay_ / 8, kMinRetryDelay)));
}

void GrantRequester::record_candidate_failure(std::shared_ptr<PeerLink> candidate,
                                              bool is_due_to_lag) {
  const bool is_repeated = std::erase_if(failures_, [&](const Failure& failure) {
                             return failure.link == candidate;
                           }) > 0;
  failed_candidates_.insert(candidate->get_peer());
  const bool is_reachable = candidate->is_reachable();
  failures_.push_back({std::move(candidate), is_reachable, is_due_to_lag,
                       host_.get_runtime().get_time() + kFailureLifetime});
  if (is_repeated) ++repeated_failure_count_;
  finish_attempt(is_repeated ? kHeartbeatInterval : 0s);
}

void GrantRequester::expire_failures() {
  const MonotonicTime now = host_.get_runtime().get_time();
  std::erase_if(failures_, [now](const Failure& failure) {
    return failure.expiry <= now || (failure.is_due_to_lag && !failure.link->is_lagging());
  });
}

void GrantRequester::reset() {
  finish_attempt();
  report_ = {};
  failures_.clear();
  repeated_failure_count_ = 0;
  failed_candidates_.clear();
}

}  // namespace buddy
