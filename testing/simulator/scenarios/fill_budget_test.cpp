// Small fill frames on saturated links. BudgetChecker counts their headers and acknowledgements.

#include <functional>
#include <set>

#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class FillBudgetTest : public ScenarioTest {
 protected:
  // Drains a server in each zone, with every server's clock 4% fast, so that the zone links carry
  // fills in both directions. `write_volume` fills each volume.
  void drain_all_zones(uint64_t zone_budget, int volume_count,
                       const std::function<void(VolumeId)>& write_volume) {
    ClusterOptions options = make_options(900, /*server_count=*/9);
    options.settings.set_server_bytes_per_second(100 * kMiB);
    options.settings.set_zone_bytes_per_second(zone_budget);
    start_cluster(options);
    for (int index = 0; index < volume_count; ++index)
      write_volume(cluster->create_volume(4 * kMiB));
    std::set<std::string> zones;
    for (SimulatedServer& server : cluster->get_servers()) {
      server.get_host().set_clock_drift(40'000);
      if (!zones.insert(server.get_loop_options().front().zone).second) continue;
      ASSERT_TRUE(set_mode(server, proto::MODE_DRAINING));
    }
    cluster->run_for(25s);
    // More than one link carries in the checker's window.
    EXPECT_GT(cluster->get_fill_bytes(), 10 * zone_budget);
  }
};

TEST_F(FillBudgetTest, OneBlockFramesStayWithinTheBudget) {
  drain_all_zones(128 * kKiB, 36,
                  [&](VolumeId id) { ASSERT_TRUE(cluster->write_blocks(id, 0, 256)); });
}

TEST_F(FillBudgetTest, SourceWithFastClockStaysWithinTheBudget) {
  start_cluster(make_options(kShortWaitSeconds));
  ASSERT_TRUE(cluster->write_blocks(volume, kPrefilledBlocks, kPrefilledBlocks));
  old_primary->get_host().set_clock_drift(40'000);
  replace_buddy();
  EXPECT_TRUE(wait_until_synchronized());
}

TEST_F(FillBudgetTest, OneBlockFillsStayWithinTheBudget) {
  drain_all_zones(16 * kKiB, 300, [&](VolumeId id) { ASSERT_TRUE(cluster->write_blocks(id, 0)); });
}

}  // namespace
}  // namespace buddy
