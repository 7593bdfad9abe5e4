#pragma once

// Waits until started processes have joined their cluster. Both functions fail at once, with the
// end of its log, if one of them exits.

#include "cli/cluster/local_cluster.h"

namespace buddy {

// Waits for the leaders, and for every server and etcd member among `started`, so that the cluster
// tolerates the loss of a zone from then on.
Result<> wait_until_ready(const LocalCluster& cluster, const LocalCluster::ProcessList& started,
                          Duration timeout);

// Waits briefly for the etcd members among `started`. It is no error if they do not serve, since
// they may need members that are stopped or cut off.
Result<> wait_for_etcd_members(const LocalCluster& cluster,
                               const LocalCluster::ProcessList& started);

}  // namespace buddy
