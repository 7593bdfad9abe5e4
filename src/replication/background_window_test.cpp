#include "replication/background_window.h"

#include <map>
#include <numbers>
#include <random>
#include <vector>

#include <gtest/gtest.h>

#include "common/latency_histogram.h"

namespace buddy {
namespace {

constexpr Duration kTick = 20us;
constexpr BackgroundLimits kLimits = {.base_delay = 500us, .allowed_delay = 1ms};

// Streams that always have data, and share one first-in, first-out link.
class BackgroundWindowTest : public testing::Test {
 protected:
  struct Stream {
    BackgroundWindow window;
    uint64_t unanswered_bytes = 0;
    MonotonicTime last_reply_time;
  };
  struct Request {
    Stream* stream;
    uint64_t size_bytes;
    MonotonicTime send_time;
    bool is_lost;
  };

  // Returns the bytes per second that were sent, and records the queue's length in `queue_delays`.
  double run_for(Duration duration) {
    queue_delays = {};
    uint64_t total_bytes = 0;
    for (const MonotonicTime end = now + duration; now < end; now += kTick) {
      for (; !requests.empty() && requests.begin()->first <= now;
           requests.erase(requests.begin())) {
        const Request& request = requests.begin()->second;
        request.stream->unanswered_bytes -= request.size_bytes;
        request.stream->window.record_round_trip(request.size_bytes, now - request.send_time,
                                                 request.is_lost);
        request.stream->window.record_reply(request.size_bytes, now - request.send_time, limits);
      }
      for (Stream& stream : streams) {
        if (stream.window.get_send_delay(stream.unanswered_bytes, now) > 0s) continue;
        const uint64_t size_bytes = stream.window.get_request_bytes();
        stream.window.record_send(size_bytes, now);
        stream.unanswered_bytes += size_bytes;
        stream.last_reply_time = std::max(stream.last_reply_time, transmit_request(size_bytes));
        requests.insert({stream.last_reply_time, {&stream, size_bytes, now, is_last_request_lost}});
        total_bytes += size_bytes;
      }
      queue_delays.record(std::max(busy_until, now) - now);
    }
    return static_cast<double>(total_bytes) / to_seconds(duration);
  }

  // Returns the time of the reply. The retransmission of a lost request bypasses the queue.
  MonotonicTime transmit_request(uint64_t size_bytes) {
    const Duration delay = path_delay + jitter * (++request_count % 5) / 4;
    busy_until = std::max(busy_until, now);
    const bool is_overflow = busy_until - now > max_queue_delay;
    overflow_count += is_overflow ? 1 : 0;
    is_last_request_lost = is_overflow || std::bernoulli_distribution(loss_probability)(random);
    if (is_last_request_lost) return busy_until + delay + 200ms;
    busy_until += from_seconds(static_cast<double>(size_bytes) / link_bytes_per_second);
    return busy_until + delay;
  }

  std::vector<Stream> streams{1};
  BackgroundLimits limits = kLimits;
  double link_bytes_per_second = 100e6;
  Duration path_delay = kLimits.base_delay;
  Duration jitter{};
  Duration max_queue_delay = Duration::max();
  double loss_probability = 0;
  std::mt19937 random;
  bool is_last_request_lost = false;
  int64_t request_count = 0;
  int64_t overflow_count = 0;
  LatencyHistogram queue_delays;
  MonotonicTime now{1h};
  MonotonicTime busy_until;
  std::multimap<MonotonicTime, Request> requests;  // By the time of the reply.
};

TEST_F(BackgroundWindowTest, StartsLowAndThenFillsTheLinkWithAShortQueue) {
  for (const size_t stream_count : {1, 10, 100}) {
    SCOPED_TRACE(stream_count);
    requests.clear();
    streams.assign(stream_count, {});
    EXPECT_LT(run_for(100ms), link_bytes_per_second / 5);
    run_for(1s);
    EXPECT_GT(run_for(1s), link_bytes_per_second * 0.85);
    EXPECT_LT(queue_delays.get_quantile(0.99), 3ms);
  }
}

TEST_F(BackgroundWindowTest, SlowStreamSendsLongRequestsOnlyOverAFastLink) {
  limits.max_bytes_per_second = 200 * kKiB;
  for (const Duration delay : {60us, 1000us}) {
    for (const auto& [rate, expected_bytes] : {std::pair{3e6, kBlockBytes}, {1e9, 64 * kKiB}}) {
      link_bytes_per_second = rate;
      requests.clear();
      streams.assign(1, {});
      streams[0].window.record_empty_round_trip(path_delay = delay);
      run_for(2s);
      EXPECT_EQ(streams[0].window.get_request_bytes(), expected_bytes);
    }
  }
}

TEST_F(BackgroundWindowTest, ReturnsToShortRequestsIfAQueueHadDelayedTheEmptyOne) {
  limits.max_bytes_per_second = 200 * kKiB;
  link_bytes_per_second = 3e6;
  streams[0].window.record_empty_round_trip(10ms);
  run_for(2s);
  const int64_t initial_count = request_count;
  const double sent_bytes = 10 * run_for(10s);
  EXPECT_LT(sent_bytes / static_cast<double>(request_count - initial_count), 1.2 * kBlockBytes);
}

TEST_F(BackgroundWindowTest, KeepsItsShareOfARequestInFlightAlthoughAllAreLate) {
  limits = {.base_delay = 100us, .allowed_delay = 250us, .min_request_share = 0.05};
  link_bytes_per_second = 1e9;
  streams[0].window.record_empty_round_trip(path_delay);
  run_for(1s);
  jitter = 4ms;
  run_for(5s);
  EXPECT_GT(run_for(2s), 0.9 * 0.05 * 64 * kKiB / to_seconds(path_delay + jitter / 2));
}

TEST_F(BackgroundWindowTest, QueueStaysBoundedWhenTheSpareCapacityFallsTenfold) {
  streams.resize(10);
  run_for(2s);
  link_bytes_per_second /= 10;
  run_for(300ms);
  EXPECT_LT(queue_delays.get_quantile(1), 30ms);
  EXPECT_GT(run_for(1s), link_bytes_per_second * 0.6);
  EXPECT_LT(queue_delays.get_quantile(0.5), 2ms);
}

TEST_F(BackgroundWindowTest, KeepsItsFloorBehindAForegroundQueueAndRecovers) {
  limits.min_bytes_per_second = 100 * kKiB;
  run_for(1s);
  path_delay = 20ms;
  run_for(5s);
  EXPECT_NEAR(run_for(2s), 100 * kKiB, 5 * kKiB);
  path_delay = kLimits.base_delay;
  run_for(1s);
  EXPECT_GT(run_for(1s), link_bytes_per_second * 0.85);
}

TEST_F(BackgroundWindowTest, FloorAboveTheCapacityKeepsTheQueueBounded) {
  link_bytes_per_second = 10e6;
  limits.min_bytes_per_second = 100 * kMiB;
  limits.is_competing = true;
  streams.resize(10);
  EXPECT_LT(run_for(10s), link_bytes_per_second * 1.05);
  EXPECT_LT(queue_delays.get_quantile(1), 400ms);
}

TEST_F(BackgroundWindowTest, FloorAboveTheCapacityStopsOverflowingAShortQueueAndRecovers) {
  link_bytes_per_second = 5e6;
  max_queue_delay = 50ms;
  loss_probability = 0.005;
  limits.min_bytes_per_second = limits.max_bytes_per_second = 400'000;
  streams.resize(50);
  run_for(10s);
  request_count = overflow_count = 0;
  EXPECT_GT(run_for(10s), link_bytes_per_second * 0.85);
  EXPECT_LT(overflow_count, request_count / 100);
  EXPECT_LT(queue_delays.get_quantile(0.5) / 1ms, 25);

  link_bytes_per_second = 100e6;
  loss_probability = 0;
  run_for(10s);
  EXPECT_GT(run_for(1s), 0.95 * 50 * 400'000);
}

TEST_F(BackgroundWindowTest, FloorAboveTheCapacityKeepsTheQueueOfALongerPathBounded) {
  limits.min_bytes_per_second = 2'000'000;
  limits.is_competing = true;
  run_for(2s);
  path_delay = 250ms;
  run_for(5s);
  link_bytes_per_second = 1e6;
  run_for(20s);
  EXPECT_GT(run_for(60s), 4 * BackgroundWindow::kMinBytesPerSecond);
  EXPECT_LT(queue_delays.get_quantile(0.99), 150ms);
}

TEST_F(BackgroundWindowTest, KeepsMostOfItsFloorWithRandomLoss) {
  // The jitter makes most replies late, so only the floor sets the rate.
  path_delay = 20ms;
  jitter = 8ms;
  loss_probability = 0.02;  // 1% in each direction.
  limits.min_bytes_per_second = 200 * kKiB;
  EXPECT_GT(run_for(60s), 150 * kKiB);
}

TEST_F(BackgroundWindowTest, FloorRecoversFromLossesDespiteJitter) {
  jitter = 24ms;
  limits.min_bytes_per_second = 200 * kKiB;
  const double usual_rate = run_for(10s);
  loss_probability = 0.3;
  EXPECT_LT(run_for(10s), usual_rate / 2);
  loss_probability = 0;
  run_for(15s);
  EXPECT_GT(run_for(5s), 0.95 * usual_rate);
}

TEST_F(BackgroundWindowTest, StaysNearItsMaximumRateOnAnIdleLink) {
  limits.max_bytes_per_second = 10 * kMiB;
  run_for(2s);
  EXPECT_NEAR(run_for(1s), 10 * kMiB, kMiB);
}

TEST_F(BackgroundWindowTest, CeilingFollowsItsGrowthAndStaysAboveTheCalmRate) {
  limits.calm_bytes_per_second = kMiB;
  run_for(1s);
  EXPECT_NEAR(run_for(1s), kMiB, 0.05 * kMiB);
  limits.ceiling_growth_per_second = std::numbers::ln2;
  run_for(3s);
  limits.ceiling_growth_per_second = 0;
  EXPECT_NEAR(run_for(1s), 8 * kMiB, kMiB);
  limits.ceiling_growth_per_second = -1;
  run_for(5s);
  EXPECT_NEAR(run_for(1s), kMiB, 0.05 * kMiB);
}

TEST_F(BackgroundWindowTest, UsesAJitteryPathWithoutABaseline) {
  limits = {.allowed_delay = 250us};
  jitter = 4ms;
  run_for(20s);
  EXPECT_GT(run_for(1s), kMiB);
}

TEST_F(BackgroundWindowTest, UsesAPathThatIsSlowerThanTheBaseline) {
  path_delay = 10ms;
  run_for(10s);
  EXPECT_GT(run_for(1s), link_bytes_per_second * 0.85);
}

}  // namespace
}  // namespace buddy
