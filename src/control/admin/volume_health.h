#pragma once

#include <string_view>

#include "control/heartbeat_monitor.h"

namespace buddy {

struct VolumeHealth {
  proto::VolumeState state = proto::VOLUME_HEALTHY;
  // Fixed phrases: why the volume is not healthy, and what ends that.
  std::string_view reason;
  std::string_view remedy;
};

// Judges by the volume's record and the disks' heartbeats. `lacks_candidate` says that the last
// request for a new buddy found no disk.
VolumeHealth assess_volume(const ClusterState& state, const HeartbeatMonitor& monitor,
                           const Volume& volume, bool lacks_candidate);

// Whether the copies that `is_included` accepts together cover the volume's whole history.
template <typename Predicate>
bool is_history_covered(const Volume& volume, Predicate is_included) {
  SequenceRanges coverage;
  for (const Copy& copy : volume.copies) {
    if (is_included(copy)) coverage.add(copy.coverage);
  }
  return coverage.is_complete();
}

}  // namespace buddy
