#include <map>
#include <ranges>
#include <set>

#include <gtest/gtest.h>

#include "control/testing/fake_cluster.h"
#include "health/health.h"

namespace buddy::control_testing {
namespace {

TEST(PlacementTest, PartnersAreSymmetricInOtherZonesAndStableWhenServerJoins) {
  FakeCluster cluster(60);
  std::map<DiskId, std::set<uint64_t>> old_partners;
  for (FakeServer& server : cluster.servers) {
    EXPECT_EQ(server.settings.partners_size(), 16);
    for (const uint64_t disk : server.settings.partners()) {
      const FakeServer& partner = cluster.get_server(DiskId{disk});
      EXPECT_NE(partner.description.zone(), server.description.zone());
      EXPECT_EQ(std::ranges::count(partner.settings.partners(), server.heartbeat.disk()), 1);
      old_partners[server.get_disk()].insert(disk);
    }
  }
  cluster.add_server("zone-0");
  cluster.world.run_for(1s);
  EXPECT_GE(cluster.servers.back().settings.partners_size(), 14);
  for (const auto& [disk, partners] : old_partners) {
    EXPECT_GE(std::ranges::count_if(cluster.get_server(disk).settings.partners(),
                                    [&set = partners](uint64_t id) { return set.contains(id); }),
              13);
  }
}

TEST(PlacementTest, BalancesCopiesAndPrimariesOverPartnersInDifferentZones) {
  FakeCluster cluster(90);
  ASSERT_EQ(cluster.create_volumes("v", 1800).error_message(), "");
  for (const auto& [id, volume] : cluster.get_state().volumes) {
    const auto& partners = cluster.get_server(volume.primary).settings.partners();
    EXPECT_EQ(std::ranges::count(partners, to_integer(volume.buddy)), 1);
  }
  for (const auto& [id, disk] : cluster.get_state().disks) {
    EXPECT_NEAR(disk.volumes.size(), 40, 2);
    EXPECT_NEAR(disk.primary_count, 20, 4);
  }
}

TEST(PlacementTest, SpreadsEachServersVolumesEvenlyOverItsPartners) {
  FakeCluster cluster(30);
  // 160 copies per server, which is 10 per partner. The second half counts the first half's pairs.
  ASSERT_EQ(cluster.create_volumes("v", 1200).error_message(), "");
  cluster.world.run_for(61s);
  ASSERT_EQ(cluster.create_volumes("w", 1200).error_message(), "");
  for (const auto& [id, disk] : cluster.get_state().disks) {
    std::map<DiskId, size_t> shared_counts;
    for (const VolumeId volume : disk.volumes) {
      ++shared_counts[cluster.get_state().volumes.find(volume)->get_other_member(id)];
    }
    EXPECT_EQ(shared_counts.size(), 16U);
    EXPECT_LE(std::ranges::max(shared_counts | std::views::values), 11U);
  }
}

TEST(PlacementTest, AddedServerGetsTwiceItsShareOfNewVolumes) {
  FakeCluster cluster(12);
  ASSERT_EQ(cluster.create_volumes("old", 120, kTiB).error_message(), "");
  const DiskId added = cluster.add_server("zone-0").get_disk();
  cluster.world.run_for(1s);
  ASSERT_EQ(cluster.create_volumes("new", 65).error_message(), "");
  EXPECT_NEAR(cluster.get_state().disks.find(added)->volumes.size(), 20, 2);
}

TEST(PlacementTest, OvercommitAdmitsByReservationsAndByData) {
  FakeCluster cluster(2);
  const auto is_refused = [&](const char* prefix, uint64_t size_bytes) {
    return ErrorCode{cluster.create_volumes(prefix, 1, size_bytes).error_code()} ==
           ErrorCode::kNoSpace;
  };
  EXPECT_NE(cluster.call("update_settings <overcommit_percent: 99>").error_code(), 0U);
  ASSERT_EQ(cluster.call("update_settings <overcommit_percent: 200>").error_message(), "");
  ASSERT_EQ(cluster.create_volumes("v", 3, 50 * kTiB).error_message(), "");
  EXPECT_TRUE(is_refused("w", 31 * kTiB));
  cluster.servers[0].heartbeat.set_used_bytes(80 * kTiB);
  cluster.world.run_for(1s);
  EXPECT_TRUE(is_refused("w", 21 * kTiB));
  EXPECT_FALSE(is_refused("w", 20 * kTiB));
}

TEST(PlacementTest, AsksTheBuddyInTheClientsZoneToBecomePrimary) {
  SingleVolumeCluster cluster;
  cluster.call("update_settings <is_rebalance_enabled: true>");
  cluster.world.run_for(40s);
  ASSERT_TRUE(cluster.buddy.received.directives().empty());

  FakeClient client(cluster.world.add_host("gateway"), cluster.addresses, Credential{});
  client.send(parse_message<proto::RouteRequest>("names: 'v0' zone: '{}'",
                                                 cluster.buddy.description.zone()));
  cluster.world.run_for(5s);
  EXPECT_FALSE(cluster.buddy.received.directives().empty());
}

// Zone 0 holds the survivors, and zone 1 their lost partners.
class EmptyBuddyTest : public testing::Test, public FakeCluster {
 protected:
  EmptyBuddyTest() : FakeCluster(/*server_count=*/24) {
    EXPECT_EQ(create_volumes("v", 480).error_message(), "");
  }

  // Cuts off that many servers of zone 1, and returns the number of empty buddies of each server.
  // The first volume has `first_write_load`, and the others kCopyLoad.
  std::map<const FakeServer*, int> fail_over(size_t lost_count,
                                             uint64_t first_write_load = kCopyLoad) {
    world.run_for(1s);
    std::set<DiskId> lost_disks;
    for (FakeServer& server : servers) {
      if (server.description.zone() != "zone-1" || lost_disks.size() == lost_count) continue;
      world.get_network().isolate_host(server.host);
      lost_disks.insert(server.get_disk());
    }
    world.run_for(1s);
    std::map<const FakeServer*, int> counts;
    for (const auto& [id, volume] : get_state().volumes) {
      const DiskId lost = lost_disks.contains(volume.primary) ? volume.primary : volume.buddy;
      FakeServer& survivor = get_server(volume.get_other_member(lost));
      if (!lost_disks.contains(lost) || survivor.description.zone() != "zone-0") continue;
      send(survivor,
           "partner_requests <volume: {} attempt: {} known_epoch: {} partner_health: {} "
           "age_milliseconds: 1000 write_load: {}>",
           id, 1000 + to_integer(id), volume.epoch, to_integer(Health::kUnreachable),
           counts.empty() ? first_write_load : kCopyLoad);
      ++counts[&get_server(DiskId{survivor.received.grants().at(0).candidate()})];
    }
    return counts;
  }

  // Every server has 40 copies.
  static constexpr uint64_t kCopyLoad = kMiB;
  static constexpr uint64_t kServerLoad = 40 * kCopyLoad;
};

TEST_F(EmptyBuddyTest, AlikeLoadsGiveAnEvenCount) {
  for (size_t index = 0; index < servers.size(); ++index)
    servers[index].heartbeat.set_load(kServerLoad * (85 + index * 7 % 30) / 100);
  const auto counts = fail_over(/*lost_count=*/8);
  ASSERT_EQ(counts.size(), 8U);
  const auto [min_count, max_count] = std::ranges::minmax(counts | std::views::values);
  EXPECT_LE(max_count - min_count, 1);
}

TEST_F(EmptyBuddyTest, NewLeaderAvoidsABusyServerAndTheBuddyOfABusyVolume) {
  for (FakeServer& server : servers) server.heartbeat.set_load(kServerLoad);
  const FakeServer& busy_server = servers[2];
  servers[2].heartbeat.set_load(3 * kServerLoad);
  replace_leader();
  const auto counts = fail_over(/*lost_count=*/8, /*first_write_load=*/2 * kServerLoad);
  EXPECT_EQ(counts.size(), 7U);
  EXPECT_FALSE(counts.contains(&busy_server));
  EXPECT_EQ(std::ranges::count(counts | std::views::values, 1), 1);
}

TEST_F(EmptyBuddyTest, StaysInAZoneThatHasLostAQuarterOfItsServers) {
  const auto counts = fail_over(/*lost_count=*/2);
  ASSERT_FALSE(counts.empty());
  for (const auto& [server, count] : counts) EXPECT_EQ(server->description.zone(), "zone-1");
}

TEST_F(EmptyBuddyTest, LeavesTheZoneOfASingleServer) {
  const auto counts = fail_over(/*lost_count=*/1);
  ASSERT_FALSE(counts.empty());
  for (const auto& [server, count] : counts) EXPECT_EQ(server->description.zone(), "zone-2");
}

TEST_F(EmptyBuddyTest, LeavesAZoneThatHasLostHalfOfItsServers) {
  const auto counts = fail_over(/*lost_count=*/4);
  ASSERT_FALSE(counts.empty());
  for (const auto& [server, count] : counts) EXPECT_EQ(server->description.zone(), "zone-2");
}

TEST(PlacementTest, WorksWithTwoServersInOneZone) {
  FakeCluster cluster(2, 1);
  ASSERT_EQ(cluster.create_volumes("v", 1).error_message(), "");
  FakeServer& primary = cluster.get_server(cluster.get_volume().primary);
  cluster.get_server(cluster.get_volume().buddy).stop();
  cluster.world.run_for(10ms);
  EXPECT_EQ(cluster.request_grant(primary).epoch(), 0U);
  EXPECT_EQ(cluster.call("show_volume <name: 'v0'>").volume().reason(),
            "no other host has a reachable server with a working disk and space for a new buddy");
  const DiskId added = cluster.add_server("zone-0").get_disk();
  cluster.world.run_for(100ms);
  EXPECT_EQ(DiskId{cluster.request_grant(primary).candidate()}, added);
}

TEST(PlacementTest, CreationLeavesFloorAndReserveToEmptyBuddies) {
  FakeCluster cluster(3);
  EXPECT_EQ(ErrorCode{cluster.create_volumes("v", 4, 45 * kTiB).error_code()}, ErrorCode::kNoSpace);
  EXPECT_EQ(cluster.get_state().volumes.size(), 0U);
  ASSERT_EQ(cluster.create_volumes("v", 3, 45 * kTiB).error_message(), "");
  EXPECT_EQ(ErrorCode{cluster.create_volumes("w", 1).error_code()}, ErrorCode::kNoSpace);
  EXPECT_EQ(
      ErrorCode{cluster.call("resize_volume <name: 'v0' size_bytes: {}>", 46 * kTiB).error_code()},
      ErrorCode::kNoSpace);
  EXPECT_NE(cluster.request_grant(cluster.get_server(cluster.get_volume().primary)).epoch(), 0U);
}

TEST(PlacementTest, UnreservedDataCountsBesideUnwrittenReservations) {
  FakeCluster cluster(2);
  ASSERT_EQ(cluster.create_volumes("v", 1, 40 * kTiB).error_message(), "");
  cluster.servers[0].heartbeat.set_used_bytes(40 * kTiB);
  cluster.servers[0].heartbeat.set_unreserved_bytes(40 * kTiB);
  cluster.world.run_for(1s);
  EXPECT_EQ(ErrorCode{cluster.create_volumes("w", 1, 11 * kTiB).error_code()}, ErrorCode::kNoSpace);
  EXPECT_EQ(
      ErrorCode{cluster.call("resize_volume <name: 'v0' size_bytes: {}>", 51 * kTiB).error_code()},
      ErrorCode::kNoSpace);
  EXPECT_EQ(cluster.create_volumes("w", 1, 10 * kTiB).error_message(), "");
}

TEST(PlacementTest, RebuildIsNotBlockedByItsOwnTemporaryData) {
  FakeCluster cluster(3);
  ASSERT_EQ(cluster.create_volumes("v", 1, 60 * kTiB).error_message(), "");
  FakeServer& primary = cluster.get_server(cluster.get_volume().primary);
  cluster.get_server(cluster.get_volume().buddy).stop();
  cluster.world.run_for(10ms);
  ASSERT_TRUE(cluster.commit(primary, cluster.request_grant(primary), 100));
  FakeServer& buddy = cluster.get_server(cluster.get_volume().buddy);
  cluster.send(primary, "copy_reports <volume: {} stored_bytes: {}>", cluster.get_volume().id,
               60 * kTiB);
  cluster.send(buddy, "copy_reports <volume: {} stored_bytes: {}>", cluster.get_volume().id,
               50 * kTiB);
  const auto is_reserved_beside = [&](uint64_t other_bytes) {
    buddy.heartbeat.set_used_bytes(50 * kTiB + other_bytes);
    buddy.heartbeat.set_unreserved_bytes(50 * kTiB + other_bytes);
    cluster.world.run_for(1s);
    cluster.call("update_settings <server_wait_seconds: 5 outage_wait_seconds: 5>");
    cluster.world.run_for(1min);
    return cluster.get_volume().find_copy(buddy.get_disk())->is_reserved;
  };
  EXPECT_FALSE(is_reserved_beside(40 * kTiB));
  EXPECT_TRUE(is_reserved_beside(30 * kTiB));
}

TEST(PlacementTest, MovesUnstartedVolumeAwayFromDeadServers) {
  FakeCluster cluster(3);
  for (FakeServer& server : cluster.servers) cluster.world.get_network().isolate_host(server.host);
  for (const char* zone : {"zone-0", "zone-1"}) {
    cluster.world.schedule(100ms, [&cluster, zone] { cluster.add_server(zone); });
  }
  ASSERT_EQ(cluster.create_volumes("v", 1).error_message(), "");
  EXPECT_TRUE(cluster.get_volume().is_member(cluster.servers.back().get_disk()));
  EXPECT_EQ(cluster.get_volume().copies.size(), 2U);
}

}  // namespace
}  // namespace buddy::control_testing
