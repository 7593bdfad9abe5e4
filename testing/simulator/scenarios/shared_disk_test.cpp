// A failure reported for similar systems: the rebuilds after a reboot overload a disk that the
// control plane also uses.

#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class SharedDiskTest : public ScenarioTest {
 protected:
  static constexpr size_t kVolumeCount = 750;
  static constexpr uint64_t kChangedBlocks = 16;
  static constexpr Duration kWriteInterval = 4ms;
  static constexpr Duration kWindow = 10s;

  void create_volumes() {
    proto::AdminRequest request;
    for (size_t index = 1; index < kVolumeCount; ++index) {
      request.MergeFrom(make_create_request(fmt::format("added-{}", index), kMiB));
    }
    ASSERT_TRUE(cluster->execute_request(request));
    for (const auto& [id, record] : cluster->get_state().volumes) {
      ASSERT_TRUE(cluster->attach_volume(id));
      volumes.push_back(id);
    }
    // Until its first entry is known to be committed, a volume's new buddy would be complete.
    cluster->run_for(2s);
  }

  // Writes to random volumes at a fixed rate for kWindow, and returns the p99.
  Duration measure_p99() {
    SimulatedWorld& world = cluster->get_world();
    std::vector<Duration> latencies;
    const size_t write_count = kWindow / kWriteInterval;
    for (size_t count = 0; count < write_count; ++count) {
      get_client().submit_request(world.get_random().select_element(volumes),
                                  VolumeHistory::Kind::kWrite, 0, kSectorsPerBlock,
                                  [&, start_time = world.get_time()](const Result<>& result) {
                                    EXPECT_TRUE(result);
                                    latencies.push_back(world.get_time() - start_time);
                                  });
      cluster->run_for(kWriteInterval);
    }
    if (!cluster->run_until([&] { return latencies.size() == write_count; }))
      return Duration::max();
    std::ranges::sort(latencies);
    return latencies[write_count * 99 / 100];
  }

  bool are_all_synchronized() {
    return std::ranges::all_of(volumes, [&](VolumeId id) { return cluster->is_synchronized(id); });
  }

  std::vector<VolumeId> volumes;
};

TEST_F(SharedDiskTest, RestartWith500CopiesCausesNoElectionAndKeepsP99) {
  ClusterOptions options = make_options(900, /*server_count=*/3);
  options.settings.set_server_bytes_per_second(10 * kMiB);
  start_cluster(options, kMiB);
  cluster->set_sample_probabilities(0, 0);
  create_volumes();
  SimulatedServer& restarted = *old_buddy;
  set_disk_conditions(restarted, {.operations_per_second = 3000, .bytes_per_second = 250 * kMiB});
  cluster->get_log().share_disk(restarted.get_host().get_disk());

  std::map<VolumeId, Epoch> unaffected_epochs;
  for (const VolumeId id : volumes) {
    const ServerPair pair = cluster->get_pair(id);
    if (&pair.primary == &restarted || &pair.buddy == &restarted) continue;
    unaffected_epochs[id] = cluster->get_volume(id).epoch;
  }
  ASSERT_GE(kVolumeCount - unaffected_epochs.size(), 490U);
  const uint64_t term = cluster->get_state().term;
  cluster->crash_server(restarted);
  for (const VolumeId id : volumes) ASSERT_TRUE(cluster->write_blocks(id, 0, kChangedBlocks));

  restarted.start();
  for (int count = 0; !are_all_synchronized(); ++count) {
    ASSERT_LT(count, 6);
    EXPECT_LE(measure_p99(), 5ms);
  }
  // A replay omits block 0 if measure_p99 has overwritten it since the rejoin.
  EXPECT_GE(cluster->get_fill_bytes(), 490 * (kChangedBlocks - 1) * kBlockBytes);
  EXPECT_EQ(cluster->get_state().term, term);
  for (const auto& [id, epoch] : unaffected_epochs) EXPECT_EQ(cluster->get_volume(id).epoch, epoch);
}

}  // namespace
}  // namespace buddy
