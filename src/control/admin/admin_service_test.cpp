#include <gmock/gmock.h>

#include "control/testing/fake_cluster.h"

namespace buddy::control_testing {
namespace {

using testing::HasSubstr;

class AdminTest : public testing::Test, public SingleVolumeCluster {};

TEST_F(AdminTest, RejectsInvalidInput) {
  for (const auto& [request, expected] : std::vector<std::pair<std::string, std::string>>{
           {"create_volumes <>", "0 volumes"},
           {"create_volumes <volumes <name: '../x' size_bytes: 512>>", "volume name '../x'"},
           {"create_volumes <volumes <name: 'x' size_bytes: 513>>", "size 513"},
           {"create_volumes <volumes <name: 'v0' size_bytes: 512>>", "already exists"},
           {"create_volumes <volumes <name: 'x' size_bytes: 512 preferred_zone: 'y'>>", "zone 'y'"},
           {"resize_volume <name: 'v0' size_bytes: 512>", "cannot shrink"},
           {"set_volume_limits <name: 'v0' max_bytes_per_second: 1>", "max_bytes_per_second is 1"},
           {"delete_volume <name: 'x'>", "volume 'x' does not exist"},
           {"set_server_mode <name: 'x'>", "server 'x' does not exist"},
           {"update_settings <partner_count: 0>", "partner_count is 0"},
           {"read_backup <offset_bytes: 5>", "offset 5"},
           {"", "unknown"}}) {
    EXPECT_THAT(call("{}", request).error_message(), HasSubstr(expected));
  }
}

TEST_F(AdminTest, RepeatedRequestsApplyOnceAcrossLeaders) {
  constexpr auto kCreate = "request_id: {} create_volumes <volumes <name: 'x' size_bytes: 512>>";
  constexpr auto kDelete = "request_id: 2 delete_volume <name: 'x'>";
  call(kCreate, 1);
  replace_leader();
  EXPECT_EQ(call(kCreate, 1).error_message(), "");
  call(kDelete);
  call(kCreate, 3);
  replace_leader();
  EXPECT_EQ(call(kDelete).error_message(), "");
  EXPECT_EQ(get_volume("x").id, VolumeId{3});
}

class DelayedRequestTest : public AdminTest {
 protected:
  static constexpr auto kCreate = "create_volumes <volumes <name: 'x' size_bytes: 512>>";
  static constexpr auto kDelete = "delete_volume <name: 'x'>";

  // Returns the request as its caller would send it next: with its identifier and ticket.
  proto::AdminRequest begin_change(const std::string& text) {
    auto request = parse_message<proto::AdminRequest>("{}", text);
    admin->is_ticket_returned = true;
    const proto::AdminReply reply = call(request);
    admin->is_ticket_returned = false;
    request.set_request_id(reply.request_id());
    EXPECT_TRUE(adopt_ticket(request, reply));
    return request;
  }

  bool has_volume(const std::string& name) { return get_state().volume_ids.contains(name); }
};

TEST_F(DelayedRequestTest, RepeatedCreateDoesNotRecreateDeletedVolume) {
  const proto::AdminRequest create = begin_change(kCreate);
  call(create);
  call(kDelete);
  replace_leader();
  EXPECT_EQ(call(create).error_message(), "");
  EXPECT_FALSE(has_volume("x"));
}

TEST_F(DelayedRequestTest, ChangesSkipLaterVolumeOfSameName) {
  call(kCreate);
  const std::vector requests = {
      begin_change(kDelete), begin_change("resize_volume <name: 'x' size_bytes: 1024>"),
      begin_change("set_volume_limits <name: 'x' max_operations_per_second: 100>")};
  call(kDelete);
  call(kCreate);
  replace_leader();
  for (const proto::AdminRequest& request : requests) EXPECT_NE(call(request).error_code(), 0U);
  const proto::VolumeDescription volume = call("show_volume <name: 'x'>").volume();
  EXPECT_EQ(volume.size_bytes(), 512U);
  EXPECT_EQ(volume.limits().max_operations_per_second(), 0U);
}

TEST_F(DelayedRequestTest, ChangeWithANewTicketSkipsAnotherVolumeThanTheExpectedOne) {
  call(kCreate);
  const uint64_t old_id = call("show_volume <name: 'x'>").volume().id();
  call(kDelete);
  call(kCreate);
  for (const char* change :
       {kDelete, "resize_volume <name: 'x' size_bytes: 1024>",
        "set_volume_labels <name: 'x' labels: 'a=b'>", "create_snapshot <volume: 'x' name: 's'>"}) {
    EXPECT_EQ(call("{} expected_volume: {}", change, old_id).error_code(),
              to_integer(ErrorCode::kNameReused));
  }
  EXPECT_EQ(call("show_volume <name: 'x'>").volume().size_bytes(), 512U);
}

TEST_F(DelayedRequestTest, LabelsOutlastALeaderAndAnEarlierChange) {
  call("create_volumes <volumes <name: 'x' size_bytes: 512 labels: 'a=1'>>");
  const proto::AdminRequest earlier = begin_change("set_volume_labels <name: 'x' labels: 'a=2'>");
  call("set_volume_labels <name: 'x' labels: 'a=3' labels: 'b='>");
  replace_leader();
  EXPECT_NE(call(earlier).error_code(), 0U);
  EXPECT_EQ(call("list_volumes <labels: 'a=1'>").volume_page().volumes_size(), 0);
  EXPECT_EQ(call("list_volumes <labels: 'a=3' labels: 'b='>").volume_page().volumes_size(), 1);
}

TEST_F(DelayedRequestTest, EachRelativeResizeAddsItsGrowthOnce) {
  constexpr auto kGrow = "resize_volume <name: 'x' size_bytes: 1024 is_relative: true>";
  call(kCreate);
  const std::vector requests = {begin_change(kGrow), begin_change(kGrow)};
  for (const int index : {1, 0, 1}) EXPECT_EQ(call(requests[index]).error_message(), "");
  EXPECT_EQ(get_volume("x").size_bytes, 512U + 2 * 1024);
  EXPECT_NE(call("resize_volume <name: 'x' size_bytes: {} is_relative: true>", UINT64_MAX - 511)
                .error_code(),
            0U);
}

TEST_F(DelayedRequestTest, ChangeDoesNotUndoLaterChange) {
  const std::string mode = fmt::format("set_server_mode <name: '{}' ", buddy.host.get_name());
  for (const auto& [earlier, later] : std::vector<std::pair<std::string, std::string>>{
           {mode + "mode: MODE_REMOVED is_forced: true>", mode + "mode: MODE_ACTIVE>"},
           {"update_settings <zone_bytes_per_second: 0>", "update_settings <partner_count: 9>"},
           {"set_volume_limits <name: 'v0' max_operations_per_second: 100>",
            "set_volume_limits <name: 'v0' max_operations_per_second: 0>"},
           {"create_volumes <volumes <name: 'v0' size_bytes: 512>>",
            "delete_volume <name: 'v0'>"}}) {
    const proto::AdminRequest delayed = begin_change(earlier);
    EXPECT_EQ(call("{}", later).error_message(), "");
    EXPECT_THAT(call(delayed).error_message(), HasSubstr("a later request has changed")) << earlier;
  }
}

// The successor may already have applied a change, which the ticket would precede.
TEST_F(DelayedRequestTest, LeaderThatCannotAppendIssuesNoTicket) {
  const uint64_t old_term = get_state().term;
  log.set_reachable(*controller_hosts[get_leader()], false);
  admin->is_ticket_returned = true;
  admin->send(parse_message<proto::AdminRequest>("request_id: 1 {}", kDelete));
  wait_until([&] { return find_leader() && get_state().term > old_term; });
  const Epoch number{admin->reply.value_or(proto::AdminReply()).ticket().number()};
  EXPECT_NE(get_term(number), old_term);
}

TEST_F(DelayedRequestTest, RefusedChangeStaysRefused) {
  replace_buddy(900);
  const proto::AdminRequest removal = begin_change(
      fmt::format("set_server_mode <name: '{}' mode: MODE_REMOVED>", primary.host.get_name()));
  const uint32_t error_code = call(removal).error_code();
  ASSERT_NE(error_code, 0U);
  call("delete_volume <name: 'v0'>");
  replace_leader();
  EXPECT_EQ(call(removal).error_code(), error_code);
  EXPECT_EQ(get_state().servers.at(primary.host.get_name()).mode, proto::MODE_ACTIVE);
}

TEST_F(DelayedRequestTest, ChangeExpiresWithItsRecord) {
  const proto::AdminRequest create = begin_change(kCreate);
  call(create);
  call(kDelete);
  while (get_state().expired_ticket_number <= create.ticket().number()) {
    ASSERT_EQ(call("update_settings <partner_count: 9>").error_message(), "");
  }
  replace_leader();
  EXPECT_THAT(call(create).error_message(), HasSubstr("expired"));
  EXPECT_FALSE(has_volume("x"));
}

TEST_F(AdminTest, ClientKeyGetsRoutesAndTheirChangesButNoAdministration) {
  FakeClient client(world.add_host("gateway"), addresses, derive_client_credential({}));
  client.send(parse_message<proto::RouteRequest>("names: ['v0', 'x'] list_names_after: ''"));
  client.send(parse_message<proto::AdminRequest>("request_id: 1 delete_volume <name: 'v0'>"));
  world.run_for(100ms);
  EXPECT_EQ(ErrorCode{client.reply.value_or(proto::AdminReply()).error_code()},
            ErrorCode::kUnauthenticated);
  EXPECT_EQ(client.updates.unknown_names(0), "x");
  EXPECT_EQ(client.updates.name_page().names(0), "v0");
  EXPECT_EQ(client.updates.addresses_size(), 2);

  const DiskId new_buddy = replace_buddy(900).get_disk();
  call("set_volume_limits <name: 'v0' max_operations_per_second: 100>");
  call("delete_volume <name: 'v0'>");
  world.run_for(10ms);
  ASSERT_EQ(client.updates.routes_size(), 3);
  EXPECT_EQ(DiskId{client.updates.routes(1).buddy()}, new_buddy);
  EXPECT_EQ(client.updates.routes(2).max_operations_per_second(), 100U);
  EXPECT_EQ(client.updates.deleted_volumes(0), 1U);
}

TEST_F(AdminTest, DeletionReleasesCopiesAndSpace) {
  call("delete_volume <name: 'v0'>");
  world.run_for(10ms);
  EXPECT_EQ(buddy.views.at(1).primary(), 0U);
  EXPECT_EQ(buddy.received.releases_size(), 1);
  EXPECT_EQ(call("get_status <>").status().fleet().reserved_bytes(), 0U);
}

TEST_F(AdminTest, RefusesToRemoveLastCopyUnlessForced) {
  constexpr auto kRemove = "set_server_mode <name: '{}' mode: MODE_REMOVED is_forced: {}>";
  replace_buddy(900);
  EXPECT_THAT(call(kRemove, primary.host.get_name(), false).error_message(), HasSubstr(": v0;"));
  primary.stop();
  world.run_for(10ms);
  EXPECT_THAT(call(kRemove, primary.host.get_name(), false).error_message(), HasSubstr(": v0;"));
  buddy.start();
  world.run_for(100ms);
  EXPECT_EQ(call(kRemove, primary.host.get_name(), false).error_message(), "");
  EXPECT_THAT(call(kRemove, buddy.host.get_name(), false).error_message(), HasSubstr(": v0;"));
  EXPECT_EQ(call(kRemove, buddy.host.get_name(), true).error_message(), "");
  EXPECT_THAT(call("show_volume <name: 'v0'>").volume().reason(), HasSubstr("data lost"));
}

TEST_F(AdminTest, RefusesRemovalWhileDamageOfTheOtherCopyIsBeingRecorded) {
  log.set_conditions({.minimum_latency = 100ms, .maximum_latency = 100ms});
  send(buddy, "damage_report <copies <volume: 1 block_count: 1>>");
  ASSERT_TRUE(get_state().disks.find(buddy.get_disk())->damage.copies().empty());
  EXPECT_THAT(call("set_server_mode <name: '{}' mode: MODE_REMOVED> ticket <number: {}>",
                   primary.host.get_name(), get_state().recent_requests.back().ticket_number())
                  .error_message(),
              HasSubstr(": v0;"));
}

TEST_F(AdminTest, ListsVolumesInPagesWithFilters) {
  create_volumes("w", 4);
  const proto::VolumePage first = call("list_volumes <limit: 3>").volume_page();
  ASSERT_EQ(first.next_after_name(), "w1");
  const proto::VolumePage second = call("list_volumes <limit: 3 after_name: 'w1'>").volume_page();
  EXPECT_EQ(second.volumes_size(), 2);
  EXPECT_EQ(second.next_after_name(), "");
  replace_buddy(900);
  const proto::VolumePage degraded = call("list_volumes <state: VOLUME_DEGRADED>").volume_page();
  ASSERT_EQ(degraded.volumes_size(), 1);
  EXPECT_EQ(degraded.volumes(0).retained(0), buddy.host.get_name());
}

TEST_F(AdminTest, RecopyCountersSurviveLeaderChange) {
  send(primary, "statistics <replay_bytes: 5 full_copy_bytes: 7>");
  world.run_for(300ms);
  replace_leader();
  send(primary, "statistics <replay_bytes: 1>");
  world.run_for(300ms);
  const proto::RecopyStatus recopy = call("get_status <>").status().recopy();
  EXPECT_EQ(recopy.replay_bytes(), 6U);
  EXPECT_EQ(recopy.full_copy_bytes(), 7U);
}

}  // namespace
}  // namespace buddy::control_testing
