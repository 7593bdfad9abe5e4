#include "common/recycling_allocator.h"

#include <algorithm>
#include <thread>
#include <vector>

#include <gtest/gtest.h>

#include "common/units.h"

namespace buddy {
namespace {

using Bytes = std::vector<uint8_t, RecyclingAllocator<uint8_t>>;

// The blocks of each round exceed the cache, and reuse those of the previous round.
TEST(RecyclingAllocatorTest, BlocksOfEverySizeKeepTheirContentAcrossThreads) {
  for (size_t round = 0; round < 3; ++round) {
    std::vector<Bytes> blocks;
    for (size_t size = 1 + round; size < 3 * kBlockBytes; size += 3)
      blocks.emplace_back(size, static_cast<uint8_t>(size));
    for (const Bytes& block : blocks) {
      ASSERT_EQ(std::ranges::count(block, static_cast<uint8_t>(block.size())), std::ssize(block));
    }
    std::thread([&] { blocks.resize(blocks.size() / 4); }).join();
  }
}

}  // namespace
}  // namespace buddy
