#include "control/recovery/return_queue.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

TEST(ReturnQueueTest, EachDiskTakesItsLargestReplayOncePerInterval) {
  ReturnQueue queue;
  queue.push(DiskId{1}, VolumeId{1}, 5);
  queue.push(DiskId{1}, VolumeId{2}, 1);
  queue.push(DiskId{1}, VolumeId{2}, 9);
  queue.push(DiskId{2}, VolumeId{3}, 1);
  MonotonicTime now{1h};
  EXPECT_EQ(queue.pop(now), VolumeId{2});
  EXPECT_EQ(queue.pop(now), VolumeId{3});
  queue.push(DiskId{2}, VolumeId{4}, 1);
  EXPECT_EQ(queue.pop(now), std::nullopt);
  now += ReturnQueue::kIntervalPerDisk;
  EXPECT_EQ(queue.pop(now), VolumeId{1});
  EXPECT_EQ(queue.pop(now), VolumeId{4});
  EXPECT_EQ(queue.pop(now + 1h), std::nullopt);
}

}  // namespace
}  // namespace buddy
