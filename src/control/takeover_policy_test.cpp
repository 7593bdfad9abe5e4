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

}  // namespace
}  // namespace buddy
