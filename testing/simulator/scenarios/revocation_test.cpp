// A revoked key loses its connections at every server, whatever that server can reach.

#include <gmock/gmock.h>

#include "rpc/client_messages.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

using testing::HasSubstr;

const Principal kGateway{.name = "stolen", .role = KeyRole::kGateway, .serial = 1};

// A client's channel to a server, which sends no request.
struct Probe {
  std::unique_ptr<Channel> channel;
  std::optional<Error> error;

  bool is_open() const { return channel->is_ready() && !error; }
};

class RevocationTest : public ScenarioTest {
 protected:
  void SetUp() override {
    start_cluster();
    host_ = &cluster->get_world().add_host("stolen");
    disk_ = cluster->get_volume(volume).primary;
    address_ = cluster->get_state().disks.find(disk_)->address;
  }

  // Connects to old_primary.
  Probe& connect_probe(const Principal& principal = kGateway, Duration wait = 100ms) {
    Probe& probe = probes_.emplace_back();
    probe.channel = connect_channel(
        *host_, address_, derive_credential(Deployment::get_credential(), principal),
        Service::kServer,
        {.on_frame = [](Frame&) {}, .on_closed = [&](const Error& error) { probe.error = error; }});
    probe.channel->send(ClientHello{ClientId{2 * probes_.size() + 1}, disk_});
    cluster->run_for(wait);
    return probe;
  }

  void revoke_key() {
    proto::AdminRequest request;
    *request.mutable_change_keys()->mutable_revoke() = encode_principal(kGateway);
    ASSERT_TRUE(cluster->execute_request(request));
  }

  void expect_refusal() {
    EXPECT_THAT(connect_probe().error.value_or(Error()).message, HasSubstr("has been revoked"));
    EXPECT_TRUE(connect_probe({"other", KeyRole::kGateway}).is_open());
  }

 private:
  SimulatedHost* host_ = nullptr;
  DiskId disk_{};
  std::string address_;
  std::deque<Probe> probes_;
};

TEST_F(RevocationTest, ClosesOpenConnectionsAndSparesTheKeysSuccessor) {
  const Probe& probe = connect_probe();
  ASSERT_TRUE(probe.is_open());
  revoke_key();
  cluster->run_for(100ms);
  EXPECT_FALSE(probe.is_open());

  Principal successor = kGateway;
  ++successor.serial;
  EXPECT_FALSE(connect_probe(successor).is_open());
  proto::AdminRequest request;
  *request.mutable_change_keys()->mutable_create() = encode_principal(successor);
  ASSERT_TRUE(cluster->execute_request(request));
  expect_refusal();
  EXPECT_TRUE(connect_probe(successor).is_open());
}

TEST_F(RevocationTest, RestartedServerNeverAcceptsTheKey) {
  cluster->crash_server(*old_primary);
  revoke_key();
  old_primary->start();
  for (int attempt = 0; attempt < 500; ++attempt)
    ASSERT_FALSE(connect_probe(kGateway, 4ms).is_open());
  expect_refusal();
}

TEST_F(RevocationTest, ServerWithoutControllersLearnsFromItsPeers) {
  const Probe& probe = connect_probe();
  isolate_from_controllers(*old_primary);
  revoke_key();
  EXPECT_TRUE(cluster->run_until([&] { return !probe.is_open(); }, 4s));
  expect_refusal();
}

TEST_F(RevocationTest, IsolatedServerLearnsFromTheFirstPeerThatItReaches) {
  const Probe& probe = connect_probe();
  isolate_from_controllers(*old_primary);
  for (const SimulatedServer& server : cluster->get_servers()) {
    if (&server != old_primary) partition_processes(*old_primary, server);
  }
  cluster->run_for(30s);
  revoke_key();
  cluster->run_for(30s);
  ASSERT_TRUE(probe.is_open());
  get_network().heal_partitions();
  isolate_from_controllers(*old_primary);
  EXPECT_TRUE(cluster->run_until([&] { return !probe.is_open(); }, 10s));
}

TEST_F(RevocationTest, ServersReturnARevocationThatARestoreHasLost) {
  proto::AdminRequest backup_request;
  backup_request.mutable_read_backup();
  proto::AdminRequest restore_request;
  *restore_request.mutable_restore_backup() =
      cluster->execute_request(backup_request)->backup_chunk();
  revoke_key();
  cluster->run_for(100ms);
  cluster->wipe_control_plane();
  cluster->run_for(2s);
  ASSERT_TRUE(cluster->execute_request(restore_request));
  expect_refusal();
  EXPECT_TRUE(
      cluster->run_until([&] { return cluster->get_state().keys.is_revoked(kGateway); }, 3s));
}

TEST_F(RevocationTest, ServersReturnTheLatestRevocationsAfterAPowerLoss) {
  proto::AdminRequest request;
  request.mutable_read_backup();
  *request.mutable_restore_backup() = cluster->execute_request(request)->backup_chunk();
  // The list exceeds a block, and each region is replaced many times.
  for (int index = 0; index < 40; ++index) {
    proto::AdminRequest revocation;
    revocation.mutable_change_keys()->mutable_revoke()->set_name(fmt::format("{:0128}", index));
    ASSERT_TRUE(cluster->execute_request(revocation));
  }
  revoke_key();
  cluster->run_for(100ms);
  for (SimulatedServer& server : cluster->get_servers()) cluster->crash_server(server);
  cluster->wipe_control_plane();
  for (SimulatedServer& server : cluster->get_servers()) server.start();
  cluster->run_for(2s);
  ASSERT_TRUE(cluster->execute_request(request));
  EXPECT_TRUE(
      cluster->run_until([&] { return cluster->get_state().keys.is_revoked(kGateway); }, 5s));
  EXPECT_EQ(cluster->get_state().keys.encode_revocations().keys_size(), 41);
}

}  // namespace
}  // namespace buddy
