// Moves of one copy, by request or for a resize.

#include <gmock/gmock.h>

#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

using testing::HasSubstr;

class VolumeMoveTest : public ScenarioTest {
 protected:
  SimulatedServer& find_spare_server() {
    return *std::ranges::find_if(cluster->get_servers(),
                                 [this](const auto& server) { return !is_member(server); });
  }

  // These return the error message, or nothing on success.
  std::string execute_request(const proto::AdminRequest& request) {
    const auto reply = cluster->execute_request(request);
    return reply ? "" : reply.error().message;
  }
  std::string start_move(const SimulatedServer& source, const std::string& target_name = "") {
    return execute_request(
        make_move_request(cluster->get_volume(volume).name, source.get_name(), target_name));
  }
  std::string resize_volume(uint64_t size_bytes) {
    return execute_request(make_resize_request(cluster->get_volume(volume).name, size_bytes));
  }

  [[nodiscard]] bool wait_until_moved() {
    return cluster->run_until(
        [this] { return cluster->get_volume(volume).leaving_disk == DiskId{}; }, 5min);
  }
};

TEST_F(VolumeMoveTest, EitherMemberMovesToTheGivenServerUnderWritesAndALeaderChange) {
  for (const bool is_primary : {true, false}) {
    start_cluster(make_options(900, /*server_count=*/6));
    const SimulatedServer& target = find_spare_server();
    ASSERT_EQ(start_move(is_primary ? *old_primary : *old_buddy, target.get_name()), "");
    ASSERT_TRUE(wait_for_fill_bytes(kPrefilledBytes / 4));
    cluster->isolate_process(*cluster->find_leader());
    EXPECT_LT(measure_steady_writes(20s), 100ms);
    ASSERT_TRUE(wait_until_moved());
    EXPECT_TRUE(is_member(target));
    EXPECT_TRUE(is_member(is_primary ? *old_buddy : *old_primary));
    expect_convergence();
  }
}

TEST_F(VolumeMoveTest, AnotherServerReplacesAFailedTarget) {
  start_cluster();
  SimulatedServer& target = find_spare_server();
  ASSERT_EQ(start_move(*old_buddy, target.get_name()), "");
  ASSERT_TRUE(wait_for_fill_bytes(kPrefilledBytes / 4));
  cluster->crash_server(target);
  ASSERT_TRUE(wait_until_moved());
  EXPECT_FALSE(is_member(*old_buddy));
  expect_convergence();
}

TEST_F(VolumeMoveTest, RefusesBadRequestsAndCanBeCancelled) {
  start_cluster();
  const SimulatedServer& spare = find_spare_server();
  EXPECT_THAT(start_move(spare), HasSubstr("not on " + spare.get_name()));
  EXPECT_THAT(start_move(*old_buddy, "absent"), HasSubstr("does not exist"));
  EXPECT_THAT(start_move(*old_buddy, old_primary->get_name()), HasSubstr("already has a copy"));
  ASSERT_TRUE(set_mode(spare, proto::MODE_MAINTENANCE));
  EXPECT_THAT(start_move(*old_buddy, spare.get_name()), HasSubstr("takes no copy"));
  ASSERT_EQ(start_move(*old_buddy), "");
  EXPECT_THAT(start_move(*old_primary), HasSubstr("already moving"));

  ASSERT_TRUE(wait_for_fill_bytes(kPrefilledBytes / 4));
  proto::AdminRequest request = make_move_request(cluster->get_volume(volume).name, "");
  request.mutable_move_volume()->set_is_cancellation(true);
  ASSERT_EQ(execute_request(request), "");
  EXPECT_TRUE(wait_until_synchronized(2s));
  EXPECT_TRUE(is_member(*old_buddy));
  replace_buddy();
  EXPECT_THAT(start_move(*old_primary), HasSubstr("once it is healthy"));
}

TEST_F(VolumeMoveTest, BothCopiesMoveSoThatTheVolumeCanGrow) {
  start_cluster(make_options(900, /*server_count=*/2));
  cluster->create_volume(2 * kTiB);
  const auto add_server = [this] {
    cluster->add_server();
    cluster->run_for(2s);
  };
  add_server();
  // One copy alone could move, which would be in vain.
  EXPECT_THAT(resize_volume(2 * kTiB), HasSubstr("no other active server"));
  add_server();
  for (int count = 0; count < 2; ++count) {
    ASSERT_THAT(resize_volume(2 * kTiB), HasSubstr("has begun to move"));
    ASSERT_TRUE(wait_until_moved());
  }
  EXPECT_EQ(resize_volume(2 * kTiB), "");
  expect_convergence();
}

}  // namespace
}  // namespace buddy
