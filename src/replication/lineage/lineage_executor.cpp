#include "replication/lineage/lineage_executor.h"

#include "common/log.h"
#include "replication/lineage/snapshot_list.h"

namespace buddy {

void LineageExecutor::poll() {
  reader_.update_parent();
  if (rollback_) rollback_->retry_queries();
  is_reported_ = false;
  advance();
}

// After a finished rollback, the next primary would repeat it for as long as it is pending.
bool LineageExecutor::is_rolling_back() const {
  const proto::Lineage& lineage = view_.get_lineage();
  const bool is_refused = rollback_outcome_.request_id == lineage.rollback().request_id() &&
                          rollback_outcome_.error == ErrorCode::kAttachedElsewhere;
  return fence_.get_rollback_snapshot() != 0 || (lineage.has_rollback() && !is_refused);
}

void LineageExecutor::advance_requests() {
  if (!view_.is_primary_complete) return;
  // A clone copies its parent only once its log has passed kParentVersion. This changes nothing
  // else.
  if (view_.get_lineage().has_parent() && log_.get_copy().get_last_sequence() < kParentVersion &&
      log_.can_append(EntryKind::kAttach, 0)) {
    log_.append({.kind = EntryKind::kAttach, .attachment = log_.get_copy().attachment});
  }
  if (fence_.get_rollback_snapshot() == 0) {
    take_pending_snapshot();
    start_requested_rollback();
  }
  if (fence_.get_rollback_snapshot() != 0) continue_rollback();
  if (!is_reported_) send_report();
}

void LineageExecutor::take_pending_snapshot() {
  const proto::Lineage& lineage = view_.get_lineage();
  // Pending snapshots are the last ones.
  if (lineage.snapshots().empty() || !is_pending(*lineage.snapshots().rbegin())) return;
  // An undecided entry of an earlier primary is reported first, which bounds their number.
  const std::vector<Sequence>& listed = log_.get_copy().snapshots;
  const Sequence newest = std::max(snapshot_sequence_, listed.empty() ? 0 : listed.back());
  if (newest > lineage.decided_sequence() || !log_.can_append(EntryKind::kSnapshot, 0)) return;
  snapshot_request_id_ = lineage.snapshots().rbegin()->request_id();
  snapshot_sequence_ = log_.append({.kind = EntryKind::kSnapshot});
  is_reported_ = false;
}

void LineageExecutor::start_requested_rollback() {
  const proto::Lineage& lineage = view_.get_lineage();
  const proto::Rollback& request = lineage.rollback();
  if (!lineage.has_rollback() || request.request_id() == rollback_outcome_.request_id ||
      !log_.can_append(EntryKind::kAttach, 0)) {
    return;
  }
  const AttachFence::Decision decision = fence_.begin_rollback(request.sequence());
  if (const auto* attachment = std::get_if<Attachment>(&decision)) {
    log_.append({.kind = EntryKind::kAttach, .attachment = *attachment});
  } else if (std::get<ReplyStatus>(decision) == ReplyStatus::kAttachedElsewhere) {
    rollback_outcome_ = {request.request_id(), ErrorCode::kAttachedElsewhere};
    is_reported_ = false;
  }
}

void LineageExecutor::continue_rollback() {
  const Sequence snapshot = fence_.get_rollback_snapshot();
  // The search for changes sees only committed entries.
  if (fence_.is_change_in_flight()) return;
  // Only a restore of the control plane lets the snapshot be deleted meanwhile.
  const bool is_deleted = !has_snapshot(log_.get_copy(), snapshot);
  if (!is_deleted) {
    if (rollback_generation_ != log_.get_copy().attachment.generation) {
      rollback_generation_ = log_.get_copy().attachment.generation;
      rollback_.emplace(log_, reader_, snapshot, [this] { advance(); });
    }
    rollback_->advance();
    if (!rollback_->is_finished()) return;
  }
  if (!log_.can_append(EntryKind::kAttach, 0)) return;
  const bool is_complete = !is_deleted && rollback_->get_damaged_block_count() == 0;
  log_event(is_complete ? LogLevel::kInfo : LogLevel::kError, "rollback_finished",
            "volume={} sequence={} is_complete={}", log_.get_volume(), snapshot, is_complete);
  const proto::Rollback& request = view_.get_lineage().rollback();
  rollback_outcome_ = {
      request.sequence() == snapshot ? request.request_id() : 0,
      is_complete ? std::nullopt : std::optional(ErrorCode::kDamaged),
      log_.append({.kind = EntryKind::kAttach, .attachment = fence_.end_rollback()})};
  is_reported_ = false;
}

void LineageExecutor::send_report() {
  const proto::Lineage& lineage = view_.get_lineage();
  const CopyState& copy = log_.get_copy();
  // A decision covers every earlier entry, so the oldest one comes first.
  const auto undecided = std::ranges::upper_bound(copy.snapshots, lineage.decided_sequence());
  const bool has_undecided_snapshot = undecided != copy.snapshots.end();
  const bool has_rollback_ended = lineage.has_rollback() &&
                                  rollback_outcome_.request_id == lineage.rollback().request_id() &&
                                  rollback_outcome_.sequence <= copy.watermark;
  // Each change is an append to the control log, so small ones are not worth it.
  const auto [min_bytes, max_bytes] = std::minmax({copy.snapshot_bytes, lineage.held_bytes()});
  const bool has_outdated_charge =
      !lineage.snapshots().empty() && max_bytes - min_bytes > copy.stored_bytes / 100;
  if (!has_undecided_snapshot && !has_rollback_ended && !has_outdated_charge) return;

  is_reported_ = true;
  proto::LineageReport& report = *host_.get_control_batch().add_lineage_reports();
  report.set_volume(to_integer(log_.get_volume()));
  report.set_epoch(to_integer(log_.get_epoch()));
  report.set_stored_bytes(copy.stored_bytes);
  report.set_held_bytes(copy.snapshot_bytes);
  if (has_undecided_snapshot) {
    report.set_snapshot_sequence(*undecided);
    if (*undecided == snapshot_sequence_) report.set_snapshot_request_id(snapshot_request_id_);
  }
  if (has_rollback_ended) {
    report.set_rollback_request_id(rollback_outcome_.request_id);
    if (rollback_outcome_.error)
      report.set_rollback_error_code(to_integer(*rollback_outcome_.error));
  }
}

}  // namespace buddy
