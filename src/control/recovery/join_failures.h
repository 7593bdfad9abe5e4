#pragma once

#include <span>
#include <vector>

#include "control/recovery/disk_availability.h"

namespace buddy {

// The disks that one volume's directives have failed to make members. The leader may hear a disk
// that the proposer cannot reach, so its availability does not show this.
class JoinFailures {
 public:
  // The directive for `candidate` that was sent at `send_time` has timed out.
  void record_failure(DiskId candidate, MonotonicTime send_time);
  // Forgets the members of `volume`, and excludes each disk that has failed repeatedly and is not
  // awaited any longer. Returns whether it has excluded one.
  bool update_exclusions(const Volume& volume, const AvailabilityTracker& disks, MonotonicTime now);
  // The most recent exclusion is the last.
  std::span<const DiskId> get_excluded_disks() const { return excluded_disks_; }

 private:
  // The failures of one disk since its last exclusion.
  struct Entry {
    DiskId disk{};
    MonotonicTime start_time;
    uint32_t failure_count = 0;
  };

  std::vector<Entry> entries_;
  std::vector<DiskId> excluded_disks_;
};

}  // namespace buddy
