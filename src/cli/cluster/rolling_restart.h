#pragma once

#include <functional>
#include <string>

#include "cli/cluster/local_cluster.h"

namespace buddy {

struct RestartOptions {
  // For each wait: until a group may stop, and until it has joined again.
  Duration timeout = 5min;
  std::function<void(const std::string&)> report_progress;
};

// Restarts those of `processes` that run: each etcd member, each controller, each rack of servers,
// and each gateway, which keeps its connections. packaging/buddy-rolling-restart does the same over
// ssh.
Result<> restart_in_turn(const LocalCluster& cluster, const LocalCluster::ProcessList& processes,
                         const RestartOptions& options);

}  // namespace buddy
