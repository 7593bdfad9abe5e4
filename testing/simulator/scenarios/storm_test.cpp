// A steady load on lossy links, saturated links and backlogged disks. See
// journal/bugs/replication/queue-taken-for-lost-partner.md and
// journal/bugs/replication/lost-segment-taken-for-lost-server.md.

#include "simulator/scenarios/stall_fixture.h"

namespace buddy {
namespace {

// The parameter is the seed.
class StormTest : public StallTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr uint64_t kVolumeCount = 36;

  StormTest() {
    ClusterOptions options{.server_count = 9, .seed = GetParam()};
    options.io_timeout = 30min;
    options.settings.set_is_rebalance_enabled(false);
    start_cluster(options);
    cluster->set_sample_probabilities(0, 0);
    for (volumes = {volume}; volumes.size() < kVolumeCount;)
      EXPECT_TRUE(cluster->write_blocks(volumes.emplace_back(cluster->create_volume()), 0));
    run_load(2s);
  }

  // Each volume writes ten blocks per second, so each server receives about 320 KiB/s.
  void run_load(Duration duration) {
    constexpr Duration kInterval = Duration(100ms) / int64_t{kVolumeCount};
    for (int64_t count = duration / kInterval; count > 0 && cluster->get_verdict(); --count) {
      volume = volumes[write_count % kVolumeCount];
      get_client().submit_request(
          volume, VolumeHistory::Kind::kWrite, write_count++ * kSectorsPerBlock, kSectorsPerBlock,
          [this, start_time = cluster->get_world().get_time()](const Result<>& result) {
            EXPECT_TRUE(result);
            ++finished_count;
            max_latency = std::max(max_latency, cluster->get_world().get_time() - start_time);
          });
      run_for(kInterval);
    }
  }

  void run_for(Duration duration) {
    cluster->run_for(duration);
    if (is_above_capacity) clear_stall_violation();
  }

  void expect_backlog_to_clear() {
    for (int count = 0; count < 3000 && finished_count < write_count; ++count) run_for(10ms);
    EXPECT_EQ(finished_count, write_count);
  }

  void saturate_lossy_links(uint64_t bytes_per_second) {
    is_above_capacity = true;
    get_network().set_conditions({.loss_probability = 0.005});
    for (const SimulatedServer& server : cluster->get_servers())
      get_network().add_uplink({&server.get_host()}, bytes_per_second);
  }

  // Returns the number of volumes that lose a member.
  uint64_t isolate_zone() {
    uint64_t affected_count = 0;
    for (const size_t index : {0, 3, 6}) {
      SimulatedServer& server = cluster->get_servers()[index];
      affected_count += std::ranges::count_if(volumes, [&](VolumeId id) {
        return &cluster->get_pair(id).primary == &server || &cluster->get_pair(id).buddy == &server;
      });
      cluster->isolate_process(server);
    }
    return affected_count;
  }

  // Includes the first configuration of each volume.
  uint64_t count_configurations() { return get_counter("control.configuration"); }

  std::vector<VolumeId> volumes;
  // The volumes then exceed their shares, which StallChecker cannot tell.
  bool is_above_capacity = false;
  uint64_t write_count = 0;
  uint64_t finished_count = 0;
  Duration max_latency{};
};

TEST_P(StormTest, LossOnEveryLinkKeepsTheStallBound) {
  for (const double probability : {0.005, 0.05, 0.3}) {
    get_network().set_conditions({.loss_probability = probability});
    run_load(6s);
  }
  expect_backlog_to_clear();
  EXPECT_LT(max_latency / 1ms, kStallBound / 1ms);
  // StallChecker applies the bound to these links.
  EXPECT_GT(cluster->get_longest_stall(), max_latency / 2);
  check_known_miss(count_configurations(), kVolumeCount, /*max_ratio=*/2,
                   "repeated losses make one link seem slower than the others");
}

TEST_P(StormTest, SlowClientCausesNoReconfigurationAndNoReconnectLoop) {
  is_above_capacity = true;
  SimulatedHost& client = get_client().get_host();
  std::set<uint64_t> connections;
  get_network().set_link_observer([&](const StreamIdentity& stream, ByteSpan) {
    if (&stream.source == &client) connections.insert(stream.connection_number);
  });
  const LinkConditions conditions{
      .minimum_delay = 300ms, .maximum_delay = 2s, .loss_probability = 0.02};
  for (const SimulatedServer& server : cluster->get_servers()) {
    get_network().get_link(client, server.get_host()).conditions = conditions;
    get_network().get_link(server.get_host(), client).conditions = conditions;
  }
  run_load(20s);
  get_network().set_link_observer({});
  EXPECT_LE(connections.size(), 2 * cluster->get_servers().size());
  EXPECT_EQ(count_configurations(), kVolumeCount);
}

// One block per volume waits for 5 s. See journal/decisions/slow-client.md.
TEST_P(StormTest, ClientBehindALongQueueKeepsItsConnectionsAndPairs) {
  is_above_capacity = true;
  get_network().add_uplink({&get_client().get_host()}, kVolumeCount * kBlockBytes / 5);
  run_load(5s);
  const uint64_t connection_count = get_network().get_connection_count();
  run_load(25s);
  EXPECT_EQ(get_network().get_connection_count(), connection_count);
  EXPECT_EQ(count_configurations(), kVolumeCount);
}

TEST_P(StormTest, SlowClientLeavesAPrimaryThatOnlyItCannotReach) {
  is_above_capacity = true;
  SimulatedHost& client = get_client().get_host();
  for (const SimulatedServer& server : cluster->get_servers()) {
    get_network().get_link(client, server.get_host()).conditions = {.minimum_delay = 600ms,
                                                                    .maximum_delay = 600ms};
  }
  run_load(5s);
  SimulatedServer& primary = cluster->get_pair(volumes.front()).primary;
  get_network().partition_hosts(client, primary.get_host());
  run_load(10s);
  EXPECT_NE(&cluster->get_pair(volumes.front()).primary, &primary);
}

TEST_P(StormTest, BacklogOnEveryDiskCausesNoReconfiguration) {
  is_above_capacity = true;
  for (const SimulatedServer& server : cluster->get_servers())
    set_disk_conditions(server, {.operations_per_second = 3});
  run_load(15s);
  ASSERT_GT(max_latency, kMaxDetectionTime);
  EXPECT_EQ(count_configurations(), kVolumeCount);
}

// See journal/bugs/replication/saturated-shared-disk.md.
TEST_P(StormTest, BacklogClearsAfterEveryDiskAndTheLogTookSeconds) {
  const auto set_max_latency = [this](Duration latency) {
    cluster->get_log().set_conditions({.minimum_latency = latency / 8, .maximum_latency = latency});
    for (const SimulatedServer& server : cluster->get_servers())
      set_disk_conditions(server, {.minimum_latency = latency / 8, .maximum_latency = latency});
  };
  set_max_latency(400ms);
  run_load(12s);
  EXPECT_LT(max_latency / 1ms, kStallBound / 1ms);

  set_max_latency(5s);
  run_load(15s);
  const uint64_t submitted_count = write_count;
  ASSERT_GT(submitted_count - finished_count, 10 * kVolumeCount);
  set_max_latency(1ms);
  // The running operations keep their latencies.
  EXPECT_TRUE(cluster->run_until([&] { return finished_count == submitted_count; },
                                 /*timeout=*/5s + kStallBound));
}

using SaturatedLinkTest = StormTest;

TEST_P(SaturatedLinkTest, LoadAboveTheCapacityOfLossyLinksCausesNoReconfiguration) {
  saturate_lossy_links(300 * kKiB);
  run_load(18s);
  expect_backlog_to_clear();
  check_known_miss(count_configurations(), kVolumeCount, /*max_ratio=*/3,
                   "a pair with a backlog moves to a link that is about to be saturated too");
}

TEST_P(SaturatedLinkTest, ZoneOutageThatSaturatesLossyLinksChangesEachPairOnce) {
  saturate_lossy_links(500 * kKiB);
  run_load(3s);
  const uint64_t expected_count = count_configurations() + isolate_zone();
  run_load(15s);
  expect_backlog_to_clear();
  constexpr std::string_view kCause = "pairs with a backlog move between saturated links";
  check_known_miss(count_configurations(), expected_count, /*max_ratio=*/2, kCause);
  check_known_miss(max_latency / 1ms, kStallBound / 1ms, /*max_ratio=*/4, kCause);
}

TEST_P(StormTest, ZoneOutageSpreadsEmptyBuddiesEvenly) {
  const auto count_copies = [this] {
    std::map<const SimulatedServer*, size_t> counts;
    for (const auto& [id, disk] : cluster->get_state().disks)
      counts[&cluster->get_server(id)] = disk.volumes.size();
    return counts;
  };
  const auto initial_counts = count_copies();
  const uint64_t expected_count = count_configurations() + isolate_zone();
  run_load(1s);
  ASSERT_EQ(count_configurations(), expected_count);
  std::map<std::string, std::set<size_t>> added_counts_by_zone;
  for (const auto& [server, count] : count_copies())
    added_counts_by_zone[server->get_loop_options().front().zone].insert(count -
                                                                         initial_counts.at(server));
  for (const auto& [zone, counts] : added_counts_by_zone)
    EXPECT_LE(*counts.rbegin() - *counts.begin(), 1U) << zone;
}

TEST_P(StormTest, RetransmittedRepliesAndHeartbeatsCauseNoReconfiguration) {
  const auto lose_segments_to = [this](const SimulatedProcess& process) {
    get_network()
        .get_link(old_primary->get_host(), process.get_host())
        .conditions.loss_probability = 1;
  };
  for (const SimulatedController& controller : cluster->get_controllers())
    lose_segments_to(controller);
  run_load(100ms);
  lose_segments_to(get_client());
  run_load(1s);
  EXPECT_EQ(count_configurations(), kVolumeCount);
}

INSTANTIATE_TEST_SUITE_P(Seeds, StormTest, testing::Values(1, 2));
// Seed 11 shows the known misses.
INSTANTIATE_TEST_SUITE_P(Seeds, SaturatedLinkTest, testing::Values(1, 2, 11));

}  // namespace
}  // namespace buddy
