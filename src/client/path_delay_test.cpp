#include "client/path_delay.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

class PathDelayTest : public testing::Test {
 protected:
  // Sends one attempt, and advances to its reply.
  void run_round_trip(Duration network_time, bool is_window_minimal = false) {
    path_delay.record_attempt(reply_time, now);
    path_delay.add_sample({network_time, now, now + network_time, is_window_minimal});
    reply_time = now += network_time;
  }

  bool is_paused() const { return path_delay.is_paused(reply_time, now); }

  void run_until_probe() {
    ASSERT_NO_FATAL_FAILURE(run_until_pause());
    now += 1200ms;
    ASSERT_FALSE(is_paused());
  }

  void run_until_pause() {
    run_round_trip(1200ms);
    ASSERT_FALSE(is_paused());
    run_round_trip(1200ms);
    ASSERT_TRUE(is_paused());
  }

  PathDelay path_delay;
  MonotonicTime now{1h};
  MonotonicTime reply_time{};
};

TEST_F(PathDelayTest, LateProbeSetsTheDelayUntilAFasterReply) {
  run_until_probe();
  run_round_trip(1150ms);
  EXPECT_EQ(path_delay.get_delay(), 1150ms);
  EXPECT_EQ(path_delay.get_increase_time(), now);
  EXPECT_FALSE(is_paused());
  run_round_trip(1ms);
  EXPECT_EQ(path_delay.get_delay(), 1ms);
}

TEST_F(PathDelayTest, TimelyProbeEndsThePauseAndPostponesTheNextOne) {
  run_until_probe();
  run_round_trip(10ms);
  EXPECT_EQ(path_delay.get_delay(), 0s);
  const MonotonicTime retry_time = now + PathDelay::kRetryInterval;
  while (now < retry_time) {
    EXPECT_FALSE(is_paused());
    run_round_trip(1200ms);
  }
  EXPECT_TRUE(is_paused());
}

TEST_F(PathDelayTest, DrainingQueueNeedsAnotherProbe) {
  run_round_trip(2s);
  run_round_trip(2s);
  now += 2s;
  run_round_trip(1200ms);
  EXPECT_EQ(path_delay.get_delay(), 0s);
  run_round_trip(1200ms);
  EXPECT_EQ(path_delay.get_delay(), 1200ms);
}

TEST_F(PathDelayTest, AttemptOfAnUnavailableVolumeIsNoProbe) {
  run_until_probe();
  path_delay.record_attempt(/*last_reply_time=*/MonotonicTime::min(), now);
  EXPECT_FALSE(is_paused());
}

TEST_F(PathDelayTest, OneProbeIsSentAndNotAwaitedForLong) {
  run_until_probe();
  path_delay.record_attempt(reply_time, now);
  EXPECT_TRUE(is_paused());
  now += 2s;
  EXPECT_FALSE(is_paused());
}

TEST_F(PathDelayTest, VolumeWithoutALateReplyNeverPauses) {
  const MonotonicTime earlier_reply_time = now;
  run_until_pause();
  EXPECT_FALSE(path_delay.is_paused(earlier_reply_time, now));
}

TEST_F(PathDelayTest, BacklogOfOneConnectionIsNoRise) {
  const MonotonicTime send_time = now;
  run_round_trip(1200ms);
  path_delay.add_sample({2s, send_time, send_time + 2s});
  run_round_trip(1200ms);
  EXPECT_TRUE(is_paused());
}

TEST_F(PathDelayTest, GradualRiseIsProbedOnlyAtAMinimalWindow) {
  for (const Duration network_time : {1100ms, 1500ms}) run_round_trip(network_time);
  for (int count = 0; count < 10; ++count) {
    run_round_trip(2s);
    EXPECT_FALSE(is_paused());
  }
  run_round_trip(2s, /*is_window_minimal=*/true);
  EXPECT_TRUE(is_paused());
}

}  // namespace
}  // namespace buddy
