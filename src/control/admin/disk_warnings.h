#pragma once

// The parts of the cluster's status that name a server whose disk needs an operator.

#include "control/membership/registrar.h"

namespace buddy {

// Adds the first few of `warnings`, and the number of the others.
void add_warnings(const char* code, const std::vector<std::string>& warnings,
                  proto::ClusterStatus& status);
// Sets the count of damaged blocks, and adds a warning for each of the first few disks with any.
void describe_damage(const ClusterState& state, proto::ClusterStatus& status);
// Says whether the blocks that no repair has restored are in the live volume or in snapshots.
void describe_damaged_exports(const ClusterState& state, const Volume& volume,
                              proto::VolumeDescription& description);
// Adds the findings about volumes that wait for a vouch, from `status.reasons`, and about those
// that have diverged after one.
void describe_restarts(const ClusterState& state, const std::set<std::string>& awaited_servers,
                       proto::ClusterStatus& status);
// Adds the findings about volumes that wait for a budget or for a spare server, from
// `status.reasons`.
void describe_blocked_volumes(proto::ClusterStatus& status);
// Adds a warning for each of the first few servers whose registration is being refused.
void describe_refusals(const Registrar& registrar, proto::ClusterStatus& status);

}  // namespace buddy
