#include "server/latency_feedback.h"

#include <functional>

#include <gtest/gtest.h>

namespace buddy {
namespace {

class LatencyFeedbackTest : public ::testing::Test {
 protected:
  struct Outcome {
    double mean_share = 0;
    int slow_interval_count = 0;  // With a latency above 4 ms.
  };

  // `get_latency` maps an interval's share to its latency.
  Outcome run_fills(int interval_count, const std::function<Duration(double)>& get_latency) {
    Outcome outcome;
    for (int index = 0; index < interval_count; ++index) {
      const Duration latency = get_latency(feedback_.get_share());
      outcome.mean_share += feedback_.get_share() / interval_count;
      outcome.slow_interval_count += latency > 4ms ? 1 : 0;
      feedback_.observe(latency, /*was_filling=*/true);
    }
    return outcome;
  }

  LatencyFeedback feedback_;
};

TEST_F(LatencyFeedbackTest, BacksOffOnlyAboveTheThresholdAndRecovers) {
  feedback_.observe(1ms, /*was_filling=*/false);
  feedback_.observe(3ms, true);
  EXPECT_EQ(feedback_.get_share(), 1);
  feedback_.observe(6ms, true);
  EXPECT_DOUBLE_EQ(feedback_.get_share(), 0.7);
  run_fills(4, [](double) { return 1ms; });
  EXPECT_EQ(feedback_.get_share(), 1);
}

TEST_F(LatencyFeedbackTest, AcceptsHardwareThatIsAlwaysSlow) {
  feedback_.observe(10ms, /*was_filling=*/false);
  feedback_.observe(15ms, true);
  EXPECT_EQ(feedback_.get_share(), 1);
}

TEST_F(LatencyFeedbackTest, RecoversFromLatencyWithAnotherCause) {
  feedback_.observe(1ms, /*was_filling=*/false);
  EXPECT_GT(run_fills(30, [](double) { return 10ms; }).mean_share, 0.9);
  feedback_.observe(25ms, true);
  EXPECT_LT(feedback_.get_share(), 1);
}

TEST_F(LatencyFeedbackTest, RecoversFromLatencyThatFluctuatesAroundTheThreshold) {
  int index = 0;
  EXPECT_GT(run_fills(60, [&](double) { return ++index % 3 == 0 ? 3ms : 5ms; }).mean_share, 0.85);
}

TEST_F(LatencyFeedbackTest, LowersTheThresholdWhenTheOtherCauseEnds) {
  run_fills(10, [](double) { return 20ms; });
  run_fills(60, [](double) { return 1ms; });
  feedback_.observe(20ms, true);
  EXPECT_LT(feedback_.get_share(), 1);
}

TEST_F(LatencyFeedbackTest, HoldsLatencyThatGrowsWithTheShare) {
  const Outcome outcome = run_fills(300, [](double share) { return from_seconds(share * 0.007); });
  EXPECT_NEAR(outcome.mean_share, 0.52, 0.1);
  EXPECT_LT(outcome.slow_interval_count, 130);
}

TEST_F(LatencyFeedbackTest, KeepsBackingOffWhileTheLatencyIsSaturated) {
  const Outcome outcome = run_fills(300, [](double share) { return share > 0.3 ? 50ms : 1ms; });
  EXPECT_LT(outcome.mean_share, 0.35);
  EXPECT_LT(outcome.slow_interval_count, 160);
}

}  // namespace
}  // namespace buddy
