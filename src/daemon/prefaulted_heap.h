#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "runtime/runtime.h"

namespace buddy {

// Makes the allocator take its next `size_bytes` from huge pages. Returns their address, or 0.
uintptr_t reserve_huge_page_heap(size_t size_bytes);
void populate_heap(uintptr_t address, size_t size_bytes);

// Keeps the allocator inside address space that is marked for huge pages, and populates as much of
// it as a leader needs. A failover visits most volumes in random order, which misses the TLB with
// 4 KiB pages, and allocates about 100 MB, whose first use takes 0.35 s on a virtual machine.
class PrefaultedHeap {
 public:
  PrefaultedHeap(Runtime& runtime, std::function<size_t()> get_volume_count);

 private:
  void populate_page();

  const std::function<size_t()> get_volume_count_;
  uintptr_t start_address_ = 0;
  size_t populated_bytes_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
