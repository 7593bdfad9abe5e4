#pragma once

#include <algorithm>
#include <cstddef>

namespace buddy {

// Does nothing if `object` is null.
template <typename Object>
void prefetch_object(const Object* object) {
  constexpr size_t kCacheLineBytes = 64;
  if (object == nullptr) return;
  for (size_t offset = 0; offset < sizeof(Object); offset += kCacheLineBytes) {
    __builtin_prefetch(reinterpret_cast<const char*>(object) + offset);
  }
  // GCC removes the call of a function that only prefetches.
  asm volatile("");
}

// Call it at the start of each step of a loop over the indexes below `count`. At the start of each
// group of indexes it calls `prefetch` for the whole group, so that their cache misses overlap.
template <typename Index, typename Prefetch>
void prefetch_group(Index index, Index count, Prefetch prefetch) {
  constexpr Index kGroupSize = 64;
  if (index % kGroupSize != 0) return;
  for (const Index end = std::min(index + kGroupSize, count); index < end; ++index) prefetch(index);
}

}  // namespace buddy
