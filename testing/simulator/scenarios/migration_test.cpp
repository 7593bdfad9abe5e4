// Guests behind gateways: reconnects and handovers.

#include "attachment/endpoint.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class MigrationTest : public ScenarioTest {
 protected:
  using Handle = std::shared_ptr<AttachedVolume>;

  static constexpr uint64_t kSector = 2 * kPrefilledBytes / kSectorBytes;

  void SetUp() override {
    ClusterOptions options = make_options(900, /*server_count=*/6);
    options.gateway_count = 2;
    options.io_timeout = 30min;
    start_cluster(options);
    get_client().detach_volume(volume);
    cluster->run_for(1s);
  }

  template <typename Value>
  Result<Value> wait_for(const std::function<void(Client::Callback<Value>)>& begin) {
    return cluster->wait_for_result<Value>(begin);
  }

  std::string get_name() { return cluster->get_volume(volume).name; }

  // A new guest, by default a direct process that opens the bare name. Its requests are outside the
  // volume's history, so the tests check its data.
  Result<Handle> open_export(size_t gateway_index, GuestOptions options = {},
                             const std::string& export_name = "") {
    SimulatedHost& host = cluster->get_world().add_host(fmt::format("vm-{}", guests.size()));
    last_guest_host = &host;
    options.gateway_hosts = {&cluster->get_gateways()[gateway_index].get_host()};
    options.may_use_token = false;
    Client& guest = *guests.emplace_back(create_nbd_guest(host, std::move(options)));
    return wait_for<Handle>([&](auto callback) {
      guest.attach_volume(export_name.empty() ? get_name() : export_name, false,
                          std::move(callback));
    });
  }

  Result<Handle> open_destination(size_t gateway_index) {
    return open_export(gateway_index, {.is_incoming = true});
  }

  // A remote guest of gateway 0 with a new token.
  Handle open_with_token(const std::string& name, const std::string& replaced_name = "") {
    proto::AttachmentChange change = make_attach(name, replaced_name);
    change.mutable_attach()->set_gateway("gateway-0");
    const std::string token = send_change(change).attachment().token();
    return open_export(0, {.is_local = false}, format_endpoint({get_name(), volume, token}))
        .value();
  }

  Handle start_writer(size_t gateway_index) {
    Handle handle = open_export(gateway_index).value();
    EXPECT_TRUE(write_sector(handle, 's'));
    return handle;
  }

  void disconnect_guest(const Handle& handle) {
    static_cast<void>(wait_for<void>([&](auto callback) { handle->detach(std::move(callback)); }));
  }

  proto::AttachmentResult send_change(const proto::AttachmentChange& change) {
    return cluster->change_attachments(volume, change).value();
  }

  int count_attachments() { return send_change(make_inspection()).table().attachments_size(); }

  void allow_handover(std::chrono::seconds timeout = 10min) { send_change(make_permit(timeout)); }

  void detach_gateway(size_t index) {
    proto::AttachmentChange change;
    change.mutable_detach_gateway()->set_gateway(cluster->get_gateways()[index].get_name());
    send_change(change);
  }

  void create_volume_again() {
    const std::string name = get_name();
    cluster->get_observations().deleted_volumes.emplace(volume, name);
    ASSERT_TRUE(cluster->execute_request(make_delete_request(name)));
    ASSERT_TRUE(cluster->execute_request(make_create_request(name, kGiB)));
    volume = cluster->get_state().volume_ids.at(name);
  }

  Result<> write_sector(const Handle& handle, char value) {
    const Buffer data = generate_sectors(static_cast<WriteId>(value), kSector, 1);
    return wait_for<void>(
        [&](auto callback) { handle->write(kSector * kSectorBytes, data, callback); });
  }

  // Returns the value that was written, or '!'.
  char read_sector(const Handle& handle) {
    const auto data = wait_for<Buffer>(
        [&](auto callback) { handle->read(kSector * kSectorBytes, kSectorBytes, callback); });
    const auto write = data ? identify_sector(data->span(), kSector) : std::nullopt;
    return write ? static_cast<char>(*write) : '!';
  }

  void expect_fenced(const Handle& handle) {
    const Result<> result = write_sector(handle, 'x');
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::kFenced);
  }

  void restart_gateway(size_t index) {
    cluster->get_gateways()[index].lose_power();
    cluster->get_gateways()[index].start();
  }

  void fail_primary() {
    SimulatedServer& primary = get_primary();
    cluster->isolate_process(primary);
    EXPECT_TRUE(cluster->run_until([&] { return !is_member(primary); }));
  }

  void kill_controllers() {
    for (SimulatedController& controller : cluster->get_controllers()) controller.kill();
  }

  void start_controllers() {
    for (SimulatedController& controller : cluster->get_controllers()) controller.start();
  }

  std::vector<std::unique_ptr<Client>> guests;
  SimulatedHost* last_guest_host = nullptr;
};

TEST_F(MigrationTest, ReplyToAFirstWriteMayFollowTheNextWritersReply) {
  // The cluster's own guests sometimes leave a reply unread.
  SimulatedClient& guest = cluster->get_clients().emplace_back(cluster->get_world(), "local-guest",
                                                               cluster->make_guest_options(),
                                                               cluster->get_observations());
  guest.start();
  bool is_write_sent = false;
  bool is_reply_sent = false;
  cluster->get_frame_monitor().add_observer([&](const ObservedFrame& frame) {
    const auto request = frame.decode_header<ClientRequest>();
    is_write_sent |= request && request->operation == Operation::kWrite;
    is_reply_sent |= is_write_sent && frame.type == ClientReply::kType;
  });
  std::optional<Result<>> result;
  guest.attach_volume(volume, get_name(), /*is_forced=*/false,
                      [&](const Result<>& outcome) { result = outcome; });
  ASSERT_TRUE(cluster->run_until([&] { return is_reply_sent; }));
  for (const auto& gateway : cluster->get_gateways()) gateway.get_host().pause();
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  ASSERT_FALSE(result.has_value());
  for (const auto& gateway : cluster->get_gateways()) gateway.get_host().resume();
  EXPECT_TRUE(cluster->run_until([&] { return result && *result; }));
}

// Repeated refusals would make a gateway ask for a failover.
TEST_F(MigrationTest, ConcurrentReleasesCauseNoRefusal) {
  std::vector<Handle> readers(8);
  for (size_t index = 0; index < readers.size(); ++index) {
    readers[index] = open_export(index % 2, {.is_reader = true}).value();
  }
  EXPECT_EQ(count_attachments(), readers.size());
  size_t refusal_count = 0;
  cluster->get_frame_monitor().add_observer([&](const ObservedFrame& frame) {
    const auto reply = frame.decode_header<ClientReply>();
    if (reply && reply->status == ReplyStatus::kUnavailable) ++refusal_count;
  });
  for (const Handle& reader : readers) reader->detach([](const Result<>&) {});
  cluster->run_for(2s);
  EXPECT_EQ(count_attachments(), 0);
  EXPECT_EQ(refusal_count, 0U);
}

TEST_F(MigrationTest, WriterOfASilentGatewayKeepsTheVolumeUntilItIsDetached) {
  const Handle first = start_writer(0);
  SimulatedHost& host = cluster->get_gateways()[0].get_host();
  host.pause();
  cluster->run_for(1min);
  EXPECT_FALSE(open_export(1));
  host.resume();
  EXPECT_TRUE(write_sector(first, 'a'));
  host.pause();
  detach_gateway(0);
  disconnect_guest(start_writer(1));
  fail_primary();
  host.resume();
  expect_fenced(first);
}

TEST_F(MigrationTest, UnidentifiedGuestOfAKilledGatewayResumesWithinTheBoundOfASlowFailover) {
  const Handle guest = open_export(0, {.is_local = false, .is_path_reliable = true}).value();
  ASSERT_TRUE(write_sector(guest, 's'));
  cluster->get_log().set_conditions({.minimum_latency = 290ms, .maximum_latency = 290ms});
  cluster->run_for(3s);
  restart_gateway(0);
  get_network().reset_connections(cluster->get_gateways()[0].get_host());
  set_disk_conditions(*old_primary, {.is_hung = true});
  // The guest has reconnected before the last fault.
  cluster->run_for(500ms);
  cluster->find_leader()->lose_power();
  const Duration fault_time = cluster->get_world().get_time();
  EXPECT_TRUE(write_sector(guest, 'a'));
  EXPECT_LE(cluster->get_world().get_time() - fault_time, StallChecker::kStallBound);
}

TEST_F(MigrationTest, WriterResumesAtOnceBesideANewGuest) {
  const Handle writer = start_writer(0);
  restart_gateway(0);
  get_network().reset_connections(cluster->get_gateways()[0].get_host());
  const Result<Handle> new_guest = open_export(0);
  ASSERT_FALSE(new_guest);
  EXPECT_EQ(new_guest.error().message, "read-only");
  const Duration start_time = cluster->get_world().get_time();
  EXPECT_TRUE(write_sector(writer, 'a'));
  EXPECT_LT(cluster->get_world().get_time() - start_time, 500ms);
}

TEST_F(MigrationTest, GuestResumesThroughRestartsAndAFailover) {
  const Handle guest = open_export(1).value();
  restart_gateway(1);
  EXPECT_TRUE(write_sector(guest, 'a'));
  cluster->get_gateways()[1].shut_down();
  fail_primary();
  restart_gateway(1);
  EXPECT_EQ(read_sector(guest), 'a');
}

TEST_F(MigrationTest, ProcessAndTokenReconnectToARestartedGatewayWithoutTheControlPlane) {
  for (const bool has_token : {false, true}) {
    const Handle guest = has_token ? open_with_token("vm") : open_export(0).value();
    fail_primary();
    EXPECT_TRUE(write_sector(guest, 'a'));
    cluster->run_for(1s);
    kill_controllers();
    restart_gateway(0);
    EXPECT_TRUE(write_sector(guest, 'b'));
    start_controllers();
    get_network().heal_partitions();
    ASSERT_TRUE(wait_until_synchronized());
    detach_gateway(0);
  }
}

TEST_F(MigrationTest, NewTokenReplacesASilentWriter) {
  const Handle silent_writer = open_with_token("old");
  EXPECT_TRUE(write_sector(silent_writer, 's'));
  get_network().isolate_host(*last_guest_host);
  const Handle writer = open_with_token("new", "old");
  EXPECT_TRUE(write_sector(writer, 'n'));
  get_network().heal_partitions();
  expect_fenced(silent_writer);
  EXPECT_EQ(read_sector(writer), 'n');
}

TEST_F(MigrationTest, GuestOfADeletedVolumeDoesNotReachTheNextOfThatName) {
  const Handle old_guest = open_export(0).value();
  create_volume_again();
  restart_gateway(0);
  expect_fenced(old_guest);
  EXPECT_TRUE(cluster->write_blocks(volume, kSector / kSectorsPerBlock));
  EXPECT_TRUE(cluster->read_written_blocks(volume));
}

TEST_F(MigrationTest, GuestThatClosedBeforeARefusalWasSentStaysFenced) {
  const Handle stale_guest = open_export(0, {.is_local = false}).value();
  disconnect_guest(start_writer(0));
  // The guest times out meanwhile, so the gateway reads its write and its close together.
  SimulatedHost& host = cluster->get_gateways()[0].get_host();
  cluster->record_fault("pause", host.get_name());
  host.pause();
  cluster->get_world().schedule(10s, [&host] { host.resume(); });
  expect_fenced(stale_guest);
}

TEST_F(MigrationTest, NewGuestOfAGatewayThatMissedADeletionDoesNotOpenTheDeletedVolume) {
  const Handle old_guest = open_export(0).value();
  isolate_from_controllers(cluster->get_gateways()[0]);
  isolate_from_controllers(cluster->get_pair(volume).primary);
  isolate_from_controllers(cluster->get_pair(volume).buddy);
  create_volume_again();
  EXPECT_FALSE(open_export(0));
}

TEST_F(MigrationTest, FirstWriteTakesOverWithoutTheControlPlaneOrANewEpoch) {
  const Handle source = start_writer(1);
  allow_handover();
  const Handle destination = open_destination(0).value();
  EXPECT_TRUE(write_sector(source, 'a'));
  EXPECT_EQ(read_sector(destination), 'a');
  kill_controllers();
  const Epoch epoch = get_epoch();
  EXPECT_TRUE(write_sector(destination, 'b'));
  EXPECT_EQ(get_epoch(), epoch);
  start_controllers();
  expect_fenced(source);
  restart_gateway(0);
  EXPECT_EQ(read_sector(destination), 'b');
}

TEST_F(MigrationTest, EachStepSurvivesAFailoverAndGatewayRestarts) {
  const Handle source = start_writer(0);
  allow_handover();
  fail_primary();
  const Handle destination = open_destination(1).value();
  get_network().heal_partitions();
  ASSERT_TRUE(wait_until_synchronized());
  restart_gateway(0);
  restart_gateway(1);
  EXPECT_EQ(read_sector(destination), 's');
  EXPECT_TRUE(write_sector(source, 'a'));
  cluster->isolate_process(get_primary());
  EXPECT_TRUE(write_sector(destination, 'b'));
  expect_fenced(source);
}

TEST_F(MigrationTest, FailedMigrationLeavesTheSourceRunningAndUsesUpThePermit) {
  const Handle source = start_writer(0);
  allow_handover();
  Handle destination = open_destination(1).value();
  EXPECT_FALSE(open_destination(0));
  EXPECT_EQ(read_sector(destination), 's');
  destination.reset();
  cluster->run_for(1s);
  EXPECT_TRUE(write_sector(source, 'a'));
  EXPECT_EQ(count_attachments(), 1);
  EXPECT_FALSE(open_destination(1));
  allow_handover();
  EXPECT_TRUE(write_sector(open_destination(1).value(), 'b'));
}

TEST_F(MigrationTest, GuestThatHasNotWrittenMayWriteAfterAFailoverAndARestart) {
  const Handle guest = open_export(1).value();
  fail_primary();
  restart_gateway(1);
  cluster->run_for(5s);
  EXPECT_EQ(count_attachments(), 1);
  EXPECT_TRUE(write_sector(guest, 'a'));
}

TEST_F(MigrationTest, ExpiredPermitDoesNotReturnWithAFailover) {
  const Handle source = start_writer(0);
  allow_handover(5s);
  cluster->run_for(6s);
  fail_primary();
  EXPECT_FALSE(open_destination(1));
  EXPECT_TRUE(write_sector(source, 'a'));
}

TEST_F(MigrationTest, DestinationThatHasNotWrittenIsProtectedAndMigratesAgain) {
  const Handle source = start_writer(0);
  allow_handover();
  const Handle first = open_destination(1).value();
  disconnect_guest(source);
  fail_primary();
  cluster->run_for(10s);
  EXPECT_FALSE(open_export(0));
  allow_handover();
  const Handle second = open_destination(0).value();
  EXPECT_TRUE(write_sector(first, 'a'));
  EXPECT_EQ(read_sector(second), 'a');
  EXPECT_TRUE(write_sector(second, 'b'));
  expect_fenced(first);
}

}  // namespace
}  // namespace buddy
