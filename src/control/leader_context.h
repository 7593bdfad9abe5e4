#pragma once

// What the components of one term's leader share. None of it is durable.

#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "control/failover/grant_table.h"
#include "control/log/replicated_log.h"
#include "control/membership/heartbeat_monitor.h"
#include "control/space/space_accounts.h"
#include "control/work_queue.h"

namespace buddy {

// It numbers the epochs, and knows which volumes and disks have a change in the log queue.
class LeaderContext {
 public:
  LeaderContext(Runtime& runtime, ReplicatedLog& log, HeartbeatMonitor& monitor,
                ConnectionTable& connections);

  Epoch allocate_epoch();
  // `id` is a disk of the state.
  const Disk& get_disk(DiskId id) const { return *state.disks.find(id); }

  void erase_volume(VolumeId volume);
  // Call for a whole batch before handling it, so that its cache misses overlap.
  void prefetch_volume(VolumeId volume) const;

  // Queues a change of `volume`, which then gets no epoch and no release until it is applied.
  void add_volume_entry(VolumeId volume, proto::LogEntry entry);
  // The same, for the commit of the volume's valid `grant`.
  void add_commit(VolumeId volume, const IssuedGrant& grant, Sequence start_sequence);
  bool has_pending_change(VolumeId volume) const;
  // Makes the queued change of `source` count as a change of `target` too.
  void copy_pending_change(VolumeId source, VolumeId target);
  // A restart or the loss of `disk` is queued at `log_index`. This revokes its grants.
  void set_pending_change(const Disk& disk, uint64_t log_index);
  bool has_pending_change(const Disk& disk) const {
    return disk.index < disk_log_indexes_.size() && disk_log_indexes_[disk.index] > state.log_index;
  }
  // A damage report of `disk` is queued at `log_index`.
  void set_pending_damage(const Disk& disk, uint64_t log_index) {
    damage_log_indexes_[disk.id] = log_index;
  }
  bool has_pending_damage(const Disk& disk) const {
    const auto entry = damage_log_indexes_.find(disk.id);
    return entry != damage_log_indexes_.end() && entry->second > state.log_index;
  }
  // Records that `disk` has reached a durable store position.
  void add_position(const Disk& disk, uint64_t position);

  Runtime& runtime;
  ReplicatedLog& log;
  RecordQueue& queue;
  const ClusterState& state;
  HeartbeatMonitor& monitor;
  ConnectionTable& connections;
  GrantTable grants;
  SpaceAccounts space{state, monitor, queue};
  WorkQueue work{runtime, monitor.get_zone_outage()};
  proto::ControlStatus counts;

 private:
  uint64_t epoch_counter_ = 0;
  // Of the last queued change.
  boost::unordered_flat_map<VolumeId, uint64_t> volume_log_indexes_;
  std::vector<uint64_t> disk_log_indexes_;  // By Disk::index.
  boost::unordered_flat_map<DiskId, uint64_t> damage_log_indexes_;
};

}  // namespace buddy
