#include "health/channel_monitor.h"

#include <gtest/gtest.h>

#include "simulator/simulated_world.h"

namespace buddy {
namespace {

constexpr Duration kMinTimeout = ChannelMonitor::kLimits.min_timeout;
// It outlasts a retransmission and four round trips of 1 ms.
constexpr Duration kMinBusyTimeout = 224ms;

// The peer echoes each ping after round_trip, unless it is silent.
class ChannelMonitorTest : public testing::Test, public ChannelMonitor::Owner {
 protected:
  ChannelMonitorTest() {
    send_ping();
    world.run_for(1s);
  }

  MonotonicTime get_last_receive_time() const override { return receive_time; }
  void handle_health_change() override {
    failure_count += monitor.get_health() == Health::kUnreachable ? 1 : 0;
  }
  void send_ping() override {
    ++ping_count;
    const MonotonicTime ping_time = monitor.record_ping();
    if (is_silent) return;
    const auto echo = [this, ping_time] {
      receive_time = host.get_time();
      monitor.record_echo(ping_time);
    };
    world.schedule(round_trip, echo, &host.get_event_group());
  }

  // Sends `count` requests, each of which is answered after `latency` and followed by `pause`.
  void exchange_requests(int count, Duration latency, Duration pause) {
    for (int index = 0; index < count; ++index) {
      const MonotonicTime send_time = host.get_time();
      monitor.set_waiting(true);
      world.run_for(latency);
      receive_time = host.get_time();
      monitor.record_reply(send_time, latency);
      monitor.set_waiting(false);
      world.run_for(pause);
    }
  }

  Duration measure_detection() {
    is_silent = true;
    monitor.set_waiting(true);
    const Duration start_time = world.get_time();
    EXPECT_TRUE(
        world.run_until([this] { return monitor.get_health() == Health::kUnreachable; }, 5s));
    return world.get_time() - start_time;
  }

  SimulatedWorld world{1};
  SimulatedHost& host = world.add_host("host");
  ChannelMonitor monitor{host, *this, 200ms};
  Duration round_trip = 1ms;
  bool is_silent = false;
  MonotonicTime receive_time = MonotonicTime::min();
  int ping_count = 0;
  int failure_count = 0;
};

TEST_F(ChannelMonitorTest, SilenceCountsFromTheRequest) {
  world.run_for(50ms);
  EXPECT_EQ(measure_detection(), kMinBusyTimeout);
}

TEST_F(ChannelMonitorTest, SlowPeerThatEchoesStaysHealthy) {
  monitor.set_waiting(true);
  world.run_for(1min);
  EXPECT_EQ(failure_count, 0);
}

TEST_F(ChannelMonitorTest, IdleChannelSendsOnePingPerInterval) {
  ping_count = 0;
  world.run_for(10s);
  EXPECT_NEAR(ping_count, 50, 1);
}

TEST_F(ChannelMonitorTest, AnsweredRequestsCauseNoWakeUp) {
  exchange_requests(1, 1ms, 100ms);
  const uint64_t event_count = world.get_event_count();
  exchange_requests(100, 1ms, 100ms);
  EXPECT_EQ(world.get_event_count(), event_count);
}

TEST_F(ChannelMonitorTest, TimelyRepliesReplacePings) {
  ping_count = 0;
  exchange_requests(100, 1ms, 150ms);
  EXPECT_EQ(ping_count, 0);
  EXPECT_EQ(measure_detection(), kMinBusyTimeout);
}

TEST_F(ChannelMonitorTest, QueuedRequestsNeitherReplacePingsNorRaiseTheTimeout) {
  ping_count = 0;
  exchange_requests(100, 45ms, 0ms);
  EXPECT_GE(ping_count, 8);
  EXPECT_LE(measure_detection(), kMinBusyTimeout);
}

TEST_F(ChannelMonitorTest, RepliesToOldRequestsDoNotHideOneWayCut) {
  const MonotonicTime cut_time = host.get_time();
  is_silent = true;
  monitor.set_waiting(true);
  while (host.get_time() < cut_time + kMaxDetectionTime + 3 * kMinTimeout) {
    receive_time = host.get_time();
    monitor.record_reply(cut_time, 1ms);
    world.run_for(20ms);
  }
  EXPECT_EQ(monitor.get_health(), Health::kUnreachable);
}

TEST_F(ChannelMonitorTest, TimeoutRisesWithTheRoundTrip) {
  round_trip = 100ms;
  world.run_for(1s);
  round_trip = 350ms;
  world.run_for(10s);
  EXPECT_EQ(failure_count, 0);
  EXPECT_EQ(monitor.get_health(), Health::kHealthy);
}

TEST_F(ChannelMonitorTest, TimeoutFallsOnQuietNetwork) {
  round_trip = 100ms;
  world.run_for(1s);
  round_trip = 1ms;
  world.run_for(2 * HealthEstimator::kDelayWindow);
  EXPECT_LE(measure_detection(), kMinBusyTimeout);
}

TEST_F(ChannelMonitorTest, LatePeerIsDegradedUntilItRecovers) {
  round_trip = 500ms;
  world.run_for(3s);
  EXPECT_EQ(monitor.get_health(), Health::kDegraded);
  round_trip = 1ms;
  world.run_for(2s);
  EXPECT_EQ(monitor.get_health(), Health::kHealthy);
}

TEST_F(ChannelMonitorTest, DegradedPeerMayAnswerAfterTheMaxTimeout) {
  round_trip = 500ms;
  world.run_for(3s);
  failure_count = 0;
  round_trip = ChannelMonitor::kLimits.max_timeout * 3 / 2;
  world.run_for(10s);
  EXPECT_EQ(failure_count, 0);
}

TEST_F(ChannelMonitorTest, SilenceOfDegradedPeerIsDetectedInTime) {
  round_trip = 500ms;
  world.run_for(3s);
  // The last echo is still on its way.
  EXPECT_LE(measure_detection(), round_trip + kMaxDetectionTime);
  EXPECT_EQ(monitor.get_detection_time(), kMaxDetectionTime);
}

TEST_F(ChannelMonitorTest, DegradedPeerThatSendsButDoesNotEchoIsDetectedInTime) {
  round_trip = 500ms;
  world.run_for(3s);
  is_silent = true;
  for (Duration time = 0s; time <= round_trip + kMaxDetectionTime; time += 100ms) {
    receive_time = host.get_time();
    world.run_for(100ms);
  }
  EXPECT_EQ(monitor.get_health(), Health::kUnreachable);
}

TEST_F(ChannelMonitorTest, HandshakeAtTheRoundTripLimitIsNoRecovery) {
  is_silent = true;
  for (const Duration delay : {kMaxHandshakeTime, 2 * kMaxHandshakeTime}) {
    ChannelMonitor connecting(host, *this, 200ms);
    world.run_for(delay);
    connecting.record_echo(host.get_time() - kMaxRoundTrip);
    EXPECT_EQ(connecting.has_just_recovered(), delay > kMaxHandshakeTime);
  }
}

TEST_F(ChannelMonitorTest, OwnPauseIsNoFailure) {
  for (int count = 0; count < 20; ++count) {
    send_ping();
    host.pause();
    world.run_for(3s);
    host.resume();
    world.run_for(1s);
  }
  EXPECT_EQ(failure_count, 0);
}

TEST_F(ChannelMonitorTest, RefusedConnectionIsFailureUntilTheNextEcho) {
  monitor.record_refusal();
  receive_time = host.get_time();
  EXPECT_EQ(monitor.get_health(), Health::kUnreachable);
  send_ping();
  world.run_for(2 * round_trip);
  EXPECT_EQ(monitor.get_health(), Health::kHealthy);
}

}  // namespace
}  // namespace buddy
