#include "control/recovery/max_min_fairness.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <queue>
#include <utility>

namespace buddy {
namespace {

// The flows of each link, in compressed sparse row form.
class FlowsByLink {
 public:
  FlowsByLink(std::span<const WeightedFlow> flows, size_t link_count) : offsets_(link_count + 1) {
    for (const WeightedFlow& flow : flows) {
      for (const uint32_t link : flow.path) ++offsets_[link];
    }
    std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
    flow_indexes_.resize(offsets_.back());
    for (uint32_t index = 0; index < flows.size(); ++index) {
      for (const uint32_t link : flows[index].path) flow_indexes_[--offsets_[link]] = index;
    }
  }

  std::span<const uint32_t> get_flow_indexes(uint32_t link) const {
    return std::span(flow_indexes_).subspan(offsets_[link], offsets_[link + 1] - offsets_[link]);
  }

 private:
  std::vector<uint32_t> offsets_;
  std::vector<uint32_t> flow_indexes_;
};

constexpr double kUnassigned = -1;

}  // namespace

// Progressive filling. A link's level is the rate per unit of weight at which it saturates. Levels
// only rise as flows are fixed elsewhere, so outdated heap entries are corrected when they surface.
std::vector<double> share_capacities(std::span<const WeightedFlow> flows,
                                     std::vector<double>& capacities) {
  const FlowsByLink flows_by_link(flows, capacities.size());
  std::vector<double> rates(flows.size(), kUnassigned);
  // Recomputes the sum: subtracting weights of very different magnitudes loses the small ones.
  const auto sum_unassigned_weights = [&](uint32_t link) {
    double sum = 0;
    for (const uint32_t index : flows_by_link.get_flow_indexes(link)) {
      if (rates[index] == kUnassigned) sum += flows[index].weight;
    }
    return sum;
  };

  using LinkLevel = std::pair<double, uint32_t>;
  std::vector<LinkLevel> levels;
  for (uint32_t link = 0; link < capacities.size(); ++link) {
    const double weight = sum_unassigned_weights(link);
    if (weight > 0) levels.emplace_back(capacities[link] / weight, link);
  }
  std::priority_queue heap(std::greater<>(), std::move(levels));

  // Accepting a level that is this close to the lowest bounds the corrections per link.
  constexpr double kLevelTolerance = 1.002;
  size_t unassigned_count = flows.size();
  while (unassigned_count > 0) {
    const auto [queued_level, link] = heap.top();
    heap.pop();
    const double weight = sum_unassigned_weights(link);
    if (weight == 0) continue;
    const double level = capacities[link] / weight;
    if (level > queued_level * kLevelTolerance) {
      heap.emplace(level, link);
      continue;
    }
    for (const uint32_t index : flows_by_link.get_flow_indexes(link)) {
      if (rates[index] != kUnassigned) continue;
      double rate = level * flows[index].weight;
      for (const uint32_t crossed : flows[index].path) rate = std::min(rate, capacities[crossed]);
      for (const uint32_t crossed : flows[index].path) capacities[crossed] -= rate;
      rates[index] = rate;
      --unassigned_count;
    }
  }
  return rates;
}

}  // namespace buddy
