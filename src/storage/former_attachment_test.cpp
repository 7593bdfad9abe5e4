// The attach operations of store formats 2 to 4. tests/fixtures has whole stores.

#include <gtest/gtest.h>

#include "storage/copy_table.h"

namespace buddy::storage {
namespace {

using enum OperationCode;

constexpr VolumeId kVolume{1};

class FormerAttachOperationTest : public testing::Test {
 protected:
  void apply_operation(OperationCode code, std::array<uint64_t, 3> arguments,
                       Commit commit = Commit::kNone) {
    const uint32_t text_bytes = code == kAppendFormerClientRecords ? sizeof(arguments) : 0;
    ASSERT_TRUE(table.apply_operation({code, commit, text_bytes, kVolume, arguments}, {}, {}));
  }

  // The holder is the open session of a tag. Its record is padded to four operations.
  void apply_tagged_holder(OperationCode code, Sequence sequence, Commit commit) {
    constexpr uint64_t kOwner = 77;
    apply_operation(code, {sequence, /*generation=*/4, /*client=*/9});
    apply_operation(kSetFormerOwners, {kOwner, kOwner});
    apply_operation(kAppendFormerClientRecords, {kOwner, kOwner});
    apply_operation(kAppendFormerClientRecords, {0, /*key=*/uint64_t{2} << 62, /*state=*/1});
    apply_operation(kAppendFormerClientRecords, {});
    apply_operation(kAppendFormerClientRecords, {}, commit);
  }

  static bool has_writer(const AttachmentState& state) {
    return find_by_role(decode_table(state.table).value(), proto::Attachment::WRITER) != nullptr;
  }

  const CopyState& get_copy() const { return *table.find_state(kVolume); }

  CopyTable table;
};

TEST_F(FormerAttachOperationTest, LastOperationOfAManifestIsConverted) {
  apply_tagged_holder(kResetTail, 5, Commit::kNone);
  table.finish_restoring();
  EXPECT_TRUE(has_writer(get_copy().attachment));
  EXPECT_EQ(get_copy().attachment.rollback_snapshot, 0U);
}

TEST_F(FormerAttachOperationTest, EachEntryOfATailIsConverted) {
  apply_operation(kResetTail, {5});
  apply_tagged_holder(kAppendAttach, 6, Commit::kNone);
  apply_operation(kAppendZero, {7, 0, 1});
  apply_tagged_holder(kAppendAttach, 8, Commit::kMutation);
  EXPECT_EQ(get_copy().attachment, AttachmentState());
  EXPECT_TRUE(has_writer(get_copy().tail.at(0).attachment));
  EXPECT_TRUE(has_writer(get_copy().tail.at(2).attachment));
}

TEST_F(FormerAttachOperationTest, RunningRollbackKeepsItsSnapshotAndReservation) {
  apply_operation(kResetTail, {5, /*generation=*/4, /*client=*/2 * 3});
  apply_operation(kSetFormerOwners, {77, 77});
  apply_operation(kSetAttachReservation, {12}, Commit::kMutation);
  proto::AttachmentTable expected;
  expected.set_former_owner(77);
  EXPECT_EQ(get_copy().attachment,
            (AttachmentState{
                .table = encode_table(expected), .reservation = 12, .rollback_snapshot = 3}));
}

}  // namespace
}  // namespace buddy::storage
