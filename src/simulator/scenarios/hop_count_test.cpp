// Counts, in simulated time, how often a request crosses between zones. See journal/hops.md.

#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class HopCountTest : public ScenarioTest {
 protected:
  static constexpr Duration kInterZoneDelay = 500us;
  static constexpr Duration kIntraZoneDelay = 50us;
  static constexpr Duration kDiskLatency = 150us;
  static constexpr uint64_t kWriteCount = 101;

  explicit HopCountTest(bool is_direct_acknowledgement_enabled = false) {
    ClusterOptions options = make_options();
    options.is_direct_acknowledgement_enabled = is_direct_acknowledgement_enabled;
    start_cluster(options);
    cluster->run_for(2s);
    cluster->get_frame_monitor().add_observer([this](const ObservedFrame& frame) {
      frame_count += frame.type == FrameType::kClientRequest ||
                             contains_step(frame, ProtocolStep::kClientReply) ||
                             contains_step(frame, ProtocolStep::kAppend) ||
                             contains_step(frame, ProtocolStep::kAppendReply)
                         ? 1
                         : 0;
    });
    get_network().set_conditions({kInterZoneDelay, kInterZoneDelay});
    for (const SimulatedServer* server : {old_primary, old_buddy}) {
      set_disk_conditions(*server, {kDiskLatency, kDiskLatency});
    }
  }

  void place_client_near(const SimulatedServer& server) {
    const LinkConditions conditions{kIntraZoneDelay, kIntraZoneDelay};
    get_network().get_link(get_client().get_host(), server.get_host()).conditions = conditions;
    get_network().get_link(server.get_host(), get_client().get_host()).conditions = conditions;
  }

  int64_t measure_median_write_microseconds() {
    std::vector<Duration> latencies;
    for (uint64_t block = 0; block < kWriteCount; ++block) {
      const MonotonicTime start_time = get_client().get_host().get_time();
      EXPECT_TRUE(cluster->write_blocks(volume, block));
      latencies.push_back(get_client().get_host().get_time() - start_time);
    }
    std::ranges::sort(latencies);
    return latencies[latencies.size() / 2] / 1us;
  }

  uint64_t frame_count = 0;
};

class DirectAcknowledgementTest : public HopCountTest {
 protected:
  DirectAcknowledgementTest() : HopCountTest(true) {}
};

TEST_F(HopCountTest, WriteToRemotePrimaryCrossesZonesFourTimes) {
  EXPECT_NEAR(measure_median_write_microseconds(), (4 * kInterZoneDelay + kDiskLatency) / 1us, 20);
  EXPECT_EQ(frame_count, 4 * kWriteCount);
}

TEST_F(HopCountTest, WriteToLocalPrimaryCrossesZonesTwice) {
  place_client_near(get_primary());
  EXPECT_NEAR(measure_median_write_microseconds(),
              (2 * kInterZoneDelay + 2 * kIntraZoneDelay + kDiskLatency) / 1us, 20);
}

TEST_F(DirectAcknowledgementTest, WriteToRemotePrimaryCrossesZonesThreeTimes) {
  EXPECT_NEAR(measure_median_write_microseconds(), (3 * kInterZoneDelay + kDiskLatency) / 1us, 20);
  EXPECT_EQ(frame_count, 5 * kWriteCount);
}

TEST_F(DirectAcknowledgementTest, WriteToLocalPrimaryCrossesZonesTwice) {
  place_client_near(get_primary());
  EXPECT_NEAR(measure_median_write_microseconds(),
              (2 * kInterZoneDelay + kIntraZoneDelay + kDiskLatency) / 1us, 20);
}

TEST_F(DirectAcknowledgementTest, WriteWithLocalBuddyCrossesZonesTwice) {
  place_client_near(get_buddy());
  EXPECT_NEAR(measure_median_write_microseconds(),
              (2 * kInterZoneDelay + kIntraZoneDelay + kDiskLatency) / 1us, 20);
}

TEST_F(DirectAcknowledgementTest, WriteWaitsForPrimaryDisk) {
  set_disk_conditions(get_primary(), {50ms, 50ms});
  EXPECT_GE(measure_median_write_microseconds(), 50ms / 1us);
}

TEST_F(DirectAcknowledgementTest, ClientThatLosesBuddyFallsBackToPrimary) {
  partition_processes(get_client(), get_buddy());
  const Duration start_time = cluster->get_world().get_time();
  EXPECT_NEAR(measure_median_write_microseconds(), (4 * kInterZoneDelay + kDiskLatency) / 1us, 20);
  EXPECT_LT(cluster->get_world().get_time() - start_time, 500ms);
  EXPECT_EQ(&get_buddy(), old_buddy);
}

}  // namespace
}  // namespace buddy
