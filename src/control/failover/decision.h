#pragma once

// Which configuration a volume should have next. Members only report, and this function decides.

#include <array>
#include <optional>

#include "health/health_estimator.h"
#include "rpc/pair_report.h"
#include "rpc/timing.h"

namespace buddy {

// A slow server counts towards an overload for this long, which also limits how long an overload
// postpones a change.
inline constexpr Duration kOverloadWindow = HealthEstimator::kDelayWindow;

// A disk as the next buddy of one member.
struct Candidate {
  Health health = Health::kHealthy;
  // It would be a complete member.
  bool is_complete = false;
  // 0 unless it recently failed a prepare of that member. A lower rank failed earlier.
  uint32_t failure_rank = 0;
  // The member's link to it is lagging, or is not clearly faster than a lagging link to the
  // partner.
  bool is_link_slow = false;
  // One of its operations was late within kOverloadWindow.
  bool has_disk_lagged = false;
  // Its disk and the member's link to it are timely, whatever the member's other links suggest.
  bool is_measured_healthy = false;
};

struct MemberReport {
  PairReport pair;
  uint32_t partner_failure_rank = 0;
  // Most of its links are impaired, so the silence of one may be a queue.
  bool is_network_congested = false;
  // The best disk that the member could pair with instead of its partner.
  std::optional<Candidate> replacement;
  // The fault is then more likely its own than its partner's.
  bool has_several_impaired_links = false;
};

struct Member {
  // Of its disk, from its last heartbeat.
  Health health = Health::kHealthy;
  bool is_complete = true;
  bool is_primary = false;
  // Its heartbeats arrive.
  bool is_heard = true;
  // The volume's last grant was this member's.
  bool had_last_grant = false;
  std::optional<MemberReport> report;
  bool is_heartbeat_overdue = false;
  // Its disk was slow so recently that a relapse would not yet show in `health`.
  bool has_just_recovered = false;
};

struct Situation {
  struct Attempt {
    Health candidate_health = Health::kHealthy;
    Duration age{};
  };
  struct Directive {
    Candidate candidate;
    bool replaces_partner = false;
  };

  // Its report is present.
  Member sender;
  Member other;
  bool is_other_lost = false;
  // Set while the other member holds a grant.
  std::optional<Attempt> other_attempt;
  // The pair that the planner has asked the sender to form.
  std::optional<Directive> directive;
  // See OverloadDetector.
  bool is_cluster_overloaded = false;
  // From either member's last report of this epoch, even if that has expired.
  bool has_client_backlog = false;
};

enum class Decision {
  // The sender can form no better pair.
  kKeep,
  // The evidence is too recent, or the other member goes first.
  kWait,
  // The sender becomes the primary, with its partner, its replacement or the directed candidate.
  kRenewPair,
  kReplacePartner,
  kFollowDirective,
};

// Why a pair changes.
enum class Cause : uint8_t {
  kDirective,
  kMemberAbsent,
  kMemberRestarted,
  kEpochEnded,
  kLinkSilent,
  kClientComplaint,
  kDiskUnhealthy,
  kLinkDegraded,
  kPrimaryIncomplete,
};

// Indexed by Cause.
inline constexpr std::array kCauseNames = {"directive",      "member_absent", "member_restarted",
                                           "epoch_ended",    "link_silent",   "client_complaint",
                                           "disk_unhealthy", "link_degraded", "primary_incomplete"};

// The most severe fault of a pair that choose_configuration changes.
Cause find_cause(const Situation& situation);

// Makes the writers' paths override the complaints of other clients. Call it before the functions
// below.
void apply_writer_paths(Situation& situation);

// Ranks the pairs that either member can form, and changes the pair only for a strictly better one.
Decision choose_configuration(Situation situation);

// The time for which the sender's evidence stays too recent, if that is why the decision is kWait.
// Otherwise 0.
Duration compute_witness_delay(Situation situation);

// If true, choose_configuration ignores the other member's report, its attempt and had_last_grant.
bool is_other_absent(const Situation& situation);

// Most links of the sender are impaired, but the other member has a healthy replacement for it.
// That member goes first, so a search by the sender would be in vain.
bool has_other_better_links(const Situation& situation);

// The current pair serves writes, so a change is optional.
bool is_pair_serving(const Situation& situation);

}  // namespace buddy
