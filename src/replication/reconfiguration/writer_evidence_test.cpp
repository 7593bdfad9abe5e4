#include "replication/reconfiguration/writer_evidence.h"

#include <gtest/gtest.h>

#include "attachment/attachment_table.h"

namespace buddy {
namespace {

AttachmentState make_state(uint64_t generation, uint64_t client,
                           proto::Attachment::Role role = proto::Attachment::WRITER) {
  proto::AttachmentTable table;
  table.set_version(generation);
  proto::Attachment& attachment = *table.add_attachments();
  attachment.set_kind(proto::Attachment::TOKEN);
  attachment.set_token(std::string(kTokenBytes, 't'));
  attachment.set_role(role);
  attachment.set_gateway("host-a");
  attachment.set_generation(generation);
  attachment.set_client(client);
  return {.table = encode_table(table)};
}

class WriterEvidenceTest : public testing::Test {
 protected:
  CopyState copy_{.exists = true,
                  .watermark = 9,
                  .attachment = make_state(3, 5),
                  .tail = {{10, EntryKind::kZero}},
                  .is_truncated = true,
                  .lacks_only_writes = true};
  PendingRequest request_{
      .header = {.generation = 3, .acknowledged_sequence = 10},
      .client = ClientId{5},
      .peer = std::make_shared<Principal>(Principal{"host-a", KeyRole::kGateway})};
};

TEST_F(WriterEvidenceTest, LogMustReachTheAcknowledgedSequence) {
  EXPECT_TRUE(is_truncation_harmless(copy_, request_));
  request_.header.acknowledged_sequence = 11;
  EXPECT_FALSE(is_truncation_harmless(copy_, request_));
}

TEST_F(WriterEvidenceTest, ClientWithoutAnAcknowledgedWriteKnowsNothing) {
  request_.header.acknowledged_sequence = 0;
  EXPECT_FALSE(is_truncation_harmless(copy_, request_));
}

TEST_F(WriterEvidenceTest, RestartedClientKnowsNothing) {
  request_.client = ClientId{7};
  EXPECT_FALSE(is_truncation_harmless(copy_, request_));
}

TEST_F(WriterEvidenceTest, WriterThatTheTailReplacesKnowsNothing) {
  copy_.tail.push_back(
      {.sequence = 11, .kind = EntryKind::kAttach, .attachment = make_state(4, 7)});
  EXPECT_FALSE(is_truncation_harmless(copy_, request_));
}

TEST_F(WriterEvidenceTest, AnotherKeyCannotPoseAsTheWriter) {
  for (const Principal& peer :
       {Principal{"host-b", KeyRole::kGateway}, Principal{"host-a", KeyRole::kReadOnly},
        Principal{"host-a", KeyRole::kOrchestrator}}) {
    request_.peer = std::make_shared<Principal>(peer);
    EXPECT_FALSE(is_truncation_harmless(copy_, request_));
  }
}

TEST_F(WriterEvidenceTest, SharedWriterKnowsNothing) {
  copy_.attachment = make_state(3, 5, proto::Attachment::SHARED_WRITER);
  EXPECT_FALSE(is_truncation_harmless(copy_, request_));
}

TEST_F(WriterEvidenceTest, DroppedEntriesMustBeWrites) {
  copy_.lacks_only_writes = false;
  EXPECT_FALSE(is_truncation_harmless(copy_, request_));
}

}  // namespace
}  // namespace buddy
