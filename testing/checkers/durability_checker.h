#pragma once

#include "simulator/cluster/deployment.h"

namespace buddy {

// The first two functions recover copies from snapshots of the disks, so they see only what is
// durable. They skip damaged disks. Any other may have a damaged block only if its own store had a
// read fault, or a fill has sent it a marker for that block.

// Invariant 1: both members hold `sector` of `write`, which is being acknowledged now.
Result<> check_write_is_durable(Deployment& deployment, const Volume& volume, uint64_t sector,
                                WriteId write);

// Invariants 2 and 5, and that each copy holds what its recorded coverage says.
Result<> check_copies(Deployment& deployment, const Volume& volume);

// Records the damage markers in a fill's frame, each of which must stem from a read fault.
Result<> check_sent_markers(Deployment& deployment, const ObservedFrame& frame);

}  // namespace buddy
