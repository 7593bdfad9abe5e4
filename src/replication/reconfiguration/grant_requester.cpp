#include "replication/reconfiguration/grant_requester.h"

#include <algorithm>

#include "rpc/timing.h"

namespace buddy {
namespace {

constexpr Duration kRequestRepeatInterval = 1s;
constexpr Duration kExclusionDuration = 5s;
// Longer than the interval in which the other member repeats a request that a grant excludes.
constexpr Duration kMinBackOff = kHeartbeatInterval;

}  // namespace

std::optional<MonotonicTime> GrantRequester::request(proto::ProposalReason reason,
                                                     Epoch known_epoch, bool is_restarted,
                                                     bool has_epoch_ended) {
  Runtime& runtime = host_.get_runtime();
  const MonotonicTime now = runtime.get_time();
  // A refused directive must not delay a failover.
  if (reason_ == proto::REASON_DIRECTIVE && reason != reason_) next_attempt_time_ = now;
  if (now < next_attempt_time_) return next_attempt_time_;
  if (attempt_ == 0 || reason != reason_) {
    attempt_ = runtime.generate_random() | 1;
    attempt_start_time_ = now;
    reason_ = reason;
    sent_session_ = 0;
  }
  const uint64_t session = host_.get_control_session();
  if (session == 0 || (session == sent_session_ && now < repeat_time_)) return std::nullopt;
  sent_session_ = session;
  repeat_time_ = now + add_jitter(runtime, 2 * kRequestRepeatInterval);

  proto::PartnerRequest& request = *host_.get_control_batch().add_partner_requests();
  request.set_volume(to_integer(volume_));
  request.set_attempt(attempt_);
  request.set_known_epoch(to_integer(known_epoch));
  request.set_reason(reason);
  request.set_is_restarted(is_restarted);
  request.set_has_epoch_ended(has_epoch_ended);
  erase_expired_failures();
  for (const Failure& failure : failures_) {
    if (failure.is_excluded) {
      request.add_excluded_disks(to_integer(failure.link->get_peer()));
    } else {
      request.set_had_unreachable_candidate(true);
    }
  }
  return std::nullopt;
}

void GrantRequester::cancel_request() {
  attempt_ = 0;
  if (!failures_.empty()) erase_expired_failures();
}

void GrantRequester::delay_next_attempt(Duration delay) {
  cancel_request();
  next_attempt_time_ = host_.get_runtime().get_time() + delay;
}

void GrantRequester::record_candidate_failure(std::shared_ptr<PeerLink> candidate) {
  std::erase_if(failures_, [&](const Failure& failure) { return failure.link == candidate; });
  const bool is_excluded = candidate->is_reachable();
  failures_.push_back(
      {std::move(candidate), is_excluded, host_.get_runtime().get_time() + kExclusionDuration});
  if (++failure_count_ == 1) return delay_next_attempt(Duration::zero());
  const Duration attempt_duration = host_.get_runtime().get_time() - attempt_start_time_;
  delay_next_attempt(
      std::max(add_jitter(host_.get_runtime(), kFailureTimeout) - attempt_duration, kMinBackOff));
}

bool GrantRequester::is_excluded(DiskId candidate) const {
  return std::ranges::any_of(failures_, [&](const Failure& failure) {
    return failure.is_excluded && failure.link->get_peer() == candidate &&
           host_.get_runtime().get_time() < failure.expiry;
  });
}

void GrantRequester::connect_to_alternatives(const proto::Grant& grant) {
  if (grant.alternatives().empty() || failures_.empty()) return;
  alternatives_.clear();
  for (const uint64_t disk : grant.alternatives())
    alternatives_.push_back(host_.get_link(DiskId{disk}));
}

void GrantRequester::reset() {
  delay_next_attempt(Duration::zero());
  failure_count_ = 0;
  failures_.clear();
  alternatives_.clear();
}

void GrantRequester::erase_expired_failures() {
  const MonotonicTime now = host_.get_runtime().get_time();
  std::erase_if(failures_, [now](const Failure& failure) { return failure.expiry <= now; });
  if (failures_.empty()) alternatives_.clear();
}

}  // namespace buddy
