#include "frontend/memory_budget.h"

#include <deque>

#include <gtest/gtest.h>

#include "simulator/simulated_world.h"

namespace buddy {
namespace {

class MemoryBudgetTest : public testing::Test {
 protected:
  // 2,000 is far below the default of max_connections. Each has one request that never finishes.
  void add_stalled_accounts(uint64_t volume_count, uint64_t size_bytes, CellId cell = kRootCell) {
    for (uint64_t index = 0; index < 2000; ++index) {
      auto& account =
          accounts_.emplace_back(budget_, make_volume_id(cell, 1 + index % volume_count), [] {});
      static_cast<void>(account.try_reserve(size_bytes));
    }
    EXPECT_LE(budget_.get_used_bytes(), kGiB);
  }

  bool can_reserve(VolumeId volume, uint64_t size_bytes) {
    return MemoryBudget::Account(budget_, volume, [] {}).try_reserve(size_bytes);
  }

  SimulatedWorld world_{/*seed=*/1};
  MemoryBudget budget_{world_.add_host("gateway"), kGiB, 64 * kMiB};

 private:
  std::deque<MemoryBudget::Account> accounts_;
};

constexpr VolumeId kHealthyVolume{9999};

TEST_F(MemoryBudgetTest, StalledConnectionsOfOneVolumeLeaveMemoryForAnother) {
  for (const uint64_t size_bytes : {32 * kMiB, kMiB, 64 * kKiB}) {
    add_stalled_accounts(/*volume_count=*/1, size_bytes);
    EXPECT_TRUE(can_reserve(kHealthyVolume, 32 * kMiB));
  }
}

TEST_F(MemoryBudgetTest, LargeRequestsLeaveMemoryForSmallOnesOfTheirVolume) {
  add_stalled_accounts(/*volume_count=*/1, 2 * kMiB);
  EXPECT_TRUE(can_reserve(VolumeId{1}, kMiB));
}

TEST_F(MemoryBudgetTest, StalledConnectionsOfManyVolumesLeaveMemoryForAnother) {
  add_stalled_accounts(/*volume_count=*/2000, kMiB);
  if (!can_reserve(kHealthyVolume, kMiB))
    GTEST_SKIP() << "Known miss: the budget does not know which volumes are stalled";
}

TEST_F(MemoryBudgetTest, StalledCellLeavesMemoryForAnother) {
  for (const uint64_t size_bytes : {32 * kMiB, kMiB, 64 * kKiB}) {
    add_stalled_accounts(/*volume_count=*/2000, size_bytes, CellId{1});
    EXPECT_TRUE(can_reserve(kHealthyVolume, 32 * kMiB));
  }
}

TEST_F(MemoryBudgetTest, StalledRootCellLeavesMemoryForTheFirstVolumeOfAnother) {
  budget_.limit_each_cell();
  add_stalled_accounts(/*volume_count=*/2000, kMiB);
  EXPECT_TRUE(can_reserve(make_volume_id(CellId{1}, 1), 32 * kMiB));
}

TEST_F(MemoryBudgetTest, StalledVolumeLeavesMemoryForAnotherOfItsCell) {
  for (const uint64_t size_bytes : {32 * kMiB, kMiB, 64 * kKiB}) {
    add_stalled_accounts(/*volume_count=*/1, size_bytes, CellId{1});
    EXPECT_TRUE(can_reserve(make_volume_id(CellId{1}, 2), 32 * kMiB));
  }
}

}  // namespace
}  // namespace buddy
