#include "heal/heal_simulation.h"

#include <gtest/gtest.h>

namespace buddy::heal {
namespace {

class HealSimulationTest : public testing::Test {
 protected:
  Duration measure_worst_p99() {
    const Result<HealReport> result = run_heal_simulation(scenario);
    EXPECT_TRUE(result.has_value());
    report = result.value_or(HealReport{});
    Duration worst{};
    for (const auto& p99s : report.window_p99s) {
      for (const Duration p99 : p99s) worst = std::max(worst, p99);
    }
    return worst;
  }

  HealScenario scenario{.server_count = 6,
                        .volume_count = 60,
                        .requests_per_second = 400,
                        .outage = 10s,
                        .timeout = 60s};
  HealReport report;
};

TEST_F(HealSimulationTest, DefaultBudgetsCauseNoStormOnASlowZoneLink) {
  const Duration p99 = measure_worst_p99();
  EXPECT_TRUE(report.heal_time.has_value());
  EXPECT_EQ(report.false_suspicion_count, 0U);

  scenario.timeout = 20s;
  scenario.settings.set_server_bytes_per_second(0);
  EXPECT_LE(p99, measure_worst_p99() * 3 / 2);

  scenario.settings.clear_server_bytes_per_second();
  scenario.settings.set_is_latency_feedback_enabled(false);
  EXPECT_GE(measure_worst_p99(), 3 * p99);
}

}  // namespace
}  // namespace buddy::heal
