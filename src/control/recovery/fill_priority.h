#pragma once

#include <cstddef>
#include <cstdint>

namespace buddy {

// Most urgent first.
enum class FillPriority : uint8_t {
  kUnavailable,
  // Data with one surviving copy, or a volume with too many retained copies.
  kUnderReplicated,
  kReplay,
  kFullCopy,
  kDrain,
  kClone,
  kRebalance,
};

inline constexpr size_t kFillPriorityCount = 7;

}  // namespace buddy
