// Volumes leave one slow server, but stay where they are if many servers are slow in turn.

#include <set>

#include "control/failover/decision.h"
#include "health/stall_bound.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class ChurnTest : public ScenarioTest, public testing::WithParamInterface<std::string> {
 protected:
  static constexpr uint32_t kServerCount = 18;

  ChurnTest() {
    ClusterOptions options{.server_count = kServerCount};
    options.settings.set_is_rebalance_enabled(false);
    start_cluster(options);
    cluster->set_sample_probabilities(0, 0);
    while (volumes.size() < 90) {
      volumes.push_back(cluster->create_volume());
      EXPECT_TRUE(cluster->write_blocks(volumes.back(), 0));
    }
  }

  // Delays the resource that the test's parameter names, on these servers alone.
  void set_slow_servers(const std::set<size_t>& indexes) {
    cluster->record_fault("slow_servers", GetParam());
    const auto& servers = cluster->get_servers();
    for (size_t index = 0; index < kServerCount; ++index) {
      SimulatedHost& host = servers[index].get_host();
      const Duration latency = indexes.contains(index) ? 500ms : 100us;
      if (GetParam() == "disk") {
        host.get_disk().set_conditions({latency, latency});
        continue;
      }
      for (const SimulatedServer& peer : servers)
        get_network().get_link(host, peer.get_host()).conditions = {latency, latency};
    }
  }

  // Returns the number of configurations that were committed meanwhile.
  uint64_t run_load(Duration duration) {
    const uint64_t initial_count = get_counter("control.configuration");
    for (size_t step = 0; step * 10ms < duration; ++step) {
      get_client().submit_request(volumes[step % volumes.size()], VolumeHistory::Kind::kWrite,
                                  step * kSectorsPerBlock, kSectorsPerBlock);
      cluster->run_for(10ms);
    }
    return get_counter("control.configuration") - initial_count;
  }

  uint64_t run_moving_overload(size_t round_count) {
    uint64_t commit_count = 0;
    for (size_t round = 0; round < round_count; ++round) {
      // Every disk is late at times, but too briefly to be slow.
      for (const Duration latency : std::array<Duration, 2>{350ms, 100us}) {
        for (const SimulatedServer& server : cluster->get_servers())
          set_disk_conditions(server, {latency, latency});
        commit_count += run_load(600ms);
      }
      const size_t index = 4 + 3 * (round % 4);
      set_slow_servers({index, index + 1, index + 2});
      commit_count += run_load(4s);
    }
    return commit_count;
  }

  size_t count_volumes_on(const std::set<size_t>& indexes) {
    return std::ranges::count_if(volumes, [&](VolumeId id) {
      const ServerPair pair = cluster->get_pair(id);
      return std::ranges::any_of(indexes, [&](size_t index) {
        const SimulatedServer& server = cluster->get_servers()[index];
        return &pair.primary == &server || &pair.buddy == &server;
      });
    });
  }

  std::vector<VolumeId> volumes;
};

INSTANTIATE_TEST_SUITE_P(, ChurnTest, testing::Values("disk", "network"),
                         [](const auto& test) { return test.param; });

TEST_P(ChurnTest, AllVolumesLeaveOneSlowServer) {
  ASSERT_GT(count_volumes_on({0}), 3U);
  set_slow_servers({0});
  run_load(4s);
  EXPECT_EQ(count_volumes_on({0}), 0U);
}

TEST_P(ChurnTest, OverloadChangesNoPairAndDelaysNoFailover) {
  // The volumes of the first slow servers leave and return.
  set_slow_servers({1, 2, 3});
  run_load(4s);
  run_moving_overload(10);
  EXPECT_EQ(run_moving_overload(10), 0U);

  set_slow_servers({});
  run_load(2s);
  ASSERT_GT(count_volumes_on({0}), 3U);
  cluster->isolate_process(cluster->get_servers()[0]);
  run_load(3s);
  EXPECT_EQ(count_volumes_on({0}), 0U);
}

TEST_P(ChurnTest, PrepareOutlastsARetransmissionDuringAnOverload) {
  run_moving_overload(2);
  set_slow_servers({});
  cluster->run_for(3s);
  const auto count_grants = [this] {
    proto::AdminRequest request;
    request.mutable_get_status();
    const proto::AdminReply reply = cluster->execute_request(request).value();
    return reply.status().control().causes(static_cast<int>(Cause::kEpochEnded)).grant_count();
  };
  cluster->add_step_trigger(
      ProtocolStep::kPrepare, 0s, [&](SimulatedHost& proposer, SimulatedHost& candidate) {
        // The link's own timeout outlasts one retransmission, so the reply needs two.
        get_network().get_link(candidate, proposer).conditions = {
            .minimum_delay = 200ms, .maximum_delay = 200ms, .loss_probability = 1};
      });
  const uint64_t initial_count = count_grants();
  cluster->create_volume();
  EXPECT_EQ(count_grants() - initial_count, 1U);
}

TEST_P(ChurnTest, BacklogEndsThePostponementAlthoughTheClientCannotReachTheBuddy) {
  run_moving_overload(2);
  set_slow_servers({});
  cluster->run_for(3s);
  SimulatedServer& buddy = get_buddy();
  partition_processes(get_client(), buddy);
  // The link carries eight of the ten writes per second, so it never falls silent.
  get_network().get_link(get_primary().get_host(), buddy.get_host()).conditions = {
      .bytes_per_second = 8 * kBlockBytes};
  if (GetParam() == "disk") set_disk_conditions(buddy, {.operations_per_second = 2});
  EXPECT_LT(measure_steady_writes(20s) / 1ms, kStallBound / 1ms);
  EXPECT_FALSE(is_member(buddy));
}

TEST_P(ChurnTest, BacklogOfAClientEndsThePostponement) {
  run_moving_overload(2);
  set_slow_servers({});
  cluster->run_for(3s);
  // The pair acknowledges about three of the ten writes per second.
  constexpr uint64_t kBytesPerSecond = 3 * kBlockBytes;
  SimulatedServer& buddy = get_buddy();
  if (GetParam() == "disk") {
    set_disk_conditions(buddy, {.operations_per_second = 2});
  } else {
    get_network().get_link(get_primary().get_host(), buddy.get_host()).conditions = {
        .bytes_per_second = kBytesPerSecond};
  }
  EXPECT_LT(measure_steady_writes(20s) / 1ms, kStallBound / 1ms);
}

TEST_P(ChurnTest, VolumesLeaveServersThatStaySlowThroughAnOverload) {
  // They share a zone, and so no pair.
  const std::set<size_t> indexes = {0, 3, 6, 9};
  set_slow_servers(indexes);
  // The other disks have never been late, whereas the leader has no such history of links.
  if (GetParam() == "network") {
    run_load(25s);
    EXPECT_GT(count_volumes_on(indexes), 10U);
  }
  run_load(GetParam() == "disk" ? 4s : 10s);
  EXPECT_EQ(count_volumes_on(indexes), 0U);
}

}  // namespace
}  // namespace buddy
