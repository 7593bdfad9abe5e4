#include "control/recovery/return_queue.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

TEST(ReturnQueueTest, EachDiskTakesItsMostUrgentVolumeOncePerInterval) {
  ReturnQueue queue([](VolumeId) { return LoadLevel::kBusy; });
  queue.push(DiskId{1}, DiskId{11}, VolumeId{1}, 5);
  queue.push(DiskId{1}, DiskId{12}, VolumeId{2}, 1);
  queue.push(DiskId{1}, DiskId{12}, VolumeId{2}, 9);
  queue.push(DiskId{2}, DiskId{13}, VolumeId{3}, 1);
  MonotonicTime now{1h};
  EXPECT_EQ(queue.pop(now), VolumeId{2});
  EXPECT_EQ(queue.pop(now), VolumeId{3});
  queue.push(DiskId{2}, DiskId{14}, VolumeId{4}, 1);
  EXPECT_EQ(queue.pop(now), std::nullopt);
  now += 400ms;
  EXPECT_EQ(queue.pop(now), VolumeId{1});
  EXPECT_EQ(queue.pop(now), VolumeId{4});
  EXPECT_EQ(queue.pop(now + 1h), std::nullopt);
}

TEST(ReturnQueueTest, VolumesOfOnePairReturnInBatches) {
  ReturnQueue queue([](VolumeId) { return LoadLevel::kBusy; });
  for (uint64_t id = 1; id <= 20; ++id) queue.push(DiskId{1}, DiskId{2}, VolumeId{id}, id);
  queue.push(DiskId{1}, DiskId{3}, VolumeId{21}, 10);
  EXPECT_EQ(queue.estimate_remaining_time(), 21 * 400ms);
  const MonotonicTime start_time{1h};
  for (uint64_t id = 20; id > 20 - ReturnQueue::kMaxBatchCount; --id)
    EXPECT_EQ(queue.pop(start_time), VolumeId{id});
  EXPECT_EQ(queue.pop(start_time + 6399ms), std::nullopt);
  EXPECT_EQ(queue.pop(start_time + 6400ms), VolumeId{21});
  EXPECT_EQ(queue.pop(start_time + 6799ms), std::nullopt);
  EXPECT_EQ(queue.pop(start_time + 6800ms), VolumeId{4});
}

TEST(ReturnQueueTest, DisksOfAMassOutageReturnABatchEachSecondAtDifferentTimes) {
  ReturnQueue queue([](VolumeId) { return LoadLevel::kBusy; });
  for (uint64_t id = 0; id < 64 * 32; ++id) queue.push(DiskId{id % 64}, DiskId{}, VolumeId{id}, 0);
  size_t total_count = 0;
  for (Duration elapsed{}; elapsed <= 2s; elapsed += 100ms) {
    size_t count = 0;
    while (queue.pop(MonotonicTime{elapsed})) ++count;
    EXPECT_LE(count, 8 * ReturnQueue::kMaxBatchCount);
    total_count += count;
  }
  EXPECT_EQ(total_count, 64U * 32);
}

TEST(ReturnQueueTest, LongBacklogIsSpreadOverTheMaximumDuration) {
  ReturnQueue queue([](VolumeId) { return LoadLevel::kLight; });
  for (uint64_t id = 1; id <= 1000; ++id) queue.push(DiskId{0}, DiskId{id}, VolumeId{id}, 0);
  EXPECT_EQ(queue.estimate_remaining_time(), 27s);
  size_t popped_count = 0;
  for (Duration elapsed{}; elapsed < 13500ms; elapsed += 10ms) {
    while (queue.pop(MonotonicTime{elapsed})) ++popped_count;
  }
  EXPECT_EQ(popped_count, 500U);
}

TEST(ReturnQueueTest, RateFollowsTheLoadLevel) {
  LoadLevel level{};
  ReturnQueue queue([&level](VolumeId) { return level; });
  for (uint64_t id = 1; id <= 100; ++id) queue.push(DiskId{0}, DiskId{id}, VolumeId{id}, 0);
  MonotonicTime now{};
  const auto count_per_second = [&](LoadLevel new_level) {
    level = new_level;
    int count = 0;
    for (const MonotonicTime end_time = now + 1s; now < end_time; now += 1ms)
      count += queue.pop(now) ? 1 : 0;
    return count;
  };
  EXPECT_EQ(count_per_second(LoadLevel::kLight), 50);
  for (uint64_t id = 101; id <= 1250; ++id) queue.push(DiskId{0}, DiskId{id}, VolumeId{id}, 0);
  EXPECT_EQ(count_per_second(LoadLevel::kIdle), 200);
  EXPECT_EQ(count_per_second(LoadLevel::kSaturated), 4);
  EXPECT_NEAR(count_per_second(LoadLevel::kBusy), 1200.0 / 120, 2);
  EXPECT_NEAR(count_per_second(LoadLevel::kLight), 1200.0 / 27, 5);
}

}  // namespace
}  // namespace buddy
