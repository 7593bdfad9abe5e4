#pragma once

#include <cstddef>
#include <cstdint>

#include "common/units.h"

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

// Such a fill costs mostly messages.
constexpr bool is_small_fill(uint64_t estimated_bytes) {
  return estimated_bytes < kMiB;
}

// FillOrder.priority. Small fills overtake the others of their flow, because they would otherwise
// all run together just before the deadline.
constexpr uint32_t compute_send_priority(FillPriority priority, uint64_t estimated_bytes) {
  if (priority == FillPriority::kUnavailable) return 0;
  return 2 * static_cast<uint32_t>(priority) - (is_small_fill(estimated_bytes) ? 1 : 0);
}

}  // namespace buddy
