#include "control/work_queue.h"

#include <gtest/gtest.h>

#include "simulator/simulated_world.h"

namespace buddy {
namespace {

class WorkQueueTest : public testing::Test {
 protected:
  // The task fills a slice.
  void push_task(WorkClass work_class, char label) {
    queue_.push_task(work_class, [this, label] {
      order_ += label;
      return 1000;
    });
  }
  void run_mass_failover(Duration duration) {
    for (Duration time{}; time < duration; time += 100ms) {
      for (int count = 0; count < 10'000; ++count) queue_.record_failover();
      world_.run_for(100ms);
    }
  }

  SimulatedWorld world_;
  SimulatedHost& host_ = world_.add_host("leader");
  ZoneOutage zone_outage_;
  WorkQueue queue_{host_, zone_outage_};
  std::string order_;
};

TEST_F(WorkQueueTest, RunsTasksByClassAndYieldsBetweenSlices) {
  push_task(WorkClass::kBackground, 'g');
  push_task(WorkClass::kCopyReports, 'f');
  push_task(WorkClass::kIdleRoutes, 'e');
  push_task(WorkClass::kIdleReports, 'd');
  push_task(WorkClass::kRoutes, 'c');
  push_task(WorkClass::kReports, 'b');
  push_task(WorkClass::kRouteBatches, 'a');
  const auto timer = host_.create_timer([this] { order_ += '-'; });
  timer->start(0s);
  world_.run_for(20ms);
  EXPECT_EQ(order_, "a-bcdefg");
}

TEST_F(WorkQueueTest, SliceGrowsWithTheBacklog) {
  for (int count = 0; count < 192; ++count) push_task(WorkClass::kReports, 'a');
  const auto timer = host_.create_timer([this] { order_ += '-'; });
  timer->start(0s);
  world_.run_for(1ms);
  EXPECT_EQ(order_.find('-'), 3);
}

TEST_F(WorkQueueTest, BacklogOfReportsIsAMassFailover) {
  for (int count = 0; count < 1000; ++count) push_task(WorkClass::kCopyReports, 'a');
  EXPECT_FALSE(queue_.is_mass_failover());
  for (int count = 0; count < 1000; ++count) push_task(WorkClass::kReports, 'b');
  EXPECT_TRUE(queue_.is_mass_failover());
  world_.run_for(1ms);
  EXPECT_FALSE(queue_.is_mass_failover());
}

TEST_F(WorkQueueTest, OldTaskPrecedesANewOneOfAHigherClass) {
  push_task(WorkClass::kIdleRoutes, 'a');
  world_.occupy_group(host_.get_event_group(), 3s);
  world_.run_for(2s);
  push_task(WorkClass::kReports, 'b');
  world_.run_for(2s);
  EXPECT_EQ(order_, "ab");
}

TEST_F(WorkQueueTest, BackgroundTaskWaitsForTheEndOfAMassFailoverOrItsDeadline) {
  push_task(WorkClass::kBackground, 'a');
  run_mass_failover(2s);
  EXPECT_EQ(order_, "");
  push_task(WorkClass::kBackground, 'b');
  run_mass_failover(1500ms);
  EXPECT_EQ(order_, "a");
  world_.run_for(400ms);
  EXPECT_EQ(order_, "ab");
}

TEST_F(WorkQueueTest, LargeZoneOutageIsAMassFailoverBeforeItsFirstReport) {
  zone_outage_ = {.suspected_copy_count = 3999, .silent_copy_count = 3999};
  EXPECT_FALSE(queue_.is_mass_failover());
  zone_outage_ = {.suspected_copy_count = 4000, .silent_copy_count = 4000};
  EXPECT_TRUE(queue_.is_mass_failover());
}

TEST_F(WorkQueueTest, SuspectedZonePostponesOnlyBackgroundTasks) {
  zone_outage_ = {.suspected_copy_count = 4000};
  EXPECT_FALSE(queue_.is_mass_failover());
  push_task(WorkClass::kBackground, 'b');
  push_task(WorkClass::kIdleRoutes, 'a');
  world_.run_for(100ms);
  EXPECT_EQ(order_, "a");
  zone_outage_ = {};
  world_.run_for(20ms);
  EXPECT_EQ(order_, "ab");
}

}  // namespace
}  // namespace buddy
