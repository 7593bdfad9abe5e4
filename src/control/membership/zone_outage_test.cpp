#include "control/membership/zone_outage.h"

#include <gtest/gtest.h>

#include "control/testing/fake_cluster.h"

namespace buddy::control_testing {
namespace {

class ZoneOutageTest : public testing::Test {
 protected:
  static constexpr size_t kServerCount = 12;
  // A zone has a copy of about two thirds of them.
  static constexpr size_t kLargeVolumeCount = 7500;

  // Returns a server of another zone, once the paused one has been found silent.
  const FakeServer& pause_zone(size_t volume_count, bool pauses_leader) {
    cluster_.create_volumes("v", volume_count);
    cluster_.world.run_for(2s);
    for (FakeServer& server : cluster_.servers) {
      server.received.Clear();
      if (server.description.zone() == "zone-0") server.host.pause();
    }
    if (pauses_leader) cluster_.controller_hosts[cluster_.get_leader()]->pause();
    cluster_.world.run_for(300ms);
    const FakeServer& survivor = cluster_.servers[1];
    EXPECT_FALSE(survivor.received_from_standbys.silent_zone_disks().empty());
    return survivor;
  }

  FakeCluster cluster_{kServerCount};
};

TEST_F(ZoneOutageTest, StandbyAsksForPingsIfTheLeaderIsSilentWithALargeZone) {
  const FakeServer& survivor = pause_zone(kLargeVolumeCount, /*pauses_leader=*/true);
  EXPECT_FALSE(survivor.received_from_standbys.overdue_disks().empty());
}

TEST_F(ZoneOutageTest, LeaderAnnouncesTheMassFailoverOfALargeZoneBeforeAnyReport) {
  const FakeServer& survivor = pause_zone(kLargeVolumeCount, /*pauses_leader=*/false);
  EXPECT_TRUE(survivor.received.is_mass_failover());
  EXPECT_EQ(survivor.received.batch_delay_microseconds(), 20 * kServerCount);
  EXPECT_TRUE(survivor.received_from_standbys.overdue_disks().empty());
}

TEST_F(ZoneOutageTest, SmallZoneCausesNeither) {
  const FakeServer& survivor = pause_zone(/*volume_count=*/100, /*pauses_leader=*/true);
  EXPECT_FALSE(survivor.received.is_mass_failover());
  EXPECT_TRUE(survivor.received_from_standbys.overdue_disks().empty());
}

}  // namespace
}  // namespace buddy::control_testing
