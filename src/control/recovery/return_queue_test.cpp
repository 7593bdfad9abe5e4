#include "control/recovery/return_queue.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

TEST(ReturnQueueTest, EachDiskTakesItsMostUrgentVolumeOncePerInterval) {
  ReturnQueue queue([](VolumeId) { return false; });
  queue.push(DiskId{1}, VolumeId{1}, 5);
  queue.push(DiskId{1}, VolumeId{2}, 1);
  queue.push(DiskId{1}, VolumeId{2}, 9);
  queue.push(DiskId{2}, VolumeId{3}, 1);
  MonotonicTime now{1h};
  EXPECT_EQ(queue.pop(now), VolumeId{2});
  EXPECT_EQ(queue.pop(now), VolumeId{3});
  queue.push(DiskId{2}, VolumeId{4}, 1);
  EXPECT_EQ(queue.pop(now), std::nullopt);
  now += ReturnQueue::kMaxInterval;
  EXPECT_EQ(queue.pop(now), VolumeId{1});
  EXPECT_EQ(queue.pop(now), VolumeId{4});
  EXPECT_EQ(queue.pop(now + 1h), std::nullopt);
}

TEST(ReturnQueueTest, LongBacklogIsSpreadOverTheMaximumDuration) {
  ReturnQueue queue([](VolumeId) { return false; });
  for (uint64_t id = 1; id <= 1000; ++id) queue.push(DiskId{1}, VolumeId{id}, 0);
  EXPECT_EQ(queue.estimate_remaining_time(), ReturnQueue::kMaxDuration);
  size_t popped_count = 0;
  for (Duration elapsed{}; elapsed < ReturnQueue::kMaxDuration / 2; elapsed += 10ms) {
    while (queue.pop(MonotonicTime{elapsed})) ++popped_count;
  }
  EXPECT_EQ(popped_count, 500U);
}

}  // namespace
}  // namespace buddy
