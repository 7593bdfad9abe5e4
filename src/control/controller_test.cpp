#include <ctime>

#include <gtest/gtest.h>

#include "control/failover/decision.h"
#include "control/testing/fake_cluster.h"

namespace buddy::control_testing {
namespace {

double get_cpu_seconds() {
  return static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
}

// Stops a zone together with the leader, and lets the survivors replace their partners. Returns the
// number of records that the new leader needed. The printed times include the scripted servers, the
// simulated network and one standby.
uint64_t run_zone_outage(size_t server_count, size_t volume_count) {
  FakeCluster cluster(server_count);
  double start_seconds = get_cpu_seconds();
  const auto print_time = [&](std::string_view phase) {
    fmt::print("{}: {:.3f} s of CPU\n", phase, get_cpu_seconds() - start_seconds);
    start_seconds = get_cpu_seconds();
  };
  for (size_t created_count = 0; created_count < volume_count; created_count += 10'000) {
    const size_t count = std::min<size_t>(10'000, volume_count - created_count);
    EXPECT_EQ(cluster.create_volumes(fmt::format("v{}-", created_count), count).error_message(),
              "");
  }
  print_time("creation");
  cluster.world.run_for(1s);

  const ClusterState& old_state = cluster.get_state();
  proto::RouteRequest subscription;
  std::map<DiskId, proto::ServerMessage> requests;
  uint64_t affected_count = 0;
  for (const auto& [id, volume] : old_state.volumes) {
    subscription.add_volumes(to_integer(id));
    for (const DiskId member : {volume.primary, volume.buddy}) {
      if (old_state.disks.find(member)->server->zone != "zone-0") continue;
      proto::PartnerRequest& request =
          *requests[volume.get_other_member(member)].add_partner_requests();
      request.set_volume(to_integer(id));
      request.set_known_epoch(to_integer(volume.epoch));
      ++affected_count;
    }
  }
  cluster.admin->send(subscription);
  cluster.world.run_for(100ms);
  for (FakeServer& server : cluster.servers) {
    if (server.description.zone() == "zone-0") server.stop();
    server.automatic_start_sequence = 900;
    server.on_accepted = [&] { server.send(requests[server.get_disk()]); };
  }
  cluster.controllers[cluster.get_leader()].reset();
  cluster.wait_until([&] { return cluster.find_leader().has_value(); });
  const uint64_t first_index = cluster.get_state().log_index;
  const auto count_copies = [&] {
    uint64_t count = 0;
    for (const Disk* disk : cluster.get_state().disks_by_index) count += disk->volumes.size();
    return count;
  };
  print_time("preparation");
  for (int step = 0; step < 100 && count_copies() < 2 * volume_count + affected_count; ++step) {
    cluster.world.run_for(10ms);
  }
  print_time(fmt::format("failover of {} volumes", affected_count));
  const uint64_t record_count = cluster.get_state().log_index - first_index;
  const auto request = parse_message<proto::AdminRequest>("get_status <>");
  const proto::ClusterStatus status =
      cluster.controllers[cluster.get_leader()]->query(request).status();
  print_time("status");
  EXPECT_EQ(status.volumes().degraded(), affected_count);
  EXPECT_EQ(status.volumes().unavailable(), 0U);
  EXPECT_EQ(status.control().refusal_count(), 0U);
  const auto& counts = status.control().causes(static_cast<int>(Cause::kMemberAbsent));
  EXPECT_EQ(counts.grant_count(), affected_count);
  EXPECT_EQ(counts.replacement_count(), affected_count);
  return record_count;
}

// A cached address can give a server two connections to one controller for a time.
TEST(ControllerTest, DiskIsHeardAfterTheLaterOfItsTwoConnectionsHasClosed) {
  FakeCluster cluster;
  FakeServer& server = cluster.servers.front();
  auto connection = connect_controllers(server.host, cluster.addresses, {},
                                        {.on_session_started = [] {}, .on_frame = [](Frame&) {}});
  cluster.world.run_for(100ms);
  proto::ServerMessage message;
  *message.mutable_heartbeat() = server.heartbeat;
  connection->send_to_leader(FrameType::kServerMessage, message);
  cluster.world.run_for(10ms);
  connection.reset();
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.call("get_status <>").status().fleet().up_server_count(),
            cluster.servers.size());
}

TEST(ControllerTest, ZoneOutageWithLeaderCommitsInFewRecords) {
  EXPECT_LE(run_zone_outage(90, 3000), 10U);
}

// Measurements, to run in a release build with --gtest_also_run_disabled_tests.
TEST(ControllerTest, DISABLED_ZoneOutageAtFullScale) {
  fmt::print("{} records\n", run_zone_outage(2000, 150'000));
}

TEST(ControllerTest, DISABLED_ZoneOutageAtFiveTimesFullScale) {
  fmt::print("{} records\n", run_zone_outage(10'000, 750'000));
}

TEST(ControllerTest, AnswersAWaitingVolumeBeforeAnIdleOne) {
  FakeCluster cluster;
  FakeServer& server = cluster.servers.front();
  cluster.send(server, "partner_requests <volume: 1 is_idle: true> partner_requests <volume: 2>");
  ASSERT_EQ(server.received.refusals_size(), 2);
  EXPECT_EQ(server.received.refusals(0).volume(), 2U);
}

TEST(ControllerTest, OvertakenIdleReportDoesNotRevokeTheGrantOfALaterAttempt) {
  SingleVolumeCluster cluster;
  cluster.buddy.stop();
  cluster.world.run_for(10ms);
  cluster.send(cluster.primary,
               "partner_requests <volume: 1 known_epoch: {0} attempt: 1 {1} is_idle: true> "
               "partner_requests <volume: 1 known_epoch: {0} attempt: 2 {1}>",
               cluster.get_volume().epoch, FakeCluster::kUnreachablePartner);
  ASSERT_GT(cluster.primary.received.grants_size(), 0);
  const proto::Grant grant = cluster.primary.received.grants(0);
  EXPECT_EQ(grant.attempt(), 2U);
  EXPECT_TRUE(cluster.commit(cluster.primary, grant, 0));
}

TEST(ControllerTest, PartitionOfAStandbyDoesNotDoubleALaterHoldDown) {
  SingleVolumeCluster cluster;
  for (uint32_t index = 0; index < cluster.controllers.size(); ++index) {
    if (index == cluster.get_leader()) continue;
    cluster.world.get_network().isolate_host(*cluster.controller_hosts[index]);
    cluster.world.run_for(5s);
    cluster.world.get_network().heal_partitions();
    cluster.world.run_for(5s);
  }
  cluster.replace_leader();
  cluster.world.run_for(1s);
  cluster.replace_buddy(10);
  cluster.buddy.start();
  cluster.world.run_for(900ms);
  EXPECT_TRUE(cluster.primary.received.directives().empty());
  cluster.world.run_for(1500ms);
  EXPECT_FALSE(cluster.primary.received.directives().empty());
}

}  // namespace
}  // namespace buddy::control_testing
