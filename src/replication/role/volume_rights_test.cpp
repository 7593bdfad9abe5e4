#include "replication/role/volume_rights.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

namespace buddy {
namespace {

template <typename Message>
Message parse_text(const std::string& text) {
  Message message;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message)) << text;
  return message;
}

class VolumeRightsTest : public testing::Test {
 protected:
  bool may_change(const Principal& peer, const std::string& change) const {
    return check_change_right(peer, table_, parse_text<proto::AttachmentChange>(change))
        .has_value();
  }
  bool may_read(const Principal& peer, uint64_t generation, Sequence snapshot = 0) const {
    return may_send_request(
        peer, table_,
        {.generation = generation, .snapshots = {snapshot}, .operation = Operation::kRead});
  }

  const Principal own_{"a", KeyRole::kGateway};
  const Principal fenced_{"c", KeyRole::kGateway};
  const Principal other_{"d", KeyRole::kGateway};
  const proto::AttachmentTable table_ = parse_text<proto::AttachmentTable>(R"(
      attachments <role: WRITER gateway: 'a' generation: 1 token: 'first'>
      attachments <role: READER gateway: 'b' generation: 2 token: 'second' process <pid: 7>>
      attachments <role: FENCED gateway: 'c'>)");
};

TEST_F(VolumeRightsTest, GatewayUsesOnlyItsOwnAttachments) {
  EXPECT_TRUE(may_read(own_, 1));
  EXPECT_TRUE(may_read(own_, 0, /*snapshot=*/5));
  EXPECT_FALSE(may_read(own_, 0));
  EXPECT_FALSE(may_read(own_, 2));
  for (const char* change :
       {"inspect <>", "open_token <token: 'first' peer <gateway: 'a'>>", "release <generation: 1>"})
    EXPECT_TRUE(may_change(own_, change)) << change;
  for (const char* change :
       {"open_token <token: 'second' peer <gateway: 'a'>>", "open_token <token: 'second'>",
        "open_token <token: 'first' peer <gateway: 'b'>>", "release <generation: 2>",
        "report_exit <process <pid: 7>>", "open_name <>", "open_library <>", "unlock <>",
        "attach <name: 'x' gateway: 'a'>", "detach_gateway <gateway: 'b'>", "allow_handover <>"})
    EXPECT_FALSE(may_change(own_, change)) << change;
  EXPECT_FALSE(may_send_request(own_, table_, {.operation = Operation::kReserve}));
  EXPECT_FALSE(may_send_request(own_, table_, {.operation = Operation::kHoldWrites}));
}

TEST_F(VolumeRightsTest, GatewayWithoutAnAttachmentSeesNothing) {
  for (const Principal& peer : {fenced_, other_}) {
    EXPECT_FALSE(may_read(peer, 1));
    EXPECT_FALSE(may_read(peer, 0, /*snapshot=*/5));
    EXPECT_FALSE(may_change(peer, "inspect <>"));
    EXPECT_FALSE(may_change(peer, "open_token <token: 'first'>"));
    EXPECT_FALSE(may_send_request(peer, table_, {.operation = Operation::kHandover}));
  }
  EXPECT_TRUE(may_read({"d", KeyRole::kGateway, /*may_self_attach=*/true}, 0));
}

TEST_F(VolumeRightsTest, OrchestratorAndMonitorGetNoData) {
  const Principal orchestrator{"a", KeyRole::kOrchestrator};
  const Principal monitor{"a", KeyRole::kReadOnly};
  for (const Principal& peer : {orchestrator, monitor}) {
    EXPECT_TRUE(may_change(peer, "inspect <>"));
    EXPECT_FALSE(may_change(peer, "open_token <token: 'first'>"));
    EXPECT_FALSE(may_read(peer, 0) || may_read(peer, 1) || may_read(peer, 0, /*snapshot=*/5));
  }
  EXPECT_TRUE(may_change(orchestrator, "attach <name: 'x' gateway: 'b'>"));
  EXPECT_FALSE(may_change(monitor, "attach <name: 'x' gateway: 'b'>"));
}

}  // namespace
}  // namespace buddy
