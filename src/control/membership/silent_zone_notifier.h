#pragma once

#include <functional>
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
                     ConnectionTable& connections, std::function<bool()> is_leader_late);

  // They leave at the end of this loop iteration, for all disks whose zone is then silent.
  void schedule_notices() { timer_->start(Duration::zero()); }
  // See HeartbeatMonitor's `on_outage`. If a large zone is then suspected while the leader is late,
  // its partners are asked once for the pings that a leader requests for overdue heartbeats. Those
  // are old enough to fail when the notice arrives.
  void set_outage(bool is_likely) { is_likely ? request_pings() : ping_timer_->stop(); }

 private:
  // Selects the field that is to list `disk`, or null.
  using FieldSelector = std::function<google::protobuf::RepeatedField<uint64_t>*(
      const Disk& disk, proto::ControllerMessage& message)>;

  void request_pings();
  void send_notices();
  void send_to_partners(const FieldSelector& select_field);

  const ClusterState& state_;
  HeartbeatMonitor& monitor_;
  ConnectionTable& connections_;
  const std::function<bool()> is_leader_late_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Timer> ping_timer_;
};

}  // namespace buddy
