#include "control/cells/share_ledger.h"

#include <random>

#include <gmock/gmock.h>

namespace buddy {
namespace {

using testing::Each;
using testing::ElementsAre;

constexpr uint32_t kPercent = kWholeShare / 100;

// Each cell reports once a second, and uses as much of its share as it demands. Its sources obey a
// lower share only a second later.
class ShareLedgerTest : public testing::Test {
 protected:
  struct Cell {
    CellUse use;
    bool is_connected = true;
    uint32_t sent_share = 0;
  };

  void add_cells(const std::vector<uint32_t>& server_counts) {
    for (const uint32_t count : server_counts) {
      const uint32_t share = cells_.empty() ? kWholeShare : 0;
      cells_.push_back({{.server_count = count, .share = share}});
      charges_.emplace_back(share);
    }
    run_for(30s);
  }

  void set_demand(size_t index, uint32_t demand, bool is_urgent = true) {
    cells_[index].use.demand = demand;
    cells_[index].use.urgent_demand = is_urgent ? demand : 0;
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += 1s) {
      for (size_t index = 0; index < cells_.size(); ++index) {
        if (cells_[index].is_connected) send_report(index);
        uint64_t total = 0;
        for (const Cell& cell : cells_) total += cell.sent_share;
        ASSERT_LE(total, kWholeShare);
      }
    }
  }

  void send_report(size_t index) {
    Cell& cell = cells_[index];
    cell.use.held_share = std::max(cell.use.share, cell.sent_share);
    const ShareLedger::Decision decision = ledger_.handle_report(index, cell.use, charges_, now_);
    charges_[index] = decision.charge;
    cell.sent_share = std::min(std::max(cell.use.share, decision.share), cell.use.demand);
    cell.use.share = decision.share;
  }

  std::vector<uint32_t> list_shares() const {
    std::vector<uint32_t> shares;
    shares.reserve(cells_.size());
    for (const Cell& cell : cells_) shares.push_back(cell.use.share);
    return shares;
  }

  MonotonicTime now_{1h};
  ShareLedger ledger_;
  std::vector<Cell> cells_;
  std::vector<std::optional<uint32_t>> charges_;
};

TEST_F(ShareLedgerTest, IdleSharesFollowTheServerCounts) {
  add_cells({1500, 250, 250});
  EXPECT_THAT(list_shares(), ElementsAre(750'000, 125'000, 125'000));
  set_demand(1, 5 * kPercent);
  run_for(30s);
  EXPECT_THAT(list_shares(), ElementsAre(750'000, 125'000, 125'000));
}

TEST_F(ShareLedgerTest, BusyCellBorrowsAndReturnsWithinSeconds) {
  add_cells({250, 250, 250, 250});
  set_demand(2, kWholeShare);
  run_for(3s);
  EXPECT_THAT(list_shares(), ElementsAre(25'000, 25'000, 925'000, 25'000));
  set_demand(0, kWholeShare);
  run_for(4s);
  EXPECT_THAT(list_shares(), ElementsAre(475'000, 25'000, 475'000, 25'000));
  set_demand(0, 0);
  set_demand(2, 0);
  run_for(4s);
  EXPECT_THAT(list_shares(), Each(250'000));
}

TEST_F(ShareLedgerTest, UrgentDemandGoesFirstUpToItsOtherBudgets) {
  add_cells({250, 250, 250, 250});
  set_demand(0, kWholeShare, /*is_urgent=*/false);
  run_for(10s);
  set_demand(1, 60 * kPercent);
  run_for(4s);
  EXPECT_THAT(list_shares(), ElementsAre(350'000, 600'000, 25'000, 25'000));
}

TEST_F(ShareLedgerTest, DisconnectedCellKeepsItsLoanAndTheOthersShareTheRest) {
  add_cells({250, 250, 250, 250});
  set_demand(3, kWholeShare);
  run_for(10s);
  cells_[3].is_connected = false;
  for (size_t index = 0; index < 3; ++index) set_demand(index, kWholeShare);
  run_for(60s);
  EXPECT_THAT(list_shares(), ElementsAre(25'000, 25'000, 25'000, 925'000));

  charges_[3].reset();
  cells_.pop_back();
  run_for(2s);
  EXPECT_THAT(list_shares(), Each(333'333));
}

TEST_F(ShareLedgerTest, SilentSourcesLeaveTheirCellAShareToUse) {
  add_cells({250, 250});
  cells_[0].use.silent_share = 20 * kPercent;
  set_demand(1, kWholeShare);
  run_for(30s);
  EXPECT_THAT(list_shares(), ElementsAre(240'000, 760'000));
}

TEST_F(ShareLedgerTest, RestoredRootRaisesNoShareUntilEveryCellHasReported) {
  add_cells({250, 250, 500});
  ledger_ = {};
  std::ranges::fill(charges_, kWholeShare);
  cells_[2].is_connected = false;
  set_demand(0, kWholeShare);
  run_for(30s);
  EXPECT_THAT(list_shares(), ElementsAre(250'000, 250'000, 500'000));
  cells_[2].is_connected = true;
  run_for(10s);
  EXPECT_GT(cells_[0].use.share, 90 * kPercent);
}

TEST_F(ShareLedgerTest, SumHoldsThroughTakeoversRestoresAndPartitions) {
  add_cells({100, 250, 250, 500});
  std::mt19937 random(1);
  for (int step = 0; step < 5000 && !HasFailure(); ++step) {
    const size_t index = random() % cells_.size();
    switch (random() % 12) {
      case 0:
        ledger_ = {};
        break;
      case 1:
        cells_[index].use.share = 0;  // A restore.
        break;
      case 2:
      case 3:
        cells_[index].is_connected = random() % 4 != 0;
        break;
      default:
        set_demand(index, random() % 3 * kWholeShare / 2, random() % 2 == 0);
    }
    run_for(1s * (random() % 6));
  }
}

}  // namespace
}  // namespace buddy
