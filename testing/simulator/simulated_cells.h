#pragma once

#include <deque>

#include "checkers/name_checker.h"
#include "checkers/summed_budget_checker.h"
#include "simulator/simulated_cluster.h"

namespace buddy {

// Several cells in one world. Each is a SimulatedCluster with its own checkers, which judge its
// guests by that cell's faults alone. So they also check that no cell depends on another.
class SimulatedCells {
 public:
  // Each cell gets `options`. Returns when the root has every cell's names.
  SimulatedCells(ClusterOptions options, uint32_t cell_count);

  SimulatedWorld& get_world() { return world_; }
  std::deque<SimulatedCluster>& get_cells() { return cells_; }
  SimulatedCluster& get_cell(uint32_t number) { return cells_.at(number); }
  SimulatedCluster& get_root() { return cells_.front(); }
  double get_highest_zone_budget_use() const { return budget_checker_.get_highest_use(); }
  // The first violation of the lowest cell that has one.
  Result<> get_verdict();

  void run_for(Duration duration);
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout = 60s);
  // Waits until the root's directory has exactly the names of the cells, and every cell has the
  // root's settings.
  Result<> verify_directory();

 private:
  SimulatedWorld world_;
  SummedBudgetChecker budget_checker_{world_};
  std::deque<SimulatedCluster> cells_;
  NameChecker name_checker_;
};

}  // namespace buddy
