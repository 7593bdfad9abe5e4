#include "control/failover/reconfigurator.h"

#include "common/log.h"
#include "rpc/server_condition.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

// A prepare and a commit.
constexpr Duration kHoldDuration = 1460ms;
// When a link between two live members breaks, the primary's proposal is the cheaper one: it
// changes no route.
constexpr Duration kBuddyYieldDuration = 300ms;
// An incomplete primary serves nothing, so the complete member gets much longer.
constexpr Duration kIncompleteYieldDuration = 4 * kFailureTimeout;
// A member that has not asked for this long starts a new wait.
constexpr Duration kYieldResetDuration = 3s;

constexpr Duration kPendingChangeRetryDelay = 20ms;
constexpr Duration kHoldRetryDelay = 100ms;
constexpr Duration kNoCandidateRetryDelay = 250ms;
constexpr Duration kPolicyRetryDelay = 1s;

constexpr Duration kDirectiveInterval = 1s;
constexpr Duration kDirectiveLifetime = 5s;
// With this many retained copies, one of them is chosen even in the proposer's zone.
constexpr size_t kMaxRetainedCount = 3;
// In a larger fleet, a proposer has enough partners, and a link to every disk would cost too much.
constexpr size_t kMaxDiskCountForAlternatives = 32;

bool contains_disk(const google::protobuf::RepeatedField<uint64_t>& disks, const Disk& disk) {
  return std::ranges::find(disks, to_integer(disk.id)) != disks.end();
}

}  // namespace

bool Reconfigurator::Proposal::is_unreachable(const Disk& disk) const {
  return contains_disk(message.unreachable_peers(), disk);
}

bool Reconfigurator::Proposal::is_excluded(const Disk& disk) const {
  return is_unreachable(disk) || contains_disk(request.excluded_disks(), disk);
}

Reconfigurator::Reconfigurator(LeaderContext& context, ServerSessions& sessions,
                               Placement& placement)
    : context_(context),
      sessions_(sessions),
      placement_(placement),
      directive_timer_(context.runtime.create_timer([this] { repeat_directives(); })) {}

void Reconfigurator::handle_message(const Disk& sender, const proto::ServerMessage& message) {
  for (const proto::AbandonedGrant& abandoned : message.abandoned_grants()) {
    const VolumeId volume{abandoned.volume()};
    const IssuedGrant* grant = context_.find_valid_grant(volume);
    if (grant != nullptr && grant->epoch == Epoch{abandoned.epoch()} &&
        grant->proposer == &sender && !grant->is_committing()) {
      context_.get_activity(volume).grant.reset();
    }
  }
  for (const auto& request : message.commit_requests())
    context_.prefetch_volume(VolumeId{request.volume()});
  for (const auto& request : message.partner_requests())
    context_.prefetch_volume(VolumeId{request.volume()});
  for (const proto::CommitRequest& request : message.commit_requests()) {
    handle_commit_request(sender, request);
  }
  for (const proto::PartnerRequest& request : message.partner_requests()) {
    handle_partner_request(sender, request, message);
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
  IssuedGrant* grant = context_.find_valid_grant(id);
  if (volume == nullptr || grant == nullptr || grant->epoch != epoch ||
      grant->proposer != &sender || (!volume->has_started() && request.start_sequence() != 0)) {
    return send_refusal(sender, request.volume(), request.attempt(), 0s);
  }
  if (grant->is_committing()) return;

  const Disk& candidate = *grant->candidate;
  context_.add_position(sender, request.primary_position());
  context_.add_position(candidate, request.buddy_position());
  const uint64_t log_index = grant->commit_index =
      context_.queue.add_commit(id, epoch, sender, candidate, request.start_sequence());
  VolumeActivity& activity = context_.get_activity(id);
  activity.pending_index = log_index;
  activity.yield_reset_time = {};
  activity.contested_hold = {};
  context_.counts.set_commit_count(context_.counts.commit_count() + 1);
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
  if (is_unknown) {
    return send_refusal(sender, request.volume(), request.attempt(), kPolicyRetryDelay);
  }
  if (volume == nullptr || known_epoch < volume->epoch || !volume->is_member(sender.id)) {
    return sessions_.send_view(sender, id, volume);
  }

  const IssuedGrant* grant = context_.find_valid_grant(id);
  if (grant != nullptr && grant->proposer == &sender && grant->attempt == request.attempt()) {
    return send_grant(*volume, *grant, request);
  }
  const Proposal proposal{*volume, sender, context_.get_disk(volume->get_other_member(sender.id)),
                          request, message};
  const Decision decision = decide(proposal);
  if (decision) return issue_grant(proposal, **decision);
  send_refusal(sender, request.volume(), request.attempt(), decision.error());
}

Reconfigurator::Decision Reconfigurator::decide(const Proposal& proposal) {
  const VolumeId id = proposal.volume.id;
  // A leader that is cut off from its log could commit nothing, and its grants would only make the
  // servers that it still reaches run prepares that cannot commit.
  if (!context_.log.is_leadership_confirmed()) return tl::unexpected(kHoldRetryDelay);
  if (context_.has_pending_change(id)) return tl::unexpected(kPendingChangeRetryDelay);
  const IssuedGrant* grant = context_.find_valid_grant(id);
  const Duration extension =
      has_precedence(proposal.volume, proposal.other, proposal.proposer) ? kFailureTimeout : 0s;
  const bool is_held = grant != nullptr && grant->proposer == &proposal.other &&
                       context_.runtime.get_time() < grant->hold_end_time + extension &&
                       context_.monitor.is_alive(proposal.other);
  const auto refuse_for_hold = [&]() -> Decision {
    context_.get_activity(id).contested_hold = {grant->proposer, grant->hold_end_time};
    return tl::unexpected(kHoldRetryDelay);
  };
  if (is_held && !has_precedence(proposal.volume, proposal.proposer, proposal.other))
    return refuse_for_hold();

  const Decision decision = choose_candidate(proposal);
  // Interrupting a slow member only to pair with it again would gain nothing.
  if (is_held && decision == &proposal.other) return refuse_for_hold();
  if (!decision) return decision;
  const Disk& candidate = **decision;
  if (const Duration delay = get_yield_delay(proposal, candidate); delay > 0s) {
    return tl::unexpected(std::min(delay, kNoCandidateRetryDelay));
  }
  // A pair with a slow member still serves, so replacing that member is optional.
  const bool is_optional =
      &candidate != &proposal.other && proposal.request.reason() == proto::REASON_REPLACE_PARTNER &&
      context_.monitor.is_responsive(proposal.other) && !proposal.is_excluded(proposal.other) &&
      context_.monitor.get_status(proposal.other).condition == proto::CONDITION_SLOW_DISK &&
      !proposal.request.has_epoch_ended();
  if (is_optional && !context_.take_token(id)) return tl::unexpected(kPolicyRetryDelay);
  return decision;
}

// A healthy member goes first, because a slow one commits late and becomes a slow primary.
bool Reconfigurator::has_precedence(const Volume& volume, const Disk& member, const Disk& other) {
  return is_slow_or_hung(context_.monitor.get_status(other).condition) &&
         placement_.is_usable(member) && volume.is_complete(member.id);
}

Reconfigurator::Decision Reconfigurator::choose_candidate(const Proposal& proposal) {
  const auto& [volume, proposer, other, request, message] = proposal;
  // The last condition of a disk that only the proposer reaches may be outdated.
  const DiskStatus& status = context_.monitor.get_status(other);
  const proto::ServerCondition condition =
      status.is_reachable ? status.condition : proto::CONDITION_HEALTHY;
  const bool can_pair_with_other =
      !other.is_lost && !context_.has_pending_change(other) && !proposal.is_unreachable(other) &&
      condition != proto::CONDITION_FAILED_DISK && condition != proto::CONDITION_HUNG_DISK;
  if (request.is_restarted() && volume.has_started() && !other.is_lost) {
    if (can_pair_with_other) return &other;
    return tl::unexpected(kNoCandidateRetryDelay);
  }

  const bool is_other_eligible = can_pair_with_other && context_.monitor.is_alive(other);
  switch (request.reason()) {
    case proto::REASON_DIRECTIVE:
      return choose_directed_candidate(proposal);
    case proto::REASON_CLIENT_HANDOVER:
      // The primary may be cut off from the controllers as well as from the client.
      if (can_pair_with_other && volume.is_complete(proposer.id)) return &other;
      return tl::unexpected(kNoCandidateRetryDelay);
    case proto::REASON_RENEW_PAIR:
    case proto::REASON_BECOME_COMPLETE_PRIMARY:
      if (is_other_eligible && !proposal.is_excluded(other)) return &other;
      break;
    default:
      break;
  }
  const Decision replacement = choose_replacement(proposal);
  // A pair that only has a member in a bad condition keeps serving without a new epoch.
  const bool has_epoch_ended = request.has_epoch_ended() ||
                               request.reason() != proto::REASON_REPLACE_PARTNER ||
                               proposal.is_excluded(other) || placement_.is_usable(other);
  if (replacement) return replacement;
  if (const Decision retried = choose_excluded_replacement(proposal, is_other_eligible))
    return retried;
  return is_other_eligible && has_epoch_ended ? Decision(&other) : replacement;
}

// A candidate that failed a moment ago is better than none. They take turns, oldest failure first.
Reconfigurator::Decision Reconfigurator::choose_excluded_replacement(const Proposal& proposal,
                                                                     bool is_other_eligible) {
  proto::PartnerRequest request = proposal.request;
  auto& excluded_disks = *request.mutable_excluded_disks();
  while (!excluded_disks.empty()) {
    excluded_disks.erase(excluded_disks.begin());
    if (is_other_eligible && !contains_disk(excluded_disks, proposal.other)) break;
    const Decision decision = choose_replacement(
        {proposal.volume, proposal.proposer, proposal.other, request, proposal.message});
    if (decision) return decision;
  }
  return tl::unexpected(kNoCandidateRetryDelay);
}

Reconfigurator::Decision Reconfigurator::choose_directed_candidate(const Proposal& proposal) {
  const auto entry = directives_.find(proposal.volume.id);
  if (entry == directives_.end()) return tl::unexpected(kPolicyRetryDelay);
  const Directive directive = entry->second;
  if (directive.epoch != proposal.volume.epoch || directive.proposer != &proposal.proposer ||
      !context_.monitor.is_alive(*directive.candidate) ||
      context_.has_pending_change(*directive.candidate) ||
      proposal.is_excluded(*directive.candidate)) {
    return tl::unexpected(kPolicyRetryDelay);
  }
  return directive.candidate;
}

Reconfigurator::Decision Reconfigurator::choose_replacement(const Proposal& proposal) {
  const auto& [volume, proposer, other, request, message] = proposal;
  if (must_await_other_member(proposal)) return tl::unexpected(kNoCandidateRetryDelay);
  if (const Disk* retained = choose_retained_copy(proposal, /*is_last_resort=*/false))
    return retained;
  // An empty buddy would not let an incomplete proposer serve, and would only delay the return of
  // the absent member.
  if (!volume.is_complete(proposer.id) && !other.is_lost &&
      !context_.monitor.get_status(other).is_reachable) {
    return tl::unexpected(kNoCandidateRetryDelay);
  }
  const Disk* candidate = placement_.choose_empty_buddy(
      volume, proposer, [&proposal](const Disk& disk) { return !proposal.is_excluded(disk); });
  if (candidate == nullptr) candidate = choose_retained_copy(proposal, /*is_last_resort=*/true);
  if (candidate == nullptr) candidate = choose_slow_disk(proposal);
  if (candidate != nullptr) return candidate;
  context_.volumes_without_candidate.insert(volume.id);
  // The proposer cannot reopen a link that the peer had opened, unless it learns the address.
  for (const uint64_t peer : message.unreachable_peers()) {
    if (context_.state.disks.find(DiskId{peer}) != nullptr)
      sessions_.add_address(proposer, DiskId{peer});
  }
  return tl::unexpected(kNoCandidateRetryDelay);
}

const Disk* Reconfigurator::choose_retained_copy(const Proposal& proposal, bool is_last_resort) {
  const Volume& volume = proposal.volume;
  if (volume.copies.size() <= 2 && !proposal.other.is_lost) return nullptr;
  const SequenceRanges& own_coverage = volume.find_copy(proposal.proposer.id)->coverage;
  const ServerRecord& own_server = *proposal.proposer.server;
  const Disk* best = nullptr;
  uint64_t best_count = 0;
  for (const Copy& copy : volume.copies) {
    const Disk& disk = context_.get_disk(copy.disk);
    if (volume.is_member(disk.id) || disk.server == &own_server || !placement_.is_usable(disk) ||
        proposal.is_excluded(disk)) {
      continue;
    }
    // A complete proposer prefers the smallest gap, and an incomplete one the most of its own gap.
    const SequenceRanges ranges =
        own_coverage.is_complete() ? copy.coverage : copy.coverage.subtract(own_coverage);
    const uint64_t count = ranges.count_sequences();
    const bool is_well_placed =
        disk.server->mode == proto::MODE_ACTIVE && !context_.monitor.get_status(disk).is_lagging &&
        !placement_.is_on_probation(disk) &&
        (disk.server->zone_index != own_server.zone_index || context_.state.zone_names.size() == 1);
    const bool is_suitable = own_coverage.is_complete()
                                 ? is_well_placed || volume.copies.size() >= 2 + kMaxRetainedCount
                                 : count > 0;
    if ((is_suitable || is_last_resort) && (best == nullptr || count > best_count)) {
      best = &disk;
      best_count = count;
    }
  }
  return best;
}

// A slow buddy is better than none.
const Disk* Reconfigurator::choose_slow_disk(const Proposal& proposal) {
  const Disk& other = proposal.other;
  const proto::ServerCondition condition = context_.monitor.get_status(other).condition;
  if (context_.monitor.is_alive(other) && !proposal.is_unreachable(other) &&
      condition != proto::CONDITION_HUNG_DISK && condition != proto::CONDITION_FULL_DISK &&
      condition != proto::CONDITION_STOPPING) {
    return nullptr;
  }
  for (const Disk* disk : context_.state.disks_by_index) {
    const DiskStatus& status = context_.monitor.get_status(*disk);
    if (status.is_reachable && status.condition == proto::CONDITION_SLOW_DISK &&
        disk->server != proposal.proposer.server && !context_.has_pending_change(*disk) &&
        !proposal.is_excluded(*disk)) {
      return disk;
    }
  }
  return nullptr;
}

bool Reconfigurator::must_await_other_member(const Proposal& proposal) const {
  const auto& [volume, proposer, other, request, message] = proposal;
  if (other.is_lost || !volume.has_started()) return false;
  const DiskStatus& status = context_.monitor.get_status(other);
  // A complete member in a bad condition still serves, which an incomplete primary would not.
  if (!volume.is_complete(proposer.id) && volume.is_complete(other.id) &&
      context_.monitor.is_alive(other) && status.condition != proto::CONDITION_HEALTHY) {
    return true;
  }
  const proto::ClusterSettings& settings = context_.state.settings;
  return settings.recovery_policy() == proto::POLICY_WAIT_FOR_BUDDY &&
         (status.is_reachable || context_.runtime.get_time() - status.change_time <
                                     std::chrono::seconds(settings.server_wait_seconds()));
}

Duration Reconfigurator::get_yield_delay(const Proposal& proposal, const Disk& candidate) {
  const auto& [volume, proposer, other, request, message] = proposal;
  if (request.reason() == proto::REASON_DIRECTIVE || !volume.is_complete(other.id) ||
      !context_.monitor.is_responsive(other)) {
    return 0s;
  }
  Duration duration = 0s;
  if (!volume.is_complete(proposer.id)) {
    duration = &candidate == &other ? kFailureTimeout : kIncompleteYieldDuration;
  } else if (proposer.id == volume.buddy && &candidate != &other && placement_.is_usable(other) &&
             sessions_.has_session(other)) {
    duration = kBuddyYieldDuration;
  } else {
    return 0s;
  }
  const MonotonicTime now = context_.runtime.get_time();
  VolumeActivity& activity = context_.get_activity(volume.id);
  if (now >= activity.yield_reset_time) activity.yield_start_time = now;
  activity.yield_reset_time = now + kYieldResetDuration;
  return activity.yield_start_time + duration - now;
}

void Reconfigurator::issue_grant(const Proposal& proposal, const Disk& candidate) {
  const MonotonicTime now = context_.runtime.get_time();
  IssuedGrant grant{.epoch = context_.allocate_epoch(),
                    .attempt = proposal.request.attempt(),
                    .proposer = &proposal.proposer,
                    .candidate = &candidate,
                    .proposer_generation = context_.get_activity(proposal.proposer).generation,
                    .candidate_generation = context_.get_activity(candidate).generation,
                    .issue_time = now,
                    .hold_end_time = now + kHoldDuration};
  // A proposer whose attempts keep failing must not exclude the other member for ever.
  VolumeActivity& activity = context_.get_activity(proposal.volume.id);
  if (activity.contested_hold.holder == grant.proposer) {
    grant.hold_end_time = activity.contested_hold.end_time;
  } else {
    activity.contested_hold = {};
  }
  activity.grant = grant;
  context_.volumes_without_candidate.erase(proposal.volume.id);
  context_.counts.set_grant_count(context_.counts.grant_count() + 1);
  log_event(LogLevel::kDebug, "epoch_granted", "volume={} epoch={} proposer={} candidate={}",
            proposal.volume.id, grant.epoch, grant.proposer->server->name, candidate.server->name);
  send_grant(proposal.volume, grant, proposal.request);
}

void Reconfigurator::send_grant(const Volume& volume, const IssuedGrant& grant,
                                const proto::PartnerRequest& request) {
  const DiskId candidate = grant.candidate->id;
  sessions_.add_address(*grant.proposer, candidate);
  proto::Grant& message = *sessions_.get_outbox(*grant.proposer).add_grants();
  message.set_volume(to_integer(volume.id));
  message.set_attempt(grant.attempt);
  message.set_epoch(to_integer(grant.epoch));
  message.set_candidate(to_integer(candidate));
  message.set_is_other_member(volume.is_member(candidate));
  if (const Copy* copy = volume.find_copy(candidate)) message.set_keep_through(copy->keep_through);
  if (request.had_unreachable_candidate()) add_alternatives(*grant.proposer, message);
}

void Reconfigurator::add_alternatives(const Disk& proposer, proto::Grant& grant) {
  if (context_.monitor.get_reachable_count() > kMaxDiskCountForAlternatives) return;
  for (const Disk* disk : context_.state.disks_by_index) {
    if (disk->server == proposer.server || !placement_.is_usable(*disk)) continue;
    sessions_.add_address(proposer, disk->id);
    grant.add_alternatives(to_integer(disk->id));
  }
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
      candidate.server == proposer.server) {
    return false;
  }
  // An unavailable volume's reconfiguration is not optional.
  const bool is_optional = volume.is_complete(volume.primary) &&
                           context_.monitor.is_alive(context_.get_disk(volume.primary));
  if (is_optional && !context_.take_token(volume.id)) return false;
  const Directive& directive =
      directives_[volume.id] = {volume.epoch, &proposer, &candidate, context_.runtime.get_time()};
  transmit_directive(volume.id, directive);
  if (!directive_timer_->is_started()) directive_timer_->start(kDirectiveInterval);
  return true;
}

void Reconfigurator::transmit_directive(VolumeId volume, const Directive& directive) {
  if (!sessions_.has_session(*directive.proposer)) return;
  proto::Directive& message = *sessions_.get_outbox(*directive.proposer).add_directives();
  message.set_volume(to_integer(volume));
  message.set_epoch(to_integer(directive.epoch));
}

void Reconfigurator::repeat_directives() {
  const MonotonicTime now = context_.runtime.get_time();
  for (auto entry = directives_.begin(); entry != directives_.end();) {
    const auto& [id, directive] = *entry;
    const Volume* volume = context_.state.volumes.find(id);
    const Duration age = now - directive.start_time;
    if (volume == nullptr || volume->epoch != directive.epoch || age >= kDirectiveLifetime) {
      entry = directives_.erase(entry);
      continue;
    }
    if (age >= kDirectiveInterval / 2) transmit_directive(id, directive);
    ++entry;
  }
  if (!directives_.empty()) directive_timer_->start(kDirectiveInterval);
}

}  // namespace buddy
