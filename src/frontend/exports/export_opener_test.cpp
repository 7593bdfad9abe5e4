// Which connection resumes, starts afresh, only reads, or is refused.

#include <gmock/gmock.h>

#include "common/checksum.h"
#include "frontend/testing/gateway_fixture.h"
#include "simulator/known_miss.h"

namespace buddy::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr auto kSessionPath = "0.0.0.0:1.sessions";
// Stands for a client on another host, of which the gateway knows only the address.
constexpr auto kRemote = "";

class ExportOpenerTest : public GatewayFixture {
 protected:
  ExportOpenerTest() { options.multi_connection_policy = GatewayOptions().multi_connection_policy; }

  NbdTestClient& open_as(const std::string& process, const std::string& name = "disk") {
    client_host->set_process_id(process);
    NbdTestClient& client = connect();
    client.reply_timeout = 5s;
    EXPECT_EQ(client.request_export(name).back().type, nbd::kReplyAck);
    return client;
  }

  NbdTestClient& start_writer(const std::string& process, const std::string& name = "disk") {
    NbdTestClient& client = open_as(process, name);
    EXPECT_EQ(write_text(client, "w"), nbd::kSuccess);
    return client;
  }

  static void disconnect_client(NbdTestClient& client) {
    client.send_command(nbd::kDisconnect);
    EXPECT_TRUE(client.wait_until_closed());
  }

  // Returns the gateway's message.
  std::string expect_refusal(const std::string& process, uint32_t type = nbd::kReplyPolicy,
                             const std::string& name = "disk") {
    client_host->set_process_id(process);
    const NbdTestClient::OptionReply reply = connect().request_export(name).back();
    EXPECT_EQ(reply.type, type);
    return reply.data;
  }

  // The next connection starts the gateway again.
  void cut_gateway_power() {
    host.lose_power();
    gateway.reset();
    host.restore_power();
  }

  void close_client(NbdTestClient& client) {
    client.stream.reset();
    world.run_for(1s);
  }

  // The gateway is not running, and the range lies within one block.
  void overwrite_session_file(size_t offset_bytes, const std::string& bytes) {
    const auto file = host.open_file(kSessionPath).value();
    const Buffer block = Buffer::allocate_aligned(kBlockBytes);
    const size_t block_offset_bytes = offset_bytes - offset_bytes % kBlockBytes;
    file->read(block_offset_bytes, block, [](const Result<>&) {});
    world.run_for(1s);
    copy_bytes(std::as_bytes(std::span(bytes)), block.data() + offset_bytes % kBlockBytes);
    file->write(block_offset_bytes, {block}, /*is_durable=*/true, [](const Result<>&) {});
    world.run_for(1s);
  }

  // The next connection starts a gateway that has none of this one's sessions.
  void replace_gateway() {
    cut_gateway_power();
    options.state_directory += "other-";
  }

  void attach_elsewhere() { cluster.owners["disk"] = cluster.generate_owner(); }
};

class ExportOpenerPeerTest : public ExportOpenerTest,
                             public testing::WithParamInterface<std::string> {
 protected:
  const std::string resumable_name = GetParam() == kRemote ? "disk+vm" : "disk";
};
INSTANTIATE_TEST_SUITE_P(ProcessAndAddress, ExportOpenerPeerTest, testing::Values("vm", kRemote));

TEST_P(ExportOpenerPeerTest, FencedClientNeitherResumesNorForces) {
  options.is_attach_forced = true;
  NbdTestClient& client = start_writer(GetParam());
  attach_elsewhere();
  client.send_write(0, "a");
  EXPECT_TRUE(client.wait_until_closed());
  EXPECT_THAT(expect_refusal(GetParam()), HasSubstr("cannot resume"));
  cut_gateway_power();
  expect_refusal(GetParam());
  EXPECT_THAT(cluster.attach_force_flags, ElementsAre(true));
}

TEST_P(ExportOpenerPeerTest, ReconnectIsRefusedIfAnotherClientAttachesDuringItsHandshake) {
  close_client(start_writer(GetParam(), resumable_name));
  cluster.before_attach = [this] { attach_elsewhere(); };
  EXPECT_THAT(expect_refusal(GetParam(), nbd::kReplyPolicy, resumable_name),
              HasSubstr("another client has written"));
}

TEST_P(ExportOpenerPeerTest, ResumesAfterRestartUntilAnotherClientAttaches) {
  start_writer(GetParam(), resumable_name);
  cut_gateway_power();
  EXPECT_EQ(open_as(GetParam(), resumable_name).read_range(0, 1), "w");
  cut_gateway_power();
  start_writer(GetParam(), resumable_name);
  cut_gateway_power();
  attach_elsewhere();
  expect_refusal(GetParam(), nbd::kReplyPolicy, resumable_name);
  EXPECT_EQ(write_text(open_as(GetParam(), "disk+second"), "b"), nbd::kSuccess);
  expect_refusal(GetParam(), nbd::kReplyPolicy, resumable_name);
}

TEST_P(ExportOpenerPeerTest, ClientThatDisconnectedStartsAfresh) {
  disconnect_client(start_writer(GetParam()));
  attach_elsewhere();
  disconnect_client(open_as(GetParam()));
  world.run_for(1s);
  cut_gateway_power();
  attach_elsewhere();
  EXPECT_EQ(write_text(open_as(GetParam()), "a"), nbd::kSuccess);
}

TEST_P(ExportOpenerPeerTest, OrderlyCloseIsNoDisconnect) {
  close_client(start_writer(GetParam()));
  attach_elsewhere();
  expect_refusal(GetParam());
}

TEST_P(ExportOpenerPeerTest, CloseWithAnUnansweredRequestIsNoDisconnect) {
  NbdTestClient& client = start_writer(GetParam());
  client.send_write(0, "a");
  cluster.stalled_name = "disk";
  world.run_for(1s);
  close_client(client);
  cluster.stalled_name.clear();
  world.run_for(1s);
  attach_elsewhere();
  expect_refusal(GetParam());
}

TEST_P(ExportOpenerPeerTest, AbandonedReconnectIsNoDisconnect) {
  start_writer(GetParam(), resumable_name);
  cut_gateway_power();
  close_client(open_as(GetParam(), resumable_name));
  attach_elsewhere();
  expect_refusal(GetParam(), nbd::kReplyPolicy, resumable_name);
}

TEST_P(ExportOpenerPeerTest, ReadersLeaveABrokenWriterItsVolume) {
  start_writer(GetParam(), resumable_name);
  cut_gateway_power();
  disconnect_client(open_as(kRemote));
  open_as(kRemote);
  NbdTestClient& reader = open_as(kRemote);
  EXPECT_EQ(write_text(open_as(GetParam(), resumable_name), "a"), nbd::kSuccess);
  EXPECT_EQ(reader.read_range(0, 1), "a");
  EXPECT_EQ(write_text(reader, "b"), nbd::kNotPermitted);
}

TEST_P(ExportOpenerPeerTest, ClientThatNeverWroteOnlyReadsOnceAnotherHasWritten) {
  open_as(GetParam(), resumable_name);
  cut_gateway_power();
  disconnect_client(start_writer("second"));
  NbdTestClient& client = open_as(GetParam(), resumable_name);
  EXPECT_EQ(write_text(client, "a"), nbd::kNotPermitted);
  EXPECT_EQ(client.read_range(0, 1), "w");
}

TEST_F(ExportOpenerTest, FencedWriterStaysFencedThroughAnotherGateway) {
  close_client(start_writer("vm"));
  start_writer(kRemote);
  start_writer(kRemote, "other+vm");
  replace_gateway();
  attach_elsewhere();
  cluster.owners["other"] = cluster.generate_owner();
  EXPECT_THAT(expect_refusal(kRemote), HasSubstr("another client has written since"));
  EXPECT_EQ(write_text(open_as("vm"), "a"), nbd::kNotPermitted);
  expect_refusal("another process", nbd::kReplyPolicy, "other+vm");
  start_writer("another process");
}

TEST_P(ExportOpenerPeerTest, LastWriterContinuesThroughEveryGateway) {
  for (int gateway_count = 0; gateway_count < 3; ++gateway_count) {
    start_writer(GetParam(), resumable_name);
    replace_gateway();
  }
  disconnect_client(start_writer(GetParam(), resumable_name));
  world.run_for(1s);
  EXPECT_EQ(cluster.client_tables["disk"].encode_records(), "");
}

TEST_F(ExportOpenerTest, WriterInANewSessionNeverReadsItsSuccessorsWrites) {
  close_client(start_writer(kRemote, "other+vm"));
  replace_gateway();
  close_client(start_writer(kRemote));
  for (const auto& [name, new_name] : {std::pair("disk", "disk+new"), {"other+vm", "other+new"}}) {
    NbdTestClient& reconnected = open_as(kRemote, name);
    start_writer("successor", new_name);
    reconnected.send_command(nbd::kRead, 0, 1);
    EXPECT_TRUE(reconnected.wait_until_closed()) << name;
  }
}

TEST_F(ExportOpenerTest, AnotherGatewayDoesNotRenewAVoidClaim) {
  open_as(kRemote);
  open_as("vm");
  open_as("vm", "disk+vm");
  replace_gateway();
  disconnect_client(start_writer("second"));
  EXPECT_THAT(expect_refusal(kRemote), HasSubstr("cannot be told from"));
  for (const auto* name : {"disk", "disk+vm"}) {
    NbdTestClient& client = open_as("vm", name);
    EXPECT_EQ(write_text(client, "a"), nbd::kNotPermitted);
    EXPECT_EQ(client.read_range(0, 1), "w");
  }
}

TEST_F(ExportOpenerTest, ClientIsRefusedUnlessTheVolumeHasRecordedIt) {
  cluster.record_error = Error{ErrorCode::kTimeout, "no reply"};
  EXPECT_THAT(expect_refusal("vm", nbd::kReplyUnknown), HasSubstr("no reply"));
}

TEST_F(ExportOpenerTest, RestartedGatewayRemovesTheRecordOfAnEndedSession) {
  NbdTestClient& client = start_writer("vm", "disk+vm");
  cluster.record_error = Error{ErrorCode::kTimeout, "no reply"};
  disconnect_client(client);
  world.run_for(1s);
  cut_gateway_power();
  EXPECT_NE(cluster.client_tables["disk"].encode_records(), "");
  cluster.record_error.reset();
  connect();
  world.run_for(1s);
  EXPECT_EQ(cluster.client_tables["disk"].encode_records(), "");
}

TEST_F(ExportOpenerTest, FencedAnonymousWriterRefusesAnonymousClientsOfEveryPeer) {
  start_writer(kRemote);
  cut_gateway_power();
  // This is the first writer's reconnect or a new client, and the gateway cannot tell which.
  start_writer(kRemote);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    cut_gateway_power();
    EXPECT_THAT(expect_refusal(kRemote), HasSubstr("cannot be told from"));
    EXPECT_THAT(expect_refusal("proxy>1"), HasSubstr("'disk+TAG'"));
    client_host = &world.add_host(fmt::format("host-{}", restart_count));
  }
  EXPECT_EQ(open_as(kRemote, "disk+reader").read_range(0, 1), "w");
  disconnect_client(start_writer(kRemote, "disk+new"));
  disconnect_client(start_writer("vm"));
  expect_refusal(kRemote);
}

TEST_F(ExportOpenerTest, IdentifiedWritersResumeAfterEveryRestart) {
  for (int restart_count = 0; restart_count < 5; ++restart_count) {
    start_writer("vm");
    start_writer(kRemote, "other+vm");
    cut_gateway_power();
  }
}

TEST_F(ExportOpenerTest, BrokenAnonymousClaimsAdmitOneWriter) {
  for (int index = 0; index < 3; ++index) close_client(open_as(kRemote));
  disconnect_client(start_writer(kRemote));
  EXPECT_THAT(expect_refusal(kRemote), HasSubstr("cannot be told from"));
}

TEST_F(ExportOpenerTest, ClientThatNeverWroteStillReadsWhenAnotherConnectionOfItsAddressWrites) {
  open_as(kRemote);
  cut_gateway_power();
  NbdTestClient& reader = open_as(kRemote);
  start_writer(kRemote);
  EXPECT_EQ(reader.read_range(0, 1), "w");
  EXPECT_EQ(write_text(reader, "a"), nbd::kNotPermitted);
}

TEST_F(ExportOpenerTest, ChildrenOfAProxyMayBeOneClient) {
  NbdTestClient& first = start_writer("proxy>1");
  EXPECT_EQ(write_text(open_as("proxy>2"), "a"), nbd::kNotPermitted);
  close_client(first);
  disconnect_client(start_writer("proxy>4"));
  EXPECT_THAT(expect_refusal("proxy>3"), HasSubstr("cannot be told from"));
}

// As with a worker of nginx, or the sshd child behind `ssh -L`.
TEST_F(ExportOpenerTest, OneChildOfAProxyMayServeSeveralClients) {
  NbdTestClient& first = start_writer("proxy>1");
  EXPECT_EQ(write_text(open_as("proxy>1"), "a"), nbd::kNotPermitted);
  close_client(first);
  disconnect_client(start_writer("proxy>1"));
  EXPECT_THAT(expect_refusal("proxy>1"), HasSubstr("cannot be told from"));
}

TEST_F(ExportOpenerTest, ProcessOfAnotherPidNamespaceResumesButMayBeAChildOfAProxy) {
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    start_writer("user 0/1");
    cut_gateway_power();
  }
  attach_elsewhere();
  EXPECT_THAT(expect_refusal("user 0/2"), HasSubstr("cannot be told from"));
}

TEST_F(ExportOpenerTest, EveryProcessIsAClientOfAGatewayWithoutProxies) {
  options.multi_connection_policy = MultiConnectionPolicy::kDirect;
  for (const auto* process : {"user 0/1", "user 0/2", "parent>1", "parent>2"}) {
    close_client(start_writer(process));
  }
  EXPECT_THAT(expect_refusal("user 0/1"), HasSubstr("this client's broken connection"));
}

TEST_F(ExportOpenerTest, ReaderWithTheTagOfABrokenSessionDoesNotEndIt) {
  close_client(start_writer("vm", "disk+vm"));
  NbdTestClient& reader = open_as("reader", "disk+vm");
  EXPECT_EQ(reader.read_range(0, 1), "w");
  disconnect_client(reader);
  attach_elsewhere();
  expect_refusal("vm", nbd::kReplyPolicy, "disk+vm");
}

TEST_F(ExportOpenerTest, ReaderInTheProcessOfABrokenSessionDoesNotEndIt) {
  close_client(start_writer("vm"));
  disconnect_client(open_as("vm"));
  NbdTestClient& reader = open_as("vm");
  EXPECT_EQ(reader.read_range(0, 1), "w");
  disconnect_client(reader);
  attach_elsewhere();
  expect_refusal("vm");
}

TEST_F(ExportOpenerTest, DisconnectKeepsAResumedReadOnlySession) {
  NbdTestClient& writer = start_writer("vm");
  close_client(open_as("second"));
  disconnect_client(open_as("second"));
  disconnect_client(writer);
  EXPECT_EQ(write_text(open_as("second"), "a"), nbd::kNotPermitted);
  start_writer("second", "disk+new");
}

TEST_F(ExportOpenerTest, RefusedWriterWithTheTagOfABrokenSessionDoesNotEndIt) {
  close_client(open_as("vm", "disk+vm"));
  disconnect_client(start_writer("second"));
  NbdTestClient& tool = open_as("tool", "disk+vm");
  EXPECT_EQ(write_text(tool, "a"), nbd::kNotPermitted);
  disconnect_client(tool);
  EXPECT_EQ(write_text(open_as("vm", "disk+vm"), "a"), nbd::kNotPermitted);
}

TEST_F(ExportOpenerTest, ResumedAnonymousWriterDoesNotEndASharedSession) {
  options.shared_exports = {"disk"};
  start_writer(kRemote);
  start_writer(kRemote);
  cut_gateway_power();
  disconnect_client(start_writer(kRemote));
  attach_elsewhere();
  expect_refusal(kRemote);
}

TEST_F(ExportOpenerTest, TagIsFreeAfterItsResumedWriterHasDisconnected) {
  close_client(start_writer("vm", "disk+vm"));
  disconnect_client(start_writer("vm", "disk+vm"));
  attach_elsewhere();
  start_writer("second", "disk+vm");
}

// A proxy on another host may still deliver a write on the older connection.
TEST_F(ExportOpenerTest, TagHasOneConnectionToASharedExport) {
  options.shared_exports = {"disk"};
  start_writer(kRemote, "disk+vm");
  EXPECT_THAT(expect_refusal(kRemote, nbd::kReplyPolicy, "disk+vm"), HasSubstr("already open"));
  start_writer(kRemote, "disk+second");
}

TEST_F(ExportOpenerTest, ProxyThatHidesACloseDoesNotRenewAVoidClaim) {
  NbdTestClient& abandoned = open_as("proxy>1");
  disconnect_client(start_writer("other"));
  EXPECT_EQ(write_text(open_as("proxy>2"), "a"), nbd::kNotPermitted);
  disconnect_client(abandoned);
  start_writer("proxy>3");
}

TEST_F(ExportOpenerTest, TagOfALiveConnectionIsRefusedToAnotherProcess) {
  NbdTestClient& older = start_writer("first", "disk+vm");
  EXPECT_THAT(expect_refusal("second", nbd::kReplyPolicy, "disk+vm"), HasSubstr("already open"));
  start_writer("first", "disk+vm");
  EXPECT_TRUE(older.wait_until_closed());
}

TEST_F(ExportOpenerTest, SecondProcessOnlyReadsAlsoAfterRestart) {
  EXPECT_EQ(write_text(open_as("vm"), "a"), nbd::kSuccess);
  EXPECT_EQ(write_text(open_as("vm"), "b"), nbd::kSuccess);
  NbdTestClient& second = open_as("second");
  EXPECT_EQ(write_text(second, "c"), nbd::kNotPermitted);
  second.send_command(nbd::kTrim, 0, 1);
  EXPECT_EQ(second.receive_simple_reply(), nbd::kNotPermitted);
  EXPECT_EQ(second.read_range(0, 1), "b");
  cut_gateway_power();
  EXPECT_EQ(write_text(open_as("second"), "c"), nbd::kNotPermitted);
  EXPECT_EQ(write_text(open_as("vm"), "d"), nbd::kSuccess);
}

TEST_F(ExportOpenerTest, SharedExportHasSeveralWriters) {
  options.shared_exports = {"d*"};
  NbdTestClient& first = open_as("vm");
  EXPECT_EQ(write_text(open_as("second"), "a"), nbd::kSuccess);
  EXPECT_EQ(write_text(first, "b"), nbd::kSuccess);
  start_writer("vm", "other");
  EXPECT_EQ(write_text(open_as("second", "other"), "c"), nbd::kNotPermitted);
}

TEST_F(ExportOpenerTest, ClientOfASharedExportJoinsTheClaimOfABrokenSession) {
  options.shared_exports = {"disk"};
  open_as("first");
  cut_gateway_power();
  NbdTestClient& second = open_as("second");
  start_writer("first");
  EXPECT_EQ(write_text(second, "a"), nbd::kSuccess);
}

TEST_F(ExportOpenerTest, ExportThatIsNoLongerSharedHasOneWriter) {
  options.shared_exports = {"disk"};
  start_writer("first");
  start_writer("second");
  open_as("third");
  cut_gateway_power();
  options.shared_exports.clear();
  NbdTestClient& first = open_as("first");
  std::array others{&open_as("second"), &open_as("third")};
  world.run_for(1s);
  EXPECT_EQ(write_text(first, "a"), nbd::kSuccess);
  for (NbdTestClient* other : others) {
    other->send_write(0, "b");
    EXPECT_TRUE(other->wait_until_closed());
  }
  EXPECT_EQ(first.read_range(0, 1), "a");
}

TEST_F(ExportOpenerTest, NewWriterBesideAReaderEndsTheBrokenWritersSession) {
  start_writer("vm");
  open_as("reader");
  cut_gateway_power();
  open_as("reader");
  EXPECT_EQ(write_text(open_as("second"), "a"), nbd::kSuccess);
  cut_gateway_power();
  expect_refusal("vm");
  EXPECT_EQ(write_text(open_as("second"), "b"), nbd::kSuccess);
}

TEST_F(ExportOpenerTest, IdleFencedWriterDoesNotBlockANewProcess) {
  NbdTestClient& fenced = start_writer("vm");
  attach_elsewhere();
  EXPECT_EQ(write_text(open_as("second"), "a"), nbd::kSuccess);
  close_client(clients.back());
  // Not even as an additional connection.
  expect_refusal("vm");
  fenced.send_write(0, "b");
  EXPECT_TRUE(fenced.wait_until_closed());
  expect_refusal("vm");
}

TEST_F(ExportOpenerTest, LiveConnectionKeepsOutItsAddressAndOtherWriters) {
  NbdTestClient& first = start_writer(kRemote);
  EXPECT_EQ(write_text(open_as(kRemote), "a"), nbd::kNotPermitted);
  EXPECT_EQ(write_text(open_as(kRemote, "disk+second"), "a"), nbd::kNotPermitted);
  EXPECT_EQ(write_text(first, "b"), nbd::kSuccess);
}

TEST_F(ExportOpenerTest, ClientOfAFailedHostIsReplacedFromAnotherHost) {
  NbdTestClient& first = start_writer(kRemote);
  world.get_network().isolate_host(guest_host);
  first.send_write(0, "old");
  client_host = &world.add_host("second");
  NbdTestClient& second = open_as(kRemote, "disk+second");
  EXPECT_EQ(write_text(second, "new"), nbd::kSuccess);
  world.get_network().heal_partitions();
  EXPECT_TRUE(first.wait_until_closed(60s));
  client_host = &guest_host;
  expect_refusal(kRemote);
  EXPECT_EQ(second.read_range(0, 3), "new");
}

TEST_F(ExportOpenerTest, ReadersLeaveASilentWriterItsConnection) {
  NbdTestClient& writer = start_writer(kRemote);
  world.get_network().isolate_host(guest_host);
  client_host = &world.add_host("second");
  disconnect_client(open_as("reader"));
  disconnect_client(open_as(kRemote));
  world.get_network().heal_partitions();
  writer.reply_timeout = 60s;
  EXPECT_EQ(write_text(writer, "a"), nbd::kSuccess);
}

// The second anonymous connection may be the silent writer's reconnect, or another client.
class SilentAnonymousWriterTest : public ExportOpenerTest {
 protected:
  void SetUp() override {
    world.get_network().set_max_retransmission_timeout(200ms);
    first = &start_writer(kRemote);
    world.get_network().isolate_host(guest_host);
    client_host = &world.add_host("second");
    second = &open_as(kRemote);
  }

  void deliver_delayed_write() {
    first->send_write(0, "a");
    world.get_network().heal_partitions();
    world.run_for(400ms);
  }

  NbdTestClient* first = nullptr;
  NbdTestClient* second = nullptr;
};

TEST_F(SilentAnonymousWriterTest, FirstWriteDoesNotRepeatTheProbeTimeoutOfItsOpen) {
  const Duration start_time = world.get_time();
  EXPECT_EQ(write_text(*second, "b"), nbd::kSuccess);
  EXPECT_LT(world.get_time() - start_time, 1s);
}

TEST_F(SilentAnonymousWriterTest, DelayedWriteIsDroppedWithItsConnection) {
  deliver_delayed_write();
  close_client(*first);
  EXPECT_EQ(second->read_range(0, 1), "w");
  EXPECT_EQ(write_text(*second, "b"), nbd::kSuccess);
}

TEST_F(SilentAnonymousWriterTest, FirstWriteWaitsForTheDelayedClose) {
  deliver_delayed_write();
  world.schedule(300ms, [this] { first->stream.reset(); });
  second->send_write(kBlockBytes, "b");
  EXPECT_EQ(second->receive_simple_reply(), nbd::kSuccess);
}

TEST_F(SilentAnonymousWriterTest, DelayedWriteIsDroppedAlthoughItsCloseIsLate) {
  deliver_delayed_write();
  world.run_for(2s);
  close_client(*first);
  check_known_failure(second->read_range(0, 1) == "w",
                      "the delayed write looks like that of another client, which has recovered");
}

TEST_F(SilentAnonymousWriterTest, RecoveredIdleWriterKeepsTheVolume) {
  world.get_network().heal_partitions();
  EXPECT_EQ(write_text(*second, "b"), nbd::kNotPermitted);
  EXPECT_EQ(write_text(*first, "a"), nbd::kSuccess);
}

TEST_F(SilentAnonymousWriterTest, RecoveredWriterKeepsTheVolumeWhileItsWriteWaits) {
  deliver_delayed_write();
  second->send_write(kBlockBytes, "b");
  EXPECT_EQ(second->receive_simple_reply(), nbd::kNotPermitted);
  EXPECT_EQ(first->receive_simple_reply(), nbd::kSuccess);
  const Duration start_time = world.get_time();
  EXPECT_EQ(write_text(*first, "c"), nbd::kSuccess);
  EXPECT_LT(world.get_time() - start_time, 500ms);
}

TEST_F(ExportOpenerTest, BehindAProxyOnlyTheDisconnectCommandEndsASession) {
  options.multi_connection_policy = MultiConnectionPolicy::kNever;
  NbdTestClient& old_client = open_as("proxy", "disk+vm");
  NbdTestClient& client = open_as("other proxy", "disk+vm");
  EXPECT_EQ(write_text(client, "new"), nbd::kSuccess);
  old_client.send_write(0, "old");
  EXPECT_TRUE(old_client.wait_until_closed());
  EXPECT_EQ(client.read_range(0, 3), "new");
  close_client(client);
  attach_elsewhere();
  expect_refusal("third proxy", nbd::kReplyPolicy, "disk+vm");
}

TEST_F(ExportOpenerTest, FirstWriteOfAStandbyFencesTheWriterDurably) {
  NbdTestClient& source = start_writer("source");
  cluster.is_handover_allowed = true;
  NbdTestClient& destination = open_as("destination");
  EXPECT_EQ(write_text(source, "a"), nbd::kSuccess);
  EXPECT_EQ(destination.read_range(0, 1), "a");
  EXPECT_EQ(write_text(destination, "b"), nbd::kSuccess);
  source.send_command(nbd::kRead, 0, 1);
  EXPECT_TRUE(source.wait_until_closed());
  cut_gateway_power();
  expect_refusal("source");
  EXPECT_EQ(write_text(open_as("destination"), "c"), nbd::kSuccess);
}

TEST_F(ExportOpenerTest, SessionOfAnEndedProcessIsRemoved) {
  const auto ended_process = std::make_shared<std::string>();
  options.get_process_state_by_id = [=](const std::string& id) {
    return id == *ended_process ? ProcessState::kEnded : ProcessState::kUnknown;
  };
  options.shared_exports = {"disk"};
  start_writer("ended");
  start_writer("running");
  cut_gateway_power();
  attach_elsewhere();
  expect_refusal("ended");
  *ended_process = "ended";
  world.run_for(1min);
  expect_refusal("running");
  open_as("ended");
}

TEST_F(ExportOpenerTest, KeepsManySessions) {
  constexpr int kProcessCount = 300;
  options.shared_exports = {"disk"};
  for (int index = 0; index < kProcessCount; ++index) start_writer(std::to_string(index));
  world.run_for(1s);
  cut_gateway_power();
  attach_elsewhere();
  for (int index = 0; index < kProcessCount; ++index) expect_refusal(std::to_string(index));
}

TEST_F(ExportOpenerTest, ContinuesTheSessionsOfAVersion1File) {
  const auto encode_record = [](uint16_t role, uint64_t owner, std::string peer_id) {
    peer_id.resize(208);
    const std::string fields = encode_to_string(uint16_t{1}) + encode_to_string(role) +
                               encode_to_string(uint32_t{1}) +
                               encode_to_string(std::hash<std::string>()("disk")) +
                               encode_to_string(owner) + "disk" + std::string(268, 0) + peer_id;
    return encode_to_string(compute_checksum(std::as_bytes(std::span(fields)))) + fields;
  };
  const std::string records =
      encode_record(/*reader*/ 1, 5, "reader") + encode_record(/*writer*/ 2, 5, "source") +
      encode_record(/*writer*/ 2, 4, "fenced") + encode_record(/*standby*/ 3, 5, "destination") +
      encode_record(/*revoked*/ 4, 5, "revoked") + encode_record(/*writer*/ 2, 6, "migrated");
  overwrite_session_file(0, records);
  cluster.owners["disk"] = cluster.last_owner = 5;

  expect_refusal("fenced");
  expect_refusal("revoked");
  EXPECT_EQ(write_text(open_as("reader"), "a"), nbd::kNotPermitted);
  start_writer("source");
  start_writer("destination");
  cut_gateway_power();
  expect_refusal("source");
  disconnect_client(start_writer("destination"));
  start_writer("migrated");
}

TEST_F(ExportOpenerTest, ContinuesAndRecordsTheSessionsOfAVersion2File) {
  const auto encode_record = [](uint16_t role, uint64_t owner, uint64_t owner_limit,
                                std::string peer_id, std::string tag = "") {
    peer_id.resize(112);
    tag.resize(72);
    const std::string fields =
        encode_to_string(uint16_t{2}) + encode_to_string(role) + encode_to_string(uint32_t{1}) +
        encode_to_string(std::hash<std::string>()("disk")) + encode_to_string(owner) + "disk" +
        std::string(268, 0) + peer_id + encode_to_string(owner_limit) + std::string(8, 0) + tag +
        std::string(8, 0);
    return encode_to_string(compute_checksum(std::as_bytes(std::span(fields)))) + fields;
  };
  const std::string long_tag(64, 't');
  // Version 2 leaves a free slot zero.
  overwrite_session_file(0, encode_record(/*writer*/ 2, 4, 3, "proxy\n", long_tag) +
                                std::string(512, 0) +
                                encode_record(/*writer*/ 2, 5, 5, "holder\n") +
                                encode_record(/*claimant*/ 3, 6, 5, "outdated\n"));
  cluster.owners["disk"] = 5;
  cluster.last_owner = 6;

  expect_refusal("vm", nbd::kReplyPolicy, "disk+" + long_tag);
  EXPECT_EQ(write_text(open_as("outdated"), "a"), nbd::kNotPermitted);
  start_writer("holder");
  replace_gateway();
  attach_elsewhere();
  EXPECT_EQ(write_text(open_as("holder"), "a"), nbd::kNotPermitted);
}

TEST_F(ExportOpenerTest, DamagedSessionFileRefusesEveryClient) {
  open_as("vm");
  cut_gateway_power();
  host.get_disk().find_file(kSessionPath)->corrupt_byte(40);
  EXPECT_THAT(expect_refusal("vm", nbd::kReplyUnknown),
              HasSubstr("record 0 of 0.0.0.0:1.sessions"));
}

// The offset and the length of the range that reads as zero.
class ZeroedSessionFileTest : public ExportOpenerTest,
                              public testing::WithParamInterface<std::pair<size_t, size_t>> {};
INSTANTIATE_TEST_SUITE_P(SectorsAndBlocks, ZeroedSessionFileTest,
                         testing::Values(std::pair(0, 512), std::pair(4096, 512),
                                         std::pair(0, 4096), std::pair(4096, 4096)));

TEST_P(ZeroedSessionFileTest, RefusesEveryClient) {
  for (int index = 0; index < 9; ++index) open_as(std::to_string(index));
  cut_gateway_power();
  const auto [offset_bytes, length_bytes] = GetParam();
  overwrite_session_file(offset_bytes, std::string(length_bytes, 0));
  EXPECT_THAT(expect_refusal("vm", nbd::kReplyUnknown),
              HasSubstr(fmt::format("record {} of", offset_bytes / 512)));
}

TEST_F(ExportOpenerTest, PowerLossDuringTheFirstWritesDoesNotDamageTheSessionFile) {
  for (int index = 0; index < 200; ++index) {
    client_host->set_process_id(std::to_string(index));
    connect().send_option(nbd::kOptionGo, encode_with_length("disk") + std::string(2, 0));
    world.run_for(std::chrono::microseconds(world.get_random().generate() % 3000));
    cut_gateway_power();
    open_as(fmt::format("vm-{}", index));
  }
}

TEST_F(ExportOpenerTest, UnwritableSessionFileRefusesOnlyNewClients) {
  open_as("vm");
  cut_gateway_power();
  open_as("vm");
  host.get_disk().set_conditions({.error_probability = 1});
  EXPECT_THAT(expect_refusal("second", nbd::kReplyUnknown), HasSubstr("cannot record the session"));
  EXPECT_EQ(write_text(open_as("vm"), "a"), nbd::kSuccess);
  host.get_disk().set_conditions({.error_probability = 0});
  open_as("second");
}

TEST_F(ExportOpenerTest, RejectsInvalidNames) {
  EXPECT_THAT(connect().request_export(std::string(300, 'x')).back().data, HasSubstr("300 bytes"));
  EXPECT_THAT(connect().request_export("disk+").back().data, HasSubstr("invalid tag \"\""));
  EXPECT_EQ(connect().request_export("disk+" + std::string(65, 'x')).back().type,
            nbd::kReplyUnknown);
  EXPECT_THAT(connect().request_export("disk+vm@daily").back().data, HasSubstr("VOLUME@NAME+TAG"));
  EXPECT_TRUE(cluster.attach_force_flags.empty());
}

TEST_F(ExportOpenerTest, BrokenSessionsOfAVolumeShareOneRefresh) {
  for (int index = 0; index < 200; ++index) {
    open_as(kRemote, fmt::format("disk+{}", index)).stream.reset();
  }
  world.run_for(10s);
  for (const bool has_restart : {false, true}) {
    cluster.inspect_count = cluster.lookup_count = 0;
    if (has_restart) {
      cut_gateway_power();
      connect();
    }
    world.run_for(10s);
    EXPECT_GE(cluster.inspect_count, 2);
    EXPECT_LE(cluster.inspect_count, 20);
    EXPECT_LE(cluster.lookup_count, 1);
  }
}

}  // namespace
}  // namespace buddy::test
