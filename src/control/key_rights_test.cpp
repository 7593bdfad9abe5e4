// What each role can cause on a controller.

#include <gmock/gmock.h>

#include "control/testing/fake_cluster.h"

namespace buddy::control_testing {
namespace {

using testing::HasSubstr;

// A connection that sends whatever the test gives it.
class RawPeer {
 public:
  RawPeer(SimulatedHost& host, const std::string& address, const Principal& principal)
      : channel_(connect_channel(host, address, derive_credential({}, principal),
                                 Service::kController,
                                 {.on_frame = [this](Frame& frame) { handle_frame(frame); },
                                  .on_closed = [this](const Error&) { is_closed = true; }})) {}

  template <typename Message>
  void send(FrameType type, const std::string& text) {
    channel_->send_message(type, parse_message<Message>("{}", text));
  }
  void send_admin_request(const std::string& text) {
    send<proto::AdminRequest>(FrameType::kAdminRequest, text);
  }
  void send_route_request(const std::string& text) {
    send<proto::RouteRequest>(FrameType::kRouteRequest, text);
  }

  bool is_closed = false;
  std::vector<proto::AdminReply> replies;
  std::vector<proto::AdminRequest> relayed_requests;
  size_t route_update_count = 0;

 private:
  void handle_frame(const Frame& frame) {
    if (frame.type == FrameType::kAdminReply) {
      EXPECT_TRUE(frame.decode_message(replies.emplace_back()));
    } else if (frame.type == FrameType::kAdminRequest) {
      EXPECT_TRUE(frame.decode_message(relayed_requests.emplace_back()));
    } else if (frame.type == FrameType::kRouteUpdate) {
      ++route_update_count;
    }
  }

  std::unique_ptr<Channel> channel_;
};

class KeyRightsTest : public testing::Test, public SingleVolumeCluster {
 protected:
  RawPeer& connect_peer(const Principal& principal) {
    return peers_.emplace_back(host_, addresses[get_leader()], principal);
  }

  // The letters of the keys for which `is_permitted` holds: administrator, server, client.key, a
  // gateway with self-attach (x) and without, orchestrator and read-only.
  std::string list_permitted_keys(const std::function<bool(RawPeer&)>& is_permitted) {
    const std::vector<std::pair<char, Principal>> keys = {
        {'a', {"key", KeyRole::kAdministrator}}, {'s', {"key", KeyRole::kServer}},
        {'c', make_shared_client_principal()},   {'x', {"key", KeyRole::kGateway, true}},
        {'g', {"key", KeyRole::kGateway}},       {'o', {"key", KeyRole::kOrchestrator}},
        {'r', {"key", KeyRole::kReadOnly}}};
    std::string letters;
    for (const auto& [letter, principal] : keys) {
      if (is_permitted(connect_peer(principal))) letters += letter;
      peers_.clear();
    }
    return letters;
  }

  RawPeer& connect_subscribed_gateway(const std::string& name) {
    RawPeer& gateway = connect_peer({name, KeyRole::kGateway});
    gateway.send<proto::ProcessReport>(FrameType::kProcessReport,
                                       fmt::format("process <name: '{}' version: '1'>", name));
    gateway.send_route_request("volumes: 1");
    world.run_for(50ms);
    return gateway;
  }

 private:
  SimulatedHost& host_ = world.add_host("peer");
  std::deque<RawPeer> peers_;
};

TEST_F(KeyRightsTest, EveryFrameTypeIsAcceptedOnlyFromItsRoles) {
  using enum FrameType;
  const std::map<FrameType, std::string> expected_keys = {
      {kLeadership, "ascxgor"},   {kRouteRequest, "ascxgor"}, {kStandbyRouteRequest, "ascxgor"},
      {kAdminRequest, "ascxgor"}, {kProcessReport, "ascxg"},  {kAdminReply, "ascxg"},
      {kServerMessage, "as"},     {kRevocations, "as"},       {kCellReport, "a"}};
  for (uint16_t number = to_integer(kClientHello); number < 256; ++number) {
    const FrameType type{number};
    EXPECT_EQ(list_permitted_keys([&](RawPeer& peer) {
                peer.send<proto::RouteRequest>(type, "");
                return !world.run_until([&] { return peer.is_closed; }, 20ms);
              }),
              expected_keys.contains(type) ? expected_keys.at(type) : "")
        << number;
  }
  EXPECT_EQ(list_permitted_keys([&](RawPeer& peer) {
              peer.send<proto::Leadership>(kLeadership, "is_leader: true");
              return !world.run_until([&] { return peer.is_closed; }, 20ms);
            }),
            "a");
}

TEST_F(KeyRightsTest, EveryCommandIsAcceptedOnlyFromItsRoles) {
  const std::map<std::string, std::vector<std::string>> commands_by_keys = {
      {"asor",
       {"list_volumes", "show_volume", "list_guests", "top_volumes", "get_status", "list_servers",
        "get_budget", "list_waiting_disks", "get_upgrade_status", "check_stop", "find_gateway",
        "list_cells", "locate_volumes", "update_settings"}},
      {"ao",
       {"create_volumes", "describe_template", "import_snapshot", "resize_volume", "delete_volume",
        "set_volume_limits", "set_volume_labels", "create_snapshot", "delete_snapshot",
        "decide_snapshot", "survey_gateway", "roll_back_volume", "open_socket", "check_sockets"}}};
  const auto list_keys = [&](const std::string& command) {
    return list_permitted_keys([&](RawPeer& peer) {
      peer.send_admin_request("request_id: 1 " + command);
      world.run_for(50ms);
      return peer.replies.empty() ||
             ErrorCode{peer.replies[0].error_code()} != ErrorCode::kUnauthenticated;
    });
  };
  const auto* commands = proto::AdminRequest::descriptor()->FindOneofByName("command");
  for (int index = 0; index < commands->field_count(); ++index) {
    const std::string name(commands->field(index)->name());
    std::string expected = "a";
    for (const auto& [keys, names] : commands_by_keys) {
      if (std::ranges::count(names, name) > 0) expected = keys;
    }
    EXPECT_EQ(list_keys(name + " <>"), expected) << name;
  }
  EXPECT_EQ(list_keys("update_settings <partner_count: 9>"), "a");
}

TEST_F(KeyRightsTest, UnissuedTicketIsRefusedWithoutARecord) {
  const size_t record_count = get_state().recent_requests.size();
  for (const uint64_t number : {UINT64_MAX, to_integer(make_epoch(get_state().term, 1000))}) {
    EXPECT_THAT(call("delete_volume <name: 'v0'> ticket <number: {} last_volume_id: 1>", number)
                    .error_message(),
                HasSubstr("has issued"));
  }
  EXPECT_EQ(get_state().recent_requests.size(), record_count);
  EXPECT_EQ(get_state().volumes.size(), 1);
}

TEST_F(KeyRightsTest, OnlyKeysWithTheRightToAVolumeReportItsStall) {
  send(primary, "gateway_reports <volume: 1 gateways: 'owner'>");
  const auto is_stall_shown = [&](RawPeer& peer) {
    world.run_for(10s);
    peer.send_route_request("stalled_volumes: 1");
    world.run_for(50ms);
    return call("show_volume <name: 'v0'>").volume().state() != proto::VOLUME_HEALTHY;
  };
  EXPECT_EQ(list_permitted_keys(is_stall_shown), "ascx");
  EXPECT_TRUE(is_stall_shown(connect_peer({"owner", KeyRole::kGateway})));
}

TEST_F(KeyRightsTest, RequestsAboutAVolumeReachOnlyItsGateways) {
  send(primary, "gateway_reports <volume: 1 gateways: ['owner', 'former']>");
  send(primary, "gateway_reports <volume: 1 gateways: 'owner'>");
  const RawPeer& owner = connect_subscribed_gateway("owner");
  const RawPeer& former = connect_subscribed_gateway("former");
  const RawPeer& stranger = connect_subscribed_gateway("stranger");
  RawPeer& caller = connect_peer({"nova", KeyRole::kOrchestrator});
  caller.send_admin_request("request_id: 1 list_guests <name: 'v0'>");
  caller.send_admin_request("request_id: 2 check_sockets <name: 'v0'>");
  world.run_for(50ms);
  EXPECT_EQ(owner.relayed_requests.size(), 2);
  ASSERT_EQ(former.relayed_requests.size(), 1);
  EXPECT_TRUE(former.relayed_requests[0].has_check_sockets());
  EXPECT_EQ(stranger.relayed_requests.size(), 0);
}

TEST_F(KeyRightsTest, GuestsAreUnknownUntilANewLeaderKnowsTheAttachments) {
  replace_leader();
  const RawPeer& gateway = connect_subscribed_gateway("stranger");
  EXPECT_THAT(call("list_guests <name: 'v0'>").error_message(), HasSubstr("not reported"));
  EXPECT_EQ(gateway.relayed_requests.size(), 0);
}

TEST_F(KeyRightsTest, FloodOfOneKeyIsSpreadOverTimeAndDelaysNoOtherKey) {
  constexpr size_t kRequestCount = 5000;
  const std::array flooders = {&connect_peer({"monitor", KeyRole::kReadOnly}),
                               &connect_peer({"monitor", KeyRole::kReadOnly})};
  RawPeer& other = connect_peer({"nova", KeyRole::kOrchestrator});
  world.run_for(50ms);
  for (RawPeer* flooder : flooders) {
    for (size_t count = 0; count < kRequestCount; ++count)
      flooder->send_admin_request("request_id: 1 list_volumes <>");
  }
  const auto count_replies = [&] {
    return flooders[0]->replies.size() + flooders[1]->replies.size();
  };
  wait_until([&] { return count_replies() > 0; });
  other.send_admin_request("request_id: 2 list_volumes <>");
  wait_until([&] { return !other.replies.empty(); });
  EXPECT_LT(count_replies(), kRequestCount / 2);
  wait_until([&] { return count_replies() == 2 * kRequestCount; });
}

TEST_F(KeyRightsTest, ListingsCountTheSkippedVolumes) {
  create_volumes("w", 4000, kMiB);
  RawPeer& gateway = connect_peer({"stranger", KeyRole::kGateway});
  for (size_t count = 0; count < 200; ++count) gateway.send_route_request("list_names_after: ''");
  world.run_for(100ms);
  EXPECT_LT(gateway.route_update_count, 100);
  wait_until([&] { return gateway.route_update_count == 200; });
}

TEST_F(KeyRightsTest, RepeatedLookupsOfADeniedNameAreBounded) {
  RawPeer& gateway = connect_peer({"stranger", KeyRole::kGateway});
  std::string names;
  for (size_t count = 0; count < 4096; ++count) names += "names: 'v0' ";
  for (size_t count = 0; count < 20; ++count) gateway.send_route_request(names);
  EXPECT_TRUE(world.run_until([&] { return gateway.is_closed; }, 2s));
}

class StoredRevocationTest : public KeyRightsTest {
 protected:
  StoredRevocationTest() {
    options.revocations_path = "revocations";
    restart_controllers();
    wait_until([&] { return find_leader().has_value(); });
    world.run_for(2s);
  }

  void restart_controllers() {
    for (uint32_t index = 0; index < controllers.size(); ++index) start_controller_at(index);
  }
};

TEST_F(StoredRevocationTest, RevokedKeyCannotVouchWhileTheLogIsUnreadable) {
  log.set_reachable(*controller_hosts[(get_leader() + 1) % controllers.size()], false);
  ASSERT_EQ(call("change_keys <revoke <name: 'former'>>").error_message(), "");
  world.run_for(50ms);
  for (SimulatedHost* host : controller_hosts) log.set_reachable(*host, false);
  restart_controllers();
  world.run_for(100ms);
  SimulatedHost& host = world.add_host("operator");
  for (const std::string& address : addresses) {
    for (const std::string name : {"former", "current"}) {
      RawPeer peer(host, address, {name, KeyRole::kAdministrator});
      peer.send_admin_request("request_id: 1 vouch_for_log_members <members <incarnation: 1>>");
      wait_until([&] { return !peer.replies.empty(); });
      EXPECT_EQ(peer.replies[0].error_code() == 0, name == "current");
    }
  }
}

}  // namespace
}  // namespace buddy::control_testing
