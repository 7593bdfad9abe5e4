#include "server/disk_monitor.h"

#include <gtest/gtest.h>

#include "rpc/timing.h"

namespace buddy {
namespace {

class DiskMonitorTest : public testing::Test {
 protected:
  proto::ServerCondition observe_for(Duration duration, Duration io_age) {
    proto::ServerCondition condition{};
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += kHeartbeatInterval) {
      condition = monitor_.observe({.oldest_io_age = io_age}, now_);
    }
    return condition;
  }

  DiskMonitor monitor_;
  MonotonicTime now_{1h};
};

TEST_F(DiskMonitorTest, ToleratesABriefSlowdown) {
  observe_for(1s, 0s);
  EXPECT_EQ(observe_for(1s, 900ms), proto::CONDITION_HEALTHY);
  EXPECT_TRUE(monitor_.is_lagging());
  EXPECT_EQ(observe_for(1s, 0s), proto::CONDITION_HEALTHY);
  EXPECT_FALSE(monitor_.is_lagging());
}

TEST_F(DiskMonitorTest, ReportsSustainedSlownessUntilTheDiskHasRecovered) {
  EXPECT_EQ(observe_for(5s, 200ms), proto::CONDITION_SLOW_DISK);
  for (int count = 0; count < 20; ++count) {
    EXPECT_EQ(observe_for(800ms, 0s), proto::CONDITION_SLOW_DISK);
    EXPECT_EQ(observe_for(kHeartbeatInterval, 200ms), proto::CONDITION_SLOW_DISK);
  }
  EXPECT_EQ(observe_for(1s, 0s), proto::CONDITION_HEALTHY);
}

TEST_F(DiskMonitorTest, ReportsAVerySlowDiskSooner) {
  EXPECT_EQ(observe_for(2s, 900ms), proto::CONDITION_SLOW_DISK);
}

TEST_F(DiskMonitorTest, ReportsAStoreThatAdmitsNoWritesAsSlow) {
  proto::ServerCondition condition{};
  for (Duration age = 0s; age < 3s; age += kHeartbeatInterval) {
    condition = monitor_.observe({.write_refusal_age = age}, now_ + age);
  }
  EXPECT_EQ(condition, proto::CONDITION_SLOW_DISK);
}

TEST_F(DiskMonitorTest, EscalatesAHungDisk) {
  EXPECT_EQ(observe_for(kHeartbeatInterval, 2s), proto::CONDITION_HUNG_DISK);
  // Only a pause of this process makes such an operation appear in a single observation.
  observe_for(4 * kHeartbeatInterval, 2s);
  EXPECT_EQ(observe_for(kHeartbeatInterval, 0s), proto::CONDITION_SLOW_DISK);
  EXPECT_EQ(observe_for(kHeartbeatInterval, 11s), proto::CONDITION_FAILED_DISK);
}

TEST_F(DiskMonitorTest, BacklogIsAHangOnlyWithoutProgress) {
  Duration age{};
  for (; age < 4s; age += kHeartbeatInterval / 2)
    ASSERT_NE(observe_for(kHeartbeatInterval, age), proto::CONDITION_HUNG_DISK);
  for (; age < 5300ms; age += kHeartbeatInterval) observe_for(kHeartbeatInterval, age);
  EXPECT_EQ(observe_for(kHeartbeatInterval, age), proto::CONDITION_HUNG_DISK);
}

TEST_F(DiskMonitorTest, TimeoutFollowsFinishedOperations) {
  EXPECT_EQ(observe_for(kHeartbeatInterval, 1200ms), proto::CONDITION_HUNG_DISK);
  observe_for(2s, 0s);
  EXPECT_EQ(observe_for(kHeartbeatInterval, 1200ms), proto::CONDITION_HEALTHY);
}

TEST_F(DiskMonitorTest, FailureIsPermanent) {
  monitor_.record_failure();
  EXPECT_EQ(observe_for(1min, 0s), proto::CONDITION_FAILED_DISK);
}

}  // namespace
}  // namespace buddy
