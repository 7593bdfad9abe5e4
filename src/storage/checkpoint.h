#pragma once

#include "storage/engine.h"

namespace buddy::storage {

// Merges the deltas into the trees, runs one slice of cleaning, makes the result the start of
// recovery, and frees the segments that it no longer needs. Mutations and queries continue
// meanwhile. Nothing that the previous checkpoint refers to is overwritten before both superblocks
// name the new one. One checkpoint runs at a time.
Task<> write_checkpoint(Engine& engine);

// Restores the checkpoint that the superblock names. Tail entries get no data.
Task<> load_checkpoint(Engine& engine);

}  // namespace buddy::storage
