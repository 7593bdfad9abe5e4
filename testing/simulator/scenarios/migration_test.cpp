// Guests behind gateways: reconnects and handovers.

#include "simulator/known_miss.h"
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
    options.is_gateway_forced = is_gateway_forced;
    options.io_timeout = 30min;
    start_cluster(options);
    get_client().detach_volume(volume);
    cluster->run_for(1s);
  }

  template <typename Value>
  Result<Value> wait_for(const std::function<void(Client::Callback<Value>)>& begin) {
    const auto outcome = std::make_shared<std::optional<Result<Value>>>();
    begin([outcome](Result<Value> result) { *outcome = std::move(result); });
    EXPECT_TRUE(cluster->run_until([&] { return outcome->has_value(); }));
    return outcome->value_or(make_error(ErrorCode::kTimeout, "no answer"));
  }

  // A new guest. Its requests are outside the volume's history, so the tests check its data.
  Result<Handle> open_export(size_t gateway_index, GuestOptions options = {}) {
    SimulatedHost& host = cluster->get_world().add_host(fmt::format("vm-{}", guests.size()));
    last_guest_host = &host;
    options.gateway_addresses = {fmt::format("gateway-{}:{}", gateway_index, kNbdPort)};
    Client& guest = *guests.emplace_back(create_nbd_guest(host, std::move(options)));
    return wait_for<Handle>([&](auto callback) {
      guest.attach_volume(cluster->get_volume(volume).name, false, std::move(callback));
    });
  }

  Handle start_writer(size_t gateway_index) {
    Handle handle = open_export(gateway_index).value();
    EXPECT_TRUE(write_sector(handle, 's'));
    return handle;
  }

  Result<AttachmentStatus> send_command(const AttachmentCommand& command) {
    return wait_for<AttachmentStatus>([&](auto callback) {
      cluster->get_control_client().control_attachment(cluster->get_volume(volume).name, command,
                                                       std::move(callback));
    });
  }

  void allow_handover(std::chrono::seconds timeout = 10min) {
    EXPECT_TRUE(send_command({AttachmentCommand::Kind::kAllowHandover, timeout}));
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

  // Cuts off a remote writer, and returns the result of a new guest's write through its gateway.
  Result<> replace_silent_writer() {
    const Handle silent_writer = open_export(0, {.is_local = false}).value();
    EXPECT_TRUE(write_sector(silent_writer, 's'));
    get_network().isolate_host(*last_guest_host);
    return write_sector(open_export(0).value(), 'n');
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

  bool is_gateway_forced = true;
  std::vector<std::unique_ptr<Client>> guests;
  SimulatedHost* last_guest_host = nullptr;
};

class UnforcedGatewayTest : public MigrationTest {
 protected:
  UnforcedGatewayTest() { is_gateway_forced = false; }
};

TEST_F(UnforcedGatewayTest, ReplyToAFirstWriteMayFollowTheNextWritersReply) {
  // The cluster's own guests sometimes leave a reply unread.
  SimulatedClient& guest = cluster->get_clients().emplace_back(
      cluster->get_world(), "local-guest",
      GuestOptions{.gateway_addresses = {fmt::format("gateway-0:{}", kNbdPort)}},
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
  guest.attach_volume(volume, cluster->get_volume(volume).name,
                      /*is_forced=*/false, [&](const Result<>& outcome) { result = outcome; });
  ASSERT_TRUE(cluster->run_until([&] { return is_reply_sent; }));
  for (const auto& gateway : cluster->get_gateways()) gateway.get_host().pause();
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  ASSERT_FALSE(result.has_value());
  for (const auto& gateway : cluster->get_gateways()) gateway.get_host().resume();
  EXPECT_TRUE(cluster->run_until([&] { return result && *result; }));
}

// Repeated refusals would make a gateway ask for a failover.
TEST_F(UnforcedGatewayTest, ConcurrentRecordsOfReadersCauseNoRefusal) {
  const Handle holder = start_writer(0);
  std::vector<Handle> readers(8);
  for (size_t index = 0; index < readers.size(); ++index) {
    readers[index] = open_export(index % 2, {.is_reader = true}).value();
  }
  size_t record_count = 0;
  size_t refusal_count = 0;
  cluster->get_frame_monitor().add_observer([&](const ObservedFrame& frame) {
    const auto request = frame.decode_header<ClientRequest>();
    const auto reply = frame.decode_header<ClientReply>();
    if (request && request->operation == Operation::kRecordClient) ++record_count;
    if (reply && reply->status == ReplyStatus::kUnavailable) ++refusal_count;
  });
  for (const Handle& reader : readers) reader->detach([](const Result<>&) {});
  cluster->run_for(2s);
  EXPECT_GE(record_count, readers.size());
  EXPECT_EQ(refusal_count, 0U);
}

TEST_F(UnforcedGatewayTest, FirstWriteWaitsForAHolderThatReturnsOnlyToDetach) {
  const Handle holder = start_writer(0);
  SimulatedHost& host = cluster->get_gateways()[0].get_host();
  host.pause();
  cluster->run_for(5s);
  const Handle successor = open_export(1).value();
  host.resume();
  cluster->run_for(2s);
  cluster->get_world().schedule(500ms, [&] { holder->detach([](const Result<>&) {}); });
  EXPECT_TRUE(write_sector(successor, 'd'));
}

TEST_F(UnforcedGatewayTest, HolderThatReturnsBeforeAFirstWriteKeepsTheVolume) {
  const Handle holder = start_writer(0);
  SimulatedHost& host = cluster->get_gateways()[0].get_host();
  host.pause();
  cluster->run_for(5s);
  const Handle competitor = open_export(1).value();
  host.resume();
  cluster->run_for(2s);
  expect_fenced(competitor);
  EXPECT_TRUE(write_sector(holder, 't'));
}

TEST_F(UnforcedGatewayTest, HolderThatReconnectsAtTheEndOfAFirstWritesWaitKeepsTheVolume) {
  const Handle holder = start_writer(0);
  SimulatedHost& host = cluster->get_gateways()[0].get_host();
  host.pause();
  cluster->run_for(5s);
  const Handle competitor = open_export(1).value();
  host.resume();
  cluster->run_for(2s);
  cluster->get_world().schedule(kClientPresenceTimeout - 100ms, [&] {
    host.pause();
    get_network().reset_connections(host, &old_primary->get_host());
  });
  cluster->get_world().schedule(kClientPresenceTimeout + 500ms, [&] { host.resume(); });
  expect_fenced(competitor);
  EXPECT_TRUE(write_sector(holder, 't'));
}

// Seed 96000669, with restores, had this wait after a failover of 3.2 s.
TEST_F(UnforcedGatewayTest, AnonymousGuestOfAKilledGatewayResumesAfterASlowFailover) {
  const Handle guest = open_export(0, {.is_local = false, .may_use_tag = false}).value();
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
  check_known_miss((cluster->get_world().get_time() - fault_time) / 1ms,
                   StallChecker::kStallBound / 1ms, /*max_ratio=*/2,
                   "the wait for the killed gateway starts only after the failover");
}

// The primary delays the new guest's claim while the gateway's previous process may be alive.
TEST_F(UnforcedGatewayTest, WriterResumesWhileTheClaimOfANewGuestWaits) {
  const Handle writer = start_writer(0);
  restart_gateway(0);
  get_network().reset_connections(cluster->get_gateways()[0].get_host());
  SimulatedWorld& world = cluster->get_world();
  const auto write_duration = std::make_shared<Duration>(Duration::max());
  world.schedule(300ms, [&] {
    writer->write(kSector * kSectorBytes, generate_sectors(WriteId{'a'}, kSector, 1),
                  [&world, write_duration, start_time = world.get_time()](const Result<>& result) {
                    if (result) *write_duration = world.get_time() - start_time;
                  });
  });
  const Result<Handle> new_guest = open_export(0);
  cluster->run_for(1s);
  EXPECT_LT(*write_duration, 500ms);
  ASSERT_FALSE(new_guest);
  EXPECT_EQ(new_guest.error().message, "read-only");
}

TEST_F(UnforcedGatewayTest, NewEpochDoesNotRestartTheWaitForAnAbsentWriter) {
  const Handle guest = open_export(0).value();
  allow_handover(1s);
  cluster->run_for(2s);
  fail_primary();
  get_network().heal_partitions();
  ASSERT_TRUE(wait_until_synchronized());
  const Duration start_time = cluster->get_world().get_time();
  const Epoch epoch = get_epoch();
  EXPECT_TRUE(wait_for<void>([&](auto callback) {
    guest->write(kSector * kSectorBytes, generate_sectors(WriteId{'a'}, kSector, 1), callback);
    cluster->run_for(2500ms);
    get_primary().shut_down();
  }));
  EXPECT_GT(get_epoch(), epoch);
  EXPECT_GT(cluster->get_world().get_time() - start_time, kClientPresenceTimeout);
  EXPECT_LT(cluster->get_world().get_time() - start_time, kClientPresenceTimeout + 1s);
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

TEST_F(MigrationTest, GuestOfADeletedVolumeDoesNotReachTheNextOfThatName) {
  const Handle old_guest = open_export(0).value();
  const std::string name = cluster->get_volume(volume).name;
  cluster->get_observations().deleted_volumes.emplace(volume, name);
  ASSERT_TRUE(cluster->execute_request(make_delete_request(name)));
  ASSERT_TRUE(cluster->execute_request(make_create_request(name, kGiB)));
  volume = cluster->get_state().volume_ids.at(name);
  ASSERT_TRUE(cluster->write_blocks(volume, kSector / kSectorsPerBlock));
  restart_gateway(0);
  expect_fenced(old_guest);
  EXPECT_TRUE(cluster->read_written_blocks(volume));
}

TEST_F(MigrationTest, GuestThatClosedBeforeARefusalWasSentStaysFenced) {
  const Handle stale_guest = open_export(0, {.is_local = false, .may_use_tag = false}).value();
  const Handle writer = start_writer(0);
  static_cast<void>(wait_for<void>([&](auto callback) { writer->detach(std::move(callback)); }));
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
  const std::string name = cluster->get_volume(volume).name;
  cluster->get_observations().deleted_volumes.emplace(volume, name);
  ASSERT_TRUE(cluster->execute_request(make_delete_request(name)));
  ASSERT_TRUE(cluster->execute_request(make_create_request(name, kGiB)));
  volume = cluster->get_state().volume_ids.at(name);
  EXPECT_FALSE(open_export(0));
}

TEST_F(MigrationTest, SecondGuestOfAGatewayCannotWrite) {
  const Handle first = start_writer(0);
  EXPECT_FALSE(open_export(0));
  EXPECT_TRUE(write_sector(first, 'a'));
}

TEST_F(MigrationTest, FirstWriteTakesOverWithoutTheControlPlaneOrANewEpoch) {
  const Handle source = start_writer(1);
  allow_handover();
  const Handle destination = open_export(0).value();
  EXPECT_TRUE(write_sector(source, 'a'));
  EXPECT_EQ(read_sector(destination), 'a');
  for (SimulatedController& controller : cluster->get_controllers()) controller.kill();
  const Epoch epoch = get_epoch();
  EXPECT_TRUE(write_sector(destination, 'b'));
  EXPECT_EQ(get_epoch(), epoch);
  for (SimulatedController& controller : cluster->get_controllers()) controller.start();
  expect_fenced(source);
  restart_gateway(0);
  EXPECT_EQ(read_sector(destination), 'b');
}

TEST_F(MigrationTest, EachStepSurvivesAFailoverAndGatewayRestarts) {
  const Handle source = start_writer(0);
  allow_handover();
  fail_primary();
  const Handle destination = open_export(1).value();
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

TEST_F(MigrationTest, FailedMigrationLeavesTheSourceRunningAndThePermitInForce) {
  const Handle source = start_writer(0);
  allow_handover();
  const Handle destination = open_export(1).value();
  EXPECT_EQ(read_sector(destination), 's');
  static_cast<void>(
      wait_for<void>([&](auto callback) { destination->detach(std::move(callback)); }));
  cluster->run_for(1s);
  EXPECT_TRUE(write_sector(source, 'a'));
  EXPECT_TRUE(send_command({})->standbys.empty());
  EXPECT_TRUE(write_sector(open_export(1).value(), 'b'));
}

TEST_F(MigrationTest, PermitLetsOneOfTwoDestinationsWrite) {
  const Handle source = start_writer(1);
  allow_handover();
  const Handle first = open_export(1).value();
  const Handle second = open_export(0).value();
  EXPECT_TRUE(write_sector(second, 'a'));
  expect_fenced(first);
  EXPECT_EQ(read_sector(first), 'a');
  EXPECT_FALSE(open_export(1));
}

TEST_F(MigrationTest, GuestThatHasNotWrittenKeepsItsClaimThroughLogEntriesAndAFailover) {
  const Handle guest = open_export(1).value();
  allow_handover(1s);
  cluster->run_for(2s);
  fail_primary();
  restart_gateway(1);
  cluster->run_for(5s);
  EXPECT_EQ(send_command({})->standbys.size(), 1);
  EXPECT_TRUE(write_sector(guest, 'a'));
}

TEST_F(MigrationTest, WriteOfAHolderThatWasSilentAtTheOpenVoidsTheClaim) {
  Handle first = start_writer(0);
  cluster->get_gateways()[0].get_host().pause();
  cluster->run_for(10s);
  const Handle second = open_export(1).value();
  cluster->get_gateways()[0].get_host().resume();
  EXPECT_TRUE(write_sector(first, 'a'));
  first.reset();
  cluster->run_for(1s);
  expect_fenced(second);
}

TEST_F(UnforcedGatewayTest, GatewayReplacesItsOwnSilentWriter) {
  EXPECT_TRUE(replace_silent_writer());
}

TEST_F(MigrationTest, GatewayReplacesItsOwnSilentWriter) {
  EXPECT_TRUE(replace_silent_writer());
}

TEST_F(MigrationTest, NewPrimaryFindsOutWhetherADeadHolderHasWrittenSinceAClaim) {
  const Handle first = start_writer(0);
  cluster->get_gateways()[0].get_host().pause();
  cluster->run_for(10s);
  const Handle second = open_export(1).value();
  cluster->get_gateways()[0].get_host().resume();
  EXPECT_TRUE(write_sector(first, 'a'));
  cluster->get_gateways()[0].lose_power();
  cluster->run_for(10s);
  const Handle third = open_export(1).value();
  allow_handover(1s);
  cluster->run_for(2s);
  fail_primary();
  expect_fenced(second);
  EXPECT_TRUE(write_sector(third, 'b'));
}

TEST_F(MigrationTest, GuestThatHasNotWrittenCountsAgainWhenItsGatewayResumes) {
  const Handle guest = open_export(0).value();
  cluster->get_gateways()[0].get_host().pause();
  cluster->run_for(10s);
  EXPECT_EQ(read_sector(open_export(1).value()), 0);
  cluster->get_gateways()[0].get_host().resume();
  cluster->run_for(10s);
  EXPECT_FALSE(send_command({})->readers.empty());
}

TEST_F(MigrationTest, NewPrimaryReportsThatItMayNotKnowEveryClient) {
  fail_primary();
  EXPECT_TRUE(send_command({})->may_omit_clients);
  cluster->run_for(5s);
  EXPECT_FALSE(send_command({})->may_omit_clients);
}

TEST_F(MigrationTest, ExpiredPermitDoesNotReturnWithAFailover) {
  const Handle source = start_writer(0);
  allow_handover(5s);
  cluster->run_for(6s);
  fail_primary();
  EXPECT_FALSE(open_export(1));
  EXPECT_TRUE(write_sector(source, 'a'));
}

TEST_F(MigrationTest, DestinationThatHasNotWrittenCountsAsAttachedAndMigratesAgain) {
  const Handle source = start_writer(0);
  allow_handover();
  const Handle first = open_export(1).value();
  static_cast<void>(wait_for<void>([&](auto callback) { source->detach(std::move(callback)); }));
  fail_primary();
  cluster->run_for(10s);
  EXPECT_EQ(send_command({})->standbys.size(), 1);
  allow_handover();
  const Handle second = open_export(0).value();
  EXPECT_TRUE(write_sector(first, 'a'));
  EXPECT_EQ(read_sector(second), 'a');
  EXPECT_TRUE(write_sector(second, 'b'));
  expect_fenced(first);
}

}  // namespace
}  // namespace buddy
