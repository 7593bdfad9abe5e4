// Counts, in simulated time, how often a request crosses between zones. See
// journal/decisions/hops.md.

#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class HopCountTest : public ScenarioTest {
 protected:
  static constexpr Duration kInterZoneDelay = 500us;
  static constexpr Duration kIntraZoneDelay = 50us;
  static constexpr Duration kDiskLatency = 150us;

  HopCountTest() {
    start_cluster();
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
    for (uint64_t block = 0; block < 101; ++block) {
      const MonotonicTime start_time = get_client().get_host().get_time();
      EXPECT_TRUE(cluster->write_blocks(volume, block));
      latencies.push_back(get_client().get_host().get_time() - start_time);
    }
    std::ranges::sort(latencies);
    return latencies[latencies.size() / 2] / 1us;
  }
};

TEST_F(HopCountTest, WriteToRemotePrimaryCrossesZonesFourTimes) {
  EXPECT_NEAR(measure_median_write_microseconds(), (4 * kInterZoneDelay + kDiskLatency) / 1us, 20);
}

TEST_F(HopCountTest, WriteToLocalPrimaryCrossesZonesTwice) {
  place_client_near(get_primary());
  EXPECT_NEAR(measure_median_write_microseconds(),
              (2 * kInterZoneDelay + 2 * kIntraZoneDelay + kDiskLatency) / 1us, 20);
}

}  // namespace
}  // namespace buddy
