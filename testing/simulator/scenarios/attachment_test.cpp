// A volume's attachment table under faults, with native clients.

#include <gmock/gmock.h>

#include "admin/snapshot_requests.h"
#include "health/stall_bound.h"
#include "rpc/peer_messages.h"
#include "rpc/timing.h"
#include "simulator/scenarios/attachment_fixture.h"

namespace buddy {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AttachmentTest : public AttachmentFixture {
 protected:
  void SetUp() override {
    AttachmentFixture::SetUp();
    user = &add_user();
    token = attach_token(make_attach("vm"));
    writer = open_token(*user, token).value();
    ASSERT_TRUE(write_block(writer, 'a'));
  }

  void expect_dead_token() {
    EXPECT_EQ(get_error_code(write_block(writer, 'x')), ErrorCode::kFenced);
    EXPECT_EQ(get_error_code(open_token(add_user(), token)), ErrorCode::kFenced);
  }

  void roll_back_by_force() {
    const auto request = cluster->wait_for_result<proto::AdminRequest>([&](auto callback) {
      reserve_volume(cluster->get_control_client(), *make_rollback_request(name + "@first"),
                     callback);
    });
    ASSERT_TRUE(cluster->execute_request(request.value()));
  }

  Result<> request_reconnect() {
    return cluster->wait_for_result<void>([&](auto callback) {
      cluster->get_control_client().request_reconnect(name, /*expected_id=*/{}, callback);
    });
  }

  std::vector<std::string> list_volumes(const std::string& gateway) {
    proto::AdminRequest request;
    request.mutable_list_volumes()->set_gateway(gateway);
    const proto::VolumePage page = cluster->execute_request(request).value().volume_page();
    std::vector<std::string> names(page.unreported_count(), "unreported");
    for (const proto::VolumeDescription& entry : page.volumes()) names.push_back(entry.name());
    return names;
  }

  User* user = nullptr;
  std::string token;
  Handle writer;
};

TEST_F(AttachmentTest, DetachedTokenStaysDeadThroughAControlRestore) {
  proto::AdminRequest request;
  request.mutable_read_backup();
  *request.mutable_restore_backup() = cluster->execute_request(request).value().backup_chunk();
  ASSERT_TRUE(cluster->change_attachments(volume, make_detach("vm")));
  cluster->wipe_control_plane();
  cluster->run_for(2s);
  ASSERT_TRUE(cluster->execute_request(request));
  cluster->run_for(8s);
  ASSERT_EQ(confirm_restore(), "");
  expect_dead_token();
}

TEST_F(AttachmentTest, DetachedTokenStaysDeadThroughARollback) {
  ASSERT_TRUE(cluster->execute_request(*make_create_snapshot_request(name + "@first", {})));
  ASSERT_TRUE(cluster->change_attachments(volume, make_detach("vm")));
  roll_back_by_force();
  expect_dead_token();
}

TEST_F(AttachmentTest, ForcedRollbackFencesAConnectedWriterAndAnUnattachedReader) {
  const Handle reader = add_user().volume->create_view({});
  ASSERT_TRUE(cluster->execute_request(*make_create_snapshot_request(name + "@first", {})));
  ASSERT_TRUE(write_block(writer, 'b'));
  roll_back_by_force();
  expect_dead_token();
  EXPECT_EQ(get_error_code(read_block(reader)), ErrorCode::kFenced);
  EXPECT_EQ(read_block(user->volume->create_view({.rollback_count = 1})), 'a');
}

TEST_F(AttachmentTest, DelayedForcedReservationStallsNoLaterClient) {
  const User& administrator = add_user();
  cluster->run_for(1s);
  get_network().get_link(administrator.host, old_primary->get_host()).conditions = {
      .minimum_delay = 50ms, .maximum_delay = 50ms};
  size_t request_count = 0;
  cluster->get_frame_monitor().add_observer([&](const ObservedFrame& frame) {
    const auto request = frame.decode_header<ClientRequest>();
    request_count += request && request->operation == Operation::kReserve ? 1 : 0;
  });
  administrator.client->reserve_volume(name, /*expected_id=*/{}, /*is_forced=*/true,
                                       [](const auto&) {});
  // The first request only learns the table's version.
  ASSERT_TRUE(cluster->run_until([&] { return request_count == 2; }));
  cluster->run_for(1ms);
  administrator.host.pause();
  writer = open_token(*user, token).value();
  cluster->run_for(100ms);
  const Duration start_time = cluster->get_world().get_time();
  EXPECT_TRUE(write_block(writer, 'b'));
  EXPECT_LT(cluster->get_world().get_time() - start_time, 100ms);
}

TEST_F(AttachmentTest, DuplicatedRequestsReviveNoDetachedAttachment) {
  std::vector<std::pair<ClientRequest, Buffer>> requests;
  bool is_recording = true;
  size_t reply_count = 0;
  cluster->get_frame_monitor().add_observer([&](const ObservedFrame& frame) {
    const auto request = frame.decode_header<ClientRequest>();
    if (request && is_recording) requests.emplace_back(*request, Buffer::copy_from(frame.payload));
  });
  token = attach_token(make_attach("second", /*replaced_name=*/"vm"));
  writer = open_token(*user, token).value();
  is_recording = false;
  ASSERT_TRUE(cluster->change_attachments(volume, make_detach("second")));

  const DiskId primary = cluster->get_volume(volume).primary;
  const std::unique_ptr<Channel> channel = connect_channel(
      user->host, cluster->get_state().disks.find(primary)->address, cluster->get_credential(),
      Service::kServer,
      {.on_frame = [&](Frame&) { ++reply_count; }, .on_closed = [](const Error&) {}});
  channel->send(ClientHello{ClientId{1}, primary});
  // The second time, the table no longer remembers the changes.
  for (int round = 1; round <= 2; ++round) {
    for (const auto& [request, payload] : requests) channel->send(request, payload);
    ASSERT_TRUE(cluster->run_until([&] { return reply_count == round * requests.size(); }));
    EXPECT_THAT(cluster->change_attachments(volume, make_inspection())->table().attachments(),
                IsEmpty());
    for (int index = 0; index < 8; ++index) {
      attach_token(make_attach("other"));
      ASSERT_TRUE(cluster->change_attachments(volume, make_detach("other")));
    }
  }
  expect_dead_token();
}

TEST_F(AttachmentTest, DetachIsAnsweredOnlyOnceTheBuddyHasIt) {
  set_disk_conditions(*old_buddy, {.minimum_latency = 50ms, .maximum_latency = 50ms});
  const Duration start_time = cluster->get_world().get_time();
  ASSERT_TRUE(cluster->change_attachments(volume, make_detach("vm")));
  EXPECT_GE(cluster->get_world().get_time() - start_time, 50ms);
}

TEST_F(AttachmentTest, TokenReopensWithoutControllersAfterAFailover) {
  fail_primary();
  cluster->run_for(1s);
  for (SimulatedController& controller : cluster->get_controllers()) controller.kill();
  const Handle reopened = open_token(*user, token).value();
  EXPECT_TRUE(write_block(reopened, 'b'));
  EXPECT_EQ(get_error_code(write_block(writer, 'x')), ErrorCode::kFenced);
}

TEST_F(AttachmentTest, CommandsWorkOnFullDisks) {
  for (const SimulatedServer& server : cluster->get_servers())
    set_disk_conditions(server, {.is_full = true});
  const Buffer data = Buffer::allocate_zeroed(kMiB);
  Result<> result;
  for (uint64_t index = 3; result; ++index) {
    result = cluster->wait_for_result<void>(
        [&](auto callback) { writer->write(index * kMiB, data, callback); });
  }
  ASSERT_EQ(result.error().code, ErrorCode::kNoSpace);
  ASSERT_TRUE(cluster->change_attachments(volume, make_detach("vm")));
  expect_dead_token();
  EXPECT_EQ(read_block(open_token(*user, attach_token(make_attach("next"))).value()), 'a');
}

TEST_F(AttachmentTest, ReadThatOverlapsAFencingReturnsNoDataOfTheSuccessor) {
  proto::AttachmentChange change = make_attach("destination");
  change.mutable_attach()->set_source_name("vm");
  const Handle successor = open_token(add_user(), attach_token(change)).value();
  set_disk_conditions(*old_buddy, {.minimum_latency = 50ms, .maximum_latency = 50ms});
  // The read waits for the source's own write, which commits together with the successor's.
  const auto ignore_result = [](const Result<>&) {};
  writer->write(kOffsetBytes + 512, make_block('a').slice(0, 512), ignore_result);
  cluster->run_for(5ms);
  std::optional<Result<Buffer>> data;
  writer->read(kOffsetBytes, 512, [&](Result<Buffer> result) { data = std::move(result); });
  cluster->run_for(5ms);
  ASSERT_TRUE(write_block(successor, 's'));
  ASSERT_TRUE(cluster->run_until([&] { return data.has_value(); }));
  EXPECT_EQ(get_error_code(data.value()), ErrorCode::kFenced);
}

TEST_F(AttachmentTest, ConcurrentChangesOfManyClientsAllSucceed) {
  for (int index = 0; index < 12; ++index) add_user();
  size_t success_count = 0;
  for (const User& each : users) {
    proto::AttachmentChange change = make_attach(each.host.get_name());
    change.mutable_attach()->set_is_read_only(true);
    each.volume->change_attachments(change,
                                    [&](const auto& result) { success_count += result ? 1 : 0; });
  }
  EXPECT_TRUE(cluster->run_until([&] { return success_count == users.size(); }, 100ms));
}

TEST_F(AttachmentTest, ReconnectReachesIdleClientsAfterAFailoverOrFails) {
  const User& reading_user = add_user();
  Handle reader = reading_user.volume->create_view({});
  int notice_count = 0;
  for (const User& each : users) each.volume->set_reconnect_handler([&] { ++notice_count; });
  fail_primary();
  EXPECT_TRUE(request_reconnect());
  EXPECT_EQ(notice_count, 2);

  get_network().isolate_host(reading_user.host);
  EXPECT_EQ(get_error_code(request_reconnect()), ErrorCode::kUnavailable);
  get_network().heal_partitions();
  cluster->isolate_process(*old_primary);
  cluster->run_for(15s);
  reader.reset();
  cluster->run_for(1s);
  get_network().isolate_host(reading_user.host);
  EXPECT_TRUE(request_reconnect());
}

TEST_F(AttachmentTest, ReconnectOfAnUnwrittenVolumeWaitsOnlyIfAnEarlierEpochHadAReader) {
  volume = cluster->create_volume();
  name = cluster->get_volume(volume).name;
  const User& reading_user = add_user();
  int notice_count = 0;
  reading_user.volume->set_reconnect_handler([&] { ++notice_count; });
  const Handle reader = reading_user.volume->create_view({});
  ASSERT_TRUE(read_block(reader));
  const Duration start_time = cluster->get_world().get_time();
  EXPECT_TRUE(request_reconnect());
  EXPECT_LT(cluster->get_world().get_time() - start_time, 100ms);

  get_network().isolate_host(reading_user.host);
  fail_primary();
  cluster->get_world().schedule(1s, [&] { get_network().heal_partitions(); });
  EXPECT_TRUE(request_reconnect());
  EXPECT_EQ(notice_count, 2);
}

TEST_F(AttachmentTest, ListByGatewayFollowsChangesFailoversAndTakeovers) {
  proto::AttachmentChange change = make_attach("remote", /*replaced_name=*/"vm");
  change.mutable_attach()->set_gateway("host-b");
  attach_token(change);
  cluster->run_for(100ms);
  EXPECT_THAT(list_volumes("host-b"), ElementsAre(name));
  EXPECT_THAT(list_volumes("host-a"), IsEmpty());
  fail_primary();
  EXPECT_THAT(list_volumes("host-b"), ElementsAre(name));

  cluster->find_leader()->kill();
  EXPECT_THAT(list_volumes("host-b"), ElementsAre("unreported"));
  cluster->run_for(kReportInterval);
  EXPECT_THAT(list_volumes("host-b"), ElementsAre(name));
  ASSERT_TRUE(cluster->change_attachments(volume, make_detach("remote")));
  cluster->run_for(100ms);
  EXPECT_THAT(list_volumes("host-b"), IsEmpty());
}

// BUDDY_ATTACHMENT_COUNT selects another scale.
TEST(AttachmentScaleTest, ZoneLossAddsNoAttachEntryRequestOrStall) {
  const char* setting = std::getenv("BUDDY_ATTACHMENT_COUNT");
  const size_t count = setting != nullptr ? std::stoul(setting) : 300;
  Deployment cluster({.server_count = static_cast<uint32_t>(std::max<size_t>(9, count / 5000)),
                      .client_count = 0});
  SimulatedWorld& world = cluster.get_world();
  world.run_for(5s);
  proto::AdminRequest creation;
  for (size_t index = 0; index < count; ++index) {
    creation.MergeFrom(make_create_request(fmt::format("disk{}", index), 64 * kMiB));
    if (creation.create_volumes().volumes_size() < 1000 && index + 1 < count) continue;
    cluster.get_administrator().submit_request(std::exchange(creation, {}));
    ASSERT_TRUE(world.run_until([&] { return cluster.get_administrator().is_idle(); }, 60s));
  }

  // One attachment in ten writes at the moment of the fault.
  const size_t count_per_host = std::max<size_t>(100, count / 100);
  std::vector<std::unique_ptr<Client>> clients;
  std::vector<std::shared_ptr<AttachedVolume>> handles;
  for (size_t index = 0; index < count; ++index) {
    if (index % count_per_host == 0) {
      clients.push_back(create_client(world.add_host(fmt::format("host-{}", index)),
                                      cluster.get_client_options()));
    }
    clients.back()->attach_volume(fmt::format("disk{}", index), /*is_forced=*/false,
                                  [&](const auto& handle) { handles.push_back(handle.value()); });
    if (index % 1000 < 999 && index + 1 < count) continue;
    ASSERT_TRUE(world.run_until([&] { return handles.size() == index + 1; }, 60s));
  }
  world.run_for(5s);

  size_t attach_entry_count = 0;
  size_t other_request_count = 0;
  cluster.get_frame_monitor().add_observer([&](const ObservedFrame& frame) {
    const auto append = frame.decode_header<Append>();
    const auto request = frame.decode_header<ClientRequest>();
    attach_entry_count += append && append->entry.kind == to_integer(EntryKind::kAttach) ? 1 : 0;
    // A write's probe has no epoch.
    other_request_count += request && request->epoch != Epoch{} &&
                                   request->operation != Operation::kWrite &&
                                   request->operation != Operation::kHandover
                               ? 1
                               : 0;
  });
  const std::string zone = cluster.get_servers().front().get_loop_options().front().zone;
  for (SimulatedServer& server : cluster.get_servers()) {
    if (server.get_loop_options().front().zone == zone) server.lose_power();
  }
  const Duration fault_time = world.get_time();
  Duration longest_stall{};
  size_t pending_count = 0;
  for (size_t index = 0; index < count; index += 10, ++pending_count) {
    handles[index]->write(0, Buffer::allocate_zeroed(kBlockBytes), [&](const Result<>& result) {
      pending_count -= result ? 1 : 0;
      longest_stall = world.get_time() - fault_time;
    });
  }
  ASSERT_TRUE(world.run_until([&] { return pending_count == 0; }, kStallBound));
  world.run_for(10s);
  const auto has_lost_member = [&](const auto& entry) {
    return !cluster.get_server(entry.second.primary).is_responsive() ||
           !cluster.get_server(entry.second.buddy).is_responsive();
  };
  EXPECT_TRUE(std::ranges::none_of(cluster.get_state().volumes, has_lost_member));
  EXPECT_EQ(attach_entry_count, 0U);
  EXPECT_EQ(other_request_count, 0U);
  RecordProperty("longest_stall_ms", std::to_string(longest_stall / 1ms));
}

}  // namespace
}  // namespace buddy
