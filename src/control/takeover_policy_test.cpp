#include "control/takeover_policy.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

constexpr MonotonicTime kStart{1h};

TEST(TakeoverPolicyTest, ToleratesALongerSilenceOnlyFromANewLeader) {
  TakeoverPolicy policy(0, kStart);
  policy.record_new_leader(kStart, 150'000);
  policy.record_progress(kStart, /*is_same_leader=*/false);
  EXPECT_FALSE(policy.is_leader_silent(kStart + 1500ms, kStart + 1500ms));
  EXPECT_TRUE(policy.is_leader_silent(kStart + 2500ms, kStart + 2500ms));

  policy.record_progress(kStart + 10s, /*is_same_leader=*/false);
  EXPECT_TRUE(policy.is_leader_silent(kStart + 10500ms, kStart + 10500ms));
}

TEST(TakeoverPolicyTest, CountsAnEtcdElectionAsSilenceDuringAnOutage) {
  TakeoverPolicy policy(0, kStart);
  EXPECT_FALSE(policy.is_leader_silent(kStart, kStart));
  policy.record_progress(kStart + 500ms, /*is_same_leader=*/true);
  EXPECT_FALSE(policy.is_leader_silent(kStart + 600ms, kStart + 600ms, /*is_outage=*/true));
  EXPECT_TRUE(policy.is_leader_silent(kStart + 700ms, kStart + 700ms, /*is_outage=*/true));
  EXPECT_FALSE(policy.is_leader_silent(kStart + 700ms, kStart + 700ms));
}

TEST(TakeoverPolicyTest, DoesNotBackdateTheRecordsOfALeaderThatKeptAppending) {
  TakeoverPolicy policy(0, kStart);
  EXPECT_FALSE(policy.is_leader_silent(kStart, kStart));
  for (int count = 0; count < 20; ++count) {
    policy.record_progress(kStart + 2s, /*is_same_leader=*/true);
  }
  EXPECT_FALSE(policy.is_leader_silent(kStart + 2400ms, kStart + 2400ms, /*is_outage=*/true));
}

TEST(TakeoverPolicyTest, DropsTheMarginForASlowLeaderDuringAnOutage) {
  TakeoverPolicy policy(0, kStart);
  EXPECT_FALSE(policy.is_leader_silent(kStart + 400ms, kStart + 400ms));
  policy.record_progress(kStart + 400ms, /*is_same_leader=*/true);
  EXPECT_FALSE(policy.is_leader_silent(kStart + 1s, kStart + 1s));
  EXPECT_TRUE(policy.is_leader_silent(kStart + 1s, kStart + 1s, /*is_outage=*/true));
}

}  // namespace
}  // namespace buddy
