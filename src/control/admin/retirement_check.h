#pragma once

// Whether a server's disks may be discarded: the conditions of an unforced removal, and of the end
// of a drain. Each error names the volumes.

#include "control/restore/volume_confirmer.h"

namespace buddy {

// Fails if the server may hold the only copy of acknowledged data.
Result<> check_removal(const LeaderContext& context, const VolumeConfirmer& confirmer,
                       const ServerRecord& server);

// For a server without recorded copies. Fails until no volume needs anything that it holds, or that
// it held on a disk that is now lost.
Result<> check_drained(const LeaderContext& context, const VolumeConfirmer& confirmer,
                       const ServerRecord& server);

}  // namespace buddy
