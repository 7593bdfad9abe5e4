#pragma once

#include "storage/engine.h"

namespace buddy::storage {

// Merges the deltas into the index, runs one slice of cleaning, makes the result the start of
// recovery, and frees the segments that it no longer needs. Mutations and queries continue
// meanwhile. Nothing that the previous checkpoint refers to is overwritten before both superblocks
// name the new one. One checkpoint runs at a time. Returns MergePlan::has_deferred_merges.
Task<bool> write_checkpoint(Engine& engine, MergePolicy policy);

// Restores the checkpoint that the superblock names, except for the trees of an old version, and
// returns its manifest. Tail entries get no data.
Task<Manifest> load_checkpoint(Engine& engine);

}  // namespace buddy::storage
