// A buddy whose disk fills while writes are in flight, and that no other server can replace.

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

}  // namespace
}  // namespace buddy
