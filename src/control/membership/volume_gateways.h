#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "control/state/cluster_state.h"
#include "rpc/control.pb.h"

namespace buddy {

// The gateways at which each volume has attachments, from the primaries' reports of one term. The
// volume's own log decides who may use it, so this may lag.
class VolumeGateways {
 public:
  explicit VolumeGateways(const ClusterState& state) : state_(state) {}

  void add_reports(const Disk& sender, const proto::ServerMessage& message) {
    for (const proto::GatewayReport& report : message.gateway_reports()) {
      const Volume* volume = state_.volumes.find(VolumeId{report.volume()});
      if (volume == nullptr || !volume->is_member(sender.id)) continue;
      (volume->primary == sender.id ? gateways_ : buddy_gateways_)[volume->id].assign(
          report.gateways().begin(), report.gateways().end());
    }
  }
  // A volume that starts in this term has had no attachment, so it needs no first report.
  void handle_volume_change(const Volume& volume) {
    if (!volume.has_started() && !volume.is_unconfirmed) gateways_.try_emplace(volume.id);
  }
  void erase_volume(VolumeId volume) {
    gateways_.erase(volume);
    buddy_gateways_.erase(volume);
  }

  // Empty until the volume's primary has reported.
  std::optional<bool> is_attached(const Volume& volume, const std::string& gateway) const {
    if (!volume.has_started()) return false;
    const auto entry = gateways_.find(volume.id);
    if (entry == gateways_.end()) return std::nullopt;
    return std::ranges::count(entry->second, gateway) > 0;
  }

  // Like is_attached, but until then the buddy's report can admit a lookup. An idle volume whose
  // primary is lost fails over quickly only once a client has its route.
  std::optional<bool> may_look_up(const Volume& volume, const std::string& gateway) const {
    const std::optional<bool> verdict = is_attached(volume, gateway);
    const auto entry = buddy_gateways_.find(volume.id);
    if (verdict.has_value() || entry == buddy_gateways_.end()) return verdict;
    return std::ranges::count(entry->second, gateway) > 0 ? std::optional(true) : std::nullopt;
  }

 private:
  const ClusterState& state_;
  boost::unordered_flat_map<VolumeId, std::vector<std::string>> gateways_;
  // A buddy reports only when it is asked.
  boost::unordered_flat_map<VolumeId, std::vector<std::string>> buddy_gateways_;
};

}  // namespace buddy
