#include "control/membership/heartbeat_monitor.h"

#include <algorithm>

#include "common/log.h"
#include "common/seeded_bug.h"
#include "health/channel_monitor.h"
#include "rpc/server_condition.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

// It adds to the failover of a volume whose link is idle.
constexpr Duration kCheckInterval = 25ms;

// A zone is silent after this time without any heartbeat, if most of its servers are late, and at
// least kMinLateServerCount. Delays of single hosts do not explain that, so only earlier delays of
// the whole zone lengthen it, as when its servers share a host.
constexpr Duration kZoneTimeout = ChannelMonitor::kLimits.min_timeout;
constexpr size_t kMinLateServerCount = 3;
// Shorter than any detection of a silent server, so a lost zone has not been heard for this long.
constexpr Duration kZoneEvidenceTime = 100ms;
static_assert(kZoneEvidenceTime < kZoneTimeout);

// After a partition: a pending connect's timeout, and the longest delay before the next.
constexpr Duration kMaxReconnectTime = 4s;

constexpr Duration kProbationDuration = 9s;
constexpr size_t kMaxLossTimeCount = 8;

MonotonicTime get_overdue_time(const HeartbeatMonitor::Entry& entry) {
  if (entry.is_zone_silent) return entry.receive_time;
  return entry.receive_time + kHeartbeatInterval + entry.estimator.get_timeout();
}

}  // namespace

HeartbeatMonitor::HeartbeatMonitor(Runtime& runtime, const ClusterState& state,
                                   const ConnectionTable& connections,
                                   std::function<void(DiskId)> on_changed,
                                   std::function<void(DiskId)> on_overdue,
                                   std::function<void(bool)> on_outage)
    : runtime_(runtime),
      state_(state),
      connections_(connections),
      on_changed_(std::move(on_changed)),
      on_overdue_(std::move(on_overdue)),
      on_outage_(std::move(on_outage)),
      check_time_(runtime.get_time()),
      timer_(runtime.create_timer([this] { check_timeouts(); })) {
  timer_->start(kCheckInterval);
}

void HeartbeatMonitor::handle_state_change(const StateChanges* changes) {
  for (size_t index = state_.disks.size(); index < entries_.size(); ++index) {
    set_reachable(entries_[index], false);
  }
  entries_.resize(state_.disks.size());
  zones_.resize(state_.zone_names.size());
  if (changes == nullptr) {
    for (const Disk* disk : state_.disks_by_index) update_entry(*disk);
  } else {
    for (const DiskId id : changes->disks) update_entry(*state_.disks.find(id));
  }
}

void HeartbeatMonitor::update_entry(const Disk& disk) {
  Entry& entry = entries_[disk.index];
  if (entry.id != disk.id || entry.incarnation != disk.incarnation || disk.is_lost) {
    set_reachable(entry, false);
    entry.connection = {};
    entry.last_earlier_connection = connections_.get_last_id();
  }
  if (entry.id != disk.id) {
    entry = {.status = {.change_time = runtime_.get_time()},
             .id = disk.id,
             .last_earlier_connection = entry.last_earlier_connection};
  }
  const bool is_in_maintenance = disk.server->mode == proto::MODE_MAINTENANCE;
  if (std::exchange(entry.is_in_maintenance, is_in_maintenance) && !is_in_maintenance)
    entry.status.maintenance_end_time = runtime_.get_time();
  // Another leader may have admitted the new process below a position that was only heard here.
  if (std::exchange(entry.incarnation, disk.incarnation) != disk.incarnation) entry.position = 0;
}

void HeartbeatMonitor::handle_heartbeat(ConnectionId connection,
                                        const proto::Heartbeat& heartbeat) {
  const Disk* disk = state_.disks.find(DiskId{heartbeat.disk()});
  if (disk == nullptr || disk->is_lost || disk->incarnation != heartbeat.incarnation()) return;
  Entry& entry = entries_[disk->index];
  if (connection < entry.connection) return;
  if (std::exchange(entry.connection, connection) != connection) {
    disk_indexes_[connection] = disk->index;
  }
  const MonotonicTime now = runtime_.get_time();
  if (entry.status.is_reachable) {
    const Duration delay = now - entry.receive_time - kHeartbeatInterval;
    entry.estimator.record_delay(delay, now);
    Zone& zone = zones_[disk->server->zone_index];
    zone.estimator.record_delay(zone.is_late ? std::min(delay, now - zone.progress_time) : 0s, now);
  }
  entry.receive_time = zones_[disk->server->zone_index].receive_time = now;
  entry.is_overdue = entry.is_zone_silent = false;
  entry.status.heartbeat_sent_time = heartbeat.sent_time();
  entry.position = std::max(entry.position, heartbeat.durable_position());
  entry.status.load = heartbeat.load();
  entry.status.suspicion.reset();
  if (heartbeat.has_suspicion()) entry.status.suspicion = heartbeat.suspicion();
  entry.status.used_bytes = heartbeat.used_bytes();
  entry.status.lacks_spare_space = heartbeat.lacks_spare_space();
  entry.status.is_exhausted = heartbeat.is_exhausted();
  entry.status.unreserved_bytes = heartbeat.unreserved_bytes();
  entry.status.claimed_bytes = heartbeat.claimed_bytes();
  entry.status.quarantined_bytes = std::min(heartbeat.quarantined_bytes(), disk->capacity_bytes);
  entry.status.file_system_free_bytes =
      heartbeat.has_file_system_free_bytes() ? heartbeat.file_system_free_bytes() : UINT64_MAX;
  entry.status.rate_lease_number = heartbeat.rate_lease_number();
  entry.status.is_lagging = heartbeat.is_disk_lagging();
  if (entry.status.is_lagging) entry.status.last_lag_time = now;
  if (heartbeat.condition() == proto::CONDITION_SLOW_DISK) entry.status.last_slow_time = now;
  entry.status.is_network_slow = heartbeat.is_network_slow();
  if (is_slow_or_hung(heartbeat.condition()) && !is_bug_seeded("recovered_disk_has_no_probation")) {
    entry.status.placement_exclusion_deadline = entry.receive_time + kProbationDuration;
  }
  if (std::exchange(entry.status.condition, heartbeat.condition()) != heartbeat.condition()) {
    on_changed_(disk->id);
  }
  entry.lacks_leader = heartbeat.lacks_leader();
  entry.has_unanswered_report = heartbeat.has_unanswered_report();
  set_reachable(entry, true);
}

bool HeartbeatMonitor::needs_reconnect(ConnectionId connection, DiskId disk) const {
  const Disk* record = state_.disks.find(disk);
  if (record == nullptr) return false;
  const ConnectionId latest_connection = entries_[record->index].connection;
  return connection < latest_connection && !connections_.is_open(latest_connection);
}

void HeartbeatMonitor::handle_closed_connection(ConnectionId connection) {
  const auto node = disk_indexes_.extract(connection);
  if (!node || node.mapped() >= entries_.size()) return;
  Entry& entry = entries_[node.mapped()];
  if (entry.connection == connection) set_reachable(entry, false);
}

bool HeartbeatMonitor::has_outage() const {
  const MonotonicTime now = get_observed_time();
  size_t overdue_count = 0;
  for (const Entry& entry : entries_) {
    const DiskStatus& status = entry.status;
    if (!status.is_reachable) {
      // Its partners may not have detected the fault yet.
      if (!status.loss_times.empty() && now < status.loss_times.back() + kMaxDetectionTime)
        ++overdue_count;
      continue;
    }
    if (now >= get_overdue_time(entry)) ++overdue_count;
  }
  return overdue_count * 10 > reachable_count_;
}

bool HeartbeatMonitor::is_leader_needed() const {
  const auto is_waiting = [](const Entry& entry) {
    return entry.status.is_reachable && entry.lacks_leader;
  };
  return std::ranges::any_of(entries_, is_waiting) || has_outage();
}

bool HeartbeatMonitor::has_unanswered_report() const {
  const MonotonicTime now = runtime_.get_time();
  return std::ranges::any_of(entries_, [now](const Entry& entry) {
    return entry.has_unanswered_report && entry.status.is_reachable &&
           now - entry.status.change_time >= kMaxReconnectTime;
  });
}

bool HeartbeatMonitor::has_silent_zone() const {
  return std::ranges::any_of(entries_, [](const Entry& entry) {
    return entry.is_zone_silent && entry.status.is_reachable;
  });
}

bool HeartbeatMonitor::is_alive(const Disk& disk) const {
  const DiskStatus& status = get_status(disk);
  return status.is_reachable && !status.has_failed();
}

Duration HeartbeatMonitor::get_remaining_heartbeat_time(const Disk& disk) const {
  const Entry& entry = entries_[disk.index];
  // A mass failover asks for each volume and silent peer, so it must not read the clock.
  if (!entry.status.is_reachable || entry.is_zone_silent) return Duration::zero();
  return std::max(get_overdue_time(entry) - get_observed_time(), 0ns);
}

bool HeartbeatMonitor::is_in_partial_zone_outage(const Disk& disk) const {
  const Entry& entry = entries_[disk.index];
  const Zone& zone = zones_[disk.server->zone_index];
  if (!zone.has_partial_outage || get_remaining_heartbeat_time(disk) > 0s) return false;
  if (!entry.status.is_reachable)
    return zone.receive_time > entry.status.change_time + kZoneEvidenceTime;
  return zone.receive_time >
         std::min(entry.receive_time + kHeartbeatInterval, runtime_.get_time() - kZoneEvidenceTime);
}

// A pause of this process that check_timeouts has not yet discounted is no silence.
MonotonicTime HeartbeatMonitor::get_observed_time() const {
  return std::min(runtime_.get_time(), check_time_ + kCheckInterval);
}

void HeartbeatMonitor::set_reachable(Entry& entry, bool is_reachable) {
  DiskStatus& status = entry.status;
  if (std::exchange(status.is_reachable, is_reachable) == is_reachable) return;
  const MonotonicTime now = runtime_.get_time();
  const Duration previous_duration = now - std::exchange(status.change_time, now);
  reachable_count_ += is_reachable ? 1 : -1;
  // A heal delivers the old connection's last heartbeats and then its close, which is no new loss.
  if (!is_reachable && (status.loss_times.empty() || previous_duration >= kHeartbeatInterval)) {
    if (status.loss_times.size() == kMaxLossTimeCount) {
      status.loss_times.erase(status.loss_times.begin());
    }
    status.loss_times.push_back(status.change_time);
  }
  on_changed_(entry.id);
}

void HeartbeatMonitor::check_timeouts() {
  const MonotonicTime now = runtime_.get_time();
  // Time in which this process did not run is no evidence against a server.
  const Duration delay = std::max<Duration>(now - check_time_ - kCheckInterval, 0s);
  check_time_ = now;
  for (Entry& entry : entries_) {
    if (!entry.status.is_reachable) continue;
    entry.receive_time = std::min(entry.receive_time + delay, now);
    if (now >= get_overdue_time(entry) && !std::exchange(entry.is_overdue, true))
      on_overdue_(entry.id);
    if (now - entry.receive_time > kFailureTimeout) set_reachable(entry, false);
  }
  mark_silent_zones(now);
  if (!is_leader_ && size_t{reachable_count_} * 2 < entries_.size()) expire_current_losses();
  const bool is_outage_likely = std::ranges::any_of(zones_, &Zone::is_suspected) || has_outage();
  if (std::exchange(was_outage_likely_, is_outage_likely) != is_outage_likely)
    on_outage_(is_outage_likely);
  timer_->start(kCheckInterval);
}

void HeartbeatMonitor::mark_silent_zones(MonotonicTime now) {
  struct Counts {
    size_t timely_count = 0;
    size_t late_count = 0;
    size_t server_count = 0;
    size_t copy_count = 0;
  };
  std::vector<Counts> zone_counts(zones_.size());
  Counts total;
  for (const Disk* disk : state_.disks_by_index) {
    const Entry& entry = entries_[disk->index];
    const size_t zone_index = disk->server->zone_index;
    if (disk->loop_index == 0 && !disk->is_lost) ++zone_counts[zone_index].server_count;
    if (!entry.status.is_reachable) continue;
    zones_[zone_index].progress_time =
        std::max(zones_[zone_index].progress_time, entry.receive_time);
    zone_counts[zone_index].copy_count += disk->volumes.size();
    if (disk->loop_index != 0) continue;
    const bool is_late = now - entry.receive_time > kHeartbeatInterval;
    for (Counts* counts : {&zone_counts[zone_index], &total})
      ++(is_late ? counts->late_count : counts->timely_count);
  }
  zone_outage_ = {};
  for (size_t zone_index = 0; zone_index < zones_.size(); ++zone_index) {
    Zone& zone = zones_[zone_index];
    const Counts& counts = zone_counts[zone_index];
    zone.has_partial_outage = counts.server_count >= counts.timely_count + 2 &&
                              4 * counts.timely_count >= 3 * counts.server_count;
    // The fault may then be in this controller's own network.
    if (total.late_count - counts.late_count >= total.timely_count - counts.timely_count)
      zone.progress_time = now;
    const Duration silence = now - zone.progress_time;
    zone.is_suspected = silence >= kZoneTimeout / 2 && counts.late_count >= kMinLateServerCount &&
                        !is_bug_seeded("log_election_awaits_silent_zone");
    zone.is_late = silence >= kZoneTimeout &&
                   counts.late_count >= std::max(counts.timely_count, kMinLateServerCount);
    if (zone.is_suspected) zone_outage_.suspected_copy_count += counts.copy_count;
    if (!zone.is_late || silence < kZoneTimeout + zone.estimator.get_timeout()) continue;
    zone_outage_.silent_copy_count += counts.copy_count;
    for (const Disk* disk : state_.disks_by_index) {
      Entry& entry = entries_[disk->index];
      if (disk->server->zone_index != zone_index || !entry.status.is_reachable ||
          entry.is_zone_silent)
        continue;
      entry.is_overdue = entry.is_zone_silent = true;
      on_overdue_(entry.id);
    }
  }
}

// A standby that hears under half of the disks is probably partitioned itself. Those losses must
// not double the disks' hold-down if it leads later.
void HeartbeatMonitor::expire_current_losses() {
  for (Entry& entry : entries_) {
    if (entry.status.is_reachable || entry.status.loss_times.empty()) continue;
    entry.status.loss_times.back() = MonotonicTime::min();
  }
}

}  // namespace buddy
