#pragma once

// The one judgment of the cluster's health. `buddy status`, the dashboard and the alert rules only
// display it.

#include <set>
#include <string>
#include <vector>

#include "rpc/admin.pb.h"

namespace buddy {

// What the verdict needs beyond a ClusterStatus.
struct HealthEvidence {
  bool has_leader = true;
  bool is_starting = false;
  bool is_log_slow = false;
  // No server has registered, and one ignores this leader because it has followed a later term.
  bool may_replace_lost_cluster = false;
  // Controllers know their peers and etcd's members; false where they are simulated.
  bool are_processes_known = false;
  bool has_library_client = false;
  // Why a peer was refused recently for its protocol version, or empty.
  std::string version_refusal;
  // Those that are neither up nor removed.
  std::vector<proto::ServerSummary> troubled_servers;
  // The servers for which restarted members wait.
  std::set<std::string> awaited_servers;
  uint64_t same_zone_volume_count = 0;
  std::string same_zone_example;  // "NAME on SERVER and SERVER"
  uint64_t same_host_volume_count = 0;
  std::string same_host_example;  // "NAME on SERVER and SERVER of HOST"
  // Of the servers that are not removed.
  std::set<std::string> physical_hosts;
  uint64_t smallest_volume_bytes = 0;
  // Of the disks that can take new copies.
  uint64_t usable_capacity_bytes = 0;
  uint64_t largest_disk_bytes = 0;
  uint64_t largest_new_volume_bytes = 0;
};

// Adds to the findings that `status` already has, and sets its verdict and warnings. A warning that
// `status` has without a finding becomes one.
void assess_cluster(const HealthEvidence& evidence, proto::ClusterStatus& status);

void add_finding(proto::ClusterStatus& status, proto::Verdict severity, std::string code,
                 std::string message);

}  // namespace buddy
