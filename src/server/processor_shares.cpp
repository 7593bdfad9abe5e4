#include "server/processor_shares.h"

#include <algorithm>

#include "common/seeded_bug.h"

namespace buddy {
namespace {

constexpr double kBusyUtilization = 0.5;
// One such interval starts a saturation, before the smoothed level shows it.
constexpr double kFullUtilization = 0.95;
// The weight of one interval. A volume stays active for about 4 s after a request.
constexpr uint64_t kDecayDivisor = 8;
constexpr uint64_t kMinCost = 2 * kKiB;

}  // namespace

void ProcessorShares::update_shares(const LoadMeter::Sample& sample, LoadLevel level) {
  mean_utilization_ += (sample.utilization - mean_utilization_) / kDecayDivisor;
  const double utilization = std::max(mean_utilization_, sample.utilization);
  is_busy_ = utilization > kBusyUtilization && !is_bug_seeded("processor_has_no_shares");
  // The volumes are not the cause of a shared core's queue, unless this loop is busy too.
  const bool is_saturated =
      is_busy_ && (level == LoadLevel::kSaturated || sample.utilization > kFullUtilization);
  uint64_t total_cost = 0;
  for (auto& [volume, cost] : costs_) total_cost += cost;
  mean_cost_ = is_saturated && costs_.size() > 1 ? total_cost / costs_.size() : 0;
  for (auto& [volume, cost] : costs_) cost -= cost / kDecayDivisor;
  erase_if(costs_, [](const auto& entry) { return entry.second < kMinCost; });
}

ProcessorAdvice ProcessorShares::get_advice(VolumeId volume) const {
  if (!is_busy_) return ProcessorAdvice::kSpare;
  const auto entry = is_saturated() ? costs_.find(volume) : costs_.end();
  return entry != costs_.end() && entry->second > mean_cost_ ? ProcessorAdvice::kAboveShare
                                                             : ProcessorAdvice::kBusy;
}

}  // namespace buddy
