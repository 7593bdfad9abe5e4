#pragma once

#include <cstdint>

#include <boost/dynamic_bitset.hpp>

namespace buddy {

// Hands out the lowest positive integer that is not in use.
class SlotAllocator {
 public:
  uint32_t allocate_slot() {
    const auto slot = static_cast<uint32_t>(std::min(free_slots_.find_first(), free_slots_.size()));
    reserve_slot(slot);
    return slot;
  }

  void reserve_slot(uint32_t slot) {
    if (slot >= free_slots_.size()) free_slots_.resize(slot + 1, true);
    free_slots_.reset(slot);
  }

  // `slot` is 0, or has been allocated or reserved.
  void release_slot(uint32_t slot) {
    if (slot != 0) free_slots_.set(slot);
  }

 private:
  boost::dynamic_bitset<> free_slots_{1};
};

}  // namespace buddy
