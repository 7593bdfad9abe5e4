#include "simulator/simulated_cells.h"

#include "checkers/violation.h"
#include "control/cells/shared_settings.h"

namespace buddy {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kAgreementTimeout = 30s;

}  // namespace

SimulatedCells::SimulatedCells(ClusterOptions options, uint32_t cell_count) : world_(options.seed) {
  options.world = &world_;
  options.cell_count = cell_count;
  for (uint32_t number = 0; number < cell_count; ++number) {
    options.cell = CellId{number};
    name_checker_.add_cell(cells_.emplace_back(options));
    budget_checker_.add_cell(cells_.back().get_budget_checker());
  }
  get_root().get_observations().record_result(verify_directory());
}

Result<> SimulatedCells::get_verdict() {
  for (SimulatedCluster& cell : cells_) {
    if (const Result<>& verdict = cell.get_verdict(); !verdict)
      return make_violation("cell {}: {}", cell.get_options().cell, verdict.error().message);
  }
  return {};
}

void SimulatedCells::run_for(Duration duration) {
  static_cast<void>(run_until([] { return false; }, duration));
}

bool SimulatedCells::run_until(const std::function<bool()>& condition, Duration timeout) {
  const auto has_violation = [this] {
    return std::ranges::any_of(cells_, [](SimulatedCluster& cell) { return !cell.get_verdict(); });
  };
  return world_.run_until([&] { return has_violation() || condition(); }, timeout) &&
         !has_violation();
}

Result<> SimulatedCells::verify_directory() {
  const auto check_agreement = [this]() -> Result<> {
    for (SimulatedCluster& cell : cells_) {
      if (!has_settings(cell.get_state().settings, get_root().get_state().settings))
        return make_violation("convergence: cell {} lacks the settings", cell.get_options().cell);
    }
    return name_checker_.check_directory_is_exact();
  };
  const Duration deadline = world_.get_time() + kAgreementTimeout;
  while (get_verdict() && !check_agreement() && world_.get_time() < deadline)
    run_for(kPollInterval);
  return get_verdict().and_then(check_agreement);
}

}  // namespace buddy
