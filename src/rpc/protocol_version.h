#pragma once

#include "common/result.h"
#include "common/version.h"

namespace buddy {

// Closes a channel whose two sides have no version in common.
inline constexpr ErrorCode kVersionMismatchCode = ErrorCode::kFailedPrecondition;

}  // namespace buddy
