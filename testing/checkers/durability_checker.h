#pragma once

#include "simulator/cluster/deployment.h"

namespace buddy {

// Both functions recover copies from snapshots of the disks, so they see only what is durable. They
// skip damaged disks.

// Invariant 1: `disk` holds `sector` of `write`, which is being acknowledged now.
Result<> check_write_is_durable(Deployment& deployment, VolumeId volume, DiskId disk,
                                uint64_t sector, WriteId write);

// Invariants 2 and 5, and that each copy holds what its recorded coverage says.
Result<> check_copies(Deployment& deployment, const Volume& volume);

}  // namespace buddy
