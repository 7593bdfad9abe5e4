// Resizes, reconnects and shutdown.

#include "frontend/testing/gateway_fixture.h"

namespace buddy::test {
namespace {

using GatewayTest = GatewayFixture;

TEST_F(GatewayTest, OnlyNewConnectionsSeeResize) {
  NbdTestClient& old_client = open_export();
  cluster.data.resize(2 * kMiB, std::byte{'x'});
  EXPECT_EQ(open_export().read_range(kMiB, 1), "x");
  old_client.send_command(nbd::kRead, kMiB, 1);
  EXPECT_EQ(old_client.receive_simple_reply(), nbd::kInvalidArgument);
}

TEST_F(GatewayTest, ReconnectRequestClosesEveryConnectionOfTheVolume) {
  NbdTestClient& other = open_export("other");
  NbdTestClient& writer = open_export();
  NbdTestClient& reader = open_export("disk+ro");
  cluster.on_reconnect();
  EXPECT_TRUE(writer.wait_until_closed());
  EXPECT_TRUE(reader.wait_until_closed());
  EXPECT_EQ(write_text(other, "a"), nbd::kSuccess);
  EXPECT_EQ(write_text(open_export(), "a"), nbd::kSuccess);
}

TEST_F(GatewayTest, SubmittedWriteOfClosedConnectionPrecedesReconnect) {
  cluster.stalled_name = "disk";
  open_export().send_write(0, "old");
  world.run_for(1s);
  clients.back().stream.reset();
  world.run_for(1s);
  NbdTestClient& client = open_export();
  client.send_write(0, "new");
  world.run_for(1s);
  cluster.stalled_name.clear();
  EXPECT_EQ(client.receive_simple_reply(), nbd::kSuccess);
  EXPECT_EQ(client.read_range(0, 3), "new");
}

TEST_F(GatewayTest, ReconnectDiscardsUnreadWriteOfClosedConnection) {
  options.max_total_buffer_bytes = 128 * kMiB;
  // Two connections that never send their payloads leave too little memory for a large command.
  for (int index = 0; index < 2; ++index) {
    open_export("other").send_command(nbd::kWrite, 0, kMaxPayloadBytes);
  }
  NbdTestClient& old_client = open_export();
  old_client.send_command(nbd::kRead, 0, kMaxPayloadBytes);
  old_client.send_write(0, "old");
  world.run_for(1s);
  // Hides the close behind unread bytes.
  old_client.send_command(nbd::kFlush);
  world.run_for(1s);
  old_client.stream.reset();

  NbdTestClient& client = open_export();
  client.send_write(0, "new");
  EXPECT_EQ(client.receive_simple_reply(), nbd::kSuccess);
  clients.front().stream.reset();
  world.run_for(1s);
  EXPECT_EQ(client.read_range(0, 3), "new");
}

TEST_F(GatewayTest, ShutdownAnswersOutstandingCommandsAndKeepsTheAttachment) {
  NbdTestClient& client = open_export();
  NbdTestClient& negotiating = connect();
  cluster.stalled_name = "disk";
  client.send_write(0, "a");
  world.run_for(1s);
  gateway->shut_down([&] { gateway.reset(); });
  client.send_write(1, "b");
  EXPECT_TRUE(negotiating.wait_until_closed());
  ASSERT_NE(gateway, nullptr);

  cluster.stalled_name.clear();
  EXPECT_EQ(client.receive_simple_reply(), nbd::kSuccess);
  EXPECT_TRUE(client.wait_until_closed());
  EXPECT_TRUE(world.run_until([&] { return gateway == nullptr; }, 1s));
  EXPECT_EQ(list_roles(), "writer");
  EXPECT_EQ(cluster.request_count, 1);
}

TEST_F(GatewayTest, ShutdownEndsAtItsTimeout) {
  cluster.stalled_name = "disk";
  open_export().send_write(0, "a");
  world.run_for(1s);
  gateway->shut_down([&] { gateway.reset(); });
  EXPECT_TRUE(clients.back().wait_until_closed(options.shutdown_timeout + 1s));
}

TEST_F(GatewayTest, RejectsLimitsBelowLargestPayload) {
  options.max_total_buffer_bytes = kMaxPayloadBytes;
  EXPECT_FALSE(start_gateway(host, options, std::make_unique<MemoryClient>(host, cluster)));
}

}  // namespace
}  // namespace buddy::test
