#include "server/congestion_detector.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

TEST(CongestionDetectorTest, ReportsLatencyThatRisesDuringFills) {
  CongestionDetector detector;
  detector.observe(1ms, /*was_filling=*/false);
  detector.observe(3ms, true);
  EXPECT_FALSE(detector.is_congested());
  detector.observe(6ms, true);
  EXPECT_TRUE(detector.is_congested());
}

TEST(CongestionDetectorTest, AcceptsHardwareThatIsAlwaysSlow) {
  CongestionDetector detector;
  detector.observe(10ms, /*was_filling=*/false);
  detector.observe(15ms, true);
  EXPECT_FALSE(detector.is_congested());
}

TEST(CongestionDetectorTest, AcceptsLatencyThatBackoffDoesNotLower) {
  CongestionDetector detector;
  detector.observe(1ms, /*was_filling=*/false);
  for (int count = 0; count <= CongestionDetector::kBackoffIntervalCount; ++count) {
    detector.observe(20ms, true);
    EXPECT_TRUE(detector.is_congested());
  }
  detector.observe(20ms, true);
  EXPECT_FALSE(detector.is_congested());
  detector.observe(50ms, true);
  EXPECT_TRUE(detector.is_congested());

  for (int count = 0; count < 60; ++count) detector.observe(1ms, true);
  detector.observe(20ms, true);
  EXPECT_TRUE(detector.is_congested());
}

}  // namespace
}  // namespace buddy
