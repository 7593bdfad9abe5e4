#include <gtest/gtest.h>

#include "control/testing/fake_cluster.h"

namespace buddy::control_testing {
namespace {

class AbsenceWaitTest : public testing::Test, public SingleVolumeCluster {
 protected:
  AbsenceWaitTest() {
    call("update_settings <server_wait_seconds: 60 outage_wait_seconds: 90>");
    replace_buddy(900);
  }

  // Returns whether the temporary buddy gets its reservation within `timeout`.
  bool wait_for_full_copy(Duration timeout) {
    return world.run_until(
        [&] { return find_leader() && get_volume().find_copy(get_volume().buddy)->is_reserved; },
        timeout);
  }

  void restart_controllers() {
    for (uint32_t index = 0; index < controllers.size(); ++index) {
      start_controller_at(index);
      world.run_for(3s);
    }
  }

  // The absent buddy spends `duration` in maintenance, and the leader changes 10 s later.
  void replace_leader_after_maintenance(Duration duration) {
    for (const auto& [mode, delay] : {std::pair("MAINTENANCE", duration), {"ACTIVE", 10s}}) {
      ASSERT_EQ(call("set_server_mode <name: '{}' mode: MODE_{}>", buddy.description.name(), mode)
                    .error_message(),
                "");
      ASSERT_FALSE(wait_for_full_copy(delay));
    }
    replace_leader();
  }

  // The controllers outlast the servers by `outage`. The replaced buddy stays absent.
  void restart_cluster(Duration outage) {
    for (FakeServer& server : servers) server.stop();
    world.run_for(outage);
    for (auto& controller : controllers) controller.reset();
    world.run_for(10min);
    for (uint32_t index = 0; index < controllers.size(); ++index) start_controller_at(index);
    for (FakeServer& server : servers) {
      if (&server != &buddy) server.start();
    }
  }
};

TEST_F(AbsenceWaitTest, RestartedControllersContinueTheWait) {
  ASSERT_FALSE(wait_for_full_copy(40s));
  restart_controllers();
  EXPECT_FALSE(wait_for_full_copy(10s));
  EXPECT_TRUE(wait_for_full_copy(20s));
}

TEST_F(AbsenceWaitTest, PowerLossOfTheClusterDoesNotCount) {
  ASSERT_FALSE(wait_for_full_copy(20s));
  restart_cluster(/*outage=*/0s);
  EXPECT_FALSE(wait_for_full_copy(39s));
  EXPECT_TRUE(wait_for_full_copy(30s));
}

TEST_F(AbsenceWaitTest, ShutdownOfTheClusterRestartsTheWait) {
  ASSERT_FALSE(wait_for_full_copy(50s));
  restart_cluster(/*outage=*/3min);
  EXPECT_FALSE(wait_for_full_copy(59s));
  EXPECT_TRUE(wait_for_full_copy(10s));
}

TEST_F(AbsenceWaitTest, NewLeaderContinuesTheWaitAfterMaintenance) {
  replace_leader_after_maintenance(25s);
  EXPECT_FALSE(wait_for_full_copy(45s));
  EXPECT_TRUE(wait_for_full_copy(15s));
}

TEST_F(AbsenceWaitTest, NewLeaderContinuesTheWaitAfterLongMaintenance) {
  replace_leader_after_maintenance(2min);
  EXPECT_FALSE(wait_for_full_copy(45s));
  EXPECT_TRUE(wait_for_full_copy(15s));
}

}  // namespace
}  // namespace buddy::control_testing
