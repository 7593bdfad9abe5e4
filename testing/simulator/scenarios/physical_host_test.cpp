// Two copies are never on one host. HostChecker examines every new pair.

#include <gmock/gmock.h>

#include "checkers/host_checker.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class PhysicalHostTest : public ScenarioTest {
 protected:
  // Six servers in one zone and on `host_count` hosts.
  void start_hosts(uint32_t host_count) {
    ClusterOptions options = make_options(kShortWaitSeconds, /*server_count=*/6);
    options.zone_count = 1;
    options.host_count = host_count;
    start_cluster(options);
  }

  std::vector<SimulatedServer*> list_servers_of(const std::string& host) {
    std::vector<SimulatedServer*> servers;
    for (SimulatedServer& server : cluster->get_servers()) {
      if (server.get_physical_host() == host) servers.push_back(&server);
    }
    return servers;
  }

  // Restarts all servers at once, as an upgrade that records their hosts does.
  void move_to_host(const std::vector<SimulatedServer*>& servers, const std::string& host) {
    cluster->record_fault("full_stop", host);
    for (SimulatedServer& server : cluster->get_servers()) server.kill();
    for (SimulatedServer* server : servers) server->set_physical_host(host);
    cluster->run_for(5s);
    for (SimulatedServer& server : cluster->get_servers()) server.start();
  }

  bool is_on_one_host() { return has_members_on_one_host(*cluster, cluster->get_volume(volume)); }
};

TEST_F(PhysicalHostTest, CreationIsRefusedWhenOnlyOneHostIsActive) {
  start_hosts(2);
  for (int index = 0; index < 20; ++index) cluster->create_volume();
  for (const SimulatedServer* server : list_servers_of("host-1"))
    ASSERT_TRUE(set_mode(*server, proto::MODE_MAINTENANCE));
  const auto reply = cluster->execute_request(make_create_request("refused", kGiB));
  ASSERT_FALSE(reply);
  EXPECT_THAT(reply.error().message, testing::HasSubstr("different hosts"));
}

TEST_F(PhysicalHostTest, WritesWaitWhileOnlyOneHostRuns) {
  start_hosts(2);
  for (SimulatedServer* server : list_servers_of(old_buddy->get_physical_host()))
    cluster->crash_server(*server);
  EXPECT_FALSE(cluster->write_blocks(volume, 3));
  EXPECT_THAT(get_finding("volumes_unavailable"), testing::HasSubstr("no other host"));
  expect_convergence();
}

TEST_F(PhysicalHostTest, RebuildAndDrainSkipTheSurvivorsHost) {
  start_hosts(2);
  cluster->crash_server(*old_buddy);
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  ASSERT_TRUE(cluster->run_until(
      [&] { return cluster->get_volume(volume).is_complete(cluster->get_volume(volume).buddy); }));
  old_buddy->start();
  ASSERT_TRUE(wait_until_synchronized());

  const SimulatedServer& drained = get_buddy();
  for (const SimulatedServer* server : list_servers_of(drained.get_physical_host()))
    ASSERT_TRUE(set_mode(*server, proto::MODE_DRAINING));
  cluster->run_for(30s);
  EXPECT_TRUE(is_member(drained));
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_ACTIVE));
  EXPECT_TRUE(cluster->run_until([&] { return !is_member(drained); }));
  expect_convergence();
}

TEST_F(PhysicalHostTest, ExistingPairIsReportedAndMovedWithoutRebalancing) {
  start_hosts(6);
  move_to_host({old_primary, old_buddy}, "shared");
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  ASSERT_TRUE(is_on_one_host());
  EXPECT_THAT(get_finding("volumes_on_one_host"), testing::HasSubstr("of shared"));
  expect_convergence();
  EXPECT_EQ(get_finding("volumes_on_one_host"), "");
}

TEST_F(PhysicalHostTest, ExistingPairServesOnTheOnlyHostUntilAnotherIsAdded) {
  start_hosts(2);
  move_to_host(list_servers_of("host-1"), "host-0");
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  cluster->run_for(30s);
  ASSERT_TRUE(cluster->write_blocks(volume, 4));
  EXPECT_THAT(get_finding("too_few_servers"), testing::HasSubstr("all 6 are on host-0"));
  EXPECT_NE(get_finding("volumes_on_one_host"), "");
  cluster->add_server();
  const SimulatedServer& added = cluster->add_server();
  expect_convergence();
  EXPECT_TRUE(is_member(added));
}

}  // namespace
}  // namespace buddy
