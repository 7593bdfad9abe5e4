#include "checkers/host_checker.h"

#include <algorithm>

#include "checkers/violation.h"

namespace buddy {

bool has_members_on_one_host(Deployment& deployment, const Volume& volume) {
  // A placeholder has the address of the other member.
  const auto& disks = deployment.get_state().disks;
  return !disks.find(volume.primary)->is_placeholder && !disks.find(volume.buddy)->is_placeholder &&
         deployment.get_server(volume.primary).get_physical_host() ==
             deployment.get_server(volume.buddy).get_physical_host();
}

HostChecker::HostChecker(Deployment& deployment) : deployment_(deployment) {
  deployment.add_state_observer([this] { check_new_pairs(); });
}

void HostChecker::check_new_pairs() {
  const ClusterState& state = deployment_.get_state();
  for (const auto& [id, volume] : state.volumes) {
    // Until a restore has confirmed a volume, its record may name one disk twice.
    if (volume.is_unconfirmed) continue;
    const std::pair<DiskId, DiskId> pair = std::minmax(volume.primary, volume.buddy);
    if (std::exchange(pairs_[id], pair) == pair || !has_members_on_one_host(deployment_, volume))
      continue;
    deployment_.get_observations().record_result(
        make_violation("two hosts: both members are on {} ({})",
                       deployment_.get_server(volume.primary).get_physical_host(),
                       describe_volume(state, volume)));
  }
}

}  // namespace buddy
