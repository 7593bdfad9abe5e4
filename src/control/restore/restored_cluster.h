#pragma once

#include "control/state/cluster_state.h"

namespace buddy {

// The cluster entry that continues `state` after an unknown number of its successors' records were
// lost. `highest_term` is the highest term that any process is known to have seen, and
// `cell_count` is that of ControllerOptions.
proto::ClusterEntry make_restored_cluster(const ClusterState& state, uint64_t highest_term,
                                          uint32_t cell_count, uint64_t random_value);

}  // namespace buddy
