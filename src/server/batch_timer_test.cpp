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

}  // namespace
}  // namespace buddy
