// Cells that compete for the zone links. SummedBudgetChecker adds up their traffic.

#include <gtest/gtest.h>

#include "simulator/simulated_cells.h"

namespace buddy {
namespace {

constexpr uint64_t kZoneBudget = 192 * kKiB;
constexpr uint32_t kCellCount = 3;
constexpr uint32_t kVolumeCount = 6;
constexpr uint64_t kVolumeBlockCount = 2048;

ClusterOptions make_options() {
  ClusterOptions options{.server_count = 6, .zone_count = 2};
  options.settings.set_zone_bytes_per_second(kZoneBudget);
  options.settings.set_is_latency_feedback_enabled(false);
  options.settings.set_is_rebalance_enabled(false);
  return options;
}

// With two zones, the drain of a server of the first one copies from the second.
class CellBudgetTest : public testing::Test {
 protected:
  CellBudgetTest() {
    for (SimulatedCluster& cell : cells_.get_cells()) {
      cell.set_sample_probabilities(0, 0);
      for (uint32_t index = 0; index < kVolumeCount; ++index) {
        const VolumeId volume = cell.create_volume(kVolumeBlockCount * kBlockBytes);
        for (uint64_t block = 0; block < kVolumeBlockCount; block += 256)
          EXPECT_TRUE(cell.write_blocks(volume, block, 256));
      }
      for (SimulatedServer& server : cell.get_servers()) server.get_host().set_clock_drift(40'000);
    }
  }

  void TearDown() override {
    const Result<> verdict = cells_.get_verdict();
    EXPECT_TRUE(verdict) << verdict.error().message;
  }

  void set_draining(uint32_t number, bool is_draining) {
    SimulatedCluster& cell = cells_.get_cell(number);
    ASSERT_TRUE(cell.execute_request(
        make_mode_request(cell.get_servers().front().get_name(),
                          is_draining ? proto::MODE_DRAINING : proto::MODE_ACTIVE)));
  }

  // The cell's fill bytes in the next 10 s, as a fraction of the budget.
  double measure_use(uint32_t number) {
    const uint64_t first_bytes = cells_.get_cell(number).get_fill_bytes();
    cells_.run_for(10s);
    return static_cast<double>(cells_.get_cell(number).get_fill_bytes() - first_bytes) /
           (10 * kZoneBudget);
  }

  proto::AdminRequest take_backup(uint32_t number) {
    proto::AdminRequest request;
    request.mutable_read_backup();
    const proto::AdminReply reply = cells_.get_cell(number).execute_request(request).value();
    *request.mutable_restore_backup() = reply.backup_chunk();
    return request;
  }

  void restore_cell(uint32_t number, const proto::AdminRequest& backup) {
    SimulatedCluster& cell = cells_.get_cell(number);
    cell.record_fault("control_plane_loss", "all");
    cell.wipe_control_plane();
    cells_.run_for(1s);
    ASSERT_TRUE(cell.execute_request(backup));
  }

  void cut_link_to_root(uint32_t number) {
    for (SimulatedController& controller : cells_.get_cell(number).get_controllers()) {
      for (SimulatedController& root : cells_.get_root().get_controllers())
        cells_.get_world().get_network().partition_hosts(controller.get_host(), root.get_host());
    }
  }

  SimulatedCells cells_{make_options(), kCellCount};
};

TEST_F(CellBudgetTest, ShareThatKeepsMovingStaysWithinTheBudget) {
  for (uint32_t step = 0; step < 18; ++step) {
    set_draining(step % kCellCount, true);
    cells_.run_for(2s + 700ms * (step % 7));
    set_draining(step % kCellCount, false);
  }
  EXPECT_GT(cells_.get_highest_zone_budget_use(), 0.7);
}

TEST_F(CellBudgetTest, CellKeepsItsLoanWithoutItsLinkAndThroughATakeover) {
  set_draining(1, true);
  cells_.run_for(10s);
  EXPECT_GT(measure_use(1), 0.8);
  cut_link_to_root(1);
  set_draining(2, true);
  for (SimulatedCluster& cell : cells_.get_cells()) {
    cell.record_fault("power_loss", "leader");
    cell.find_leader()->lose_power();
  }
  cells_.run_for(10s);
  EXPECT_GT(measure_use(1), 0.8);
  EXPECT_GT(measure_use(2), 0.01);
  cells_.get_world().get_network().heal_partitions();
  cells_.run_for(10s);
  EXPECT_GT(measure_use(2), 0.35);
}

TEST_F(CellBudgetTest, RestoredCellDoesNotUseTheShareOfItsBackup) {
  set_draining(1, true);
  cells_.run_for(10s);
  const proto::AdminRequest backup = take_backup(1);
  set_draining(2, true);
  cells_.run_for(10s);
  cut_link_to_root(1);
  restore_cell(1, backup);
  cells_.run_for(20s);
  EXPECT_EQ(measure_use(1), 0);
  cells_.get_world().get_network().heal_partitions();
  cells_.run_for(10s);
  EXPECT_GT(measure_use(1), 0.35);
}

TEST_F(CellBudgetTest, RestoredRootLendsNothingThatASilentCellMayHave) {
  const proto::AdminRequest backup = take_backup(0);
  set_draining(1, true);
  cells_.run_for(10s);
  cut_link_to_root(1);
  restore_cell(0, backup);
  set_draining(2, true);
  cells_.run_for(20s);
  EXPECT_GT(measure_use(1), 0.8);
  cells_.get_world().get_network().heal_partitions();
  cells_.run_for(10s);
  EXPECT_GT(measure_use(2), 0.35);
}

}  // namespace
}  // namespace buddy
