#include "client/volume_throttle.h"

#include <array>
#include <span>
#include <vector>

#include <gtest/gtest.h>

namespace buddy {
namespace {

TEST(VolumeThrottleTest, SessionsShareTheLimitEquallyWhateverTheirRequestSizes) {
  constexpr uint64_t kBytesPerSecond = 4 * kMiB;
  constexpr std::array<uint64_t, 2> kRequestBytes{4 * kKiB, 256 * kKiB};
  const MonotonicTime start_time{1h};
  SharedRateLimits limits;
  // All but the first two stay idle.
  std::vector throttles(10, VolumeThrottle(&limits, VolumeId{1}));
  for (VolumeThrottle& throttle : throttles) throttle.set_rates(start_time, 0, kBytesPerSecond);
  std::array<uint64_t, 2> sent_bytes{};
  for (MonotonicTime now = start_time; now < start_time + 100s; now += 1ms) {
    for (size_t index = 0; index < kRequestBytes.size(); ++index) {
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

TEST(VolumeThrottleTest, SporadicSessionsDoNotRaiseTheTotalAboveTheLimit) {
  constexpr uint64_t kRequestBytes = 256 * kKiB;
  constexpr uint64_t kBytesPerSecond = kRequestBytes / 2;
  const MonotonicTime start_time{1h};
  for (const Duration period : {3s, 11s, 17s, 31s}) {
    SharedRateLimits limits;
    std::vector throttles(5, VolumeThrottle(&limits, VolumeId{1}));
    for (VolumeThrottle& throttle : throttles) throttle.set_rates(start_time, 0, kBytesPerSecond);
    uint64_t sent_bytes = 0;
    for (MonotonicTime now = start_time; now < start_time + 1000s; now += 100ms) {
      const bool are_all_ready = (now - start_time) % period == 0s;
      for (VolumeThrottle& throttle : std::span(throttles).first(are_all_ready ? 5 : 1)) {
        if (throttle.begin_wait(now) > 0s) continue;
        throttle.consume(now, 1, kRequestBytes);
        sent_bytes += kRequestBytes;
      }
    }
    EXPECT_LE(sent_bytes, 1000 * kBytesPerSecond + 6 * kRequestBytes) << period / 1s;
  }
}

}  // namespace
}  // namespace buddy
