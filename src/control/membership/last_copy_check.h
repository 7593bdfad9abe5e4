#pragma once

#include <span>
#include <string>
#include <string_view>

#include "control/leader_context.h"

namespace buddy {

// Fails if recording `disks`, which belong to `server`, as lost would discard acknowledged data, or
// what may be its only intact version. The error names the volumes, and ends with `remedy`.
//
// Another copy counts only while its disk is reachable, because an absent one may have failed. A
// member that has restarted since its last epoch counts only with a vouch, because its partner's
// log alone can show that its disk is old. Unconfirmed volumes are left to the caller.
//
// `is_replacement` means that the server has registered another disk instead. If the previous one
// had registered since that epoch too, its server has rejected it, and it can show nothing.
Result<> check_no_last_copy(const LeaderContext& context, const ServerRecord& server,
                            std::span<const DiskId> disks, bool is_replacement,
                            std::string_view remedy);

// The error of such a check: "server NAME `holding` of N volume(s): NAMES; `remedy`". Succeeds if
// `volume_names` is empty.
Result<> refuse_for_volumes(const ServerRecord& server, std::string_view holding,
                            const std::vector<std::string>& volume_names, std::string_view remedy);

}  // namespace buddy
