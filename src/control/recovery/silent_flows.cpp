#include "control/recovery/silent_flows.h"

#include <algorithm>

#include "rpc/fill_cost.h"

namespace buddy {

void SilentFlows::add_flow(DiskId source, DiskId target, const LinkPath& path,
                           uint64_t bytes_per_second) {
  Flow& flow = flows_[{source, target}];
  flow = {path, std::max(flow.size_bytes, compute_max_unanswered_bytes(bytes_per_second)),
          get_source_time_(source)};
}

bool SilentFlows::remove_expired_flows() {
  const auto is_expired = [this](const auto& entry) {
    // A reboot can set the clock back.
    return std::chrono::abs(get_source_time_(entry.first.first) - entry.second.source_time) >
           retention_time_;
  };
  return std::erase_if(flows_, is_expired) > 0;
}

std::vector<uint64_t> SilentFlows::count_link_bytes(size_t link_count) const {
  std::vector<uint64_t> link_bytes(link_count);
  for (const auto& [id, flow] : flows_) {
    for (const uint32_t link : flow.path) {
      link_bytes[link] += flow.size_bytes;
      link_bytes[BudgetLinks::get_reverse_link(link)] +=
          static_cast<uint64_t>(kMaxReverseShare * static_cast<double>(flow.size_bytes));
    }
  }
  return link_bytes;
}

}  // namespace buddy
