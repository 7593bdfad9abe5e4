#include "replication/reconfiguration/attempt_limiter.h"

#include <array>
#include <optional>
#include <vector>

#include <gtest/gtest.h>

namespace buddy {
namespace {

// Permit 0 is acquired, and the others are queued in order.
class AttemptLimiterTest : public testing::Test {
 protected:
  void SetUp() override {
    for (size_t index = 0; index < permits_.size(); ++index) {
      permits_[index].emplace(limiter_, [this, index] { granted_.push_back(index); });
      ASSERT_EQ(permits_[index]->try_acquire(), index == 0);
    }
  }

  AttemptLimiter limiter_{1};
  std::vector<size_t> granted_;
  std::array<std::optional<AttemptLimiter::Permit>, 3> permits_;
};

TEST_F(AttemptLimiterTest, RetryWaitsBehindQueuedAttempts) {
  EXPECT_FALSE(permits_[0]->try_acquire());
  EXPECT_FALSE(permits_[2]->try_acquire());
  EXPECT_TRUE(permits_[1]->try_acquire());
  permits_[1]->release();
  permits_[2]->release();
  EXPECT_EQ(granted_, (std::vector<size_t>{1, 2, 0}));
  permits_[0]->release();
  EXPECT_TRUE(permits_[2]->try_acquire());
  EXPECT_FALSE(permits_[1]->try_acquire());
}

TEST_F(AttemptLimiterTest, PrioritizedAttemptIsNext) {
  permits_[2]->prioritize();
  permits_[0]->release();
  EXPECT_EQ(granted_, std::vector<size_t>{2});
}

TEST_F(AttemptLimiterTest, DestroyedPermitsKeepNoShare) {
  permits_[1].reset();
  permits_[0].reset();
  EXPECT_TRUE(permits_[2]->try_acquire());
}

}  // namespace
}  // namespace buddy
