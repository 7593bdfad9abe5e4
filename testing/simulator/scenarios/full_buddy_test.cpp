// A buddy whose disk fills while writes are in flight, and that no other server can replace.

#include "simulator/known_miss.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

enum class Crash { kNone, kBuddy, kPrimary, kBoth };

class FullBuddyTest : public ScenarioTest,
                      public testing::WithParamInterface<std::tuple<Crash, int>> {};

// The crash comes before, around or after the moment at which the primary drops its tail.
TEST_P(FullBuddyTest, ServesReadsAndTrimsAfterRefusedWrites) {
  const auto [crash, delay_milliseconds] = GetParam();
  start_cluster(make_options(900, /*server_count=*/2));
  cluster->get_observations().expected_errors.insert(ErrorCode::kNoSpace);
  set_disk_conditions(*old_buddy, {.is_full = true});
  const auto is_buddy_full = [&] {
    return old_buddy->list_stores().front()->get_space_usage().is_full;
  };
  for (uint64_t block = 0; !is_buddy_full(); block += 64) {
    ASSERT_LT(block, 64 * kMiB / kBlockBytes);
    get_client().submit_request(volume, VolumeHistory::Kind::kWrite, block * kSectorsPerBlock,
                                64 * kSectorsPerBlock);
    cluster->run_for(10ms);
  }
  for (uint64_t block = 0; block < 4 * 64; block += 64) {
    get_client().submit_request(volume, VolumeHistory::Kind::kWrite, block * kSectorsPerBlock,
                                64 * kSectorsPerBlock);
  }
  cluster->run_for(1ms * delay_milliseconds);
  if (crash == Crash::kBuddy || crash == Crash::kBoth) cluster->crash_server(*old_buddy);
  if (crash == Crash::kPrimary || crash == Crash::kBoth) cluster->crash_server(*old_primary);
  for (SimulatedServer& server : cluster->get_servers()) server.start();

  const bool is_serving =
      cluster->execute_io(volume, VolumeHistory::Kind::kRead, 0, kSectorsPerBlock) &&
      cluster->execute_io(volume, VolumeHistory::Kind::kZero, 0, kSectorsPerBlock);
  set_disk_conditions(*old_buddy, {});
  expect_convergence();
  EXPECT_TRUE(is_serving);
}

INSTANTIATE_TEST_SUITE_P(Crashes, FullBuddyTest,
                         testing::Combine(testing::Values(Crash::kNone, Crash::kBuddy,
                                                          Crash::kPrimary, Crash::kBoth),
                                          testing::Values(20, 600, 1200, 5000)));

class FullBuddyLoadTest : public ScenarioTest {
 protected:
  void start_servers(uint64_t capacity_bytes, uint64_t volume_bytes) {
    ClusterOptions options = make_options(900, /*server_count=*/2);
    options.io_timeout = 50s;
    options.capacity_bytes = capacity_bytes;
    start_cluster(options, volume_bytes);
    cluster->get_observations().expected_errors.insert(ErrorCode::kNoSpace);
  }

  // They follow the prefilled blocks, so they free no space.
  void submit_writes(VolumeId id, uint64_t size_bytes) {
    for (uint64_t block = 0; block < size_bytes / kBlockBytes; block += 64) {
      get_client().submit_request(id, VolumeHistory::Kind::kWrite,
                                  (kPrefilledBlocks + block) * kSectorsPerBlock,
                                  64 * kSectorsPerBlock);
    }
  }

  void restart_members() {
    for (SimulatedServer& server : cluster->get_servers()) cluster->crash_server(server);
    for (SimulatedServer& server : cluster->get_servers()) server.start();
  }
};

TEST_F(FullBuddyLoadTest, RestartedPairStoresTheTailsOfManyVolumes) {
  // The capacity limits the reserve for tails to 32 MiB.
  start_servers(256 * kMiB, 5 * kMiB);
  std::map<VolumeId, Epoch> epochs;
  while (epochs.size() < 24) {
    const VolumeId id = cluster->create_volume(5 * kMiB);
    ASSERT_TRUE(cluster->write_blocks(id, 0, kPrefilledBlocks));
    epochs[id] = {};
  }
  // This leaves a whole tail in each volume whose primary is the other server.
  cluster->crash_server(*old_buddy);
  set_disk_conditions(*old_buddy, {.is_full = true});
  for (const auto& [id, epoch] : epochs) submit_writes(id, kMaxTailBytes);
  cluster->run_for(40s);
  for (auto& [id, epoch] : epochs) epoch = cluster->get_volume(id).epoch;
  restart_members();
  const auto has_new_epochs = [&] {
    return std::ranges::all_of(epochs, [&](const auto& entry) {
      return cluster->get_volume(entry.first).epoch > entry.second;
    });
  };
  check_known_failure(cluster->run_until(has_new_epochs, 10s), "the tails exceed their reserve");
  set_disk_conditions(*old_buddy, {});
  EXPECT_TRUE(cluster->run_until(has_new_epochs));
}

}  // namespace
}  // namespace buddy
