#pragma once

// The controller's rules for the space of one disk. docs/space.md describes them.
//
// From the top, a disk's capacity holds the floor, the reserve for empty buddies, and the *limit*.
// Without overcommit, the reservations stay within the limit, so each is guaranteed. With it, they
// may add up to a multiple of the limit, and nothing is admitted that takes the data beyond it.
// Each server limits its own writes: see replication/spare_space.h.

#include <functional>

#include "control/membership/disk_status.h"
#include "control/membership/volume_usage.h"
#include "control/state/cluster_state.h"
#include "control/state/settings.h"

namespace buddy {

enum class CopyPurpose : uint8_t {
  kNewVolume,
  kMove,
  // With overcommit, the following need only space for their data. They promise nothing new, and
  // must be possible in a cluster that has promised all it may.
  kRelief,   // A move of a volume that has a copy on a filling disk.
  kRebuild,  // The volume lacks its second copy, so it may also use half of the reserve.
};

// What a whole copy needs.
struct CopyDemand {
  CopyPurpose purpose = CopyPurpose::kNewVolume;
  uint64_t reserved_bytes = 0;
  uint64_t missing_bytes = 0;  // The data that its fill brings.
};

// What the leader expects on a disk, beyond its record and its heartbeat.
struct ExpectedSpace {
  // Of the copies and the growth in the log queue.
  uint64_t queued_reserved_bytes = 0;
  uint64_t queued_missing_bytes = 0;
  // Only with overcommit: what the full copies and the clones have yet to store, and the sum of
  // VolumeUsage::growth_bytes.
  uint64_t missing_bytes = 0;
  uint64_t growth_bytes = 0;
};

// What a whole copy of `volume` adds to SpaceLedger::get_utilization.
uint64_t compute_utilized_bytes(const proto::ClusterSettings& settings, const Volume& volume,
                                const VolumeUsage& usage);

// A view of its arguments, which must outlive it.
class SpaceLedger {
 public:
  SpaceLedger(const proto::ClusterSettings& settings, const Disk& disk, const DiskStatus& status,
              const ExpectedSpace& expected = {})
      : settings_(settings), disk_(disk), status_(status), expected_(expected) {}

  // Without the part that quarantined stores occupy.
  uint64_t get_capacity_bytes() const {
    return subtract_saturating(disk_.capacity_bytes, status_.quarantined_bytes);
  }
  uint64_t get_limit_bytes(bool is_rebuild) const;
  // What new volumes, growth and snapshots may still reserve in total.
  uint64_t get_reservable_bytes() const;
  // The copy fits if the result is at least `demand.reserved_bytes`.
  uint64_t get_reservable_bytes(const CopyDemand& demand) const;
  // Whether the reservations are no guarantee. That outlasts a lowered setting.
  bool is_overcommitted() const;
  // Within 5% of the capacity of the limit: with overcommit by its data, else by its reservations.
  bool is_nearly_full() const;
  // With overcommit: it is nearly full, or will be within kGrowthHorizon.
  bool is_filling() const;
  // The data after the admitted fills, and kGrowthHorizon later.
  uint64_t get_stored_bytes() const;
  uint64_t get_forecast_bytes() const { return get_stored_bytes() + expected_.growth_bytes; }
  // The share of the capacity that rebalancing evens out, with `added_bytes`: with overcommit the
  // data and its growth, else the reservations.
  double get_utilization(int64_t added_bytes = 0) const;
  // The same for placement, with a further copy. It also spreads the reservations that are empty.
  double get_placement_rank(uint64_t reserved_bytes) const;

  // Whether a later full copy of `volume` would probably fit. It needs no estimate of its data.
  bool may_fit_full_copy(const Volume& volume) const;
  bool is_below_floor() const;
  // Whether a member here would take no write. `copy` is null for an empty buddy.
  bool blocks_writes(const Copy* copy) const {
    return status_.is_exhausted ||
           (status_.lacks_spare_space && (copy == nullptr || !copy->is_reserved));
  }
  // Whether such a member can store `size_bytes` of further writes.
  bool can_store(const Copy* copy, uint64_t size_bytes) const;
  // A replay of `volume` must bring less than the result, so that all replays fit together. There
  // is none while the space is certain or ample.
  std::optional<uint64_t> get_replay_limit_bytes(const Volume& volume) const;

 private:
  uint64_t get_percentage(uint64_t percent) const { return disk_.capacity_bytes * percent / 100; }
  uint64_t get_reserved_bytes() const {
    return disk_.reserved_bytes + expected_.queued_reserved_bytes;
  }
  uint64_t apply_overcommit(uint64_t size_bytes) const {
    return size_bytes * settings_.overcommit_percent() / 100;
  }
  double divide_by_capacity(double size_bytes) const {
    return size_bytes / static_cast<double>(std::max<uint64_t>(disk_.capacity_bytes, 1));
  }
  uint64_t get_warning_bytes() const;
  // What the disk stores outside its reservations.
  uint64_t get_excess_bytes() const;

  const proto::ClusterSettings& settings_;
  const Disk& disk_;
  const DiskStatus& status_;
  ExpectedSpace expected_;
};

using LedgerSource = std::function<SpaceLedger(const Disk&)>;

}  // namespace buddy
