#include "control/membership/silent_zone_notifier.h"

#include "common/seeded_bug.h"
#include "control/placement/partner_graph.h"

namespace buddy {
namespace {

constexpr Duration kPingCheckInterval = 10ms;

}  // namespace

SilentZoneNotifier::SilentZoneNotifier(Runtime& runtime, const ClusterState& state,
                                       HeartbeatMonitor& monitor, ConnectionTable& connections,
                                       std::function<bool()> is_leader_late)
    : state_(state),
      monitor_(monitor),
      connections_(connections),
      is_leader_late_(std::move(is_leader_late)),
      timer_(runtime.create_timer([this] { send_notices(); })),
      ping_timer_(runtime.create_timer([this] { request_pings(); })) {}

void SilentZoneNotifier::request_pings() {
  if (state_.volumes.size() < ZoneOutage::kMassFailoverCopyCount) return;
  if (!monitor_.get_zone_outage().is_mass_failover_likely() || !is_leader_late_())
    return ping_timer_->start(kPingCheckInterval);
  send_to_partners([this](const Disk& disk, proto::ControllerMessage& message) {
    return monitor_.is_zone_suspected(disk) ? message.mutable_overdue_disks() : nullptr;
  });
}

void SilentZoneNotifier::send_notices() {
  if (is_bug_seeded("standby_announces_no_silent_zone")) return;
  send_to_partners([this](const Disk& disk, proto::ControllerMessage& message) {
    return monitor_.get_entry(disk).is_zone_silent ? message.mutable_silent_zone_disks() : nullptr;
  });
}

void SilentZoneNotifier::send_to_partners(const FieldSelector& select_field) {
  const PartnerGraph partners = build_partner_graph(state_);
  for (const Disk* disk : state_.disks_by_index) {
    const HeartbeatMonitor::Entry& entry = monitor_.get_entry(*disk);
    proto::ControllerMessage message;
    if (!entry.status.is_reachable || select_field(*disk, message) != nullptr) continue;
    for (const DiskId partner : partners[disk->index]) {
      if (auto* field = select_field(*state_.disks.find(partner), message))
        field->Add(to_integer(partner));
    }
    if (message.ByteSizeLong() != 0)
      connections_.send_message(entry.connection, FrameType::kControllerMessage, message);
  }
}

}  // namespace buddy
