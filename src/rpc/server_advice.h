#pragma once

#include <algorithm>
#include <cstdint>

namespace buddy {

// A member's processor, as one volume should see it. A higher value takes precedence.
enum class ProcessorAdvice : uint64_t {
  kSpare,
  kBusy,        // Smaller parts would lengthen its queue.
  kAboveShare,  // It is saturated, and the volume causes more than the mean share of that.
};

// What a member tells a volume's client about its scarce resources.
struct ServerAdvice {
  void merge(const ServerAdvice& other) {
    is_contended |= other.is_contended;
    max_part_bytes = std::min(max_part_bytes, other.max_part_bytes);
    processor = std::max(processor, other.processor);
  }

  uint32_t is_contended = 0;  // 1 if another volume is active on the disk.
  // An operation cannot be interrupted, so a longer one would delay that volume.
  uint32_t max_part_bytes = UINT32_MAX;
  ProcessorAdvice processor = ProcessorAdvice::kSpare;
};

}  // namespace buddy
