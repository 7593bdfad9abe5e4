#include "client/shared_delay.h"

#include <gtest/gtest.h>

#include "client/client_timing.h"
#include "simulator/simulated_world.h"

namespace buddy {
namespace {

// Starts with answers of two servers that took 2 and 3 s.
class SharedDelayTest : public testing::Test {
 protected:
  SharedDelayTest() {
    delay.record_round_trip(DiskId{1}, 3s);
    delay.record_round_trip(DiskId{2}, 2s);
  }

  SimulatedWorld world;
  SimulatedHost& host = world.add_host("client");
  SharedDelay delay{host};
};

TEST_F(SharedDelayTest, IsTheLowerRoundTripOfTwoServers) {
  EXPECT_EQ(delay.get_delay(), 2s);
  EXPECT_EQ(delay.get_min_timeout(), 8s);
  EXPECT_TRUE(delay.is_client_slow());
}

TEST_F(SharedDelayTest, OneSlowServerIsNoEvidence) {
  SharedDelay other_delay(host);
  other_delay.record_round_trip(DiskId{1}, 3s);
  other_delay.record_round_trip(DiskId{1}, 2s);
  EXPECT_EQ(other_delay.get_delay(), 0s);
}

TEST_F(SharedDelayTest, IgnoresOvertakenAnswers) {
  delay.record_round_trip(DiskId{3}, 1ms);
  delay.record_round_trip(DiskId{1}, 1s);
  delay.record_round_trip(DiskId{2}, 1s);
  EXPECT_EQ(delay.get_delay(), 1ms);
}

TEST_F(SharedDelayTest, EndsWithoutFurtherAnswers) {
  world.run_for(9s);
  EXPECT_EQ(delay.get_delay(), 0s);
}

TEST_F(SharedDelayTest, AdmitsOneReconnectPerTickUntilAServerAnswersInTime) {
  EXPECT_TRUE(delay.try_admit_reconnect());
  EXPECT_FALSE(delay.try_admit_reconnect());
  world.run_for(kClientTickInterval);
  EXPECT_TRUE(delay.try_admit_reconnect());
  delay.record_round_trip(DiskId{3}, 1ms);
  EXPECT_TRUE(delay.try_admit_reconnect());
  EXPECT_FALSE(delay.is_client_slow());
}

}  // namespace
}  // namespace buddy
