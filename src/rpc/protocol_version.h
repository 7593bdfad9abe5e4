#pragma once

#include <cstdint>

#include "common/result.h"

namespace buddy {

// The protocol versions that a process speaks. A channel uses the highest one that both sides have.
struct VersionRange {
  uint16_t max = 0;  // First, because a peer of protocol 6 or earlier reads only this field.
  uint16_t min = 0;

  bool operator==(const VersionRange&) const = default;
};

inline constexpr VersionRange kProtocolVersions{.max = 7, .min = 7};

// Closes a channel whose two sides have no version in common.
inline constexpr ErrorCode kVersionMismatchCode = ErrorCode::kFailedPrecondition;

}  // namespace buddy
