#pragma once

#include <memory>

#include "control/connection_table.h"
#include "control/membership/heartbeat_monitor.h"

namespace buddy {

// Tells the partners of a silent zone about it, on a standby whose leader may be in that zone. The
// servers then test their links during the takeover, instead of after it. The notice grants
// nothing.
class SilentZoneNotifier {
 public:
  SilentZoneNotifier(Runtime& runtime, const ClusterState& state, HeartbeatMonitor& monitor,
                     ConnectionTable& connections);

  // They leave at the end of this loop iteration, for all disks whose zone is then silent.
  void schedule_notices() { timer_->start(Duration::zero()); }

 private:
  void send_notices();

  const ClusterState& state_;
  HeartbeatMonitor& monitor_;
  ConnectionTable& connections_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
