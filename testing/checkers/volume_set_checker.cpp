#include "checkers/volume_set_checker.h"

#include "checkers/violation.h"

namespace buddy {

VolumeSetChecker::VolumeSetChecker(Deployment& deployment) : deployment_(deployment) {
  deployment.add_state_observer(
      [this] { deployment_.get_observations().record_result(check_changes()); });
}

Result<> VolumeSetChecker::check_changes() {
  const ClusterState& state = deployment_.get_state();
  SimulatedAdministrator& administrator = deployment_.get_administrator();
  const bool was_wiped = deployment_.get_observations().was_control_plane_wiped;
  const auto is_deleted = [&](const auto& entry) {
    return was_wiped ? state.is_deleted(entry.first) : state.volumes.find(entry.first) == nullptr;
  };
  for (const auto& entry : volume_names_) {
    if (!is_deleted(entry)) continue;
    if (!was_wiped) deleted_volumes_.insert(entry.first);
    if (!administrator.claim_deletion(entry.second)) {
      return make_violation("requested once: no request justifies the deletion of {}",
                            entry.second);
    }
  }
  std::erase_if(volume_names_, is_deleted);
  for (const auto& [id, volume] : state.volumes) {
    record_size(volume);
    // The leader creates and deletes these by itself.
    if (volume.get_lineage().has_import()) continue;
    // A restore may rename a volume, and undoes a deletion that no server has executed.
    if (was_wiped &&
        (volume.is_unconfirmed || volume_names_.contains(id) || deleted_volumes_.erase(id) > 0)) {
      volume_names_[id] = volume.name;
    } else if (volume.is_unconfirmed) {
      return make_violation("requested once: {} is unconfirmed without a restore", volume.name);
    }
    if (volume_names_.emplace(id, volume.name).second &&
        !administrator.claim_creation(volume.name)) {
      return make_violation("requested once: no request justifies the creation of {}", volume.name);
    }
  }
  return {};
}

void VolumeSetChecker::record_size(const Volume& volume) {
  Observations& observations = deployment_.get_observations();
  uint64_t& max_size_bytes = max_sizes_[volume.id];
  max_size_bytes = std::max(max_size_bytes, volume.size_bytes);
  if (!observations.was_control_plane_wiped || volume.is_unconfirmed ||
      volume.size_bytes == max_size_bytes) {
    return;
  }
  uint64_t& size_bytes =
      observations.reverted_sizes.try_emplace(volume.id, volume.size_bytes).first->second;
  size_bytes = std::min(size_bytes, volume.size_bytes);
}

}  // namespace buddy
