#pragma once

#include <gmock/gmock.h>

#include "frontend/testing/gateway_fixture.h"

namespace buddy::test {

// For the tests of who may open an export. A client is a pid, or kRemote.
class ExportFixture : public GatewayFixture {
 protected:
  // Connects as the peer that was selected last.
  NbdTestClient& connect_and_wait() {
    NbdTestClient& client = connect();
    client.reply_timeout = 5s;
    return client;
  }

  // Returns "writable", "read-only", or the message of a refusal.
  std::string try_open(const std::string& name = "disk", nbd::Option option = nbd::kOptionGo) {
    const auto replies = connect_and_wait().request_export(name, option);
    if (replies.back().type == nbd::kReplyPolicy) return "refused: " + replies.back().data;
    if (replies.back().type != nbd::kReplyAck) return "failed: " + replies.back().data;
    nbd::ExportInfo info;
    ByteSpan bytes = std::as_bytes(std::span(replies.front().data));
    EXPECT_TRUE(consume_struct(bytes, info));
    const bool is_read_only = (info.description.flags & nbd::kReadOnly) != 0;
    EXPECT_EQ((info.description.flags & nbd::kCanMultiConn) != 0, is_read_only);
    return is_read_only ? "read-only" : "writable";
  }

  std::string try_open_as(uint32_t pid, const std::string& name = "disk") {
    select_peer(pid);
    return try_open(name);
  }

  NbdTestClient& open_as(uint32_t pid, const std::string& name = "disk") {
    EXPECT_THAT(try_open_as(pid, name), testing::AnyOf("writable", "read-only"));
    return clients.back();
  }

  NbdTestClient& start_writer(uint32_t pid, const std::string& name = "disk") {
    NbdTestClient& client = open_as(pid, name);
    EXPECT_EQ(write_text(client, "w"), nbd::kSuccess);
    return client;
  }

  static auto match_refusal(const std::string& text = "") {
    return testing::AllOf(testing::StartsWith("refused: "), testing::HasSubstr(text));
  }

  static void disconnect_client(NbdTestClient& client) {
    client.send_command(nbd::kDisconnect);
    EXPECT_TRUE(client.wait_until_closed());
  }

  void close_client(NbdTestClient& client) {
    client.stream.reset();
    world.run_for(1s);
  }

  void end_process(uint32_t pid, ProcessState state = ProcessState::kEnded) {
    host.set_process_state(make_process_id(pid), state);
    world.run_for(10ms);
  }

  // The next connection starts the gateway again.
  void cut_gateway_power() {
    host.lose_power();
    gateway.reset();
    host.restore_power();
  }

  // The next connection starts a gateway that has none of this one's markers.
  void replace_gateway(const std::string& name) {
    cut_gateway_power();
    options.state_directory += "other-";
    options.client.gateway_name = name;
  }

  void restart_gateway() {
    cut_gateway_power();
    connect().stream.reset();
    world.run_for(100ms);
  }
};

}  // namespace buddy::test
