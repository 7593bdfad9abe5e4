#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "replication/replica_host.h"

namespace buddy {

// Asks the controller for one volume's next configuration: at most one request at a time, repeated
// under the same attempt number until it is answered, with back-off between attempts.
class GrantRequester {
 public:
  GrantRequester(ReplicaHost& host, VolumeId volume) : host_(host), volume_(volume) {}

  // Sends or repeats a request if one is due. Returns when the next attempt may start, if that is
  // in the future.
  std::optional<MonotonicTime> request(proto::ProposalReason reason, Epoch known_epoch,
                                       bool is_restarted, bool has_epoch_ended);
  void cancel_request();
  bool is_awaiting(uint64_t attempt) const { return attempt != 0 && attempt == attempt_; }

  // Cancels the request, and starts no attempt for `delay`.
  void delay_next_attempt(Duration delay);
  // Avoids the candidate for a while, or until it is reachable if it failed for that reason.
  // Repeated failures back off, so that the other member gets its turn.
  void record_candidate_failure(std::shared_ptr<PeerLink> candidate);
  bool is_excluded(DiskId candidate) const;
  // Keeps a link to each alternative of `grant` until the failures have expired.
  void connect_to_alternatives(const proto::Grant& grant);
  // A new configuration has been committed.
  void reset();

 private:
  struct Failure {
    // Holding it keeps an unreachable candidate listed as such, and reconnects to it.
    std::shared_ptr<PeerLink> link;
    bool is_excluded = false;
    MonotonicTime expiry;
  };

  void erase_expired_failures();

  ReplicaHost& host_;
  const VolumeId volume_;
  uint64_t attempt_ = 0;
  proto::ProposalReason reason_{};
  uint64_t sent_session_ = 0;
  MonotonicTime attempt_start_time_{};
  MonotonicTime repeat_time_{};
  MonotonicTime next_attempt_time_{};
  int failure_count_ = 0;
  std::vector<Failure> failures_;  // Oldest first.
  std::vector<std::shared_ptr<PeerLink>> alternatives_;
};

}  // namespace buddy
