#include "client/flow_control.h"

#include <deque>

#include <gtest/gtest.h>

#include "health/stall_bound.h"
#include "simulator/simulated_world.h"

namespace buddy {
namespace {

// A volume with an endless backlog of reads, behind one link.
class FlowControlTest : public testing::Test {
 protected:
  struct Attempt {
    RequestPart part;
    MonotonicTime reply_time;
  };

  // Returns the bytes that the windows admit now.
  uint64_t send_parts(const std::function<Duration()>& get_round_trip) {
    const MonotonicTime now = host.get_time();
    uint64_t sent_bytes = 0;
    while (attempts.size() < queue_depth && control.check_window(request, now) &&
           control.get_pacing_delay(request, now) == 0s) {
      RequestPart part{
          .request = requests.begin(),
          .operation = Operation::kRead,
          .length_bytes = std::min(request.length_bytes, control.get_part_bytes(request, now)),
          .send_time = now};
      control.add_attempt(part);
      link_free_time =
          std::max(link_free_time, now) + part.length_bytes * Duration(1s) / link_bytes_per_second;
      max_queue_delay = std::max(max_queue_delay, link_free_time - now);
      attempts.push_back({part, link_free_time + get_round_trip()});
      sent_bytes += part.length_bytes;
    }
    return sent_bytes;
  }

  void receive_replies() {
    for (; !attempts.empty() && attempts.front().reply_time <= host.get_time();
         attempts.pop_front()) {
      control.finish_attempt(attempts.front().part);
      control.handle_reply(attempts.front().part, {}, host.get_time());
    }
  }

  // Returns the share of the link's capacity that was used.
  double run_load(Duration duration, const std::function<Duration()>& get_round_trip) {
    uint64_t sent_bytes = 0;
    max_queue_delay = {};
    for (const MonotonicTime end_time = host.get_time() + duration; host.get_time() < end_time;) {
      receive_replies();
      sent_bytes += send_parts(get_round_trip);
      world.run_for(100us);
    }
    return static_cast<double>(sent_bytes) / link_bytes_per_second / to_seconds(duration);
  }

  double run_load(Duration duration, Duration round_trip) {
    return run_load(duration, [round_trip] { return round_trip; });
  }

  SimulatedWorld world;
  Runtime& host = world.add_host("client");
  FlowControl::SharedState shared{host};
  FlowControl control{shared};
  RequestList requests{1};
  VolumeRequest& request = requests.front() = {
      .operation = Operation::kRead, .length_bytes = kMiB, .deadline = MonotonicTime::max()};
  std::deque<Attempt> attempts;
  size_t queue_depth = kMaxRequestsInFlight;
  uint64_t link_bytes_per_second = 100 * kMiB;
  MonotonicTime link_free_time{};
  Duration max_queue_delay{};
};

TEST_F(FlowControlTest, FillsLinkWithShortQueue) {
  run_load(2 * BaseDelay::kPeriod, 1ms);
  EXPECT_GT(run_load(1min, 1ms), 0.95);
  EXPECT_LT(max_queue_delay, 5ms);
}

TEST_F(FlowControlTest, AcceptsLongerRoute) {
  run_load(1s, 1ms);
  run_load(4 * BaseDelay::kPeriod, 10ms);
  EXPECT_GT(run_load(BaseDelay::kPeriod, 10ms), 0.9);
}

TEST_F(FlowControlTest, JitterDoesNotCollapseWindow) {
  const auto get_round_trip = [this] { return 3ms + world.get_random().generate_exponential(3ms); };
  run_load(2s, get_round_trip);
  EXPECT_GT(run_load(20s, get_round_trip), 0.9);
}

TEST_F(FlowControlTest, OrdinaryGuestIgnoresStandingQueueBelowOverload) {
  request.length_bytes = FlowControl::kMaxOrdinaryRequestBytes;
  run_load(1s, 1ms);
  EXPECT_GT(run_load(3s, 40ms) * link_bytes_per_second, 3000 * request.length_bytes);
}

TEST_F(FlowControlTest, OrdinaryGuestIgnoresShortSlowdown) {
  request.length_bytes = kBlockBytes;
  run_load(3s, 80ms);
  const size_t attempt_count = attempts.size();
  run_load(900ms, 250ms);
  EXPECT_GE(attempts.size(), attempt_count);
}

TEST_F(FlowControlTest, OrdinaryGuestYieldsToOverload) {
  request.length_bytes = kBlockBytes;
  link_bytes_per_second = 2 * kMiB;
  run_load(10s, 1ms);
  EXPECT_GT(run_load(1min, 1ms), 0.9);
  EXPECT_LT(max_queue_delay, 250ms);
}

TEST_F(FlowControlTest, AcceptsSlowestPromisedPath) {
  request.length_bytes = kBlockBytes;
  run_load(1s, 1ms);
  for (int count = 0; count < 20; ++count) {
    EXPECT_GT(run_load(8s, 800ms) * link_bytes_per_second,
              FlowControl::kOverloadLimits.min_bytes_per_second / 2);
  }
  EXPECT_EQ(attempts.size(), kMaxRequestsInFlight);
}

// The window of a guest with few requests in flight shrinks below its minimum rate, as on a starved
// host.
TEST_F(FlowControlTest, BurstAfterADecreaseGetsTheMinimumRate) {
  request.length_bytes = kBlockBytes;
  queue_depth = 1;
  run_load(2s, 4ms);
  // The requests of a guest that sends 12 per second overlap.
  for (int count = 0; count < 36; ++count) {
    queue_depth = attempts.size() + 1;
    send_parts([] { return 250ms; });
    world.run_for(83ms);
    receive_replies();
  }
  queue_depth = 128;
  EXPECT_GE(run_load(3s, 250ms) * link_bytes_per_second * 3, 128 * kBlockBytes);
}

TEST_F(FlowControlTest, UnusedWindowExpires) {
  run_load(1s, 20ms);
  world.run_for(100ms);
  receive_replies();
  EXPECT_EQ(shared.bulk_excess_bytes + shared.overload_excess_bytes, 0U);
  world.run_for(30s);
  EXPECT_EQ(send_parts([] { return 1ms; }),
            FlowControl::kBulkLimits.initial_bytes + FlowControl::kBulkLimits.client_burst_bytes);
}

TEST_F(FlowControlTest, LossSuspendsBursts) {
  request.length_bytes = kBlockBytes;
  const uint64_t burst_bytes = send_parts([] { return 1h; });
  world.run_for(2s);
  for (Attempt& attempt : attempts) control.finish_attempt(attempt.part);
  attempts.clear();
  // The window passes its initial size, and at most doubles per round trip.
  for (int round = 0; round < 6; ++round) {
    EXPECT_LE(send_parts([] { return 100ms; }), kBlockBytes << round);
    world.run_for(200ms);
    receive_replies();
  }
  world.run_for(30s);
  EXPECT_EQ(send_parts([] { return 1ms; }), burst_bytes);
}

TEST_F(FlowControlTest, LateRefusalIsALossOnlyIfALinkIsSlow) {
  request.length_bytes = kBlockBytes;
  for (const Duration round_trip : {kMaxRoundTrip, 2 * kMaxRoundTrip}) {
    send_parts([] { return 1h; });
    world.run_for(3s);
    const ClientReply refusal{.status = ReplyStatus::kUnavailable,
                              .server_time = 3s - kMaxRoundTrip,
                              .buddy_round_trip = round_trip};
    for (Attempt& attempt : attempts) control.finish_attempt(attempt.part, refusal);
    attempts.clear();
    EXPECT_EQ(send_parts([] { return 1h; }) == kBlockBytes, round_trip > kMaxRoundTrip);
  }
}

TEST_F(FlowControlTest, SendsOneBlockAfterLoss) {
  send_parts([] { return 1h; });
  world.run_for(2s);
  for (Attempt& attempt : attempts) control.finish_attempt(attempt.part);
  EXPECT_EQ(send_parts([] { return 1ms; }), kBlockBytes);
}

}  // namespace
}  // namespace buddy
