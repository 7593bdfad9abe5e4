#include "replication/copy_record.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

// The copy missed the view of its independence, and a replay has replaced the parent's progress.
TEST(CopyRecordTest, FormerCloneOfEarlierReleaseNeedsNoEvidence) {
  proto::VolumeView stored;
  stored.mutable_lineage()->mutable_parent()->set_volume(1);
  const CopyState copy{.exists = true,
                       .fill_progress = {{{5, 9}}, kMaxVolumeBlocks},
                       .record = stored.SerializeAsString()};
  proto::Lineage lineage;
  EXPECT_FALSE(lacks_parent_blocks(copy, lineage));
  lineage.set_has_copied_parent(true);
  EXPECT_TRUE(lacks_parent_blocks(copy, lineage));
}

}  // namespace
}  // namespace buddy
