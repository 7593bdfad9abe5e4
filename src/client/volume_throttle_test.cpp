#include "client/volume_throttle.h"

#include <array>

#include <gtest/gtest.h>

namespace buddy {
namespace {

TEST(VolumeThrottleTest, SessionsShareTheLimitEquallyWhateverTheirRequestSizes) {
  constexpr uint64_t kBytesPerSecond = 4 * kMiB;
  constexpr std::array<uint64_t, 2> kRequestBytes{4 * kKiB, 256 * kKiB};
  const MonotonicTime start_time{1h};
  SharedRateLimits limits;
  std::array throttles{VolumeThrottle(&limits, VolumeId{1}), VolumeThrottle(&limits, VolumeId{1})};
  for (VolumeThrottle& throttle : throttles) throttle.set_rates(start_time, 0, kBytesPerSecond);
  std::array<uint64_t, 2> sent_bytes{};
  for (MonotonicTime now = start_time; now < start_time + 100s; now += 1ms) {
    for (size_t index = 0; index < throttles.size(); ++index) {
      while (throttles[index].begin_wait(now) == 0s) {
        throttles[index].consume(now, 1, kRequestBytes[index]);
        sent_bytes[index] += kRequestBytes[index];
      }
    }
  }
  EXPECT_GE(sent_bytes[0], 49 * kBytesPerSecond);
  EXPECT_GE(sent_bytes[1], 49 * kBytesPerSecond);
  EXPECT_LE(sent_bytes[0] + sent_bytes[1], 100 * kBytesPerSecond + kMiB);
}

}  // namespace
}  // namespace buddy
