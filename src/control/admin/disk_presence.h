#pragma once

#include <vector>

#include "control/membership/fleet_statistics.h"
#include "control/membership/heartbeat_monitor.h"
#include "control/space/space_ledger.h"

namespace buddy {

enum class Presence : uint8_t {
  kUp,
  // Its heartbeats do not arrive, but a peer's link to it works.
  kDisconnected,
  // This controller is too new to have heard it, or hears no disk at all.
  kUnknown,
  kDown,
};

// Tells a disk that is down from one that only this controller does not hear. For reports only:
// decisions rest on the heartbeats.
class DiskPresence {
 public:
  DiskPresence(Runtime& runtime, const ClusterState& state, const HeartbeatMonitor& monitor);

  // Heartbeats count only once their disk is in the state, so the start-up period begins again.
  void handle_replaced_state() { start_time_ = runtime_.get_time(); }
  void handle_closed_connection(DiskId disk);
  // `statistics` is null on a standby. Call it before each use of the following methods.
  void refresh(const FleetStatistics* statistics);

  Presence get_presence(const Disk& disk) const;
  // Whether the disk runs and can hold a role, whoever it reaches.
  bool is_running(const Disk& disk) const;
  // The disk is kDown only by its recent silence, and a peer may still report a link to it.
  bool is_absence_unconfirmed(const Disk& disk) const;
  // Its pairs serve no write until an overdue operation has finished.
  bool is_hung(const Disk& disk) const;
  bool blocks_writes(const Copy& copy) const {
    const Disk& disk = *state_.disks.find(copy.disk);
    return SpaceLedger(state_.settings, disk, monitor_.get_status(disk)).blocks_writes(&copy);
  }
  IntactCopies get_intact_copies() const { return monitor_.get_intact_copies(); }
  // Processes that run may not have connected yet.
  bool is_starting() const;

 private:
  Runtime& runtime_;
  const ClusterState& state_;
  const HeartbeatMonitor& monitor_;
  MonotonicTime start_time_;
  MonotonicTime refresh_time_;
  // Every reachable disk has reported its links since then.
  MonotonicTime oldest_report_time_ = MonotonicTime::max();
  // By Disk::index: when a peer last reported a link, and when a close made the disk unreachable.
  std::vector<MonotonicTime> link_times_;
  std::vector<MonotonicTime> close_times_;
};

}  // namespace buddy
