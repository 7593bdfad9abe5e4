#include "replication/replica.h"

#include "common/check.h"
#include "common/log.h"
#include "common/seeded_bug.h"
#include "health/stall_bound.h"
#include "replication/copy_record.h"
#include "replication/reconfiguration/damaged_tail.h"
#include "replication/reconfiguration/writer_evidence.h"
#include "replication/role/repeated_writes.h"
#include "replication/role/volume_rights.h"
#include "replication/wire_codec.h"
#include "rpc/rights.h"
#include "rpc/server_condition.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

// A prepare that was never committed leaves a candidate that receives no further message.
constexpr Duration kUncommittedRoleLifetime = 1min;
constexpr size_t kMaxUnconfirmedEpochCount = 64;

VolumeView decode_view(const proto::VolumeView& message) {
  VolumeView view{.epoch = Epoch{message.epoch()},
                  .primary = DiskId{message.primary()},
                  .buddy = DiskId{message.buddy()},
                  .is_primary_complete = message.is_primary_complete(),
                  .is_buddy_complete = message.is_buddy_complete(),
                  .is_partner_lost = message.is_partner_lost(),
                  .has_unverified_copy = std::ranges::any_of(
                      message.irregular_copies(), &proto::CopyCoverage::has_watermark_limit),
                  .size_bytes = message.size_bytes()};
  if (message.has_lineage())
    view.lineage = std::make_shared<const proto::Lineage>(message.lineage());
  for (const uint64_t disk : message.retained()) view.retained.push_back(DiskId{disk});
  for (const uint64_t disk : message.unreserved()) view.unreserved.push_back(DiskId{disk});
  return view;
}

}  // namespace

template <typename Role>
Role* Replica::find_role(const PeerLink& link, Epoch epoch) {
  Role* role = find_role<Role>();
  return role != nullptr && role->get_epoch() == epoch && &role->get_link() == &link ? role
                                                                                     : nullptr;
}

Replica::Replica(ReplicaHost& host, VolumeId volume, ReplicaScheduler& scheduler)
    : host_(host),
      volume_(volume),
      disk_(host.get_store().get_disk_id()),
      schedule_(scheduler, volume, [this] { schedule_poll(host_.get_runtime().get_time()); }),
      requester_(host, volume,
                 [this](const PairReport& report) {
                   return schedule_.try_admit(report, has_waiting_client());
                 }),
      holder_priority_(host, volume) {}

bool Replica::is_disposable() const {
  if (is_member() || has_role() || waiting_prepare_) return false;
  const CopyState* copy = host_.get_store().find_copy(volume_);
  return copy == nullptr || !copy->exists;
}

bool Replica::is_settled() const {
  if (waiting_prepare_ || waiting_grant_ || lineage_reporter_ || requester_.has_failures() ||
      (requester_.is_report_needed() && (!schedule_.is_queued() || has_waiting_client()))) {
    return false;
  }
  if (const auto* primary = find_role<Primary>()) return primary->is_settled();
  if (has_role()) return find_role<BuddyLog>() != nullptr && last_role_epoch_ == view_.epoch;
  // Each poll reads a damaged tail again.
  const CopyState* copy = host_.get_store().find_copy(volume_);
  return !is_restarted_ || copy == nullptr || find_last_damaged_sequence(*copy) == 0;
}

bool Replica::has_waiting_client() const {
  const auto* primary = find_role<Primary>();
  return (primary != nullptr && primary->has_requests()) ||
         host_.get_runtime().get_time() < std::max(handover_.expiry, refused_request_expiry_);
}

bool Replica::is_permitted(const PendingRequest& request) const {
  if (has_right(*request.peer, Right::kUseAnyVolume)) return true;
  const auto may_affect = [&](const proto::AttachmentTable& table) {
    return may_affect_volume(*request.peer, table, request.header, request.data.span());
  };
  if (const auto* primary = find_role<Primary>()) return may_affect(primary->get_attachments());
  const CopyState* copy = host_.get_store().find_copy(volume_);
  const std::string stored = copy != nullptr ? get_newest_attachment_state(*copy).table : "";
  const auto table = decode_table(stored.empty() ? view_.get_lineage().inherited_table() : stored);
  return table && may_affect(*table);
}

// Only a primary can tell that the attachments are current, and so that a refusal is final.
void Replica::refuse_unpermitted_request(PendingRequest request) {
  auto* primary = find_role<Primary>();
  if (primary == nullptr || request.header.operation == Operation::kHandover)
    return host_.send_reply(request, {0, ReplyStatus::kNotPrimary, view_.epoch}, {});
  schedule_.activate();
  primary->handle_request(std::move(request));
}

void Replica::handle_request(PendingRequest request) {
  if (!is_permitted(request)) return refuse_unpermitted_request(std::move(request));
  // A reader that takes this server for the primary names an earlier epoch.
  if (request.header.snapshots.selected != 0 && find_role<BuddyLog>() != nullptr &&
      request.header.epoch == get_role_epoch()) {
    if (!buddy_reader_)
      buddy_reader_ = std::make_unique<BuddyReader>(host_, volume_, get_role_epoch(), view_);
    return buddy_reader_->handle_request(std::move(request));
  }
  const bool is_handover = request.header.operation == Operation::kHandover;
  schedule_.activate();
  holder_priority_.record_request(request.client);
  if (auto* primary = find_role<Primary>(); primary != nullptr && !is_handover) {
    const bool starts_stall =
        !primary->has_requests() && (!primary->get_link().is_reachable() || schedule_.is_queued());
    primary->handle_request(std::move(request));
    if (starts_stall) poll();
    return;
  }
  refused_request_expiry_ = request.arrival_time + kHandoverLifetime;
  if (requester_.is_report_needed()) schedule_poll(request.arrival_time);
  if (is_restarted_ && view_.primary == disk_) record_writer_evidence(request);
  auto* proposal = find_role<Proposal>();
  if (proposal != nullptr && proposal->try_hold_request(request)) return;
  const ReplyStatus status = is_primary() ? ReplyStatus::kOk : ReplyStatus::kNotPrimary;
  host_.send_reply(request, {0, status, view_.epoch}, {});
  const bool has_backlog = request.header.offset_bytes >= uint64_t{kMaxDetectionTime / 1ms};
  if (is_handover && is_primary() && request.header.epoch == view_.epoch) {
    // The client cannot reach the buddy.
    handover_ = {.expiry = request.arrival_time + kHandoverLifetime, .has_backlog = has_backlog};
    poll();
  } else if (is_handover && view_.buddy == disk_ && partner_link_ &&
             holder_priority_.accept_handover(request)) {
    const bool is_repeated =
        request.arrival_time < handover_.expiry && handover_.health != Health::kHealthy;
    handover_ = {decode_health(request.header.flags),
                 1ms * std::min<uint64_t>(request.header.length_bytes, 1h / 1ms),
                 request.arrival_time + kHandoverLifetime,
                 is_repeated ? handover_.echo_number : partner_link_->request_echo(volume_),
                 has_backlog};
    poll();
  }
}

void Replica::record_writer_evidence(const PendingRequest& request) {
  const CopyState* copy = host_.get_store().find_copy(volume_);
  has_writer_evidence_ |= copy != nullptr && is_truncation_harmless(*copy, request);
}

void Replica::handle_store_progress() {
  schedule_.activate();
  if (auto* primary = find_role<Primary>()) primary->handle_store_progress();
  if (auto* buddy = find_role<BuddyLog>()) buddy->handle_store_progress();
  if (lineage_reporter_) lineage_reporter_->handle_store_progress();
  if (waiting_prepare_) try_accept_prepare();
  if (find_role<Proposal>() != nullptr) poll();
}

void Replica::poll() {
  schedule_.activate();
  if (view_.lineage) drop_deleted_snapshots(host_.get_store(), volume_, *view_.lineage);
  if (waiting_prepare_) try_accept_prepare();
  if (host_.get_condition() == proto::CONDITION_FAILED_DISK) return end_role();
  if (lineage_reporter_) lineage_reporter_->send_report_if_durable();
  if (waiting_grant_ && !waiting_grant_->link->is_connecting()) {
    start_proposal(*std::exchange(waiting_grant_, nullptr));
  }
  if (auto* primary = find_role<Primary>()) primary->poll();
  drop_tail_for_full_partner();
  if (auto* proposal = find_role<Proposal>()) advance_proposal(*proposal);
  requester_.expire_failures();
  if (find_role<Proposal>() != nullptr) return;
  // Once a configuration has started after a damaged entry, start_sequence must not fall again.
  if (is_restarted_ && !has_role()) host_.get_store().reload_tail(volume_);

  if (const auto* buddy = find_role<BuddyLog>();
      buddy != nullptr && !is_member() && !buddy->get_link().is_reachable() &&
      host_.get_runtime().get_time() > buddy->get_start_time() + kUncommittedRoleLifetime) {
    end_role();
  }
  const Demand demand = !is_primary()                          ? Demand::kUnknown
                        : find_role<Primary>()->has_requests() ? Demand::kWaiting
                                                               : Demand::kNone;
  PairReport report = make_report();
  const MonotonicTime min_send_time = delay_report(report, demand);
  report.writer_path = holder_priority_.probe_writer_path(report.is_directed);
  if (const auto retry_time =
          requester_.send_request_if_due(report, view_.epoch, demand, min_send_time)) {
    schedule_poll(*retry_time);
  }
  if (!requester_.is_report_needed()) schedule_.cancel_admission();
  if (!requester_.has_attempt()) schedule_.finish_attempt();
  if (schedule_.is_queued() && has_waiting_client()) schedule_.prioritize();
}

void Replica::end_role(bool is_planned) {
  const Leave leave{volume_, get_role_epoch(), is_planned ? 1U : 0U};
  if (auto* primary = find_role<Primary>()) {
    is_tail_unacknowledged_ = primary->is_tail_unacknowledged();
    primary->refuse_all_requests();
    primary->get_link().send_urgent(leave);
  } else if (const auto* buddy = find_role<BuddyLog>()) {
    if (!is_bug_seeded("buddy_leaves_silently")) buddy->get_link().send_urgent(leave);
    if (const auto reader = std::move(buddy_reader_)) reader->refuse_all_requests();
  } else if (auto* proposal = find_role<Proposal>()) {
    refuse_held_requests(*proposal);
    proposal->get_link().send_urgent(leave);
    if (proposal->get_step() != Proposal::Step::kCommitting) abandon_grant(leave.epoch);
  }
  role_.emplace<std::monostate>();
}

bool Replica::try_store_view(const proto::VolumeView& message, const VolumeView& view) {
  if (view.has_member(disk_) && view.epoch != Epoch{}) {
    if (get_promise() < view.epoch) {
      host_.retire_disk(fmt::format("volume {}: member of epoch {} with promise {}", volume_,
                                    view.epoch, get_promise()));
      return false;
    }
    // The copy has been released since, so the view is from a deposed leader.
    const CopyState& copy = *host_.get_store().find_copy(volume_);
    if (!copy.exists) return false;
    if (view.lineage && view.is_complete(disk_) && lacks_parent_blocks(copy, *view.lineage) &&
        !is_bug_seeded("member_without_parent_blocks_serves")) {
      host_.retire_disk(
          fmt::format("volume {}: the complete member lacks its parent's blocks", volume_));
      return false;
    }
  }
  if (view.get_version() >= forwarded_version_) store_view(host_.get_store(), message);
  return true;
}

// Only a restore reads it. The replica acts on the controller's views alone.
void Replica::handle_forwarded_view(PeerLink& link, const proto::VolumeView& message) {
  const VolumeView view = decode_view(message);
  if (find_role<BuddyLog>(link, view.epoch) == nullptr) return;
  if (view.get_version() > std::max(view_.get_version(), forwarded_version_)) {
    if (!try_store_view(message, view)) return;
    forwarded_version_ = view.get_version();
    lineage_reporter_ = StoredLineageReporter::create(host_, volume_, view);
  }
  if (lineage_reporter_) lineage_reporter_->send_reply_if_durable(link, view.epoch);
}

void Replica::handle_message(PeerLink& link, const ForwardedViewReply& reply) {
  if (find_role<Primary>(link, reply.epoch) == nullptr) return;
  proto::StoredLineage& stored = *host_.get_control_batch().add_stored_lineages();
  stored.set_volume(to_integer(volume_));
  stored.set_decided_sequence(reply.decided_sequence);
  stored.set_has_copied_parent(reply.has_copied_parent != 0);
  stored.set_buddy(to_integer(link.get_peer()));
}

void Replica::handle_view(const proto::VolumeView& message) {
  VolumeView view = decode_view(message);
  const bool is_deleted = view.primary == DiskId{} && view.buddy == DiskId{};
  if ((view.epoch < view_.epoch && !is_deleted) || !try_store_view(message, view)) return;
  const bool is_new_epoch = view.epoch != view_.epoch;
  if (view_.primary == disk_ && view.buddy == disk_) holder_priority_.record_demotion();
  view_ = std::move(view);
  if (view_.get_version() >= forwarded_version_ || is_deleted)
    lineage_reporter_ = StoredLineageReporter::create(host_, volume_, view_);
  const DiskId partner = is_member() ? view_.get_partner(disk_) : DiskId{};
  partner_link_ = partner == DiskId{} ? nullptr : host_.get_link(partner);
  if (is_new_epoch) schedule_.record_commit();
  schedule_.set_partner(partner);
  if (is_new_epoch) {
    requester_.reset();
    directive_expiry_ = planned_leave_expiry_ = {};
    holder_priority_.end_directed_probe();
    handover_ = {};
    is_log_refused_ = false;
  }
  const bool is_confirmed = is_bug_seeded("any_view_confirms_restarted_member")
                                ? !unconfirmed_epochs_.empty()
                                : std::ranges::count(unconfirmed_epochs_, view_.epoch) > 0;
  if (is_member() && is_confirmed) {
    is_restarted_ = false;
    host_.get_store().clear_truncation(volume_);
    unconfirmed_epochs_.clear();
  }

  auto* proposal = find_role<Proposal>();
  if (proposal != nullptr && proposal->get_epoch() == view_.epoch && !is_deleted) {
    CHECK(proposal->get_step() == Proposal::Step::kCommitting);
    CHECK_EQ(view_.primary, disk_);
    CHECK_EQ(view_.buddy, proposal->get_link().get_peer());
    const uint64_t joined_session = proposal->get_joined_session();
    std::vector<PendingRequest> requests = proposal->take_requests();
    role_.emplace<Primary>(host_, volume_, view_, partner_link_, joined_session);
    log_event(LogLevel::kInfo, "primary_started", "volume={} epoch={} buddy={:016x} complete={}",
              volume_, view_.epoch, view_.buddy, view_.is_primary_complete);
    for (PendingRequest& request : requests) handle_request(std::move(request));
  } else if (is_deleted || get_role_epoch() < view_.epoch ||
             (proposal != nullptr && (is_new_epoch || !is_member()))) {
    end_role();
  }
  poll();
}

void Replica::handle_grant(const proto::Grant& grant) {
  const Epoch epoch{grant.epoch()};
  if (epoch == get_role_epoch()) return;
  if (!requester_.is_awaiting(grant.attempt())) return abandon_grant(epoch);
  // The pair keeps serving while a new link is measured.
  waiting_grant_ = std::make_unique<ReceivedGrant>(
      ReceivedGrant{host_.get_link(DiskId{grant.candidate()}), grant});
  poll();
}

void Replica::start_proposal(const ReceivedGrant& grant) {
  const Epoch epoch{grant.message.epoch()};
  const PairReport report = make_report();
  if (!requester_.is_awaiting(grant.message.attempt())) return abandon_grant(epoch);
  // The fault may have ended since the report.
  if (!report.is_needed() || epoch <= std::max(get_promise(), view_.epoch)) {
    abandon_grant(epoch);
    return requester_.finish_attempt(kHeartbeatInterval);
  }
  // The link may be newer than the report.
  const bool is_too_slow = grant.message.requires_timely_link() && grant.link->is_lagging();
  if ((grant.link->get_health() == Health::kUnreachable || is_too_slow) &&
      !is_bug_seeded("faulty_candidate_is_prepared")) {
    abandon_grant(epoch);
    return requester_.record_candidate_failure(grant.link, is_too_slow);
  }
  requester_.finish_attempt();
  end_role(/*is_planned=*/report.is_directed && !report.has_fault());
  drop_tail_for_unreserved_candidate(*grant.link);
  waiting_prepare_.reset();
  record_role_epoch(epoch);
  role_.emplace<Proposal>(host_, grant.message, view_, grant.link, is_restarted_,
                          requester_.get_repeated_failure_count(),
                          requester_.has_candidate_failed(grant.link->get_peer()));
}

void Replica::handle_refusal(const proto::Refusal& refusal) {
  if (const auto* proposal = find_role<Proposal>();
      proposal != nullptr && proposal->get_attempt() == refusal.attempt()) {
    // Earlier, it is the late answer to a repeated request.
    if (proposal->get_step() != Proposal::Step::kCommitting) return;
    end_role();
  } else if (!requester_.is_awaiting(refusal.attempt())) {
    return;
  }
  requester_.handle_refusal(refusal);
  schedule_.record_refusal(1ms * refusal.retry_after_milliseconds());
  poll();
}

void Replica::handle_directive(const proto::Directive& directive) {
  if (Epoch{directive.epoch()} != view_.epoch) return;
  directive_expiry_ = host_.get_runtime().get_time() + kReportRepeatInterval;
  if (directive.should_probe_writers()) {
    holder_priority_.start_directed_probe();
  } else {
    holder_priority_.end_directed_probe();
  }
  poll();
}

void Replica::handle_prepare(std::shared_ptr<PeerLink> link, const Prepare& prepare,
                             AttachmentState attachment, std::vector<LogEntry> tail) {
  if (auto* buddy = find_role<BuddyLog>(*link, prepare.epoch))
    return buddy->handle_repeated_prepare();
  if (waiting_prepare_ && waiting_prepare_->header.epoch > prepare.epoch) return;
  SnapshotList snapshots = take_snapshot_list(tail, prepare.start_sequence);
  waiting_prepare_ = std::make_unique<ReceivedPrepare>(ReceivedPrepare{
      std::move(link), prepare, std::move(attachment), std::move(snapshots), std::move(tail)});
  poll();
}

void Replica::handle_append(PeerLink& link, const Append& append, LogEntry entry) {
  if (auto* buddy = find_role<BuddyLog>(link, append.epoch))
    buddy->handle_append(append, std::move(entry));
}

void Replica::handle_prepare_reply(PeerLink& link, const PrepareReply& reply,
                                   const Buffer& payload) {
  auto* proposal = find_role<Proposal>(link, reply.epoch);
  if (proposal == nullptr) return;
  if (proposal->get_step() == Proposal::Step::kPreparing)
    schedule_.get_permit().record_prepare_latency(proposal->get_age());
  proposal->handle_prepare_reply(reply);
  if (proposal->get_step() == Proposal::Step::kCandidateHasLongerLog &&
      try_repair_tail(host_.get_store(), volume_, payload)) {
    is_log_refused_ = false;
    end_role();
  }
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
  if (leave.epoch == view_.epoch && leave.is_planned != 0)
    planned_leave_expiry_ = host_.get_runtime().get_time() + kReportRepeatInterval;
  if (has_role() && get_role_epoch() == leave.epoch) end_role();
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

PairReport Replica::make_report() const {
  // A hung disk cannot record a promise. A new volume is started by its primary.
  const bool is_hung = to_health(host_.get_condition()) == Health::kUnreachable;
  const bool awaits_start =
      view_.epoch == Epoch{} && view_.primary != disk_ && !view_.is_partner_lost;
  if (!is_member() || is_hung || awaits_start) return {};
  const MonotonicTime now = host_.get_runtime().get_time();
  const HandoverRequest handover = now < handover_.expiry ? handover_ : HandoverRequest{};
  const bool has_epoch_ended = !has_role() || last_role_epoch_ != view_.epoch;
  const auto* primary = std::get_if<Primary>(&role_);
  const bool has_backlog = handover.has_backlog || (primary != nullptr && primary->has_backlog() &&
                                                    !is_bug_seeded("primary_reports_no_backlog"));
  Health partner_health = Health::kUnreachable;
  if (partner_link_ && !view_.is_partner_lost) {
    // A link that is only beginning to lag keeps a pair, unless a client's backlog has used up the
    // detection time. It is no basis for a new pair.
    const bool is_lagging =
        (has_epoch_ended || (has_backlog && !is_bug_seeded("backlog_awaits_degradation"))) &&
        partner_link_->is_lagging();
    partner_health =
        std::max(partner_link_->get_health(), is_lagging ? Health::kDegraded : Health::kHealthy);
  }
  if (primary != nullptr && primary->is_buddy_stalled())
    partner_health = std::max(partner_health, Health::kDegraded);
  if (primary != nullptr && primary->awaits_spare_space())
    partner_health = std::max(partner_health, Health::kBlocked);
  // A new volume has no data that a rollback could have lost.
  const bool is_restarted = is_restarted_ && view_.epoch != Epoch{};
  // A swap with a primary that has just failed would wait for the link's timeout.
  const bool awaits_echo = partner_health == Health::kHealthy &&
                           partner_link_->get_echoed_number() < handover.echo_number;
  const bool is_path_slow =
      std::max(partner_health, to_health(host_.get_condition())) == Health::kDegraded ||
      (handover.health == Health::kDegraded && !is_bug_seeded("backlog_on_client_link_is_ignored"));
  return {.has_epoch_ended = has_epoch_ended,
          .partner_health = partner_health,
          .client_health = handover.health,
          .is_primary_incomplete = !view_.is_primary_complete,
          .is_directed = now < directive_expiry_,
          .is_restarted = is_restarted,
          .has_damaged_tail = is_restarted && find_last_damaged_sequence(
                                                  *host_.get_store().find_copy(volume_)) != 0,
          .has_writer_evidence = is_restarted && has_writer_evidence_,
          .is_log_refused = is_log_refused_,
          .has_client_backlog = is_path_slow && has_backlog,
          .age = awaits_echo ? 0s : handover.age,
          .detection_time = partner_link_ ? partner_link_->get_detection_time() : 0s};
}

MonotonicTime Replica::delay_report(const PairReport& report, Demand demand) {
  // A restarted member may pair only with its partner. A partner in a lost zone can get no grant,
  // whichever member the holder reaches.
  const bool may_drop_complete_partner = partner_link_ && !partner_link_->is_reachable() &&
                                         !partner_link_->is_zone_lost() &&
                                         view_.is_primary_complete && view_.is_buddy_complete &&
                                         !view_.is_partner_lost && !is_restarted_;
  if (may_drop_complete_partner &&
      host_.get_runtime().get_time() < partner_link_->get_zone_notice_deadline())
    return partner_link_->get_zone_notice_deadline();
  const auto* primary = find_role<Primary>();
  holder_priority_.set_slow_pair(
      (primary != nullptr && primary->has_backlog()) ||
      (partner_link_ && partner_link_->get_health() == Health::kDegraded));
  const MonotonicTime holder_time = holder_priority_.delay_report(
      may_drop_complete_partner ? std::optional(partner_link_->get_detection_time()) : std::nullopt,
      demand == Demand::kWaiting || host_.get_runtime().get_time() < handover_.expiry,
      view_.primary == disk_);
  // The controller would answer that the other member has a grant.
  return report.partner_health == Health::kHealthy ? std::max(holder_time, planned_leave_expiry_)
                                                   : holder_time;
}

void Replica::advance_proposal(Proposal& proposal) {
  proposal.advance();
  switch (proposal.get_step()) {
    case Proposal::Step::kCommitting:
      if (proposal.is_view_overdue()) refuse_held_requests(proposal);
      // In a planned handover, the commit is most of the stall.
      if (partner_link_ && partner_link_->is_reachable()) host_.expedite_control_batch();
      return;
    case Proposal::Step::kCandidateFailed:
      log_event(LogLevel::kWarning, "candidate_failed", "volume={} epoch={} candidate={:016x}",
                volume_, last_role_epoch_, proposal.get_link().get_peer());
      schedule_.get_permit().record_prepare_failure();
      requester_.record_candidate_failure(proposal.get_shared_link());
      return end_role();
    case Proposal::Step::kCandidateHasLongerLog:
      is_log_refused_ = !is_bug_seeded("refused_log_is_not_reported");
      return end_role();
    case Proposal::Step::kSuperseded:
      return end_role();
    default:
      return;
  }
}

void Replica::refuse_held_requests(Proposal& proposal) {
  for (const PendingRequest& request : proposal.take_requests())
    host_.send_reply(request, {0, ReplyStatus::kNotPrimary, view_.epoch}, {});
}

void Replica::abandon_grant(Epoch epoch) {
  proto::AbandonedGrant& grant = *host_.get_control_batch().add_abandoned_grants();
  grant.set_volume(to_integer(volume_));
  grant.set_epoch(to_integer(epoch));
}

// A full partner can neither pass an entry that it cannot store nor accept a prepare with it. The
// next epoch starts without the tail, like one that a buddy proposes before it has received it.
void Replica::drop_tail_for_full_partner() {
  const auto* primary = find_role<Primary>();
  if (primary != nullptr && primary->is_blocked_by_full_buddy()) end_role();
  if (!is_tail_unacknowledged_ || has_role() || !partner_link_ ||
      partner_link_->get_condition() != proto::CONDITION_FULL_DISK) {
    return;
  }
  drop_unacknowledged_tail();
}

// The prepare would store the tail without spare space. The client repeats those writes in the next
// epoch, where they can wait.
void Replica::drop_tail_for_unreserved_candidate(PeerLink& link) {
  if (!is_tail_unacknowledged_ || view_.is_reserved(link.get_peer())) return;
  const uint64_t tail_bytes = host_.get_store().find_copy(volume_)->tail_bytes;
  if (tail_bytes > 0 && (link.get_space_shortage() != SpaceShortage::kNone ||
                         !link.get_unreserved_window().has_space(tail_bytes))) {
    drop_unacknowledged_tail();
  }
}

void Replica::drop_unacknowledged_tail() {
  is_tail_unacknowledged_ = false;
  const CopyState& copy = *host_.get_store().find_copy(volume_);
  if (copy.tail.empty()) return;
  log_event(LogLevel::kWarning, "tail_dropped", "volume={} watermark={} entry_count={}", volume_,
            copy.watermark, copy.tail.size());
  host_.get_store().drop_tail(volume_);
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
      (to_health(condition) > Health::kDegraded && prepare.is_other_member == 0)) {
    return refuse(PrepareOutcome::kRefused);
  }

  const CopyState* copy = store.find_copy(volume_);
  const Sequence last_sequence = copy == nullptr ? 0 : copy->get_last_sequence();
  if (prepare.is_other_member != 0 && prepare.is_proposer_truncated != 0 && copy != nullptr &&
      find_last_damaged_sequence(*copy) > prepare.start_sequence + received->tail.size()) {
    log_event(LogLevel::kError, "last_write_unreadable",
              "volume={} action=\"repair this disk, or run `buddy vouch --force`\"", volume_);
    return refuse(PrepareOutcome::kRefused);
  }
  if (prepare.is_other_member != 0 && prepare.is_proposer_restarted != 0 && copy != nullptr &&
      last_sequence >= prepare.keep_through &&
      must_use_other_log(*copy, prepare, received->tail.size()) &&
      !is_bug_seeded("shorter_log_is_accepted")) {
    if (Buffer repair = encode_tail_repair(*copy, prepare, received->tail.size()); repair.empty()) {
      refuse(PrepareOutcome::kLongerLog);
    } else {
      received->link->send(PrepareReply{volume_, prepare.epoch, PrepareOutcome::kLongerLog},
                           std::move(repair));
    }
    is_log_refused_ = false;
    return end_role();
  }
  if (last_sequence < prepare.keep_through && !is_bug_seeded("log_end_is_not_checked")) {
    return host_.retire_disk(fmt::format("volume {}: the log ends at {}, below keep_through {}",
                                         volume_, last_sequence, prepare.keep_through));
  }
  const uint64_t data_bytes = count_data_bytes(received->tail);
  // A restarted proposer cannot drop its tail, and may have no other candidate.
  const bool may_use_reserve = condition == proto::CONDITION_FULL_DISK &&
                               prepare.is_other_member != 0 && store.can_use_reserve(data_bytes);
  if (data_bytes > 0 && !store.can_write(data_bytes) && !may_use_reserve) {
    if (condition == proto::CONDITION_FULL_DISK) {
      refuse(PrepareOutcome::kRefused);
      // The proposer has left the epoch, and may be able to accept this member's shorter log.
      if (prepare.is_other_member != 0 && get_role_epoch() == view_.epoch) end_role();
      return;
    }
    waiting_prepare_ = std::move(received);
    return host_.notify_when_writable(volume_);
  }

  // The list precedes the watermark, which claims that it is complete.
  if (!is_bug_seeded("prepare_omits_snapshots") &&
      !merge_snapshots(store, volume_, received->snapshots)) {
    return refuse(PrepareOutcome::kRefused);
  }
  end_role();
  is_tail_unacknowledged_ = false;
  requester_.finish_attempt();
  while (is_bug_seeded("prepare_keeps_higher_watermark") && copy != nullptr &&
         prepare.start_sequence < copy->watermark && !received->tail.empty()) {
    received->tail.erase(received->tail.begin());
    ++received->header.start_sequence;
  }
  const Sequence keep_through =
      prepare.is_other_member != 0 ? prepare.start_sequence : prepare.keep_through;
  if (!can_store_write_records(store)) {
    received->attachment.write_records.clear();
    for (LogEntry& entry : received->tail) entry.attachment.write_records.clear();
  }
  store_skipped_range(store, volume_, {keep_through, prepare.start_sequence});
  store.accept_prepare(volume_, {prepare.epoch, keep_through, prepare.start_sequence,
                                 std::move(received->attachment), std::move(received->tail)});
  record_role_epoch(prepare.epoch);
  role_.emplace<BuddyLog>(host_, volume_, prepare.epoch, received->link);
}

void Replica::schedule_poll(MonotonicTime time) {
  Runtime& runtime = host_.get_runtime();
  if (!poll_timer_) poll_timer_ = runtime.create_timer([this] { poll(); });
  poll_timer_->start(std::max(time - runtime.get_time(), Duration::zero()));
}

}  // namespace buddy
