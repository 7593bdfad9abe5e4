#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "checkers/budget_checker.h"

namespace buddy {

// Adds up the re-copy of all cells on each zone link, and checks it over every interval of 10 s.
// While the cells' copies of the budget differ, the highest applies.
class SummedBudgetChecker {
 public:
  explicit SummedBudgetChecker(const SimulatedWorld& world) : world_(world) {}

  void add_cell(BudgetChecker& cell);
  // Of the busiest link and interval so far.
  double get_highest_use() const { return highest_use_; }

 private:
  struct Window {
    std::deque<std::pair<Duration, uint64_t>> transfers;
    uint64_t total_bytes = 0;
  };

  Result<> count_bytes(const std::string& link, uint64_t size_bytes);

  const SimulatedWorld& world_;
  std::vector<const BudgetChecker*> cells_;
  std::map<std::string, Window> windows_;
  double highest_use_ = 0;
};

}  // namespace buddy
