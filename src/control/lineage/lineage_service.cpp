#include "control/lineage/lineage_service.h"

#include "common/check.h"
#include "common/log.h"
#include "common/name_list.h"
#include "common/seeded_bug.h"
#include "control/admin/query_service.h"
#include "control/lineage/lineage_queries.h"
#include "control/restore/reported_volume.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

using Snapshot = proto::VolumeSnapshot;

constexpr Duration kSnapshotTimeout = 20s;
constexpr Duration kCommandReconnectTimeout = 6s;
constexpr Duration kWaiterCheckInterval = 1s;
constexpr size_t kMaxListedNames = 5;

bool is_rollback_target(const Volume& volume, const Snapshot& snapshot) {
  const proto::Lineage& lineage = volume.get_lineage();
  return lineage.has_rollback() && lineage.rollback().sequence() == snapshot.sequence();
}

// Only such a snapshot keeps the blocks that the rollback overwrites.
bool has_snapshot_after_rollback_target(const proto::Lineage& lineage) {
  return std::ranges::any_of(lineage.snapshots(), [&](const Snapshot& snapshot) {
    return snapshot.sequence() > lineage.rollback().sequence();
  });
}

// A rollback prevents every change except the deletion of a snapshot that it does not read.
Result<> check_changeable(const Volume& volume, const Snapshot* deleted_snapshot = nullptr) {
  RETURN_IF_ERROR(check_confirmed(volume));
  if (volume.get_lineage().has_rollback() &&
      (deleted_snapshot == nullptr || is_rollback_target(volume, *deleted_snapshot))) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is being rolled back",
                      volume.name);
  }
  return {};
}

Result<> check_clones_are_known(const ClusterState& state, const Volume& volume) {
  if (!state.is_restore_unconfirmed || is_bug_seeded("restore_assumes_no_unknown_clone")) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "after the restore, an absent server may have a clone of volume '{}'; {}",
                    volume.name, kRestoreRemedy);
}

Result<> check_no_clones(const ClusterState& state, const Volume& volume,
                         const Snapshot& snapshot) {
  const auto clones = list_clones(state, volume.id, snapshot.sequence());
  if (!clones.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "snapshot '{}@{}' has clones that still read from it: {}; wait until they "
                      "have copied it, or delete them",
                      volume.name, snapshot.name(), format_names(clones, kMaxListedNames));
  }
  return {};
}

// Snapshots keep no more than their sizes, nor more than the primary stored after the last of them.
// A clone has yet to store its parent's blocks.
uint64_t bound_snapshot_bytes(const proto::Lineage& lineage, uint64_t stored_bytes) {
  uint64_t total_size_bytes = 0;
  for (const Snapshot& snapshot : lineage.snapshots()) {
    if (!is_pending(snapshot)) total_size_bytes += snapshot.size_bytes();
  }
  return std::min(total_size_bytes, stored_bytes + lineage.parent().size_bytes());
}

// report.held_bytes omits the replaced blocks that the store's background work has yet to find.
uint64_t estimate_held_bytes(const Volume& volume, const proto::LineageReport& report) {
  return std::max(report.held_bytes(),
                  subtract_saturating(report.stored_bytes(), volume.size_bytes));
}

// The space that no reservation can take on any disk with a whole copy of `volume`.
uint64_t compute_shared_bytes(const LeaderContext& context, const Volume& volume) {
  uint64_t bytes = UINT64_MAX;
  for (const Copy& copy : volume.copies) {
    if (!copy.is_reserved) continue;
    const Disk& disk = context.get_disk(copy.disk);
    bytes = std::min(bytes, disk.capacity_bytes - context.space.get_ledger(disk).get_limit_bytes(
                                                      /*is_rebuild=*/true));
  }
  return bytes;
}

// Charges the volume for what its snapshots hold, plus `headroom_bytes` for their growth. The
// uncharged part of their worst case fits in the shared space, so one volume cannot fill a disk.
void charge_snapshots(const LeaderContext& context, const Volume& volume,
                      const proto::LineageReport& report, uint64_t headroom_bytes,
                      proto::Lineage& lineage) {
  const uint64_t held_bytes = estimate_held_bytes(volume, report);
  // The primary reports no smaller change.
  const uint64_t min_headroom_bytes = report.stored_bytes() / 100;
  lineage.set_held_bytes(report.held_bytes());
  const uint64_t max_bytes = bound_snapshot_bytes(lineage, report.stored_bytes());
  uint64_t min_bytes = subtract_saturating(max_bytes, compute_shared_bytes(context, volume));
  // Only a new snapshot raises the worst case.
  if (lineage.decided_sequence() == volume.get_lineage().decided_sequence())
    min_bytes = std::min(min_bytes, lineage.snapshot_bytes());
  lineage.set_snapshot_bytes(
      std::clamp(held_bytes + std::max(headroom_bytes, min_headroom_bytes), min_bytes, max_bytes));
}

template <typename Predicate>
void erase_snapshots(proto::Lineage& lineage, Predicate is_erased) {
  auto& snapshots = *lineage.mutable_snapshots();
  snapshots.erase(std::remove_if(snapshots.begin(), snapshots.end(), is_erased), snapshots.end());
}

// Names the entry at lineage.decided_sequence. Its blocks exist, so a lack of space cannot refuse
// it.
void add_recovered_snapshot(LeaderContext& context, const Volume& volume,
                            const proto::LineageReport& report, proto::Lineage& lineage) {
  std::string name = fmt::format("recovered-{}", lineage.decided_sequence());
  for (int suffix = 1; find_snapshot(lineage, name, &Snapshot::name) != nullptr; ++suffix) {
    name = fmt::format("recovered-{}-{}", lineage.decided_sequence(), suffix);
  }
  log_event(LogLevel::kWarning, "snapshot_recovered", "volume={} snapshot={}", volume.name, name);
  auto& snapshots = *lineage.mutable_snapshots();
  Snapshot& snapshot = *snapshots.Add();
  snapshot.set_name(std::move(name));
  snapshot.set_sequence(lineage.decided_sequence());
  // Backups tell snapshots apart by it.
  snapshot.set_request_id(context.runtime.generate_random() | 1);
  snapshot.set_size_bytes(volume.size_bytes);
  std::rotate(std::find_if(snapshots.begin(), snapshots.end() - 1, is_pending), snapshots.end() - 1,
              snapshots.end());
  charge_snapshots(context, volume, report, /*headroom_bytes=*/0, lineage);
}

// Records that a pending request has failed with `code`.
proto::LogEntry make_failure_entry(uint64_t request_id, ErrorCode code) {
  proto::LogEntry entry;
  entry.mutable_add_counters();  // Changes nothing.
  entry.mutable_request()->set_id(request_id);
  entry.mutable_request()->set_error_code(to_integer(code));
  return entry;
}

Error make_failure(ErrorCode code, const std::string& volume_name) {
  if (code == ErrorCode::kNoSpace) {
    return {code, fmt::format("no space for a snapshot of volume '{}': one of its servers is "
                              "nearly full, or could not store an overwrite of all its data; "
                              "delete snapshots (see `buddy snapshot list`) or add servers",
                              volume_name)};
  }
  if (code == ErrorCode::kOutOfRange) {
    return {ErrorCode::kNoSpace,
            fmt::format("volume '{}' is unchanged, because one of its servers has no space for "
                        "the blocks that the rollback would rewrite; delete the snapshots after "
                        "its target, or add servers",
                        volume_name)};
  }
  if (code == ErrorCode::kFailedPrecondition) {
    return {ErrorCode::kNoSpace,
            fmt::format("volume '{}' is unchanged, because a member's disk is full, or a temporary "
                        "buddy has no space for the blocks that the rollback would rewrite; free "
                        "space, add servers, or wait for the absent member (see `buddy status`)",
                        volume_name)};
  }
  if (code == ErrorCode::kDamaged) {
    return {code, fmt::format("volume '{}' is unchanged, because blocks of the snapshot are "
                              "corrupt or unreadable on every copy",
                              volume_name)};
  }
  if (code == ErrorCode::kDamagedOnReachableCopies) {
    return {code, fmt::format("volume '{}' is unchanged, because blocks of the snapshot need an "
                              "absent server; repeat the rollback when that has returned (see "
                              "`buddy volume show`)",
                              volume_name)};
  }
  if (code == ErrorCode::kIoError) {
    return {ErrorCode::kDamaged,
            fmt::format("volume '{}' is only partly rolled back, because blocks of the snapshot "
                        "were damaged on every copy during the rollback; reads of them fail, and "
                        "`buddy volume show` has the remedy",
                        volume_name)};
  }
  if (code == ErrorCode::kFenced) {
    return {ErrorCode::kFailedPrecondition,
            fmt::format("volume '{}' was not reserved for the rollback", volume_name)};
  }
  if (code == ErrorCode::kUnavailable) {
    return {code, fmt::format("volume '{}' has admitted writes before its snapshot, because of a "
                              "failover, a slow step or another group",
                              volume_name)};
  }
  if (code == ErrorCode::kTimeout) {
    return {code, fmt::format("volume '{}' has not served for {} s, or the request's connection "
                              "has closed, so the snapshot is cancelled",
                              volume_name, kSnapshotTimeout / 1s)};
  }
  return {code,
          fmt::format("the snapshot of volume '{}' was deleted before it was taken", volume_name)};
}

}  // namespace

void queue_lineage(LeaderContext& context, const Volume& volume, proto::Lineage lineage,
                   proto::LogEntry entry) {
  CHECK(!context.has_pending_change(volume.id));
  set_revision(lineage, context.allocate_epoch());
  entry.mutable_set_lineage()->set_volume(to_integer(volume.id));
  *entry.mutable_set_lineage()->mutable_lineage() = std::move(lineage);
  context.add_volume_entry(volume.id, std::move(entry));
}

void queue_snapshot_deletion(LeaderContext& context, const Volume& volume, const std::string& name,
                             proto::LogEntry entry) {
  proto::Lineage lineage = volume.get_lineage();
  erase_snapshots(lineage, [&](const Snapshot& other) { return other.name() == name; });
  lineage.set_snapshot_bytes(
      std::min(lineage.snapshot_bytes(), bound_snapshot_bytes(lineage, lineage.snapshot_bytes())));
  lineage.set_held_bytes(std::min(lineage.held_bytes(), lineage.snapshot_bytes()));
  log_event(LogLevel::kInfo, "snapshot_deleted", "volume={} snapshot={}", volume.name, name);
  queue_lineage(context, volume, std::move(lineage), std::move(entry));
}

void queue_snapshot_failure(LeaderContext& context, const Volume& volume, const Snapshot& snapshot,
                            ErrorCode code, proto::LogEntry entry) {
  context.queue.add_entry(make_failure_entry(snapshot.request_id(), code));
  queue_snapshot_deletion(context, volume, snapshot.name(), std::move(entry));
}

proto::Lineage make_restored_lineage(proto::Lineage lineage, Epoch revision,
                                     Sequence last_snapshot_sequence) {
  set_revision(lineage, revision);
  lineage.set_decided_reservation(to_integer(revision));
  erase_snapshots(lineage, is_pending);
  // The lost log may have published them.
  for (Snapshot& snapshot : *lineage.mutable_snapshots())
    snapshot.set_is_unreplicated(is_uncommitted(snapshot));
  lineage.clear_former_parent();
  lineage.set_restored_sequence(last_snapshot_sequence);
  return lineage;
}

Result<> check_reservation(const Volume& volume, const proto::VolumeReservation& reservation) {
  if (volume.id != VolumeId{reservation.volume()}) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' was created after the request began", volume.name);
  }
  // The record of an unconfirmed volume may be outdated.
  const bool is_current =
      reservation.number() == 0
          ? !volume.has_started()
          : reservation.number() == volume.get_lineage().decided_reservation() + 1;
  if (is_current && !volume.is_unconfirmed) return {};
  return make_error(ErrorCode::kFenced,
                    "a client may have used volume '{}' since the check for clients, so the "
                    "request has changed nothing",
                    volume.name);
}

LineageService::LineageService(LeaderContext& context, Placement& placement)
    : context_(context),
      placement_(placement),
      reconnect_deadline_(context.runtime.get_time() + kCommandReconnectTimeout),
      timer_(context.runtime.create_timer([this] { finish_waiters(); })) {}

Result<> LineageService::create_snapshot(const Volume& volume, const proto::CreateSnapshot& request,
                                         proto::LogEntry entry) {
  RETURN_IF_ERROR(validate_name("snapshot name", request.name()));
  RETURN_IF_ERROR(check_changeable(volume));
  proto::Lineage lineage = volume.get_lineage();
  if (const Snapshot* existing = find_snapshot(lineage, request.name(), &Snapshot::name)) {
    // A caller that retries takes kAlreadyExists for its own success.
    if (!is_published(*existing)) {
      return make_error(ErrorCode::kUnavailable, "snapshot '{}@{}' is still pending", volume.name,
                        request.name());
    }
    return make_error(ErrorCode::kAlreadyExists, "snapshot '{}@{}' already exists", volume.name,
                      request.name());
  }
  if (lineage.snapshots_size() >= kMaxSnapshotsPerVolume) {
    return make_error(ErrorCode::kOutOfRange, "volume '{}' already has the maximum of {} snapshots",
                      volume.name, kMaxSnapshotsPerVolume);
  }
  Snapshot& snapshot = *lineage.add_snapshots();
  snapshot.set_name(request.name());
  snapshot.set_size_bytes(volume.size_bytes);
  snapshot.set_creation_time(request.creation_time());
  snapshot.set_request_id(entry.request().id());
  if (request.has_group()) {
    RETURN_IF_ERROR(validate_membership(volume, request.group()));
    *snapshot.mutable_group() = request.group();
  }
  queue_lineage(context_, volume, std::move(lineage), std::move(entry));
  return {};
}

Result<> LineageService::delete_snapshot(const Volume& volume, const std::string& name,
                                         proto::LogEntry entry) {
  const Snapshot* snapshot = find_snapshot(volume.get_lineage(), name, &Snapshot::name);
  RETURN_IF_ERROR(check_changeable(volume, snapshot));
  if (snapshot == nullptr) {
    return make_error(ErrorCode::kNotFound, "snapshot {} does not exist",
                      quote_text(volume.name + "@" + name));
  }
  RETURN_IF_ERROR(check_no_clones(context_.state, volume, *snapshot));
  if (!is_published(*snapshot)) {
    queue_snapshot_failure(context_, volume, *snapshot, ErrorCode::kCancelled, std::move(entry));
    return {};
  }
  RETURN_IF_ERROR(check_clones_are_known(context_.state, volume));
  queue_snapshot_deletion(context_, volume, name, std::move(entry));
  return {};
}

Result<> LineageService::start_rollback(const Volume& volume, const proto::RollBackVolume& request,
                                        proto::LogEntry entry) {
  const std::string& name = request.name();
  RETURN_IF_ERROR(check_changeable(volume));
  const auto snapshot = resolve_snapshot(context_.state, volume.name + "@" + name);
  RETURN_IF_ERROR(snapshot);
  proto::Lineage lineage = volume.get_lineage();
  if (const Snapshot* pending = find_snapshot(lineage, Sequence{0}, &Snapshot::sequence)) {
    return make_error(ErrorCode::kFailedPrecondition, "snapshot '{}@{}' has not been taken yet",
                      volume.name, pending->name());
  }
  RETURN_IF_ERROR(check_reservation(volume, request.reservation()));
  lineage.mutable_rollback()->set_reservation(request.reservation().number());
  lineage.mutable_rollback()->set_request_id(entry.request().id());
  lineage.mutable_rollback()->set_sequence(snapshot->sequence());
  lineage.mutable_rollback()->set_needs_space(true);
  log_event(LogLevel::kInfo, "rollback_requested", "volume={} snapshot={}", volume.name, name);
  queue_reservation_decision(volume, std::move(lineage), std::move(entry));
  return {};
}

void LineageService::cancel_reservation(const Volume& volume,
                                        const proto::VolumeReservation& reservation) {
  if (reservation.number() == 0 || !check_reservation(volume, reservation)) return;
  queue_reservation_decision(volume, volume.get_lineage());
}

void LineageService::queue_reservation_decision(const Volume& volume, proto::Lineage lineage,
                                                proto::LogEntry entry) {
  lineage.set_decided_reservation(to_integer(context_.allocate_epoch()));
  queue_lineage(context_, volume, std::move(lineage), std::move(entry));
}

Result<> LineageService::check_deletable(const Volume& volume) const {
  // Its record may lack snapshots.
  if (volume.is_unconfirmed) RETURN_IF_ERROR(check_clones_are_known(context_.state, volume));
  std::vector<std::string> names;
  for (const Snapshot& snapshot : volume.get_lineage().snapshots()) {
    if (volume.is_unconfirmed || is_rollback_target(volume, snapshot)) {
      RETURN_IF_ERROR(check_clones_are_known(context_.state, volume));
      RETURN_IF_ERROR(check_no_clones(context_.state, volume, snapshot));
    } else {
      names.push_back(snapshot.name());
    }
  }
  if (names.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "volume '{}' has snapshots: {}; delete them first", volume.name,
                    format_names(names, kMaxListedNames));
}

void LineageService::call_when_finished(const std::string& volume_name, uint64_t request_id,
                                        ConnectionId connection, Callback callback) {
  waiters_.push_back({volume_name, request_id, connection,
                      context_.runtime.get_time() + kSnapshotTimeout, std::move(callback)});
  timer_->start(0s);
}

void LineageService::call_when_published(const std::string& volume_name, uint64_t group_id,
                                         Callback callback) {
  const Result<const Snapshot*> snapshot =
      find_volume(context_.state, volume_name).and_then([&](const Volume* volume) {
        return find_group_snapshot(*volume, group_id);
      });
  if (!snapshot) return callback(tl::unexpected(snapshot.error()));
  call_when_finished(volume_name, (*snapshot)->request_id(), {}, std::move(callback));
  waiters_.back().awaits_commit = true;
}

void LineageService::handle_message(const Disk& sender, const proto::ServerMessage& message) {
  for (const proto::LineageReport& report : message.lineage_reports()) {
    handle_report(sender, report);
  }
  for (const proto::StoredLineage& stored : message.stored_lineages()) {
    handle_stored_lineage(sender, stored);
  }
}

void LineageService::handle_state_change() {
  std::erase_if(stored_lineages_, [this](const auto& entry) {
    const Volume* volume = context_.state.volumes.find(entry.first);
    return volume == nullptr || !has_unreplicated_change(volume->get_lineage());
  });
  if (!waiters_.empty()) timer_->start(0s);
}

void LineageService::handle_closed_connection() {
  if (!waiters_.empty()) timer_->start(0s);
}

void LineageService::handle_report(const Disk& sender, const proto::LineageReport& report) {
  const Volume* volume = context_.state.volumes.find(VolumeId{report.volume()});
  if (volume == nullptr || volume->is_unconfirmed || volume->primary != sender.id ||
      volume->epoch != Epoch{report.epoch()} || context_.has_pending_change(volume->id)) {
    return;
  }
  proto::Lineage lineage = volume->get_lineage();
  if (report.snapshot_sequence() > lineage.decided_sequence()) {
    return decide_snapshots(*volume, report);
  }
  if (report.overdue_group_id() != 0) {
    groups_.resolve_snapshot(*volume, report.overdue_group_id());
    if (context_.has_pending_change(volume->id)) return;
  }
  if (lineage.has_rollback() && report.rollback_request_id() == lineage.rollback().request_id()) {
    lineage.clear_rollback();
    return queue_lineage(
        context_, *volume, std::move(lineage),
        report.rollback_error_code() != 0
            ? make_failure_entry(report.rollback_request_id(),
                                 static_cast<ErrorCode>(report.rollback_error_code()))
            : proto::LogEntry());
  }
  if (lineage.rollback().needs_space() &&
      report.measured_rollback_id() == lineage.rollback().request_id()) {
    return decide_rollback_space(*volume, report);
  }
  if (report.expired_reservation() > lineage.decided_reservation()) {
    log_event(LogLevel::kWarning, "reservation_expired", "volume={}", volume->name);
    return queue_reservation_decision(*volume, std::move(lineage));
  }
  if (report.held_bytes() == lineage.held_bytes()) return;
  // Growth consumes the headroom first. The blocks exist, so a lack of space cannot refuse them.
  charge_snapshots(
      context_, *volume, report,
      subtract_saturating(lineage.snapshot_bytes(),
                          std::max(estimate_held_bytes(*volume, report), lineage.held_bytes())),
      lineage);
  // A renewed headroom would let the snapshots keep growing into reserved space.
  const bool lacks_spare_space = std::ranges::any_of(volume->copies, [this](const Copy& copy) {
    return copy.is_reserved &&
           context_.monitor.get_status(context_.get_disk(copy.disk)).lacks_spare_space;
  });
  if (lacks_spare_space) {
    const uint64_t max_bytes =
        std::max(volume->get_lineage().snapshot_bytes(), report.held_bytes());
    lineage.set_snapshot_bytes(std::min(lineage.snapshot_bytes(), max_bytes));
  }
  queue_lineage(context_, *volume, std::move(lineage));
}

// The rollback has changed nothing yet, so it can still be refused.
void LineageService::decide_rollback_space(const Volume& volume,
                                           const proto::LineageReport& report) {
  proto::Lineage lineage = volume.get_lineage();
  lineage.mutable_rollback()->clear_needs_space();
  if (has_snapshot_after_rollback_target(lineage) && report.rollback_bytes() > 0)
    charge_snapshots(context_, volume, report, report.rollback_bytes(), lineage);
  const uint64_t previous_bytes = volume.get_lineage().snapshot_bytes();
  lineage.set_snapshot_bytes(std::max(lineage.snapshot_bytes(), previous_bytes));
  const uint64_t growth_bytes = lineage.snapshot_bytes() - previous_bytes;
  std::erase_if(admitted_rollback_bytes_, [&](const auto& entry) {
    const Volume* other = context_.state.volumes.find(entry.first);
    return other == nullptr || other == &volume || !other->get_lineage().has_rollback();
  });
  const bool can_store = can_store_rollback(volume, report.rollback_bytes());
  if (can_store && (growth_bytes == 0 || try_reserve_space(volume, growth_bytes))) {
    admitted_rollback_bytes_[volume.id] = report.rollback_bytes();
    return queue_lineage(context_, volume, std::move(lineage));
  }
  log_event(LogLevel::kWarning, "rollback_refused", "volume={} growth_bytes={} rollback_bytes={}",
            volume.name, growth_bytes, report.rollback_bytes());
  lineage = volume.get_lineage();
  lineage.clear_rollback();
  queue_lineage(
      context_, volume, std::move(lineage),
      make_failure_entry(report.measured_rollback_id(),
                         can_store ? ErrorCode::kOutOfRange : ErrorCode::kFailedPrecondition));
}

bool LineageService::can_store_rollback(const Volume& volume, uint64_t rollback_bytes) {
  if (rollback_bytes == 0) return true;
  const auto has_space = [&](const Disk& disk) {
    uint64_t needed_bytes = rollback_bytes;
    for (const auto& [id, bytes] : admitted_rollback_bytes_) {
      if (context_.state.volumes.find(id)->is_member(disk.id)) needed_bytes += bytes;
    }
    return context_.space.get_ledger(disk).can_store(volume.find_copy(disk.id), needed_bytes);
  };
  const Disk& primary = context_.get_disk(volume.primary);
  if (!has_space(primary)) return false;
  if (has_space(context_.get_disk(volume.buddy))) return true;
  // The primary replaces a buddy that runs out of space, and then rewrites every block again.
  const Disk* replacement =
      placement_.choose_empty_buddy(volume, primary, [](const Disk&) { return true; });
  return replacement != nullptr && has_space(*replacement) &&
         context_.state.settings.recovery_policy() != proto::POLICY_WAIT_FOR_BUDDY;
}

// The entry follows every write that was acknowledged before the named request, so it also serves
// the pending requests before that one.
void LineageService::decide_snapshots(const Volume& volume, const proto::LineageReport& report) {
  proto::Lineage lineage = volume.get_lineage();
  const Sequence sequence = report.snapshot_sequence();
  lineage.set_decided_sequence(sequence);
  const Snapshot* last =
      find_snapshot(lineage, report.snapshot_request_id(), &Snapshot::request_id);
  if (last == nullptr || !is_pending(*last)) {
    if (sequence <= lineage.restored_sequence() &&
        !is_bug_seeded("restore_drops_unnamed_snapshot")) {
      add_recovered_snapshot(context_, volume, report, lineage);
    }
    return queue_lineage(context_, volume, std::move(lineage));
  }
  std::vector<uint64_t> request_ids;
  std::string_view last_name;
  bool has_group = false;
  for (Snapshot& snapshot : *lineage.mutable_snapshots()) {
    if (!is_pending(snapshot)) continue;
    // Two groups with one sequence would each wait for the other's commit before publication.
    if (snapshot.has_group() && std::exchange(has_group, true)) break;
    if (!lineage.has_import() && !has_connected_waiter(snapshot.request_id())) {
      if (context_.runtime.get_time() >= reconnect_deadline_) cancel_snapshot(volume, snapshot);
      return;  // The primary repeats its report.
    }
    if (snapshot.has_group() && snapshot.group().hold_id() != report.snapshot_hold_id() &&
        !is_bug_seeded("group_snapshot_needs_no_hold")) {
      return queue_snapshot_failure(context_, volume, snapshot, ErrorCode::kUnavailable);
    }
    snapshot.set_sequence(sequence);
    snapshot.set_is_unreplicated(!is_bug_seeded("snapshot_is_published_before_stored"));
    // The volume may have grown, and been written there, since the request.
    snapshot.set_size_bytes(volume.size_bytes);
    request_ids.push_back(snapshot.request_id());
    last_name = snapshot.name();
    if (&snapshot == last) break;
  }
  charge_snapshots(context_, volume, report,
                   estimate_new_snapshot_bytes(volume, report.held_bytes()), lineage);
  const uint64_t previous_bytes = volume.get_lineage().snapshot_bytes();
  if (try_reserve_space(volume, subtract_saturating(lineage.snapshot_bytes(), previous_bytes))) {
    log_event(LogLevel::kInfo, "snapshot_created", "volume={} snapshot={} sequence={}", volume.name,
              last_name, sequence);
  } else {
    lineage.set_snapshot_bytes(previous_bytes);
    lineage.set_held_bytes(volume.get_lineage().held_bytes());
    erase_snapshots(lineage,
                    [&](const Snapshot& snapshot) { return snapshot.sequence() == sequence; });
    for (const uint64_t id : request_ids) {
      context_.queue.add_entry(make_failure_entry(id, ErrorCode::kNoSpace));
    }
  }
  queue_lineage(context_, volume, std::move(lineage));
}

void LineageService::handle_stored_lineage(const Disk& sender, const proto::StoredLineage& stored) {
  const Volume* volume = context_.state.volumes.find(VolumeId{stored.volume()});
  if (volume == nullptr || volume->is_unconfirmed || !volume->is_member(sender.id)) return;
  const DiskId member = stored.buddy() == 0 ? sender.id : DiskId{stored.buddy()};
  if (!volume->is_member(member)) return;
  auto& reports = stored_lineages_[volume->id];
  reports[member] = stored;
  if (context_.has_pending_change(volume->id)) return;
  const proto::StoredLineage& other = reports[volume->get_other_member(member)];
  const Sequence stored_through = std::min(stored.decided_sequence(), other.decided_sequence());
  proto::Lineage lineage = volume->get_lineage();
  bool is_changed =
      lineage.has_former_parent() && stored.has_copied_parent() && other.has_copied_parent();
  if (is_changed) lineage.clear_former_parent();
  for (Snapshot& snapshot : *lineage.mutable_snapshots()) {
    if (!snapshot.is_unreplicated() || snapshot.sequence() > stored_through) continue;
    snapshot.clear_is_unreplicated();
    is_changed = true;
  }
  if (is_changed) queue_lineage(context_, *volume, std::move(lineage));
}

bool LineageService::try_reserve_space(const Volume& volume, uint64_t growth_bytes) {
  // A disk without reservable space also refuses a snapshot that needs none yet.
  if (context_.space.find_limiting_disk(volume, growth_bytes + 1) != nullptr) return false;
  context_.space.hold_growth(volume, growth_bytes);
  return true;
}

std::optional<Result<>> LineageService::get_outcome(const Waiter& waiter) const {
  const ClusterState& state = context_.state;
  const auto entry = state.volume_ids.find(waiter.volume_name);
  if (entry == state.volume_ids.end()) {
    return make_error(ErrorCode::kNotFound, "volume '{}' has been deleted", waiter.volume_name);
  }
  const proto::Lineage& lineage = state.volumes.find(entry->second)->get_lineage();
  if (lineage.rollback().request_id() == waiter.request_id) return std::nullopt;
  if (const Snapshot* snapshot = find_snapshot(lineage, waiter.request_id, &Snapshot::request_id)) {
    if (is_published(*snapshot) || (is_uncommitted(*snapshot) && !waiter.awaits_commit))
      return Result<>();
    if (is_pending(*snapshot) || context_.runtime.get_time() < waiter.deadline) return std::nullopt;
    return make_error(ErrorCode::kTimeout,
                      "a server of volume '{}' has not stored snapshot '{}' within {} s; the "
                      "snapshot stays pending until both servers report it to the control leader",
                      waiter.volume_name, snapshot->name(), kSnapshotTimeout / 1s);
  }
  // A failure has a second record, after the one that accepted the request.
  const auto record =
      std::find_if(state.recent_requests.rbegin(), state.recent_requests.rend(),
                   [&](const auto& other) { return other.id() == waiter.request_id; });
  if (record == state.recent_requests.rend() || record->error_code() == 0) return Result<>();
  return tl::unexpected(
      make_failure(static_cast<ErrorCode>(record->error_code()), waiter.volume_name));
}

bool LineageService::has_connected_waiter(uint64_t request_id) const {
  return std::ranges::any_of(waiters_, [&](const Waiter& waiter) {
    return waiter.request_id == request_id && context_.connections.is_open(waiter.connection);
  });
}

void LineageService::cancel_snapshot(const Volume& volume, const Snapshot& snapshot) {
  log_event(LogLevel::kWarning, "snapshot_cancelled", "volume={} snapshot={}", volume.name,
            snapshot.name());
  proto::Lineage lineage = volume.get_lineage();
  erase_snapshots(
      lineage, [&](const Snapshot& other) { return other.request_id() == snapshot.request_id(); });
  queue_lineage(context_, volume, std::move(lineage),
                make_failure_entry(snapshot.request_id(), ErrorCode::kTimeout));
}

void LineageService::cancel_overdue_snapshot(const Waiter& waiter) {
  if (context_.runtime.get_time() < waiter.deadline &&
      (context_.connections.is_open(waiter.connection) ||
       has_connected_waiter(waiter.request_id))) {
    return;
  }
  const auto entry = context_.state.volume_ids.find(waiter.volume_name);
  if (entry == context_.state.volume_ids.end() || context_.has_pending_change(entry->second)) {
    return;
  }
  const Volume& volume = *context_.state.volumes.find(entry->second);
  const Snapshot* overdue =
      find_snapshot(volume.get_lineage(), waiter.request_id, &Snapshot::request_id);
  if (!volume.is_unconfirmed && overdue != nullptr && is_pending(*overdue))
    cancel_snapshot(volume, *overdue);
}

void LineageService::finish_waiters() {
  waiters_.remove_if([this](const Waiter& waiter) {
    cancel_overdue_snapshot(waiter);
    const std::optional<Result<>> outcome = get_outcome(waiter);
    if (outcome) waiter.callback(*outcome);
    return outcome.has_value();
  });
  if (!waiters_.empty()) timer_->start(kWaiterCheckInterval);
}

}  // namespace buddy
