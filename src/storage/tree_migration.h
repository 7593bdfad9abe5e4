#pragma once

#include "storage/engine.h"

namespace buddy::storage {

// Converts the radix trees of a manifest of version 1 or 2 to sorted runs, and installs them. It
// overwrites nothing that the manifest refers to, so it starts again after a crash, until a
// checkpoint has followed it.
Task<> migrate_trees(Engine& engine, const Manifest& manifest);

}  // namespace buddy::storage
