#include "storage/engine.h"
#include "storage/testing/store_fixture.h"

namespace buddy::storage {
namespace {

// Plans for runs that consist only of their summaries.
class MergePlanTest : public testing::Test, public StoreFixture {
 protected:
  static constexpr uint64_t kShardCount = 100;
  static constexpr uint64_t kBasePages = 6400;
  static constexpr uint64_t kRecordsPerPage = 300;

  MergePlanTest() {
    options.capacity_bytes = kTiB;
    engine_.geometry = Geometry(options, kMaxSegmentBlocks);
  }

  // Every shard has runs of page_counts.
  MergePlan plan_equal_shards(const std::vector<uint64_t>& page_counts) {
    Shards shards(kShardCount);
    for (size_t index = 0; index < kShardCount; ++index) {
      shards[index].first_block = index * kBasePages * kRecordsPerPage;
      for (const uint64_t page_count : page_counts) {
        const RunSummary summary{.page_count = page_count,
                                 .record_count = page_count * kRecordsPerPage,
                                 .spanned_block_count = page_count * kRecordsPerPage};
        shards[index].runs.push_back(std::make_shared<SortedRun>(
            summary, std::vector<BlockPointer>(), std::vector<uint32_t>()));
      }
    }
    engine_.copies.install_indexes({{VolumeId{1}, shards}});
    TaskScope tasks;
    tasks.adopt(run_planner());
    wait_until([this] { return plan_.has_value(); });
    return plan_.value();
  }

  Engine engine_{host, *host.open_file(options.path), {}};

 private:
  Task<> run_planner() {
    const MergePolicy policy;
    plan_ = co_await plan_merges(engine_.device, engine_.geometry, engine_.table, engine_.copies,
                                 engine_.cleaner, policy);
  }

  std::optional<MergePlan> plan_;
};

TEST_F(MergePlanTest, ShardsWithManyRunsStayWithinBudget) {
  const MergePlan plan = plan_equal_shards({kBasePages, 200, 2, 2, 2, 2, 2, 2});
  // One base exceeds the budget.
  EXPECT_LE(std::ranges::count(plan.jobs, 8U, &MergeJob::run_count), 1);
  EXPECT_TRUE(plan.has_deferred_merges);
}

TEST_F(MergePlanTest, DeferredBaseMergeDefersNoSmallerMerge) {
  const MergePlan plan = plan_equal_shards({kBasePages, 200, 2, 2});
  EXPECT_EQ(std::ranges::count(plan.jobs, 4U, &MergeJob::run_count), 1);
  EXPECT_EQ(std::ranges::count(plan.jobs, 2U, &MergeJob::run_count), kShardCount - 1);
}

TEST_F(MergePlanTest, CheckpointReserveCoversDirectoryPages) {
  Shards shards(1);
  shards[0].tombstone_runs.push_back(std::make_shared<SortedRun>(
      RunSummary{.page_count = 4000}, std::vector<BlockPointer>(5000), std::vector<uint32_t>()));
  engine_.copies.install_indexes({{VolumeId{1}, shards}});
  engine_.update_space_limits();
  EXPECT_GE(engine_.pool.get_checkpoint_reserve_blocks(), 9000 * kMetadataCopies);
}

}  // namespace
}  // namespace buddy::storage
