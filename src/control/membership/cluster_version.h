#pragma once

// When the leader raises the cluster version. It does so only to one that every process supports.

#include "control/leader_context.h"
#include "rpc/admin.pb.h"

namespace buddy {

// `status` has the processes and the version counts.
proto::UpgradeStatus describe_upgrade(const LeaderContext& context,
                                      const proto::ClusterStatus& status);

// Fails with the names of the processes that the next version would exclude.
Result<> check_finalization(const proto::UpgradeStatus& upgrade, bool is_forced);

// A server has seen `version`. If a restore has undone its finalization, this repeats it.
Result<> adopt_cluster_version(LeaderContext& context, ClusterVersion version);

}  // namespace buddy
