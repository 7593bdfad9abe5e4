#include "replication/reconfiguration/proposal.h"

#include "common/check.h"
#include "common/seeded_bug.h"
#include "health/stall_bound.h"
#include "replication/reconfiguration/damaged_tail.h"
#include "replication/wire_codec.h"
#include "rpc/server_condition.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

constexpr uint32_t kMaxBackoffCount = 4;

}  // namespace

Proposal::Proposal(ReplicaHost& host, const proto::Grant& grant, const VolumeView& view,
                   std::shared_ptr<PeerLink> link, bool is_restarted,
                   uint32_t repeated_failure_count, bool has_candidate_failed)
    : host_(host),
      grant_(grant),
      volume_(VolumeId{grant.volume()}),
      link_(std::move(link)),
      is_restarted_(is_restarted),
      has_complete_member_(view.is_primary_complete || view.is_buddy_complete),
      initial_candidate_health_(link_->get_health()),
      was_link_lagging_(link_->is_lagging()),
      has_candidate_failed_(has_candidate_failed),
      backoff_(std::min(repeated_failure_count, kMaxBackoffCount) * kAttemptTimeout),
      deadline_(start_time_ + kAttemptTimeout) {
  link_wait_.set_active(true);
  Store& store = host_.get_store();
  const CopyState* copy = store.find_copy(volume_);
  CHECK(copy == nullptr || copy->promise < get_epoch());
  if (copy != nullptr && !view.is_reserved(link_->get_peer()))
    unreserved_flow_.set_bytes_in_flight(copy->tail_bytes);
  store.record_promise(volume_, get_epoch(), link_->get_peer());
  promise_position_ = store.get_position();
  start_sequence_ = choose_start_sequence(*store.find_copy(volume_));
  host_.notify_when_durable(volume_);
}

bool Proposal::try_hold_request(PendingRequest& request) {
  if (request.header.epoch != get_epoch() || is_view_overdue() ||
      held_requests_.size() == kMaxRequestsInFlight) {
    return false;
  }
  view_deadline_ = std::min(view_deadline_, request.arrival_time + kMaxRoundTrip);
  held_requests_.push_back(std::move(request));
  return true;
}

void Proposal::handle_prepare_reply(const PrepareReply& reply) {
  if (step_ != Step::kPreparing) return;
  link_wait_.set_active(false);
  unreserved_flow_.set_bytes_in_flight(0);
  if (reply.outcome != PrepareOutcome::kAccepted) {
    step_ = reply.outcome == PrepareOutcome::kLongerLog ? Step::kCandidateHasLongerLog
                                                        : Step::kCandidateFailed;
    return;
  }
  step_ = Step::kAwaitingSync;
  candidate_position_ = reply.durable_position;
  joined_session_ = link_->get_session();
}

void Proposal::advance() {
  if (host_.get_store().find_copy(volume_)->watermark > start_sequence_) step_ = Step::kSuperseded;
  const MonotonicTime now = host_.get_runtime().get_time();
  if (step_ == Step::kPreparing) {
    // In an overload, a lost segment of a tail explains a short silence. On a link that was
    // congested already, the tails explain any.
    const bool reports_fault = link_->is_reachable() && link_->get_health() > Health::kDegraded;
    const bool is_in_flight =
        !reports_fault && sent_session_ != 0 && link_->get_session() == sent_session_;
    if (link_->is_reachable()) reachable_time_ = now;
    const bool may_be_retransmitted = is_in_flight && grant_.is_cluster_overloaded() &&
                                      !link_->is_reachable() &&
                                      now < reachable_time_ + kReportWindow &&
                                      !is_bug_seeded("retransmitted_prepare_is_abandoned");
    const bool may_be_queued =
        is_in_flight && was_link_lagging_ && !is_bug_seeded("queued_prepare_is_abandoned");
    const bool is_worse = link_->get_health() > initial_candidate_health_ && !may_be_queued &&
                          !may_be_retransmitted && !is_bug_seeded("failing_candidate_is_awaited");
    // A repeated prepare would only add its tail to the queue that delays this one.
    const Duration extension =
        std::clamp(kCongestionFactor * link_->get_round_trip(), kAttemptTimeout, kMaxFailoverTime) -
        kAttemptTimeout;
    const bool is_moving = has_candidate_failed_ && is_tail_moving();
    if (is_moving) deadline_ = now + kAttemptTimeout;
    if ((is_worse && !is_moving) ||
        now >= deadline_ + extension + (may_be_queued ? backoff_ : 0s)) {
      step_ = Step::kCandidateFailed;
    } else if (link_->get_session() != 0 && link_->get_session() != sent_session_ &&
               !link_->has_queued_prepare(volume_)) {
      send_prepare();
    }
  }
  if (step_ == Step::kAwaitingSync &&
      (host_.get_store().get_durable_position() >= promise_position_ ||
       is_bug_seeded("commit_precedes_proposer_sync"))) {
    step_ = Step::kCommitting;
    sent_session_ = 0;
  }
  if (step_ == Step::kCommitting && host_.get_control_session() != 0 &&
      (host_.get_control_session() != sent_session_ || now >= deadline_)) {
    send_commit();
    deadline_ = now + kAttemptTimeout / 2;
  }
}

// A further attempt would only start the same transfer again.
bool Proposal::is_tail_moving() const {
  const MonotonicTime now = host_.get_runtime().get_time();
  return host_.get_store().find_copy(volume_)->tail_bytes > 0 && link_->get_session() != 0 &&
         (link_->has_queued_prepare(volume_) || !link_->is_reachable() || link_->is_lagging()) &&
         to_health(link_->get_condition()) <= Health::kDegraded &&
         now < std::max(link_->get_last_receive_time(), start_time_) + 2 * kMaxDetectionTime &&
         !is_bug_seeded("moving_prepare_is_abandoned");
}

void Proposal::send_prepare() {
  const CopyState& copy = *host_.get_store().find_copy(volume_);
  ProposedLog log = make_proposed_log(copy);
  if (is_bug_seeded("prepare_omits_attachment")) log.attachment = {};
  if (is_bug_seeded("prepare_omits_write_records")) log.attachment.write_records.clear();
  const Sequence keep_through =
      is_bug_seeded("prepare_ignores_keep_through") ? 0 : grant_.keep_through();
  const Prepare prepare{
      .volume = volume_,
      .epoch = get_epoch(),
      .start_sequence = start_sequence_,
      .keep_through = grant_.is_other_member() ? copy.watermark : keep_through,
      .is_other_member = static_cast<uint16_t>(grant_.is_other_member()),
      .is_proposer_truncated = static_cast<uint16_t>(grant_.is_proposer_truncated()),
      .is_proposer_restarted = static_cast<uint16_t>(is_restarted_),
      .has_complete_member = static_cast<uint16_t>(has_complete_member_),
      .restore_point = decode_restore_point(grant_),
      .candidate_incarnation = grant_.candidate_incarnation(),
      .write_record_count = count_write_records(log.attachment, log.tail)};
  sent_session_ = link_->get_session();
  link_->send_prepare(prepare, encode_prepare_payload(log.attachment, log.tail));
}

void Proposal::send_commit() {
  const CopyState& copy = *host_.get_store().find_copy(volume_);
  CHECK_EQ(copy.promise, get_epoch());
  CHECK_EQ(choose_start_sequence(copy), start_sequence_);
  sent_session_ = host_.get_control_session();
  proto::CommitRequest& request = *host_.get_control_batch().add_commit_requests();
  request.set_volume(grant_.volume());
  request.set_attempt(grant_.attempt());
  request.set_epoch(grant_.epoch());
  request.set_start_sequence(start_sequence_);
  request.set_primary_position(host_.get_store().get_durable_position());
  request.set_buddy_position(candidate_position_);
  if (is_restarted_) request.set_watermark_limit(copy.get_last_sequence());
}

}  // namespace buddy
