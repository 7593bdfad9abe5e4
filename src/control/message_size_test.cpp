// No number of volumes, gateways or damaged copies within the limits makes a message or a log
// record too large.

#include <gtest/gtest.h>

#include "control/testing/fake_cluster.h"

namespace buddy::control_testing {
namespace {

proto::ServerMessage make_damage_message(uint64_t volume_count, uint64_t step) {
  proto::ServerMessage message;
  for (uint64_t volume = 1; volume <= volume_count; volume += step) {
    proto::CopyDamage& copy = *message.mutable_damage_report()->add_copies();
    copy.set_volume(volume);
    copy.set_block_count(step);
    for (uint64_t snapshot = 1; snapshot <= 64; ++snapshot) {
      proto::VisibleDamage& visible = *copy.add_visible_damage();
      visible.set_snapshot_sequence(snapshot);
      visible.set_first_block(kGiB);
    }
  }
  return message;
}

TEST(MessageSizeTest, DamageReportAboveTheRecordLimitIsRecordedAndReplaced) {
  FakeCluster cluster;
  FakeServer& server = cluster.servers.front();
  const auto record_report = [&](const proto::ServerMessage& message) {
    server.send(message);
    cluster.world.run_for(1s);
    cluster.replace_leader();
    return cluster.get_state().disks.find(server.get_disk())->damage.SerializeAsString() ==
           message.damage_report().SerializeAsString();
  };
  const proto::ServerMessage large_message = make_damage_message(2000, 1);
  ASSERT_GT(large_message.ByteSizeLong(), 2 * kMaxLogRecordBytes);
  EXPECT_TRUE(record_report(large_message));
  EXPECT_TRUE(record_report(make_damage_message(1500, 2)));
  EXPECT_TRUE(record_report(make_damage_message(1, 1)));
}

TEST(MessageSizeTest, CopyReportsAboveTheFrameLimitArriveAsOneMessage) {
  FakeCluster cluster;
  cluster.create_volumes("v", 1);
  FakeServer& server = cluster.get_server(cluster.get_volume().primary);
  proto::ServerMessage message = make_damage_message(1, 1);
  proto::CopyReport& report = *message.add_copy_reports();
  report.set_volume(to_integer(cluster.get_volume().id));
  report.mutable_stored_view()->resize(kMaxFramePayloadBytes);
  server.send(message);
  cluster.wait_until(
      [&] { return cluster.get_state().disks.find(server.get_disk())->damage.copies_size() == 1; });
}

TEST(MessageSizeTest, OversizedRouteRequestClosesOnlyItsConnection) {
  FakeCluster cluster;
  cluster.create_volumes("v", 1);
  proto::RouteRequest long_name;
  long_name.add_names("v0");
  long_name.add_names(std::string(kMaxFramePayloadBytes - 9, 'a'));
  proto::RouteRequest many_names;
  for (int index = 0; index < 100'000; ++index) many_names.add_names("v0");
  SimulatedHost& host = cluster.world.add_host("client");
  for (const proto::RouteRequest& request : {long_name, many_names}) {
    bool is_closed = false;
    const auto channel = connect_channel(
        host, cluster.addresses[cluster.get_leader()], derive_client_credential({}),
        Service::kController,
        {.on_frame = [](Frame& frame) { EXPECT_EQ(frame.type, FrameType::kLeadership); },
         .on_closed = [&](const Error&) { is_closed = true; }});
    channel->send_message(FrameType::kRouteRequest, request);
    EXPECT_TRUE(cluster.world.run_until([&] { return is_closed; }, 10s));
  }
  cluster.create_volumes("w", 1);
  EXPECT_EQ(cluster.get_state().volumes.size(), 2);
}

TEST(MessageSizeTest, ConnectionReportsOnlyOneGateway) {
  FakeCluster cluster;
  const auto channel = connect_channel(
      cluster.world.add_host("client"), cluster.addresses[cluster.get_leader()],
      derive_client_credential({}), Service::kController, {.on_frame = [](Frame&) {}});
  for (const char* name : {"first", "second"}) {
    channel->send_message(
        FrameType::kProcessReport,
        parse_message<proto::ProcessReport>("process <name: '{}' version: '1'>", name));
  }
  cluster.world.run_for(1s);
  const proto::AdminReply reply = cluster.call("get_status <>");
  EXPECT_EQ(std::ranges::count(reply.status().processes(), "gateway", &proto::ProcessStatus::role),
            1);
}

}  // namespace
}  // namespace buddy::control_testing
