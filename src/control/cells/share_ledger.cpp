#include "control/cells/share_ledger.h"

#include <algorithm>
#include <numeric>

#include "common/check.h"
#include "common/seeded_bug.h"
#include "control/recovery/max_min_fairness.h"

namespace buddy {
namespace {

// This much of a cell's part is never lent, so it can still copy while a borrower is down.
constexpr double kUnlentFraction = 0.1;
// A cell without a report for this long keeps its charge, and gets no more.
constexpr Duration kReportTimeout = 5s;

// Divides `pool` in proportion to `weights`, and raises no element of `amounts` above its limit.
void distribute_pool(double& pool, std::span<const double> weights, std::span<const double> limits,
                     std::vector<double>& amounts) {
  std::vector<double> capacities = {pool};
  std::vector<WeightedFlow> flows;
  for (uint32_t index = 0; index < amounts.size(); ++index) {
    capacities.push_back(std::max(limits[index] - amounts[index], 0.0));
    flows.push_back({{0, index + 1}, weights[index]});
  }
  std::ranges::transform(amounts, share_capacities(flows, capacities), amounts.begin(),
                         std::plus());
  pool = std::max(capacities[0], 0.0);
}

}  // namespace

ShareLedger::Decision ShareLedger::handle_report(size_t cell, const CellUse& use,
                                                 std::span<const std::optional<uint32_t>> charges,
                                                 MonotonicTime now) {
  CHECK(cell < charges.size() && charges[cell].has_value());
  cells_.resize(charges.size());
  cells_[cell] = {use, now};
  const uint32_t target = compute_target(cell, charges, now);
  uint32_t free_share = kWholeShare;
  for (size_t other = 0; other < charges.size(); ++other) {
    if (other != cell && !is_bug_seeded("share_ignores_other_charges"))
      free_share -= std::min(free_share, charges[other].value_or(0));
  }
  const uint32_t share = std::min(target, std::max(use.share, free_share));
  const uint32_t held_share = is_bug_seeded("charge_falls_with_share") ? 0 : use.held_share;
  return {share, std::max(share, std::min(charges[cell].value_or(0), held_share))};
}

// Each cell's part is in proportion to its servers. The parts that are not needed go to the urgent
// demands, and then to the others.
uint32_t ShareLedger::compute_target(size_t cell, std::span<const std::optional<uint32_t>> charges,
                                     MonotonicTime now) const {
  const auto cell_count = static_cast<uint32_t>(
      std::ranges::count_if(charges, [](const auto& charge) { return charge.has_value(); }));
  double pool = kWholeShare;
  uint64_t absent_charge = 0;
  size_t own_index = 0;
  std::vector<double> weights;
  std::vector<double> urgent_demands;
  std::vector<double> demands;
  for (size_t index = 0; index < cells_.size(); ++index) {
    const Cell& other = cells_[index];
    if (!other.report_time || now - *other.report_time > kReportTimeout) {
      if (!charges[index]) continue;
      absent_charge += *charges[index];
      // A cell that is still starting will need its part.
      pool -= std::max(*charges[index], other.report_time ? 0 : kWholeShare / cell_count);
    } else if (charges[index]) {
      if (index == cell) own_index = weights.size();
      pool -= other.use.silent_share;
      weights.push_back(std::max(other.use.server_count, 1U));
      urgent_demands.push_back(other.use.urgent_demand);
      demands.push_back(other.use.demand);
    }
  }
  // As after a restore of the root. No cell could get back what it gave up now.
  if (absent_charge >= kWholeShare) return cells_[cell].use.share;
  pool = std::max(pool, 0.0);

  const double total_weight = std::reduce(weights.begin(), weights.end());
  std::vector<double> parts;
  std::vector<double> amounts;
  for (const double weight : weights) {
    parts.push_back(pool * weight / total_weight);
    amounts.push_back(kUnlentFraction * parts.back());
  }
  pool *= 1 - kUnlentFraction;
  for (const std::vector<double>* limits : {&urgent_demands, &demands, &parts})
    distribute_pool(pool, weights, *limits, amounts);
  // Rounding errors must not change a share.
  return cells_[cell].use.silent_share + static_cast<uint32_t>(amounts[own_index] + 1e-3);
}

}  // namespace buddy
