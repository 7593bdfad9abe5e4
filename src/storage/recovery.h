#pragma once

#include "storage/engine.h"

namespace buddy::storage {

// Formats an empty file, or restores the checkpoint and replays the log. When the task finishes,
// the restored state is durable and the engine is ready. Errors fail the engine's device.
Task<> recover_store(Engine& engine, Runtime& runtime, StoreOptions options);

}  // namespace buddy::storage
