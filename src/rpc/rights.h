#pragma once

// What each role may do. Controllers and servers ask only these functions. See docs/security.md.

#include "rpc/principal.h"

namespace buddy {

enum class Right {
  // Send a leader's heartbeats, and report as a controller.
  kActAsController,
  // Register disks, replicate and re-copy.
  kActAsServer,
  // Send any administrative request.
  kAdminister,
};

bool has_right(const Principal& principal, Right right);

}  // namespace buddy
