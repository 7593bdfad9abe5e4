#pragma once

#include <functional>
#include <memory>
#include <vector>

#include <boost/unordered/unordered_map.hpp>

#include "control/connection_table.h"
#include "control/membership/disk_status.h"
#include "control/membership/intact_copies.h"
#include "control/membership/zone_outage.h"
#include "control/state/state_machine.h"
#include "health/health_estimator.h"
#include "rpc/timing.h"

namespace buddy {

// Tracks every disk's heartbeats, on the leader and on standbys. Only the heartbeats of a disk's
// recorded incarnation count.
class HeartbeatMonitor {
 public:
  struct Entry {
    DiskStatus status;
    DiskId id{};
    uint64_t incarnation = 0;
    // The last connection before the disk was last admitted or retired.
    ConnectionId last_earlier_connection{};
    ConnectionId connection{};
    MonotonicTime receive_time{};
    bool lacks_leader = false;
    bool has_unanswered_report = false;
    bool is_in_maintenance = false;
    bool is_overdue = false;
    // Its zone has been silent since its last heartbeat, which makes the next one overdue at once.
    bool is_zone_silent = false;
    // The highest durable store position of `incarnation`, recorded or not.
    uint64_t position = 0;
    // Of the time by which heartbeats exceed their interval.
    HealthEstimator estimator{{.min_timeout = 25ms, .max_timeout = kFailureTimeout}};
  };

  // `on_changed` reports changes of is_reachable and condition. `on_overdue` reports each
  // overdue heartbeat of a reachable disk once. `on_outage` reports whether
  // there is an outage, or a zone seems to be falling silent.
  HeartbeatMonitor(Runtime& runtime, const ClusterState& state, const ConnectionTable& connections,
                   std::function<void(DiskId)> on_changed, std::function<void(DiskId)> on_overdue,
                   std::function<void(bool)> on_outage);

  // `changes` is null if the whole state was replaced.
  void handle_state_change(const StateChanges* changes);
  void handle_heartbeat(ConnectionId connection, const proto::Heartbeat& heartbeat);
  // Whether a later connection of `disk` has superseded `connection`, and has then closed. The
  // heartbeats on `connection` stay ignored, so the server must connect again.
  bool needs_reconnect(ConnectionId connection, DiskId disk) const;
  void handle_closed_connection(ConnectionId connection);
  void set_leadership(bool is_leader) { is_leader_ = is_leader; }

  Entry& get_entry(const Disk& disk) { return entries_[disk.index]; }
  const DiskStatus& get_status(const Disk& disk) const { return entries_[disk.index].status; }
  uint32_t get_reachable_count() const { return reachable_count_; }
  // Whether a tenth of the heartbeats are overdue or have just timed out.
  bool has_outage() const;
  // Whether a server waits for the leader, or soon will because of an outage.
  bool is_leader_needed() const;
  // Whether a disk waits for the leader's answer to a report. One that has just returned does not
  // count, because it reconnects to the controllers in any order.
  bool has_unanswered_report() const;
  // Whether a zone has fallen silent so recently that its disks still count as reachable.
  bool has_silent_zone() const;
  // Whether the zone of `disk` seems to be falling silent, or is silent.
  bool is_zone_suspected(const Disk& disk) const {
    return zones_[disk.server->zone_index].is_suspected;
  }
  // As of the last check.
  const ZoneOutage& get_zone_outage() const { return zone_outage_; }

  IntactCopies get_intact_copies() const {
    return {state_, [this](DiskId id) { return get_status(*state_.disks.find(id)).has_failed(); }};
  }
  // Reachable, and able to hold a role.
  bool is_alive(const Disk& disk) const;
  // The time until the disk's next heartbeat is overdue, or 0 if it is. That alone is too weak to
  // act on, but it corroborates the report of a member.
  Duration get_remaining_heartbeat_time(const Disk& disk) const;
  // Whether `disk` and another server of its zone are silent, while three quarters of that zone
  // have been heard since. It is false for 100 ms after a closed connection, because the rest of
  // the zone may be about to follow.
  bool is_in_partial_zone_outage(const Disk& disk) const;

 private:
  struct Zone {
    MonotonicTime receive_time{};
    bool has_partial_outage = false;
    // When it was last heard, or most servers outside it were late too.
    MonotonicTime progress_time{};
    // Half of the shortest time after which it counts as silent has passed.
    bool is_suspected = false;
    // It would be silent without the timeout of `estimator`.
    bool is_late = false;
    // Of the delays of the heartbeats that have arrived while the zone was late.
    HealthEstimator estimator{{.max_timeout = kFailureTimeout}};
  };

  MonotonicTime get_observed_time() const;
  void update_entry(const Disk& disk);
  void set_reachable(Entry& entry, bool is_reachable);
  void check_timeouts();
  void mark_silent_zones(MonotonicTime now);
  void expire_current_losses();

  Runtime& runtime_;
  const ClusterState& state_;
  const ConnectionTable& connections_;
  std::function<void(DiskId)> on_changed_;
  std::function<void(DiskId)> on_overdue_;
  std::function<void(bool)> on_outage_;
  std::vector<Entry> entries_;  // By Disk::index.
  boost::unordered_map<ConnectionId, uint32_t> disk_indexes_;
  std::vector<Zone> zones_;  // By Server::zone_index.
  ZoneOutage zone_outage_;
  uint32_t reachable_count_ = 0;
  bool is_leader_ = false;
  bool was_outage_likely_ = false;
  MonotonicTime check_time_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
