#include "control/failover/decision.h"

#include "common/check.h"
#include "common/seeded_bug.h"
#include "health/stall_bound.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

// A primary with an idle writer reports within this time. It leaves a new writer the time for the
// failover, and for the next primary's wait for a dead holder.
constexpr Duration kWriterReportWindow = 3 * kReportWindow;

enum class Service { kNow, kAfterHandover, kAfterFill, kNone };

// What clients get from a pair. Lower is better.
struct Quality {
  Service service = Service::kNone;
  Health health = Health::kUnreachable;
  bool are_both_degraded = false;

  auto operator<=>(const Quality&) const = default;
};

// A pair that one member could form. Lower is better, so equal pairs take turns after a failure.
struct Option {
  Quality quality;
  int kept_impairment = 0;
  bool had_last_grant = false;
  uint32_t failure_rank = 0;
  bool replaces_partner = false;
  Health proposer_health = Health::kHealthy;
  bool moves_primary = false;

  auto operator<=>(const Option&) const = default;
};

Quality rate_pair(const Candidate& primary, const Candidate& buddy) {
  const Health health = std::max(primary.health, buddy.health);
  if (health == Health::kUnreachable) return {};
  const Service service = primary.is_complete || is_bug_seeded("completeness_is_ignored")
                              ? Service::kNow
                          : buddy.is_complete ? Service::kAfterHandover
                                              : Service::kAfterFill;
  return {service, health, health == Health::kDegraded && primary.health == buddy.health};
}

// `member` as the primary. A client that cannot reach it blocks that role alone.
Candidate view_as_primary(const Member& member, const Member& partner) {
  const Health client_health =
      member.is_primary && partner.report && !is_bug_seeded("client_is_ignored")
          ? std::min(partner.report->pair.client_health, Health::kBlocked)
          : Health::kHealthy;
  return {std::max(member.health, client_health), member.is_complete};
}

// `partner` over its link to the author of `report`. The last heartbeat of a partner that is not
// heard may be outdated.
Candidate view_partner(const Member& partner, const MemberReport& report) {
  const Health health = partner.is_heard ? partner.health : Health::kDegraded;
  return {std::max(health, report.pair.partner_health), partner.is_complete,
          report.partner_failure_rank};
}

Quality rate_current_pair(const Member& member, const Member& partner, const MemberReport& report) {
  if (report.pair.has_epoch_ended && !is_bug_seeded("ended_epoch_is_ignored")) return {};
  Candidate linked = view_partner(partner, report);
  if (member.is_primary) return rate_pair(view_as_primary(member, partner), linked);
  linked.health = std::max(linked.health, view_as_primary({.is_primary = true}, member).health);
  return rate_pair(linked, {member.health, member.is_complete});
}

// The disk of a restarted member may be an old one, which only its partner's log reveals.
bool may_replace_partner(const PairReport& report, bool is_partner_lost) {
  return !report.is_restarted || is_partner_lost ||
         is_bug_seeded("restarted_member_takes_any_partner");
}

// A prepare over a slow link would only add its tail to the queues that delay the pair. An
// incomplete primary serves nothing, however long the pair waits.
bool is_delayed_by_congestion(const Member& member, const Member& partner,
                              const MemberReport& report) {
  return report.is_network_congested && (member.is_primary ? member : partner).is_complete &&
         !report.pair.has_epoch_ended;
}

bool is_link_acceptable(const Member& member, const Member& partner, const MemberReport& report,
                        const Candidate& candidate, bool is_serving) {
  return !candidate.is_link_slow ||
         (!is_serving && !is_delayed_by_congestion(member, partner, report) &&
          !is_bug_seeded("unavailable_pair_declines_lagging_candidate"));
}

// How likely the fault is at the end of the report's author. The partners of a slow rack have
// several impaired links too, but only its own servers have mostly such links.
int rate_impairment(const MemberReport& report) {
  return report.is_network_congested ? 2 : report.has_several_impaired_links ? 1 : 0;
}

// The best pair that `member` can form, if that is better than the current one.
std::optional<Option> find_best_option(const Member& member, const Member& partner,
                                       const MemberReport& report, bool is_partner_lost,
                                       bool is_serving) {
  // A client cannot tell whether the primary waits for its buddy, so its complaint must not keep
  // the primary from replacing that buddy.
  Member silent_partner = partner;
  if (!is_bug_seeded("complaint_keeps_faulty_buddy")) silent_partner.report.reset();
  const Quality current_quality = rate_current_pair(member, silent_partner, report);
  std::optional<Option> best;
  const auto consider = [&](Candidate candidate, bool replaces_partner) {
    if (candidate.failure_rank != 0)
      candidate.health = std::max(candidate.health, Health::kDegraded);
    const Option option{
        rate_pair(view_as_primary(member, partner), candidate),
        replaces_partner && !is_bug_seeded("other_links_are_ignored") ? rate_impairment(report) : 0,
        member.had_last_grant && !is_bug_seeded("members_take_no_turns"),
        candidate.failure_rank,
        replaces_partner,
        member.health,
        !member.is_primary};
    const bool is_better =
        rate_pair(view_as_primary(member, silent_partner), candidate) < current_quality;
    if (is_better && (!best || option < *best)) best = option;
  };
  // Congestion also explains a client's complaint.
  const bool is_congested = is_delayed_by_congestion(member, partner, report) &&
                            report.pair.partner_health != Health::kHealthy;
  if (!is_partner_lost && !report.pair.is_log_refused && !is_congested) {
    consider(view_partner(partner, report), false);
  }
  if (may_replace_partner(report.pair, is_partner_lost) && report.replacement &&
      is_link_acceptable(member, partner, report, *report.replacement, is_serving))
    consider(*report.replacement, true);
  return best;
}

const MemberReport& get_sender_report(const Situation& situation) {
  CHECK(situation.sender.report.has_value());
  return *situation.sender.report;
}

// A slow pair's waiting requests have no time for a prepare that times out on its proposer's links.
bool must_preempt_impaired_proposer(const Situation& situation) {
  const MemberReport& report = get_sender_report(situation);
  const bool is_urgent =
      situation.has_client_backlog ||
      (report.pair.has_epoch_ended && report.pair.partner_health == Health::kDegraded);
  return is_urgent && situation.other.report &&
         rate_impairment(report) < rate_impairment(*situation.other.report) &&
         !is_bug_seeded("impaired_proposer_keeps_its_grant");
}

// A silence or a client's complaint that no heartbeat confirms must last for a while.
Duration get_remaining_witness_time(const Situation& situation) {
  const PairReport& report = get_sender_report(situation).pair;
  const bool has_one_witness =
      report.partner_health == Health::kUnreachable || report.client_health != Health::kHealthy;
  const Duration remaining_time = kMaxDetectionTime - report.detection_time;
  // Repeated losses silence one connection for several retransmission timeouts.
  const bool may_be_congestion =
      get_sender_report(situation).is_network_congested ||
      (situation.is_cluster_overloaded && report.partner_health == Health::kUnreachable);
  const Duration silence_timeout =
      may_be_congestion ? remaining_time : std::min(remaining_time, kReportWindow);
  if (!has_one_witness || is_bug_seeded("one_witness_suffices")) return 0s;
  return std::max(silence_timeout - report.age, Duration::zero());
}

// Whether the member of `report` can form a usable pair, and only that one would serve a writer.
bool is_needed_by_writer(const PairReport& report, const Option& option,
                         const PairReport& other_report) {
  return report.writer_path == WriterPath::kReached &&
         other_report.writer_path == WriterPath::kMissed && option.failure_rank == 0 &&
         option.quality.service == Service::kNow && option.quality.health <= Health::kDegraded;
}

bool must_await_other_member(const Situation& situation, const Option& option, bool is_serving) {
  const Member& sender = situation.sender;
  const Member& other = situation.other;
  const PairReport& report = get_sender_report(situation).pair;
  if (situation.other_attempt && !is_bug_seeded("grant_does_not_exclude_other_member")) {
    const Quality attempt =
        rate_pair({other.health, other.is_complete},
                  {situation.other_attempt->candidate_health, other.is_complete});
    const bool is_healthier = option.quality.health == attempt.health
                                  ? must_preempt_impaired_proposer(situation)
                                  : option.quality.health < attempt.health;
    const bool is_better =
        sender.is_complete && is_healthier && !is_bug_seeded("slow_proposer_keeps_its_grant");
    if (attempt.service != Service::kNone) return !is_better;
  }
  if (get_remaining_witness_time(situation) > 0s) return true;

  if (!other.report && report.writer_path == WriterPath::kMissed &&
      report.age < kWriterReportWindow)
    return true;
  // An incomplete member serves nothing, so it leaves a complete one the time for a whole attempt.
  if (!other.report && report.age >= (sender.is_complete ? kReportWindow : kAttemptTimeout))
    return false;
  const MemberReport expected_report{
      .pair = {.has_epoch_ended = report.has_epoch_ended,
               .partner_health =
                   other.health < report.partner_health ? report.partner_health : Health::kHealthy},
      .replacement = Candidate{}};
  const std::optional<Option> other_option =
      find_best_option(other, sender, other.report.value_or(expected_report), false, is_serving);
  if (!other_option) return false;
  if (other.report) {
    if (is_needed_by_writer(report, option, other.report->pair)) return false;
    if (is_needed_by_writer(other.report->pair, *other_option, report)) return true;
  }
  return *other_option < option;
}

// A slow or incomplete pair blocks its clients whichever member is the primary. Their complaint is
// then no evidence against it, and neither is one about the backlog that a slow disk has left.
void ignore_explained_complaint(Situation& situation) {
  const Member& primary = situation.sender.is_primary ? situation.sender : situation.other;
  Member& buddy = situation.sender.is_primary ? situation.other : situation.sender;
  if (!buddy.report || buddy.report->pair.client_health != Health::kBlocked || !primary.is_heard)
    return;
  const bool is_pair_slow =
      std::max(buddy.health, view_partner(primary, *buddy.report).health) == Health::kDegraded &&
      !is_bug_seeded("slow_pair_swaps_roles");
  if (is_pair_slow || primary.has_just_recovered || buddy.has_just_recovered ||
      !primary.is_complete) {
    buddy.report->pair.client_health = Health::kHealthy;
  }
}

// A writer may reach only the member that the directive would replace. If it reaches neither, it
// may be dead, and the change takes nothing from it.
bool may_strand_writer(const Situation& situation) {
  const WriterPath path = get_sender_report(situation).pair.writer_path;
  if (path != WriterPath::kMissed) return path == WriterPath::kProbing;
  const Member& other = situation.other;
  if (!other.is_heard || other.health == Health::kUnreachable) return false;
  return !other.report || !other.report->pair.is_directed ||
         other.report->pair.writer_path == WriterPath::kProbing ||
         other.report->pair.writer_path == WriterPath::kReached;
}

bool may_follow_directive(const Situation& situation, bool is_serving) {
  const Member& other = situation.other;
  const MemberReport& report = get_sender_report(situation);
  if (!situation.directive || !report.pair.is_directed || situation.other_attempt) return false;
  const auto& [candidate, replaces_partner] = *situation.directive;
  // A directive can outlive the fill that completed the other member.
  const bool deposes_complete_member = !situation.sender.is_complete && other.is_complete &&
                                       other.is_heard && other.health != Health::kUnreachable;
  return !deposes_complete_member && !may_strand_writer(situation) && candidate.failure_rank == 0 &&
         candidate.health != Health::kUnreachable &&
         is_link_acceptable(situation.sender, other, report, candidate, is_serving) &&
         (replaces_partner ? may_replace_partner(report.pair, situation.is_other_lost)
                           : !report.pair.is_log_refused);
}

// A replacement whose disk has not been late takes no part in an overload of disks.
bool is_postponed_by_overload(const Situation& situation) {
  const MemberReport& report = get_sender_report(situation);
  const bool has_faster_disk = situation.other.health == Health::kDegraded && report.replacement &&
                               !report.replacement->has_disk_lagged;
  return situation.is_cluster_overloaded && report.pair.age < kOverloadWindow && !has_faster_disk &&
         !is_bug_seeded("overload_is_ignored");
}

// The timely link of a congested member may only be idle. A pair with a backlog tries it.
void trust_measured_replacement(std::optional<MemberReport>& report) {
  if (report && report->replacement && report->replacement->is_measured_healthy)
    report->replacement->health = Health::kHealthy;
}

// Removes what an absent member has reported, and an attempt that has timed out.
void discard_outdated_facts(Situation& situation) {
  if (is_other_absent(situation)) {
    situation.other.is_heard = false;
    situation.other.report.reset();
    situation.other_attempt.reset();
  }
  // A proposer extends its attempt on a slow link. An incomplete member gains nothing by ending it.
  const bool is_extended =
      get_sender_report(situation).is_network_congested || !situation.sender.is_complete;
  if (situation.other_attempt &&
      situation.other_attempt->age >= (is_extended ? kMaxFailoverTime : kAttemptTimeout))
    situation.other_attempt.reset();
}

}  // namespace

void apply_writer_paths(Situation& situation) {
  if (!situation.other.report || !situation.sender.report) return;
  const bool is_primary = situation.sender.is_primary;
  const PairReport& primary = (is_primary ? situation.sender : situation.other).report->pair;
  PairReport& buddy = (is_primary ? situation.other : situation.sender).report->pair;
  if (buddy.writer_path != WriterPath::kReached) {
    // Across a silent link, the buddy's client can get service only at the writer's expense.
    if (primary.writer_path == WriterPath::kReached && buddy.client_health >= Health::kBlocked &&
        primary.partner_health == Health::kUnreachable)
      buddy.client_health = Health::kHealthy;
  } else if (primary.writer_path == WriterPath::kMissed && primary.is_directed) {
    // An idle writer does not complain by itself.
    buddy.client_health = std::max(buddy.client_health, Health::kBlocked);
    buddy.age = std::max(buddy.age, kReportWindow);
  }
}

Decision choose_configuration(Situation situation) {
  discard_outdated_facts(situation);
  // A pair that is slower than its client would let the queue grow until requests time out.
  const bool is_serving =
      is_pair_serving(situation) &&
      (!situation.has_client_backlog || is_bug_seeded("client_backlog_is_ignored"));
  if (situation.has_client_backlog) {
    trust_measured_replacement(situation.sender.report);
    trust_measured_replacement(situation.other.report);
  }
  ignore_explained_complaint(situation);
  const Member& other = situation.other;
  const std::optional<Option> option = find_best_option(
      situation.sender, other, get_sender_report(situation), situation.is_other_lost, is_serving);
  if (!option || (is_serving && is_postponed_by_overload(situation)))
    return may_follow_directive(situation, is_serving) ? Decision::kFollowDirective
                                                       : Decision::kKeep;
  // A complete partner may be back before a fill has finished, and would then have to rejoin.
  if (option->quality.service == Service::kAfterFill && other.is_complete &&
      !situation.is_other_lost && get_sender_report(situation).pair.age < kAttemptTimeout) {
    return Decision::kWait;
  }
  const bool can_other_propose =
      !situation.is_other_lost && other.is_heard && other.health != Health::kUnreachable;
  if (can_other_propose && must_await_other_member(situation, *option, is_serving))
    return Decision::kWait;
  return option->replaces_partner ? Decision::kReplacePartner : Decision::kRenewPair;
}

Duration compute_witness_delay(Situation situation) {
  discard_outdated_facts(situation);
  ignore_explained_complaint(situation);
  return situation.other.is_heard && !situation.other_attempt
             ? get_remaining_witness_time(situation)
             : 0s;
}

Cause find_cause(const Situation& situation) {
  const PairReport& report = get_sender_report(situation).pair;
  if (situation.is_other_lost || is_other_absent(situation)) return Cause::kMemberAbsent;
  if (report.is_restarted) return Cause::kMemberRestarted;
  if (report.has_epoch_ended) return Cause::kEpochEnded;
  if (report.client_health != Health::kHealthy) return Cause::kClientComplaint;
  if (std::max(situation.sender.health, situation.other.health) != Health::kHealthy)
    return Cause::kDiskUnhealthy;
  if (report.partner_health == Health::kUnreachable) return Cause::kLinkSilent;
  return report.partner_health != Health::kHealthy ? Cause::kLinkDegraded
                                                   : Cause::kPrimaryIncomplete;
}

// Two witnesses of a silence need no longer timeout. A member that cannot serve gains nothing from
// that haste.
bool is_other_absent(const Situation& situation) {
  const PairReport& report = get_sender_report(situation).pair;
  const bool is_accused =
      report.partner_health == Health::kUnreachable || report.client_health >= Health::kBlocked;
  return !situation.other.is_heard ||
         (is_accused && situation.sender.is_complete && situation.other.is_heartbeat_overdue &&
          !is_bug_seeded("heartbeats_corroborate_nothing"));
}

bool has_other_better_links(const Situation& situation) {
  const MemberReport& report = get_sender_report(situation);
  const std::optional<MemberReport>& other = situation.other.report;
  return report.is_network_congested && report.pair.client_health == Health::kHealthy &&
         situation.other.is_complete && other && !other->is_network_congested &&
         !other->pair.is_restarted && other->replacement &&
         other->replacement->health == Health::kHealthy && other->replacement->failure_rank == 0 &&
         !is_bug_seeded("impaired_member_searches");
}

bool is_pair_serving(const Situation& situation) {
  const Quality quality =
      rate_current_pair(situation.sender, situation.other, get_sender_report(situation));
  return quality.service == Service::kNow && quality.health <= Health::kDegraded;
}

}  // namespace buddy
