// Counts the packets that serve no request. See journal/decisions/packet-census.md.

#include <set>

#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class PacketCountTest : public ScenarioTest {
 protected:
  PacketCountTest() {
    start_cluster();
    cluster->run_for(3s);
    cluster->get_frame_monitor().add_observer([this](const ObservedFrame& frame) {
      send_times[{&frame.stream.source, &frame.stream.destination}].insert(
          cluster->get_world().get_time());
    });
  }

  // In both directions. Frames that are sent at the same time share a packet.
  size_t count_packets(const SimulatedProcess& first, const SimulatedProcess& second) {
    return send_times[{&first.get_host(), &second.get_host()}].size() +
           send_times[{&second.get_host(), &first.get_host()}].size();
  }

  std::map<std::pair<const SimulatedHost*, const SimulatedHost*>, std::set<Duration>> send_times;
};

TEST_F(PacketCountTest, IdleLinkCarriesTwoExchangesPerSecond) {
  cluster->run_for(10s);
  EXPECT_NEAR(count_packets(*old_primary, *old_buddy), 2 * 10 * 3, 3);
}

TEST_F(PacketCountTest, IdleClientPingsEachMemberAtMostFourTimesPerMinute) {
  cluster->run_for(1min);
  EXPECT_LE(count_packets(get_client(), *old_primary), 2 * 4);
  EXPECT_LE(count_packets(get_client(), *old_buddy), 2 * 4);
}

TEST_F(PacketCountTest, WritesNeedNeitherPingsNorWatermarkPackets) {
  constexpr size_t kWriteCount = 40;
  for (size_t index = 0; index < kWriteCount; ++index) {
    ASSERT_TRUE(cluster->write_blocks(volume, 3));
    cluster->run_for(250ms);
  }
  EXPECT_NEAR(count_packets(get_client(), *old_primary), 2 * kWriteCount, 2);
  // The buddy has no requests of its own, so it pings after every fourth write.
  EXPECT_NEAR(count_packets(*old_primary, *old_buddy), 2.5 * kWriteCount, 2);
}

TEST_F(PacketCountTest, HealOpensNoLinkToCandidatesThatFailedLongAgo) {
  ClusterOptions options = make_options(900, /*server_count=*/9);
  options.settings.set_partner_count(2);
  start_cluster(options);
  cluster->run_for(15s);
  bool is_prepared = false;
  std::set<const SimulatedHost*> connected_hosts;
  cluster->get_frame_monitor().add_observer([&](const ObservedFrame& frame) {
    is_prepared |= frame.type == FrameType::kPrepareReply;
    if (frame.type == FrameType::kPeerHello && &frame.stream.source == &old_primary->get_host())
      connected_hosts.insert(&frame.stream.destination);
  });

  // The primary tries the other zones' servers first, and then cannot commit its own zone's.
  const auto& servers = cluster->get_servers();
  size_t primary_index = 0;
  while (&servers[primary_index] != old_primary) ++primary_index;
  for (size_t index = 0; index < servers.size(); ++index) {
    if (index % options.zone_count != primary_index % options.zone_count)
      partition_processes(*old_primary, servers[index]);
  }
  cluster->isolate_process(*old_buddy);
  ASSERT_TRUE(cluster->run_until([&] { return is_prepared; }));
  isolate_from_controllers(*old_primary);
  // The failures expire after 5 s, and the uncommitted buddy may end the proposal after 10 s.
  cluster->run_for(7s);

  connected_hosts.clear();
  get_network().heal_partitions();
  // A new grant could need a further link.
  isolate_from_controllers(*old_primary);
  cluster->run_for(5s);
  EXPECT_EQ(connected_hosts.size(), options.settings.partner_count());
}

}  // namespace
}  // namespace buddy
