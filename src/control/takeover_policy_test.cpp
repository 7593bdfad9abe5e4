#include "control/takeover_policy.h"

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

}  // namespace
}  // namespace buddy
