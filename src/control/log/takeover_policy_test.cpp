#include "control/log/takeover_policy.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

constexpr HeartbeatSummary kIdleFleet{.leader_disk_count = 9, .own_disk_count = 9};
constexpr HeartbeatSummary kWaitingFleet{9, 6, /*is_leader_needed=*/true};

class TakeoverPolicyTest : public testing::Test {
 protected:
  void advance_time(Duration duration, bool has_heartbeats) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) {
      now_ = std::min(now_ + kLogPollInterval, end_time);
      if (has_heartbeats) policy_.record_heartbeat(now_);
    }
  }

  // Polls an unchanged head until the takeover. Returns the time taken, in milliseconds.
  double poll_until_takeover(const HeartbeatSummary& heartbeats, Duration read_latency = 0s) {
    const MonotonicTime start_time = now_;
    while (!policy_.should_take_over(now_, heartbeats)) {
      advance_time(read_latency + policy_.get_poll_interval(now_), is_leader_cut_from_log_);
    }
    policy_.restart_timeout(now_);
    return to_seconds(now_ - start_time) * 1000;
  }

  // Returns whether the standby would have taken over meanwhile.
  bool append_records(int record_count, Duration interval,
                      const HeartbeatSummary& heartbeats = kIdleFleet) {
    bool has_taken_over = false;
    for (; record_count > 0; --record_count) {
      advance_time(interval, has_heartbeats_);
      policy_.record_append(now_, /*is_takeover=*/false, volume_count_);
      has_taken_over |= policy_.should_take_over(now_, heartbeats);
    }
    return has_taken_over;
  }

  // With `has_progress`, each new leader appends one more record.
  void record_takeovers(int takeover_count, bool has_progress = true) {
    for (; takeover_count > 0; --takeover_count) {
      policy_.record_append(now_, /*is_takeover=*/true, volume_count_);
      if (!has_progress) continue;
      // An earlier record may have been in flight with the takeover, and is no progress.
      advance_time(kLogPollInterval, /*has_heartbeats=*/false);
      policy_.record_append(now_, /*is_takeover=*/false, volume_count_);
    }
    policy_.record_heartbeat(now_);
  }

  bool has_heartbeats_ = true;
  bool is_leader_cut_from_log_ = false;
  size_t volume_count_ = 1;
  MonotonicTime now_{1h};
  TakeoverPolicy policy_{now_};
};

TEST_F(TakeoverPolicyTest, UsesTheShortTimeoutOnlyWhileTheLeaderIsNeeded) {
  append_records(1, kLivenessInterval);
  EXPECT_NEAR(poll_until_takeover(kIdleFleet), 1500, 10);
  append_records(1, kLivenessInterval);
  EXPECT_NEAR(poll_until_takeover(kWaitingFleet), 175, 10);
}

TEST_F(TakeoverPolicyTest, ReplacesALeaderThatMissesOneDiskOnlyForAReportAndOnlyOnce) {
  EXPECT_FALSE(append_records(100, kLivenessInterval, {8, 9, /*is_leader_needed=*/true}));
  HeartbeatSummary heartbeats{
      .leader_disk_count = 9, .own_disk_count = 9, .has_unanswered_report = true};
  EXPECT_FALSE(append_records(100, kLivenessInterval, heartbeats));
  heartbeats.leader_disk_count = 8;
  EXPECT_TRUE(append_records(20, kLivenessInterval, heartbeats));
  policy_.restart_timeout(now_);  // The takeover has failed.
  EXPECT_TRUE(append_records(20, kLivenessInterval, heartbeats));
  policy_.record_leadership(now_);
  EXPECT_FALSE(append_records(1000, kLivenessInterval, heartbeats));
}

TEST_F(TakeoverPolicyTest, RetriesAtOnceIfAnIsolatedLeadersRecordPrecedesTheTakeover) {
  constexpr HeartbeatSummary kIsolatedLeader{3, 9, /*is_leader_needed=*/true};
  EXPECT_FALSE(append_records(15, kLivenessInterval, kIsolatedLeader));
  EXPECT_TRUE(append_records(2, kLivenessInterval, kIsolatedLeader));
  policy_.restart_timeout(now_);  // The takeover has failed.
  EXPECT_TRUE(append_records(1, 0s, kIsolatedLeader));
  record_takeovers(1);
  EXPECT_FALSE(append_records(15, kLivenessInterval, kIsolatedLeader));
}

TEST_F(TakeoverPolicyTest, PostponesReadsOnlyWhileAnIdleLeaderSendsHeartbeatsAndRecords) {
  append_records(1, kIdleAppendInterval);
  advance_time(kIdleAppendInterval - 1ms, /*has_heartbeats=*/true);
  EXPECT_TRUE(policy_.may_postpone_read(now_, kIdleFleet));
  EXPECT_FALSE(policy_.may_postpone_read(now_, kWaitingFleet));
  advance_time(1ms, /*has_heartbeats=*/true);
  EXPECT_FALSE(policy_.should_take_over(now_, kIdleFleet));
  EXPECT_FALSE(policy_.may_postpone_read(now_, kIdleFleet));

  append_records(1, kIdleAppendInterval);
  advance_time(3 * kLogPollInterval, /*has_heartbeats=*/false);
  EXPECT_FALSE(policy_.may_postpone_read(now_, kIdleFleet));
}

TEST_F(TakeoverPolicyTest, IdleLeaderEndsTheBackoff) {
  volume_count_ = 150'000;
  record_takeovers(3);
  append_records(16, kIdleAppendInterval + kLogPollInterval + 10ms);
  EXPECT_LT(poll_until_takeover(kWaitingFleet), 350);
}

TEST_F(TakeoverPolicyTest, ToleratesSlowAppendsOfALeaderThatSendsHeartbeats) {
  is_leader_cut_from_log_ = true;
  append_records(1, kLivenessInterval);
  EXPECT_NEAR(poll_until_takeover(kWaitingFleet), 725, 30);
}

TEST_F(TakeoverPolicyTest, IgnoresHeartbeatsThatStoppedBeforeTheRecords) {
  append_records(1, kLivenessInterval);
  has_heartbeats_ = false;
  EXPECT_FALSE(append_records(5, kLivenessInterval, kWaitingFleet));
  EXPECT_NEAR(poll_until_takeover(kWaitingFleet), 725, 30);
}

TEST_F(TakeoverPolicyTest, AdaptsTheTimeoutToLateHeartbeats) {
  append_records(1, kLivenessInterval);
  now_ += 150ms;
  append_records(1, kLivenessInterval);
  EXPECT_NEAR(poll_until_takeover(kWaitingFleet), 400, 10);
}

TEST_F(TakeoverPolicyTest, OverlapsTheTimeoutWithAnElectionInTheLog) {
  append_records(1, kLivenessInterval);
  has_heartbeats_ = false;
  append_records(1, 500ms);
  EXPECT_LT(poll_until_takeover(kWaitingFleet), 50);
}

TEST_F(TakeoverPolicyTest, KeepsALeaderThatAppendsWheneverTheLogAnswers) {
  EXPECT_FALSE(append_records(100, 2s, kWaitingFleet));
  is_leader_cut_from_log_ = true;
  EXPECT_GT(poll_until_takeover(kWaitingFleet, /*read_latency=*/500ms), 2500);
}

TEST_F(TakeoverPolicyTest, LimitsTheBackoffWithoutAnOverload) {
  volume_count_ = 150'000;
  policy_.record_busy_time(300ms);
  record_takeovers(1000);
  EXPECT_NEAR(poll_until_takeover(kWaitingFleet), 700, 10);
  EXPECT_NEAR(poll_until_takeover(kIdleFleet), 1650, 50);
}

TEST_F(TakeoverPolicyTest, LimitsTheBackoffInProportionToTheOverload) {
  policy_.record_busy_time(400ms);
  policy_.record_busy_time(301ms);
  record_takeovers(1000);
  EXPECT_NEAR(poll_until_takeover(kWaitingFleet), 3900, 30);
}

TEST_F(TakeoverPolicyTest, WaitsLongerAfterTwoTakeoversWithoutAnotherRecord) {
  record_takeovers(1, /*has_progress=*/false);
  EXPECT_NEAR(poll_until_takeover(kWaitingFleet), 175, 10);
  record_takeovers(1, /*has_progress=*/false);
  EXPECT_NEAR(poll_until_takeover(kWaitingFleet), 1200, 10);
  record_takeovers(1, /*has_progress=*/false);
  EXPECT_LT(poll_until_takeover(kWaitingFleet, /*read_latency=*/200ms), 1000);
}

TEST_F(TakeoverPolicyTest, RecordThatArrivesWithItsTakeoverIsNoProgress) {
  for (int count = 0; count < 4; ++count) {
    record_takeovers(1, /*has_progress=*/false);
    policy_.record_append(now_, /*is_takeover=*/false, volume_count_);
  }
  EXPECT_NEAR(poll_until_takeover(kWaitingFleet), 3600, 10);
}

TEST_F(TakeoverPolicyTest, BacksOffSoonerWithMoreVolumes) {
  policy_.record_busy_time(2s);
  record_takeovers(10);
  EXPECT_LT(poll_until_takeover(kWaitingFleet), 350);
  record_takeovers(1000);
  EXPECT_NEAR(poll_until_takeover(kWaitingFleet), 15'000, 30);

  volume_count_ = 150'000;
  append_records(52, kLivenessInterval);
  policy_.record_busy_time(2s);
  record_takeovers(3);
  EXPECT_NEAR(poll_until_takeover(kWaitingFleet), 4225, 30);
}

TEST_F(TakeoverPolicyTest, KeepsTheBackoffUntilALeaderAppendsSteadily) {
  volume_count_ = 150'000;
  policy_.record_busy_time(2s);
  record_takeovers(3);
  append_records(300, 500ms);
  EXPECT_GT(poll_until_takeover(kWaitingFleet), 3500);
  append_records(52, kLivenessInterval);
  EXPECT_LT(poll_until_takeover(kWaitingFleet), 350);
  record_takeovers(3);
  EXPECT_NEAR(poll_until_takeover(kWaitingFleet), 700, 10);
}

TEST_F(TakeoverPolicyTest, ReplacesALeaderThatHearsFarFewerDisks) {
  EXPECT_FALSE(append_records(100, kLivenessInterval, {8, 9}));
  EXPECT_FALSE(append_records(15, kLivenessInterval, {6, 9}));
  EXPECT_TRUE(append_records(2, kLivenessInterval, {6, 9}));
}

}  // namespace
}  // namespace buddy
