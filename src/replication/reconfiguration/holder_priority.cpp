#include "replication/reconfiguration/holder_priority.h"

#include <algorithm>

#include "rpc/timing.h"

namespace buddy {
namespace {

// Outlasts the partner's failover, even if that needs another control leader first.
constexpr Duration kMaxReportDelay = kStallBound;
// Leaves a new writer the time for the failover, and for the next primary's wait for the holder.
constexpr Duration kMaxDelayOfOtherClient = (kStallBound - kClientPresenceTimeout) / 2;
// An idle primary reports after kReportWindow.
constexpr Duration kIdleBuddyDelay = 2 * kReportWindow;
// The holder's answer is polled after this share of the delay so far, within these limits.
constexpr int kPollDivisor = 8;
constexpr Duration kMinPollDelay = 1ms;
constexpr Duration kMaxPollDelay = kHeartbeatInterval / 4;

}  // namespace

bool HolderPriority::accept_handover(const PendingRequest& request) {
  if (request.client != find_holder())
    return request.arrival_time >= std::max(holder_complaint_expiry_, hold_down_end_time_);
  const bool is_complaint = decode_health(request.header.flags) != Health::kHealthy;
  holder_complaint_expiry_ =
      is_complaint ? request.arrival_time + kHandoverLifetime : MonotonicTime::min();
  return true;
}

// Each swap discards the holder's requests in flight. The stall bound leaves the other client this
// time before its failover.
void HolderPriority::record_demotion() {
  hold_down_end_time_ = host_.get_runtime().get_time() + kMaxDetectionTime;
}

MonotonicTime HolderPriority::delay_report(std::optional<Duration> detection_time,
                                           bool has_waiting_request, bool is_primary) {
  if (!detection_time) {
    silence_start_time_.reset();
    may_report_ = false;
    return MonotonicTime::min();
  }
  if (may_report_) return MonotonicTime::min();
  const MonotonicTime now = host_.get_runtime().get_time();
  if (!silence_start_time_) silence_start_time_ = now;
  const Duration age = now - *silence_start_time_;
  const ClientId holder = find_holder();
  // These leave no time for the probe's round trip.
  const bool accepts_write = now < slow_pair_expiry_ || *detection_time >= kMaxDetectionTime / 2;
  // The volumes of a server that fail together share one probe.
  const ClientPath path = holder == ClientId{} || now < holder_complaint_expiry_
                              ? ClientPath::kConfirmed
                              : host_.get_clients().probe_path(
                                    holder, *silence_start_time_ - *detection_time, accepts_write);
  Duration delay = kMaxReportDelay;
  if (path == ClientPath::kConfirmed) {
    delay = holder == ClientId{} && !is_primary && !has_waiting_request ? kIdleBuddyDelay : 0s;
  } else if (path == ClientPath::kActive) {
    delay = kMaxDetectionTime - *detection_time;
  } else if (has_waiting_request && last_client_ != holder) {
    delay = kMaxDelayOfOtherClient - *detection_time;
  }
  may_report_ = age >= delay;
  return may_report_ ? MonotonicTime::min()
                     : now + std::clamp(age / kPollDivisor, kMinPollDelay, kMaxPollDelay);
}

ClientId HolderPriority::find_holder() const {
  const CopyState* copy = host_.get_store().find_copy(volume_);
  if (copy == nullptr) return {};
  ClientId client = copy->attachment.client;
  for (const LogEntry& entry : copy->tail) {
    if (entry.kind == EntryKind::kAttach) client = entry.attachment.client;
  }
  // An even number stands for a rollback.
  return to_integer(client) % 2 == 0 ? ClientId{} : client;
}

}  // namespace buddy
