#include "replication/reconfiguration/writer_evidence.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

class WriterEvidenceTest : public testing::Test {
 protected:
  CopyState copy_{.exists = true,
                  .watermark = 9,
                  .attachment = {.generation = 3, .client = ClientId{5}},
                  .tail = {{10, EntryKind::kZero}},
                  .is_truncated = true,
                  .lacks_only_writes = true};
  PendingRequest request_{.header = {.attach_generation = 3, .acknowledged_sequence = 10},
                          .client = ClientId{5}};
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
  copy_.tail.push_back({.sequence = 11,
                        .kind = EntryKind::kAttach,
                        .attachment = {.generation = 4, .client = ClientId{7}}});
  EXPECT_FALSE(is_truncation_harmless(copy_, request_));
}

TEST_F(WriterEvidenceTest, DroppedEntriesMustBeWrites) {
  copy_.lacks_only_writes = false;
  EXPECT_FALSE(is_truncation_harmless(copy_, request_));
}

}  // namespace
}  // namespace buddy
