#include "replication/background_window.h"

#include <deque>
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
  };
  struct Request {
    Stream* stream;
    uint64_t size_bytes;
    MonotonicTime send_time;
    MonotonicTime reply_time;
  };

  // Returns the bytes per second that were sent, and records the queue's length in `queue_delays`.
  double run_for(Duration duration) {
    queue_delays = {};
    uint64_t total_bytes = 0;
    for (const MonotonicTime end = now + duration; now < end; now += kTick) {
      for (; !requests.empty() && requests.front().reply_time <= now; requests.pop_front()) {
        const Request& request = requests.front();
        request.stream->unanswered_bytes -= request.size_bytes;
        request.stream->window.record_reply(request.size_bytes, now - request.send_time, limits);
      }
      for (Stream& stream : streams) {
        if (stream.window.get_send_delay(stream.unanswered_bytes, now) > 0s) continue;
        const uint64_t size_bytes = stream.window.get_request_bytes();
        busy_until = std::max(busy_until, now) +
                     from_seconds(static_cast<double>(size_bytes) / link_bytes_per_second);
        stream.window.record_send(size_bytes, now);
        stream.unanswered_bytes += size_bytes;
        requests.push_back({&stream, size_bytes, now,
                            busy_until + path_delay + jitter * (++request_count % 5) / 4});
        total_bytes += size_bytes;
      }
      queue_delays.record(std::max(busy_until, now) - now);
    }
    return static_cast<double>(total_bytes) / to_seconds(duration);
  }

  std::vector<Stream> streams{1};
  BackgroundLimits limits = kLimits;
  double link_bytes_per_second = 100e6;
  Duration path_delay = kLimits.base_delay;
  Duration jitter{};
  int64_t request_count = 0;
  LatencyHistogram queue_delays;
  MonotonicTime now{1h};
  MonotonicTime busy_until;
  std::deque<Request> requests;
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

TEST_F(BackgroundWindowTest, StaysNearItsMaximumRateOnAnIdleLink) {
  limits.max_bytes_per_second = 10 * kMiB;
  run_for(2s);
  EXPECT_NEAR(run_for(1s), 10 * kMiB, kMiB);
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
