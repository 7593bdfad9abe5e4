#include "server/performance_meter.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

class PerformanceMeterTest : public testing::Test {
 protected:
  // Each second has 100 writes of `service_time`, and 100 segments.
  void run_for(Duration duration, Duration service_time = 1ms) {
    for (; duration > 0s; duration -= 1s) {
      totals.time += 1s;
      totals.device.durable_writes.count += 100;
      totals.device.durable_writes.service_time += 100 * service_time;
      link.segments.sent += 100;
      meter.add_samples(totals, {link});
    }
  }
  proto::Performance describe() const {
    return meter.describe_performance().value_or(proto::Performance());
  }

  PerformanceMeter::Totals totals;
  LinkSample link{.peer = DiskId{7}, .round_trip = 1ms};
  PerformanceMeter meter{totals};
};

TEST_F(PerformanceMeterTest, ServiceTimeIgnoresAStallOfHalfTheWindow) {
  run_for(9s);
  EXPECT_FALSE(meter.describe_performance());
  run_for(5s, 500ms);
  EXPECT_FLOAT_EQ(describe().writes().service_seconds(), 0.001F);
  run_for(1s, 500ms);
  EXPECT_FLOAT_EQ(describe().writes().service_seconds(), 0.5F);
  EXPECT_FLOAT_EQ(describe().writes().operations_per_second(), 100);
}

TEST_F(PerformanceMeterTest, SpuriousRetransmissionsAreNoLoss) {
  link.segments.retransmitted = 30;
  run_for(5s);
  link.segments.spurious = 20;
  run_for(5s);
  EXPECT_EQ(describe().links(0).lost_segment_count(), 10U);
  run_for(1s);
  EXPECT_EQ(describe().links(0).lost_segment_count(), 0U);
}

TEST_F(PerformanceMeterTest, SegmentCountsSurviveAWrapAndANewConnection) {
  link.segments.sent = UINT32_MAX - 1150;
  run_for(15s);
  link.connect_time = totals.time;
  link.segments = {};
  run_for(2s);
  EXPECT_EQ(describe().links(0).segment_count(), 1000U);
}

}  // namespace
}  // namespace buddy
