#include "control/restore/volume_confirmer.h"

#include <boost/range/algorithm_ext/erase.hpp>

#include "common/log.h"
#include "common/seeded_bug.h"
#include "control/lineage/lineage_service.h"
#include "control/membership/copy_verifier.h"
#include "control/restore/restore_guards.h"
#include "control/restore/substitute_names.h"
#include "rpc/lineage.h"

namespace buddy {
namespace {

constexpr Duration kReviewInterval = 500ms;

// If so, a copy that its views list without a watermark limit has passed its check.
bool is_newer_than_record(const ClusterState& state, const Volume& volume) {
  const Volume* recorded = state.volumes.find(volume.id);
  return recorded != nullptr && recorded->epoch < volume.epoch;
}

}  // namespace

VolumeConfirmer::VolumeConfirmer(LeaderContext& context, ServerSessions& sessions,
                                 Registrar& registrar, VolumeCreator& creator)
    : context_(context),
      sessions_(sessions),
      registrar_(registrar),
      creator_(creator),
      review_timer_(context.runtime.create_timer([this] { review_volumes(); })) {}

void VolumeConfirmer::handle_message(const Disk& sender, const proto::ServerMessage& message) {
  if (context_.state.restored_term == 0) return;
  if (message.has_all_copy_reports()) reported_disks_.insert(sender.id);
  for (const proto::CopyReport& report : message.copy_reports()) handle_report(sender, report);
  for (const proto::CopyReport& report : message.queried_copies()) handle_report(sender, report);
}

Result<> VolumeConfirmer::confirm_volume(const Volume& volume, bool is_forced) {
  if (!volume.is_unconfirmed) return {};
  return try_confirmation(get_latest_volume(volume.id), is_forced).map_error([&](Error error) {
    error.message = fmt::format("volume '{}' is unconfirmed: {}", volume.name, error.message);
    return error;
  });
}

Result<> VolumeConfirmer::confirm_restore(const proto::ConfirmRestore& request,
                                          proto::LogEntry entry) {
  const ClusterState& state = context_.state;
  if (!state.is_restore_unconfirmed) return {};
  if (const Disk* disk = query_missing_reports()) {
    const auto refusals = registrar_.list_refusals();
    if (const auto refusal = refusals.find(disk->server->name); refusal != refusals.end()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} has not reported its copies, because it is refused: {}",
                        describe_disk(state, disk->id), refusal->second);
    }
    return make_error(
        ErrorCode::kFailedPrecondition,
        "{} has not reported its copies; start it, or remove it if it is permanently lost",
        describe_disk(state, disk->id));
  }
  RETURN_IF_ERROR(check_expected_servers(state, request, registrar_.get_loop_counts()));
  RETURN_IF_ERROR(check_old_members_retired());
  RETURN_IF_ERROR(check_reports_recorded());
  log_event(LogLevel::kInfo, "restore_confirmed", "servers={}", state.servers.size());
  entry.mutable_confirm_restore();
  context_.queue.add_entry(std::move(entry));
  context_.queue.call_when_applied([this] { review_volumes(); });
  return {};
}

// Requires that every disk has reported. Only then does the next review retire an old member, whose
// server then no longer satisfies the inventory.
Result<> VolumeConfirmer::check_old_members_retired() const {
  for (const auto& [id, reports] : reports_) {
    if (!needs_confirmation(id)) continue;
    RETURN_IF_ERROR(reports.check_one_history(context_.state, id));
    const Volume volume = get_latest_volume(id);
    for (const DiskId member : {volume.primary, volume.buddy}) {
      if (!reports.is_member_old(volume, member) || context_.get_disk(member).is_lost) continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "the outdated store of {} is not recorded as lost yet",
                        describe_disk(context_.state, member));
    }
  }
  return {};
}

Result<> VolumeConfirmer::check_reports_recorded() const {
  const ClusterState& state = context_.state;
  for (const auto& [id, reports] : reports_) {
    if (!needs_confirmation(id)) continue;
    const Volume volume = get_latest_volume(id);
    const VolumeId parent{get_pinned_snapshot(volume.get_lineage()).volume()};
    if (parent != VolumeId{} && !state.clones.contains({parent, id})) {
      return make_error(ErrorCode::kFailedPrecondition, "clone '{}' is not recorded yet",
                        reports.get_name());
    }
    // A new volume could take its name.
    if (state.unrecorded_volume_ids.contains(to_integer(id)) ||
        choose_name(volume) != volume.name) {
      return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is not recorded yet",
                        reports.get_name());
    }
  }
  return {};
}

std::vector<const Disk*> VolumeConfirmer::list_restarted_proposers(const Volume& volume) const {
  static const ReportedVolume kNoReports;
  const ReportedVolume& reports =
      reports_.contains(volume.id) ? reports_.at(volume.id) : kNoReports;
  return reports.list_restarted_proposers(context_.state, reports.merge_views(volume));
}

bool VolumeConfirmer::needs_confirmation(VolumeId id) const {
  const Volume* volume = context_.state.volumes.find(id);
  return volume != nullptr ? volume->is_unconfirmed
                           : context_.state.unrecorded_volume_ids.contains(to_integer(id));
}

void VolumeConfirmer::handle_report(const Disk& sender, const proto::CopyReport& report) {
  const VolumeId id{report.volume()};
  if (!needs_confirmation(id)) return;
  if (awaited_disk_ == nullptr && !reports_[id].has_report(sender.id)) awaited_disk_ = &sender;
  reports_[id].add_report(sender.id, report);
  if (!review_timer_->is_started()) review_timer_->start(kReviewInterval);
  if (context_.has_pending_change(id)) {
    // A confirmation in flight lacks this report, so CopyVerifier needs it again.
    return context_.queue.call_when_applied([this, id, &sender] {
      if (!needs_confirmation(id) && sessions_.has_session(sender))
        sessions_.get_outbox(sender).add_copy_queries(to_integer(id));
    });
  }
  static_cast<void>(try_confirmation(get_latest_volume(id), /*is_forced=*/false));
}

Volume VolumeConfirmer::get_latest_volume(VolumeId id) const {
  const Volume* restored = context_.state.volumes.find(id);
  const Volume volume =
      restored != nullptr ? *restored : Volume{.id = id, .name = make_recovered_name(id)};
  return reports_.contains(id) ? reports_.at(id).merge_views(volume) : volume;
}

Result<> VolumeConfirmer::try_confirmation(Volume volume, bool is_forced) {
  if (!reports_.contains(volume.id) || !volume.has_started()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "no server has reported a started copy; if it was deleted after the backup, "
                      "delete it again");
  }
  const ClusterState& state = context_.state;
  const ReportedVolume& reports = reports_.at(volume.id);
  RETURN_IF_ERROR(reports.check_one_history(state, volume.id));
  const bool is_inferred =
      awaited_disk_ == nullptr && reports.apply_proposed_successor(state, volume);
  const std::vector<DiskId> longer_logs =
      is_inferred ? reports.list_longer_logs(volume) : std::vector<DiskId>();
  if (!longer_logs.empty() && !is_forced) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "{} has later writes than {}, but no view and not the whole history; start "
        "every server, then pass --force to give up those writes, which may have been "
        "acknowledged",
        describe_disk(state, longer_logs.front()), describe_disk(state, volume.buddy));
  }
  if (is_inferred && !is_forced) {
    RETURN_IF_ERROR(reports.check_no_later_writes(state, volume));
    return make_error(
        ErrorCode::kFailedPrecondition,
        "it was deleted, or has moved to {}, which has lost its disk or has no view of "
        "that move; start every server, then pass --force",
        describe_disk(state, volume.buddy));
  }
  for (const DiskId member : {volume.primary, volume.buddy}) {
    RETURN_IF_ERROR(check_member(volume, member, /*is_forced=*/true));
  }
  if (!is_forced) {
    // Before any other advice to use force.
    if (!is_bug_seeded("restore_ignores_later_writes")) {
      RETURN_IF_ERROR(reports.check_no_later_writes(state, volume));
    }
    for (const DiskId member : {volume.primary, volume.buddy}) {
      RETURN_IF_ERROR(check_member(volume, member, /*is_forced=*/false));
    }
    RETURN_IF_ERROR(reports.check_no_successor(state, volume));
    RETURN_IF_ERROR(check_required_reports(volume));
  }

  retire_old_members(volume);
  const Volume reported = volume;
  std::vector<DiskId> skipped_disks = reports.list_skipped_disks(volume);
  skipped_disks.insert(skipped_disks.end(), longer_logs.begin(), longer_logs.end());
  boost::remove_erase_if(volume.copies, [&](const Copy& copy) {
    return !is_copy_usable(reported, copy.disk) || std::ranges::count(skipped_disks, copy.disk) > 0;
  });
  if (!is_history_covered(volume, [](const Copy&) { return true; }) ||
      (volume.find_copy(volume.primary) == nullptr && volume.find_copy(volume.buddy) == nullptr)) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the reported copies do not cover its whole history; start the absent servers");
  }
  for (const DiskId member : {volume.primary, volume.buddy}) {
    // Only a member whose disk is durably lost may be without a copy.
    const Disk* disk = state.disks.find(member);
    if (disk == nullptr) {
      registrar_.record_placeholder(member, context_.get_disk(volume.get_other_member(member)));
    } else if (volume.find_copy(member) != nullptr || !context_.has_pending_change(*disk)) {
      continue;
    }
    retry_confirmation_when_applied(volume.id, is_forced);
    return {};
  }
  if (!is_bug_seeded("restore_drops_absent_copy")) keep_absent_copies(reported, volume);
  if (queue_unrecorded_limits(volume)) {
    retry_confirmation_when_applied(volume.id, is_forced);
    return {};
  }
  volume.is_unconfirmed = false;
  volume.confirmed_epoch = volume.epoch;
  proto::Lineage lineage = make_restored_lineage(volume.get_lineage(), context_.allocate_epoch(),
                                                 reports.get_last_snapshot_sequence());
  reports.add_running_rollback(volume, lineage);
  reports.add_restore_points(state, volume, lineage);
  volume.lineage = std::make_shared<const proto::Lineage>(std::move(lineage));
  if (!record_volume(volume)) {
    return make_error(ErrorCode::kUnavailable, "a change of its name is in flight");
  }
  for (const DiskId disk : skipped_disks) keep_skipped_copy(volume.id, context_.get_disk(disk));
  log_event(is_forced ? LogLevel::kWarning : LogLevel::kInfo, "volume_confirmed",
            "volume={} epoch={} forced={}", volume.name, volume.epoch, is_forced);
  return {};
}

void VolumeConfirmer::retry_confirmation_when_applied(VolumeId id, bool is_forced) {
  context_.queue.call_when_applied([this, id, is_forced] {
    if (!needs_confirmation(id) || context_.has_pending_change(id)) return;
    static_cast<void>(try_confirmation(get_latest_volume(id), is_forced));
  });
}

bool VolumeConfirmer::queue_unrecorded_limits(const Volume& volume) {
  bool is_queued = false;
  for (const auto& [id, limit] : reports_.at(volume.id).list_unrecorded_limits(volume)) {
    const Disk* disk = context_.state.disks.find(id);
    if (disk != nullptr && disk->watermark_limits.contains(volume.id)) continue;
    is_queued = true;
    if (disk == nullptr) {
      registrar_.record_placeholder(id, context_.get_disk(volume.primary));
    } else {
      context_.add_volume_entry(volume.id, make_limit_entry(volume.id, *disk, limit));
    }
  }
  return is_queued;
}

void VolumeConfirmer::keep_skipped_copy(VolumeId id, const Disk& disk) {
  context_.add_volume_entry(id, make_limit_entry(id, disk, 0));
  context_.queue.call_when_applied([this, id, &disk] {
    if (sessions_.has_session(disk)) sessions_.get_outbox(disk).add_copy_queries(to_integer(id));
  });
}

bool VolumeConfirmer::is_copy_usable(const Volume& volume, DiskId disk) const {
  const ReportedVolume& reports = reports_.at(volume.id);
  return reports.is_copy_intact(volume, disk) && !context_.get_disk(disk).is_lost &&
         !old_disks_.contains(disk);
}

void VolumeConfirmer::keep_absent_copies(const Volume& reported, Volume& volume) const {
  for (Copy copy : reported.copies) {
    const Disk* disk = context_.state.disks.find(copy.disk);
    if (disk == nullptr || volume.is_member(copy.disk) ||
        reports_.at(volume.id).has_report(copy.disk)) {
      continue;
    }
    if (!copy.restored_watermark_limit &&
        (!disk->is_unverified(volume) || is_newer_than_record(context_.state, volume))) {
      copy.restored_watermark_limit = kMaxSequence;
    }
    volume.copies.push_back(std::move(copy));
  }
}

Result<> VolumeConfirmer::check_member(const Volume& volume, DiskId member, bool is_forced) const {
  const ReportedVolume& reports = reports_.at(volume.id);
  // An old member has restarted, so check_required_reports replaces its evidence.
  if (reports.is_member_old(volume, member) ||
      (reports.is_copy_unreleased(volume, member) &&
       (is_copy_usable(volume, member) || old_disks_.contains(member)))) {
    return {};
  }
  const Disk* disk = context_.state.disks.find(member);
  std::string_view cause =
      "has not reported; start it, or if it is permanently lost, remove it and pass --force";
  if (disk == nullptr || disk->is_lost) {
    if (is_forced) return {};
    cause = disk == nullptr || disk->is_placeholder
                ? "has not registered; start it, or if it is permanently lost, pass --force"
                : "has lost its disk; start every other server, then pass --force";
  } else if (reports.is_copy_intact(volume, member)) {
    // A release would have deleted its proposals, so only the other disks can show a successor.
    if (is_forced && awaited_disk_ == nullptr) return {};
    cause = awaited_disk_ == nullptr
                ? "has a later promise but no view; start every server, then pass --force"
                : "has a later promise but no view, and a server has not reported; start every "
                  "server, and remove those that are permanently lost";
  } else if (reports.has_report(member)) {
    cause =
        "no longer has that copy, so the volume was deleted or has moved to servers that have not "
        "reported";
  }
  return make_error(ErrorCode::kFailedPrecondition, "{}, a member of epoch {}, {}",
                    describe_disk(context_.state, member), volume.epoch, cause);
}

Result<> VolumeConfirmer::check_required_reports(const Volume& volume) const {
  const ClusterState& state = context_.state;
  const ReportedVolume& reports = reports_.at(volume.id);
  for (const Disk* restarted : reports.list_restarted_proposers(state, volume)) {
    const bool is_trusted =
        restarted->is_vouched_for(volume) && !reports.is_member_old(volume, restarted->id);
    if (is_trusted || is_bug_seeded("restore_trusts_restarted_members")) continue;
    if (awaited_disk_ == nullptr &&
        (!state.is_restore_unconfirmed || is_bug_seeded("restore_assumes_no_unknown_server"))) {
      continue;
    }
    const std::string cause =
        awaited_disk_ == nullptr
            ? fmt::format("a server that the backup lacks may have a later configuration; {}",
                          kRestoreRemedy)
            : fmt::format(
                  "{} has not reported whether it has a later configuration; start that "
                  "server, remove it if it is permanently lost",
                  describe_disk(state, awaited_disk_->id));
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} may have an old disk, and {}, or run `buddy vouch` if no "
                      "disk is an old copy",
                      describe_disk(state, restarted->id), cause);
  }
  // A record cannot name the copy of an unknown disk, and a live disk is about to report.
  for (const Copy& copy : volume.copies) {
    const Disk* disk = state.disks.find(copy.disk);
    if (reports.has_report(copy.disk)) continue;
    if (disk == nullptr ? !state.is_restore_unconfirmed : !context_.monitor.is_alive(*disk))
      continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} has not reported its retained copy; start it, or pass --force",
                      describe_disk(state, copy.disk));
  }
  return {};
}

void VolumeConfirmer::review_volumes() {
  std::erase_if(reports_, [this](const auto& entry) { return !needs_confirmation(entry.first); });
  awaited_disk_ = query_missing_reports();
  // First, so that no volume is confirmed with a disk that another volume shows to be old.
  if (awaited_disk_ == nullptr) {
    for (const auto& [id, reports] : reports_) {
      if (reports.check_one_history(context_.state, id)) retire_old_members(get_latest_volume(id));
    }
  }
  for (const auto& [id, reports] : reports_) {
    if (context_.has_pending_change(id) || !reports.check_one_history(context_.state, id)) continue;
    const Volume volume = get_latest_volume(id);
    if (!try_confirmation(volume, /*is_forced=*/false)) record_unconfirmed_volume(volume);
  }
  if (!reports_.empty()) review_timer_->start(kReviewInterval);
}

const Disk* VolumeConfirmer::query_missing_reports() {
  const Disk* queried_disk = nullptr;
  for (const auto& [id, reports] : reports_) {
    for (const DiskId involved : reports.list_involved_disks(get_latest_volume(id))) {
      const Disk* disk = context_.state.disks.find(involved);
      if (disk == nullptr || reports.has_report(involved) || !sessions_.has_session(*disk))
        continue;
      sessions_.get_outbox(*disk).add_copy_queries(to_integer(id));
      queried_disk = disk;
    }
  }
  for (const Disk* disk : context_.state.disks_by_index) {
    if (!disk->is_lost && !reported_disks_.contains(disk->id)) return disk;
  }
  return queried_disk;
}

void VolumeConfirmer::retire_old_members(const Volume& volume) {
  for (const DiskId member : {volume.primary, volume.buddy}) {
    if (!reports_.at(volume.id).is_member_old(volume, member) && !old_disks_.contains(member))
      continue;
    const Disk& disk = context_.get_disk(member);
    // A disk that has missed its retirement registers again.
    const bool is_retired = disk.is_lost || context_.has_pending_change(disk);
    if (!old_disks_.insert(member).second && is_retired) continue;
    registrar_.retire_disk(
        disk, sessions_.get_connection(disk),
        fmt::format("the disk is old: it lacks epoch {} of volume {}", volume.epoch, volume.id));
  }
}

void VolumeConfirmer::record_unconfirmed_volume(Volume volume) {
  const ClusterState& state = context_.state;
  const Volume* recorded = state.volumes.find(volume.id);
  const auto is_unknown = [&](DiskId disk) { return state.disks.find(disk) == nullptr; };
  if (recorded != nullptr && (is_unknown(volume.primary) || is_unknown(volume.buddy))) {
    const Volume reported = std::exchange(volume, *recorded);
    volume.lineage = reported.lineage;
    volume.size_bytes = reported.size_bytes;
  } else if (is_unknown(volume.primary) || is_unknown(volume.buddy)) {
    // The record only lists the volume, and claims no configuration.
    volume.epoch = {};
    volume.primary = volume.buddy = reports_.at(volume.id).get_first_reporter();
    volume.copies.clear();
  }
  if (recorded != nullptr && recorded->epoch == volume.epoch &&
      recorded->size_bytes == volume.size_bytes &&
      recorded->get_lineage().revision() == volume.get_lineage().revision() &&
      choose_name(volume) == volume.name) {
    return;
  }
  boost::remove_erase_if(volume.copies, [&](const Copy& copy) { return is_unknown(copy.disk); });
  volume.is_unconfirmed = true;
  record_volume(volume);
}

bool VolumeConfirmer::record_volume(Volume& volume) {
  const ClusterState& state = context_.state;
  volume.name = choose_name(volume);
  const auto holder = state.volume_ids.find(volume.name);
  if (holder != state.volume_ids.end() && holder->second < volume.id) {
    // The holder was deleted before `volume` was created. Its record is kept under another name.
    if (context_.has_pending_change(holder->second)) return false;
    Volume superseded = *state.volumes.find(holder->second);
    superseded.name = make_superseded_name(superseded.id);
    if (creator_.reserve_name(superseded.name)) queue_volume(superseded);
    return false;
  }
  const bool is_holder = holder != state.volume_ids.end() && holder->second == volume.id;
  if (!is_holder && !creator_.reserve_name(volume.name)) return false;
  queue_volume(volume);
  return true;
}

std::string VolumeConfirmer::choose_name(const Volume& volume) const {
  const ClusterState& state = context_.state;
  if (volume.name != make_recovered_name(volume.id) ||
      (is_bug_seeded("restored_name_is_final") && state.volumes.find(volume.id) != nullptr)) {
    return volume.name;
  }
  const std::string name = reports_.at(volume.id).get_name();
  const auto holder = state.volume_ids.find(name);
  const bool is_reused = holder != state.volume_ids.end() && holder->second > volume.id;
  return name.empty() || is_reused ? volume.name : name;
}

void VolumeConfirmer::queue_volume(const Volume& volume) {
  proto::LogEntry entry;
  *entry.mutable_put_volume() = encode_volume(context_.state, volume);
  context_.add_volume_entry(volume.id, std::move(entry));
  for (const Copy& copy : volume.copies) {
    const Disk& disk = context_.get_disk(copy.disk);
    if (is_newer_than_record(context_.state, volume) && disk.is_unverified(volume) &&
        !copy.coverage.empty() && !copy.restored_watermark_limit) {
      context_.queue.add_entry(make_limit_entry(volume.id, disk, std::nullopt));
    }
  }
  context_.queue.call_when_applied([this, name = volume.name] { creator_.release_name(name); });
}

}  // namespace buddy
