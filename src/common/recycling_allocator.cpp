#include "common/recycling_allocator.h"

#include <sanitizer/asan_interface.h>

#include <array>
#include <cstdlib>
#include <new>
#include <utility>

#include "common/units.h"

namespace buddy {
namespace {

// The classes are the block sizes of glibc's malloc, so rounding up to them wastes nothing.
constexpr size_t kClassBytes = 16;
constexpr size_t kSmallestClassBytes = 8;
#if defined(__SANITIZE_ADDRESS__) || __has_feature(address_sanitizer)
// The sanitizer must see every allocation with its exact size.
constexpr size_t kMaxRecycledBytes = 0;
#else
// Three aligned blocks with their padding, which hold the batch of a lone write.
constexpr size_t kMaxRecycledBytes = 4 * kBlockBytes + 64;
#endif
constexpr size_t kMaxCachedBytes = 4 * kMiB;

constexpr size_t get_size_class(size_t size_bytes) {
  return (size_bytes + kClassBytes - 1 - kSmallestClassBytes) / kClassBytes;
}

constexpr size_t get_class_bytes(size_t size_class) {
  return kSmallestClassBytes + size_class * kClassBytes;
}

void* allocate_from_heap(size_t size_bytes) {
  void* address = std::malloc(size_bytes);
  if (address == nullptr) throw std::bad_alloc();
  return address;
}

struct FreeBlock {
  FreeBlock* next;
};

class BlockCache {
 public:
  void disable_caching() {
    free_all_blocks();
    state_ = State::kDisabled;
  }

  void* allocate_block(size_t size_class) {
    FreeBlock*& first = free_lists_[size_class];
    if (first == nullptr) return allocate_from_heap(get_class_bytes(size_class));
    cached_bytes_ -= get_class_bytes(size_class);
    return std::exchange(first, first->next);
  }

  void free_block(void* address, size_t size_class) {
    if (state_ == State::kDisabled) return std::free(address);
    if (state_ == State::kUnused) enable_caching();
    free_lists_[size_class] = new (address) FreeBlock{free_lists_[size_class]};
    cached_bytes_ += get_class_bytes(size_class);
    // This also returns the sizes that are no longer used.
    if (cached_bytes_ > kMaxCachedBytes) free_all_blocks();
  }

 private:
  enum class State { kUnused, kEnabled, kDisabled };

  void enable_caching();

  void free_all_blocks() {
    for (FreeBlock*& first : free_lists_) {
      while (first != nullptr) std::free(std::exchange(first, first->next));
    }
    cached_bytes_ = 0;
  }

  State state_ = State::kUnused;
  size_t cached_bytes_ = 0;
  std::array<FreeBlock*, get_size_class(kMaxRecycledBytes) + 1> free_lists_{};
};

// It has no destructor, because those of other objects may still allocate and free.
constinit thread_local BlockCache cache;

void BlockCache::enable_caching() {
  struct ThreadExitHandler {
    ~ThreadExitHandler() { cache.disable_caching(); }
  };
  thread_local const ThreadExitHandler exit_handler;
  state_ = State::kEnabled;
}

}  // namespace

void* allocate_recycled(size_t size_bytes) {
  return size_bytes < kMaxRecycledBytes ? cache.allocate_block(get_size_class(size_bytes))
                                        : allocate_from_heap(size_bytes);
}

void free_recycled(void* address, size_t size_bytes) noexcept {
  if (size_bytes >= kMaxRecycledBytes || address == nullptr) return std::free(address);
  cache.free_block(address, get_size_class(size_bytes));
}

}  // namespace buddy
