#pragma once

#include "control/failover/candidate_probes.h"
#include "control/failover/decision.h"
#include "control/placement/placement.h"

namespace buddy {

// Finds the best disk that one member could pair with instead of its partner: a retained copy, else
// an empty disk, else the least harmful of those that are late or have failed a prepare.
class ReplacementFinder {
 public:
  // `message` contains `request`, and is from `member`. Every argument outlives this object.
  ReplacementFinder(LeaderContext& context, Placement& placement, const Volume& volume,
                    const Disk& member, const proto::PartnerRequest& request,
                    const proto::ServerMessage& message);

  // False if the member must keep its partner although other disks may be available.
  bool is_replacement_allowed() const;
  // Null if there is none.
  const Disk* find_replacement() const;
  // `replacement` is the result of find_replacement. Returns that of
  // CandidateProbes::request_probes.
  bool request_probes(CandidateProbes& probes, const Disk* replacement) const;
  // Combines what the controller and the member know about `disk`.
  Candidate rate_disk(const Disk& disk) const;
  // Most of the member's links to live servers are lagging, or silent while its pair is stalled.
  // The fault is then at its end or everywhere, so a new link would be no better.
  bool is_network_congested() const { return is_network_congested_; }
  bool has_several_impaired_links() const { return has_several_impaired_links_; }
  // The pair is slow and the network congested, so only a link that the member has measured as
  // timely can improve the pair.
  bool requires_timely_link() const { return requires_timely_link_; }

  uint32_t get_failure_rank(const Disk& disk) const;

 private:
  // What a complete member requires of a retained copy. kPlacement includes kSpace.
  enum class Requirement : uint8_t { kNone, kSpace, kPlacement };

  // Null if the member reports no link to `disk`, or no lagging link at all.
  const proto::LinkReport* find_link(const Disk& disk) const;
  bool is_link_slow(const Disk& disk) const;
  bool is_reported_faulty(const Disk& disk) const;
  bool is_blocked_like_partner(const Disk& disk) const;
  bool may_join_empty() const;
  // Higher is better, and 0 is of no use to an incomplete member.
  uint64_t count_useful_sequences(const Copy& copy) const;
  const Disk* find_usable_disk() const;
  const Disk* find_retained_copy(Requirement requirement) const;
  const Disk* find_empty_buddy(bool ignores_floor) const;
  // Without `scans_fleet`, it considers only the retained copies.
  const Disk* find_last_resort(bool scans_fleet) const;

  LeaderContext& context_;
  Placement& placement_;
  const Volume& volume_;
  const Disk& member_;
  const Disk& partner_;
  const proto::PartnerRequest& request_;
  const proto::ServerMessage& message_;
  const bool is_member_complete_;
  // Set if an empty buddy must be one of these, because a partition may hide any number of others,
  // because the member's network is slow, or because of requires_timely_link().
  std::optional<std::vector<const Disk*>> linked_disks_;
  int64_t lagging_link_count_ = 0;
  bool has_several_impaired_links_ = false;
  bool is_network_congested_ = false;
  bool requires_timely_link_ = false;
};

}  // namespace buddy
