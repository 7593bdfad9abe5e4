#pragma once

#include <vector>

#include "control/state/cluster_state.h"

namespace buddy {

// By Disk::index, each disk's partners in ascending order. The relation is symmetric.
using PartnerGraph = std::vector<std::vector<DiskId>>;

// A function of the registered servers alone, so every leader computes the same graph.
//
// Each zone's disks lie on a ring, ordered by a hash of their names. A disk's partners are its
// nearest disks on the other zones' rings, at most partner_count in all. So a joining server shifts
// few links, and two partners of one disk are often partners of each other.
PartnerGraph build_partner_graph(const ClusterState& state);

}  // namespace buddy
