#pragma once

#include <functional>
#include <vector>

#include "control/log/record_queue.h"
#include "control/membership/heartbeat_monitor.h"
#include "control/space/space_ledger.h"

namespace buddy {

// The leader's ledgers of all disks, which also count the changes that are not applied yet.
class SpaceAccounts {
 public:
  struct Estimators {
    // See CopySizes::estimate_missing_bytes.
    std::function<uint64_t(const Volume&, DiskId)> estimate_missing_bytes;
    std::function<VolumeUsage(const Volume&)> get_usage;
  };

  SpaceAccounts(const ClusterState& state, const HeartbeatMonitor& monitor, RecordQueue& queue)
      : state_(state), monitor_(monitor), queue_(queue) {}

  // Call it before the first query for an existing volume.
  void set_estimators(Estimators estimators) { estimators_ = std::move(estimators); }
  // With overcommit, sums the missing bytes and the growth of some disks. Call it periodically.
  void update_forecasts();

  SpaceLedger get_ledger(const Disk& disk) const {
    return {state_.settings, disk, monitor_.get_status(disk),
            disk.index < expected_.size() ? expected_[disk.index] : ExpectedSpace{}};
  }
  // For a further copy of `volume` on `disk`.
  CopyDemand get_demand(const Volume& volume, const Disk& disk) const;
  // `parent` is null unless the volume is a clone.
  CopyDemand get_new_demand(uint64_t size_bytes, const proto::SnapshotReference* parent) const;
  // For new reservations in total, or for a further copy of `volume`.
  uint64_t get_reservable_bytes(const Disk& disk, const Volume* volume = nullptr) const;
  bool can_grow(const Volume& volume, const Disk& disk, uint64_t growth_bytes) const;
  // The first disk with a reserved copy of `volume` that cannot grow by `growth_bytes`, or null.
  const Disk* find_limiting_disk(const Volume& volume, uint64_t growth_bytes) const;

  void add_queued_copy(const Disk& disk, const CopyDemand& demand);
  // The copy has been applied or abandoned.
  void remove_queued_copy(const Disk& disk, const CopyDemand& demand);
  // These count a reservation until the changes queued so far have been applied.
  void hold_copy(const Volume& volume, const Disk& disk);
  void hold_growth(const Volume& volume, uint64_t growth_bytes);

 private:
  void hold_space(const Disk& disk, const CopyDemand& demand);
  uint64_t estimate_parent_bytes(const proto::SnapshotReference& parent) const;
  void update_forecast(const Disk& disk);

  const ClusterState& state_;
  const HeartbeatMonitor& monitor_;
  RecordQueue& queue_;
  Estimators estimators_;
  std::vector<ExpectedSpace> expected_;  // By Disk::index.
  size_t next_disk_index_ = 0;
};

}  // namespace buddy
