#pragma once

// Keeps the small blocks that a thread frees for its next allocations. An event loop allocates and
// frees them for a hundred requests at a time, whereas malloc's thread cache holds seven per size.

#include <cstddef>

namespace buddy {

// Aligned like the result of operator new. The block comes from malloc, so free accepts it too.
void* allocate_recycled(size_t size_bytes);
// `size_bytes` is that of the allocation, which any thread may have made.
void free_recycled(void* address, size_t size_bytes) noexcept;

template <typename Value>
struct RecyclingAllocator {
  using value_type = Value;

  RecyclingAllocator() = default;
  template <typename Other>
  explicit RecyclingAllocator(const RecyclingAllocator<Other>& /*other*/) {}

  Value* allocate(size_t count) {
    return static_cast<Value*>(allocate_recycled(count * sizeof(Value)));
  }
  void deallocate(Value* address, size_t count) { free_recycled(address, count * sizeof(Value)); }
  bool operator==(const RecyclingAllocator&) const = default;
};

}  // namespace buddy
