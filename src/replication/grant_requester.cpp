#include "replication/grant_requester.h"

#include "rpc/timing.h"

namespace buddy {
namespace {

constexpr Duration kRequestRepeatInterval = 1s;
constexpr Duration kExclusionDuration = 5s;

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
  std::erase_if(exclusion_ends_, [now](const auto& exclusion) { return exclusion.second <= now; });
  for (const auto& [disk, end] : exclusion_ends_) request.add_excluded_disks(to_integer(disk));
  return std::nullopt;
}

void GrantRequester::delay_next_attempt(Duration delay) {
  cancel_request();
  next_attempt_time_ = host_.get_runtime().get_time() + delay;
}

void GrantRequester::record_candidate_failure(DiskId candidate) {
  exclusion_ends_[candidate] = host_.get_runtime().get_time() + kExclusionDuration;
  delay_next_attempt(++failure_count_ == 1 ? Duration::zero()
                                           : add_jitter(host_.get_runtime(), kFailureTimeout));
}

bool GrantRequester::is_excluded(DiskId candidate) const {
  const auto found = exclusion_ends_.find(candidate);
  return found != exclusion_ends_.end() && host_.get_runtime().get_time() < found->second;
}

void GrantRequester::reset() {
  delay_next_attempt(Duration::zero());
  failure_count_ = 0;
  exclusion_ends_.clear();
}

}  // namespace buddy
