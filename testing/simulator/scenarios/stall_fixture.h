#pragma once

#include "health/stall_bound.h"
#include "simulator/known_miss.h"
#include "simulator/scenarios/regression_fixture.h"

namespace buddy {

// Measures stalls that may exceed the bound.
class StallTest : public RegressionTest {
 protected:
  static ClusterOptions make_stall_options(uint32_t server_count, uint64_t seed = 1) {
    ClusterOptions options = make_options(/*wait_seconds=*/900, server_count);
    options.seed = seed;
    options.io_timeout = 30min;
    return options;
  }

  // Writes one block. Returns the latency, or a time above kStallBound if the write is unfinished.
  Duration measure_stall() {
    const Duration start_time = cluster->get_world().get_time();
    const auto is_finished = std::make_shared<bool>(false);
    get_client().submit_request(volume, VolumeHistory::Kind::kWrite, 0, kSectorsPerBlock,
                                [is_finished](const Result<>& result) {
                                  EXPECT_TRUE(result);
                                  *is_finished = true;
                                });
    static_cast<void>(cluster->run_until([&] { return *is_finished; }, 2 * kStallBound));
    return cluster->get_world().get_time() - start_time;
  }

  // Returns whether StallChecker had reported one.
  bool clear_stall_violation() {
    Result<>& verdict = cluster->get_observations().verdict;
    if (verdict || !verdict.error().message.starts_with("stall bound:")) return false;
    verdict = {};
    return true;
  }

  // An expected failure if `stall`, or one that StallChecker has seen, exceeds kStallBound. Any
  // other violation still fails the test.
  void check_known_stall(Duration stall, std::string_view cause) {
    clear_stall_violation();
    check_known_miss(std::max(stall, cluster->get_longest_stall()) / 1ms, kStallBound / 1ms,
                     /*max_ratio=*/3, cause);
  }
};

}  // namespace buddy
