#include "control/outliers/peer_comparison.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/units.h"
#include "simulator/world/random.h"

namespace buddy {
namespace {

using proto::INDICATOR_DISK_READ;
using proto::INDICATOR_DISK_WRITE;
using proto::INDICATOR_PACKET_LOSS;
using proto::INDICATOR_ROUND_TRIP;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

class PeerComparisonTest : public testing::Test {
 protected:
  static constexpr double kLoad = kMiB;

  // Equal servers in three zones, each linked to those of the other zones within 12 indexes.
  void create_servers(size_t count) {
    servers.clear();
    for (size_t index = 0; index < count; ++index) {
      ServerMeasurement& server =
          servers.emplace_back(ServerMeasurement{.is_known = true,
                                                 .zone_index = static_cast<uint32_t>(index % 3),
                                                 .host_index = static_cast<uint32_t>(index),
                                                 .load = kLoad,
                                                 .writes = {0.0002, {200, 2 * kMiB}},
                                                 .reads = {0.0001, {50, kMiB}}});
      for (size_t peer = 0; peer < count; ++peer) {
        const size_t distance = (peer + count - index) % count;
        if (peer % 3 != index % 3 && std::min(distance, count - distance) <= 12)
          server.links.push_back({peer, 0.0003, 500, 0});
      }
    }
  }

  // Calls `change` for what the server `index` sends, receives, or both.
  void change_links(size_t index, const std::function<void(LinkMeasurement&)>& change,
                    bool is_outbound = true, bool is_inbound = true) {
    for (size_t sender = 0; sender < servers.size(); ++sender) {
      for (LinkMeasurement& link : servers[sender].links) {
        if ((is_outbound && sender == index) || (is_inbound && link.peer_index == index))
          change(link);
      }
    }
  }
  static void lose_packets(LinkMeasurement& link) {
    link.lost_segment_count = 0.03 * link.segment_count;
  }
  static void delay_packets(LinkMeasurement& link) { link.round_trip_seconds = 0.02; }

  std::vector<std::pair<size_t, size_t>> list_outliers() const {
    std::vector<std::pair<size_t, size_t>> outliers;
    const std::vector<ServerComparison> comparisons = compare_with_peers(servers);
    for (size_t index = 0; index < servers.size(); ++index) {
      for (size_t indicator = 0; indicator < kIndicatorCount; ++indicator) {
        if (comparisons[index][indicator].rating == Rating::kOutlier)
          outliers.emplace_back(index, indicator);
      }
    }
    return outliers;
  }

  std::vector<ServerMeasurement> servers;
};

TEST_F(PeerComparisonTest, NamesEachFaultyServerAndNoneOfItsPartners) {
  for (const size_t count : {6, 30, 500}) {
    create_servers(count);
    EXPECT_THAT(list_outliers(), IsEmpty());
    change_links(0, delay_packets);
    change_links(1, lose_packets);
    servers[2].writes.service_seconds = 0.002;
    servers[3].reads.service_seconds = 0.005;
    EXPECT_THAT(list_outliers(),
                ElementsAre(Pair(0, INDICATOR_ROUND_TRIP), Pair(1, INDICATOR_PACKET_LOSS),
                            Pair(2, INDICATOR_DISK_WRITE), Pair(3, INDICATOR_DISK_READ)))
        << count;
  }
}

TEST_F(PeerComparisonTest, LossInOneDirectionNamesTheServer) {
  for (const bool is_outbound : {true, false}) {
    create_servers(6);
    change_links(1, lose_packets, is_outbound, !is_outbound);
    EXPECT_THAT(list_outliers(), ElementsAre(Pair(1, INDICATOR_PACKET_LOSS)));
  }
}

TEST_F(PeerComparisonTest, OneFaultyLinkNamesNeitherEnd) {
  create_servers(6);
  for (const size_t index : {0, 1}) {
    lose_packets(servers[index].links.front());
    delay_packets(servers[index].links.front());
  }
  EXPECT_THAT(list_outliers(), IsEmpty());
}

TEST_F(PeerComparisonTest, SmallExcessIsNoOutlierWhateverItsRatio) {
  create_servers(6);
  for (ServerMeasurement& server : servers) server.writes.service_seconds = 0.00001;
  servers[0].writes.service_seconds = 0.001;
  EXPECT_THAT(list_outliers(), IsEmpty());
}

TEST_F(PeerComparisonTest, GroupAboveTheLimitIsASecondModel) {
  for (const auto& [count, limit] : {std::pair<size_t, size_t>(6, 1), {30, 2}, {500, 10}}) {
    create_servers(count);
    for (ServerMeasurement& server : servers) server.writes.throughput = {5, 64 * kKiB};
    for (size_t index = 0; index < limit; ++index) servers[index].writes.service_seconds = 0.01;
    EXPECT_EQ(list_outliers().size(), limit);
    servers[limit].writes.service_seconds = 0.008;
    EXPECT_THAT(list_outliers(), IsEmpty());
    servers[0].writes.service_seconds = 0.08;
    EXPECT_THAT(list_outliers(), ElementsAre(Pair(0, INDICATOR_DISK_WRITE)));
  }
}

TEST_F(PeerComparisonTest, SuspectHidesNoOtherOutlier) {
  create_servers(9);
  servers[0].writes.service_seconds = servers[1].writes.service_seconds = 0.002;
  servers[0].is_suspect = true;
  EXPECT_THAT(list_outliers(),
              ElementsAre(Pair(0, INDICATOR_DISK_WRITE), Pair(1, INDICATOR_DISK_WRITE)));
}

TEST_F(PeerComparisonTest, ServerThatSaturatesItsOwnLinkIsNoOutlier) {
  create_servers(30);
  change_links(0, delay_packets);
  change_links(0, lose_packets);
  servers[0].load = servers[1].load = 100 * kLoad;
  EXPECT_THAT(list_outliers(), IsEmpty());
  servers[2].load = 100 * kLoad;
  EXPECT_EQ(list_outliers().size(), 2U);
}

TEST_F(PeerComparisonTest, BusiestServerWithLossButNoQueueIsAnOutlier) {
  create_servers(30);
  change_links(0, lose_packets);
  servers[0].load = 100 * kLoad;
  EXPECT_THAT(list_outliers(), ElementsAre(Pair(0, INDICATOR_PACKET_LOSS)));
}

TEST_F(PeerComparisonTest, BusyDiskIsComparedWithBusyPeers) {
  create_servers(30);
  servers[0].writes = servers[1].writes = {0.002, {200, 2 * kMiB}};
  for (ServerMeasurement& server : std::span(servers).subspan(2))
    server.writes.throughput = {2, 8 * kKiB};
  EXPECT_THAT(list_outliers(), IsEmpty());
  servers[1].writes.service_seconds = 0.0003;
  EXPECT_THAT(list_outliers(), ElementsAre(Pair(0, INDICATOR_DISK_WRITE)));
  servers[0].event_loop_utilization = 0.9;
  EXPECT_THAT(list_outliers(), IsEmpty());
}

TEST_F(PeerComparisonTest, SaturatedDiskIsAnOutlierOnlyIfAHigherThroughputWasCarried) {
  create_servers(9);
  servers[0].reads = {0.008, {120, 16 * kMiB}};
  servers[0].writes.service_seconds = 0.002;
  servers[1].reads.throughput = {1000, 4 * kMiB};
  EXPECT_THAT(list_outliers(), IsEmpty());
  servers[0].reads.proven_throughput = {200, 20 * kMiB};
  EXPECT_EQ(list_outliers().size(), 2U);
  std::swap(servers[0].reads.proven_throughput, servers[1].reads.throughput);
  EXPECT_EQ(list_outliers().size(), 2U);
}

TEST_F(PeerComparisonTest, ServersOfOneHostAreOutliersTogetherUnlessItIsALargeShare) {
  for (const auto& [host_count, expected_count] : {std::pair<size_t, size_t>(12, 5), {3, 0}}) {
    create_servers(60);
    for (size_t index = 0; index < servers.size(); ++index) {
      servers[index].host_index = static_cast<uint32_t>(index % host_count);
      if (index % host_count == 0) change_links(index, delay_packets);
    }
    EXPECT_EQ(list_outliers().size(), expected_count);
  }
}

TEST_F(PeerComparisonTest, DistantZoneOfOneServerIsNoOutlier) {
  create_servers(5);
  change_links(2, delay_packets);
  EXPECT_THAT(list_outliers(), IsEmpty());
}

TEST_F(PeerComparisonTest, ThreeServersHaveNoOutlier) {
  create_servers(3);
  servers[0].writes.service_seconds = 0.002;
  EXPECT_THAT(list_outliers(), IsEmpty());
}

TEST_F(PeerComparisonTest, UniformLossOnQuietLinksIsRarelyAnOutlier) {
  Random random(1);
  size_t outlier_count = 0;
  for (int round = 0; round < 1000; ++round) {
    create_servers(6);
    for (ServerMeasurement& server : servers) {
      for (LinkMeasurement& link : server.links) {
        link.segment_count = random.generate_bool(0.3) ? 200 : 30;
        for (int index = 0; index < link.segment_count; ++index)
          link.lost_segment_count += random.generate_bool(0.01) ? 1 : 0;
      }
    }
    outlier_count += list_outliers().size();
  }
  // OutlierTracker needs two such windows in a row for one server.
  EXPECT_LE(outlier_count, 2U);
}

}  // namespace
}  // namespace buddy
