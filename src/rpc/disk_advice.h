#pragma once

#include <algorithm>
#include <cstdint>

namespace buddy {

// What a member's DiskScheduler tells a volume's client.
struct DiskAdvice {
  void merge(const DiskAdvice& other) {
    is_contended |= other.is_contended;
    max_part_bytes = std::min(max_part_bytes, other.max_part_bytes);
  }

  uint32_t is_contended = 0;  // 1 if another volume is active on the disk.
  // An operation cannot be interrupted, so a longer one would delay that volume.
  uint32_t max_part_bytes = UINT32_MAX;
};

}  // namespace buddy
