#pragma once

#include "simulator/simulated_cluster.h"

namespace buddy {

// Beside a schedule's faults, upgrades random processes to kTestReleaseVersions and takes them
// back. After a random time it upgrades the rest, and finalizes. Its destruction ends that.
class ReleaseMixer {
 public:
  explicit ReleaseMixer(SimulatedCluster& cluster);

 private:
  void take_step();
  void install_release(SimulatedProcess& process, VersionRange versions);

  SimulatedCluster& cluster_;
  Random& random_;
  Duration mixing_end_time_;
  EventQueue::Event step_event_;
};

}  // namespace buddy
