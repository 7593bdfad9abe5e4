#include "server/load_averages.h"

#include <gtest/gtest.h>

#include "rpc/load_unit.h"

namespace buddy {
namespace {

constexpr VolumeId kVolume{1};
constexpr double kBlockCost = compute_request_cost(kBlockBytes);

class LoadAveragesTest : public testing::Test {
 protected:
  void write_for(Duration duration, int writes_per_second) {
    for (const MonotonicTime end_time = now + duration; now < end_time;) {
      for (int count = 0; count < writes_per_second; ++count)
        loads.record_write(kVolume, kBlockBytes);
      loads.apply_decay(now += 1s);
    }
  }
  double get_writes_per_second() const {
    return static_cast<double>(loads.get_write_load(kVolume, now)) / kBlockCost;
  }

  MonotonicTime now{1h};
  LoadAverages loads{now};
};

TEST_F(LoadAveragesTest, NewProcessDoesNotUnderstateItsLoad) {
  write_for(15s, 100);
  EXPECT_NEAR(get_writes_per_second(), 100, 1);
}

TEST_F(LoadAveragesTest, BurstCountsLittleAndIsForgotten) {
  write_for(10min, 10);
  write_for(2s, 1000);
  EXPECT_NEAR(get_writes_per_second(), 27, 2);
  write_for(30min, 0);
  EXPECT_EQ(loads.get_write_load(kVolume, now), 0U);
}

TEST_F(LoadAveragesTest, ReadsCountOnlyForTheDisk) {
  loads.record_read(kBlockBytes);
  write_for(1s, 1);
  EXPECT_EQ(loads.get_disk_load(now), 2 * loads.get_write_load(kVolume, now));
}

}  // namespace
}  // namespace buddy
