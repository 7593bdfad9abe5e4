#include "replication/reconfiguration/attempt_limiter.h"

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include <gtest/gtest.h>

#include "rpc/timing.h"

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

  AttemptLimiter limiter_{1, 1};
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

// The limit is 2 to 16, and more volumes than that want an attempt.
class AttemptWindowTest : public testing::Test {
 protected:
  void SetUp() override {
    for (size_t index = 0; index < 64; ++index) {
      permits_.emplace_back(limiter_, [this, index] { granted_.push_back(index); });
      if (permits_.back().try_acquire()) granted_.push_back(index);
    }
  }

  // Runs all granted attempts together, and queues their volumes again. Returns their number.
  size_t run_round(Duration latency) {
    const std::vector<size_t> indexes = std::exchange(granted_, {});
    if (!std::exchange(is_first_round_, false)) {
      for (const size_t index : indexes) EXPECT_TRUE(permits_[index].try_acquire());
    }
    for (const size_t index : indexes) permits_[index].record_prepare_latency(latency);
    for (const size_t index : indexes) EXPECT_FALSE(permits_[index].try_acquire());
    return indexes.size();
  }

  AttemptLimiter limiter_{2, 16};
  std::vector<size_t> granted_;
  std::deque<AttemptLimiter::Permit> permits_;
  bool is_first_round_ = true;
};

TEST_F(AttemptWindowTest, HalvesOncePerLateRoundAndDoublesPerTimelyRound) {
  for (const size_t expected : {16, 8, 4, 2, 2}) EXPECT_EQ(run_round(kAttemptTimeout), expected);
  for (const size_t expected : {2, 4, 8, 16, 16}) EXPECT_EQ(run_round(1ms), expected);
}

TEST(AttemptWindowFailureTest, FailureAmongFewAttemptsKeepsTheLimit) {
  AttemptLimiter limiter(2, 16);
  AttemptLimiter::Permit permit(limiter, [] {});
  ASSERT_TRUE(permit.try_acquire());
  permit.record_prepare_failure();
  EXPECT_EQ(limiter.get_limit(), 16U);
}

}  // namespace
}  // namespace buddy
