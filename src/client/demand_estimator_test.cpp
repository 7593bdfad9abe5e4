#include "client/demand_estimator.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

TEST(DemandEstimatorTest, LearnsOnlyFromIntervalsWithIdleTime) {
  DemandEstimator demand;
  MonotonicTime now{};
  // Sends 1 MiB/s, and returns the demand as a share of that.
  const auto run_load = [&](Duration duration, Duration idle_time_per_second) {
    for (const MonotonicTime end_time = now + duration; now < end_time;) {
      demand.record_idle_time(idle_time_per_second / 8);
      demand.record_attempt(kMiB / 8, now += 125ms);
    }
    return demand.get_needed_bytes(1s) / kMiB;
  };
  EXPECT_EQ(run_load(20s, 0ms), 0);
  EXPECT_NEAR(run_load(20s, 100ms), 1, 0.05);
  EXPECT_GT(run_load(20s, 0ms), 0.75);
  EXPECT_LT(run_load(5min, 0ms), 0.1);
}

}  // namespace
}  // namespace buddy
