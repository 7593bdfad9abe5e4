#pragma once

#include "simulator/schedule/lineage_workload.h"

namespace buddy {

// Takes a backup under load and faults, destroys the control plane later, perhaps together with the
// servers' power and with one disk rolled back, and follows the runbook's restore. Every volume
// that was not deleted must return with its name and its acknowledged writes.
// Clients mostly keep running, and the control plane may be lost a second time.
// `lineage` is null, or has finished and is resumed. `before_loss` runs once the backup is taken,
// before the last requests are awaited.
Result<> run_control_plane_restore(SimulatedCluster& cluster, LineageWorkload* lineage,
                                   const std::function<void()>& before_loss = {});

}  // namespace buddy
