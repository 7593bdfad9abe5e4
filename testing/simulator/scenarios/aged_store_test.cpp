// A volume beside one that keeps a full store's background work behind.

#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class AgedStoreTest : public ScenarioTest {
 protected:
  // With the light volume, 88% of the usable capacity. Its index is four times the cache.
  static constexpr uint64_t kHeavyBlocks = 72 * kMiB / kBlockBytes;
  static constexpr Duration kDiskLatency = 1ms;

  void start_full_cluster() {
    ClusterOptions options = make_options(900, /*server_count=*/2);
    options.capacity_bytes = 128 * kMiB;
    options.cache_bytes = 64 * kKiB;
    start_cluster(options, kPrefilledBytes);
    cluster->set_sample_probabilities(0, 0);
    heavy_volume_ = cluster->create_volume(kHeavyBlocks * kBlockBytes);
    for (uint64_t block = 0; block < kHeavyBlocks; block += 256) {
      ASSERT_TRUE(cluster->write_blocks(heavy_volume_, block, 256));
    }
    for (const SimulatedServer& server : cluster->get_servers()) {
      set_disk_conditions(server,
                          {.minimum_latency = kDiskLatency, .maximum_latency = kDiskLatency});
    }
  }

  // Runs kHeavyBlocks random requests of `kind` at depth 64 beside writes to the light volume.
  void expect_no_stall(VolumeHistory::Kind kind) {
    start_full_cluster();
    const Epoch epoch = get_epoch();
    for (int count = 0; count < 64; ++count) submit_heavy_request(kind);
    Duration longest{};
    while (finished_count_ < kHeavyBlocks && !HasFailure())
      longest = std::max(longest, measure_write(3));
    EXPECT_LT(longest / kDiskLatency, 30);
    EXPECT_EQ(get_epoch(), epoch);
    expect_convergence();
  }

 private:
  void submit_heavy_request(VolumeHistory::Kind kind) {
    const uint64_t block = cluster->get_world().get_random().generate_below(kHeavyBlocks);
    get_client().submit_request(heavy_volume_, kind, block * kSectorsPerBlock, kSectorsPerBlock,
                                [this, kind](const Result<>& result) {
                                  EXPECT_TRUE(result);
                                  if (++finished_count_ < kHeavyBlocks) submit_heavy_request(kind);
                                });
  }

  VolumeId heavy_volume_{};
  uint64_t finished_count_ = 0;
};

TEST_F(AgedStoreTest, RandomOverwritesStallNoOtherVolume) {
  expect_no_stall(VolumeHistory::Kind::kWrite);
}

TEST_F(AgedStoreTest, ScatteredTrimsStallNoOtherVolume) {
  expect_no_stall(VolumeHistory::Kind::kZero);
}

}  // namespace
}  // namespace buddy
