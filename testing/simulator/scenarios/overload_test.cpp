// Load above the capacity of the network or the disks. See journal/decisions/overload.md.

#include "rpc/peer_messages.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class OverloadTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kQueueDepth = 128;

  void start_volumes(size_t volume_count, uint64_t seed = 1, uint32_t server_count = 4) {
    ClusterOptions options = make_options(900, server_count);
    options.seed = seed;
    options.io_timeout = 30min;
    start_cluster(options);
    cluster->set_sample_probabilities(0, 0);
    unfinished_count = 0;
    volumes = {volume};
    while (volumes.size() < volume_count) {
      ASSERT_TRUE(cluster->write_blocks(volumes.emplace_back(cluster->create_volume()), 0));
    }
    cluster->run_for(2s);
  }

  // Applies to the links among the client and the servers.
  void set_data_link_conditions(const LinkConditions& conditions) {
    cluster->record_fault("link_conditions", "data");
    std::vector<const SimulatedHost*> hosts = {&get_client().get_host()};
    for (const SimulatedServer& server : cluster->get_servers())
      hosts.push_back(&server.get_host());
    for (const SimulatedHost* source : hosts) {
      for (const SimulatedHost* destination : hosts) {
        get_network().get_link(*source, *destination).conditions = conditions;
      }
    }
  }

  // Submits kQueueDepth one-block writes to each volume.
  void submit_burst() {
    for (uint64_t block = 0; block < kQueueDepth; ++block) {
      for (const VolumeId id : volumes) {
        ++unfinished_count;
        get_client().submit_request(id, VolumeHistory::Kind::kWrite, block * kSectorsPerBlock,
                                    kSectorsPerBlock, [this](const Result<>& result) {
                                      EXPECT_TRUE(result);
                                      --unfinished_count;
                                    });
      }
    }
  }

  [[nodiscard]] bool wait_for_writes(Duration timeout) {
    return cluster->run_until([this] { return unfinished_count == 0; }, timeout);
  }

  std::vector<VolumeId> volumes;
  size_t unfinished_count = 0;
};

TEST_F(OverloadTest, BurstOnSaturatedNetworkFinishes) {
  constexpr size_t kVolumeCount = 16;
  constexpr uint64_t kBytesPerSecond = 512 * kKiB;
  // Each block crosses the shared queue twice.
  constexpr Duration kTransferTime =
      1s * (2 * kVolumeCount * kQueueDepth * kBlockBytes) / kBytesPerSecond;
  for (uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    start_volumes(kVolumeCount, seed);
    set_data_link_conditions({.bytes_per_second = kBytesPerSecond, .is_queue_shared = true});
    submit_burst();
    ASSERT_TRUE(wait_for_writes(kTransferTime * 3 / 2)) << "unfinished_count=" << unfinished_count;
  }
}

TEST_F(OverloadTest, QueueOfSecondsClosesNoConnection) {
  start_volumes(16);
  size_t new_session_count = 0;
  cluster->get_frame_monitor().add_observer([&](const ObservedFrame& frame) {
    if (frame.type == Join::kType || frame.type == ClientHello::kType) ++new_session_count;
  });
  set_data_link_conditions({.bytes_per_second = 512 * kKiB, .is_queue_shared = true});
  submit_burst();
  cluster->run_for(10s);
  EXPECT_EQ(new_session_count, 0U);
}

TEST_F(OverloadTest, PrepareOutlastsASilenceOfALinkThatWasLagging) {
  start_volumes(6);
  // An attempt may then take 3 s, and a link is unreachable after 2 s.
  set_data_link_conditions({.minimum_delay = 380ms, .maximum_delay = 380ms});
  cluster->run_for(10s);
  size_t prepare_count = 0;
  cluster->get_frame_monitor().add_observer([&](const ObservedFrame& frame) {
    if (frame.type == Prepare::kType) ++prepare_count;
  });
  cluster->add_step_trigger(ProtocolStep::kPrepare, 0s,
                            [this](SimulatedHost& proposer, SimulatedHost& candidate) {
                              get_network().block_link(candidate, proposer);
                              cluster->get_world().schedule(2300ms, [this, &candidate, &proposer] {
                                get_network().unblock_link(candidate, proposer);
                              });
                            });
  cluster->create_volume();
  EXPECT_EQ(prepare_count, 1U);
}

// Earlier versions of the rules failed with these seeds.
TEST_F(OverloadTest, BurstOnSaturatedNetworkCausesNoReconfiguration) {
  for (const uint64_t seed : {1, 14, 15, 56, 102, 284}) {
    SCOPED_TRACE(seed);
    start_volumes(16, seed);
    const uint64_t initial_count = get_counter("control.configuration");
    set_data_link_conditions({.bytes_per_second = 512 * kKiB, .is_queue_shared = true});
    submit_burst();
    ASSERT_TRUE(wait_for_writes(10min));
    EXPECT_EQ(get_counter("control.configuration"), initial_count);
  }
}

TEST_F(OverloadTest, CongestionOfEveryLinkCausesNoReconfiguration) {
  start_volumes(16, /*seed=*/1, /*server_count=*/6);
  const uint64_t initial_count = get_counter("control.configuration");
  for (int round = 0; round < 5; ++round) {
    set_data_link_conditions({.minimum_delay = 220ms, .maximum_delay = 250ms});
    cluster->run_for(3s);
    set_data_link_conditions({});
    cluster->run_for(1s);
  }
  EXPECT_EQ(get_counter("control.configuration"), initial_count);
}

TEST_F(OverloadTest, SlowDisksDoNotLimitWritesInFlight) {
  start_volumes(1);
  for (const SimulatedServer& server : cluster->get_servers()) {
    set_disk_conditions(server, {.minimum_latency = 500ms, .maximum_latency = 500ms});
  }
  for (int round = 0; round < 5; ++round) {
    submit_burst();
    ASSERT_TRUE(wait_for_writes(2s));
  }
}

TEST_F(OverloadTest, LargeWriteKeepsStallBoundAfterRoundTripRises) {
  for (const Duration delay : {15ms, 50ms, 100ms}) {
    start_volumes(1);
    set_data_link_conditions({.minimum_delay = delay, .maximum_delay = delay});
    cluster->run_for(10s);
    const Duration start_time = cluster->get_world().get_time();
    ASSERT_TRUE(
        cluster->execute_io(volume, VolumeHistory::Kind::kWrite, 0, 2 * kMiB / kSectorBytes));
    EXPECT_LT(cluster->get_world().get_time() - start_time, 5s);
  }
}

TEST_F(OverloadTest, LargeWriteMeetsShortTimeoutAfterRoundTripRises) {
  ClusterOptions options = make_options();
  options.io_timeout = 2s;
  start_cluster(options);
  set_data_link_conditions({.minimum_delay = 15ms, .maximum_delay = 15ms});
  cluster->run_for(10s);
  const Duration start_time = cluster->get_world().get_time();
  ASSERT_TRUE(cluster->execute_io(volume, VolumeHistory::Kind::kWrite, 0, 2 * kMiB / kSectorBytes));
  EXPECT_LT(cluster->get_world().get_time() - start_time, options.io_timeout);
}

TEST_F(OverloadTest, LongRoundTripDoesNotLimitWritesInFlight) {
  start_volumes(1);
  set_data_link_conditions({.minimum_delay = 125ms, .maximum_delay = 125ms});
  for (int round = 0; round < 10; ++round) {
    submit_burst();
    ASSERT_TRUE(wait_for_writes(1s));
  }
}

}  // namespace
}  // namespace buddy
