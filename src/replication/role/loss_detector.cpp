#include "replication/role/loss_detector.h"

#include <algorithm>

#include "attachment/role_transitions.h"
#include "common/log.h"
#include "common/seeded_bug.h"
#include "health/stall_bound.h"
#include "replication/reconfiguration/writer_evidence.h"

namespace buddy {
namespace {

// Bounds what a client's claim can add to the table's version.
constexpr uint64_t kMaxLostVersionCount = 1 << 16;

constexpr std::string_view kFenceReason =
    "is fenced, because both of its disks have lost writes that this client has seen acknowledged: "
    "stop the client, check the volume's data, and attach the volume again";

// The attachments that the sender of `request` may have used for its acknowledged request. If the
// log has also lost that open, only the token of the next one names the attachment.
std::vector<proto::Attachment*> select_writers(proto::AttachmentTable& table,
                                               const PendingRequest& request) {
  proto::AttachmentChange change;
  if (request.header.operation == Operation::kChangeAttachments)
    change.ParseFromArray(request.data.data(), static_cast<int>(request.data.size()));
  const uint64_t generation = request.header.acknowledged_generation;
  return select_entries(table, [&](const proto::Attachment& entry) {
    const bool is_opened = change.has_open_token() && entry.kind() == proto::Attachment::TOKEN &&
                           entry.token() == change.open_token().token() &&
                           entry.creation_version() < generation;
    const bool is_used = entry.client() == to_integer(request.client) ||
                         (change.has_renew() && entry.client() == change.renew().client());
    return is_owner(entry) && entry.generation() <= generation && (is_opened || is_used) &&
           may_give_evidence(*request.peer, entry);
  });
}

}  // namespace

bool LossDetector::check_request(const PendingRequest& request) {
  const ClientRequest& header = request.header;
  if (header.acknowledged_epoch == Epoch{} ||
      !attachments_.lacks_entry(header.acknowledged_epoch, header.acknowledged_sequence) ||
      is_bug_seeded("lost_write_is_ignored")) {
    return true;
  }
  proto::AttachmentTable table = attachments_.get_table();
  const std::vector<proto::Attachment*> writers = select_writers(table, request);
  if (writers.empty()) return true;
  if (!attachments_.can_append()) return false;
  for (proto::Attachment* writer : writers) {
    log_event(
        LogLevel::kError, "writes_lost",
        "volume={} attachment={} acknowledged_epoch={} acknowledged_sequence={} action=\"check "
        "the volume's data, and attach it again\"",
        header.volume, writer->name(), header.acknowledged_epoch, header.acknowledged_sequence);
    fenced_generations_.push_back(writer->generation());
    revoke_attachment(table, *writer);
  }
  // A successor has the memory of its source.
  for (proto::Attachment* successor : select_by_role(table, proto::Attachment::SUCCESSOR))
    revoke_attachment(table, *successor);
  replace_missing_writer(table);
  // The evidence then concerns no later attachment.
  table.set_version(1 + std::clamp(header.acknowledged_generation, table.version(),
                                   table.version() + kMaxLostVersionCount));
  attachments_.append_table(table);
  is_report_due_ = true;
  report_session_ = 0;
  poll();
  return true;
}

Buffer LossDetector::describe_fence(uint64_t generation) const {
  if (std::ranges::count(fenced_generations_, generation) == 0) return {};
  return Buffer::copy_from(std::as_bytes(std::span(kFenceReason)));
}

// A leader that keeps its session for kStallBound has logged the report.
void LossDetector::poll() {
  const uint64_t session = host_.get_control_session();
  if (!is_report_due_ || session == 0) return;
  const MonotonicTime now = host_.get_runtime().get_time();
  if (std::exchange(report_session_, session) != session) {
    report_time_ = now;
    host_.get_control_batch().add_volumes_with_lost_writes(to_integer(log_.get_volume()));
  }
  is_report_due_ = now < report_time_ + kStallBound;
}

}  // namespace buddy
