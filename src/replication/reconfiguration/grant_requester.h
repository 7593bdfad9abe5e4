#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "replication/control_sender.h"
#include "replication/peer_link.h"
#include "rpc/pair_report.h"

namespace buddy {

// Whether a client request waits for a pair. Only its primary knows.
enum class Demand { kUnknown, kNone, kWaiting };

// Reports one pair's faults to the controller, which may answer with a grant: at most one request
// at a time, repeated under the same attempt number until it is answered.
class GrantRequester {
 public:
  // Returns whether an attempt for the report may start. If not, the caller polls again later.
  using Admission = std::function<bool(const PairReport&)>;

  GrantRequester(ControlSender& host, VolumeId volume, Admission try_admit = {})
      : host_(host), volume_(volume), try_admit_(std::move(try_admit)) {}

  // Call it at each poll. It measures the age of `report`, unless that has no fault of its own.
  // No attempt starts before `min_send_time`. Returns when the next one may, if that is in the
  // future.
  std::optional<MonotonicTime> send_request_if_due(
      PairReport report, Epoch known_epoch, Demand demand,
      MonotonicTime min_send_time = MonotonicTime::min());
  bool has_attempt() const { return attempt_ != 0; }
  // As of the last poll.
  bool is_report_needed() const { return report_.is_needed(); }
  bool has_failures() const { return !failures_.empty(); }
  bool is_awaiting(uint64_t attempt) const { return attempt != 0 && attempt == attempt_; }

  // Ends the attempt, and starts none for `delay` unless the report changes.
  void finish_attempt(Duration delay = {});
  // Ends the attempt, and starts none for the delay that the controller asks for.
  void handle_refusal(const proto::Refusal& refusal);
  // Ends the attempt, and reports the candidate as failed for a while. One that is unreachable is
  // reported as such instead, until it is reachable. With `is_due_to_lag`, the failure also ends
  // when the link stops lagging.
  void record_candidate_failure(std::shared_ptr<PeerLink> candidate, bool is_due_to_lag = false);
  // Call it at each poll, also during a proposal, whose commit can wait for a whole outage.
  void expire_failures();
  // A new configuration has been committed.
  void reset();
  // Since reset(): the failures of candidates that had just failed before.
  uint32_t get_repeated_failure_count() const { return repeated_failure_count_; }
  // Also since reset().
  bool has_candidate_failed(DiskId candidate) const {
    return failed_candidates_.contains(candidate);
  }

 private:
  struct Failure {
    // Holding it reconnects to an unreachable candidate.
    std::shared_ptr<PeerLink> link;
    bool was_reachable = false;
    bool is_due_to_lag = false;
    MonotonicTime expiry;
  };

  ControlSender& host_;
  const VolumeId volume_;
  const Admission try_admit_;
  // The latest report and the latest sent one, without their ages.
  PairReport report_;
  PairReport sent_report_;
  Duration sent_client_age_{};
  Duration retry_delay_{};  // Of the last refusal.
  MonotonicTime fault_start_time_{};
  uint64_t attempt_ = 0;
  uint64_t sent_session_ = 0;
  // When the next attempt starts, or the current one is repeated.
  MonotonicTime next_send_time_{};
  std::vector<Failure> failures_;  // Oldest first.
  uint32_t repeated_failure_count_ = 0;
  std::set<DiskId> failed_candidates_;
};

}  // namespace buddy
