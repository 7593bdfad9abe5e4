#include "control/membership/copy_verifier.h"

#include <ranges>

#include "common/log.h"
#include "common/seeded_bug.h"
#include "control/lineage/lineage_queries.h"
#include "control/lineage/lineage_service.h"
#include "control/recovery/copy_operations.h"
#include "control/restore/reported_volume.h"
#include "control/state/view_codec.h"
#include "rpc/range_codec.h"
#include "rpc/restore_point.h"

namespace buddy {
namespace {

bool is_restored(const Volume* volume) {
  return volume != nullptr && !volume->is_unconfirmed && volume->confirmed_epoch != Epoch{};
}

// A backup or a view can predate a copy's check. Only a checked copy gets a fill or a prepare that
// goes beyond its limit. Without a record, a limit of 0 marks a copy that has diverged.
bool is_limit_outdated(const Copy* record, const proto::CopyReport& report, Sequence limit) {
  if ((record == nullptr && limit == 0) || limit == kMaxSequence) return false;
  SequenceRanges ranges =
      decode_ranges(report.missing_ranges()).intersect({{0, report.last_sequence()}});
  ranges.add(decode_ranges(report.filled_ranges()));
  return ranges.contains(limit + 1) && !is_bug_seeded("restore_keeps_outdated_limit");
}

}  // namespace

proto::LogEntry make_limit_entry(VolumeId volume, const Disk& disk, std::optional<Sequence> limit) {
  proto::LogEntry entry;
  proto::WatermarkLimitEntry& change = *entry.mutable_set_watermark_limit();
  change.set_volume(to_integer(volume));
  change.set_disk(disk.index);
  if (limit) change.set_limit(*limit);
  return entry;
}

// The target of a move lacks each block that was overwritten before its fill read it, and an old
// log may lack that write too. Such a copy is redundant, so it is deleted with its fill progress.
bool CopyVerifier::prepare_replacement(const Volume& volume, const Disk& proposer,
                                       Sequence last_sequence) {
  // Such a copy must not outlive the replacement, even if the partner's disk has failed.
  const DiskId partner = volume.get_other_member(proposer.id);
  const IntactCopies intact_copies(context_.state, [&](DiskId id) {
    return id != partner && context_.monitor.get_status(context_.get_disk(id)).has_failed();
  });
  for (const Copy& copy : std::views::reverse(volume.copies)) {
    const Disk& disk = context_.get_disk(copy.disk);
    if (!intact_copies.is_releasable(volume, disk.id) ||
        !volume.find_copy(proposer.id)->coverage.contains(copy.coverage) ||
        is_bug_seeded("restarted_member_keeps_pre_copy")) {
      continue;
    }
    if (!disk.is_unverified(volume)) set_limit(volume.id, disk, kMaxSequence);
    context_.grants.revoke_grant(volume.id);
    copies_.release_redundant_copy(volume.id, disk.id, intact_copies);
    context_.grants.record_interruption(volume.id);
    check_copy_when_applied(disk, volume.id);
    return false;
  }
  set_limit(volume.id, context_.get_disk(partner), last_sequence);
  return true;
}

void CopyVerifier::handle_session_change(const Disk& disk) {
  for (const auto& [volume, limit] : disk.watermark_limits) check_copy(disk, volume);
}

void CopyVerifier::handle_volume_change(const StateChanges::ChangedVolume& change) {
  for (const DiskId disk : change.former_disks) check_copy(context_.get_disk(disk), change.id);
  const Volume* volume = context_.state.volumes.find(change.id);
  if (volume != nullptr && volume->is_unconfirmed) return;
  // The confirmation may have restored the limit of a copy without a record.
  if (is_restored(volume) && volume->epoch == volume->confirmed_epoch) {
    for (const Disk* disk : context_.state.list_limited_disks(change.id)) {
      if (volume->find_copy(disk->id) == nullptr) waiting_copies_.emplace(change.id, disk->id);
    }
  }
  auto entry = waiting_copies_.lower_bound({change.id, DiskId{}});
  while (entry != waiting_copies_.end() && entry->first == change.id) {
    check_copy(context_.get_disk(entry->second), change.id);
    entry = waiting_copies_.erase(entry);
  }
}

void CopyVerifier::handle_message(const Disk& sender, const proto::ServerMessage& message) {
  for (const proto::CopyReport& report : message.copy_reports()) handle_report(sender, report);
  for (const proto::CopyReport& report : message.queried_copies()) handle_report(sender, report);
  for (const proto::CopyCheck& result : message.checked_copies()) {
    const auto limit = sender.watermark_limits.find(VolumeId{result.volume()});
    if (limit == sender.watermark_limits.end()) continue;
    limit->second == result.limit() ? handle_result(sender, result)
                                    : check_copy(sender, limit->first);
  }
}

void CopyVerifier::handle_report(const Disk& disk, const proto::CopyReport& report) {
  const ClusterState& state = context_.state;
  const VolumeId id{report.volume()};
  if (state.restored_term == 0) return;
  const Volume* volume = state.volumes.find(id);
  proto::VolumeView view;
  if (!is_restored(volume) || volume->is_member(disk.id) ||
      !view.ParseFromString(report.stored_view()))
    return;
  const RestorePoint restore_point{volume->confirmed_epoch, state.restored_term};
  // The restore may have lost the record of that divergence.
  const bool had_diverged =
      view.has_diverged() && restore_point.is_before_restore(Epoch{view.lineage().revision()});
  const bool has_later_writes =
      std::ranges::any_of(volume->get_lineage().restore_points(), [&](const auto& point) {
        return point.restored_term() < state.restored_term &&
               has_skipped_writes(point, decode_volume(view), disk.id, report.last_sequence());
      });
  const bool is_skipped =
      (had_diverged || has_later_writes || is_from_other_restore(*volume, view) ||
       has_skipped_epoch(state, *volume, Epoch{view.epoch()})) &&
      !is_bug_seeded("missed_configuration_is_not_reported");
  const bool has_limit = disk.watermark_limits.contains(id);
  const bool is_record_unproven = has_limit && volume->find_copy(disk.id) != nullptr &&
                                  restore_point.is_before_restore(Epoch{report.promise()});
  if (is_record_unproven && !is_skipped && repeat_snapshot_deletion(*volume, view.lineage()))
    return check_copy_when_applied(disk, id);
  const bool is_record_wrong =
      is_record_unproven &&
      (is_skipped || !ReportedVolume::verify_copy(*volume, disk.id, report)) &&
      !is_bug_seeded("absent_copy_is_not_verified");
  if (is_skipped && (!has_limit || disk.watermark_limits.at(id) != 0)) {
    // As a pending change of the volume, it defers the release of the unrecorded copy.
    context_.add_volume_entry(id, make_limit_entry(id, disk, 0));
    check_copy_when_applied(disk, id);
  } else if (is_record_wrong) {
    proto::LogEntry entry;
    entry.mutable_release_copy()->set_volume(to_integer(id));
    entry.mutable_release_copy()->set_disk(disk.index);
    context_.add_volume_entry(id, std::move(entry));
    // Without a limit, the server keeps the blocks until both members are complete.
    if (disk.watermark_limits.at(id) == kMaxSequence) set_limit(id, disk, std::nullopt);
    check_copy_when_applied(disk, id);
  } else if (has_limit) {
    is_limit_outdated(volume->find_copy(disk.id), report, disk.watermark_limits.at(id))
        ? set_limit(id, disk, std::nullopt)
        : send_check(disk, id);
  }
}

bool CopyVerifier::repeat_snapshot_deletion(const Volume& volume, const proto::Lineage& stored) {
  const proto::VolumeSnapshot* snapshot = find_dropped_snapshot(stored, volume.get_lineage());
  if (snapshot == nullptr) return false;
  if (context_.has_pending_change(volume.id)) return true;
  if (volume.get_lineage().rollback().sequence() == snapshot->sequence() ||
      !list_clones(context_.state, volume.id, snapshot->sequence()).empty()) {
    return false;
  }
  queue_snapshot_deletion(context_, volume, snapshot->name());
  return true;
}

void CopyVerifier::check_copy(const Disk& disk, VolumeId volume) {
  if (!disk.watermark_limits.contains(volume) || !sessions_.has_session(disk)) return;
  const Volume* record = context_.state.volumes.find(volume);
  if (record != nullptr && record->is_member(disk.id)) return;
  // Its limit may be outdated, which only handle_report can tell.
  if (record != nullptr && record->is_unconfirmed) {
    waiting_copies_.emplace(volume, disk.id);
    return;
  }
  if (!is_restored(record)) return send_check(disk, volume);
  // handle_report needs the stored view, which send_check replaces.
  sessions_.get_outbox(disk).add_copy_queries(to_integer(volume));
}

// The view ends the copy's role, so the answer is final.
void CopyVerifier::send_check(const Disk& disk, VolumeId volume) {
  if (!sessions_.has_session(disk)) return;
  sessions_.send_view(disk, volume, context_.state.volumes.find(volume));
  proto::CopyCheck& check = *sessions_.get_outbox(disk).add_copy_checks();
  check.set_volume(to_integer(volume));
  check.set_limit(disk.watermark_limits.at(volume));
}

void CopyVerifier::check_copy_when_applied(const Disk& disk, VolumeId volume) {
  context_.queue.call_when_applied([this, &disk, volume] { check_copy(disk, volume); });
}

void CopyVerifier::handle_result(const Disk& disk, const proto::CopyCheck& result) {
  const VolumeId id{result.volume()};
  const Volume* volume = context_.state.volumes.find(id);
  if (volume != nullptr && volume->is_member(disk.id)) return;
  if (context_.has_pending_change(id)) return check_copy_when_applied(disk, id);
  if (volume == nullptr ? !context_.state.is_deleted(id) : volume->is_unconfirmed) {
    waiting_copies_.emplace(id, disk.id);
    return;
  }
  const Copy* record = volume == nullptr ? nullptr : volume->find_copy(disk.id);
  // A limit from a backup is outdated if the copy has been a member since.
  const bool has_diverged = result.has_diverged() &&
                            (record == nullptr || record->keep_through <= result.limit()) &&
                            !is_bug_seeded("diverged_copy_is_used");
  if (result.has_saved_tail() && volume != nullptr && !disk.saved_tail_volumes.contains(id)) {
    log_event(LogLevel::kWarning, "writes_possibly_lost",
              "volume={} volume_id={} server={} limit={}", volume->name, id, disk.server->name,
              result.limit());
    proto::LogEntry entry;
    entry.mutable_record_saved_tail_file()->set_volume(to_integer(id));
    entry.mutable_record_saved_tail_file()->set_disk(disk.index);
    context_.add_volume_entry(id, std::move(entry));
    return check_copy_when_applied(disk, id);
  }
  if (result.is_missing() || (record != nullptr && !has_diverged))
    return set_limit(id, disk, std::nullopt);

  if (has_diverged && volume != nullptr) {
    if (record != nullptr || result.limit() != 0 || !context_.state.diverged_volumes.contains(id)) {
      log_event(LogLevel::kError, "copy_diverged", "volume={} server={} limit={}", volume->name,
                disk.server->name, result.limit());
      proto::LogEntry entry;
      entry.mutable_record_divergence()->set_volume(to_integer(id));
      entry.mutable_record_divergence()->set_disk(disk.index);
      context_.add_volume_entry(id, std::move(entry));
      set_limit(id, disk, 0);
      return check_copy_when_applied(disk, id);
    }
    if (!is_bug_seeded("diverged_copy_is_not_kept")) {
      waiting_copies_.emplace(id, disk.id);
      return;
    }
  }
  proto::Release& release = *sessions_.get_outbox_after_orders(disk).add_releases();
  release.set_volume(to_integer(id));
  release.set_number(to_integer(context_.allocate_epoch()));
  check_copy(disk, id);
}

void CopyVerifier::set_limit(VolumeId volume, const Disk& disk, std::optional<Sequence> limit) {
  context_.queue.add_entry(make_limit_entry(volume, disk, limit));
}

}  // namespace buddy
