#include "control/membership/silent_zone_notifier.h"

#include "common/seeded_bug.h"
#include "control/placement/partner_graph.h"

namespace buddy {

SilentZoneNotifier::SilentZoneNotifier(Runtime& runtime, const ClusterState& state,
                                       HeartbeatMonitor& monitor, ConnectionTable& connections)
    : state_(state),
      monitor_(monitor),
      connections_(connections),
      timer_(runtime.create_timer([this] { send_notices(); })) {}

void SilentZoneNotifier::send_notices() {
  if (is_bug_seeded("standby_announces_no_silent_zone")) return;
  const PartnerGraph partners = build_partner_graph(state_);
  for (const Disk* disk : state_.disks_by_index) {
    const HeartbeatMonitor::Entry& entry = monitor_.get_entry(*disk);
    if (!entry.status.is_reachable || entry.is_zone_silent) continue;
    proto::ControllerMessage message;
    for (const DiskId partner : partners[disk->index]) {
      if (monitor_.get_entry(*state_.disks.find(partner)).is_zone_silent)
        message.add_silent_zone_disks(to_integer(partner));
    }
    if (!message.silent_zone_disks().empty())
      connections_.send_message(entry.connection, FrameType::kControllerMessage, message);
  }
}

}  // namespace buddy
