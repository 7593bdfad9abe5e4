// Servers that work, but are much slower than their peers. See docs/slow-servers.md.

#include <cmath>
#include <iostream>

#include <gmock/gmock.h>

#include "simulator/known_miss.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

using ::testing::HasSubstr;

// Within the limits of the stall bound, so no server finds it slow by itself.
constexpr DiskConditions kSlowDisk{.minimum_latency = 8ms, .maximum_latency = 12ms};

class OutlierTest : public ScenarioTest {
 protected:
  // With default settings, unless `options` has others. The first volume is `volume`.
  void start_volumes(ClusterOptions options = {.server_count = 6}, size_t volume_count = 6) {
    start_cluster(std::move(options));
    cluster->set_sample_probabilities(0, 0.1);
    volumes.assign(1, volume);
    while (volumes.size() < volume_count)
      ASSERT_TRUE(cluster->write_blocks(volumes.emplace_back(cluster->create_volume()), 0));
    requests = volumes;
    request_interval = 200ms / volume_count;
    run_load(12s);
  }

  // Writes to random elements of `requests` in an open loop, until `duration` has passed or
  // `is_finished`. Returns the latter.
  bool run_load(Duration duration, const std::function<bool()>& is_finished = {}) {
    SimulatedWorld& world = cluster->get_world();
    const Duration end_time = world.get_time() + duration;
    while (world.get_time() < end_time && cluster->get_verdict()) {
      if (is_finished && is_finished()) return true;
      get_client().submit_request(
          random.select_element(requests), VolumeHistory::Kind::kWrite,
          random.generate_below(kPrefilledBlocks) * kSectorsPerBlock, kSectorsPerBlock,
          [this, &world, start_time = world.get_time()](const Result<>& result) {
            EXPECT_TRUE(result);
            latencies.push_back(world.get_time() - start_time);
          });
      cluster->run_for(random.generate_exponential(request_interval));
    }
    return false;
  }

  Duration measure_p99(Duration duration) {
    latencies.clear();
    run_load(duration);
    std::ranges::sort(latencies);
    return latencies.at(latencies.size() * 99 / 100);
  }

  size_t count_memberships(const SimulatedServer& server) {
    return std::ranges::count_if(volumes, [&](VolumeId id) {
      const ServerPair pair = cluster->get_pair(id);
      return &pair.primary == &server || &pair.buddy == &server;
    });
  }
  bool wait_for_ejection(const SimulatedServer& server) {
    return run_load(1min, [&] { return count_memberships(server) == 0; });
  }
  bool stays_ejected(const SimulatedServer& server, Duration duration) {
    return !run_load(duration, [&] { return count_memberships(server) > 0; });
  }
  bool are_all_synchronized() {
    return std::ranges::all_of(volumes, [&](VolumeId id) { return cluster->is_synchronized(id); });
  }

  void expect_no_outlier_for(Duration duration) {
    const uint64_t configuration_count = get_counter("control.configuration");
    for (Duration time{}; time < duration; time += 5s) {
      run_load(5s);
      ASSERT_EQ(get_finding("servers_suspect") + get_finding("servers_slow"), "");
    }
    EXPECT_EQ(get_counter("control.configuration"), configuration_count);
  }

  void set_link_conditions(const SimulatedServer& server, const LinkConditions& conditions) {
    cluster->record_fault("link_conditions", server.get_name());
    for (const SimulatedHost& host : cluster->get_world().get_hosts()) {
      get_network().get_link(server.get_host(), host).conditions = conditions;
      get_network().get_link(host, server.get_host()).conditions = conditions;
    }
  }

  static ClusterOptions make_short_wait_options(uint32_t wait_seconds) {
    ClusterOptions options{.server_count = 6};
    options.settings.set_server_wait_seconds(wait_seconds);
    return options;
  }

  Random random{1};
  std::vector<VolumeId> volumes;
  std::vector<VolumeId> requests;
  Duration request_interval{};
  std::vector<Duration> latencies;
};

TEST_F(OutlierTest, VolumesLeaveSlowDiskAndReturnByReplayAfterItsTest) {
  start_volumes();
  set_disk_conditions(*old_primary, kSlowDisk);
  ASSERT_TRUE(wait_for_ejection(*old_primary));
  EXPECT_THAT(get_finding("servers_suspect"),
              HasSubstr(old_primary->get_name() + " (a disk write takes"));
  EXPECT_NE(find_copy(*old_primary), nullptr);
  EXPECT_LT(measure_p99(5s), 3ms);

  set_disk_conditions(*old_primary, {});
  EXPECT_TRUE(stays_ejected(*old_primary, 30s));
  EXPECT_TRUE(run_load(1min, [&] { return are_all_synchronized(); }));
  EXPECT_TRUE(is_member(*old_primary));
  EXPECT_EQ(get_finding("servers_suspect"), "");
  EXPECT_EQ(cluster->get_state().full_copy_bytes, 0U);
}

TEST_F(OutlierTest, VolumesLeaveLossyOrDelayedLinks) {
  for (const auto& [conditions, cause] :
       {std::pair(LinkConditions{.loss_probability = 0.03}, " (its links lose"),
        std::pair(LinkConditions{.minimum_delay = 5ms, .maximum_delay = 9ms}, " (a round trip")}) {
    start_volumes({.server_count = 6}, 12);
    set_link_conditions(*old_buddy, conditions);
    ASSERT_TRUE(wait_for_ejection(*old_buddy));
    EXPECT_TRUE(stays_ejected(*old_buddy, 1min));
    EXPECT_THAT(get_finding("servers_suspect"), HasSubstr(old_buddy->get_name() + cause));
  }
}

// The other two zones have one server each, so one of the first zone's two has no partner.
TEST_F(OutlierTest, SuspectWithoutPartnersPassesItsLinkTest) {
  for (const size_t index : {0, 3}) {
    ClusterOptions options{.server_count = 4};
    options.settings.set_partner_count(2);
    start_volumes(std::move(options), 8);
    request_interval = 100ms;
    const SimulatedServer& server = cluster->get_servers()[index];
    set_link_conditions(server, {.minimum_delay = 5ms, .maximum_delay = 9ms});
    ASSERT_TRUE(wait_for_ejection(server));
    // The unused links close meanwhile.
    run_load(45s);
    set_link_conditions(server, {});
    EXPECT_TRUE(run_load(90s, [&] { return count_memberships(server) > 0; }));
  }
}

TEST_F(OutlierTest, VolumeLeavesTwoFaultyMembersByAFullCopy) {
  start_volumes({.server_count = 18}, 54);
  requests.push_back(volume);
  request_interval = 6ms;
  const Duration initial_p99 = measure_p99(5s);
  set_disk_conditions(*old_primary, kSlowDisk);
  set_link_conditions(*old_buddy, {.loss_probability = 0.03});
  ASSERT_TRUE(run_load(
      90s, [&] { return count_memberships(*old_primary) + count_memberships(*old_buddy) == 0; }));
  EXPECT_LT(measure_p99(5s), 2 * initial_p99);
  EXPECT_GE(cluster->get_state().full_copy_bytes, kPrefilledBytes);
}

// Such a disk is as fast as its peers while it is idle.
TEST_F(OutlierTest, ThrottledDiskStaysAwayAndIsReplacedAfterTheWait) {
  for (const uint64_t operations_per_second : {10, 40}) {
    start_volumes(make_short_wait_options(70), 12);
    set_disk_conditions(*old_buddy, {.operations_per_second = operations_per_second});
    ASSERT_TRUE(wait_for_ejection(*old_buddy));
    EXPECT_TRUE(stays_ejected(*old_buddy, 50s));
    EXPECT_EQ(cluster->get_state().full_copy_bytes, 0U);
    EXPECT_TRUE(stays_ejected(*old_buddy, 40s));
    EXPECT_TRUE(are_all_synchronized());
  }
}

TEST_F(OutlierTest, IdleVolumeKeepsTwoCompleteMembersUntilItIsDrained) {
  start_volumes(make_short_wait_options(30));
  requests.erase(requests.begin());
  set_disk_conditions(*old_primary, kSlowDisk);
  ASSERT_TRUE(run_load(1min, [&] { return &get_buddy() == old_primary; }));
  run_load(20s);
  EXPECT_TRUE(cluster->is_synchronized(volume));
  EXPECT_TRUE(run_load(40s, [&] { return !is_member(*old_primary); }));
  // The pre-copy has left nothing to replay.
  EXPECT_TRUE(wait_until_synchronized(1s));
}

TEST_F(OutlierTest, SuspectRestoresServiceWhenTheSurvivorFails) {
  start_volumes();
  set_disk_conditions(*old_buddy, kSlowDisk);
  ASSERT_TRUE(wait_for_ejection(*old_buddy));
  run_load(5s);
  cluster->run_for(1s);
  cluster->crash_server(*old_primary);
  EXPECT_TRUE(cluster->read_written_blocks(volume));
  EXPECT_TRUE(cluster->write_blocks(volume, 3));
}

TEST_F(OutlierTest, SuspicionOutlastsItsLeaderAndARestartOfTheServer) {
  start_volumes();
  set_disk_conditions(*old_buddy, kSlowDisk);
  ASSERT_TRUE(wait_for_ejection(*old_buddy));
  old_buddy->kill();
  old_buddy->start();
  EXPECT_TRUE(stays_ejected(*old_buddy, 10s));
  cluster->find_leader()->kill();
  EXPECT_TRUE(stays_ejected(*old_buddy, 20s));
  EXPECT_THAT(get_finding("servers_suspect"), HasSubstr(old_buddy->get_name()));
}

TEST_F(OutlierTest, NothingMovesForSlownessDuringAnOutageOrItsHeal) {
  start_volumes({.server_count = 9}, 9);
  std::vector<SimulatedServer*> absent_servers;
  for (SimulatedServer& server : cluster->get_servers()) {
    const auto get_zone = [](const auto& member) { return member.get_loop_options().front().zone; };
    if (get_zone(server) != get_zone(*old_primary) && get_zone(server) != get_zone(*old_buddy))
      absent_servers.push_back(&server);
  }
  for (SimulatedServer* server : absent_servers) cluster->isolate_process(*server);
  run_load(3s);
  set_disk_conditions(*old_buddy, kSlowDisk);
  proto::AdminRequest request;
  request.mutable_update_settings()->set_server_bytes_per_second(0);
  ASSERT_TRUE(cluster->execute_request(request));
  EXPECT_FALSE(run_load(50s, [&] { return !is_member(*old_buddy); }));
  get_network().heal_partitions();
  EXPECT_FALSE(run_load(50s, [&] { return !is_member(*old_buddy); }));

  request.mutable_update_settings()->set_server_bytes_per_second(kGiB);
  ASSERT_TRUE(cluster->execute_request(request));
  EXPECT_TRUE(run_load(90s, [&] { return !is_member(*old_buddy); }));
}

TEST_F(OutlierTest, TwoModelsOfDiskOnANoisyLossyNetworkMoveNothing) {
  start_volumes();
  LinkConditions conditions = kLoadedMachineConditions;
  conditions.loss_probability = 0.003;
  get_network().set_conditions(conditions);
  set_disk_conditions(*old_primary, kSlowDisk);
  set_disk_conditions(*old_buddy, kSlowDisk);
  expect_no_outlier_for(70s);
}

TEST_F(OutlierTest, VolumeThatSaturatesItsDisksMovesNothing) {
  start_volumes();
  for (const SimulatedServer& server : cluster->get_servers())
    set_disk_conditions(server, {.operations_per_second = 400});
  requests.insert(requests.end(), 30, volume);
  request_interval = 4ms;
  expect_no_outlier_for(50s);
}

TEST_F(OutlierTest, ReaderThatSaturatesTheBandwidthOfItsDiskMovesNothing) {
  start_volumes();
  cluster->run_for(30s);
  for (const SimulatedServer& server : cluster->get_servers())
    set_disk_conditions(server, {.bytes_per_second = 4 * kMiB});
  std::function<void(const Result<>&)> read = [&](const Result<>&) {
    get_client().submit_request(volume, VolumeHistory::Kind::kRead, 0, 64 * kKiB / kSectorBytes,
                                read);
  };
  for (int count = 0; count < 2; ++count) read({});
  expect_no_outlier_for(50s);
}

TEST_F(OutlierTest, VolumesLeaveTheBusiestServerIfItsDiskBecomesSlow) {
  start_volumes({.server_count = 6}, 12);
  for (const VolumeId id : volumes) {
    const ServerPair pair = cluster->get_pair(id);
    if (&pair.primary == old_primary || &pair.buddy == old_primary)
      requests.insert(requests.end(), 10, id);
  }
  request_interval = 5ms;
  run_load(12s);
  set_disk_conditions(*old_primary, kSlowDisk);
  EXPECT_TRUE(wait_for_ejection(*old_primary));
}

TEST_F(OutlierTest, VolumesLeaveTheBusiestServerIfItsSlowDiskIsSaturated) {
  start_volumes({.server_count = 6}, 12);
  // Only old_primary is a member of all busy volumes.
  for (const VolumeId id : volumes) {
    const ServerPair pair = cluster->get_pair(id);
    if (&pair.primary == old_primary || &pair.buddy == old_primary)
      requests.insert(requests.end(), 10, id);
  }
  request_interval = 5ms;
  set_disk_conditions(*old_primary, {.minimum_latency = 20ms, .maximum_latency = 30ms});
  check_known_failure(wait_for_ejection(*old_primary),
                      "no other disk shows that this load allows a lower latency");
}

TEST_F(OutlierTest, VolumesLeaveAllServersOfAHostWithALossyLink) {
  start_volumes({.server_count = 12, .host_count = 6}, 24);
  std::vector<const SimulatedServer*> servers;
  for (const SimulatedServer& server : cluster->get_servers()) {
    const auto get_host = [](const auto& member) {
      return member.get_loop_options().front().physical_host;
    };
    if (get_host(server) == get_host(*old_buddy)) servers.push_back(&server);
  }
  ASSERT_EQ(servers.size(), 2U);
  for (const SimulatedServer* server : servers)
    set_link_conditions(*server, {.loss_probability = 0.03});
  for (const SimulatedServer* server : servers) EXPECT_TRUE(wait_for_ejection(*server));
}

// A benchmark, which prints its figures. Run it with --gtest_also_run_disabled_tests.
TEST_F(OutlierTest, DISABLED_P99RecoversFromASlowDiskAndALossyLinkAmongThirtyServers) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    start_volumes({.server_count = 30, .seed = seed}, 150);
    // Lognormal rates with a sigma of 2, where the sum of 12 uniform values stands for a normal
    // one.
    requests.clear();
    for (const VolumeId id : volumes) {
      double normal_value = -6;
      for (int count = 0; count < 12; ++count) normal_value += random.generate_below(1000) / 1e3;
      requests.insert(requests.end(), std::lround(10 * std::exp(2 * normal_value)) + 1, id);
    }
    request_interval = 1ms;
    const Duration initial_p99 = measure_p99(20s);
    // The members of two volumes that are chosen in proportion to their load.
    SimulatedServer& slow_server = cluster->get_pair(random.select_element(requests)).primary;
    SimulatedServer* lossy_server = &slow_server;
    while (lossy_server == &slow_server)
      lossy_server = &cluster->get_pair(random.select_element(requests)).buddy;
    set_disk_conditions(slow_server, kSlowDisk);
    set_link_conditions(*lossy_server, {.loss_probability = 0.03});
    std::string figures;
    Duration p99{};
    for (int window = 0; window < 12; ++window)
      figures += fmt::format(" {:.2f}", to_seconds(p99 = measure_p99(10s)) * 1e3);
    std::cout << fmt::format("seed {}: p99 {:.2f} ms, then per 10 s:{}\n  {}\n", seed,
                             to_seconds(initial_p99) * 1e3, figures,
                             get_finding("servers_suspect"));
    EXPECT_LE(p99, initial_p99 * 12 / 10);
  }
}

}  // namespace
}  // namespace buddy
