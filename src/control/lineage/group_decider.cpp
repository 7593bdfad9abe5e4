#include "control/lineage/group_decider.h"

#include "common/log.h"
#include "control/lineage/lineage_queries.h"
#include "control/lineage/lineage_service.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

using Snapshot = proto::VolumeSnapshot;

constexpr Duration kInquiryLifetime = 3s;
constexpr size_t kMaxInquiryCount = 64;

}  // namespace

Result<> validate_membership(const Volume& volume, const proto::GroupMembership& group) {
  RETURN_IF_ERROR(validate_name("volume name", group.deciding_volume_name()));
  if (group.id() != 0 && group.hold_id() != 0 && !group.is_committed() &&
      !find_group_snapshot(volume, group.id())) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "volume '{}': a group needs a new id and a hold_id, and starts uncommitted",
                    volume.name);
}

Result<const Snapshot*> find_group_snapshot(const Volume& volume, uint64_t group_id) {
  const Snapshot* snapshot = find_snapshot(volume.get_lineage(), group_id, get_group_id);
  if (snapshot != nullptr && group_id != 0) return snapshot;
  return make_error(ErrorCode::kNotFound, "the snapshot of volume '{}' has been deleted",
                    volume.name);
}

Result<> decide_snapshot(LeaderContext& context, const Volume& volume,
                         const proto::DecideSnapshot& request, proto::LogEntry entry) {
  RETURN_IF_ERROR(check_confirmed(volume));
  const Result<const Snapshot*> found = find_group_snapshot(volume, request.group_id());
  RETURN_IF_ERROR(found);
  const Snapshot& snapshot = **found;
  if (!request.is_commit() && !snapshot.group().is_committed()) {
    queue_snapshot_failure(context, volume, snapshot, ErrorCode::kCancelled, std::move(entry));
    return {};
  }
  if (!request.is_commit() || is_pending(snapshot)) {
    return make_error(ErrorCode::kFailedPrecondition, "snapshot '{}@{}' {}", volume.name,
                      snapshot.name(), request.is_commit() ? "has not been taken" : "is committed");
  }
  proto::Lineage lineage = volume.get_lineage();
  std::ranges::find(*lineage.mutable_snapshots(), request.group_id(), get_group_id)
      ->mutable_group()
      ->set_is_committed(true);
  queue_lineage(context, volume, std::move(lineage), std::move(entry));
  return {};
}

void GroupDecider::resolve_snapshot(const Volume& volume, uint64_t last_group_id) {
  const Result<const Snapshot*> last = find_group_snapshot(volume, last_group_id);
  if (!last) return;
  for (const Snapshot& snapshot : volume.get_lineage().snapshots()) {
    if (!is_uncommitted(snapshot) || snapshot.sequence() > (*last)->sequence()) continue;
    const Outcome outcome = find_outcome(volume, snapshot.group());
    if (outcome == Outcome::kUnknown) continue;
    proto::DecideSnapshot decision;
    decision.set_group_id(get_group_id(snapshot));
    decision.set_is_commit(outcome == Outcome::kCommitted);
    if (!decide_snapshot(context_, volume, decision, {})) return;
    return log_event(LogLevel::kWarning, "group_snapshot_resolved",
                     "volume={} snapshot={} is_committed={}", volume.name, snapshot.name(),
                     decision.is_commit());
  }
}

GroupDecider::Outcome GroupDecider::find_outcome(const Volume& volume,
                                                 const proto::GroupMembership& group) {
  const VolumeId deciding_id{group.deciding_volume()};
  if (deciding_id == volume.id) return Outcome::kCancelled;
  const ClusterState& state = context_.state;
  if (get_cell(deciding_id) != state.get_cell()) return ask_other_cell(group);
  const Volume* deciding = state.volumes.find(deciding_id);
  if (deciding == nullptr)
    return state.is_restore_unconfirmed ? Outcome::kUnknown : Outcome::kCancelled;
  if (deciding->is_unconfirmed) return Outcome::kUnknown;
  const Result<const Snapshot*> snapshot = find_group_snapshot(*deciding, group.id());
  if (!snapshot) return Outcome::kCancelled;
  return is_published(**snapshot) ? Outcome::kCommitted : Outcome::kUnknown;
}

GroupDecider::Outcome GroupDecider::derive_outcome(const proto::AdminReply& reply,
                                                   uint64_t group_id) {
  if (reply.error_code() == to_integer(ErrorCode::kNotFound)) return Outcome::kCancelled;
  if (!reply.has_volume() || reply.volume().reason() == kUnconfirmedReason)
    return Outcome::kUnknown;
  for (const proto::SnapshotDescription& snapshot : reply.volume().snapshots()) {
    if (snapshot.group_id() == format_group_id(group_id))
      return snapshot.is_pending() ? Outcome::kUnknown : Outcome::kCommitted;
  }
  return Outcome::kCancelled;
}

GroupDecider::Outcome GroupDecider::ask_other_cell(const proto::GroupMembership& group) {
  if (const auto inquiry = inquiries_.find(group.id()); inquiry != inquiries_.end())
    return inquiry->second.outcome;
  const ControllerOptions& options = context_.log.get_options();
  const auto addresses =
      find_controllers(options.cells, get_cell(VolumeId{group.deciding_volume()}));
  if (!addresses || inquiries_.size() >= kMaxInquiryCount) return Outcome::kUnknown;
  proto::AdminRequest request;
  request.set_request_id(group.id());
  request.mutable_show_volume()->set_name(group.deciding_volume_name());
  Inquiry& inquiry = inquiries_[group.id()];
  inquiry.expiry = context_.runtime.get_time() + kInquiryLifetime;
  const auto send_request = [&inquiry, request] {
    inquiry.connection->send_to_leader(FrameType::kAdminRequest, request);
  };
  const auto handle_frame = [&inquiry, id = group.id()](const Frame& frame) {
    proto::AdminReply reply;
    if (frame.type == FrameType::kAdminReply && frame.decode_message(reply))
      inquiry.outcome = derive_outcome(reply, id);
  };
  inquiry.connection =
      connect_controllers(context_.runtime, *addresses, options.credential,
                          {.on_session_started = send_request, .on_frame = handle_frame});
  if (!timer_->is_started()) timer_->start(kInquiryLifetime);
  return Outcome::kUnknown;
}

void GroupDecider::erase_expired_inquiries() {
  const MonotonicTime now = context_.runtime.get_time();
  std::erase_if(inquiries_, [now](const auto& entry) { return now >= entry.second.expiry; });
  if (!inquiries_.empty()) timer_->start(kInquiryLifetime / 3);
}

}  // namespace buddy
