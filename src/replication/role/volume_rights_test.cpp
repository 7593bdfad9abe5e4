#include "replication/role/volume_rights.h"

#include <map>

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

// The letters of the keys for which `is_permitted` holds: administrator, server, client.key, a
// gateway with self-attach (x), the writer's gateway (w), a fenced and an unrelated gateway,
// orchestrator and read-only.
template <typename Predicate>
std::string list_permitted_keys(Predicate is_permitted) {
  const std::vector<std::pair<char, Principal>> keys = {
      {'a', {"d", KeyRole::kAdministrator}}, {'s', {"d", KeyRole::kServer}},
      {'c', {"d", KeyRole::kSharedClient}},  {'x', {"d", KeyRole::kGateway, true}},
      {'w', {"a", KeyRole::kGateway}},       {'f', {"c", KeyRole::kGateway}},
      {'u', {"d", KeyRole::kGateway}},       {'o', {"a", KeyRole::kOrchestrator}},
      {'r', {"a", KeyRole::kReadOnly}}};
  std::string letters;
  for (const auto& [letter, peer] : keys) {
    if (is_permitted(peer)) letters += letter;
  }
  return letters;
}

TEST_F(VolumeRightsTest, EveryOperationHasEffectsOnlyForItsRoles) {
  using enum Operation;
  for (const auto& [operation, expected] :
       std::vector<std::pair<Operation, std::string>>{{kRead, "ascxw"},
                                                      {kWrite, "ascxw"},
                                                      {kZero, "ascxw"},
                                                      {kBlockStatus, "ascxw"},
                                                      {kHandover, "ascxw"},
                                                      {kAnnounceReader, "ascxw"},
                                                      {kRequestReconnect, "ascxo"},
                                                      {kReserve, "ascxo"},
                                                      {kHoldWrites, "ascxo"}}) {
    // The writer's generation, and one that has ended.
    for (const uint64_t generation : {1, 9}) {
      EXPECT_EQ(list_permitted_keys([&](const Principal& peer) {
                  return may_affect_volume(peer, table_,
                                           {.generation = generation, .operation = operation}, {});
                }),
                expected)
          << to_integer(operation);
    }
  }
}

TEST_F(VolumeRightsTest, EveryChangeHasEffectsOnlyForItsRoles) {
  const std::map<std::string, std::string> expected_keys = {
      {"inspect", "ascxwor"},       {"open_token", "ascxw"},     {"renew", "ascxw"},
      {"release", "ascxw"},         {"report_exit", "ascxw"},    {"open_name", "ascx"},
      {"open_library", "ascx"},     {"claim_former", "ascxo"},   {"attach", "ascxo"},
      {"detach", "ascxo"},          {"detach_gateway", "ascxo"}, {"allow_handover", "ascxo"},
      {"revoke_handover", "ascxo"}, {"unlock", "ascxo"}};
  // These select the writer's attachment, or none.
  std::map<std::string, std::string> fields = {
      {"open_token", "token: 'first'"}, {"release", "generation: 1"}, {"renew", "name: 'vm'"}};
  const auto* kinds = proto::AttachmentChange::descriptor()->FindOneofByName("kind");
  for (int index = 0; index < kinds->field_count(); ++index) {
    const std::string name(kinds->field(index)->name());
    const std::string payload =
        parse_text<proto::AttachmentChange>(name + " <" + fields[name] + ">").SerializeAsString();
    ASSERT_TRUE(expected_keys.contains(name)) << name;
    EXPECT_EQ(list_permitted_keys([&](const Principal& peer) {
                return may_affect_volume(peer, table_, {.operation = Operation::kChangeAttachments},
                                         std::as_bytes(std::span(payload)));
              }),
              expected_keys.at(name))
        << name;
  }
}

TEST_F(VolumeRightsTest, OnlyKeysThatMayUseAnAttachmentLearnItsClient) {
  EXPECT_EQ(
      list_permitted_keys([](const Principal& peer) {
        auto result = parse_text<proto::AttachmentResult>(
            "table <attachments <gateway: 'a' client: 77>> attachment <gateway: 'a' client: 77>");
        mask_foreign_clients(peer, result);
        EXPECT_NE(result.attachment().client(), 0U);
        return result.attachment().client() == 77 || result.table().attachments(0).client() == 77;
      }),
      "ascxw");
}

}  // namespace
}  // namespace buddy
