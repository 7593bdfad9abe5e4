#include "common/recycling_allocator.h"

#include <sanitizer/asan_interface.h>

#include <array>
#include <new>
#include <utility>

#include "common/units.h"

namespace buddy {
namespace {

constexpr size_t kClassBytes = 64;
#if defined(__SANITIZE_ADDRESS__) || __has_feature(address_sanitizer)
// The sanitizer must see every allocation with its exact size.
constexpr size_t kClassCount = 1;
#else
// Up to an aligned block with its padding.
constexpr size_t kClassCount = 2 * kBlockBytes / kClassBytes + 2;
#endif
constexpr size_t kMaxCachedBytes = 4 * kMiB;

struct FreeBlock {
  FreeBlock* next;
};

class BlockCache {
 public:
  void disable_caching() {
    free_all_blocks();
    max_cached_bytes_ = 0;
  }

  void* allocate_block(size_t size_class) {
    FreeBlock*& first = free_lists_[size_class];
    if (first == nullptr) return operator new(size_class* kClassBytes);
    cached_bytes_ -= size_class * kClassBytes;
    return std::exchange(first, first->next);
  }

  void free_block(void* address, size_t size_class) {
    free_lists_[size_class] = new (address) FreeBlock{free_lists_[size_class]};
    cached_bytes_ += size_class * kClassBytes;
    // This also returns the sizes that are no longer used.
    if (cached_bytes_ > max_cached_bytes_) free_all_blocks();
  }

 private:
  void free_all_blocks() {
    for (FreeBlock*& first : free_lists_) {
      while (first != nullptr) operator delete(std::exchange(first, first->next));
    }
    cached_bytes_ = 0;
  }

  std::array<FreeBlock*, kClassCount> free_lists_{};
  size_t cached_bytes_ = 0;
  size_t max_cached_bytes_ = kMaxCachedBytes;
};

// It has no destructor, because those of other objects may still allocate and free.
constinit thread_local BlockCache cache;

struct ThreadExitHandler {
  ~ThreadExitHandler() { cache.disable_caching(); }
};

}  // namespace

void* allocate_recycled(size_t size_bytes) {
  const size_t size_class = size_bytes / kClassBytes + 1;
  return size_class < kClassCount ? cache.allocate_block(size_class) : operator new(size_bytes);
}

void free_recycled(void* address, size_t size_bytes) noexcept {
  thread_local const ThreadExitHandler exit_handler;
  const size_t size_class = size_bytes / kClassBytes + 1;
  size_class < kClassCount ? cache.free_block(address, size_class) : operator delete(address);
}

}  // namespace buddy
