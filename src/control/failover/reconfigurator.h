#pragma once

// Answers the members' reports as choose_configuration decides, and commits configurations.
//
// - Only a current member gets a grant, and only the volume's last grant can commit.
// - No grant is issued while a change of the volume is in the log queue.
// - A grant is void once either disk has restarted or been lost, or the candidate was released.
// - A grant that ends a serving epoch without need is sent only after a further append to the log.
// - Grants are not durable, so no later leader commits them.

#include <map>
#include <memory>

#include "control/failover/candidate_probes.h"
#include "control/failover/overload_detector.h"
#include "control/failover/replacement_finder.h"
#include "control/membership/copy_verifier.h"
#include "control/membership/server_sessions.h"
#include "control/placement/placement.h"

namespace buddy {

class Reconfigurator {
 public:
  Reconfigurator(LeaderContext& context, ServerSessions& sessions, Placement& placement,
                 CopyVerifier& verifier);

  // Handles the abandoned grants and the commit requests of `message`, and queues its reports.
  void handle_message(const Disk& sender, const proto::ServerMessage& message);
  // See RecoveryContext::send_directive.
  bool send_directive(const Volume& volume, const Disk& proposer, const Disk& candidate);
  // See RecoveryContext::get_hold_down_end.
  MonotonicTime get_hold_down_end(VolumeId volume, const Disk& disk) const;
  bool is_cluster_overloaded() const {
    return overload_detector_.is_overloaded(context_.state.servers.size());
  }

 private:
  struct Directive {
    Epoch epoch{};
    const Disk* proposer = nullptr;
    const Disk* candidate = nullptr;
    MonotonicTime start_time{};
    bool should_probe_writers = false;
  };

  // The recent reports of a volume whose members are both alive.
  struct ReportPair {
    struct Entry {
      MemberReport report;
      MonotonicTime expiry = MonotonicTime::min();
    };

    Epoch epoch{};
    Entry primary;
    Entry buddy;
    const Disk* last_proposer = nullptr;
  };

  struct Change {
    const Disk* candidate = nullptr;
    Cause cause{};
    bool is_optional = false;
    bool awaits_append = false;
  };

  // A change, or the delay after which the member should report again.
  using Answer = tl::expected<Change, Duration>;

  void handle_commit_request(const Disk& sender, const proto::CommitRequest& request);
  void update_history(const Volume& volume, const IssuedGrant& grant);
  void queue_partner_requests(const Disk& sender, const proto::ServerMessage& message);
  void handle_partner_request(const Disk& sender, const proto::PartnerRequest& request,
                              const proto::ServerMessage& message);
  Answer evaluate_partner_request(const Volume& volume, const Disk& sender,
                                  const proto::PartnerRequest& request,
                                  const proto::ServerMessage& message);
  // Also stores `report` for the other member's next request.
  // Acts on PairReport::has_writer_evidence. Returns whether it has queued an entry.
  bool try_clear_truncation(const Volume& volume, const Disk& disk);
  Situation describe_situation(const Volume& volume, const Disk& sender,
                               const MemberReport& report);
  Member describe_member(const Volume& volume, const Disk& disk) const;
  const Disk* find_directed_candidate(const Volume& volume, const Disk& sender) const;
  void issue_grant(const Volume& volume, const Disk& proposer, const Change& change,
                   const proto::PartnerRequest& request);
  void send_grant(const Volume& volume, const IssuedGrant& grant);
  void send_grant_after_append(VolumeId id, Epoch epoch);
  void send_refusal(const Disk& recipient, uint64_t volume, uint64_t attempt, Duration retry_delay);
  void transmit_directive(VolumeId volume, const Directive& directive, const Disk& recipient);
  // Repeats the directives, and erases those and the reports that have expired.
  void handle_timer();
  void start_timer();

  LeaderContext& context_;
  ServerSessions& sessions_;
  Placement& placement_;
  CopyVerifier& verifier_;
  CandidateProbes probes_;
  std::map<VolumeId, Directive> directives_;
  boost::unordered_flat_map<VolumeId, ReportPair> reports_;
  OverloadDetector overload_detector_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
