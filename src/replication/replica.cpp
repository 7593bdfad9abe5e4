#include "replication/replica.h"

#include "common/check.h"
#include "common/log.h"
#include "common/seeded_bug.h"
#include "replication/copy_record.h"
#include "replication/reconfiguration/damaged_tail.h"
#include "replication/wire_codec.h"
#include "rpc/server_condition.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

// How long a directive or a client's handover request is retried.
constexpr Duration kOptionalProposalTimeout = 1s;
// How long a member waits for the commit of its durable prepare before it proposes itself.
constexpr Duration kCommitWaitTimeout = 2 * kFailureTimeout;
// How long a locally durable write waits for a slow buddy before a slow primary replaces it.
// Without that evidence, a fleet in which every disk is saturated would ask for candidates in vain.
constexpr Duration kSlowBuddyTimeout = 1s;
constexpr size_t kMaxUnconfirmedEpochCount = 64;

// The controller chooses a slow disk only if there is no other candidate.
bool accepts_new_roles(proto::ServerCondition condition) {
  return condition == proto::CONDITION_HEALTHY || condition == proto::CONDITION_SLOW_DISK;
}

VolumeView decode_view(const proto::VolumeView& message) {
  VolumeView view{.epoch = Epoch{message.epoch()},
                  .primary = DiskId{message.primary()},
                  .buddy = DiskId{message.buddy()},
                  .is_primary_complete = message.is_primary_complete(),
                  .is_buddy_complete = message.is_buddy_complete(),
                  .is_partner_lost = message.is_partner_lost(),
                  .size_bytes = message.size_bytes()};
  if (message.has_lineage())
    view.lineage = std::make_shared<const proto::Lineage>(message.lineage());
  for (const uint64_t disk : message.retained()) view.retained.push_back(DiskId{disk});
  return view;
}

}  // namespace

template <typename Role>
Role* Replica::find_role(const PeerLink& link, Epoch epoch) {
  Role* role = find_role<Role>();
  return role != nullptr && role->get_epoch() == epoch && &role->get_link() == &link ? role
                                                                                     : nullptr;
}

Replica::Replica(ReplicaHost& host, VolumeId volume)
    : host_(host),
      volume_(volume),
      disk_(host.get_store().get_disk_id()),
      requester_(host, volume) {}

bool Replica::is_disposable() const {
  if (is_member() || has_role() || waiting_prepare_) return false;
  const CopyState* copy = host_.get_store().find_copy(volume_);
  return copy == nullptr || !copy->exists;
}

void Replica::handle_request(PendingRequest request) {
  const bool is_handover = request.header.operation == Operation::kHandover;
  if (is_primary() && !is_handover) return find_role<Primary>()->handle_request(std::move(request));
  const ReplyStatus status = is_primary() ? ReplyStatus::kOk : ReplyStatus::kNotPrimary;
  host_.send_reply(request, {0, status, view_.epoch}, {});
  if (is_handover && find_role<BuddyLog>() != nullptr) {
    handover_end_ = request.arrival_time + kOptionalProposalTimeout;
    poll();
  }
}

void Replica::handle_store_progress() {
  if (auto* primary = find_role<Primary>()) primary->handle_store_progress();
  if (auto* buddy = find_role<BuddyLog>()) buddy->handle_store_progress();
  if (waiting_prepare_) try_accept_prepare();
  if (find_role<Proposal>() != nullptr) poll();
}

void Replica::poll() {
  if (view_.lineage) drop_deleted_snapshots(host_.get_store(), volume_, *view_.lineage);
  if (waiting_prepare_) try_accept_prepare();
  if (host_.get_condition() == proto::CONDITION_FAILED_DISK) {
    requester_.cancel_request();
    return end_role();
  }
  if (waiting_grant_ && !waiting_grant_->link->is_connecting()) {
    const std::unique_ptr<ReceivedGrant> received = std::move(waiting_grant_);
    // Recorded even if the grant is now refused for another reason, such as isolation, or else the
    // controller would name the same candidate again.
    if (!received->link->is_reachable()) requester_.record_candidate_failure(received->link);
    handle_grant(received->message);
  }
  if (auto* primary = find_role<Primary>()) primary->poll();
  if (auto* proposal = find_role<Proposal>()) advance_proposal(*proposal);
  if (find_role<Proposal>() != nullptr) return;

  const MonotonicTime now = host_.get_runtime().get_time();
  // A prepare that was never committed leaves a candidate that receives no further message.
  if (const auto* buddy = find_role<BuddyLog>(); buddy != nullptr && !is_member() &&
                                                 !buddy->get_link().is_reachable() &&
                                                 now > buddy->get_start_time() + 1min) {
    end_role();
  }
  const auto reason = get_proposal_reason(now);
  if (!reason) return requester_.cancel_request();
  if (now < yield_end_ && has_healthy_partner()) {
    requester_.cancel_request();
    return schedule_poll(yield_end_);
  }
  // A new volume has no data that a rollback could have lost.
  const bool is_restarted = is_restarted_ && view_.epoch != Epoch{};
  const bool has_epoch_ended = !has_role() || last_role_epoch_ != view_.epoch;
  if (const auto retry_time =
          requester_.request(*reason, view_.epoch, is_restarted, has_epoch_ended)) {
    schedule_poll(*retry_time);
  }
}

void Replica::end_role() {
  const Leave leave{volume_, get_role_epoch()};
  if (auto* primary = find_role<Primary>()) {
    primary->refuse_all_requests();
    primary->get_link().send_urgent(leave);
  } else if (const auto* buddy = find_role<BuddyLog>()) {
    if (!is_bug_seeded("buddy_leaves_silently")) buddy->get_link().send_urgent(leave);
  } else if (const auto* proposal = find_role<Proposal>()) {
    proposal->get_link().send_urgent(leave);
    if (proposal->get_step() != Proposal::Step::kCommitting) abandon_grant(leave.epoch);
  }
  role_.emplace<std::monostate>();
}

void Replica::handle_view(const proto::VolumeView& message) {
  VolumeView view = decode_view(message);
  const bool is_deleted = view.primary == DiskId{} && view.buddy == DiskId{};
  if (view.epoch < view_.epoch && !is_deleted) return;
  if (view.has_member(disk_) && view.epoch != Epoch{}) {
    if (get_promise() < view.epoch) {
      return host_.retire_disk(fmt::format("volume {}: member of epoch {} with promise {}", volume_,
                                           view.epoch, get_promise()));
    }
    // The copy has been released since, so the view is from a deposed leader.
    if (!host_.get_store().find_copy(volume_)->exists) return;
  }

  store_view(host_.get_store(), message);
  const bool is_new_epoch = view.epoch != view_.epoch;
  view_ = std::move(view);
  const DiskId partner = is_member() ? view_.get_partner(disk_) : DiskId{};
  partner_link_ = partner == DiskId{} ? nullptr : host_.get_link(partner);
  if (is_new_epoch) {
    requester_.reset();
    directive_end_ = handover_end_ = yield_end_ = {};
  }
  const bool is_confirmed = is_bug_seeded("any_view_confirms_restarted_member")
                                ? !unconfirmed_epochs_.empty()
                                : std::ranges::count(unconfirmed_epochs_, view_.epoch) > 0;
  if (is_member() && is_confirmed) {
    is_restarted_ = false;
    unconfirmed_epochs_.clear();
  }

  const auto* proposal = find_role<Proposal>();
  if (proposal != nullptr && proposal->get_epoch() == view_.epoch && !is_deleted) {
    CHECK(proposal->get_step() == Proposal::Step::kCommitting);
    CHECK_EQ(view_.primary, disk_);
    CHECK_EQ(view_.buddy, proposal->get_link().get_peer());
    const uint64_t joined_session = proposal->get_joined_session();
    role_.emplace<Primary>(host_, volume_, view_, partner_link_, joined_session);
    log_event(LogLevel::kInfo, "primary_started", "volume={} epoch={} buddy={:016x} complete={}",
              volume_, view_.epoch, view_.buddy, view_.is_primary_complete);
  } else if (is_deleted || get_role_epoch() < view_.epoch ||
             (proposal != nullptr && (is_new_epoch || !is_member()))) {
    end_role();
  }
  poll();
}

void Replica::handle_grant(const proto::Grant& grant) {
  const Epoch epoch{grant.epoch()};
  if (epoch == get_role_epoch()) return;
  // The need may have passed since the request.
  const MonotonicTime now = host_.get_runtime().get_time();
  if (!requester_.is_awaiting(grant.attempt()) || !get_proposal_reason(now)) {
    requester_.cancel_request();
    return abandon_grant(epoch);
  }
  requester_.connect_to_alternatives(grant);
  std::shared_ptr<PeerLink> link = host_.get_link(DiskId{grant.candidate()});
  // The pair keeps serving while the connection opens.
  if (link->is_connecting()) {
    waiting_grant_ = std::make_unique<ReceivedGrant>(ReceivedGrant{std::move(link), grant});
    return;
  }
  requester_.cancel_request();
  // A prepare would only time out, while a working candidate may appear.
  const bool is_candidate_hung =
      link->get_condition() == proto::CONDITION_HUNG_DISK && link->is_reachable();
  if (epoch <= std::max(get_promise(), view_.epoch) || is_candidate_hung) {
    abandon_grant(epoch);
    requester_.delay_next_attempt(kHeartbeatInterval);
  } else if (!link->is_reachable()) {
    abandon_grant(epoch);
    requester_.record_candidate_failure(std::move(link));
  } else {
    end_role();
    waiting_prepare_.reset();
    record_role_epoch(epoch);
    role_.emplace<Proposal>(host_, grant, std::move(link), is_restarted_);
  }
  poll();
}

void Replica::handle_refusal(const proto::Refusal& refusal) {
  if (const auto* proposal = find_role<Proposal>();
      proposal != nullptr && proposal->get_attempt() == refusal.attempt()) {
    // Earlier, it is the late answer to a repeated request.
    if (proposal->get_step() != Proposal::Step::kCommitting) return;
    // A disk reports itself as slow too late for a second slow prepare to fit in the stall bound.
    if (proposal->has_slow_member()) {
      requester_.record_candidate_failure(proposal->get_shared_link());
    }
    end_role();
  } else if (!requester_.is_awaiting(refusal.attempt())) {
    return;
  }
  const Duration delay = std::max(1ms * refusal.retry_after_milliseconds(), 10ms);
  requester_.delay_next_attempt(delay + add_jitter(host_.get_runtime(), delay / 4));
  poll();
}

void Replica::handle_directive(const proto::Directive& directive) {
  if (Epoch{directive.epoch()} != view_.epoch) return;
  directive_end_ = host_.get_runtime().get_time() + kOptionalProposalTimeout;
  poll();
}

void Replica::handle_prepare(std::shared_ptr<PeerLink> link, const Prepare& prepare,
                             std::vector<LogEntry> tail) {
  if (auto* buddy = find_role<BuddyLog>(*link, prepare.epoch))
    return buddy->handle_repeated_prepare();
  if (waiting_prepare_ && waiting_prepare_->header.epoch > prepare.epoch) return;
  SnapshotList snapshots = take_snapshot_list(tail, prepare.start_sequence);
  waiting_prepare_ = std::make_unique<ReceivedPrepare>(
      ReceivedPrepare{std::move(link), prepare, std::move(snapshots), std::move(tail)});
  poll();
}

void Replica::handle_append(PeerLink& link, const Append& append, LogEntry entry) {
  if (auto* buddy = find_role<BuddyLog>(link, append.epoch))
    buddy->handle_append(append, std::move(entry));
}

void Replica::handle_message(PeerLink& link, const PrepareReply& reply) {
  auto* proposal = find_role<Proposal>(link, reply.epoch);
  if (proposal == nullptr) return;
  proposal->handle_prepare_reply(reply);
  poll();
}

void Replica::handle_message(PeerLink& link, const Join& join) {
  if (auto* buddy = find_role<BuddyLog>(link, join.epoch)) return buddy->handle_join();
  link.send_urgent(Leave{volume_, join.epoch});
}

void Replica::handle_message(PeerLink& link, const JoinReply& reply) {
  if (auto* primary = find_role<Primary>(link, reply.epoch)) primary->handle_join_reply(reply);
}

void Replica::handle_message(PeerLink& /*link*/, const Leave& leave) {
  const bool ends_role = has_role() && get_role_epoch() == leave.epoch;
  if (ends_role) {
    end_role();
    // A healthy partner leaves in order to propose, so it goes first.
    if (has_healthy_partner()) yield_end_ = host_.get_runtime().get_time() + kFailureTimeout;
  }
  poll();
}

void Replica::handle_message(PeerLink& link, const AppendReply& reply) {
  if (auto* primary = find_role<Primary>(link, reply.epoch)) primary->handle_append_reply(reply);
}

void Replica::handle_message(PeerLink& link, const Watermark& watermark) {
  if (auto* buddy = find_role<BuddyLog>(link, watermark.epoch))
    buddy->handle_watermark(watermark.watermark);
}

Epoch Replica::get_promise() const {
  const CopyState* copy = host_.get_store().find_copy(volume_);
  return copy == nullptr ? Epoch{} : copy->promise;
}

Epoch Replica::get_role_epoch() const {
  return has_role() ? last_role_epoch_ : Epoch{};
}

void Replica::record_role_epoch(Epoch epoch) {
  CHECK(!has_role());
  CHECK_LT(view_.epoch, epoch);
  last_role_epoch_ = epoch;
  if (!is_restarted_) return;
  if (unconfirmed_epochs_.size() == kMaxUnconfirmedEpochCount) {
    unconfirmed_epochs_.erase(unconfirmed_epochs_.begin());
  }
  if (is_bug_seeded("restarted_member_forgets_its_promises")) unconfirmed_epochs_.clear();
  unconfirmed_epochs_.push_back(epoch);
}

std::optional<proto::ProposalReason> Replica::get_proposal_reason(MonotonicTime now) const {
  if (!is_member() || host_.is_isolated(view_.get_partner(disk_))) return std::nullopt;
  // A hung disk cannot record the promise, and its grant would exclude the other member.
  if (host_.get_condition() == proto::CONDITION_HUNG_DISK) return std::nullopt;
  if (view_.epoch == Epoch{}) {
    const bool is_starter = view_.primary == disk_ || view_.is_partner_lost;
    return is_starter ? std::optional(proto::REASON_RENEW_PAIR) : std::nullopt;
  }
  const auto* buddy = find_role<BuddyLog>();
  const auto* primary = find_role<Primary>();
  const bool is_awaiting_commit = buddy != nullptr && last_role_epoch_ > view_.epoch;
  const bool is_self_healthy = host_.get_condition() == proto::CONDITION_HEALTHY;
  if (is_awaiting_commit && buddy->get_link().is_reachable() &&
      !(is_self_healthy && is_slow_or_hung(buddy->get_link().get_condition())) &&
      now < buddy->get_prepare_durable_time().value_or(now) + kCommitWaitTimeout) {
    return std::nullopt;
  }
  if (view_.is_partner_lost || !has_reachable_partner()) return proto::REASON_REPLACE_PARTNER;

  const bool is_partner_healthy = has_healthy_partner();
  if (!has_role() || is_awaiting_commit) {
    const bool is_partner_usable =
        is_partner_healthy && !requester_.is_excluded(partner_link_->get_peer());
    return is_partner_usable ? proto::REASON_RENEW_PAIR : proto::REASON_REPLACE_PARTNER;
  }
  if (buddy != nullptr && view_.is_buddy_complete && !view_.is_primary_complete) {
    return proto::REASON_BECOME_COMPLETE_PRIMARY;
  }
  // The client has no service, so this does not wait for a slow member's recovery or replacement.
  if (buddy != nullptr && view_.is_buddy_complete && now < handover_end_ &&
      accepts_new_roles(host_.get_condition()) &&
      accepts_new_roles(partner_link_->get_condition())) {
    return proto::REASON_CLIENT_HANDOVER;
  }
  const bool is_slow_buddy_blocking =
      primary != nullptr && partner_link_->get_condition() == proto::CONDITION_SLOW_DISK &&
      primary->is_blocked_by_buddy(now - kSlowBuddyTimeout);
  const bool is_partner_blocking = is_slow_buddy_blocking ||
                                   partner_link_->get_condition() == proto::CONDITION_HUNG_DISK ||
                                   partner_link_->get_condition() == proto::CONDITION_FULL_DISK;
  const bool is_slow_with_blocking_partner =
      host_.get_condition() == proto::CONDITION_SLOW_DISK && is_partner_blocking;
  if (!is_self_healthy && !is_slow_with_blocking_partner) return std::nullopt;
  if (!is_partner_healthy) return proto::REASON_REPLACE_PARTNER;
  if (now < directive_end_) return proto::REASON_DIRECTIVE;
  return std::nullopt;
}

void Replica::advance_proposal(Proposal& proposal) {
  proposal.advance();
  switch (proposal.get_step()) {
    case Proposal::Step::kCommitting:
      // In a planned handover, the commit is most of the stall.
      if (has_reachable_partner()) host_.expedite_control_batch();
      return;
    case Proposal::Step::kCandidateFailed:
      log_event(LogLevel::kWarning, "candidate_failed", "volume={} epoch={} candidate={:016x}",
                volume_, last_role_epoch_, proposal.get_link().get_peer());
      requester_.record_candidate_failure(proposal.get_shared_link());
      return end_role();
    case Proposal::Step::kCandidateHasLongerLog:
      end_role();
      return requester_.delay_next_attempt(kFailureTimeout);
    default:
      return;
  }
}

void Replica::abandon_grant(Epoch epoch) {
  proto::AbandonedGrant& grant = *host_.get_control_batch().add_abandoned_grants();
  grant.set_volume(to_integer(volume_));
  grant.set_epoch(to_integer(epoch));
}

void Replica::try_accept_prepare() {
  Store& store = host_.get_store();
  std::unique_ptr<ReceivedPrepare> received = std::move(waiting_prepare_);
  const Prepare& prepare = received->header;
  const auto refuse = [&](PrepareOutcome outcome) {
    received->link->send_urgent(PrepareReply{volume_, prepare.epoch, outcome});
  };
  const proto::ServerCondition condition = host_.get_condition();
  if (prepare.epoch <= std::max(get_promise(), view_.epoch) ||
      condition == proto::CONDITION_FAILED_DISK ||
      (!accepts_new_roles(condition) && prepare.is_other_member == 0)) {
    return refuse(PrepareOutcome::kRefused);
  }

  const CopyState* copy = store.find_copy(volume_);
  const Sequence last_sequence = copy == nullptr ? 0 : copy->get_last_sequence();
  if (prepare.is_other_member != 0 && prepare.is_proposer_restarted != 0 && copy != nullptr &&
      last_sequence >= prepare.keep_through &&
      must_use_other_log(*copy, prepare.start_sequence, received->tail.size()) &&
      !is_bug_seeded("shorter_log_is_accepted")) {
    refuse(PrepareOutcome::kLongerLog);
    end_role();
    yield_end_ = {};
    return requester_.delay_next_attempt(Duration::zero());
  }
  if (last_sequence < prepare.keep_through && !is_bug_seeded("log_end_is_not_checked")) {
    return host_.retire_disk(fmt::format("volume {}: the log ends at {}, below keep_through {}",
                                         volume_, last_sequence, prepare.keep_through));
  }
  const uint64_t data_bytes = count_data_bytes(received->tail);
  if (data_bytes > 0 && !store.can_write(data_bytes)) {
    if (condition == proto::CONDITION_FULL_DISK) return refuse(PrepareOutcome::kRefused);
    waiting_prepare_ = std::move(received);
    return host_.notify_when_writable(volume_);
  }

  // The list precedes the watermark, which claims that it is complete.
  if (!is_bug_seeded("prepare_omits_snapshots") &&
      !merge_snapshots(store, volume_, received->snapshots)) {
    return refuse(PrepareOutcome::kRefused);
  }
  end_role();
  requester_.cancel_request();
  while (is_bug_seeded("prepare_keeps_higher_watermark") && copy != nullptr &&
         prepare.start_sequence < copy->watermark && !received->tail.empty()) {
    received->tail.erase(received->tail.begin());
    ++received->header.start_sequence;
  }
  store.accept_prepare(
      volume_,
      {prepare.epoch, prepare.is_other_member != 0 ? prepare.start_sequence : prepare.keep_through,
       prepare.start_sequence, prepare.attachment, std::move(received->tail)});
  record_role_epoch(prepare.epoch);
  role_.emplace<BuddyLog>(host_, volume_, prepare.epoch, received->link);
}

void Replica::schedule_poll(MonotonicTime time) {
  Runtime& runtime = host_.get_runtime();
  if (!poll_timer_) poll_timer_ = runtime.create_timer([this] { poll(); });
  poll_timer_->start(std::max(time - runtime.get_time(), Duration::zero()));
}

}  // namespace buddy
