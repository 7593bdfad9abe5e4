#include "client/chain_detector.h"

#include <random>
#include <set>

#include <gtest/gtest.h>

namespace buddy {
namespace {

class ChainDetectorTest : public testing::Test {
 protected:
  // Sends `count` groups of `depth` requests. Returns the number of requests in a chain.
  int send_requests(int count, Duration gap, Duration latency = 500us, size_t depth = 1,
                    uint64_t size_bytes = kBlockBytes) {
    int chain_count = 0;
    for (int group = 0; group < count; ++group) {
      now += gap;
      for (size_t index = 0; index < depth; ++index)
        chain_count += detector.record_request(now, size_bytes, index) ? 1 : 0;
      now += latency;
      detector.record_reply(now, latency);
    }
    return chain_count;
  }

  ChainDetector detector;
  MonotonicTime now{1h};
};

TEST_F(ChainDetectorTest, FindsAChainUntilItsRequestsArePaced) {
  EXPECT_GT(send_requests(1000, 50us), 900);
  EXPECT_LT(send_requests(1000, 500us), 20);
}

TEST_F(ChainDetectorTest, ChainOutlastsOneSlowRequest) {
  send_requests(1000, 50us);
  send_requests(1, 50us, 30ms);
  EXPECT_EQ(send_requests(1, 50us), 1);
}

TEST_F(ChainDetectorTest, FindsAChainOfGroups) {
  EXPECT_GT(send_requests(1000, 400us, 2ms, /*depth=*/32), 32 * 900);
}

TEST_F(ChainDetectorTest, IgnoresAShortBurst) {
  send_requests(1000, 1300us);
  EXPECT_EQ(send_requests(30, 50us), 0);
}

TEST_F(ChainDetectorTest, IgnoresDeepSlowAndLargeRequests) {
  EXPECT_EQ(send_requests(1000, 50us, 500us, /*depth=*/128), 0);
  EXPECT_EQ(send_requests(1000, 50us, 2ms), 0);
  EXPECT_EQ(send_requests(1000, 50us, 500us, /*depth=*/1, kMiB), 0);
}

TEST_F(ChainDetectorTest, IgnoresFrequentIndependentRequests) {
  std::mt19937_64 random(1);
  std::exponential_distribution<double> interval_seconds(3000);
  std::multiset<MonotonicTime> reply_times;
  int chain_count = 0;
  for (int count = 0; count < 10'000; ++count) {
    now += from_seconds(interval_seconds(random));
    while (!reply_times.empty() && *reply_times.begin() <= now)
      detector.record_reply(reply_times.extract(reply_times.begin()).value(), 500us);
    chain_count += detector.record_request(now, kBlockBytes, reply_times.size()) ? 1 : 0;
    reply_times.insert(now + 500us);
  }
  EXPECT_LT(chain_count, 200);
}

}  // namespace
}  // namespace buddy
