#include "attachment/former_attachment.h"

#include <gmock/gmock.h>

#include <array>
#include <cstring>

#include "attachment/testing/table_fixture.h"

namespace buddy {
namespace {

using enum AccessDecision;

constexpr uint64_t kOwner = 5000;
constexpr uint64_t kGeneration = 9;
constexpr uint64_t kProcessKey = uint64_t{1} << 62;
constexpr uint64_t kAnonymousKey = uint64_t{3} << 62;

// The first four words of a record, and two of its flags.
struct Session {
  std::array<uint64_t, 4> claim;
  uint64_t has_written = 0;
  uint64_t is_read_only = 0;
};
constexpr Session kHolder{{kOwner, 4001, 3, 10}, 1};
constexpr Session kEarlierWriter{{4000, 3001, 1, 5}, 1};
constexpr Session kEarlierReader{{4500, 4001, 3, 10}};
constexpr Session kUnwritten{{6000, kOwner + 1, kGeneration, 20}};
constexpr Session kOpenedBesideHolder{{6001, kOwner + 1, UINT64_MAX, 20}};
constexpr uint64_t kPermit = uint64_t{1} << 29;
constexpr Session kStandby{{kPermit + 9, kPermit, UINT64_MAX, UINT64_MAX}};

class FormerAttachmentTest : public testing::Test, public TableFixture {
 protected:
  void add_record(const Session& session, uint64_t key, uint64_t pid = 0) {
    const auto& claim = session.claim;
    const std::array<uint64_t, 11> words = {
        claim[0], claim[1], claim[2],
        claim[3], key,      1 | session.has_written << 16 | session.is_read_only << 32,
        0,        0,        pid << 32};
    former_.client_records.append(reinterpret_cast<const char*>(words.data()), sizeof(words));
  }
  void add_process(const Session& session, uint32_t pid) {
    add_record(session, kProcessKey | pid, pid);
  }
  void add_tag(const Session& session, const std::string& tag) {
    uint64_t key = 0;
    std::memcpy(&key, make_former_tag_token(tag).data() + sizeof(key), sizeof(key));
    add_record(session, key);
  }
  void add_evicted_key(uint64_t key) {
    std::array<uint32_t, 44> words{};
    words[22] = key >> 32;
    former_.client_records.append(reinterpret_cast<const char*>(words.data()), sizeof(words));
  }
  // The gateway "a" has every session.
  void convert() {
    convert_unclaimed();
    const proto::AttachmentTable unclaimed = table;
    for (const auto& entry : unclaimed.attachments()) claim(entry.former_owner(), "a");
  }
  void convert_unclaimed() {
    table = convert_former_attachment(former_);
    if (table.has_correction()) table = apply_correction(table);
  }
  void convert_with_release_040() {
    table = convert_former_attachment(former_);
    table.clear_correction();
    table.clear_former_owner();
  }
  void claim(uint64_t former_owner, const std::string& gateway) {
    Change change;
    change.mutable_claim_former()->set_former_owner(former_owner);
    change.mutable_claim_former()->set_gateway(gateway);
    EXPECT_TRUE(apply(change));
  }
  Outcome open_process(uint32_t pid) { return open_name(make_peer(pid)); }
  Outcome open_tag(const std::string& tag, const std::string& gateway = "a") {
    return open_token(make_former_tag_token(tag), make_peer(0, gateway));
  }

  FormerAttachment former_{kGeneration, ClientId{33}, kOwner, {}, kPermit, 1};
};

TEST_F(FormerAttachmentTest, HolderWithoutARecordLeavesNoAttachment) {
  convert_with_release_040();
  EXPECT_EQ(encode_table(table), "");
}

TEST_F(FormerAttachmentTest, MembersOfBothReleasesStartWithTheSameAttachments) {
  former_.permit_count = 0;
  add_tag(kHolder, "twice");
  add_tag(kUnwritten, "twice");
  add_process(kEarlierWriter, 1);
  add_process(kStandby, 2);
  convert_with_release_040();
  EXPECT_EQ(table.ShortDebugString(),
            "version: 2 attachments { name: \"process:1\" kind: PROCESS role: FENCED process { "
            "pid: 1 } description: \"pid 1\" } attachments { name: \"process:2\" kind: PROCESS "
            "role: CANDIDATE process { pid: 2 } description: \"pid 2\" }");
}

TEST_F(FormerAttachmentTest, CorrectionIsVoidAfterAChangeByRelease040) {
  add_tag(kHolder, "vm");
  table = convert_former_attachment(former_);
  ASSERT_TRUE(detach("tag:1"));
  table = apply_correction(table);
  EXPECT_TRUE(table.attachments().empty() && !table.has_correction());
}

TEST_F(FormerAttachmentTest, DestinationWithARevokedPermitWritesOnlyAfterItsSource) {
  former_.last_owner = 2 * kPermit + 1;
  former_.permit_count = 0;
  add_process(kHolder, 1);
  add_process(kStandby, 2);
  convert();
  const Outcome destination = open_process(2);
  EXPECT_EQ(write(destination), kReadOnly);
  EXPECT_EQ(write(open_process(1)), kAllowed);
  ASSERT_TRUE(report_exit(1));
  EXPECT_EQ(write(destination), kAllowed);
}

TEST_F(FormerAttachmentTest, LaterPermitDoesNotRenewARevokedOne) {
  former_.last_owner = 3 * kPermit;
  add_tag(kHolder, "source");
  add_tag(kStandby, "destination");
  convert();
  EXPECT_EQ(write(open_tag("destination")), kReadOnly);
}

TEST_F(FormerAttachmentTest, OnlyTheOwnerNumberClaimsAnAttachment) {
  add_tag(kHolder, "vm");
  convert_unclaimed();
  claim(kOwner - 1, "a");
  EXPECT_FALSE(open_tag("vm"));
  claim(kOwner, "b");
  claim(kOwner, "a");
  EXPECT_FALSE(open_tag("vm"));
  EXPECT_EQ(write(open_tag("vm", "b")), kAllowed);
}

TEST_F(FormerAttachmentTest, TableOfRelease040AdmitsOnlyWhatAProcessIdentityProves) {
  add_tag(kHolder, "vm");
  add_process(kStandby, 2);
  convert_with_release_040();
  claim(0, "a");
  EXPECT_FALSE(open_tag("vm"));
  EXPECT_EQ(write(open_process(2)), kReadOnly);

  former_.client_records.clear();
  add_record(kHolder, kAnonymousKey);
  convert_with_release_040();
  EXPECT_EQ(write(open_process(0)), kReadOnly);

  former_.client_records.clear();
  add_process(kHolder, 1);
  convert_with_release_040();
  EXPECT_EQ(write(open_process(1)), kAllowed);
}

TEST_F(FormerAttachmentTest, ProcessesKeepTheirRights) {
  add_process(kEarlierWriter, 1);
  add_process(kEarlierReader, 2);
  add_process(kHolder, 3);
  add_process(kStandby, 4);
  convert();
  EXPECT_FALSE(open_process(1));
  EXPECT_EQ(write(open_process(2)), kReadOnly);
  EXPECT_EQ(write(open_process(5)), kReadOnly);
  EXPECT_EQ(write(open_process(3)), kAllowed);
  EXPECT_EQ(write(open_process(4)), kAllowed);
  EXPECT_FALSE(table.is_locked());
}

TEST_F(FormerAttachmentTest, ProcessWritesFirstOnlyIfNoWriteCanHaveFollowedItsOpen) {
  former_.client = {};
  add_process(kOpenedBesideHolder, 1);
  add_process(kUnwritten, 2);
  convert();
  EXPECT_EQ(write(open_process(1)), kReadOnly);
  EXPECT_EQ(write(open_process(2)), kAllowed);
}

TEST_F(FormerAttachmentTest, TagContinuesOnlyWithACurrentSession) {
  add_tag(kHolder, "vm");
  add_tag(kEarlierWriter, "old");
  add_tag(kStandby, "vm");
  add_tag(kUnwritten, "unwritten");
  convert();
  claim(kStandby.claim[0], "b");
  EXPECT_FALSE(open_tag("vm", "b"));
  EXPECT_EQ(write(open_tag("vm")), kAllowed);
  EXPECT_EQ(write(open_tag("vm")), kAllowed);
  for (const std::string tag : {"old", "unwritten", "new"}) EXPECT_FALSE(open_tag(tag)) << tag;
  EXPECT_FALSE(table.is_locked());
}

TEST_F(FormerAttachmentTest, TagThatHasLeftKeepsNobodyOut) {
  former_.client = {};
  add_tag(kHolder, "vm");
  convert();
  EXPECT_EQ(write(open_process(1)), kAllowed);
  EXPECT_EQ(write(open_tag("vm")), kReadOnly);
}

TEST_F(FormerAttachmentTest, AnonymousHolderResumesOnce) {
  add_record(kHolder, kAnonymousKey);
  convert();
  EXPECT_EQ(write(open_process(0)), kAllowed);
  EXPECT_FALSE(open_process(0));
}

TEST_F(FormerAttachmentTest, ProcessWithAReadOnlyExportDoesNotStopAnAnonymousHolder) {
  add_record(kHolder, kAnonymousKey);
  add_process({.claim = {6002, 0, UINT64_MAX, UINT64_MAX}, .is_read_only = 1}, 1);
  convert();
  EXPECT_EQ(write(open_process(0)), kAllowed);
}

TEST_F(FormerAttachmentTest, ProcessWithAVoidClaimStaysAReader) {
  add_process({.claim = kEarlierReader.claim, .is_read_only = 1}, 1);
  convert();
  EXPECT_EQ(write(open_process(1)), kReadOnly);
}

TEST_F(FormerAttachmentTest, StaleAnonymousClientSetsTheLock) {
  add_process(kHolder, 1);
  add_record(kEarlierReader, kAnonymousKey);
  convert();
  EXPECT_TRUE(table.is_locked());
  EXPECT_EQ(write(open_process(1)), kAllowed);
}

TEST_F(FormerAttachmentTest, OnlyAnUntaggedEvictedClientSetsTheLock) {
  add_evicted_key(uint64_t{2} << 62);
  convert();
  EXPECT_FALSE(table.is_locked());
  former_.client_records.clear();
  add_evicted_key(kProcessKey);
  convert();
  EXPECT_TRUE(table.is_locked());
}

TEST_F(FormerAttachmentTest, WriterSurvivesSurplusRecords) {
  for (uint32_t pid = 1; pid < 200; ++pid) add_process(kEarlierWriter, pid);
  add_process(kHolder, 200);
  convert();
  EXPECT_EQ(write(open_process(200)), kAllowed);
  for (uint32_t pid = 1; pid < 200; ++pid) EXPECT_FALSE(open_process(pid)) << pid;
}

}  // namespace
}  // namespace buddy
