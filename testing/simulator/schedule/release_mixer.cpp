#include "simulator/schedule/release_mixer.h"

#include <algorithm>

namespace buddy {

ReleaseMixer::ReleaseMixer(SimulatedCluster& cluster, VersionRange old_versions,
                           VersionRange new_versions)
    : cluster_(cluster),
      old_versions_(old_versions),
      new_versions_(new_versions),
      random_(cluster.get_world().get_random()),
      mixing_end_time_(cluster.get_world().get_time() + random_.generate_between(0s, 20s)),
      step_event_(cluster.get_world(), nullptr, [this] { take_step(); }) {
  step_event_.start(0s);
}

void ReleaseMixer::take_step() {
  if (cluster_.get_state().cluster_version == new_versions_.max) {
    ++cluster_.get_observations().counters["upgrade.finalized"];
    return;
  }
  const std::vector<SimulatedProcess*> processes = cluster_.list_processes();
  if (cluster_.get_world().get_time() < mixing_end_time_) {
    step_event_.start(random_.generate_between(0s, 1s));
    return install_release(*random_.select_element(processes),
                           random_.generate_bool(0.6) ? new_versions_ : old_versions_);
  }
  step_event_.start(random_.generate_between(0s, 500ms));
  const auto outdated = std::ranges::find_if(processes, [this](const SimulatedProcess* process) {
    return process->get_host().get_versions() == old_versions_;
  });
  if (outdated != processes.end()) return install_release(**outdated, new_versions_);
  if (cluster_.get_administrator().is_idle())
    cluster_.get_administrator().submit_request(make_finalize_request(/*is_forced=*/true));
}

void ReleaseMixer::install_release(SimulatedProcess& process, VersionRange versions) {
  if (process.get_host().get_versions() == versions || process.get_host().is_paused()) return;
  cluster_.record_fault(versions == old_versions_ ? "downgrade" : "upgrade", process.get_name());
  process.install_release(versions);
}

}  // namespace buddy
