#include "common/buffer_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <thread>

#include "common/buffer.h"

namespace buddy {
namespace {

TEST(BufferPoolTest, ReusesFreedUnits) {
  BufferPool pool;
  auto first = pool.allocate_bytes(256 * kKiB);
  const auto second = pool.allocate_bytes(256 * kKiB);
  const std::byte* first_address = first.get();
  first.reset();
  EXPECT_NE(pool.allocate_bytes(256 * kKiB + 1).get(), first_address);
  EXPECT_EQ(pool.allocate_bytes(256 * kKiB).get(), first_address);
  EXPECT_EQ(pool.get_slab_count(), 1U);
}

TEST(BufferPoolTest, UnmapsEmptySlabsAboveTheLimit) {
  BufferPool pool;
  std::vector<std::shared_ptr<std::byte[]>> buffers(3 * BufferPool::kMaxEmptySlabCount);
  for (auto& buffer : buffers) buffer = pool.allocate_bytes(BufferPool::kSlabBytes);
  EXPECT_EQ(pool.get_slab_count(), buffers.size());
  buffers.clear();
  EXPECT_EQ(pool.get_slab_count(), BufferPool::kMaxEmptySlabCount);
}

TEST(BufferPoolTest, BuffersOfConcurrentThreadsAreAlignedAndDisjoint) {
  constexpr size_t kBuffersPerThread = 16;
  BufferPool pool;
  const auto churn_buffers = [&pool](size_t thread_index) {
    std::mt19937 random(thread_index);
    std::vector<Buffer> buffers(kBuffersPerThread);
    for (int step = 0; step < 200; ++step) {
      const size_t index = random() % buffers.size();
      const auto pattern = static_cast<std::byte>(thread_index * kBuffersPerThread + index);
      const std::vector<std::byte> expected(buffers[index].size(), pattern);
      EXPECT_TRUE(std::ranges::equal(buffers[index].span(), expected));
      const size_t size_bytes = 1 + random() % (BufferPool::kSlabBytes >> random() % 5);
      buffers[index] = Buffer(pool.allocate_bytes(size_bytes), size_bytes);
      EXPECT_EQ(reinterpret_cast<uintptr_t>(buffers[index].data()) % BufferPool::kUnitBytes, 0U);
      std::ranges::fill(buffers[index].span(), pattern);
    }
  };
  const std::jthread other_thread(churn_buffers, 1);
  churn_buffers(0);
}

}  // namespace
}  // namespace buddy
