#include "common/sequence_ranges.h"

#include <random>

#include <gtest/gtest.h>

namespace buddy {
namespace {

uint64_t to_mask(const SequenceRanges& ranges) {
  uint64_t mask = 0;
  for (Sequence sequence = 0; sequence < 64; ++sequence) {
    if (ranges.contains(sequence)) mask |= uint64_t{1} << sequence;
  }
  return mask;
}

TEST(SequenceRangesTest, MergesAdjacentRanges) {
  EXPECT_TRUE((SequenceRanges{{900, kMaxSequence}, {0, 900}}).is_complete());
  EXPECT_FALSE((SequenceRanges{{901, kMaxSequence}, {0, 900}}).is_complete());
}

TEST(SequenceRangesTest, MatchesBitMaskModel) {
  std::mt19937_64 random(1);
  const auto make_random_set = [&random] {
    SequenceRanges ranges;
    for (uint64_t count = random() % 6; count > 0; --count) {
      const Sequence after = random() % 50;
      ranges.add({after, after + random() % 13});
    }
    return ranges;
  };
  for (int round = 0; round < 5000; ++round) {
    const SequenceRanges left = make_random_set();
    const SequenceRanges right = make_random_set();
    SequenceRanges sum = left;
    sum.add(right);
    ASSERT_EQ(to_mask(sum), to_mask(left) | to_mask(right));
    ASSERT_EQ(to_mask(left.subtract(right)), to_mask(left) & ~to_mask(right));
    ASSERT_EQ(to_mask(left.intersect(right)), to_mask(left) & to_mask(right));
  }
}

}  // namespace
}  // namespace buddy
