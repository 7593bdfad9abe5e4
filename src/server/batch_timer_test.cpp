#include "server/batch_timer.h"

#include <gtest/gtest.h>

#include "simulator/simulated_world.h"

namespace buddy {
namespace {

TEST(BatchTimerTest, LateReplyCountsAsAMassFailoverUntilItArrives) {
  SimulatedWorld world;
  BatchTimer timer(world.add_host("server"), [] {});
  proto::ServerMessage batch;
  batch.add_partner_requests();
  timer.record_sent_batch(batch);
  world.run_for(500ms);
  EXPECT_FALSE(timer.is_mass_failover());
  timer.record_sent_batch(batch);
  world.run_for(450ms);
  EXPECT_TRUE(timer.is_mass_failover());
  timer.handle_message({});
  EXPECT_FALSE(timer.is_mass_failover());
}

TEST(BatchTimerTest, MassFailoverDelaysABatchAsTheLeaderAsksWithin30Milliseconds) {
  SimulatedWorld world;
  int batch_count = 0;
  BatchTimer timer(world.add_host("server"), [&] { ++batch_count; });
  for (const auto& [requested_microseconds, expected_delay] :
       {std::pair(5000U, 5ms), std::pair(0U, 30ms), std::pair(UINT32_MAX, 30ms)}) {
    proto::ControllerMessage message;
    message.set_is_mass_failover(true);
    message.set_batch_delay_microseconds(requested_microseconds);
    timer.handle_message(message);
    batch_count = 0;
    timer.start();
    world.run_for(expected_delay - 1ms);
    EXPECT_EQ(batch_count, 0);
    world.run_for(2ms);
    EXPECT_EQ(batch_count, 1);
  }
}

TEST(BatchTimerTest, LateRoundTripDelaysBatchesUntilItExpires) {
  SimulatedWorld world;
  SimulatedHost& host = world.add_host("server");
  int batch_count = 0;
  BatchTimer timer(host, [&] { ++batch_count; });
  for (const Duration round_trip : {500ms, 1ms}) {
    proto::ControllerMessage message;
    message.set_echoed_time((host.get_time() - round_trip).time_since_epoch().count());
    timer.handle_message(message);
  }
  EXPECT_EQ(timer.get_round_trip(), 500ms);
  timer.start();
  world.run_for(kHeartbeatInterval / 2);
  EXPECT_EQ(batch_count, 0);
  world.run_for(2s);
  EXPECT_EQ(batch_count, 1);
  EXPECT_EQ(timer.get_round_trip(), 0s);
}

}  // namespace
}  // namespace buddy
