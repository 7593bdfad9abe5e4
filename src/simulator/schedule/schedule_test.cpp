#include "simulator/schedule/schedule.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

constexpr uint64_t kQuickScheduleCount = 40;

TEST(ScheduleTest, QuickSetPasses) {
  for (uint64_t seed = 1; seed <= kQuickScheduleCount; ++seed) {
    const Result<> verdict = run_schedule(seed).verdict;
    EXPECT_TRUE(verdict) << verdict.error().message << "\nreproduce with: buddy simulate --seed "
                         << seed << " --verbose";
  }
}

TEST(ScheduleTest, HeldFaultsPass) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    const Result<> verdict = run_schedule(seed, {.holds_faults = true}).verdict;
    EXPECT_TRUE(verdict) << "seed " << seed << ": " << verdict.error().message;
  }
}

TEST(ScheduleTest, SeedDeterminesTrace) {
  const uint64_t first_hash = run_schedule(1).trace_hash;
  EXPECT_NE(run_schedule(2).trace_hash, first_hash);
  EXPECT_EQ(run_schedule(1).trace_hash, first_hash);
}

}  // namespace
}  // namespace buddy
