// Faults that begin while a client sends nothing. See journal/decisions/idle-connections.md.

#include "rpc/client_messages.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class IdleClientTest : public ScenarioTest {
 protected:
  // The longest stall of a write that follows `inject` after each of several delays.
  Duration measure_first_write(const std::function<void()>& inject, bool expects_new_primary) {
    Duration longest_stall = 0s;
    for (const Duration delay : {0ms, 300ms, 3000ms, 17'000ms, 40'000ms}) {
      start_idle_holder();
      inject();
      cluster->run_for(delay);
      longest_stall = std::max(longest_stall, measure_write(3));
      cluster->run_for(2s);
      EXPECT_EQ(&get_primary() != old_primary, expects_new_primary) << delay / 1ms;
    }
    RecordProperty("longest_stall_milliseconds", static_cast<int>(longest_stall / 1ms));
    return longest_stall;
  }

  void start_idle_holder() {
    start_cluster();
    cluster->run_for(5s);
  }

  Result<> attach_second_client() {
    std::optional<Result<>> outcome;
    get_client(1).attach_volume(volume, cluster->get_volume(volume).name, /*is_forced=*/false,
                                [&](const Result<>& result) { outcome = result; });
    EXPECT_TRUE(cluster->run_until([&] { return outcome.has_value(); }));
    return outcome.value();
  }

  void expect_refusal() {
    const Result<> result = attach_second_client();
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::kAttachedElsewhere);
  }

  void expect_immediate_refusal() {
    const Duration start_time = cluster->get_world().get_time();
    expect_refusal();
    EXPECT_LT(cluster->get_world().get_time() - start_time, 250ms);
  }
};

TEST_F(IdleClientTest, LeavesPrimaryBehindPartitionWithin250Milliseconds) {
  const auto inject = [this] { partition_processes(get_client(), *old_primary); };
  EXPECT_LT(measure_first_write(inject, /*expects_new_primary=*/true), 250ms);
}

TEST_F(IdleClientTest, ReplacesHalfOpenConnectionWithin250Milliseconds) {
  const auto inject = [this] {
    cluster->record_fault("half_open_connection", old_primary->get_name());
    get_network().block_connections(get_client().get_host(), old_primary->get_host());
  };
  EXPECT_LT(measure_first_write(inject, /*expects_new_primary=*/false), 250ms);
}

TEST_F(IdleClientTest, FindsNewPrimaryWithoutControllerByNextHandoverRequest) {
  const auto inject = [this] {
    isolate_from_controllers(get_client());
    cluster->isolate_process(*old_primary);
  };
  EXPECT_LT(measure_first_write(inject, /*expects_new_primary=*/true), 250ms + kHandoverInterval);
  // After the failover has finished, the first handover request suffices.
  start_idle_holder();
  inject();
  cluster->run_for(3s);
  EXPECT_LT(measure_write(3), 250ms);
}

// The client can confirm the cut before the primary's heartbeat is overdue.
TEST_F(IdleClientTest, ComplaintCausesNoSwapWithSilentPrimary) {
  for (Duration phase = 0s; phase < 500ms; phase += 100ms) {
    start_idle_holder();
    cluster->run_for(phase);
    cluster->get_frame_monitor().add_observer([this](const ObservedFrame& frame) {
      EXPECT_FALSE(frame.type == FrameType::kPrepare &&
                   &frame.stream.destination == &old_primary->get_host());
    });
    partition_processes(get_client(), *old_primary);
    partition_processes(*old_buddy, *old_primary);
    EXPECT_TRUE(cluster->write_blocks(volume, 3));
  }
}

TEST_F(IdleClientTest, OutageOfOwnNetworkCausesNoHandover) {
  start_cluster();
  const Epoch epoch = get_epoch();
  for (Duration outage = 100ms; outage < 1500ms; outage += 70ms) {
    // Long enough for the timeouts to fall to their minimum again.
    cluster->run_for(100s);
    cluster->isolate_process(get_client());
    submit_write(3);
    cluster->run_for(outage);
    get_network().heal_partitions();
    ASSERT_TRUE(cluster->write_blocks(volume, 4));
  }
  EXPECT_EQ(get_epoch(), epoch);
}

TEST_F(IdleClientTest, HolderKeepsVolumeByAnsweringProbe) {
  start_idle_holder();
  for (int count = 0; count < 10; ++count) {
    expect_immediate_refusal();
    cluster->run_for(kClientPresenceTimeout + 1s);
  }
}

TEST_F(IdleClientTest, HolderKeepsVolumeAfterBothMembersLosePower) {
  start_idle_holder();
  for (SimulatedServer* server : {old_primary, old_buddy}) server->lose_power();
  for (SimulatedServer* server : {old_primary, old_buddy}) server->start();
  cluster->run_for(2 * kClientPresenceTimeout);
  expect_immediate_refusal();
}

TEST_F(IdleClientTest, HolderKeepsVolumeAfterFirewallDropsItsConnections) {
  for (const Duration delay : {0s, 4s, 10s}) {
    start_idle_holder();
    for (const SimulatedServer* server : {old_primary, old_buddy})
      get_network().block_connections(get_client().get_host(), server->get_host());
    cluster->run_for(delay);
    expect_refusal();
  }
}

// After 1.4 s, TCP would retransmit the probe too late.
TEST_F(IdleClientTest, HolderKeepsVolumeIfProbeMeetsPartition) {
  for (const Duration outage : {1500ms, 2000ms}) {
    start_idle_holder();
    get_network().block_connections(get_client().get_host(), old_primary->get_host());
    partition_processes(get_client(), *old_primary);
    cluster->get_world().schedule(outage, [this] { get_network().heal_partitions(); });
    expect_refusal();
  }
}

TEST_F(IdleClientTest, HolderKeepsVolumeAfterFailoverToBuddyThatLostItsConnection) {
  start_idle_holder();
  get_network().block_connections(get_client().get_host(), old_buddy->get_host());
  cluster->crash_server(*old_primary);
  expect_refusal();
}

TEST_F(IdleClientTest, SilentHolderIsReplacedAfterPresenceTimeout) {
  for (const Duration delay : {Duration(), kClientKeepaliveInterval}) {
    start_idle_holder();
    get_client().lose_power();
    cluster->run_for(delay);
    const Duration start_time = cluster->get_world().get_time();
    EXPECT_TRUE(attach_second_client());
    EXPECT_NEAR(to_seconds(cluster->get_world().get_time() - start_time),
                delay == 0s ? to_seconds(kClientPresenceTimeout) : 0, 0.25);
  }
}

}  // namespace
}  // namespace buddy
