#include "checkers/sector_content.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class ScrubTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kScrubRate = 8 * kKiB;

  void start_scrubbed_cluster(uint32_t loop_count) {
    ClusterOptions options = make_options(/*wait_seconds=*/900, /*server_count=*/2);
    options.loop_count = loop_count;
    options.settings.set_scrub_bytes_per_second(kScrubRate);
    start_cluster(options);
  }

  // The probe of an idle disk reads one block per 0.8 s and event loop.
  uint64_t measure_scrubbed_bytes(std::chrono::seconds duration) {
    const SimulatedDisk::Counters& counters = old_buddy->get_host().get_disk().get_counters();
    const uint64_t initial_bytes = counters.read_bytes;
    cluster->run_for(duration);
    return counters.read_bytes - initial_bytes -
           duration / 800ms * cluster->get_options().loop_count * kBlockBytes;
  }
};

TEST_F(ScrubTest, EventLoopsShareTheServersRate) {
  start_scrubbed_cluster(/*loop_count=*/2);
  for (int count = 0; count < 5; ++count) {
    ASSERT_TRUE(cluster->write_blocks(cluster->create_volume(), 0, kPrefilledBlocks));
  }
  cluster->run_for(30s);
  EXPECT_NEAR(measure_scrubbed_bytes(200s), 200 * kScrubRate, 40 * kScrubRate);
}

TEST_F(ScrubTest, ReachesTheLastBlockDespiteRestarts) {
  start_scrubbed_cluster(/*loop_count=*/1);
  cluster->run_for(5s);
  // The scrub reaches it after 112 s.
  FileContent& file =
      *old_buddy->get_host().get_disk().find_file(old_buddy->get_loop_options().front().store_path);
  const std::vector<uint64_t> offsets = file.find_blocks(is_generated_sector);
  cluster->mark_disks_damaged(*old_buddy);
  file.corrupt_byte(offsets.back());
  for (int round = 0; round < 5; ++round) {
    cluster->run_for(50s);
    EXPECT_TRUE(round > 0 || cluster->get_state().repaired_block_count == 0);
    old_buddy->kill();
    old_buddy->start();
  }
  EXPECT_EQ(cluster->get_state().repaired_block_count, 1U);
}

}  // namespace
}  // namespace buddy
