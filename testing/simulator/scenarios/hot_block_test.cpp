// Overlapping requests keep their order while the client merges writes. The history checker
// verifies every read.

#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

using HotBlockTest = ScenarioTest;

TEST_F(HotBlockTest, OrderHoldsThroughResetsAndFailovers) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    ClusterOptions options = make_options();
    options.seed = seed;
    start_cluster(options);
    cluster->set_sample_probabilities(0.02, 1);
    Random& random = cluster->get_world().get_random();
    size_t submitted_count = 0;
    size_t finished_count = 0;
    const std::function<void()> submit_next = [&] {
      if (submitted_count == 3000) return;
      ++submitted_count;
      const auto kind =
          random.generate_bool(0.8) ? VolumeHistory::Kind::kWrite : VolumeHistory::Kind::kRead;
      get_client().submit_request(volume, kind, random.generate_below(4) * kSectorsPerBlock,
                                  (random.generate_bool(0.9) ? 1 : 2) * kSectorsPerBlock,
                                  [&](const Result<>& result) {
                                    EXPECT_TRUE(result);
                                    ++finished_count;
                                    submit_next();
                                  });
    };
    while (submitted_count < 128) submit_next();

    ASSERT_TRUE(cluster->run_until([&] { return finished_count >= 1000; }));
    cluster->record_fault("reset", get_client().get_name());
    get_network().reset_connections(get_client().get_host());
    ASSERT_TRUE(cluster->run_until([&] { return finished_count >= 2000; }));
    cluster->crash_server(get_primary());
    ASSERT_TRUE(cluster->run_until([&] { return finished_count == 3000; }));
    expect_convergence();
  }
}

}  // namespace
}  // namespace buddy
