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
// Below the time for which a member answers a directive.
constexpr Duration kDirectedProbeTimeout = 2 * kMaxRoundTrip;

// The client that has the exclusive writer's attachment open, or 0.
ClientId find_holder(const proto::AttachmentTable& table) {
  const proto::Attachment* writer = find_by_role(table, proto::Attachment::WRITER);
  return writer != nullptr && writer->generation() != 0 ? ClientId{writer->client()} : ClientId{};
}

}  // namespace

bool HolderPriority::accept_handover(const PendingRequest& request) {
  if (request.client != find_holder(decode_newest_table()))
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
    writer_path_ = WriterPath::kUnknown;
    may_report_ = false;
    return MonotonicTime::min();
  }
  if (may_report_ && (writer_path_ == WriterPath::kUnknown || writer_path_ == WriterPath::kReached))
    return MonotonicTime::min();
  const MonotonicTime now = host_.get_runtime().get_time();
  if (!silence_start_time_) silence_start_time_ = now;
  const Duration age = now - *silence_start_time_;
  const proto::AttachmentTable table = decode_newest_table();
  const ClientId holder = find_holder(table);
  // These leave no time for the probe's round trip.
  const bool is_slow = now < slow_pair_expiry_ || *detection_time >= kMaxDetectionTime / 2;
  Duration delay = kMaxReportDelay;
  if (const ClientList writers = list_writers(table); !writers.empty()) {
    delay = probe_writers(writers, *detection_time, is_slow);
    const bool is_other_waiting = has_waiting_request && recent_clients_.front() != holder;
    if (is_other_waiting && is_slow && std::ranges::count(writers, recent_clients_.front()) > 0) {
      delay = 0s;
    } else if (is_other_waiting && delay == kMaxReportDelay) {
      delay = std::max(kMaxDelayOfOtherClient - *detection_time,
                       probe_other_clients(holder, *detection_time, is_slow));
    }
  } else if (is_primary || has_waiting_request) {
    delay = probe_other_clients(holder, *detection_time, is_slow);
  } else if (table.attachments().empty()) {
    delay = kIdleBuddyDelay;
  }
  may_report_ |= age >= delay;
  return may_report_ ? MonotonicTime::min() : *silence_start_time_ + delay;
}

void HolderPriority::start_directed_probe() {
  const MonotonicTime now = host_.get_runtime().get_time();
  if (!directed_probe_time_ || now >= *directed_probe_time_ + kStallBound)
    directed_probe_time_ = now;
}

WriterPath HolderPriority::probe_writer_path(bool is_directed) {
  if (silence_start_time_ || !is_directed || !directed_probe_time_) return writer_path_;
  const ClientList writers = list_writers(decode_newest_table());
  if (writers.empty()) return WriterPath::kUnknown;
  const MonotonicTime start_time = *directed_probe_time_;
  if (probe_clients(writers, start_time, /*accepts_write=*/true) == ClientPath::kConfirmed)
    return WriterPath::kReached;
  return host_.get_runtime().get_time() < start_time + kDirectedProbeTimeout ? WriterPath::kProbing
                                                                             : WriterPath::kMissed;
}

ClientPath HolderPriority::probe_clients(const ClientList& clients, MonotonicTime start_time,
                                         bool accepts_write) {
  ClientPath path = ClientPath::kClosed;
  for (const ClientId client : clients) {
    path =
        std::min(path, host_.get_clients().probe_path(client, start_time, accepts_write, volume_));
  }
  return path;
}

Duration HolderPriority::probe_writers(const ClientList& writers, Duration detection_time,
                                       bool is_slow) {
  // The volumes of a server that fail together share one probe.
  const ClientPath path =
      host_.get_runtime().get_time() < holder_complaint_expiry_
          ? ClientPath::kConfirmed
          : probe_clients(writers, silence_start_time_.value() - detection_time, is_slow);
  if (path == ClientPath::kActive) {
    writer_path_ = WriterPath::kProbing;
    return kMaxDetectionTime - detection_time;
  }
  writer_path_ = path == ClientPath::kConfirmed ? WriterPath::kReached : WriterPath::kMissed;
  return path == ClientPath::kConfirmed ? 0s : kMaxReportDelay;
}

Duration HolderPriority::probe_other_clients(ClientId holder, Duration detection_time,
                                             bool is_slow) {
  if (is_slow) return 0s;
  if (!probe_start_time_) probe_start_time_ = host_.get_runtime().get_time();
  const MonotonicTime start_time = silence_start_time_.value();
  ClientList clients;
  std::ranges::copy_if(recent_clients_, std::back_inserter(clients), [holder](ClientId client) {
    return client != ClientId{} && client != holder;
  });
  const ClientPath path =
      probe_clients(clients, start_time - detection_time, /*accepts_write=*/false);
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

HolderPriority::ClientList HolderPriority::list_writers(const proto::AttachmentTable& table) {
  ClientList writers;
  ClientList candidates;
  for (const proto::Attachment& attachment : table.attachments()) {
    if (attachment.generation() == 0) continue;
    const proto::Attachment::Role role = attachment.role();
    if (role == proto::Attachment::WRITER || role == proto::Attachment::SHARED_WRITER)
      writers.push_back(ClientId{attachment.client()});
    if (role == proto::Attachment::CANDIDATE) candidates.push_back(ClientId{attachment.client()});
  }
  return writers.empty() ? candidates : writers;
}

}  // namespace buddy
