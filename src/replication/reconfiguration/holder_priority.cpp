#include "replication/reconfiguration/holder_priority.h"

#include <algorithm>

#include "replication/role/attachment_log.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

// Outlasts the partner's failover, even if that needs another control leader first.
constexpr Duration kMaxReportDelay = kStallBound;
// Leaves a new writer the time for the failover, and for the next primary's wait for the holder.
constexpr Duration kMaxDelayOfOtherClient = (kStallBound - kClientPresenceTimeout) / 2;
// An idle primary reports after kReportWindow.
constexpr Duration kIdleBuddyDelay = 2 * kReportWindow;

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
    probe_start_time_.reset();
    may_report_ = false;
    return MonotonicTime::min();
  }
  if (may_report_) return MonotonicTime::min();
  const MonotonicTime now = host_.get_runtime().get_time();
  if (!silence_start_time_) silence_start_time_ = now;
  const Duration age = now - *silence_start_time_;
  const ClientId holder = find_holder();
  // These leave no time for the probe's round trip.
  const bool is_slow = now < slow_pair_expiry_ || *detection_time >= kMaxDetectionTime / 2;
  Duration delay = kMaxReportDelay;
  if (holder != ClientId{}) {
    delay = probe_holder(holder, *detection_time, is_slow);
    if (delay == kMaxReportDelay && has_waiting_request && recent_clients_.front() != holder) {
      delay = std::max(kMaxDelayOfOtherClient - *detection_time,
                       probe_other_clients(holder, *detection_time, is_slow));
    }
  } else if (is_primary || has_waiting_request) {
    delay = probe_other_clients(holder, *detection_time, is_slow);
  } else if (decode_newest_table().attachments().empty()) {
    delay = kIdleBuddyDelay;
  }
  may_report_ = age >= delay;
  return may_report_ ? MonotonicTime::min() : *silence_start_time_ + delay;
}

Duration HolderPriority::probe_holder(ClientId holder, Duration detection_time, bool is_slow) {
  if (host_.get_runtime().get_time() < holder_complaint_expiry_) return 0s;
  // The volumes of a server that fail together share one probe.
  const ClientPath path = host_.get_clients().probe_path(
      holder, silence_start_time_.value() - detection_time, /*accepts_write=*/is_slow, volume_);
  if (path == ClientPath::kConfirmed) return 0s;
  return path == ClientPath::kActive ? kMaxDetectionTime - detection_time : kMaxReportDelay;
}

Duration HolderPriority::probe_other_clients(ClientId holder, Duration detection_time,
                                             bool is_slow) {
  if (is_slow) return 0s;
  if (!probe_start_time_) probe_start_time_ = host_.get_runtime().get_time();
  const MonotonicTime start_time = silence_start_time_.value();
  ClientPath path = ClientPath::kClosed;
  for (const ClientId client : recent_clients_) {
    if (client == ClientId{} || client == holder) continue;
    path = std::min(path, host_.get_clients().probe_path(client, start_time - detection_time,
                                                         /*accepts_write=*/false, volume_));
  }
  if (path == ClientPath::kSilent) return kMaxReportDelay;
  if (path != ClientPath::kActive) return 0s;
  // The bytes that have arrived may be those of the request that caused the probe.
  return std::min(*probe_start_time_ - start_time + kMaxDetectionTime - detection_time,
                  kMaxReportDelay);
}

void HolderPriority::move_to_front(ClientId client) {
  auto* const entry = std::find(recent_clients_.begin(), recent_clients_.end() - 1, client);
  *entry = client;
  std::rotate(recent_clients_.begin(), entry, entry + 1);
}

proto::AttachmentTable HolderPriority::decode_newest_table() const {
  const CopyState* copy = host_.get_store().find_copy(volume_);
  if (copy == nullptr) return {};
  return decode_table(get_newest_attachment_state(*copy).table).value();
}

ClientId HolderPriority::find_holder() const {
  const proto::AttachmentTable table = decode_newest_table();
  const proto::Attachment* writer = find_by_role(table, proto::Attachment::WRITER);
  return writer != nullptr && writer->generation() != 0 ? ClientId{writer->client()} : ClientId{};
}

}  // namespace buddy
