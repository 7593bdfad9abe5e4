#include "runtime/polling_policy.h"

#include <array>

#include <gtest/gtest.h>

namespace buddy {
namespace {

// The loop of a gateway.
class PollingPolicyTest : public testing::Test {
 protected:
  // Returns the number of requests after which the loop polls.
  int forward_requests(int count, Duration gap, int guest_count = 1, uint64_t size_bytes = 4096) {
    int polling_count = 0;
    for (int index = 0; index < count; ++index) {
      StreamState& guest = guests_.at(index % guest_count);
      forward_message(gap, guest, server_, size_bytes);
      forward_message(300us, server_, guest, 64);
      polling_count += policy_.should_poll() ? 1 : 0;
    }
    return polling_count;
  }

 private:
  using StreamState = PollingPolicy::StreamState;

  void forward_message(Duration wait, const StreamState& source, StreamState& target,
                       uint64_t size_bytes) {
    policy_.record_wait(wait, /*is_timeout=*/false);
    policy_.record_receive(source, size_bytes);
    policy_.record_send(target, size_bytes);
  }

  PollingPolicy policy_;
  std::array<StreamState, 8> guests_{};
  StreamState server_;
};

TEST_F(PollingPolicyTest, PollsForAChainUntilItsRequestsArePaced) {
  EXPECT_GT(forward_requests(1000, 50us), 900);
  EXPECT_LT(forward_requests(1000, 1300us), 20);
}

TEST_F(PollingPolicyTest, KeepsPollingAfterOneSlowRequest) {
  forward_requests(1000, 50us);
  EXPECT_EQ(forward_requests(1, 30ms), 1);
}

TEST_F(PollingPolicyTest, IgnoresAShortBurst) {
  forward_requests(1000, 1300us);
  EXPECT_EQ(forward_requests(30, 50us), 0);
}

TEST_F(PollingPolicyTest, IgnoresFrequentIndependentRequests) {
  EXPECT_EQ(forward_requests(1000, 200us, /*guest_count=*/8), 0);
}

TEST_F(PollingPolicyTest, IgnoresFrequentTimers) {
  PollingPolicy policy;
  for (int count = 0; count < 1000; ++count) policy.record_wait(100us, /*is_timeout=*/true);
  EXPECT_FALSE(policy.should_poll());
}

TEST_F(PollingPolicyTest, IgnoresLargeRequests) {
  EXPECT_EQ(forward_requests(1000, 50us, /*guest_count=*/1, 128 * kKiB), 0);
}

}  // namespace
}  // namespace buddy
