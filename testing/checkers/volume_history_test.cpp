#include "checkers/volume_history.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

using Kind = VolumeHistory::Kind;

// Every request covers sector 5.
class VolumeHistoryTest : public testing::Test {
 protected:
  uint64_t attach_client() {
    const uint64_t number = history.begin_attach();
    history.finish_attach(number);
    return number;
  }
  uint64_t begin_write(uint64_t write) {
    return history.begin_request({Kind::kWrite, attachment, 5, 1, WriteId{write}});
  }
  uint64_t begin_zeroing() { return history.begin_request({Kind::kZero, attachment, 5, 1}); }
  Result<> finish_read(Buffer data) {
    return history.finish_request(history.begin_request({Kind::kRead, attachment, 5, 1}),
                                  std::move(data));
  }
  Result<> read_sector(uint64_t write) {
    return finish_read(generate_sectors(WriteId{write}, 5, 1));
  }
  Result<> read_as_standby(uint64_t write) {
    return history.finish_concurrent_read(*history.begin_concurrent_read(5, 1),
                                          generate_sectors(WriteId{write}, 5, 1));
  }

  VolumeHistory history;
  uint64_t attachment = attach_client();
};

TEST_F(VolumeHistoryTest, RejectsLostWrite) {
  ASSERT_TRUE(read_sector(0));
  ASSERT_TRUE(history.finish_request(begin_write(1)));
  EXPECT_FALSE(read_sector(0));
}

TEST_F(VolumeHistoryTest, OrdersATakeoverByItsLastExecution) {
  const uint64_t sector = history.begin_takeover();
  const uint64_t unexecuted_sector = history.begin_takeover();
  history.record_executed_write(sector, history.get_acknowledged_write_end());
  ASSERT_TRUE(history.finish_request(begin_write(1)));
  EXPECT_FALSE(history.has_write_before_takeover(sector, 0));
  EXPECT_TRUE(history.has_write_before_takeover(unexecuted_sector, 0));
  history.record_executed_write(sector, history.get_acknowledged_write_end());
  EXPECT_TRUE(history.has_write_before_takeover(sector, 0));
  EXPECT_FALSE(history.has_write_before_takeover(sector, 1));
}

TEST_F(VolumeHistoryTest, RejectsStaleRead) {
  ASSERT_TRUE(history.finish_request(begin_write(1)));
  ASSERT_TRUE(history.finish_request(begin_write(2)));
  EXPECT_FALSE(read_sector(1));
}

TEST_F(VolumeHistoryTest, AcceptsEitherOutcomeOfFailedWriteButNoFlip) {
  ASSERT_TRUE(history.fail_request(begin_write(1)));
  ASSERT_TRUE(read_sector(1));
  ASSERT_TRUE(history.fail_request(begin_write(2)));
  ASSERT_TRUE(read_sector(1));
  EXPECT_FALSE(read_sector(2));
}

TEST_F(VolumeHistoryTest, ChecksReadAfterEarlierWriteFinishes) {
  const uint64_t write = begin_write(1);
  ASSERT_TRUE(read_sector(0));
  EXPECT_FALSE(history.finish_request(write));
}

TEST_F(VolumeHistoryTest, RejectsMisplacedAndTornSectors) {
  ASSERT_TRUE(history.finish_request(begin_write(1)));
  EXPECT_FALSE(finish_read(generate_sectors(WriteId{1}, 6, 1)));
  const Buffer torn = generate_sectors(WriteId{1}, 5, 1);
  torn.span().back() ^= std::byte{1};
  EXPECT_FALSE(finish_read(torn));
}

TEST_F(VolumeHistoryTest, RejectsZeroStatusOfWrittenSector) {
  ASSERT_TRUE(history.finish_request(begin_write(1)));
  const uint64_t query = history.begin_request({Kind::kBlockStatus, attachment, 5, 1});
  EXPECT_FALSE(history.finish_block_status(query, {true}));
}

TEST_F(VolumeHistoryTest, RejectsServiceOfFencedClient) {
  attach_client();
  EXPECT_FALSE(history.finish_request(begin_write(1)));
}

TEST_F(VolumeHistoryTest, RejectsInterleavedWritersAfterConcurrentAttaches) {
  const uint64_t first = history.begin_attach();
  const uint64_t second = attach_client();
  history.finish_attach(first);
  attachment = first;
  ASSERT_TRUE(history.finish_request(begin_write(1)));
  attachment = second;
  ASSERT_TRUE(history.finish_request(begin_write(2)));
  attachment = first;
  EXPECT_FALSE(history.finish_request(begin_write(3)));
}

TEST_F(VolumeHistoryTest, RejectsOlderValueAfterStandbyReadNewerOne) {
  ASSERT_TRUE(history.finish_request(begin_write(1)));
  const uint64_t unfinished = begin_write(2);
  const auto overlapping = history.begin_concurrent_read(5, 1);
  ASSERT_TRUE(read_as_standby(1));
  ASSERT_TRUE(read_as_standby(2));
  EXPECT_TRUE(history.finish_concurrent_read(*overlapping, generate_sectors(WriteId{1}, 5, 1)));
  EXPECT_FALSE(read_as_standby(1));
  ASSERT_TRUE(history.fail_request(unfinished));
  EXPECT_FALSE(read_sector(1));
}

TEST_F(VolumeHistoryTest, AttributesZeroesThatStandbyReadToEarliestPossibleRequest) {
  const uint64_t write = begin_write(1);
  begin_zeroing();
  ASSERT_TRUE(read_as_standby(0));  // The initial content.
  ASSERT_TRUE(history.finish_request(write));
  EXPECT_TRUE(read_as_standby(1));
  ASSERT_TRUE(read_as_standby(0));  // Only the zeroing explains this result.
  EXPECT_FALSE(read_as_standby(1));
}

TEST_F(VolumeHistoryTest, RejectsStandbyReadOfFencedWrite) {
  attach_client();
  const auto read = history.begin_concurrent_read(5, 1);
  begin_write(1);
  EXPECT_FALSE(history.finish_concurrent_read(*read, generate_sectors(WriteId{1}, 5, 1)));
}

}  // namespace
}  // namespace buddy
