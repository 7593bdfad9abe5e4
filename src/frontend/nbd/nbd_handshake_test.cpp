#include <gmock/gmock.h>

#include "frontend/testing/gateway_fixture.h"

namespace buddy::test {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::FieldsAre;

using NbdHandshakeTest = GatewayFixture;

TEST_F(NbdHandshakeTest, InfoAndListDoNotAttach) {
  NbdTestClient& client = connect();
  EXPECT_THAT(
      client.run_option(nbd::kOptionList),
      ElementsAre(FieldsAre(nbd::kReplyServer, "\0\0\0\4disk"s),
                  FieldsAre(nbd::kReplyServer, "\0\0\0\5other"s), FieldsAre(nbd::kReplyAck, "")));
  EXPECT_THAT(client.request_export("disk", nbd::kOptionInfo),
              ElementsAre(FieldsAre(nbd::kReplyInfo, "\0\0\0\0\0\0\0\x10\0\0\x08\x6d"s),
                          FieldsAre(nbd::kReplyInfo, "\0\3\0\0\0\1\0\0\x10\0\2\0\0\0"s),
                          FieldsAre(nbd::kReplyAck, "")));
  EXPECT_EQ(get_table().version(), 0);
}

TEST_F(NbdHandshakeTest, ContinuesAfterRefusedOptions) {
  NbdTestClient& client = connect();
  EXPECT_EQ(client.run_option(/*STARTTLS*/ 5).back().type, nbd::kReplyUnsupported);
  EXPECT_EQ(client.run_option(999, "payload").back().type, nbd::kReplyUnsupported);
  EXPECT_EQ(client.run_option(nbd::kOptionList, "x").back().type, nbd::kReplyInvalid);
  EXPECT_EQ(client.run_option(nbd::kOptionGo, "\0\0\0\7disk\0\0"s).back().type, nbd::kReplyInvalid);
  EXPECT_EQ(client.run_option(nbd::kOptionSetMetaContext, std::string(8, 0)).back().type,
            nbd::kReplyInvalid);
  EXPECT_THAT(client.request_export("missing"),
              ElementsAre(FieldsAre(nbd::kReplyUnknown, "no such volume")));
  cluster.change_errors[proto::AttachmentChange::kOpenName] = {ErrorCode::kAttachedElsewhere,
                                                               "in use"};
  EXPECT_THAT(client.request_export("disk"), ElementsAre(FieldsAre(nbd::kReplyPolicy, "in use")));
  cluster.change_errors.clear();
  EXPECT_EQ(client.request_export("disk").back().type, nbd::kReplyAck);
}

TEST_F(NbdHandshakeTest, ListsAllocationContext) {
  EXPECT_THAT(connect().run_option(nbd::kOptionListMetaContext, std::string(8, 0)),
              ElementsAre(FieldsAre(nbd::kReplyMetaContext, "\0\0\0\0base:allocation"s),
                          FieldsAre(nbd::kReplyAck, "")));
}

TEST_F(NbdHandshakeTest, ExportNameAcceptsPipelinedCommand) {
  NbdTestClient& client = connect(nbd::kFixedNewstyleFlag);
  client.send_option(nbd::kOptionExportName, "disk");
  client.send_command(nbd::kFlush);
  EXPECT_EQ(client.receive_struct<nbd::ExportDescription>().size_bytes, kMiB);
  EXPECT_EQ(client.receive_bytes(124), std::string(124, 0));
  EXPECT_EQ(client.receive_simple_reply(), nbd::kSuccess);
}

TEST_F(NbdHandshakeTest, ClosesOnUnrecoverableInput) {
  EXPECT_TRUE(connect(/*flags=*/0x81).wait_until_closed());
  connect().send_bytes(std::string(16, 'x'));
  EXPECT_TRUE(clients.back().wait_until_closed());
  connect().send_bytes(encode_to_string(nbd::OptionHeader{.length_bytes = kMiB}));
  EXPECT_TRUE(clients.back().wait_until_closed());
  connect().send_option(nbd::kOptionExportName, "missing");
  EXPECT_TRUE(clients.back().wait_until_closed());
}

TEST_F(NbdHandshakeTest, AcknowledgesAbortBeforeClosing) {
  EXPECT_EQ(connect().run_option(nbd::kOptionAbort).back().type, nbd::kReplyAck);
  EXPECT_TRUE(clients.back().wait_until_closed());
}

TEST_F(NbdHandshakeTest, TimesOutOnlyUnfinishedHandshakes) {
  NbdTestClient& established = open_export();
  EXPECT_TRUE(connect().wait_until_closed(options.handshake_timeout + 1s));
  EXPECT_EQ(established.read_range(0, 1), "\0"s);
}

TEST_F(NbdHandshakeTest, LimitsConnectionCount) {
  options.max_connection_count = 1;
  connect();
  EXPECT_THROW(connect(), std::runtime_error);
  EXPECT_EQ(get_metric("refused_connections_total"), 1);
}

TEST_F(NbdHandshakeTest, StopsReadingOptionsWhileRepliesAreUnread) {
  NbdTestClient& client = connect();
  client.stream->set_receive_paused(true);
  for (int index = 0; index < 100'000; ++index) client.send_option(999);
  world.run_for(5s);
  EXPECT_GT(client.stream->get_unsent_bytes(), 0);
  client.stream->set_receive_paused(false);
  world.run_for(5s);
  EXPECT_EQ(client.stream->get_unsent_bytes(), 0);
}

}  // namespace
}  // namespace buddy::test
