#include "replication/lineage/lineage_executor.h"

#include "common/log.h"
#include "replication/lineage/snapshot_list.h"

namespace buddy {

void LineageExecutor::poll() {
  reader_.update_parent();
  if (rollback_) rollback_->retry_queries();
  if (import_) import_->poll();
  is_reported_ = false;
  advance();
}

bool LineageExecutor::is_settled() const {
  const proto::Lineage& lineage = view_.get_lineage();
  return !is_reported_ && !reservation_.is_in_force() && !lineage.has_rollback() &&
         std::ranges::none_of(lineage.snapshots(), is_pending) &&
         std::ranges::none_of(lineage.snapshots(), is_uncommitted);
}

void LineageExecutor::advance_requests() {
  if (!view_.is_primary_complete) return;
  // A clone copies its parent, and an import writes, only once its log has passed kParentVersion.
  // This changes nothing else.
  if ((view_.get_lineage().has_parent() || view_.get_lineage().has_import()) &&
      log_.get_copy().get_last_sequence() < kParentVersion &&
      log_.can_append(EntryKind::kAttach, 0)) {
    attachments_.append_table(attachments_.get_table());
  }
  if (reservation_.get_rollback_snapshot() == 0 && advance_import()) take_pending_snapshot();
  advance_reservation();
  if (!is_reported_) send_report();
}

bool LineageExecutor::advance_import() {
  const proto::Lineage& lineage = view_.get_lineage();
  if (!lineage.has_import() || std::ranges::none_of(lineage.snapshots(), is_pending)) return true;
  if (log_.get_copy().get_last_sequence() < kParentVersion) return false;
  if (!import_) {
    import_ = std::make_unique<SnapshotImport>(host_, log_, reader_, lineage.import().reference(),
                                               [this] { advance(); });
  }
  import_->advance();
  return import_->is_finished();
}

void LineageExecutor::take_pending_snapshot() {
  const proto::Lineage& lineage = view_.get_lineage();
  // Pending snapshots are the last ones.
  if (lineage.snapshots().empty() || !is_pending(*lineage.snapshots().rbegin())) return;
  // An undecided entry of an earlier primary is reported first, which bounds their number.
  const std::vector<Sequence>& listed = log_.get_copy().snapshots;
  const Sequence newest = std::max(snapshot_sequence_, listed.empty() ? 0 : listed.back());
  if (newest > lineage.decided_sequence() || !attachments_.try_log_epoch_start(/*generation=*/0) ||
      !log_.can_append(EntryKind::kSnapshot, 0)) {
    return;
  }
  snapshot_request_id_ = lineage.snapshots().rbegin()->request_id();
  snapshot_sequence_ = log_.append({.kind = EntryKind::kSnapshot});
  snapshot_hold_id_ = hold_.get_id();
  is_reported_ = false;
  for (const proto::VolumeSnapshot& snapshot : lineage.snapshots()) {
    if (snapshot.group().hold_id() == snapshot_hold_id_) hold_.end_hold();
  }
}

bool LineageExecutor::is_rollback_requested() const {
  const proto::Lineage& lineage = view_.get_lineage();
  return lineage.has_rollback() && reservation_.is_in_force() &&
         lineage.rollback().reservation() == log_.get_copy().attachment.reservation;
}

void LineageExecutor::advance_reservation() {
  // The search for changes sees only committed entries.
  if (!reservation_.is_in_force() || !attachments_.is_committed() ||
      !log_.can_append(EntryKind::kAttach, 0)) {
    return;
  }
  const proto::Lineage& lineage = view_.get_lineage();
  const AttachmentState& attachment = log_.get_copy().attachment;
  if (const Sequence snapshot = reservation_.get_rollback_snapshot(); snapshot != 0) {
    const auto outcome = advance_rollback(snapshot, Rollback::Mode::kWrite);
    if (!outcome || !log_.can_append(EntryKind::kAttach, 0)) return;
    end_rollback(snapshot, *outcome);
  } else if (!is_rollback_requested()) {
    if (attachment.reservation > lineage.decided_reservation()) return;
    reservation_.end_reservation();
  } else if (attachment.rollback_outcome == RollbackOutcome::kNone) {
    const Sequence requested = lineage.rollback().sequence();
    const auto outcome = advance_rollback(requested, Rollback::Mode::kVerify);
    if (!outcome) return;
    if (*outcome != RollbackOutcome::kComplete) return end_rollback(requested, *outcome);
    if (lineage.rollback().needs_space()) {
      const uint64_t id = lineage.rollback().request_id();
      if (std::exchange(measured_rollback_id_, id) != id) is_reported_ = false;
      return;
    }
    reservation_.begin_rollback(requested);
  }
}

std::optional<RollbackOutcome> LineageExecutor::advance_rollback(Sequence snapshot,
                                                                 Rollback::Mode mode) {
  const CopyState& copy = log_.get_copy();
  // Only a restore of the control plane lets the snapshot be deleted meanwhile.
  if (!has_snapshot(copy, snapshot))
    return mode == Rollback::Mode::kVerify ? RollbackOutcome::kRefused : RollbackOutcome::kPartial;
  const std::pair key(copy.attachment.reservation, mode);
  if (std::exchange(rollback_key_, key) != key || !rollback_) {
    measured_rollback_id_ = 0;
    rollback_.emplace(host_.get_runtime(), log_, reader_, snapshot, mode, [this] { advance(); });
  }
  rollback_->advance();
  return rollback_->get_outcome();
}

void LineageExecutor::end_rollback(Sequence snapshot, RollbackOutcome outcome) {
  const bool is_complete = outcome == RollbackOutcome::kComplete;
  log_event(is_complete ? LogLevel::kInfo : LogLevel::kError, "rollback_finished",
            "volume={} sequence={} is_complete={} is_refused={}", log_.get_volume(), snapshot,
            is_complete, reservation_.get_rollback_snapshot() == 0);
  reservation_.end_rollback(outcome);
  is_reported_ = false;
}

std::optional<uint32_t> LineageExecutor::find_rollback_result() const {
  if (!view_.get_lineage().has_rollback() || !attachments_.is_committed()) return std::nullopt;
  // An earlier release has recorded the request without a reservation, or the view is outdated.
  if (!is_rollback_requested()) return to_integer(ErrorCode::kFenced);
  switch (log_.get_copy().attachment.rollback_outcome) {
    case RollbackOutcome::kNone:
      return std::nullopt;
    case RollbackOutcome::kComplete:
      return 0;
    case RollbackOutcome::kRefused:
      return to_integer(ErrorCode::kDamaged);
    case RollbackOutcome::kTimedOut:
      return to_integer(ErrorCode::kDamagedOnReachableCopies);
    default:
      return to_integer(ErrorCode::kIoError);
  }
}

uint64_t LineageExecutor::find_overdue_group() {
  const proto::Lineage& lineage = view_.get_lineage();
  // A group's snapshot is unreplicated until after its commit.
  if (!has_unreplicated_change(lineage)) {
    commit_deadlines_.clear();
    return 0;
  }
  const MonotonicTime now = host_.get_runtime().get_time();
  uint64_t overdue_id = 0;
  for (const proto::VolumeSnapshot& snapshot : lineage.snapshots()) {
    if (!is_uncommitted(snapshot)) continue;
    const auto [deadline, is_new] =
        commit_deadlines_.emplace(get_group_id(snapshot), now + kGroupCommitTimeout);
    if (now >= deadline->second) overdue_id = deadline->first;
  }
  return overdue_id;
}

void LineageExecutor::send_report() {
  const proto::Lineage& lineage = view_.get_lineage();
  const CopyState& copy = log_.get_copy();
  // A decision covers every earlier entry, so the oldest one comes first.
  const auto undecided = std::ranges::upper_bound(copy.snapshots, lineage.decided_sequence());
  const bool has_undecided_snapshot = undecided != copy.snapshots.end();
  const std::optional<uint32_t> rollback_result = find_rollback_result();
  const bool has_expired_reservation =
      reservation_.has_expired() && copy.attachment.reservation > lineage.decided_reservation();
  // Each change is an append to the control log, so small ones are not worth it.
  const auto [min_bytes, max_bytes] = std::minmax({copy.snapshot_bytes, lineage.held_bytes()});
  const bool has_outdated_charge =
      !lineage.snapshots().empty() && max_bytes - min_bytes > copy.stored_bytes / 100;
  const bool awaits_space = measured_rollback_id_ != 0 && lineage.rollback().needs_space() &&
                            lineage.rollback().request_id() == measured_rollback_id_;
  const uint64_t overdue_group_id = find_overdue_group();
  if (!has_undecided_snapshot && !rollback_result && !awaits_space && !has_expired_reservation &&
      !has_outdated_charge && overdue_group_id == 0) {
    return;
  }

  is_reported_ = true;
  proto::LineageReport& report = *host_.get_control_batch().add_lineage_reports();
  report.set_volume(to_integer(log_.get_volume()));
  report.set_epoch(to_integer(log_.get_epoch()));
  report.set_stored_bytes(copy.stored_bytes);
  report.set_held_bytes(copy.snapshot_bytes);
  report.set_overdue_group_id(overdue_group_id);
  if (has_undecided_snapshot) {
    report.set_snapshot_sequence(*undecided);
    if (*undecided == snapshot_sequence_) {
      report.set_snapshot_request_id(snapshot_request_id_);
      report.set_snapshot_hold_id(snapshot_hold_id_);
    }
  }
  if (rollback_result) {
    report.set_rollback_request_id(lineage.rollback().request_id());
    report.set_rollback_error_code(*rollback_result);
  }
  if (awaits_space) {
    report.set_measured_rollback_id(measured_rollback_id_);
    report.set_rollback_bytes(rollback_->get_data_bytes());
  }
  if (has_expired_reservation) report.set_expired_reservation(copy.attachment.reservation);
}

}  // namespace buddy
