#pragma once

// Grants epochs and commits configurations.
//
// - Only a current member gets a grant, and only the volume's last grant can commit.
// - No grant is issued while a change of the volume is in the log queue.
// - A grant is void once either disk has restarted or been lost, or the candidate was released.
// - Grants are not durable, so no later leader commits them.

#include <map>
#include <memory>

#include "control/membership/server_sessions.h"
#include "control/placement/placement.h"

namespace buddy {

class Reconfigurator {
 public:
  Reconfigurator(LeaderContext& context, ServerSessions& sessions, Placement& placement);

  // Handles the abandoned grants, the commit requests and the partner requests of `message`.
  void handle_message(const Disk& sender, const proto::ServerMessage& message);
  // See RecoveryContext::send_directive.
  bool send_directive(const Volume& volume, const Disk& proposer, const Disk& candidate);

 private:
  struct Directive {
    Epoch epoch{};
    const Disk* proposer = nullptr;
    const Disk* candidate = nullptr;
    MonotonicTime start_time{};
  };

  struct Proposal {
    const Volume& volume;
    const Disk& proposer;
    const Disk& other;
    const proto::PartnerRequest& request;
    const proto::ServerMessage& message;

    // The proposer reports that it cannot reach `disk`.
    bool is_unreachable(const Disk& disk) const;
    // It is unreachable, or has failed a prepare.
    bool is_excluded(const Disk& disk) const;
  };

  // A candidate, or the delay after which the proposer should ask again.
  using Decision = tl::expected<const Disk*, Duration>;

  void handle_commit_request(const Disk& sender, const proto::CommitRequest& request);
  void handle_partner_request(const Disk& sender, const proto::PartnerRequest& request,
                              const proto::ServerMessage& message);
  Decision decide(const Proposal& proposal);
  Decision choose_candidate(const Proposal& proposal);
  Decision choose_directed_candidate(const Proposal& proposal);
  Decision choose_replacement(const Proposal& proposal);
  // With `is_other_eligible`, it retries only those that failed before the other member did.
  Decision choose_excluded_replacement(const Proposal& proposal, bool is_other_eligible);
  // As a last resort, it accepts a copy wherever that is placed.
  const Disk* choose_retained_copy(const Proposal& proposal, bool is_last_resort);
  const Disk* choose_slow_disk(const Proposal& proposal);
  bool must_await_other_member(const Proposal& proposal) const;
  bool has_precedence(const Volume& volume, const Disk& member, const Disk& other);
  // How much longer the proposer must leave the first move to the other member.
  Duration get_yield_delay(const Proposal& proposal, const Disk& candidate);
  void issue_grant(const Proposal& proposal, const Disk& candidate);
  void send_grant(const Volume& volume, const IssuedGrant& grant,
                  const proto::PartnerRequest& request);
  void add_alternatives(const Disk& proposer, proto::Grant& grant);
  void send_refusal(const Disk& recipient, uint64_t volume, uint64_t attempt, Duration retry_delay);
  void transmit_directive(VolumeId volume, const Directive& directive);
  void repeat_directives();

  LeaderContext& context_;
  ServerSessions& sessions_;
  Placement& placement_;
  std::map<VolumeId, Directive> directives_;
  std::unique_ptr<Timer> directive_timer_;
};

}  // namespace buddy
