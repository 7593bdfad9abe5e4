#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "common/units.h"

namespace buddy {

// Allocates large buffers from slabs of one transparent huge page. Such a buffer is physically
// contiguous, so direct I/O pins one page and sends the device one segment, and reusing it causes
// no page fault. Thread-safe. See journal/decisions/data-path.md.
class BufferPool {
 public:
  static constexpr size_t kUnitBytes = 64 * kKiB;
  static constexpr size_t kSlabBytes = 2 * kMiB;
  // Further empty slabs are returned to the operating system.
  static constexpr size_t kMaxEmptySlabCount = 16;

  BufferPool() = default;
  BufferPool(const BufferPool&) = delete;
  BufferPool& operator=(const BufferPool&) = delete;
  // All buffers must have been freed.
  ~BufferPool();

  // Uninitialized and aligned to kUnitBytes. `size_bytes` is between 1 and kSlabBytes.
  std::shared_ptr<std::byte[]> allocate_bytes(size_t size_bytes);
  size_t get_slab_count();

 private:
  // One bit per unit of a slab.
  using UnitMask = uint32_t;

  struct Slab {
    std::byte* address = nullptr;
    UnitMask used_units = 0;
  };

  // Returns the address of the first of `unit_count` consecutive units, which are now in use.
  std::byte* reserve_units(size_t unit_count);
  void release_units(std::byte* address, size_t unit_count);

  std::mutex mutex_;
  std::vector<Slab> slabs_;
};

}  // namespace buddy
