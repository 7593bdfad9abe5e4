// Counts, in simulated time, the steps for which a planned operation stops a volume's writes. See
// journal/decisions/planned-handover.md.

#include "rpc/peer_messages.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class HandoverStallTest : public ScenarioTest {
 protected:
  static constexpr Duration kHopDelay = 1ms;
  static constexpr Duration kDiskLatency = 4ms;
  static constexpr Duration kLogLatency = 1ms;
  static constexpr Duration kPrepareDuration = 2 * kHopDelay + kDiskLatency;
  // The commit may wait for one earlier append to the control log.
  static constexpr Duration kCommitDuration = 2 * kHopDelay + 2 * kLogLatency;
  static constexpr Duration kWriteDuration = 4 * kHopDelay + kDiskLatency;

  // Writes to the last of `volume_count` volumes without pause.
  void start_load(size_t volume_count) {
    ClusterOptions options = make_options(/*wait_seconds=*/900, /*server_count=*/3);
    options.settings.set_server_bytes_per_second(100 * kMiB);
    options.settings.set_is_rebalance_enabled(true);
    start_cluster(options);
    for (size_t count = 1; count < volume_count; ++count) volume = cluster->create_volume(kMiB);
    EXPECT_TRUE(cluster->write_blocks(volume, 0));
    cluster->set_sample_probabilities(/*for_acknowledgements=*/0.01, /*for_records=*/0);
    get_network().set_conditions({kHopDelay, kHopDelay});
    cluster->get_log().set_conditions({kLogLatency, kLogLatency});
    for (const SimulatedServer& server : cluster->get_servers()) {
      set_disk_conditions(server, {kDiskLatency, kDiskLatency});
    }
    cluster->get_frame_monitor().add_observer([this](const ObservedFrame& frame) {
      const auto leave = frame.decode_header<Leave>();
      if (!leave || leave->volume != volume || leave->epoch != get_epoch() || stop_time) return;
      stop_time = cluster->get_world().get_time();
      stopped_epoch = leave->epoch;
    });
    write_repeatedly();
    cluster->run_for(1s);
  }

  void write_repeatedly() {
    get_client().submit_request(volume, VolumeHistory::Kind::kWrite, 0, kSectorsPerBlock,
                                [this](const Result<>& result) {
                                  EXPECT_TRUE(result);
                                  record_success();
                                  write_repeatedly();
                                });
  }

  void record_success() {
    if (!stop_time || get_epoch() == stopped_epoch) return;
    stall_microseconds.push_back((cluster->get_world().get_time() - *stop_time) / 1us);
    stop_time.reset();
  }

  void stop_server(SimulatedServer& server) {
    server.shut_down();
    ASSERT_TRUE(cluster->run_until([&] { return !server.is_running(); }));
    cluster->run_for(1s);
  }

  void expect_minimal_stalls(size_t min_handover_count, Duration queueing_delay = {}) {
    EXPECT_GE(stall_microseconds.size(), min_handover_count);
    for (const int64_t stall : stall_microseconds) {
      EXPECT_LE(stall,
                (kPrepareDuration + kCommitDuration + kWriteDuration + queueing_delay) / 1us);
    }
  }

  // When a member left the epoch. It is reset by the first success in a later one.
  std::optional<Duration> stop_time;
  Epoch stopped_epoch{};
  std::vector<int64_t> stall_microseconds;
};

TEST_F(HandoverStallTest, RestartOfEachMemberCostsOnePrepareAndOneCommit) {
  start_load(1);
  for (SimulatedServer* server : {old_buddy, old_primary}) {
    stop_server(*server);
    server->start();
    ASSERT_TRUE(wait_until_synchronized());
  }
  expect_minimal_stalls(4);
}

TEST_F(HandoverStallTest, CommitsOfManyVolumesAreNotDelayedForBatching) {
  start_load(120);
  // The survivor receives one grant for each of these.
  ASSERT_GE(std::ranges::count_if(cluster->get_state().volumes,
                                  [&](const auto& entry) {
                                    const Volume& written = cluster->get_volume(volume);
                                    return entry.second.is_member(written.primary) &&
                                           entry.second.is_member(written.buddy);
                                  }),
            30);
  stop_server(get_primary());
  // A disk write may wait for that of the other volumes.
  expect_minimal_stalls(1, kDiskLatency);
}

TEST_F(HandoverStallTest, PairServesWhileConnectionToCandidateOpens) {
  start_load(1);
  for (const SimulatedServer& server : cluster->get_servers()) {
    if (!is_member(server))
      get_network().reset_connections(old_primary->get_host(), &server.get_host());
  }
  cluster->run_for(2 * kHopDelay);
  stop_server(*old_buddy);
  expect_minimal_stalls(1);
}

TEST_F(HandoverStallTest, DrainCostsOnePrepareAndOneCommitPerStep) {
  start_load(1);
  ASSERT_TRUE(set_mode(*old_primary, proto::MODE_DRAINING));
  ASSERT_TRUE(cluster->run_until([&] { return find_copy(*old_primary) == nullptr; }));
  expect_minimal_stalls(2);
}

TEST_F(HandoverStallTest, ReturnAfterOutageCostsOnePrepareAndOneCommit) {
  start_load(1);
  cluster->isolate_process(*old_buddy);
  cluster->run_for(5s);
  stall_microseconds.clear();
  get_network().heal_partitions();
  ASSERT_TRUE(wait_until_synchronized());
  expect_minimal_stalls(1);
}

}  // namespace
}  // namespace buddy
