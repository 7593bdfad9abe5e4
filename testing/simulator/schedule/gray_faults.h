#pragma once

#include "simulator/schedule/faults.h"

namespace buddy {

// Makes a member's disk or links much slower than its peers', within the stall bound's conditions,
// and runs the cluster until that server is a suspect or should have become one. The other faults
// are too short for that. The cluster has a volume.
FaultRepair run_gray_fault(SimulatedCluster& cluster);

// A schedule's slower model of disk is a fault if too few servers have it, and then keeps their
// volumes away for server_wait_seconds. This gives those servers the faster model.
void repair_outlier_disks(SimulatedCluster& cluster);

}  // namespace buddy
