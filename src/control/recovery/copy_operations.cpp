#include "control/recovery/copy_operations.h"

#include "common/log.h"
#include "common/seeded_bug.h"
#include "control/lineage/lineage_queries.h"
#include "control/lineage/lineage_service.h"
#include "control/state/view_codec.h"
#include "rpc/fill_cost.h"
#include "rpc/lineage.h"
#include "rpc/range_codec.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

constexpr size_t kMaxFillRangeCount = 64;
constexpr Duration kRecheckInterval = 2s;

proto::CopyChange make_copy_change(VolumeId volume, const Disk& disk) {
  proto::CopyChange change;
  change.set_volume(to_integer(volume));
  change.set_disk(disk.index);
  return change;
}

// Also true for a volume that the backup lacks, and that has no record yet.
bool is_unconfirmed(const ClusterState& state, VolumeId id) {
  const Volume* volume = state.volumes.find(id);
  return volume == nullptr ? !state.is_deleted(id) : volume->is_unconfirmed;
}

// The volume whose members send the parent's blocks to `clone`, or null.
const Volume* find_parent_source(const ClusterState& state, const Volume& clone) {
  return may_be_former_clone(clone.get_lineage()) ? &clone : find_parent(state, clone);
}

}  // namespace

CopyOperations::CopyOperations(LeaderContext& context, ServerSessions& sessions,
                               Placement& placement, Reconfigurator& reconfigurator,
                               const RouteService& routes, VolumeStatistics& statistics)
    : context_(context),
      sessions_(sessions),
      placement_(placement),
      reconfigurator_(reconfigurator),
      routes_(routes),
      statistics_(statistics),
      event_timer_(context.runtime.create_timer([this] { report_ended_fills(); })),
      recheck_timer_(context.runtime.create_timer([this] { recheck_unrecorded_copies(); })) {
  context.space.set_estimators({[this](const Volume& volume, DiskId target) {
                                  return planner_->estimate_missing_bytes(volume, target);
                                },
                                std::bind_front(&CopyOperations::get_usage, this)});
}

void CopyOperations::handle_message(const Disk& sender, const proto::ServerMessage& message) {
  for (const proto::FillResult& result : message.fill_results())
    planner_->run_in_next_round([this, &sender, result] { handle_fill_result(sender, result); });
  for (const proto::FillReport& report : message.fill_reports()) handle_fill_report(sender, report);
  for (const uint64_t id : message.repair_targets()) {
    const Disk* target = context_.state.disks.find(DiskId{id});
    if (target != nullptr && target != &sender) planner_->on_repair_demand(sender.id, target->id);
  }
  if (message.has_export_demand()) planner_->on_export_demand(sender.id);
  if (!message.copy_reports().empty()) handle_copy_reports(sender, message);
}

void CopyOperations::handle_copy_reports(const Disk& sender, const proto::ServerMessage& message) {
  std::vector<std::tuple<VolumeId, uint64_t, Sequence>> copies;
  for (const proto::CopyReport& report : message.copy_reports()) {
    const VolumeId id{report.volume()};
    // CopyVerifier has ignored this report, which may show a diverged copy. It must not cause a
    // release, even if the volume is confirmed by the time that the task runs.
    if (!sender.volumes.contains(id) && is_unconfirmed(context_.state, id)) continue;
    copies.emplace_back(id, report.stored_bytes(), report.last_sequence());
  }
  context_.work.push_task(WorkClass::kCopyReports, [this, &sender, copies = std::move(copies)] {
    proto::CopyReport report;
    for (const auto& [volume, stored_bytes, last_sequence] : copies) {
      if (!sender.volumes.contains(volume)) {
        release_unrecorded_copy(volume, sender);
        continue;
      }
      report.set_volume(to_integer(volume));
      report.set_stored_bytes(stored_bytes);
      report.set_last_sequence(last_sequence);
      planner_->on_copy_report(sender.id, report);
      statistics_.record_copy_size(sender.id, report, context_.runtime.get_time());
    }
    return copies.size();
  });
}

void CopyOperations::handle_session_change(const Disk& disk) {
  // A target's result may have been lost with its session, so its fills are ordered again too.
  while (true) {
    const auto entry = fills_by_disk_.lower_bound({disk.id, {}});
    if (entry == fills_by_disk_.end() || entry->first != disk.id) return;
    end_fill(FillKey(entry->second), FillOutcome::kVoided);
  }
}

void CopyOperations::handle_deleted_volume(VolumeId volume, std::span<const DiskId> former_disks) {
  for (const FillKey& key : find_fills(volume, {})) end_fill(key, FillOutcome::kVoided);
  context_.erase_volume(volume);
  parent_copies_.erase(volume);
  for (const DiskId disk : former_disks) {
    send_release(volume, context_.get_disk(disk), context_.allocate_epoch());
  }
}

const DiskStatus& CopyOperations::get_disk_status(DiskId disk) const {
  return context_.monitor.get_status(context_.get_disk(disk));
}

bool CopyOperations::is_volume_busy(VolumeId id) const {
  const Volume* volume = context_.state.volumes.find(id);
  return volume == nullptr || volume->is_unconfirmed || context_.has_pending_change(id) ||
         context_.grants.find_outstanding_grant(id, kAttemptTimeout) != nullptr;
}

std::string_view CopyOperations::get_preferred_zone(const Volume& volume) const {
  const std::string_view client_zone = routes_.get_client_zone(volume);
  return client_zone.empty() ? volume.preferred_zone : client_zone;
}

double CopyOperations::get_request_rate(VolumeId volume) const {
  return statistics_.get_request_rate(volume, context_.runtime.get_time());
}

double CopyOperations::get_busiest_volume_rate(DiskId disk) const {
  return statistics_.get_busiest_volume_rate(context_.get_disk(disk), context_.runtime.get_time());
}

LoadLevel CopyOperations::get_load_level(VolumeId volume) const {
  // A lightly loaded leader delays no request.
  const LoadLevel leader_level = load_meter_.get_level();
  return std::max(statistics_.get_load_level(volume, context_.runtime.get_time()),
                  leader_level == LoadLevel::kLight ? LoadLevel::kIdle : leader_level);
}

uint64_t CopyOperations::get_reservable_bytes(DiskId disk, const Volume* volume) const {
  return context_.space.get_reservable_bytes(context_.get_disk(disk), volume);
}

const std::vector<DiskId>& CopyOperations::get_partners(DiskId disk) const {
  return placement_.get_partners(context_.get_disk(disk));
}

DiskId CopyOperations::choose_copy_target_except(const Volume& volume, DiskId remaining_member,
                                                 std::span<const DiskId> excluded_disks) {
  const Disk* target =
      placement_.choose_copy_target(volume, context_.get_disk(remaining_member), excluded_disks);
  return target == nullptr ? DiskId{} : target->id;
}

bool CopyOperations::reserve_copy(VolumeId id, DiskId disk_id) {
  const Disk& disk = context_.get_disk(disk_id);
  if (is_volume_busy(id) || disk.is_lost || disk.watermark_limits.contains(id)) return false;
  // The repeated attempt would have to release this copy too.
  if (context_.grants.is_interrupted(id, kAttemptTimeout)) return false;
  const Volume& volume = *context_.state.volumes.find(id);
  const Copy* copy = volume.find_copy(disk_id);
  if (copy != nullptr && copy->is_reserved) return true;
  if (get_reservable_bytes(disk_id, &volume) < volume.get_reserved_bytes()) return false;
  proto::LogEntry entry;
  *entry.mutable_reserve_copy() = make_copy_change(id, disk);
  context_.add_volume_entry(id, std::move(entry));
  context_.space.hold_copy(volume, disk);
  return true;
}

bool CopyOperations::release_copy(VolumeId volume, DiskId disk) {
  return release_redundant_copy(volume, disk, get_intact_copies());
}

bool CopyOperations::release_redundant_copy(VolumeId id, DiskId disk_id,
                                            const IntactCopies& intact_copies) {
  if (is_volume_busy(id)) return false;
  const Volume& volume = *context_.state.volumes.find(id);
  const auto is_changing = [this](const Copy& copy) {
    return context_.has_pending_change(context_.get_disk(copy.disk));
  };
  if (!intact_copies.is_releasable(volume, disk_id) ||
      std::ranges::any_of(volume.copies, is_changing)) {
    return false;
  }
  context_.grants.revoke_grant(id);
  if (!is_bug_seeded("release_keeps_fills")) {
    for (const FillKey& key : find_fills(id, disk_id)) end_fill(key, FillOutcome::kVoided);
  }

  // The copy may also be the source for clones.
  for (auto clone = context_.state.clones.lower_bound({id, VolumeId{}});
       clone != context_.state.clones.end() && clone->first == id; ++clone) {
    for (const FillKey& key : find_fills(clone->second, disk_id))
      end_fill(key, FillOutcome::kVoided);
  }

  const Disk& disk = context_.get_disk(disk_id);
  proto::LogEntry entry;
  *entry.mutable_release_copy() = make_copy_change(id, disk);
  context_.add_volume_entry(id, std::move(entry));
  releasing_copies_.emplace(id, disk_id);
  context_.queue.call_when_applied([this, id, &disk, number = context_.allocate_epoch()] {
    releasing_copies_.erase({id, disk.id});
    send_release(id, disk, number);
  });
  return true;
}

std::optional<CopyOperations::Fill> CopyOperations::check_history_fill(const Volume& volume,
                                                                       const FillPlan& plan) const {
  for (const DiskId disk : {plan.source, plan.target}) {
    if (volume.find_copy(disk) == nullptr || releasing_copies_.contains({volume.id, disk}))
      return {};
  }
  Fill fill{&context_.get_disk(plan.source), &context_.get_disk(plan.target)};
  const auto ranges = plan.ranges.get_ranges();
  for (const SequenceRange& range : ranges.first(std::min(ranges.size(), kMaxFillRangeCount))) {
    fill.ranges.add(range);
  }
  if (ranges.empty() || ranges.back().through > volume.start_sequence ||
      !volume.find_copy(plan.source)->coverage.contains(fill.ranges)) {
    return {};
  }
  const Copy& target = *volume.find_copy(plan.target);
  if (target.has_unfinished_precopy() && fill.ranges.contains(target.precopy_through))
    fill.ranges = fill.ranges.intersect({{0, target.precopy_through}});
  return fill;
}

std::optional<CopyOperations::Fill> CopyOperations::check_parent_copy(const Volume& clone,
                                                                      const FillPlan& plan) const {
  const Volume* parent = find_parent_source(context_.state, clone);
  // With a lower start_sequence, a buddy that joins empty would be recorded as having the blocks.
  if (parent == nullptr || !clone.is_complete(plan.target) || clone.start_sequence < kParentVersion)
    return {};
  const bool is_valid =
      parent->is_complete(plan.source) && !parent->is_unconfirmed &&
      !parent->get_lineage().has_parent() &&
      !releasing_copies_.contains({parent->id, plan.source}) &&
      plan.target == (count_parent_copies(clone) > 0 ? clone.buddy : clone.primary);
  if (!is_valid) return {};
  return Fill{&context_.get_disk(plan.source),
              &context_.get_disk(plan.target),
              {{0, kParentVersion}},
              clone.epoch};
}

size_t CopyOperations::count_parent_copies(const Volume& clone) const {
  const auto entry = parent_copies_.find(clone.id);
  const bool is_current = entry != parent_copies_.end() && entry->second.epoch == clone.epoch;
  return is_current ? entry->second.member_count : 0;
}

// The clone becomes independent only while it has no other copy, whose coverage would then include
// blocks that it lacks. A fill that does not count is repeated, and resumes at its end.
void CopyOperations::finish_parent_copy(const FillKey& key) {
  const Fill fill = fills_.at(key);
  const Volume& clone = *context_.state.volumes.find(key.first);
  if (clone.epoch != fill.clone_epoch || context_.has_pending_change(clone.id)) {
    return end_fill(key, FillOutcome::kVoided);
  }
  if (fill.target->id == clone.primary && !is_bug_seeded("clone_is_independent_with_one_copy")) {
    parent_copies_[clone.id] = {clone.epoch, 1};
  } else if (!clone.has_only_complete_members()) {
    parent_copies_[clone.id] = {clone.epoch, 2};
  } else {
    log_event(LogLevel::kInfo, "clone_independent", "volume={}", clone.name);
    parent_copies_.erase(clone.id);
    proto::Lineage lineage = clone.get_lineage();
    if (lineage.has_parent() && !is_bug_seeded("former_parent_is_deletable"))
      *lineage.mutable_former_parent() = lineage.parent();
    lineage.clear_parent();
    lineage.set_has_copied_parent(true);
    queue_lineage(context_, clone, std::move(lineage));
  }
  erase_fill(key);
  context_.queue.call_when_applied(
      [this, key] { planner_->on_fill_ended(key.first, key.second, FillOutcome::kRecorded); });
}

Epoch CopyOperations::start_fill(const FillPlan& plan) {
  const Volume* volume = context_.state.volumes.find(plan.volume);
  if (volume == nullptr || volume->is_unconfirmed || plan.source == plan.target) return {};
  const std::optional<Fill> checked =
      plan.is_parent_copy ? check_parent_copy(*volume, plan) : check_history_fill(*volume, plan);
  if (!checked || !sessions_.has_session(*checked->source) ||
      context_.has_pending_change(*checked->source) ||
      context_.has_pending_change(*checked->target) || checked->source->is_unverified(*volume) ||
      checked->target->is_unverified(*volume)) {
    return {};
  }
  const Fill& fill = *checked;

  for (const FillKey& key : find_fills(plan.volume, plan.target)) {
    if (fills_.at(key).target == fill.target) erase_fill(key);
  }
  const FillKey key{plan.volume, context_.allocate_epoch()};
  send_fill_order(*volume, key.second, fill, plan);
  fills_by_disk_.insert({{plan.source, key}, {plan.target, key}});
  fills_.emplace(key, fill);
  return key.second;
}

void CopyOperations::send_fill_order(const Volume& volume, Epoch number, const Fill& fill,
                                     const FillPlan& plan) {
  proto::FillOrder& order = *sessions_.get_outbox(*fill.source).add_fill_orders();
  order.set_volume(to_integer(volume.id));
  order.set_number(to_integer(number));
  order.set_target(to_integer(plan.target));
  order.set_is_full_copy(plan.is_full_copy);
  order.set_priority(plan.priority);
  encode_restore_point(context_.state, volume, plan.target, order);
  sessions_.add_address(*fill.source, plan.target);
  const proto::Lineage& lineage = volume.get_lineage();
  // Other fills of a dependent clone omit kParentVersion, so that their progress is never mistaken
  // for that of a fill with all of the parent's blocks.
  encode_ranges(lineage.has_parent() && !plan.is_parent_copy
                    ? fill.ranges.subtract({{0, kParentVersion}})
                    : fill.ranges,
                *order.mutable_ranges());
  const Volume& source = plan.is_parent_copy ? *find_parent_source(context_.state, volume) : volume;
  order.set_needs_parent_blocks(source.get_lineage().has_copied_parent() &&
                                fill.ranges.contains(kParentVersion));
  if (&source != &volume) {
    *order.mutable_parent() = lineage.parent();
    return;
  }
  order.set_keep_through(volume.is_member(plan.source)
                             ? fill.ranges.get_ranges().back().through
                             : volume.find_copy(plan.source)->keep_through);
}

void CopyOperations::cancel_fill(VolumeId volume, Epoch number) {
  if (is_bug_seeded("release_keeps_fills")) return;
  if (fills_.contains({volume, number})) erase_fill({volume, number});
}

bool CopyOperations::send_directive(VolumeId volume, DiskId proposer, DiskId candidate) {
  return !is_volume_busy(volume) &&
         reconfigurator_.send_directive(*context_.state.volumes.find(volume),
                                        context_.get_disk(proposer), context_.get_disk(candidate));
}

Epoch CopyOperations::send_rate_lease(DiskId source_id, proto::RateLease lease) {
  const Disk& source = context_.get_disk(source_id);
  if (!sessions_.has_session(source) || !context_.log.is_leadership_confirmed()) return {};
  const Epoch number = context_.allocate_epoch();
  lease.set_number(to_integer(number));
  lease.set_heartbeat_time(get_disk_status(source_id).heartbeat_sent_time);
  for (proto::FlowRate& flow : *lease.mutable_flows()) {
    if (DiskId{flow.target()} == kExportTarget) continue;
    flow.set_target_heartbeat_time(get_disk_status(DiskId{flow.target()}).heartbeat_sent_time);
    sessions_.add_address(source, DiskId{flow.target()});
  }
  *sessions_.get_outbox(source).mutable_rate_lease() = std::move(lease);
  return number;
}

uint64_t CopyOperations::record_rate_ceiling(const proto::RateCeilingEntry& ceiling) {
  proto::LogEntry entry;
  *entry.mutable_set_rate_ceiling() = ceiling;
  return context_.queue.add_entry(std::move(entry));
}

void CopyOperations::record_absence(DiskId disk, std::chrono::seconds absence) {
  proto::LogEntry entry;
  entry.mutable_set_absence()->set_disk(to_integer(disk));
  entry.mutable_set_absence()->set_seconds(static_cast<uint64_t>(absence.count()));
  context_.queue.add_entry(std::move(entry));
}

void CopyOperations::handle_fill_result(const Disk& sender, const proto::FillResult& result) {
  const FillKey key{VolumeId{result.volume()}, Epoch{result.number()}};
  const auto fill = fills_.find(key);
  if (fill == fills_.end() || fill->second.target != &sender) return;
  planner_->on_fill_progress(key.first, key.second, result.received_bytes());
  context_.add_position(sender, result.durable_position());
  if (fill->second.clone_epoch != Epoch{}) return finish_parent_copy(key);
  proto::LogEntry entry;
  *entry.mutable_add_coverage() = make_copy_change(key.first, sender);
  encode_ranges(fill->second.ranges, *entry.mutable_add_coverage()->mutable_ranges());
  context_.add_volume_entry(key.first, std::move(entry));
  erase_fill(key);
  context_.queue.call_when_applied(
      [this, key] { planner_->on_fill_ended(key.first, key.second, FillOutcome::kRecorded); });
}

void CopyOperations::handle_fill_report(const Disk& sender, const proto::FillReport& report) {
  const FillKey key{VolumeId{report.volume()}, Epoch{report.number()}};
  const auto fill = fills_.find(key);
  if (fill == fills_.end() || fill->second.source != &sender) return;
  if (report.has_failed()) return end_fill(key, FillOutcome::kFailed);
  planner_->on_fill_progress(key.first, key.second, report.sent_bytes());
}

std::vector<CopyOperations::FillKey> CopyOperations::find_fills(VolumeId volume,
                                                                DiskId disk) const {
  std::vector<FillKey> keys;
  for (auto entry = fills_.lower_bound({volume, Epoch{}});
       entry != fills_.end() && entry->first.first == volume; ++entry) {
    const Fill& fill = entry->second;
    if (disk == DiskId{} || fill.source->id == disk || fill.target->id == disk) {
      keys.push_back(entry->first);
    }
  }
  return keys;
}

void CopyOperations::erase_fill(const FillKey& key) {
  const auto node = fills_.extract(key);
  const Fill& fill = node.mapped();
  fills_by_disk_.erase({fill.source->id, key});
  fills_by_disk_.erase({fill.target->id, key});
  if (!sessions_.has_session(*fill.source)) return;
  proto::FillCancellation& cancellation =
      *sessions_.get_outbox_after_orders(*fill.source).add_fill_cancellations();
  cancellation.set_volume(to_integer(key.first));
  cancellation.set_number(to_integer(key.second));
}

void CopyOperations::end_fill(const FillKey& key, FillOutcome outcome) {
  erase_fill(key);
  ended_fills_.push_back({key, outcome});
  event_timer_->start(0s);
}

void CopyOperations::report_ended_fills() {
  for (const auto& [key, outcome] : std::exchange(ended_fills_, {})) {
    planner_->on_fill_ended(key.first, key.second, outcome);
  }
}

void CopyOperations::send_release(VolumeId volume, const Disk& disk, Epoch number) {
  if (!sessions_.has_session(disk)) return;
  context_.counts.set_release_count(context_.counts.release_count() + 1);
  log_event(LogLevel::kDebug, "copy_released", "volume={} server={} number={}", volume,
            disk.server->name, number);
  proto::Release& release = *sessions_.get_outbox_after_orders(disk).add_releases();
  release.set_volume(to_integer(volume));
  release.set_number(to_integer(number));
}

void CopyOperations::release_unrecorded_copy(VolumeId id, const Disk& disk) {
  const ClusterState& state = context_.state;
  const Volume* volume = state.volumes.find(id);
  // CopyVerifier releases a copy that has a limit.
  if (disk.volumes.contains(id) || disk.watermark_limits.contains(id)) return;
  if (is_unconfirmed(state, id)) return;
  // It may hold what the recorded copies lack.
  if (volume != nullptr && !get_intact_copies().is_history_covered(*volume)) return;
  // After a restore, an unrecorded copy may be the second copy of a member's gap.
  if (volume != nullptr && state.restored_term != 0 &&
      !get_intact_copies().has_intact_pair(*volume)) {
    return;
  }
  // The release voids the grant, whose commit may be late on an overloaded leader.
  const IssuedGrant* outstanding_grant =
      context_.grants.find_outstanding_grant(id, 5 * kAttemptTimeout);
  if (context_.has_pending_change(id) ||
      (outstanding_grant != nullptr && outstanding_grant->candidate == &disk)) {
    unrecorded_copies_.emplace(id, disk.id);
    if (!recheck_timer_->is_started()) recheck_timer_->start(kRecheckInterval);
    return;
  }
  const IssuedGrant* grant = context_.grants.find_valid_grant(id);
  if (grant != nullptr && grant->candidate == &disk) context_.grants.revoke_grant(id);
  send_release(id, disk, context_.allocate_epoch());
}

void CopyOperations::recheck_unrecorded_copies() {
  for (const auto& [volume, disk] : std::exchange(unrecorded_copies_, {})) {
    release_unrecorded_copy(volume, context_.get_disk(disk));
  }
}

}  // namespace buddy
