#include "control/recovery/rate_ceilings.h"

#include <algorithm>
#include <bit>

namespace buddy {

uint64_t RateCeilings::request_rate(FlowId id, const RateCeiling& needed) {
  Entry& entry = entries_[id];
  RateCeiling raised = entry.ceiling;
  raised.bytes_per_second = std::max(raised.bytes_per_second, needed.bytes_per_second);
  std::ranges::transform(raised.budgets, needed.budgets, raised.budgets.begin(), std::ranges::max);
  record_ceiling(id, entry, raised);
  return std::min(needed.bytes_per_second, get_durable_rate(entry));
}

void RateCeilings::lower_ceilings(const std::function<RateCeiling(FlowId)>& get_needed_ceiling) {
  for (auto& [id, entry] : entries_) {
    const RateCeiling needed = get_needed_ceiling(id);
    if (needed.bytes_per_second <= entry.ceiling.bytes_per_second)
      record_ceiling(id, entry, needed);
  }
  std::erase_if(entries_,
                [](const auto& entry) { return entry.second.ceiling.bytes_per_second == 0; });
}

uint64_t RateCeilings::get_durable_rate(const Entry& entry) const {
  return log_.get_applied_index() >= entry.log_index ? entry.ceiling.bytes_per_second
                                                     : entry.durable_rate;
}

void RateCeilings::record_ceiling(FlowId id, Entry& entry, RateCeiling ceiling) {
  if (ceiling.bytes_per_second > 0)
    ceiling.bytes_per_second = std::bit_ceil(ceiling.bytes_per_second);
  if (ceiling == entry.ceiling) return;
  // A new leader also limits a ceiling to its recorded budgets.
  const uint64_t durable_rate = ceiling.budgets == entry.ceiling.budgets
                                    ? std::min(get_durable_rate(entry), ceiling.bytes_per_second)
                                    : 0;
  entry = {ceiling, log_.record_ceiling(id, ceiling), durable_rate};
}

}  // namespace buddy
