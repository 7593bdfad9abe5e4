#pragma once

#include <functional>
#include <unordered_map>
#include <vector>

#include "replication/replica_table.h"
#include "replication/spare_space.h"

namespace buddy {

// Tracks whether a disk has spare space. See replication/spare_space.h.
class SpareSpaceMonitor {
 public:
  static constexpr size_t kScannedCopiesPerUpdate = 256;

  // `on_changed` runs when get_shortage() has changed, and must not call a replica.
  SpareSpaceMonitor(Store& store, const ReplicaTable& replicas, std::function<void()> on_changed)
      : store_(store), replicas_(replicas), on_changed_(std::move(on_changed)) {}

  SpaceShortage get_shortage() const { return shortage_; }
  uint64_t get_unreserved_bytes() const { return unreserved_bytes_; }
  uint64_t get_claimed_bytes() const {
    return is_overcommitted() ? total_.used_bytes : total_.claimed_bytes;
  }
  // It takes effect with the next update.
  void set_overcommit_enabled(bool is_enabled) { is_overcommit_enabled_ = is_enabled; }

  // Examines the copies with a recorded change, and kScannedCopiesPerUpdate others in turn, which
  // finds the effects of fills and merges. Call it periodically. Returns the number examined.
  size_t update();
  // The next update examines the copy of `volume`.
  void record_change(VolumeId volume);
  // Also updates early, once the writes since the last update may have raised the shortage.
  void record_write(VolumeId volume, uint64_t size_bytes);

 private:
  struct Entry {
    SpaceClaim claim;
    bool is_changed = false;
    uint64_t unreserved_bytes = 0;
  };

  size_t examine_changed_copies();
  // See SpaceLedger::is_overcommitted.
  bool is_overcommitted() const {
    return is_overcommit_enabled_ || total_.size_bytes > capacity_bytes_;
  }
  void update_shortage();

  Store& store_;
  const ReplicaTable& replicas_;
  std::function<void()> on_changed_;
  const uint64_t capacity_bytes_ = store_.get_space_usage().capacity_bytes;
  std::unordered_map<VolumeId, Entry> entries_;
  SpaceClaim total_;               // Of entries_.
  uint64_t unreserved_bytes_ = 0;  // Of entries_.
  std::vector<VolumeId> changed_volumes_;
  std::vector<VolumeId> unscanned_volumes_;
  bool is_overcommit_enabled_ = false;
  SpaceShortage shortage_ = SpaceShortage::kNone;
  uint64_t remaining_bytes_ = 0;  // Until an early update.
};

}  // namespace buddy
