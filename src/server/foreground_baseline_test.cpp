#include "server/foreground_baseline.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

using Phase = ForegroundBaseline::Phase;

class ForegroundBaselineTest : public testing::Test {
 protected:
  void observe_seconds(int count, Duration delay, Phase phase = Phase::kNormal) {
    LatencyHistogram latencies;
    for (int index = 0; index < 100; ++index) latencies.record(delay);
    for (int index = 0; index < count; ++index) baseline.record_latencies(latencies, phase);
  }
  double get_base_ms() const { return baseline.get_limits().base_delay / 1.0ms; }
  double get_allowed_ms() const { return baseline.get_limits().allowed_delay / 1.0ms; }

  ForegroundBaseline baseline;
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
  baseline.record_latencies(latencies, Phase::kNormal);
  EXPECT_NEAR(get_allowed_ms(), 0.5, 0.04);
}

TEST_F(ForegroundBaselineTest, IgnoresShortBursts) {
  observe_seconds(20, 1ms);
  observe_seconds(10, 100ms);
  observe_seconds(30, 1ms);
  EXPECT_NEAR(get_base_ms(), 1, 0.07);
}

TEST_F(ForegroundBaselineTest, LimitsShrinkWhileRecoveryRaisesTheP99) {
  observe_seconds(20, 1ms);
  observe_seconds(600, 2ms, Phase::kFilling);
  EXPECT_NEAR(get_base_ms(), 0.4, 0.04);
  observe_seconds(20, 1ms, Phase::kFilling);
  EXPECT_NEAR(get_base_ms(), 1, 0.07);
}

TEST_F(ForegroundBaselineTest, HealStartsLowAndRisesToTheLatencyOfALongOutage) {
  observe_seconds(600, 1ms);
  observe_seconds(600, 2ms, Phase::kOutage);
  EXPECT_NEAR(get_base_ms(), 0.8, 0.08);
  observe_seconds(20, 2ms, Phase::kFilling);
  EXPECT_NEAR(get_base_ms(), 2, 0.14);
}

TEST_F(ForegroundBaselineTest, DoesNotTakeAnOverloadForTheUsualLatency) {
  observe_seconds(600, 1s);
  EXPECT_LE(get_base_ms() + get_allowed_ms(), 25);
}

}  // namespace
}  // namespace buddy
