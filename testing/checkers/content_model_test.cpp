#include "checkers/content_model.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

// One sector for each of `writes`, from sector 0.
Buffer make_data(const std::vector<uint64_t>& writes) {
  Buffer data = Buffer::allocate_zeroed(writes.size() * kSectorBytes);
  for (uint64_t sector = 0; sector < writes.size(); ++sector) {
    if (writes[sector] == 0) continue;
    copy_bytes(generate_sectors(WriteId{writes[sector]}, sector, 1).span(),
               data.data() + sector * kSectorBytes);
  }
  return data;
}

TEST(ContentModelTest, UnfinishedWriteIsAtomicForEachBlock) {
  ContentModel content;
  content.begin_write({6, 3}, WriteId{1});
  EXPECT_TRUE(check_read({content}, 0, make_data({0, 0, 0, 0, 0, 0, 0, 0, 1})));
  EXPECT_TRUE(check_read({content}, 0, make_data({0, 0, 0, 0, 0, 0, 1, 1, 0})));
  EXPECT_FALSE(check_read({content}, 0, make_data({0, 0, 0, 0, 0, 0, 1, 0, 1})));
  content.finish_write({6, 3});
  EXPECT_FALSE(check_read({content}, 0, make_data({0, 0, 0, 0, 0, 0, 1, 1, 0})));
}

TEST(ContentModelTest, SnapshotHoldsAPrefixOfSequentialWrites) {
  ContentModel content;
  ContentCandidates candidates;
  for (const uint64_t sector : {1, 8}) {
    content.begin_write({sector, 1}, WriteId{sector});
    candidates.push_back(content);
    content.finish_write({sector, 1});
  }
  const Buffer only_second = make_data({0, 0, 0, 0, 0, 0, 0, 0, 8});
  EXPECT_TRUE(check_read(candidates, 0, only_second));
  EXPECT_FALSE(match_snapshot(candidates, only_second));
  EXPECT_TRUE(match_snapshot(candidates, make_data({0, 1})));
  EXPECT_FALSE(match_snapshot({content}, make_data({0, 1})));
}

}  // namespace
}  // namespace buddy
