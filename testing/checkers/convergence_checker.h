#pragma once

#include "simulator/cluster/deployment.h"

namespace buddy {

// Whether the control log records exactly two copies, both complete members.
bool is_synchronized(const Volume& volume);

// Invariant 6, for use once the faults have stopped: every volume is synchronized, its members are
// running, and no running server holds any other copy.
Result<> check_convergence(Deployment& deployment);

}  // namespace buddy
