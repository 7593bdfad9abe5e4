#include <gtest/gtest.h>

#include "control/testing/fake_cluster.h"
#include "simulator/known_miss.h"

namespace buddy::control_testing {
namespace {

TEST(RouteServiceTest, NewLeaderServesTheSubscriptionsThatItReceivedAsAStandby) {
  FakeCluster cluster;
  proto::RouteUpdate update;
  const auto client = connect_controllers(
      cluster.world.add_host("client"), cluster.addresses, {},
      {.on_session_started = [] {},
       .on_frame = [&](Frame& frame) { EXPECT_TRUE(frame.decode_message(update)); }});
  cluster.world.run_for(100ms);
  // A standby may receive it before it has read the volume's creation.
  client->send_to_standbys(FrameType::kRouteRequest,
                           parse_message<proto::RouteRequest>("volumes: 1"));
  cluster.world.run_for(100ms);
  cluster.create_volumes("v", 1);
  EXPECT_EQ(update.routes_size(), 0);

  cluster.replace_leader();
  ASSERT_EQ(update.routes_size(), 1);
  EXPECT_EQ(Epoch{update.routes(0).epoch()}, cluster.get_volume().epoch);

  FakeServer& primary = cluster.get_server(cluster.get_volume().primary);
  ASSERT_TRUE(cluster.commit(primary, cluster.request_grant(primary, FakeCluster::kRenewal), 0));
  EXPECT_EQ(Epoch{update.routes(0).epoch()}, cluster.get_volume().epoch);
}

// A successor that has deleted the volume would make that append fail.
TEST(RouteServiceTest, NameLookupWaitsForTheNextAppend) {
  FakeCluster cluster;
  cluster.create_volumes("v", 1);
  proto::RouteUpdate update;
  const auto client = connect_controllers(
      cluster.world.add_host("client"), cluster.addresses, {},
      {.on_session_started = [] {},
       .on_frame = [&](Frame& frame) { EXPECT_TRUE(frame.decode_message(update)); }});
  cluster.wait_until([&] { return client->has_session(); });
  cluster.log.set_conditions({.minimum_latency = 50ms, .maximum_latency = 50ms});
  const uint64_t log_index = cluster.get_state().log_index;
  client->send_to_leader(FrameType::kRouteRequest,
                         parse_message<proto::RouteRequest>("names: 'v0'"));
  cluster.wait_until([&] { return update.ByteSizeLong() > 0; });
  EXPECT_GT(cluster.get_state().log_index, log_index);
}

TEST(RouteServiceTest, GatewayKeyGetsNoRouteOfAnotherHostsVolume) {
  FakeCluster cluster;
  cluster.create_volumes("v", 1);
  proto::RouteUpdate update;
  const auto client = connect_controllers(
      cluster.world.add_host("client"), cluster.addresses,
      derive_credential({}, {"stolen", KeyRole::kGateway}),
      {.on_session_started = [] {},
       .on_frame = [&](Frame& frame) { EXPECT_TRUE(frame.decode_message(update)); }});
  cluster.wait_until([&] { return client->has_session(); });
  client->send_to_leader(FrameType::kRouteRequest, parse_message<proto::RouteRequest>(
                                                       "volumes: {}", cluster.get_volume().id));
  cluster.world.run_for(1s);
  check_known_failure(update.routes().empty(), "a route by identifier needs no attachment");
}

}  // namespace
}  // namespace buddy::control_testing
