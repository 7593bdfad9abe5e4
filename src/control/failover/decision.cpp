#include "control/failover/decision.h"

#include "common/check.h"
#include "common/seeded_bug.h"
#include "health/stall_bound.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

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

// The best pair that `member` can form, if that is better than the current one.
std::optional<Option> find_best_option(const Member& member, const Member& partner,
                                       const MemberReport& report, bool is_partner_lost) {
  // A client cannot tell whether the primary waits for its buddy, so its complaint must not keep
  // the primary from replacing that buddy.
  Member silent_partner = partner;
  if (!is_bug_seeded("complaint_keeps_faulty_buddy")) silent_partner.report.reset();
  const Quality current_quality = rate_current_pair(member, silent_partner, report);
  std::optional<Option> best;
  const auto consider = [&](Candidate candidate, bool replaces_partner) {
    if (candidate.failure_rank != 0)
      candidate.health = std::max(candidate.health, Health::kDegraded);
    const Option option{rate_pair(view_as_primary(member, partner), candidate),
                        member.had_last_grant && !is_bug_seeded("members_take_no_turns"),
                        candidate.failure_rank,
                        replaces_partner,
                        member.health,
                        !member.is_primary};
    const bool is_better =
        rate_pair(view_as_primary(member, silent_partner), candidate) < current_quality;
    if (is_better && (!best || option < *best)) best = option;
  };
  // Congestion also explains a client's complaint, and a swap would add a tail to the queues.
  // An incomplete primary serves nothing, however long the pair waits.
  const bool is_congested =
      report.is_network_congested && (member.is_primary ? member : partner).is_complete &&
      !report.pair.has_epoch_ended && report.pair.partner_health != Health::kHealthy;
  if (!is_partner_lost && !report.pair.is_log_refused && !is_congested) {
    consider(view_partner(partner, report), false);
  }
  if (may_replace_partner(report.pair, is_partner_lost) && report.replacement)
    consider(*report.replacement, true);
  return best;
}

const MemberReport& get_sender_report(const Situation& situation) {
  CHECK(situation.sender.report.has_value());
  return *situation.sender.report;
}

bool must_await_other_member(const Situation& situation, const Option& option) {
  const Member& sender = situation.sender;
  const Member& other = situation.other;
  const PairReport& report = get_sender_report(situation).pair;
  if (situation.granted_candidate_health && !is_bug_seeded("grant_does_not_exclude_other_member")) {
    const Quality attempt = rate_pair({other.health, other.is_complete},
                                      {*situation.granted_candidate_health, other.is_complete});
    const bool is_better = sender.is_complete && option.quality.health < attempt.health &&
                           !is_bug_seeded("slow_proposer_keeps_its_grant");
    if (attempt.service != Service::kNone) return !is_better;
  }
  const bool has_one_witness =
      report.partner_health == Health::kUnreachable || report.client_health != Health::kHealthy;
  const Duration remaining_time = kMaxDetectionTime - report.detection_time;
  const Duration silence_timeout = get_sender_report(situation).is_network_congested
                                       ? remaining_time
                                       : std::min(remaining_time, kReportWindow);
  if (has_one_witness && report.age < silence_timeout && !is_bug_seeded("one_witness_suffices"))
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
      find_best_option(other, sender, other.report.value_or(expected_report), false);
  return other_option && *other_option < option;
}

// A primary that waits for a silent buddy blocks its clients, so their complaint is no evidence
// against it until it has had an attempt.
void ignore_explained_complaint(Situation& situation) {
  const Member& primary = situation.sender.is_primary ? situation.sender : situation.other;
  Member& buddy = situation.sender.is_primary ? situation.other : situation.sender;
  if (buddy.report && buddy.report->pair.client_health == Health::kBlocked && primary.report &&
      primary.report->pair.partner_health == Health::kUnreachable && !primary.had_last_grant &&
      find_best_option(primary, buddy, *primary.report, /*is_partner_lost=*/false)) {
    buddy.report->pair.client_health = Health::kHealthy;
  }
}

}  // namespace

Decision choose_configuration(Situation situation) {
  ignore_explained_complaint(situation);
  const Member& other = situation.other;
  const std::optional<Option> option = find_best_option(
      situation.sender, other, get_sender_report(situation), situation.is_other_lost);
  if (!option) return Decision::kKeep;
  // A complete partner may be back before a fill has finished, and would then have to rejoin.
  if (option->quality.service == Service::kAfterFill && other.is_complete &&
      !situation.is_other_lost && get_sender_report(situation).pair.age < kAttemptTimeout) {
    return Decision::kWait;
  }
  const bool can_other_propose =
      !situation.is_other_lost && other.is_heard && other.health != Health::kUnreachable;
  if (can_other_propose && must_await_other_member(situation, *option)) return Decision::kWait;
  return option->replaces_partner ? Decision::kReplacePartner : Decision::kRenewPair;
}

Cause find_cause(const Situation& situation) {
  const PairReport& report = get_sender_report(situation).pair;
  if (situation.is_other_lost || !situation.other.is_heard) return Cause::kMemberAbsent;
  if (report.is_restarted) return Cause::kMemberRestarted;
  if (report.has_epoch_ended) return Cause::kEpochEnded;
  if (report.partner_health == Health::kUnreachable) return Cause::kLinkSilent;
  if (report.client_health != Health::kHealthy) return Cause::kClientComplaint;
  if (std::max(situation.sender.health, situation.other.health) != Health::kHealthy)
    return Cause::kDiskUnhealthy;
  return report.partner_health != Health::kHealthy ? Cause::kLinkDegraded
                                                   : Cause::kPrimaryIncomplete;
}

bool may_follow_directive(const Situation& situation, bool replaces_partner) {
  const PairReport& report = get_sender_report(situation).pair;
  // A directive can outlive the fill that completed the other member.
  const bool deposes_complete_member = !situation.sender.is_complete &&
                                       situation.other.is_complete && situation.other.is_heard &&
                                       situation.other.health != Health::kUnreachable;
  return report.is_directed && !situation.granted_candidate_health && !deposes_complete_member &&
         (replaces_partner ? may_replace_partner(report, situation.is_other_lost)
                           : !report.is_log_refused);
}

bool is_pair_serving(const Situation& situation) {
  const Quality quality =
      rate_current_pair(situation.sender, situation.other, get_sender_report(situation));
  return quality.service == Service::kNow && quality.health <= Health::kDegraded;
}

}  // namespace buddy
