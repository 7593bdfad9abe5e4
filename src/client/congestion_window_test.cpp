#include "client/congestion_window.h"

#include <gtest/gtest.h>

#include "simulator/world/random.h"

namespace buddy {
namespace {

class CongestionWindowTest : public testing::Test {
 protected:
  uint64_t get_size_bytes() const {
    return window.get_size_bytes(/*other_bytes=*/CongestionWindow::kClientBurstBytes);
  }

  // A volume with a backlog sends one window per round trip.
  void run_round(Duration round_trip, bool is_limited = true) {
    window.validate_size(now);
    const uint64_t size_bytes = is_limited ? get_size_bytes() : kBlockBytes;
    window.record_attempt(now, size_bytes, size_bytes);
    if (is_limited) window.record_limit(now);
    const MonotonicTime send_time = std::exchange(now, now + round_trip);
    window.handle_sample({size_bytes, send_time, now, {}, {}, {.is_contended = 1}});
  }

  // Through a link of 100 MiB/s. Returns the share of its capacity that was used.
  double run_on_link(Duration duration, Duration base_round_trip) {
    Duration busy_time{};
    for (const MonotonicTime end_time = now + duration; now < end_time;) {
      const Duration transfer_time = get_size_bytes() * Duration(10ms) / kMiB;
      busy_time += transfer_time;
      run_round(std::max(base_round_trip, transfer_time));
    }
    return to_seconds(busy_time) / to_seconds(duration);
  }

  MonotonicTime now{1h};
  CongestionWindow window;
};

TEST_F(CongestionWindowTest, FillsLinkAndKeepsQueueShortForAnHour) {
  EXPECT_GT(run_on_link(1h, 1ms), 0.95);
  EXPECT_LT(get_size_bytes(), 200 * kKiB);
}

TEST_F(CongestionWindowTest, AcceptsLongerRoute) {
  run_on_link(1s, 1ms);
  run_on_link(25s, 6ms);
  EXPECT_GT(run_on_link(5s, 6ms), 0.9);
}

TEST_F(CongestionWindowTest, IgnoresJitterAndPauses) {
  for (int count = 0; count < 100; ++count) {
    for (const Duration round_trip : {1ms, 8ms, 5ms, 9ms, 7ms, 1ms, 300ms}) run_round(round_trip);
  }
  EXPECT_GE(get_size_bytes(), CongestionWindow::kMaxQueueingBytes);
}

TEST_F(CongestionWindowTest, QueueThatOftenEmptiesBoundsLargeWindow) {
  for (int count = 0; count < 20; ++count) run_round(1ms);
  ASSERT_EQ(get_size_bytes(), kMaxBytesInFlight);
  for (int count = 0; count < 100; ++count) {
    for (const Duration round_trip : {1ms, 8ms, 8ms}) run_round(round_trip);
  }
  EXPECT_EQ(get_size_bytes(), CongestionWindow::kMaxQueueingBytes);
}

TEST_F(CongestionWindowTest, GrowsAlthoughJitterDelaysAlmostEveryReply) {
  Random random(1);
  window.handle_loss();
  for (int count = 0; count < 1000; ++count) {
    run_round(random.generate_between(0ms, 15ms) + random.generate_between(0ms, 15ms));
  }
  EXPECT_GT(get_size_bytes(), 128 * kKiB);
}

TEST_F(CongestionWindowTest, QueueOfOtherVolumesDoesNotLimitQuietVolume) {
  run_round(1ms, /*is_limited=*/false);
  for (int count = 0; count < 100; ++count) run_round(100ms, /*is_limited=*/false);
  EXPECT_EQ(get_size_bytes(), CongestionWindow::kInitialBytes);
}

TEST_F(CongestionWindowTest, UnusedWindowExpires) {
  for (int count = 0; count < 20; ++count) run_round(1ms);
  ASSERT_EQ(get_size_bytes(), kMaxBytesInFlight);
  window.validate_size(now + 3s);
  EXPECT_EQ(get_size_bytes(), CongestionWindow::kInitialBytes);
}

}  // namespace
}  // namespace buddy
