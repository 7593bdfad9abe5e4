#pragma once

#include <span>
#include <string_view>

#include "control/leader_context.h"

namespace buddy {

// Fails if recording `disks`, which belong to `server`, as lost would discard acknowledged data,
// or what may be the only intact version of a damaged block. The error names the volumes and ends
// with `remedy`.
Result<> check_no_last_copy(LeaderContext& context, const ServerRecord& server,
                            std::span<const DiskId> disks, std::string_view remedy);

}  // namespace buddy
