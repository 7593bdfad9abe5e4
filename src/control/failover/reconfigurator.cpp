#include "control/failover/reconfigurator.h"

#include <ranges>

#include "common/log.h"
#include "common/seeded_bug.h"
#include "control/membership/hold_down.h"
#include "control/restore/reported_volume.h"
#include "control/state/view_codec.h"
#include "health/health_estimator.h"
#include "rpc/load_unit.h"
#include "rpc/server_condition.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

// A waiting member reports again after an eighth of its fault's age, within these limits.
constexpr Duration kMinWaitRetryDelay = 20ms;
constexpr Duration kMaxWaitRetryDelay = kHeartbeatInterval;
constexpr int kWaitRetryDivisor = 8;
// Bounds the rate of all those reports together.
constexpr Duration kWaitRetryDelayPerVolume = 100us;
// A directive is repeated for this long.
constexpr Duration kDirectiveLifetime = kStallBound;
// The primary of a new volume has this long to find a buddy that it reaches.
constexpr Duration kStartAttemptTimeout = 3s;
// A failover may be a false suspicion, so a volume's hold-down doubles only three times.
constexpr size_t kMaxLossCount = 4;
// One small write per second.
constexpr uint64_t kMaxQuietLoad = compute_request_cost(kBlockBytes);

// A buddy reports before a client can complain, so only the volume's recent writes tell whether a
// request is likely to wait.
bool is_quiet_buddy(const ClusterState& state, const Disk& sender,
                    const proto::PartnerRequest& request) {
  if (request.write_load() > kMaxQuietLoad ||
      decode_health(request.client_health()) != Health::kHealthy) {
    return false;
  }
  const Volume* volume = state.volumes.find(VolumeId{request.volume()});
  return volume != nullptr && volume->buddy == sender.id;
}

}  // namespace

Reconfigurator::Reconfigurator(LeaderContext& context, ServerSessions& sessions,
                               Placement& placement, CopyVerifier& verifier)
    : context_(context),
      sessions_(sessions),
      placement_(placement),
      verifier_(verifier),
      probes_(context, sessions),
      timer_(context.runtime.create_timer([this] { handle_timer(); })) {
  for (size_t index = 0; index < kCauseNames.size(); ++index) context_.counts.add_causes();
}

void Reconfigurator::handle_message(const Disk& sender, const proto::ServerMessage& message) {
  for (const proto::AbandonedGrant& abandoned : message.abandoned_grants()) {
    const VolumeId volume{abandoned.volume()};
    const IssuedGrant* grant = context_.grants.find_valid_grant(volume);
    if (grant != nullptr && grant->epoch == Epoch{abandoned.epoch()} &&
        grant->proposer == &sender && !grant->is_committing()) {
      context_.grants.revoke_grant(volume);
    }
  }
  for (const auto& request : message.commit_requests())
    context_.prefetch_volume(VolumeId{request.volume()});
  for (const proto::CommitRequest& request : message.commit_requests()) {
    handle_commit_request(sender, request);
  }
  if (!message.partner_requests().empty()) queue_partner_requests(sender, message);
}

void Reconfigurator::queue_partner_requests(const Disk& sender,
                                            const proto::ServerMessage& message) {
  const auto arena = std::make_shared<OutboxArena>();
  const proto::ServerMessage& copy = *arena->create_message<proto::ServerMessage>() = message;
  const ConnectionId connection = sessions_.get_connection(sender);
  // By whether they are idle.
  std::array<std::vector<const proto::PartnerRequest*>, 2> groups;
  const bool is_mass_failover = context_.work.is_mass_failover();
  for (const proto::PartnerRequest& request : copy.partner_requests()) {
    const bool is_idle =
        request.is_idle() || (is_mass_failover && is_quiet_buddy(context_.state, sender, request));
    groups[is_idle ? 1 : 0].push_back(&request);
  }
  for (const bool is_idle : {false, true}) {
    auto& requests = groups[is_idle ? 1 : 0];
    if (requests.empty()) continue;
    auto task = [this, &sender, connection, arena, &copy,
                 requests = std::move(requests)]() -> size_t {
      // The sender may have been fenced since.
      if (sessions_.get_connection(sender) != connection) return 0;
      for (const auto* request : requests) context_.prefetch_volume(VolumeId{request->volume()});
      for (const auto* request : requests) handle_partner_request(sender, *request, copy);
      return requests.size();
    };
    context_.work.push_task(is_idle ? WorkClass::kIdleReports : WorkClass::kReports,
                            std::move(task));
  }
}

void Reconfigurator::handle_commit_request(const Disk& sender,
                                           const proto::CommitRequest& request) {
  const VolumeId id{request.volume()};
  const Epoch epoch{request.epoch()};
  const Volume* volume = context_.state.volumes.find(id);
  if (volume == nullptr ? context_.state.is_deleted(id) : volume->epoch >= epoch) {
    return sessions_.send_view(sender, id, volume);
  }
  const IssuedGrant* grant = context_.grants.find_valid_grant(id);
  if (volume == nullptr || grant == nullptr || grant->epoch != epoch ||
      grant->proposer != &sender || (!volume->has_started() && request.start_sequence() != 0)) {
    return send_refusal(sender, request.volume(), request.attempt(), 0s);
  }
  if (grant->is_committing()) return;

  const Disk& candidate = *grant->candidate;
  context_.add_position(sender, request.primary_position());
  context_.add_position(candidate, request.buddy_position());
  if (request.has_watermark_limit() && volume->has_started() && !volume->is_member(candidate.id) &&
      !verifier_.prepare_replacement(*volume, sender, request.watermark_limit())) {
    return send_refusal(sender, request.volume(), request.attempt(), kMinWaitRetryDelay);
  }
  update_history(*volume, *grant);
  context_.add_commit(id, *grant, request.start_sequence());
  auto& counts = *context_.counts.mutable_causes(static_cast<int>(grant->cause));
  if (volume->is_member(candidate.id)) {
    counts.set_renewal_count(counts.renewal_count() + 1);
  } else {
    counts.set_replacement_count(counts.replacement_count() + 1);
  }
  context_.counts.set_commit_count(context_.counts.commit_count() + 1);
}

void Reconfigurator::update_history(const Volume& volume, const IssuedGrant& grant) {
  FailoverHistory& history = context_.grants.get_history(volume.id);
  const Copy* other = volume.find_copy(volume.get_other_member(grant.proposer->id));
  const bool displaces_other =
      grant.candidate->id != volume.buddy && other != nullptr && other->is_reserved;
  const bool was_returning =
      std::exchange(history.is_returning, false) && !is_bug_seeded("failed_rejoin_is_no_loss");
  if (grant.cause == Cause::kDirective) {
    history.displaced_disk = {};
  } else if (displaces_other || was_returning) {
    std::vector<MonotonicTime>& times = history.loss_times;
    if (history.displaced_disk != DiskId{} && !was_returning) times.pop_back();
    if (displaces_other) history.displaced_disk = other->disk;
    if (times.size() == kMaxLossCount) times.erase(times.begin());
    times.push_back(context_.runtime.get_time());
  }
}

MonotonicTime Reconfigurator::get_hold_down_end(VolumeId volume, const Disk& disk) const {
  const auto& [displaced_disk, is_returning, loss_times] = context_.grants.get_history(volume);
  // A later absence has started the hold-down of the whole disk.
  if (displaced_disk != disk.id ||
      context_.monitor.get_status(disk).change_time > loss_times.back())
    return MonotonicTime::min();
  return loss_times.back() +
         compute_hold_down(context_.state.settings, loss_times, loss_times.back());
}

void Reconfigurator::handle_partner_request(const Disk& sender,
                                            const proto::PartnerRequest& request,
                                            const proto::ServerMessage& message) {
  context_.counts.set_partner_request_count(context_.counts.partner_request_count() + 1);
  const ClusterState& state = context_.state;
  const VolumeId id{request.volume()};
  const Epoch known_epoch{request.known_epoch()};
  const Volume* volume = state.volumes.find(id);
  const bool is_unknown = volume == nullptr ? !state.is_deleted(id)
                                            : volume->is_unconfirmed || known_epoch > volume->epoch;
  // A view would replace the stored one, which shows CopyVerifier that the copy has diverged.
  const bool is_skipped = volume != nullptr && !volume->is_member(sender.id) &&
                          has_skipped_epoch(state, *volume, known_epoch) &&
                          !is_bug_seeded("view_replaces_skipped_configuration");
  if (is_unknown || is_skipped) {
    return send_refusal(sender, request.volume(), request.attempt(), kReportRepeatInterval);
  }
  if (volume == nullptr || known_epoch < volume->epoch || !volume->is_member(sender.id)) {
    return sessions_.send_view(sender, id, volume);
  }

  const IssuedGrant* grant = context_.grants.find_valid_grant(id);
  if (grant != nullptr && grant->proposer == &sender) {
    if (grant->attempt == request.attempt()) {
      if (!grant->awaits_append) send_grant(*volume, *grant);
      return;
    }
    // The report of a later attempt may have overtaken this one in the work queue.
    if (request.is_idle() && !grant->is_idle &&
        context_.grants.find_outstanding_grant(id, kAttemptTimeout) != nullptr)
      return send_refusal(sender, request.volume(), request.attempt(), kMinWaitRetryDelay);
    // A member makes one attempt at a time.
    if (!grant->is_committing()) context_.grants.revoke_grant(id);
  }
  const Answer answer = evaluate_partner_request(*volume, sender, request, message);
  if (!answer) return send_refusal(sender, request.volume(), request.attempt(), answer.error());
  // A queued restart or loss has revoked only the earlier grants, but precedes this one's commit.
  if (context_.has_pending_change(*answer->candidate))
    return send_refusal(sender, request.volume(), request.attempt(), kMinWaitRetryDelay);
  issue_grant(*volume, sender, *answer, request);
}

Reconfigurator::Answer Reconfigurator::evaluate_partner_request(
    const Volume& volume, const Disk& sender, const proto::PartnerRequest& request,
    const proto::ServerMessage& message) {
  // A restore can leave a member without a recorded copy. Only its partner may propose.
  if (volume.find_copy(sender.id) == nullptr) return tl::unexpected(kMaxWaitRetryDelay);
  MemberReport report{.pair = decode_report(request)};
  const Disk& other = context_.get_disk(volume.get_other_member(sender.id));
  // No vouch gives up the writes that a running partner has shown to exist.
  const bool is_partner_running = context_.monitor.get_status(other).is_reachable
                                      ? context_.monitor.is_alive(other)
                                      : report.pair.partner_health != Health::kUnreachable;
  const bool has_partner_later_log = report.pair.is_log_refused && is_partner_running &&
                                     !other.is_lost && other.find_damage(volume.id) == nullptr;
  // Only the partner's log tells whether a damaged entry was committed.
  if (sender.is_vouched_for(volume) && !has_partner_later_log &&
      (!report.pair.has_damaged_tail || is_bug_seeded("vouch_covers_damaged_tail")))
    report.pair.is_restarted = false;
  const Duration load_delay = kWaitRetryDelayPerVolume * static_cast<int64_t>(reports_.size());
  const Duration wait_delay = std::clamp(std::max(report.pair.age / kWaitRetryDivisor, load_delay),
                                         kMinWaitRetryDelay, kMaxWaitRetryDelay);
  // A leader that is cut off from its log could commit nothing, and its grants would only end
  // epochs.
  if (!context_.log.is_leadership_confirmed()) return tl::unexpected(kMaxWaitRetryDelay);
  if (context_.has_pending_change(volume.id) && !is_bug_seeded("epoch_is_issued_during_commit")) {
    return tl::unexpected(wait_delay);
  }

  if (!volume.has_started() && sender.id == volume.primary &&
      report.pair.partner_health == Health::kUnreachable && report.pair.age >= kStartAttemptTimeout)
    context_.grants.record_failed_start(volume.id);
  if (report.pair.has_writer_evidence && try_clear_truncation(volume, sender))
    return tl::unexpected(kMinWaitRetryDelay);
  // The loss of the partner does not bring back what the sender's recovery has dropped.
  if (other.is_lost && report.pair.is_restarted && sender.is_truncated(volume))
    return tl::unexpected(kMaxWaitRetryDelay);
  if (sender.may_share_loss(other, volume)) return tl::unexpected(kMaxWaitRetryDelay);
  const ReplacementFinder finder(context_, placement_, volume, sender, request, message);
  const bool may_replace = finder.is_replacement_allowed();
  const Disk* replacement = may_replace ? finder.find_replacement() : nullptr;
  if (replacement != nullptr) report.replacement = finder.rate_disk(*replacement);
  report.is_network_congested = finder.is_network_congested();
  report.has_several_impaired_links = finder.has_several_impaired_links();
  report.partner_failure_rank = finder.get_failure_rank(other);
  Situation situation = describe_situation(volume, sender, report);
  apply_writer_paths(situation);
  // Probes add to a congestion, so a serving pair causes none until it has a backlog.
  const bool is_sender_slow = has_slow_network(context_, sender);
  const bool must_leave_slow_link =
      situation.has_client_backlog && finder.requires_timely_link() && !is_sender_slow;
  const bool awaits_probes = may_replace && (report.pair.is_stalled() || must_leave_slow_link) &&
                             !has_other_better_links(situation) &&
                             finder.request_probes(probes_, replacement);
  const Disk* directed = find_directed_candidate(volume, sender);
  if (directed != nullptr) situation.directive = {finder.rate_disk(*directed), directed != &other};
  const Decision decision = choose_configuration(situation);
  if (decision == Decision::kWait) {
    // The report must not expire meanwhile, because the other member's answer depends on it.
    const Duration witness_delay = std::min(compute_witness_delay(situation), kReportWindow);
    const Duration delay = witness_delay > 0s ? witness_delay : wait_delay;
    // An overdue heartbeat would be the second witness, unless one has outlived the fault.
    const Duration heartbeat_delay = context_.monitor.get_remaining_heartbeat_time(other);
    const bool may_be_overdue =
        heartbeat_delay > 0s && context_.monitor.get_entry(other).receive_time + report.pair.age <=
                                    context_.runtime.get_time();
    return tl::unexpected(may_be_overdue ? std::min(delay, heartbeat_delay) : delay);
  }

  const bool is_serving = is_pair_serving(situation);
  // Without its commit, the change would stop the volume. A backlog has no time for that check.
  const bool awaits_append = is_serving && !situation.has_client_backlog;
  if (decision == Decision::kFollowDirective)
    return Change{directed, Cause::kDirective, is_serving, awaits_append};
  if (decision != Decision::kKeep) {
    return Change{decision == Decision::kRenewPair ? &other : replacement, find_cause(situation),
                  is_serving, awaits_append};
  }
  if (directed != nullptr && report.pair.writer_path == WriterPath::kMissed &&
      directives_.at(volume.id).should_probe_writers) {
    transmit_directive(volume.id, directives_.at(volume.id), other);
    return tl::unexpected(kMaxWaitRetryDelay);
  }
  // The planner tries again after its back-off. The first refusal may only be due to a heal.
  if (directed != nullptr && (is_sender_slow || has_slow_network(context_, *directed)) &&
      context_.runtime.get_time() >= directives_.at(volume.id).start_time + kReportRepeatInterval) {
    directives_.erase(volume.id);
  }
  if (may_replace && replacement == nullptr && report.pair.partner_health != Health::kHealthy) {
    if (situation.sender.is_complete && !report.pair.is_restarted && !finder.requires_timely_link())
      context_.grants.record_missing_candidate(volume.id);
    // The member cannot reopen a link that the peer had opened, unless it learns the address.
    for (const uint64_t peer : std::views::take(message.unreachable_peers(), kMaxProbedDiskCount)) {
      if (context_.state.disks.find(DiskId{peer}) != nullptr &&
          !is_bug_seeded("unreachable_peer_has_no_address")) {
        sessions_.add_address(sender, DiskId{peer});
      }
    }
  }
  return tl::unexpected(is_serving && !awaits_probes ? kReportRepeatInterval : kMaxWaitRetryDelay);
}

// A fill may have skipped a block because of a dropped write that was committed, but whose reply
// was lost. A queued restart has truncations of its own.
bool Reconfigurator::try_clear_truncation(const Volume& volume, const Disk& disk) {
  if (!disk.is_truncated(volume) || !volume.has_only_complete_members() ||
      context_.has_pending_change(disk)) {
    return false;
  }
  log_event(LogLevel::kInfo, "truncation_harmless", "volume={} server={}", volume.name,
            disk.server->name);
  proto::LogEntry entry;
  entry.mutable_clear_truncation()->set_volume(to_integer(volume.id));
  entry.mutable_clear_truncation()->set_disk(disk.index);
  context_.add_volume_entry(volume.id, std::move(entry));
  return true;
}

Situation Reconfigurator::describe_situation(const Volume& volume, const Disk& sender,
                                             const MemberReport& report) {
  const Disk& other = context_.get_disk(volume.get_other_member(sender.id));
  Situation situation{describe_member(volume, sender), describe_member(volume, other),
                      other.is_lost};
  situation.sender.is_heard = true;
  situation.sender.report = report;
  situation.other.is_heartbeat_overdue = context_.monitor.get_remaining_heartbeat_time(other) == 0s;
  if (is_other_absent(situation)) return situation;

  const MonotonicTime now = context_.runtime.get_time();
  if (std::max(report.pair.partner_health, report.pair.client_health) == Health::kDegraded) {
    overload_detector_.record_slow_server(
        (report.is_network_congested ? sender : other).server->index, now);
  }
  situation.is_cluster_overloaded = overload_detector_.is_overloaded(context_.state.servers.size());
  ReportPair& reports = reports_[volume.id];
  if (reports.epoch != volume.epoch) reports = {.epoch = volume.epoch};
  const bool is_primary = situation.sender.is_primary;
  ReportPair::Entry& own_entry = is_primary ? reports.primary : reports.buddy;
  own_entry = {report, now + kReportRepeatInterval};
  start_timer();
  const ReportPair::Entry& other_entry = is_primary ? reports.buddy : reports.primary;
  if (now < other_entry.expiry) situation.other.report = other_entry.report;
  situation.has_client_backlog = reports.primary.report.pair.has_client_backlog ||
                                 reports.buddy.report.pair.has_client_backlog;
  situation.sender.had_last_grant = reports.last_proposer == &sender;
  situation.other.had_last_grant = reports.last_proposer == &other;

  const IssuedGrant* grant = context_.grants.find_valid_grant(volume.id);
  if (grant != nullptr && grant->proposer == &other) {
    const Member candidate = describe_member(volume, *grant->candidate);
    situation.other_attempt = {candidate.is_heard ? candidate.health : Health::kUnreachable,
                               now - grant->issue_time};
  }
  return situation;
}

Member Reconfigurator::describe_member(const Volume& volume, const Disk& disk) const {
  const DiskStatus& status = context_.monitor.get_status(disk);
  // A queued restart would void a grant.
  const bool is_restarting = context_.has_pending_change(disk);
  return {.health = is_restarting ? Health::kUnreachable : to_health(status.condition),
          .is_complete = !volume.has_started() || volume.is_complete(disk.id),
          .is_primary = disk.id == volume.primary,
          .is_heard = status.is_reachable || is_restarting,
          .has_just_recovered = status.condition == proto::CONDITION_HEALTHY &&
                                context_.runtime.get_time() <
                                    status.last_slow_time + HealthEstimator::kDegradationTime};
}

const Disk* Reconfigurator::find_directed_candidate(const Volume& volume,
                                                    const Disk& sender) const {
  const auto entry = directives_.find(volume.id);
  if (entry == directives_.end()) return nullptr;
  const Directive& directive = entry->second;
  // A failover can precede the leader's notice of the absence, whose hold-down must still apply.
  if (context_.monitor.get_status(*directive.candidate).change_time > directive.start_time)
    return nullptr;
  return directive.epoch == volume.epoch && directive.proposer == &sender ? directive.candidate
                                                                          : nullptr;
}

void Reconfigurator::issue_grant(const Volume& volume, const Disk& proposer, const Change& change,
                                 const proto::PartnerRequest& request) {
  const Disk& candidate = *change.candidate;
  const IssuedGrant grant{.epoch = context_.allocate_epoch(),
                          .attempt = request.attempt(),
                          .proposer = &proposer,
                          .candidate = &candidate,
                          .issue_time = context_.runtime.get_time(),
                          .cause = change.cause,
                          .is_optional = change.is_optional,
                          .is_idle = request.is_idle(),
                          .awaits_append = change.awaits_append};
  context_.grants.put_grant(volume.id, grant);
  if (volume.find_copy(candidate.id) == nullptr)
    placement_.record_empty_buddy(candidate, request.write_load());
  if (change.cause == Cause::kDirective) {
    FailoverHistory& history = context_.grants.get_history(volume.id);
    history.is_returning = candidate.id == history.displaced_disk;
  } else {
    context_.work.record_failover();
  }
  if (const auto entry = reports_.find(volume.id); entry != reports_.end()) {
    entry->second.last_proposer = &proposer;
  }
  context_.counts.set_grant_count(context_.counts.grant_count() + 1);
  auto& counts = *context_.counts.mutable_causes(static_cast<int>(change.cause));
  counts.set_grant_count(counts.grant_count() + 1);
  log_event(LogLevel::kDebug, "epoch_granted", "volume={} epoch={} proposer={} candidate={}",
            volume.id, grant.epoch, proposer.server->name, candidate.server->name);
  if (grant.awaits_append) return send_grant_after_append(volume.id, grant.epoch);
  send_grant(volume, grant);
}

// The last append can be kLeadershipTimeout old, and the log may have failed since.
void Reconfigurator::send_grant_after_append(VolumeId id, Epoch epoch) {
  context_.queue.call_when_applied([this, id, epoch] {
    const Volume* volume = context_.state.volumes.find(id);
    const IssuedGrant* grant = context_.grants.find_valid_grant(id);
    if (volume == nullptr || grant == nullptr || grant->epoch != epoch) return;
    context_.grants.record_append(id);
    if (sessions_.has_session(*grant->proposer)) send_grant(*volume, *grant);
  });
}

void Reconfigurator::send_grant(const Volume& volume, const IssuedGrant& grant) {
  const DiskId candidate = grant.candidate->id;
  sessions_.add_address(*grant.proposer, candidate);
  proto::Grant& message = *sessions_.get_outbox(*grant.proposer).add_grants();
  message.set_volume(to_integer(volume.id));
  message.set_attempt(grant.attempt);
  message.set_epoch(to_integer(grant.epoch));
  message.set_candidate(to_integer(candidate));
  message.set_requires_timely_link(grant.is_optional);
  message.set_candidate_incarnation(grant.candidate->incarnation);
  message.set_is_cluster_overloaded(
      overload_detector_.is_overloaded(context_.state.servers.size()));
  message.set_is_proposer_truncated(grant.proposer->is_truncated(volume));
  message.set_is_other_member(volume.is_member(candidate));
  if (const Copy* copy = volume.find_copy(candidate)) message.set_keep_through(copy->keep_through);
  encode_restore_point(context_.state, volume, candidate, message);
}

void Reconfigurator::send_refusal(const Disk& recipient, uint64_t volume, uint64_t attempt,
                                  Duration retry_delay) {
  context_.counts.set_refusal_count(context_.counts.refusal_count() + 1);
  proto::Refusal& refusal = *sessions_.get_outbox(recipient).add_refusals();
  refusal.set_volume(volume);
  refusal.set_attempt(attempt);
  refusal.set_retry_after_milliseconds(
      static_cast<uint32_t>(std::chrono::ceil<std::chrono::milliseconds>(retry_delay).count()));
}

bool Reconfigurator::send_directive(const Volume& volume, const Disk& proposer,
                                    const Disk& candidate) {
  if (!volume.is_member(proposer.id) || !sessions_.has_session(proposer) || candidate.is_lost ||
      !(are_independent(candidate, proposer) ||
        candidate.id == volume.get_other_member(proposer.id))) {
    return false;
  }
  // A reconfiguration that restores service or redundancy is not optional.
  const bool is_optional = volume.is_complete(volume.primary) && volume.is_complete(volume.buddy) &&
                           context_.monitor.is_alive(context_.get_disk(volume.primary));
  // A writer that reaches the other member also reaches a candidate on that member's host, and
  // takes the proposer's role for that candidate. So the proposer's own path is irrelevant.
  const bool is_move = !volume.is_member(candidate.id);
  const bool is_move_within_host =
      is_move &&
      !are_independent(candidate, context_.get_disk(volume.get_other_member(proposer.id)));
  if (is_optional && !is_move_within_host &&
      context_.runtime.get_time() < get_hold_down_end(volume.id, proposer))
    return false;
  const bool should_probe_writers = is_optional && is_move && !is_move_within_host;
  const Directive& directive = directives_[volume.id] = {
      volume.epoch, &proposer, &candidate, context_.runtime.get_time(), should_probe_writers};
  transmit_directive(volume.id, directive, proposer);
  start_timer();
  return true;
}

void Reconfigurator::transmit_directive(VolumeId volume, const Directive& directive,
                                        const Disk& recipient) {
  if (!sessions_.has_session(recipient)) return;
  proto::Directive& message = *sessions_.get_outbox(recipient).add_directives();
  message.set_volume(to_integer(volume));
  message.set_epoch(to_integer(directive.epoch));
  message.set_should_probe_writers(directive.should_probe_writers);
}

void Reconfigurator::start_timer() {
  if (!timer_->is_started()) timer_->start(kReportRepeatInterval);
}

void Reconfigurator::handle_timer() {
  const MonotonicTime now = context_.runtime.get_time();
  // An entry outlasts its last attempt, so that the next turn goes to the other member.
  erase_if(reports_, [now](const auto& entry) {
    return std::max(entry.second.primary.expiry, entry.second.buddy.expiry) < now - kAttemptTimeout;
  });
  overload_detector_.expire_reports(now);
  for (auto entry = directives_.begin(); entry != directives_.end();) {
    const auto& [id, directive] = *entry;
    const Volume* volume = context_.state.volumes.find(id);
    const Duration age = now - directive.start_time;
    if (volume == nullptr || volume->epoch != directive.epoch || age >= kDirectiveLifetime) {
      entry = directives_.erase(entry);
      continue;
    }
    if (age >= kReportRepeatInterval / 2) transmit_directive(id, directive, *directive.proposer);
    ++entry;
  }
  if (!directives_.empty() || !reports_.empty() || overload_detector_.has_reports()) start_timer();
}

}  // namespace buddy
