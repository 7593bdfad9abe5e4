#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/state/state_machine.h"
#include "control/testing/fake_cluster.h"

namespace buddy::control_testing {
namespace {

using ::testing::HasSubstr;

class LogWitnessTest : public testing::Test, public SingleVolumeCluster {
 protected:
  LogWitnessTest() {
    for (FakeServer& server : servers) {
      *server.heartbeat.mutable_decisive_position() = get_log_position(get_state());
    }
  }

  std::string get_refusal() {
    world.run_for(1s);
    return call("get_log_proof <>").error_message();
  }
};

TEST_F(LogWitnessTest, NeedsBothMembersOrNeither) {
  EXPECT_EQ(get_refusal(), "");
  primary.stop();
  EXPECT_THAT(get_refusal(), HasSubstr("may have reconfigured volume v0"));
  buddy.stop();
  EXPECT_EQ(get_refusal(), "");
  for (FakeServer& server : servers) server.stop();
  EXPECT_THAT(get_refusal(), HasSubstr("hears no server"));
}

TEST_F(LogWitnessTest, RefusesWhileAServerHasSeenOrMaySeeALaterRecord) {
  buddy.heartbeat.mutable_decisive_position()->set_index(1'000'000);
  EXPECT_THAT(get_refusal(), HasSubstr("has seen the later record 1000000"));
  buddy.heartbeat.clear_decisive_position();
  EXPECT_THAT(get_refusal(), HasSubstr("still follows a leader"));
}

}  // namespace
}  // namespace buddy::control_testing
