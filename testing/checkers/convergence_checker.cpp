#include "checkers/convergence_checker.h"

#include <algorithm>

#include "checkers/host_checker.h"
#include "checkers/violation.h"
#include "storage/format.h"

namespace buddy {
namespace {

Result<> check_members(Deployment& deployment, const Volume& volume) {
  if (!is_synchronized(volume) || has_members_on_one_host(deployment, volume)) {
    return make_violation("convergence: {}", describe_volume(deployment.get_state(), volume));
  }
  if (deployment.get_state().has_damaged_member(volume)) {
    return make_violation("convergence: a damaged block of volume {} is not repaired", volume.id);
  }
  for (const Copy& copy : volume.copies) {
    const SimulatedServer& server = deployment.get_server(copy.disk);
    if (std::ranges::count(server.list_stores(), copy.disk, &Store::get_disk_id) == 0) {
      return make_violation("convergence: the disk of volume {} on {} is absent", volume.id,
                            server.get_name());
    }
  }
  return {};
}

}  // namespace

bool is_synchronized(const Volume& volume) {
  return volume.has_started() && volume.copies.size() == 2 && volume.is_complete(volume.primary) &&
         volume.is_complete(volume.buddy);
}

Result<> check_convergence(Deployment& deployment) {
  const ClusterState& state = deployment.get_state();
  for (const auto& [id, volume] : state.volumes) RETURN_IF_ERROR(check_members(deployment, volume));
  const Observations& observations = deployment.get_observations();
  for (const DiskId id : observations.displaced_disks) {
    const Disk* disk = state.disks.find(id);
    if ((disk != nullptr && !disk->is_lost) || observations.damaged_disks.contains(id)) continue;
    return make_violation("convergence: the intact disk {:016x} stays lost", id);
  }
  for (const SimulatedServer& server : deployment.get_servers()) {
    for (const Store* store : server.list_stores()) {
      // The new store of a removed server is never admitted, and so never learns the version.
      if (state.disks.find(store->get_disk_id()) != nullptr &&
          store->get_format_version() != storage::get_format_version(state.cluster_version)) {
        return make_violation("convergence: {} has store format {} in cluster version {}",
                              server.get_name(), store->get_format_version(),
                              state.cluster_version);
      }
      for (const VolumeId id : store->list_copies()) {
        const Volume* volume = state.volumes.find(id);
        if (volume != nullptr && volume->is_member(store->get_disk_id())) continue;
        return make_violation("convergence: {} still holds a copy of volume {}", server.get_name(),
                              id);
      }
    }
  }
  return {};
}

}  // namespace buddy
