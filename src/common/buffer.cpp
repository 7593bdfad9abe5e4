#include "common/buffer.h"

#include <algorithm>
#include <bit>

#include "common/buffer_pool.h"
#include "common/check.h"
#include "common/recycling_allocator.h"
#include "common/units.h"

namespace buddy {
namespace {

bool is_pooled(size_t size) {
  return size >= BufferPool::kUnitBytes && size <= BufferPool::kSlabBytes;
}

BufferPool& get_pool() {
  // Never destroyed, because static objects and detached threads may hold buffers.
  static auto* const pool = new BufferPool;
  return *pool;
}

}  // namespace

static_assert(std::endian::native == std::endian::little, "packed structures are little-endian");

Buffer Buffer::allocate(size_t size) {
  if (size == 0) return {};
  if (is_pooled(size)) return {get_pool().allocate_bytes(size), size};
  return {std::allocate_shared_for_overwrite<std::byte[]>(RecyclingAllocator<std::byte>(), size),
          size};
}

Buffer Buffer::allocate_aligned(size_t size) {
  if (is_pooled(size)) return allocate(size);
  const Buffer padded = allocate(size + kBlockBytes - 1);
  return padded.slice(-reinterpret_cast<uintptr_t>(padded.data()) % kBlockBytes, size);
}

Buffer Buffer::allocate_zeroed(size_t size) {
  Buffer buffer = allocate(size);
  std::ranges::fill(buffer.span(), std::byte{0});
  return buffer;
}

Buffer Buffer::copy_from(ByteSpan bytes) {
  Buffer buffer = allocate(bytes.size());
  copy_bytes(bytes, buffer.data());
  return buffer;
}

Buffer Buffer::slice(size_t offset, size_t size) const {
  CHECK(offset <= size_ && size <= size_ - offset);
  return {std::shared_ptr<std::byte[]>(data_, data_.get() + offset), size};
}

}  // namespace buddy
