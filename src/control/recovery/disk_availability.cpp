#include "control/recovery/disk_availability.h"

#include <algorithm>
#include <map>
#include <utility>

#include "control/membership/hold_down.h"

namespace buddy {
namespace {

using std::chrono::seconds;

constexpr Duration kUpdateInterval = 250ms;
constexpr size_t kMassOutagePercent = 5;
// One server is an isolated failure, even where it is a whole rack or a large share of the fleet.
constexpr size_t kMinMassOutageServers = 2;
// A server that starts without its store may only have started too early. Otherwise the data has
// one copy, so this is much shorter than the wait for an absent server.
constexpr Duration kReplacedDiskWait = 30s;
constexpr seconds kAbsenceRecordInterval = 5s;
// A controller that has just started has not heard the running disks yet.
constexpr Duration kMinInheritedAbsence = 2s;
// Longer than the back-off and the hold-down between two attempts of a volume.
constexpr Duration kFailedJoinLifetime = 2min;
// By then the planner has queued the fills of a heal.
constexpr Duration kMinDisruptionTime = 5s;

bool is_expiry_recorded(const ClusterState& state, DiskId disk) {
  const auto record = state.absence_seconds.find(disk);
  return record != state.absence_seconds.end() && seconds(record->second) + kAbsenceRecordInterval >
                                                      seconds(state.settings.server_wait_seconds());
}

}  // namespace

AvailabilityTracker::AvailabilityTracker(RecoveryContext& context,
                                         std::function<void(DiskId)> on_changed)
    : context_(context),
      on_changed_(std::move(on_changed)),
      disruption_time_(context.get_runtime().get_time()) {
  for (const Disk* disk : context_.get_state().disks_by_index) mark_changed(disk->id);
}

void AvailabilityTracker::mark_changed(DiskId disk) {
  const ClusterState& state = context_.get_state();
  entries_.resize(state.disks_by_index.size());
  unsettled_indexes_.insert(state.disks.find(disk)->index);
  has_changes_ = true;
}

void AvailabilityTracker::update(MonotonicTime now, size_t urgent_fill_count) {
  const bool is_due = now >= next_update_time_;
  if (!std::exchange(has_changes_, false) && !is_due) return;
  if (is_due) {
    next_update_time_ = now + kUpdateInterval;
    detect_mass_outage(now);
    detect_partition(now);
    detect_disruption(now, urgent_fill_count);
  }
  std::erase_if(unsettled_indexes_, [&](uint32_t index) {
    const Disk& disk = *context_.get_state().disks_by_index[index];
    classify_disk(disk, now);
    const DiskAvailability& result = entries_[index].availability;
    if (result.availability == Availability::kExpired) return !result.is_readable;
    return result.availability == Availability::kStable;
  });
}

const AvailabilityTracker::Entry& AvailabilityTracker::get_entry(DiskId disk) const {
  static constexpr Entry kUnknown{.availability = {.availability = Availability::kExpired}};
  const Disk* record = context_.get_state().disks.find(disk);
  return record != nullptr && record->index < entries_.size() ? entries_[record->index] : kUnknown;
}

void AvailabilityTracker::record_failed_join(DiskId disk, MonotonicTime now) {
  failed_join_times_[context_.get_state().disks.find(disk)->server->index] = now;
}

MonotonicTime AvailabilityTracker::get_rejoin_wait_end(DiskId disk,
                                                       MonotonicTime start_time) const {
  const ClusterState& state = context_.get_state();
  const MonotonicTime partition_wait_end =
      std::min(start_time + seconds(state.settings.outage_wait_seconds()),
               last_partition_time_ + seconds(state.settings.server_wait_seconds()));
  return std::max(get_wait_end(*state.disks.find(disk), start_time), partition_wait_end);
}

void AvailabilityTracker::detect_partition(MonotonicTime now) {
  std::erase_if(failed_join_times_,
                [now](const auto& entry) { return now >= entry.second + kFailedJoinLifetime; });
  // Joins fail at both ends of a link.
  const size_t link_count = failed_join_times_.size() / 2;
  if (link_count >= kMinMassOutageServers &&
      link_count * 100 >= context_.get_state().servers.size() * kMassOutagePercent) {
    last_partition_time_ = now;
  }
}

void AvailabilityTracker::detect_disruption(MonotonicTime now, size_t urgent_fill_count) {
  if (is_mass_outage_ || context_.is_mass_failover()) disruption_time_ = now;
  if (!disruption_time_) return;
  std::set<const ServerRecord*> returning_servers;
  for (const uint32_t index : unsettled_indexes_) {
    if (entries_[index].availability.availability == Availability::kHeldDown)
      returning_servers.insert(context_.get_state().disks_by_index[index]->server);
  }
  if (returning_servers.size() >= kMinMassOutageServers) disruption_time_ = now;
  if (urgent_fill_count == 0 && now >= *disruption_time_ + kMinDisruptionTime)
    disruption_time_.reset();
}

// Before its first classification, a disk counts if the previous leader can still have awaited it.
// Otherwise a takeover would apply the shorter wait to a mass outage, and so end it.
bool AvailabilityTracker::is_awaited(const Disk& disk, MonotonicTime now) const {
  const Entry& entry = entries_[disk.index];
  if (entry.recorded_absence) return entry.availability.availability == Availability::kAwaited;
  const ClusterState& state = context_.get_state();
  const MonotonicTime absence_time = context_.get_disk_status(disk.id).change_time;
  return !is_expiry_recorded(state, disk.id) && now >= absence_time + kMinInheritedAbsence &&
         now < absence_time + seconds(state.settings.outage_wait_seconds());
}

void AvailabilityTracker::detect_mass_outage(MonotonicTime now) {
  const ClusterState& state = context_.get_state();
  std::set<uint32_t> absent_servers;
  for (const uint32_t index : unsettled_indexes_) {
    const Disk& disk = *state.disks_by_index[index];
    if (is_awaited(disk, now) && !context_.get_disk_status(disk.id).is_reachable && !disk.is_lost) {
      absent_servers.insert(disk.server->index);
    }
  }
  is_mass_outage_ = false;
  if (absent_servers.size() < kMinMassOutageServers) return;

  struct RackCounts {
    size_t server_count = 0;
    size_t absent_count = 0;
  };
  std::vector<RackCounts> racks(state.rack_names.size());
  size_t server_count = 0;
  for (const auto& [name, server] : state.servers) {
    if (server.disks.empty()) continue;
    ++server_count;
    ++racks[server.rack_index].server_count;
    racks[server.rack_index].absent_count += absent_servers.count(server.index);
  }
  is_mass_outage_ =
      absent_servers.size() * 100 >= server_count * kMassOutagePercent ||
      std::ranges::any_of(racks, [](const RackCounts& rack) {
        return rack.absent_count >= std::max(rack.server_count, kMinMassOutageServers);
      });
  if (is_mass_outage_) last_outage_time_ = now;
}

void AvailabilityTracker::classify_disk(const Disk& disk, MonotonicTime now) {
  const DiskStatus& status = context_.get_disk_status(disk.id);
  Entry& entry = entries_[disk.index];
  const DiskAvailability previous = entry.availability;
  entry.loss_time = disk.is_lost ? std::optional(entry.loss_time.value_or(now)) : std::nullopt;
  const bool is_failed = disk.is_lost || status.has_failed();
  const bool is_healthy = status.condition == proto::CONDITION_HEALTHY;
  if (status.is_reachable && !is_healthy) entry.bad_condition_time = now;
  if (previous.availability == Availability::kStable) {
    entry.absence_time = status.is_reachable ? now : status.change_time;
  }
  // The ordinary wait starts when maintenance ends, or the hold-down would already be past it.
  if (previous.availability != Availability::kExpired)
    entry.absence_time = std::max(entry.absence_time, status.maintenance_end_time);
  if (!entry.recorded_absence) inherit_absence(disk.id, entry, now);

  DiskAvailability& result = entry.availability;
  result.is_readable = status.is_reachable && context_.has_session(disk) && !is_failed;
  result.is_writable = result.is_readable && is_healthy;
  result.is_suspect = result.is_writable && status.is_suspect;
  const bool has_returned = result.is_writable && !result.is_suspect;
  const MonotonicTime hold_down_end = get_hold_down_end(status, entry);
  MonotonicTime wait_end = get_wait_end(disk, entry.absence_time);
  if (disk.is_lost && disk.server->mode != proto::MODE_REMOVED && !disk.lost_volumes.empty()) {
    wait_end = std::min(wait_end, *entry.loss_time + kReplacedDiskWait);
  } else if (is_failed) {
    wait_end = now;
  }
  if (has_returned && now >= hold_down_end) {
    result.availability = Availability::kStable;
  } else if (now >= wait_end) {
    result.availability = Availability::kExpired;
  } else {
    result.availability = has_returned ? Availability::kHeldDown : Availability::kAwaited;
  }
  entry.deadline = has_returned ? hold_down_end : wait_end;
  record_absence(disk.id, entry, std::min(now, wait_end));

  const proto::ServerMode mode = disk.server->mode;
  result.is_draining = mode == proto::MODE_DRAINING || mode == proto::MODE_REMOVED ||
                       (result.is_suspect && result.availability == Availability::kExpired);
  result.accepts_copies =
      result.availability == Availability::kStable && mode == proto::MODE_ACTIVE;
  if (result != previous) on_changed_(disk.id);
}

// A controller that has restarted does not know when the disk was last heard. A former standby does
// not know that the end of a mass outage has restarted the wait.
void AvailabilityTracker::inherit_absence(DiskId disk, Entry& entry, MonotonicTime now) const {
  const ClusterState& state = context_.get_state();
  const auto record = state.absence_seconds.find(disk);
  const seconds absence(record == state.absence_seconds.end() ? 0 : record->second);
  entry.recorded_absence = absence;
  // An absence in a backup may have ended since.
  if (state.is_restore_unconfirmed) return;
  const MonotonicTime recorded_time = now - absence;
  entry.absence_time = std::min(entry.absence_time, recorded_time);
  // A smaller difference results from the record's resolution and the takeover's duration.
  const bool has_restarted = entry.absence_time + 2 * kAbsenceRecordInterval < recorded_time;
  if (!has_restarted || is_mass_outage_ || is_expiry_recorded(state, disk)) return;
  const MonotonicTime outage_wait_end =
      entry.absence_time + seconds(state.settings.outage_wait_seconds());
  // The log does not show that a mass outage's wait has ended.
  entry.absence_time = std::clamp(outage_wait_end - seconds(state.settings.server_wait_seconds()),
                                  entry.absence_time, recorded_time);
}

// Time up to a mass outage does not count, because that outage may be a shutdown of the cluster,
// after which every server needs its whole wait to start.
void AvailabilityTracker::record_absence(DiskId disk, Entry& entry, MonotonicTime end_time) {
  const MonotonicTime start_time =
      std::max(entry.absence_time, last_outage_time_.value_or(entry.absence_time));
  const bool is_absent =
      entry.availability.availability != Availability::kStable && end_time > start_time;
  const seconds absence =
      is_absent ? (end_time - start_time) / kAbsenceRecordInterval * kAbsenceRecordInterval : 0s;
  if (std::exchange(entry.recorded_absence, absence) != absence)
    context_.record_absence(disk, absence);
}

MonotonicTime AvailabilityTracker::get_hold_down_end(const DiskStatus& status,
                                                     const Entry& entry) const {
  const Duration hold_down =
      compute_hold_down(context_.get_state().settings, status.loss_times, status.change_time);
  const MonotonicTime end =
      std::max(status.change_time + (status.loss_times.empty() ? 0s : hold_down),
               status.placement_exclusion_deadline + hold_down);
  return entry.bad_condition_time ? std::max(end, *entry.bad_condition_time + hold_down) : end;
}

MonotonicTime AvailabilityTracker::get_wait_end(const Disk& disk,
                                                MonotonicTime absence_time) const {
  const proto::ClusterSettings& settings = context_.get_state().settings;
  const seconds server_wait(settings.server_wait_seconds());
  if (settings.recovery_policy() == proto::POLICY_WAIT_FOR_BUDDY) return absence_time + server_wait;
  if (settings.recovery_policy() != proto::POLICY_REPLAY) return absence_time;
  if (disk.server->mode == proto::MODE_MAINTENANCE) {
    return absence_time + seconds(settings.maintenance_wait_seconds());
  }
  if (!last_outage_time_) return absence_time + server_wait;
  MonotonicTime outage_wait_end = absence_time + seconds(settings.outage_wait_seconds());
  // A server that is still absent when a mass outage ends is an isolated failure from then on.
  if (!is_mass_outage_)
    outage_wait_end = std::min(outage_wait_end, *last_outage_time_ + server_wait);
  return std::max(absence_time + server_wait, outage_wait_end);
}

}  // namespace buddy
