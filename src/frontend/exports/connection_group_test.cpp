// Rules A3, B4 and B7: the connections of an attachment, and its end.

#include "frontend/testing/export_fixture.h"

namespace buddy::test {
namespace {

using Change = proto::AttachmentChange;
using AttachmentEndTest = ExportFixture;
using ConnectionTest = ExportFixture;

TEST_F(AttachmentEndTest, CloseAfterADisconnectCommandFollowsTheRelease) {
  for (const uint32_t pid : {1U, kRemote}) {
    NbdTestClient& client = start_writer(pid);
    cluster.change_errors[Change::kRelease] = {ErrorCode::kTimeout, "no reply"};
    client.send_command(nbd::kDisconnect);
    EXPECT_FALSE(client.wait_until_closed(1s));
    start_writer(2, "other");
    cluster.change_errors.clear();
    EXPECT_TRUE(client.wait_until_closed(2s));
    EXPECT_EQ(list_roles(), "");
  }
}

TEST_F(AttachmentEndTest, ReleaseOfAnUnavailableVolumeOutlastsItsConnection) {
  NbdTestClient& client = start_writer(kRemote);
  cluster.change_errors[Change::kRelease] = {ErrorCode::kTimeout, "no reply"};
  client.send_command(nbd::kDisconnect);
  EXPECT_TRUE(client.wait_until_closed(4s));
  world.run_for(1min);
  cluster.change_errors.clear();
  world.run_for(2s);
  EXPECT_EQ(list_roles(), "");
}

TEST_F(AttachmentEndTest, CloseWithoutADisconnectCommandKeepsTheAttachment) {
  for (const uint32_t pid : {1U, kRemote}) {
    cluster.delete_volume("disk");
    replace_gateway("a");
    close_client(start_writer(pid));
    EXPECT_EQ(try_open_as(2), "read-only");
  }
}

TEST_F(AttachmentEndTest, EveryConnectionMustSendADisconnectCommand) {
  NbdTestClient& first = start_writer(1);
  disconnect_client(start_writer(1));
  EXPECT_EQ(write_text(first, "a"), nbd::kSuccess);
  close_client(open_as(1));
  disconnect_client(first);
  EXPECT_EQ(list_roles(), "writer");
}

TEST_F(AttachmentEndTest, ResumedAttachmentEndsOnlyWithItsProcess) {
  start_writer(1);
  replace_gateway("b");
  disconnect_client(start_writer(1));
  EXPECT_EQ(list_roles(), "writer");
  end_process(1);
  EXPECT_EQ(list_roles(), "");
}

TEST_F(AttachmentEndTest, NextClientWaitsForAClientThatDidNotAwaitItsReplies) {
  NbdTestClient& first = open_as(kRemote);
  cluster.stalled_name = "disk";
  first.send_write(0, "a");
  first.send_command(nbd::kDisconnect);
  world.run_for(10ms);
  first.stream.reset();
  world.schedule(1s, [this] { cluster.stalled_name.clear(); });
  EXPECT_EQ(try_open_as(2), "writable");
  EXPECT_EQ(clients.back().read_range(0, 1), "a");
}

TEST_F(AttachmentEndTest, ConnectionOutlivesItsProcess) {
  NbdTestClient& client = start_writer(1);
  end_process(1);
  EXPECT_EQ(try_open_as(2), "read-only");
  EXPECT_EQ(write_text(client, "a"), nbd::kSuccess);
  close_client(client);
  EXPECT_EQ(list_roles(), "");
}

TEST_F(AttachmentEndTest, TokenOutlastsItsProcess) {
  const std::string endpoint = attach_token();
  restart_gateway();
  start_writer(1, endpoint);
  world.run_for(1s);
  restart_gateway();
  EXPECT_TRUE(get_table().attachments(0).has_process());
  end_process(1);
  EXPECT_FALSE(get_table().attachments(0).has_process());
  EXPECT_EQ(list_roles(), "writer");
}

TEST_F(AttachmentEndTest, ExitNeedsProof) {
  close_client(start_writer(1));
  end_process(1, ProcessState::kUnknown);
  EXPECT_EQ(try_open_as(2), "read-only");
  // Without its marker, the process may run on another host with this gateway's name.
  end_process(1, ProcessState::kOtherBoot);
  replace_gateway("a");
  EXPECT_EQ(try_open_as(2), "read-only");
  // Another gateway of this host may still have its connection.
  replace_gateway("b");
  end_process(1);
  EXPECT_EQ(try_open_as(2), "read-only");
  replace_gateway("a");
  EXPECT_EQ(try_open_as(2), "writable");
}

TEST_F(AttachmentEndTest, GatewayReportsTheExitsOfAnEarlierBootUntilThatSucceeds) {
  start_writer(1);
  cut_gateway_power();
  end_process(1, ProcessState::kOtherBoot);
  cluster.change_errors[Change::kReportExit] = {ErrorCode::kTimeout, "no reply"};
  for (int restart_count = 0; restart_count < 2; ++restart_count) restart_gateway();
  world.run_for(10s);
  EXPECT_EQ(list_roles(), "writer");
  cluster.change_errors.clear();
  world.run_for(2s);
  EXPECT_EQ(list_roles(), "");
}

TEST_F(AttachmentEndTest, DisconnectedClientsCauseNoRequests) {
  for (uint32_t pid = 1; pid <= 50; ++pid) open_as(pid, std::to_string(pid)).stream.reset();
  world.run_for(1s);
  cluster.change_count = 0;
  restart_gateway();
  world.run_for(1min);
  EXPECT_EQ(cluster.change_count, 0);
}

TEST_F(ConnectionTest, ConnectionsOfAProcessShareAGenerationAndATimeout) {
  NbdTestClient& first = start_writer(1);
  const uint64_t version = get_table().version();
  NbdTestClient& second = start_writer(1);
  EXPECT_EQ(get_table().version(), version);
  cluster.request_error = {ErrorCode::kTimeout, ""};
  first.send_write(0, "a");
  EXPECT_TRUE(first.wait_until_closed());
  EXPECT_TRUE(second.wait_until_closed());
  cluster.request_error.reset();
  start_writer(1);
  EXPECT_GT(get_table().version(), version);
}

TEST_F(ConnectionTest, ConcurrentHandshakesOfAProcessShareAGeneration) {
  for (int index = 0; index < 4; ++index) connect();
  for (NbdTestClient& client : clients) client.send_option(nbd::kOptionExportName, "disk");
  for (NbdTestClient& client : clients) client.receive_struct<nbd::ExportDescription>();
  for (NbdTestClient& client : clients) EXPECT_EQ(write_text(client, "a"), nbd::kSuccess);
  for (NbdTestClient& client : clients) disconnect_client(client);
  EXPECT_EQ(list_roles(), "");
}

TEST_F(ConnectionTest, NewConnectionOfAProcessFollowsTheRequestsOfAnEndingOne) {
  cluster.max_bytes_per_second = 256 * kKiB;
  NbdTestClient& ending = start_writer(1);
  cluster.stalled_name = "disk";
  ending.send_write(0, std::string(300 * kKiB, 'a'));
  ending.send_command(nbd::kDisconnect);
  world.run_for(100ms);
  world.schedule(1s, [this] { cluster.stalled_name.clear(); });
  open_as(1);
  EXPECT_EQ(cluster.data[300 * kKiB - 1], std::byte{'a'});
}

TEST_F(ConnectionTest, OpenConnectionKeepsItsAttachment) {
  const std::string endpoint = attach_token("name: 'vm'", "other");
  NbdTestClient& with_token = start_writer(kRemote, endpoint);
  NbdTestClient& without_token = start_writer(kRemote);
  EXPECT_THAT(try_open(endpoint), match_refusal("is in use by address"));
  EXPECT_EQ(try_open(), "read-only");
  EXPECT_EQ(write_text(with_token, "a"), nbd::kSuccess);
  EXPECT_EQ(write_text(without_token, "b"), nbd::kSuccess);
  EXPECT_FALSE(get_table().is_locked());
}

TEST_F(ConnectionTest, ReconnectWaitsForALateClose) {
  const std::string endpoint = attach_token();
  NbdTestClient& abandoned = start_writer(kRemote, endpoint);
  world.schedule(2s, [&] { abandoned.stream.reset(); });
  start_writer(kRemote, endpoint);
}

TEST_F(ConnectionTest, ReconnectReplacesASilentConnectionAndItsDelayedWrite) {
  for (const std::string& name : {attach_token("name: 'vm'", "other"), std::string("disk")}) {
    client_host = &guest_host;
    NbdTestClient& first = start_writer(kRemote, name);
    world.get_network().isolate_host(guest_host);
    first.send_write(0, "old");
    client_host = &world.add_host(name.substr(0, 4));
    NbdTestClient& second = open_as(kRemote, name);
    EXPECT_EQ(write_text(second, "new"), nbd::kSuccess);
    world.get_network().heal_partitions();
    EXPECT_TRUE(first.wait_until_closed(60s));
    EXPECT_EQ(second.read_range(0, 3), "new");
  }
}

TEST_F(ConnectionTest, ReadersLeaveASilentWriterItsConnection) {
  NbdTestClient& writer = start_writer(kRemote, attach_token());
  world.get_network().isolate_host(guest_host);
  client_host = &world.add_host("second");
  disconnect_client(open_as(2));
  disconnect_client(open_as(kRemote));
  world.get_network().heal_partitions();
  writer.reply_timeout = 60s;
  EXPECT_EQ(write_text(writer, "a"), nbd::kSuccess);
}

TEST_F(ConnectionTest, NewestConnectionOfAPreemptibleTokenWinsAtOnce) {
  const std::string endpoint = attach_token("name: 'vm' is_preemptible: true");
  NbdTestClient& older = start_writer(1, endpoint);
  const Duration start_time = world.get_time();
  start_writer(2, endpoint);
  EXPECT_LT(world.get_time() - start_time, 100ms);
  EXPECT_TRUE(older.wait_until_closed());
}

}  // namespace
}  // namespace buddy::test
