#pragma once

#include "simulator/simulated_cluster.h"

namespace buddy {

// Beside a schedule's faults, upgrades random processes from `old_versions` to `new_versions` and
// takes them back. After a random time it upgrades the rest, and finalizes. Its destruction ends
// that.
class ReleaseMixer {
 public:
  ReleaseMixer(SimulatedCluster& cluster, VersionRange old_versions, VersionRange new_versions);

 private:
  void take_step();
  void install_release(SimulatedProcess& process, VersionRange versions);

  SimulatedCluster& cluster_;
  const VersionRange old_versions_;
  const VersionRange new_versions_;
  Random& random_;
  Duration mixing_end_time_;
  EventQueue::Event step_event_;
};

}  // namespace buddy
