#include "server/foreground_baseline.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

class ForegroundBaselineTest : public testing::Test {
 protected:
  void observe_seconds(int count, Duration delay, bool is_filling = false) {
    LatencyHistogram latencies;
    for (int index = 0; index < 100; ++index) latencies.record(delay);
    for (int index = 0; index < count; ++index)
      baseline.record_interval(latencies, total_bytes += bytes_per_second, is_filling);
  }
  double get_base_ms() const { return baseline.get_limits().base_delay / 1.0ms; }
  double get_allowed_ms() const { return baseline.get_limits().allowed_delay / 1.0ms; }

  ForegroundBaseline baseline;
  uint64_t bytes_per_second = 1'000'000;
  uint64_t total_bytes = 0;
};

TEST_F(ForegroundBaselineTest, AllowsAFixedDelayOrAShareOfTheP99) {
  observe_seconds(10, 1ms);
  EXPECT_NEAR(get_base_ms(), 1, 0.07);
  EXPECT_NEAR(get_allowed_ms(), 0.25, 0.02);
  observe_seconds(11, 40ms);
  EXPECT_NEAR(get_allowed_ms(), 4, 0.3);
}

TEST_F(ForegroundBaselineTest, LongTailDoesNotLetTheMedianMultiply) {
  LatencyHistogram latencies;
  for (int index = 0; index < 100; ++index) latencies.record(index < 90 ? 2ms : 50ms);
  baseline.record_interval(latencies, 0, /*is_filling=*/false);
  EXPECT_NEAR(get_allowed_ms(), 0.5, 0.04);
}

TEST_F(ForegroundBaselineTest, CalmRateAndFloorAreSharesOfTheLoadBeforeTheFills) {
  observe_seconds(300, 1ms);
  bytes_per_second /= 10;
  observe_seconds(60, 1ms, /*is_filling=*/true);
  EXPECT_NEAR(baseline.get_limits().calm_bytes_per_second, 350'000, 1000);
  EXPECT_NEAR(baseline.get_replay_floor(), 200'000, 1000);
}

TEST_F(ForegroundBaselineTest, CeilingGrowsOnlyWhileTheMeanIsUsual) {
  LatencyHistogram latencies;
  for (int index = 0; index < 100; ++index) latencies.record(index < 90 ? 1ms : 3ms);
  baseline.record_interval(latencies, 0, /*is_filling=*/false);
  baseline.record_interval(latencies, 0, /*is_filling=*/true);
  EXPECT_GT(baseline.get_limits().ceiling_growth_per_second, 0);
  // The median and the p99 stay as they are.
  for (int index = 0; index < 20; ++index) latencies.record(2ms);
  baseline.record_interval(latencies, 0, /*is_filling=*/true);
  EXPECT_LT(baseline.get_limits().ceiling_growth_per_second, 0);
}

TEST_F(ForegroundBaselineTest, IgnoresShortBursts) {
  observe_seconds(20, 1ms);
  observe_seconds(10, 100ms);
  observe_seconds(30, 1ms);
  EXPECT_NEAR(get_base_ms(), 1, 0.07);
}

TEST_F(ForegroundBaselineTest, LearnsFromAnOutageButNotFromFills) {
  observe_seconds(600, 1ms);
  observe_seconds(600, 2ms);
  observe_seconds(600, 4ms, /*is_filling=*/true);
  EXPECT_NEAR(get_base_ms(), 2, 0.14);
}

TEST_F(ForegroundBaselineTest, DoesNotTakeAnOverloadForTheUsualLatency) {
  observe_seconds(600, 1s);
  EXPECT_LE(get_base_ms() + get_allowed_ms(), 25);
}

}  // namespace
}  // namespace buddy
