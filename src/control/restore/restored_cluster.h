#pragma once

#include "control/state/cluster_state.h"

namespace buddy {

// The cluster entry that continues `state` after an unknown number of its successors' records were
// lost. `highest_term` is the highest term that any process is known to have seen.
proto::ClusterEntry make_restored_cluster(const ClusterState& state, uint64_t highest_term,
                                          uint64_t random_value);
// The restored_term of the cluster that has assigned `id`, or 0 if that had never been restored.
uint64_t get_restored_term(VolumeId id);

}  // namespace buddy
