#include "control/log/takeover_policy.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

class TakeoverPolicyTest : public testing::Test {
 protected:
  // Reads an unchanged head at every poll until the leader counts as silent. Returns the time
  // taken.
  Duration poll_until_silent(FleetEvidence evidence) {
    const MonotonicTime start_time = now_;
    while (!policy_.is_leader_silent(now_, now_, evidence)) now_ += kLogPollInterval;
    return now_ - start_time;
  }

  // The log is unreadable for `duration`, and then shows `record_count` new records.
  void read_records_after(Duration duration, int record_count) {
    now_ += duration;
    for (; record_count > 0; --record_count) policy_.record_progress(now_, /*is_same_leader=*/true);
  }

  void record_returns(int return_count, size_t volume_count) {
    for (; return_count > 0; --return_count) {
      policy_.record_contention(now_);
      policy_.record_new_leader(now_, volume_count);
      policy_.record_return();
    }
    policy_.record_progress(now_, /*is_same_leader=*/false);
  }

  void append_records(int record_count, Duration interval) {
    for (; record_count > 0; --record_count) {
      read_records_after(interval, 1);
      policy_.record_append(now_);
    }
  }

  MonotonicTime now_{1h};
  TakeoverPolicy policy_{0, now_};
};

TEST_F(TakeoverPolicyTest, ToleratesALongerSilenceOnlyFromANewLeader) {
  policy_.record_new_leader(now_, 150'000);
  EXPECT_EQ(poll_until_silent(FleetEvidence::kOutage), 2250ms);
  now_ += 10s;
  policy_.record_progress(now_, /*is_same_leader=*/false);
  EXPECT_EQ(poll_until_silent(FleetEvidence::kOutage), 450ms);
}

TEST_F(TakeoverPolicyTest, CountsAnEtcdElectionAsSilenceDuringAnOutage) {
  read_records_after(500ms, 1);
  EXPECT_EQ(poll_until_silent(FleetEvidence::kOutage), 150ms);
}

TEST_F(TakeoverPolicyTest, LetsTheLeaderRecoverFromAnEtcdElectionWithoutAnOutage) {
  read_records_after(500ms, 0);
  EXPECT_EQ(poll_until_silent(FleetEvidence::kNone), 400ms);
}

TEST_F(TakeoverPolicyTest, DoesNotBackdateTheRecordsOfALeaderThatKeptAppending) {
  read_records_after(2s, 20);
  EXPECT_EQ(poll_until_silent(FleetEvidence::kOutage), 450ms);
}

TEST_F(TakeoverPolicyTest, DropsTheMarginForASlowLeaderDuringAnOutage) {
  ASSERT_EQ(poll_until_silent(FleetEvidence::kNone), 450ms);
  read_records_after(0ms, 1);
  EXPECT_EQ(poll_until_silent(FleetEvidence::kOutage), 450ms);
  EXPECT_EQ(poll_until_silent(FleetEvidence::kNone), 900ms);
}

TEST_F(TakeoverPolicyTest, ExceedsTheMaximumAfterElevenReturnsInASmallCluster) {
  record_returns(10, 1);
  EXPECT_EQ(poll_until_silent(FleetEvidence::kNone), 1950ms);
  record_returns(1, 1);
  EXPECT_EQ(poll_until_silent(FleetEvidence::kNone), 3850ms);
  record_returns(100, 1);
  EXPECT_EQ(poll_until_silent(FleetEvidence::kNone), 14'400ms);
}

TEST_F(TakeoverPolicyTest, ExceedsTheMaximumAfterFourReturnsInALargeCluster) {
  record_returns(3, 150'000);
  EXPECT_EQ(poll_until_silent(FleetEvidence::kNone), 2250ms);
  record_returns(1, 150'000);
  EXPECT_EQ(poll_until_silent(FleetEvidence::kNone), 4500ms);
}

TEST_F(TakeoverPolicyTest, KeepsTheOverloadTimeoutUntilALeaderAppendsSteadily) {
  record_returns(4, 150'000);
  append_records(300, 500ms);
  EXPECT_EQ(poll_until_silent(FleetEvidence::kNone), 4500ms);
  append_records(51, kLivenessInterval);
  EXPECT_EQ(poll_until_silent(FleetEvidence::kLeaderless), 450ms);
}

}  // namespace
}  // namespace buddy
