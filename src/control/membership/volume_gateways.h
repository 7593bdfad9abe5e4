#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "control/state/cluster_state.h"
#include "rpc/control.pb.h"
#include "rpc/rights.h"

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
      if (volume->primary == sender.id) record_detached_gateways(volume->id, report);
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
    detached_gateways_.erase(volume);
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

  // Whether `peer` has the right to the data of `volume`. Empty until a member has reported.
  std::optional<bool> may_use_volume(const Principal& peer, const Volume& volume) const {
    if (has_right(peer, Right::kUseAnyVolume)) return true;
    return may_use_volumes(peer) ? may_look_up(volume, peer.name) : false;
  }

  // Whether one of the volume's latest detaches in this term has ended the right of `peer`.
  bool was_detached(const Principal& peer, const Volume& volume) const {
    const auto entry = detached_gateways_.find(volume.id);
    return entry != detached_gateways_.end() && std::ranges::count(entry->second, peer.name) > 0;
  }

  // A stall changes only the status, so it needs a known right. A contest prevents a wrong
  // takeover, so it counts unless the key is known to lack the right.
  void remove_foreign_reports(const Principal& peer, proto::RouteRequest& request) const {
    const auto keep_permitted = [&](auto& ids, bool is_unknown_permitted) {
      const auto is_foreign = [&](uint64_t id) {
        const Volume* volume = state_.volumes.find(VolumeId{id});
        return volume == nullptr || !may_use_volume(peer, *volume).value_or(is_unknown_permitted);
      };
      ids.erase(std::remove_if(ids.begin(), ids.end(), is_foreign), ids.end());
    };
    keep_permitted(*request.mutable_stalled_volumes(), false);
    if (!has_right(peer, Right::kManageVolumes))
      keep_permitted(*request.mutable_contested_volumes(), true);
  }

 private:
  static constexpr size_t kMaxDetachedGatewayCount = 16;

  void record_detached_gateways(VolumeId volume, const proto::GatewayReport& report) {
    const auto entry = gateways_.find(volume);
    if (entry == gateways_.end()) return;
    for (const std::string& gateway : entry->second) {
      if (std::ranges::count(report.gateways(), gateway) > 0) continue;
      std::vector<std::string>& detached = detached_gateways_[volume];
      if (detached.size() == kMaxDetachedGatewayCount) detached.erase(detached.begin());
      detached.push_back(gateway);
    }
  }

  const ClusterState& state_;
  boost::unordered_flat_map<VolumeId, std::vector<std::string>> gateways_;
  // A buddy reports only when it is asked.
  boost::unordered_flat_map<VolumeId, std::vector<std::string>> buddy_gateways_;
  boost::unordered_flat_map<VolumeId, std::vector<std::string>> detached_gateways_;
};

}  // namespace buddy
