#include "checkers/summed_budget_checker.h"

#include <algorithm>

#include "checkers/violation.h"

namespace buddy {

void SummedBudgetChecker::add_cell(BudgetChecker& cell) {
  cells_.push_back(&cell);
  cell.set_zone_observer(std::bind_front(&SummedBudgetChecker::count_bytes, this));
}

Result<> SummedBudgetChecker::count_bytes(const std::string& link, uint64_t size_bytes) {
  const Duration now = world_.get_time();
  Window& window = windows_[link];
  window.transfers.emplace_back(now, size_bytes);
  window.total_bytes += size_bytes;
  while (window.transfers.front().first <= now - BudgetChecker::kWindow) {
    window.total_bytes -= window.transfers.front().second;
    window.transfers.pop_front();
  }
  uint64_t max_bytes = 0;
  for (const BudgetChecker* cell : cells_)
    max_bytes = std::max(max_bytes, cell->get_zone_budget() * BudgetChecker::kWindow.count());
  if (window.total_bytes > max_bytes) {
    return make_violation("budget: {} bytes of all cells went {} in {} s, expected at most {}",
                          window.total_bytes, link, BudgetChecker::kWindow.count(), max_bytes);
  }
  highest_use_ = std::max(highest_use_,
                          static_cast<double>(window.total_bytes) / static_cast<double>(max_bytes));
  return {};
}

}  // namespace buddy
