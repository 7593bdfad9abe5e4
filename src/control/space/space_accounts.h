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
  // See CopySizes::estimate_missing_bytes.
  using MissingBytesEstimator = std::function<uint64_t(const Volume&, DiskId)>;

  SpaceAccounts(const ClusterState& state, const HeartbeatMonitor& monitor, RecordQueue& queue)
      : state_(state), monitor_(monitor), queue_(queue) {}

  // Call it before the first query for an existing volume.
  void set_missing_bytes_estimator(MissingBytesEstimator estimator) {
    estimate_missing_bytes_ = std::move(estimator);
  }

  SpaceLedger get_ledger(const Disk& disk) const {
    return {state_.settings, disk, monitor_.get_status(disk),
            disk.index < expected_.size() ? expected_[disk.index] : ExpectedSpace{}};
  }
  // For a new volume, or for a further copy of `volume`.
  uint64_t get_reservable_bytes(const Disk& disk, const Volume* volume = nullptr) const;
  bool can_grow(const Volume& volume, const Disk& disk, uint64_t growth_bytes) const;
  // The first disk with a reserved copy of `volume` that cannot grow by `growth_bytes`, or null.
  const Disk* find_limiting_disk(const Volume& volume, uint64_t growth_bytes) const;

  void add_queued_bytes(const Disk& disk, int64_t size_bytes);
  // These count a reservation until the changes queued so far have been applied.
  void hold_copy(const Volume& volume, const Disk& disk);
  void hold_growth(const Volume& volume, uint64_t growth_bytes);

 private:
  void hold_space(const Disk& disk, uint64_t size_bytes);

  const ClusterState& state_;
  const HeartbeatMonitor& monitor_;
  RecordQueue& queue_;
  MissingBytesEstimator estimate_missing_bytes_;
  std::vector<ExpectedSpace> expected_;  // By Disk::index.
};

}  // namespace buddy
