#pragma once

#include <functional>
#include <string>

#include "cli/cluster/local_cluster.h"

namespace buddy {

struct RestartOptions {
  bool skips_gateways = false;
  // For each wait: until a group may stop, and until it has joined again.
  Duration timeout = 5min;
  std::function<void(const std::string&)> report_progress;
};

// Restarts the running processes: each etcd member, each controller, each rack of servers, and each
// gateway. packaging/buddy-rolling-restart does the same over ssh.
Result<> restart_in_turn(const LocalCluster& cluster, const RestartOptions& options);

}  // namespace buddy
