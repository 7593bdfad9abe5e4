#include "server/foreground_baseline.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

class ForegroundBaselineTest : public testing::Test {
 protected:
  void observe_seconds(int count, Duration delay, ForegroundBaseline::Interval interval = {}) {
    for (int index = 0; index < 100; ++index) interval.delays.record(delay);
    for (int index = 0; index < count; ++index) baseline.observe_interval(interval);
  }
  double get_base_ms() const { return baseline.get_limits().base_delay / 1.0ms; }
  double get_allowed_ms() const { return baseline.get_limits().allowed_delay / 1.0ms; }

  ForegroundBaseline baseline;
};

TEST_F(ForegroundBaselineTest, AllowsTheHeadroomBelowTheTargetOrAShareOfTheP99) {
  observe_seconds(10, 1ms);
  EXPECT_NEAR(get_base_ms(), 1, 0.07);
  EXPECT_NEAR(get_allowed_ms(), 0.7, 0.02);
  observe_seconds(11, 40ms);
  EXPECT_NEAR(get_allowed_ms(), 4, 0.3);
}

TEST_F(ForegroundBaselineTest, IgnoresOutagesFillsAndShortBursts) {
  observe_seconds(20, 1ms);
  observe_seconds(600, 10ms, {.is_recovering = true});
  observe_seconds(600, 10ms, {.fill_bytes = kMiB, .flow_count = 2});
  observe_seconds(10, 100ms);
  EXPECT_NEAR(get_base_ms(), 1, 0.07);
}

TEST_F(ForegroundBaselineTest, AcceptsADelayThatStarvesTheFillsForLong) {
  observe_seconds(240, 1ms);
  const ForegroundBaseline::Interval starved{.fill_bytes = 2 * BackgroundWindow::kMinBytesPerSecond,
                                             .flow_count = 2,
                                             .is_recovering = true};
  observe_seconds(300, 10ms, starved);
  EXPECT_NEAR(get_base_ms(), 1, 0.07);
  observe_seconds(100, 10ms, starved);
  EXPECT_NEAR(get_base_ms(), 10, 0.7);
}

TEST_F(ForegroundBaselineTest, FlowsShareAFloorThatFollowsTheWriteRate) {
  observe_seconds(60, 1ms, {.written_bytes = 100'000'000, .flow_count = 4});
  EXPECT_NEAR(baseline.get_limits().min_bytes_per_second, 1'000'000, 100);
}

}  // namespace
}  // namespace buddy
