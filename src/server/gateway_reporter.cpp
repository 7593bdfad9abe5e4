#include "server/gateway_reporter.h"

#include "attachment/gateway_access.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

// Bounds the time for which a call occupies the event loop.
constexpr size_t kMaxScannedReplicas = 4096;

void add_matches(const AttachmentState& state, const proto::GatewayQuery& query,
                 proto::GatewayReport& match) {
  if (state.table.empty()) return;
  const proto::AttachmentTable table = decode_table(state.table).value();
  for (const std::string& gateway : query.gateways()) {
    const auto may_be_used = [&](const proto::Attachment& attachment) {
      return may_be_used_at(attachment, gateway);
    };
    // A repeated fence needs the proof that a gateway has this name.
    if (table.has_correction() || table.last_fenced_gateway() == gateway ||
        std::ranges::any_of(table.attachments(), may_be_used)) {
      match.add_gateways(gateway);
    }
  }
}

}  // namespace

// An uncommitted detach may be lost, and an uncommitted attach may have been acknowledged in the
// previous epoch. So every table counts.
void GatewayReporter::answer_query(const proto::GatewayQuery& query) {
  proto::GatewayAnswer& answer = *host_.get_control_batch().mutable_gateway_answer();
  answer.Clear();
  answer.set_number(query.number());
  for (const auto& [volume, replica] : replicas_.get_replicas()) {
    if (!replica.is_primary()) continue;
    answer.add_volumes(to_integer(volume));
    answer.add_epochs(to_integer(replica.get_view().epoch));
    const CopyState& copy = *host_.get_store().find_copy(volume);
    proto::GatewayReport match;
    match.set_volume(to_integer(volume));
    add_matches(copy.attachment, query, match);
    for (const LogEntry& entry : copy.tail) {
      if (entry.kind == EntryKind::kAttach) add_matches(entry.attachment, query, match);
    }
    if (!match.gateways().empty()) *answer.add_matches() = std::move(match);
  }
}

void GatewayReporter::send_report(VolumeId volume) {
  const CopyState* copy = host_.get_store().find_copy(volume);
  const auto replica = replicas_.get_replicas().find(volume);
  if (replica == replicas_.get_replicas().end() || copy == nullptr) return;
  const AttachmentState& state =
      replica->second.is_primary() ? copy->attachment : get_newest_attachment_state(*copy);
  report_gateways(host_, volume, decode_table(state.table).value());
}

void GatewayReporter::send_reports_if_due() {
  Runtime& runtime = host_.get_runtime();
  if (std::exchange(session_, host_.get_control_session()) != host_.get_control_session()) {
    reported_epochs_.clear();
    next_volume_ = {};
    next_scan_time_ = runtime.get_time() + add_jitter(runtime, kFirstReportDelay);
  }
  if (session_ == 0 || runtime.get_time() < next_scan_time_ || host_.is_mass_failover()) return;
  const auto& replicas = replicas_.get_replicas();
  auto entry = replicas.lower_bound(next_volume_);
  for (size_t count = 0; entry != replicas.end() && count < kMaxScannedReplicas; ++entry, ++count) {
    const auto& [volume, replica] = *entry;
    const Epoch epoch = replica.get_view().epoch;
    if (!replica.is_primary() || std::exchange(reported_epochs_[volume], epoch) == epoch) continue;
    send_report(volume);
  }
  next_volume_ = entry == replicas.end() ? VolumeId{} : entry->first;
  if (entry != replicas.end()) return;
  std::erase_if(reported_epochs_,
                [&](const auto& reported) { return !replicas.contains(reported.first); });
  next_scan_time_ = runtime.get_time() + kReportInterval;
}

}  // namespace buddy
