// An etcd member resumes from an old memory image, and forms a majority with a lagging member.

#include <gmock/gmock.h>

#include "simulator/known_miss.h"
#include "simulator/scenarios/new_client.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

using testing::HasSubstr;

class LogRollbackTest : public ScenarioTest {
 protected:
  // Only the first controller, which then loses power, and the servers see the log's last 3 s, in
  // which `volume` is resized. The other controllers start on the log without those.
  void roll_back_log(const std::function<void()>& before_rollback) {
    roll_back_changes([&] { resize_volume(3s); }, before_rollback);
  }

  void resize_volume(Duration settling_time) {
    ASSERT_TRUE(cluster->execute_request(make_resize_request(get_name(), 2 * kGiB)));
    cluster->run_for(settling_time);
  }

  void roll_back_changes(const std::function<void()>& make_changes,
                         const std::function<void()>& before_rollback) {
    auto& controllers = cluster->get_controllers();
    ASSERT_TRUE(controllers[0].is_leader());
    controllers[1].kill();
    controllers[2].kill();
    cluster->run_for(1s);
    const SimulatedLog::State old_state = cluster->get_log().get_state();
    make_changes();
    controllers[0].lose_power();
    before_rollback();
    cluster->run_for(2s);
    cluster->get_observations().is_control_log_rolled_back = true;
    cluster->get_log().restore_state(old_state);
    cluster->get_log().set_append_observer({});
    controllers[1].start();
    controllers[2].start();
    cluster->run_for(5s);
  }

  bool has_leader() {
    return std::ranges::any_of(cluster->get_controllers(), &SimulatedController::is_leader);
  }

  std::string get_name() { return cluster->get_volume(volume).name; }

  Result<proto::AdminReply> show_volume() {
    proto::AdminRequest request;
    request.mutable_show_volume()->set_name(get_name());
    return cluster->execute_request(request);
  }

  // Pauses `count` servers that are no members of `volume`.
  void pause_spare_servers(int count) {
    for (SimulatedServer& server : cluster->get_servers()) {
      if (!is_member(server) && count-- > 0) server.get_host().pause();
    }
  }

  void kill_leader() {
    cluster->record_fault("kill", cluster->find_leader()->get_name());
    cluster->find_leader()->kill();
    cluster->run_for(5s);
  }
};

TEST_F(LogRollbackTest, UnverifiedLogAnswersNoCommandAndNoName) {
  start_cluster();
  roll_back_log([&] {
    for (SimulatedServer& server : cluster->get_servers()) isolate_from_controllers(server);
  });
  ASSERT_TRUE(has_leader());
  const auto reply = show_volume();
  ASSERT_FALSE(reply);
  EXPECT_THAT(reply.error().message, HasSubstr("4 of 4 disks"));
  EXPECT_THAT(get_finding("log_unverified"), HasSubstr("confirm-names --all"));
  const auto data = read_as_new_client(*cluster, "absent", 0);
  EXPECT_TRUE(!data || data->error().code == ErrorCode::kTimeout) << data->error().message;

  get_network().heal_partitions();
  cluster->run_for(10s);
  EXPECT_FALSE(has_leader());
}

TEST_F(LogRollbackTest, IdleServersRevealTheRollback) {
  start_cluster();
  roll_back_log([&] {
    isolate_from_controllers(*old_primary);
    isolate_from_controllers(*old_buddy);
  });
  EXPECT_FALSE(has_leader());
}

TEST_F(LogRollbackTest, CommandThatNoIdleServerHasSeenIsNotAnsweredAsUndone) {
  start_cluster();
  roll_back_changes(
      [&] {
        for (SimulatedServer& server : cluster->get_servers()) {
          if (!is_member(server)) isolate_from_controllers(server);
        }
        resize_volume(0s);
      },
      [&] {
        get_network().heal_partitions();
        cluster->crash_server(*old_primary);
        cluster->crash_server(*old_buddy);
      });
  const auto reply = show_volume();
  check_known_failure(!reply || reply->volume().size_bytes() == 2 * kGiB,
                      "a command is acknowledged before half of the disks know its position");
}

TEST_F(LogRollbackTest, ReplacedMemberIsNotPromotedWhileEveryWitnessIsDown) {
  start_cluster();
  SimulatedServer& spare = *std::ranges::find_if(
      cluster->get_servers(), [&](const SimulatedServer& server) { return !is_member(server); });
  SimulatedServer* new_buddy = nullptr;
  roll_back_changes(
      [&] {
        cluster->isolate_process(spare);
        new_buddy = &replace_buddy();
      },
      [&] {
        get_client().lose_power();
        cluster->crash_server(*old_primary);
        cluster->crash_server(*new_buddy);
        get_network().heal_partitions();
      });
  expect_no_violation();
  static_cast<void>(read_as_new_client(*cluster, get_name(), 3));
  const bool has_one_primary = cluster->get_verdict().has_value();
  cluster.reset();
  check_known_failure(has_one_primary, "a failover does not wait for the witnesses of the log");
}

TEST_F(LogRollbackTest, HalfOfTheDisksVerifyTheLogWithoutOneController) {
  start_cluster();
  pause_spare_servers(2);
  kill_leader();
  EXPECT_TRUE(show_volume());
}

TEST_F(LogRollbackTest, AllControllersVerifyTheLogWithoutServers) {
  start_cluster();
  for (SimulatedServer& server : cluster->get_servers()) cluster->crash_server(server);
  SimulatedController& leader = *cluster->find_leader();
  kill_leader();
  EXPECT_FALSE(show_volume());
  leader.start();
  cluster->run_for(2s);
  EXPECT_TRUE(show_volume());
}

TEST_F(LogRollbackTest, UnverifiedLogServesFailoversAndTrustsTheOperator) {
  start_cluster(make_options(900, /*server_count=*/7));
  pause_spare_servers(4);
  kill_leader();
  cluster->crash_server(*old_primary);
  EXPECT_LT(measure_write(3), 1s);
  EXPECT_FALSE(show_volume());
  confirm_names();
  EXPECT_TRUE(show_volume());
  EXPECT_EQ(get_finding("log_unverified"), "");
}

}  // namespace
}  // namespace buddy
