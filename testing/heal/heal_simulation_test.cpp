#include "heal/heal_simulation.h"

#include <span>

#include <gtest/gtest.h>

#include "health/stall_bound.h"
#include "simulator/known_miss.h"

namespace buddy::heal {
namespace {

class HealSimulationTest : public testing::Test {
 protected:
  static HealReport run_simulation(const HealScenario& scenario) {
    const Result<HealReport> result = run_heal_simulation(scenario);
    EXPECT_TRUE(result.has_value());
    return result.value_or(HealReport{.window_p99s = {{{1h}, {1h}}}});
  }

  // Returns the worse group's p99 over its goal: 1.2 times that of the reference, or 1 ms more.
  double measure_p99_over_goal(Fault reference_fault) {
    report = run_simulation(scenario);
    HealScenario reference_scenario = scenario;
    reference_scenario.fault = reference_fault;
    reference_scenario.timeout = std::min<Duration>(scenario.timeout, 50s);
    return compute_p99_over_goal(run_simulation(reference_scenario));
  }

  // The same for the windows of `report` from `first_second` on.
  double compute_p99_over_goal(const HealReport& reference, size_t first_second = 0) const {
    double ratio = 0;
    for (size_t group = 0; group < report.window_p99s.size(); ++group) {
      const Duration usual_p99 = std::ranges::max(reference.window_p99s[group]);
      const Duration goal = std::max<Duration>(usual_p99 * 6 / 5, usual_p99 + 1ms);
      ratio = std::max(
          ratio,
          to_seconds(std::ranges::max(std::span(report.window_p99s[group]).subspan(first_second))) /
              to_seconds(goal));
    }
    return ratio;
  }

  // Returns the worse group's p99 directly after the heal.
  static Duration measure_p99_on_busy_processors(uint64_t seed) {
    const HealReport result = run_simulation({.bottleneck = BottleneckKind::kProcessor,
                                              .utilization = 0.7,
                                              .has_mixed_sizes = true,
                                              .requests_per_second = 800,
                                              .outage = 8s,
                                              .timeout = 10s,
                                              .seed = seed});
    return std::max(result.window_p99s[0][0], result.window_p99s[1][0]);
  }

  void expect_timely_heal(Duration max_heal_time) const {
    EXPECT_LE(report.heal_time.value_or(1h), max_heal_time);
    EXPECT_TRUE(report.primary_return_time.has_value());
    EXPECT_EQ(report.false_suspicion_count, 0U);
  }

  HealScenario scenario{.server_count = 6,
                        .volume_count = 60,
                        .requests_per_second = 400,
                        .outage = 40s,
                        .timeout = 10min};
  HealReport report;
};

TEST_F(HealSimulationTest, MeetsEveryGoalWithTheJitterOfRealMachines) {
  scenario.bottleneck = BottleneckKind::kProcessor;
  scenario.has_jitter = true;
  EXPECT_LE(measure_p99_over_goal(Fault::kNone), 1);
  expect_timely_heal(45s);
}

// Without the floor that follows the load of the source, this heal takes 235 s.
TEST_F(HealSimulationTest, ReplayFromAStarvedServerKeepsItsFloor) {
  scenario.bottleneck = BottleneckKind::kProcessor;
  scenario.has_jitter = true;
  scenario.starved_server_delay = 25ms;
  scenario.outage = 20s;
  scenario.timeout = 130s;
  report = run_simulation(scenario);
  // The batches can pause a link for as long as a failure's detection takes, so suspicions are
  // valid.
  EXPECT_LE(report.heal_time.value_or(1h), 120s);
}

TEST_F(HealSimulationTest, MeetsEveryGoalOnASlowZoneLinkOnlyWithFeedback) {
  EXPECT_LE(measure_p99_over_goal(Fault::kContinuedOutage), 1);
  expect_timely_heal(10min);
  ASSERT_TRUE(report.primary_return_time);
  HealScenario fault_free = scenario;
  fault_free.fault = Fault::kNone;
  fault_free.timeout = 50s;
  EXPECT_LE(compute_p99_over_goal(run_simulation(fault_free), report.window_p99s[0].size() - 1), 1);
  scenario.settings.set_is_latency_feedback_enabled(false);
  scenario.timeout = 20s;
  EXPECT_GE(measure_p99_over_goal(Fault::kContinuedOutage), 3);
}

// See journal/bugs/recovery/bulk-window-starves-busy-volume.md.
TEST_F(HealSimulationTest, MixedSizesKeepTheStallBoundOnABusyZoneLink) {
  report = run_simulation({.utilization = 0.7,
                           .has_mixed_sizes = true,
                           .server_count = 6,
                           .volume_count = 200,
                           .requests_per_second = 400,
                           .outage = 8s,
                           .timeout = 25s,
                           .seed = 2});
  EXPECT_LT(report.max_latency, kStallBound);
}

// Without large parts, at least two of these seeds miss. Any change of timing may tip one. See
// journal/bugs/recovery/outage-saturates-one-processor.md.
TEST_F(HealSimulationTest, LargePartsKeepTheP99BelowHalfASecondOnBusyProcessors) {
  std::vector<Duration> p99s;
  for (const uint64_t seed : {12, 27, 28}) p99s.push_back(measure_p99_on_busy_processors(seed));
  std::ranges::sort(p99s, std::greater());
  EXPECT_LT(p99s[1], 500ms);
  EXPECT_LT(p99s[0], 10s);
}

TEST_F(HealSimulationTest, OutageThatSaturatesOneProcessorKeepsTheP99BelowASecond) {
  const Duration p99 = std::max(measure_p99_on_busy_processors(/*seed=*/4),
                                measure_p99_on_busy_processors(/*seed=*/10));
  check_known_miss<Duration>(p99, 1s, /*max_ratio=*/10,
                             "the overload window's small parts keep the processor saturated");
}

}  // namespace
}  // namespace buddy::heal
