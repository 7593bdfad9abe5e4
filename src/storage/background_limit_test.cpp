#include "storage/background_limit.h"

#include <functional>

#include <gtest/gtest.h>

namespace buddy::storage {
namespace {

// Keeps `limit` exhausted on a device whose latency at a depth is get_latency(depth).
uint64_t find_steady_depth(BackgroundLimit& limit,
                           const std::function<Duration(int64_t)>& get_latency) {
  for (int count = 0; count < 200; ++count)
    limit.record_unloaded_latency(kBlockBytes, get_latency(1));
  for (int count = 0; count < 200; ++count)
    limit.record_background_latency(limit.get_depth(), get_latency(limit.get_depth()));
  return limit.get_depth();
}

TEST(BackgroundLimitTest, FollowsTheParallelismOfTheDevice) {
  BackgroundLimit limit;
  EXPECT_LE(find_steady_depth(limit, [](int64_t depth) { return depth * 2ms; }), 3U);
  // A slow device without a queue, and one whose queue consists of other users' operations.
  EXPECT_EQ(find_steady_depth(limit, [](int64_t) { return 10ms; }), kMaxBackgroundDepth);
  EXPECT_EQ(find_steady_depth(limit, [](int64_t depth) { return (64 + depth) * 1ms; }),
            kMaxBackgroundDepth);
  // The queue of a fast device is harmless.
  EXPECT_EQ(find_steady_depth(limit, [](int64_t depth) { return depth * 20us; }),
            kMaxBackgroundDepth);
}

TEST(BackgroundLimitTest, RecoversIfTheDeviceSlowsDownDuringContinuousWork) {
  BackgroundLimit limit;
  find_steady_depth(limit, [](int64_t) { return 100us; });
  for (int count = 0; count < 1000; ++count)
    limit.record_background_latency(limit.get_depth(), 10ms);
  EXPECT_EQ(limit.get_depth(), kMaxBackgroundDepth);
}

}  // namespace
}  // namespace buddy::storage
