#pragma once

#include <cstddef>

namespace buddy {

// The copies that a zone's outage is about to fail over. They count while their disks still count
// as reachable, and so for at most kFailureTimeout.
struct ZoneOutage {
  // Half of a zone's copies are primaries, whose buddies report at once. So the loss of this many
  // causes the burst of grants that WorkQueue calls a mass failover.
  static constexpr size_t kMassFailoverCopyCount = 4000;

  bool is_mass_failover_likely() const { return suspected_copy_count >= kMassFailoverCopyCount; }
  bool is_mass_failover() const { return silent_copy_count >= kMassFailoverCopyCount; }

  // In zones that seem to be falling silent, or are silent.
  size_t suspected_copy_count = 0;
  size_t silent_copy_count = 0;
};

}  // namespace buddy
