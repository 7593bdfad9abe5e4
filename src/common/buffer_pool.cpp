#include "common/buffer_pool.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>

#include "common/check.h"

namespace buddy {
namespace {

constexpr size_t kSlabBytes = BufferPool::kSlabBytes;

uint32_t make_unit_mask(size_t first_unit, size_t unit_count) {
  return static_cast<uint32_t>(((uint64_t{1} << unit_count) - 1) << first_unit);
}

// Returns the mask of the units at which `unit_count` consecutive free units start.
uint32_t find_free_runs(uint32_t used_units, size_t unit_count) {
  uint32_t starts = ~used_units;
  for (size_t length = 1; length < unit_count && starts != 0; ++length) starts &= starts >> 1;
  return starts;
}

std::byte* map_slab() {
  // Twice the size, because kernels before 6.7 do not align anonymous mappings to huge pages.
  auto* mapping = static_cast<std::byte*>(
      mmap(nullptr, 2 * kSlabBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  const size_t padding_bytes = -reinterpret_cast<uintptr_t>(mapping) % kSlabBytes;
  std::byte* address = mapping + padding_bytes;
  if (padding_bytes > 0) munmap(mapping, padding_bytes);
  munmap(address + kSlabBytes, kSlabBytes - padding_bytes);
  madvise(address, kSlabBytes, MADV_HUGEPAGE);
  ASAN_POISON_MEMORY_REGION(address, kSlabBytes);
  return address;
}

void unmap_slab(std::byte* address) {
  ASAN_UNPOISON_MEMORY_REGION(address, kSlabBytes);
  munmap(address, kSlabBytes);
}

}  // namespace

BufferPool::~BufferPool() {
  for (const Slab& slab : slabs_) unmap_slab(slab.address);
}

std::shared_ptr<std::byte[]> BufferPool::allocate_bytes(size_t size_bytes) {
  CHECK(size_bytes > 0 && size_bytes <= kSlabBytes);
  const size_t unit_count = divide_rounding_up(size_bytes, kUnitBytes);
  std::byte* address = reserve_units(unit_count);
  ASAN_UNPOISON_MEMORY_REGION(address, size_bytes);
  return {address, [this, unit_count](std::byte* freed) { release_units(freed, unit_count); }};
}

size_t BufferPool::get_slab_count() {
  const std::lock_guard lock(mutex_);
  return slabs_.size();
}

std::byte* BufferPool::reserve_units(size_t unit_count) {
  const std::lock_guard lock(mutex_);
  // First fit keeps the working set in few slabs.
  auto slab = std::ranges::find_if(slabs_, [unit_count](const Slab& candidate) {
    return find_free_runs(candidate.used_units, unit_count) != 0;
  });
  if (slab == slabs_.end()) slab = slabs_.insert(slab, {.address = map_slab()});
  const size_t first_unit = std::countr_zero(find_free_runs(slab->used_units, unit_count));
  slab->used_units |= make_unit_mask(first_unit, unit_count);
  return slab->address + first_unit * kUnitBytes;
}

void BufferPool::release_units(std::byte* address, size_t unit_count) {
  ASAN_POISON_MEMORY_REGION(address, unit_count * kUnitBytes);
  const size_t offset_bytes = reinterpret_cast<uintptr_t>(address) % kSlabBytes;
  const std::lock_guard lock(mutex_);
  const auto slab = std::ranges::find(slabs_, address - offset_bytes, &Slab::address);
  slab->used_units &= ~make_unit_mask(offset_bytes / kUnitBytes, unit_count);
  if (slab->used_units != 0) return;
  const auto empty_count = static_cast<size_t>(std::ranges::count(slabs_, 0U, &Slab::used_units));
  if (empty_count <= kMaxEmptySlabCount) return;
  unmap_slab(slab->address);
  slabs_.erase(slab);
}

}  // namespace buddy
