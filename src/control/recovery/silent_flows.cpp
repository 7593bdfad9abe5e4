#include "control/recovery/silent_flows.h"

#include <algorithm>

#include "rpc/fill_cost.h"

namespace buddy {

void SilentFlows::add_flow(FlowId id, const LinkPath& path, const RateCeiling& lease,
                           Duration remaining_time) {
  Flow& flow = flows_[id];
  flow = {.path = path,
          .lease = std::ranges::max(lease, flow.lease, {}, &RateCeiling::bytes_per_second),
          .remaining_time = std::max(flow.remaining_time, remaining_time),
          .source_time = get_clock_(id.source).time};
}

bool SilentFlows::update_flows() {
  bool has_changed = false;
  for (auto entry = flows_.begin(); entry != flows_.end();) {
    auto& [id, flow] = *entry;
    if (!flow.is_source_lost && get_clock_(id.source).is_disk_lost) {
      has_changed = flow.is_source_lost = true;
    }
    if (flow.remaining_time > 0s &&
        (flow.is_source_lost || has_clock_run(id.target, flow.target_time))) {
      flow.remaining_time = 0s;
      has_changed = true;
    }
    const bool has_ended = has_clock_run(id.source, flow.source_time);
    has_changed |= has_ended;
    entry = has_ended ? flows_.erase(entry) : std::next(entry);
  }
  return has_changed;
}

bool SilentFlows::has_clock_run(DiskId disk, std::optional<MonotonicTime>& start_time) const {
  const std::optional<MonotonicTime> time = get_clock_(disk).time;
  if (!time) return false;
  if (!start_time) start_time = *time;
  // A reboot can set the clock back.
  return std::chrono::abs(*time - *start_time) > retention_time_;
}

RateCeiling SilentFlows::get_lease(FlowId id) const {
  const auto entry = flows_.find(id);
  return entry == flows_.end() ? RateCeiling{} : entry->second.lease;
}

std::vector<SilentFlows::LinkBytes> SilentFlows::count_link_bytes(const BudgetLinks& links,
                                                                  const Budgets& budgets) const {
  std::vector<LinkBytes> link_bytes(links.get_link_count());
  for (const auto& [id, flow] : flows_) {
    const uint64_t rate = flow.lease.bytes_per_second;
    const double size_bytes =
        static_cast<double>(compute_max_unanswered_bytes(rate)) +
        static_cast<double>(rate) * kHeaderFactor * to_seconds(flow.remaining_time);
    for (const uint32_t link : flow.path) {
      const size_t scope = to_integer(links.get_scope(link));
      // A lease keeps at least its share of a lowered budget.
      const double budget_ratio = flow.lease.budgets[scope] <= budgets[scope]
                                      ? 1
                                      : static_cast<double>(budgets[scope]) /
                                            static_cast<double>(flow.lease.budgets[scope]);
      const double charged_share = flow.is_source_lost ? 0 : budget_ratio;
      const auto add_bytes = [charged_share](LinkBytes& total, double added_bytes) {
        total.charged_bytes += static_cast<uint64_t>(charged_share * added_bytes);
        total.outdated_bytes += static_cast<uint64_t>((1 - charged_share) * added_bytes);
      };
      add_bytes(link_bytes[link], size_bytes);
      add_bytes(link_bytes[BudgetLinks::get_reverse_link(link)], kMaxReverseShare * size_bytes);
    }
  }
  return link_bytes;
}

}  // namespace buddy
