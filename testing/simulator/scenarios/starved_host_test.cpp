// The servers of one machine share its processor time for packets, so the connections, pings and
// reports that a delay causes lengthen that delay. See
// journal/bugs/recovery/overload-outlasts-its-cause.md.

#include "simulator/scenarios/stall_fixture.h"

namespace buddy {
namespace {

class StarvedHostTest : public StallTest {
 protected:
  static constexpr uint32_t kServerCount = 60;
  static constexpr uint32_t kMachineCount = 6;
  static constexpr size_t kVolumeCount = 300;
  static constexpr int64_t kWritesPerSecond = 300;

  // Half of each machine's time is in use afterwards.
  StarvedHostTest() {
    ClusterOptions options{.server_count = kServerCount, .host_count = kMachineCount};
    options.io_timeout = 30min;
    options.settings.set_is_rebalance_enabled(false);
    start_cluster(options);
    cluster->set_sample_probabilities(0, 0);
    for (volumes = {volume}; volumes.size() < kVolumeCount;)
      EXPECT_TRUE(cluster->write_blocks(volumes.emplace_back(cluster->create_volume()), 0));
    for (uint32_t machine = 0; machine < kMachineCount; ++machine) {
      std::vector<const SimulatedHost*> hosts;
      for (uint32_t index = machine; index < kServerCount; index += kMachineCount)
        hosts.push_back(&cluster->get_servers()[index].get_host());
      processors.push_back(&get_network().add_packet_processor(hosts, 0s));
    }
    run_load(2s);
    for (PacketProcessor* processor : processors)
      processor->segment_time = Duration(1s) / processor->segment_count;
  }

  // Returns the longest latency of the writes that finish meanwhile.
  Duration run_load(Duration duration) {
    constexpr Duration kInterval = Duration(1s) / kWritesPerSecond;
    max_latency = 0s;
    for (int64_t count = duration / kInterval; count > 0 && cluster->get_verdict(); --count) {
      const uint64_t block = write_count++ / kVolumeCount;
      get_client().submit_request(
          volumes[write_count % kVolumeCount], VolumeHistory::Kind::kWrite,
          block * kSectorsPerBlock, kSectorsPerBlock,
          [this, start_time = cluster->get_world().get_time()](const Result<>& result) {
            EXPECT_TRUE(result);
            ++finished_count;
            max_latency = std::max(max_latency, cluster->get_world().get_time() - start_time);
          });
      cluster->run_for(kInterval);
      // StallChecker does not know the processors' queues.
      clear_stall_violation();
    }
    return max_latency;
  }

  // The first `machine_count` machines have a quarter of their speed for 10 s.
  void expect_overload_to_end(size_t machine_count) {
    const std::span starved(processors.data(), machine_count);
    for (PacketProcessor* processor : starved) processor->segment_time *= 4;
    ASSERT_GT(run_load(10s), kMaxDetectionTime);
    for (PacketProcessor* processor : starved) processor->segment_time /= 4;
    run_load(kStallBound);
    check_known_miss(run_load(3s) / 1ms, kMaxRoundTrip / 1ms, /*max_ratio=*/3,
                     "rejoins are paced by the event loops' load, and not by the packets' queue");
    EXPECT_LT(write_count - finished_count, uint64_t{kWritesPerSecond} / 4);
  }

  std::vector<VolumeId> volumes;
  std::vector<PacketProcessor*> processors;
  uint64_t write_count = 0;
  uint64_t finished_count = 0;
  Duration max_latency{};
};

TEST_F(StarvedHostTest, OverloadOfTwoMachinesEndsWithItsCause) {
  expect_overload_to_end(/*machine_count=*/2);
}

TEST_F(StarvedHostTest, OverloadOfEveryMachineEndsWithItsCause) {
  const uint64_t connection_count = get_network().get_connection_count();
  const uint64_t configuration_count = get_counter("control.configuration");
  expect_overload_to_end(kMachineCount);
  // One search takes 50 connections.
  check_known_miss(get_network().get_connection_count() - connection_count, uint64_t{49},
                   /*max_ratio=*/20, "the overload makes servers open new links on most seeds");
  EXPECT_LT(get_counter("control.configuration") - configuration_count, kVolumeCount / 20);
}

}  // namespace
}  // namespace buddy
