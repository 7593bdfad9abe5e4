#include "common/contention_detector.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

TEST(ContentionDetectorTest, ReportsContentionUntilTheOtherVolumeTimesOut) {
  constexpr VolumeId kHeavy{1};
  constexpr VolumeId kLight{2};
  const MonotonicTime start_time{10s};
  const MonotonicTime expiry = start_time + ContentionDetector::kActivityTimeout;
  ContentionDetector detector;
  detector.record_activity(kHeavy, start_time);
  EXPECT_FALSE(detector.is_contended(kHeavy, start_time));

  detector.record_activity(kLight, start_time);
  EXPECT_TRUE(detector.is_contended(kHeavy, start_time));
  detector.record_activity(kHeavy, expiry - 2ms);
  detector.record_activity(kHeavy, expiry - 1ms);
  EXPECT_TRUE(detector.is_contended(kHeavy, expiry - 1ms));
  EXPECT_FALSE(detector.is_contended(kHeavy, expiry));
  EXPECT_TRUE(detector.is_contended(kLight, expiry));
}

}  // namespace
}  // namespace buddy
