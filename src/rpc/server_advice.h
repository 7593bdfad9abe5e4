#pragma once

#include <algorithm>
#include <cstdint>

namespace buddy {

// What a member tells a volume's client about its scarce resources.
struct ServerAdvice {
  void merge(const ServerAdvice& other) {
    is_contended |= other.is_contended;
    max_part_bytes = std::min(max_part_bytes, other.max_part_bytes);
    is_processor_busy |= other.is_processor_busy;
  }

  uint32_t is_contended = 0;  // 1 if another volume is active on the disk.
  // An operation cannot be interrupted, so a longer one would delay that volume.
  uint32_t max_part_bytes = UINT32_MAX;
  // 1 if the member's event loop is so busy that smaller parts would lengthen its queue.
  uint64_t is_processor_busy = 0;
};

}  // namespace buddy
