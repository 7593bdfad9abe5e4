#pragma once

#include "storage/engine.h"

namespace buddy::storage {

// Converts the radix trees of a manifest of version 1 or 2 to sorted runs, and writes a
// checkpoint. Before that checkpoint's superblock it changes only free segments, so a failure
// leaves a store of the old version. The pool has not started.
Task<> migrate_trees(Engine& engine, const Manifest& manifest);

}  // namespace buddy::storage
