#include "daemon/prefaulted_heap.h"

#include <malloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>

namespace buddy {
namespace {

constexpr size_t kPageBytes = 2 * kMiB;
constexpr size_t kHeapBytes = 1536 * kMiB;
constexpr size_t kBytesPerVolume = 2 * kKiB;
constexpr Duration kPopulateInterval = 50ms;

}  // namespace

uintptr_t reserve_huge_page_heap(size_t size_bytes) {
  mallopt(M_MMAP_MAX, 0);
  mallopt(M_TRIM_THRESHOLD, -1);
  const std::unique_ptr<void, decltype(&free)> heap(aligned_alloc(kPageBytes, size_bytes), free);
  const auto address = reinterpret_cast<uintptr_t>(heap.get());
  if (heap) madvise(heap.get(), size_bytes, MADV_HUGEPAGE);
  return address;
}

void populate_heap(uintptr_t address, size_t size_bytes) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the range belongs to the allocator again.
  madvise(reinterpret_cast<void*>(address), size_bytes, MADV_POPULATE_WRITE);
}

PrefaultedHeap::PrefaultedHeap(Runtime& runtime, std::function<size_t()> get_volume_count)
    : get_volume_count_(std::move(get_volume_count)),
      timer_(runtime.create_timer([this] { populate_page(); })) {
  start_address_ = reserve_huge_page_heap(kHeapBytes);
  if (start_address_ != 0) timer_->start(kPopulateInterval);
}

void PrefaultedHeap::populate_page() {
  const size_t target_bytes = std::min(get_volume_count_() * kBytesPerVolume, kHeapBytes);
  if (populated_bytes_ + kPageBytes <= target_bytes) {
    populate_heap(start_address_ + populated_bytes_, kPageBytes);
    populated_bytes_ += kPageBytes;
  }
  timer_->start(kPopulateInterval);
}

}  // namespace buddy
