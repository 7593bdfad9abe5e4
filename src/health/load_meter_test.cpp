#include "health/load_meter.h"

#include <gtest/gtest.h>

#include "simulator/simulated_world.h"

namespace buddy {
namespace {

class LoadMeterTest : public testing::Test {
 protected:
  // For 3 s, in periods of 7 ms, which the meter's interval does not divide.
  void run_periods(const std::function<void()>& run_period) {
    for (int count = 0; count < 430; ++count) run_period();
  }

  SimulatedWorld world_;
  SimulatedHost& host_ = world_.add_host("server");
  LoadMeter meter_{host_, 200ms, 200ms};
};

TEST_F(LoadMeterTest, FollowsTheLoopsOwnTime) {
  for (const auto& [busy_time, level] :
       {std::pair{6ms, LoadLevel::kSaturated}, {3ms, LoadLevel::kBusy}, {1ms, LoadLevel::kLight}}) {
    run_periods([&, busy_time = busy_time] {
      world_.occupy_group(host_.get_event_group(), busy_time);
      world_.run_for(7ms);
    });
    EXPECT_EQ(meter_.get_level(), level) << meter_.get_load();
  }
}

TEST_F(LoadMeterTest, SeesASharedCoreButNoSinglePause) {
  host_.pause();
  world_.run_for(1s);
  host_.resume();
  world_.run_for(1ms);
  EXPECT_LT(meter_.get_level(), LoadLevel::kSaturated);
  run_periods([&] {
    host_.pause();
    world_.run_for(7ms);
    host_.resume();
    world_.run_for(1us);
  });
  EXPECT_EQ(meter_.get_level(), LoadLevel::kSaturated) << meter_.get_load();
}

}  // namespace
}  // namespace buddy
