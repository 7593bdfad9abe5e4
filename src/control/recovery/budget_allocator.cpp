#include "control/recovery/budget_allocator.h"

#include <algorithm>
#include <limits>
#include <set>
#include <tuple>
#include <utility>

#include "common/seeded_bug.h"
#include "rpc/fill_cost.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

constexpr double kBudgetWindowSeconds = 10;
// A source may send a burst of 100 ms, and kMinFlowBurst per flow, on top of its rate.
constexpr double kBurstFactor = 1 + 0.1 / kBudgetWindowSeconds;
// A source paces by its own clock, which may be 4% fast.
constexpr double kClockFactor = 1.04;
// A target with a slow disk sends the replies to a window of small frames at once.
constexpr uint64_t kReplyBurstBytes = 2 * kKiB;
// Bounds the flows on a link, and with them the one-block bursts.
constexpr uint64_t kMinRatePerFlow = 16 * kKiB;
// A source that has died under a much higher budget must not stop the re-copy of its data.
constexpr double kMaxOutdatedShare = 0.1;
// A damaged block may have one intact copy, so only the fills of unavailable volumes precede
// repairs. Repairs often cannot use their rate, so they leave the other fills a share of each link.
constexpr uint32_t kRepairPriority = to_integer(FillPriority::kUnderReplicated);
constexpr double kMaxRepairShare = 0.5;
constexpr double kMaxRepairRatePerFlow = 4 * kMiB;

// Allocating takes about a microsecond per flow, so these keep it to a few percent of a core.
constexpr Duration kMinAllocationInterval = 20ms;
constexpr Duration kAllocationIntervalPerFlow = 20us;
constexpr int kUpdatesPerAllocation = 4;
// Every allocation changes nearly every rate a little. Passing on changes below kLargeChangeFactor
// only at this interval bounds them to 250 leases per second.
constexpr Duration kAdjustmentIntervalPerSource = 4ms;
constexpr uint64_t kLargeChangeFactor = 2;
// Between checks of all silent flows and ceilings.
constexpr Duration kSweepInterval = 1s;
// A lowering_number that no acknowledgement reaches.
constexpr uint64_t kUnsentLeaseNumber = std::numeric_limits<uint64_t>::max();

}  // namespace

BudgetAllocator::BudgetAllocator(const BudgetLinks& links, MonotonicTime takeover_time,
                                 Transport transport)
    : links_(links),
      transport_(std::move(transport)),
      silent_flows_(transport_.get_clock,
                    add_drift_margin(kRateLeaseDuration + from_seconds(kBudgetWindowSeconds))),
      ceilings_(transport_.log),
      used_zone_share_(is_bug_seeded("new_leader_holds_no_share") ? 0 : 1),
      first_lease_time_(takeover_time + add_drift_margin(kRateLeaseDuration)) {}

void BudgetAllocator::inherit_lease(FlowId id, const LinkPath& path, const RateCeiling& ceiling) {
  ceilings_.add_recorded_ceiling(id, ceiling);
  if (transport_.get_clock(id.source).is_disk_lost) return;
  Source& source = sources_[id.source];
  source.is_inherited = true;
  Flow& flow = source.flows[id.target] = {
      .demand = {path}, .leased_rate = ceiling.bytes_per_second, .budgets = ceiling.budgets};
  for (const uint32_t link : path) {
    flow.leased_rate = std::min(flow.leased_rate, flow.budgets[to_integer(links_.get_scope(link))]);
  }
  link_rates_.resize(links_.get_link_count());
  reserve_rate(flow, flow.leased_rate);
}

void BudgetAllocator::set_budgets(const Budgets& budgets) {
  if (std::exchange(budgets_, budgets) != budgets) request_allocation();
}

void BudgetAllocator::set_zone_share(double share) {
  if (std::exchange(zone_share_, share) != share) request_allocation();
}

void BudgetAllocator::request_allocation() {
  has_new_demands_ = true;
  next_allocation_time_ = next_update_time_ = {};
  for (auto& [disk, source] : sources_) source.renewal_time = {};
}

void BudgetAllocator::set_demand(FlowId id, const FlowDemand& demand) {
  Flow& flow = sources_[id.source].flows[id.target];
  if (flow.serial_number == 0) flow.serial_number = ++last_serial_number_;
  // A reservation stays on the links on which it was made.
  const LinkPath path = flow.reserved_rate > 0 ? flow.demand.path : demand.path;
  flow.demand = {path, demand.priority, demand.weight};
  has_new_demands_ = true;
}

void BudgetAllocator::clear_demand(FlowId id) {
  Flow& flow = sources_[id.source].flows[id.target];
  flow.serial_number = 0;
  flow.fair_rate = 0;
  has_new_demands_ = true;
}

void BudgetAllocator::renew_repair_demand(FlowId id, const LinkPath& path, MonotonicTime now) {
  repair_expiries_[id] = now + kRateLeaseDuration;
  Flow& flow = sources_[id.source].flows[id.target];
  if (flow.repair_serial_number != 0) return;
  flow.repair_serial_number = ++last_serial_number_;
  if (flow.reserved_rate == 0 && flow.serial_number == 0) flow.demand.path = path;
  has_new_demands_ = true;
}

void BudgetAllocator::expire_repair_demands(MonotonicTime now) {
  std::erase_if(repair_expiries_, [&](const auto& entry) {
    if (now < entry.second) return false;
    Flow& flow = sources_.at(entry.first.source).flows.at(entry.first.target);
    flow.repair_serial_number = 0;
    if (flow.serial_number == 0) flow.fair_rate = 0;
    has_new_demands_ = true;
    return true;
  });
}

void BudgetAllocator::update_leases(MonotonicTime now) {
  if (now < first_lease_time_ || now < next_update_time_) return;
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + kSweepInterval;
    has_new_demands_ |= silent_flows_.update_flows();
    ceilings_.lower_ceilings([this](FlowId id) { return get_needed_ceiling(id); });
  }
  expire_repair_demands(now);
  if (has_new_demands_ && now >= next_allocation_time_) {
    compute_fair_rates();
    next_allocation_time_ = now + allocation_interval_;
  }
  next_update_time_ = now + allocation_interval_ / kUpdatesPerAllocation;
  for (auto& [disk, source] : sources_) {
    if (source.lowering_number == 0) continue;
    if (transport_.get_acknowledged_number(disk) < source.lowering_number) {
      if (now < source.lowering_deadline) continue;
      if (!is_bug_seeded("budget_forgets_silent_source")) record_silent_flows(disk, source);
    }
    release_lowered_rates(source);
  }
  for (auto entry = sources_.begin(); entry != sources_.end();) {
    update_lease(entry->first, entry->second, now);
    entry = entry->second.flows.empty() ? sources_.erase(entry) : std::next(entry);
  }
  // A flow that has just fallen silent is in neither the rates nor zone_links_.
  used_zone_share_ =
      std::max(compute_used_zone_share(), has_uncounted_silent_flows_ ? used_zone_share_ : 0);
}

uint64_t BudgetAllocator::get_budget(uint32_t link) const {
  const LinkScope scope = links_.get_scope(link);
  const uint64_t budget = budgets_[to_integer(scope)];
  if (scope != LinkScope::kZone || is_bug_seeded("budget_ignores_zone_share")) return budget;
  return static_cast<uint64_t>(zone_share_ * static_cast<double>(budget));
}

ZoneUse BudgetAllocator::measure_zone_use() const {
  ZoneUse use{.held_share = used_zone_share_,
              .demand = compute_zone_demand(FillPriority::kRebalance),
              .urgent_demand = compute_zone_demand(FillPriority::kFullCopy)};
  if (!is_bug_seeded("unused_share_is_not_held"))
    use.held_share = std::max(use.held_share, zone_share_);
  for (const ZoneLink& zone : zone_links_)
    use.silent_share = std::max(use.silent_share, get_zone_fraction(zone.silent_rate));
  return use;
}

double BudgetAllocator::get_zone_fraction(double rate) const {
  const auto budget = static_cast<double>(budgets_[to_integer(LinkScope::kZone)]);
  return std::min(rate / std::max(budget, 1.0), 1.0);
}

// The inverse of compute_capacities.
double BudgetAllocator::compute_used_zone_share() const {
  double max_rate = 0;
  for (const ZoneLink& zone : zone_links_) {
    const auto opposing_rate =
        static_cast<double>(link_rates_[BudgetLinks::get_reverse_link(zone.link)]);
    const double paced_rate = static_cast<double>(link_rates_[zone.link]) * kHeaderFactor +
                              compute_reverse_rate(opposing_rate, zone.opposing_count);
    const double silent_rate = is_bug_seeded("silent_flow_is_not_held") ? 0 : zone.silent_rate;
    max_rate = std::max(max_rate,
                        paced_rate * kBurstFactor * kClockFactor + zone.burst_rate + silent_rate);
  }
  return get_zone_fraction(max_rate);
}

// No more than the budgets of the sending servers allow, or of the receiving ones, or of either's
// racks.
double BudgetAllocator::compute_zone_demand(FillPriority lowest_priority) const {
  std::array<std::set<uint32_t>, 4> links_by_hop;
  for (const auto& [disk, source] : sources_) {
    for (const auto& [target, flow] : source.flows) {
      const LinkPath& path = flow.demand.path;
      if (flow.serial_number == 0 || flow.demand.priority > to_integer(lowest_priority) ||
          links_.get_scope(path.back()) != LinkScope::kZone) {
        continue;
      }
      for (size_t hop = 0; hop < links_by_hop.size(); ++hop) links_by_hop[hop].insert(path[hop]);
    }
  }
  double demand = 1;
  for (const std::set<uint32_t>& links : links_by_hop) {
    double rate = 0;
    for (const uint32_t link : links) rate += static_cast<double>(get_budget(link));
    demand = std::min(demand, get_zone_fraction(rate));
  }
  return demand;
}

uint64_t BudgetAllocator::get_leased_rate(FlowId id) const {
  const Flow* flow = find_flow(id);
  return flow == nullptr ? 0 : flow->leased_rate;
}

const BudgetAllocator::Flow* BudgetAllocator::find_flow(FlowId id) const {
  const auto source = sources_.find(id.source);
  if (source == sources_.end()) return nullptr;
  const auto flow = source->second.flows.find(id.target);
  return flow == source->second.flows.end() ? nullptr : &flow->second;
}

RateCeiling BudgetAllocator::get_needed_ceiling(FlowId id) const {
  const RateCeiling silent = silent_flows_.get_lease(id);
  const Flow* flow = find_flow(id);
  if (flow == nullptr) return silent;
  const uint64_t rate = std::max(flow->fair_rate, flow->reserved_rate);
  return rate > silent.bytes_per_second ? RateCeiling{rate, flow->budgets} : silent;
}

// Returns the flows that may run, by priority and then age, and counts them per link.
std::vector<BudgetAllocator::Flow*> BudgetAllocator::select_flows(
    std::vector<uint32_t>& flow_counts) {
  std::vector<std::tuple<uint32_t, uint64_t, Flow*>> candidates;
  for (auto& [disk, source] : sources_) {
    for (auto& [target, flow] : source.flows) {
      flow.fair_rate = 0;
      const bool has_repairs = flow.repair_serial_number != 0;
      if (flow.serial_number != 0 && (!has_repairs || flow.demand.priority <= kRepairPriority)) {
        candidates.emplace_back(flow.demand.priority, flow.serial_number, &flow);
      } else if (has_repairs) {
        candidates.emplace_back(kRepairPriority, flow.repair_serial_number, &flow);
      }
    }
  }
  std::ranges::sort(candidates);

  const auto has_capacity = [&](uint32_t link) {
    return flow_counts[link] < std::max<uint64_t>(1, get_budget(link) / kMinRatePerFlow);
  };
  std::vector<Flow*> selected;
  for (const auto& [priority, serial_number, flow] : candidates) {
    if (!std::ranges::all_of(flow->demand.path, has_capacity)) continue;
    for (const uint32_t link : flow->demand.path) ++flow_counts[link];
    selected.push_back(flow);
  }
  allocation_interval_ = std::max<Duration>(
      kMinAllocationInterval, kAllocationIntervalPerFlow * static_cast<int64_t>(candidates.size()));
  return selected;
}

void BudgetAllocator::compute_capacities(const std::vector<uint32_t>& flow_counts) {
  link_capacities_.resize(flow_counts.size());
  link_rates_.resize(flow_counts.size());
  // A flow causes replies for as long as its source may be obeying a rate.
  std::vector<uint32_t> reserved_counts(flow_counts.size());
  for (const auto& [disk, source] : sources_) {
    for (const auto& [target, flow] : source.flows) {
      if (flow.reserved_rate == 0) continue;
      for (const uint32_t link : flow.demand.path) ++reserved_counts[link];
    }
  }
  const auto silent_bytes = silent_flows_.count_link_bytes(links_, budgets_);
  has_uncounted_silent_flows_ = false;
  zone_links_.clear();
  for (uint32_t link = 0; link < flow_counts.size(); ++link) {
    const uint32_t reverse_link = BudgetLinks::get_reverse_link(link);
    const uint64_t opposing_count =
        std::max(flow_counts[reverse_link], reserved_counts[reverse_link]);
    const uint64_t burst_bytes = flow_counts[link] * kMinFlowBurst.forward_bytes +
                                 opposing_count * (kMinFlowBurst.reverse_bytes + kReplyBurstBytes);
    const auto budget = static_cast<double>(get_budget(link));
    const double silent_rate =
        static_cast<double>(silent_bytes[link].charged_bytes) / kBudgetWindowSeconds +
        std::min(static_cast<double>(silent_bytes[link].outdated_bytes) / kBudgetWindowSeconds,
                 kMaxOutdatedShare * budget);
    const double burst_rate = static_cast<double>(burst_bytes) / kBudgetWindowSeconds;
    if (links_.get_scope(link) == LinkScope::kZone)
      zone_links_.push_back({link, silent_rate, burst_rate, opposing_count});
    const double paced_rate = (budget - silent_rate - burst_rate) / kBurstFactor /
                              (is_bug_seeded("budget_ignores_fast_clocks") ? 1 : kClockFactor);
    // Both directions have one budget, so the opposing leases are at most this link's without them.
    double reverse_rate =
        opposing_count > 0 ? compute_reverse_rate(paced_rate / kHeaderFactor, opposing_count) : 0;
    if (is_bug_seeded("budget_ignores_replies_to_small_frames") && opposing_count > 0)
      reverse_rate = 0.025 * paced_rate;
    const double capacity = (paced_rate - reverse_rate) / kHeaderFactor;
    link_capacities_[link] = static_cast<uint64_t>(std::max(0.0, capacity));
  }
}

void BudgetAllocator::compute_fair_rates() {
  has_new_demands_ = false;
  std::vector<uint32_t> flow_counts(links_.get_link_count());
  std::vector<Flow*> flows = select_flows(flow_counts);
  compute_capacities(flow_counts);
  std::vector<Flow*> repair_flows;
  std::ranges::copy_if(flows, std::back_inserter(repair_flows),
                       [](const Flow* flow) { return flow->repair_serial_number != 0; });
  if (!repair_flows.empty()) {
    std::erase_if(flows, [](const Flow* flow) { return flow->serial_number == 0; });
    std::ranges::stable_sort(flows, {}, [](const Flow* flow) { return flow->demand.priority; });
  }

  std::vector<double> remaining(link_capacities_.begin(), link_capacities_.end());
  for (size_t first = 0; first < flows.size();) {
    const uint32_t priority = flows[first]->demand.priority;
    if (priority >= kRepairPriority) add_repair_rates(std::exchange(repair_flows, {}), remaining);
    std::vector<WeightedFlow> group;
    for (size_t index = first; index < flows.size(); ++index) {
      if (flows[index]->demand.priority != priority) break;
      group.push_back({flows[index]->demand.path, flows[index]->demand.weight});
    }
    for (const double rate : share_capacities(group, remaining)) {
      flows[first++]->fair_rate += static_cast<uint64_t>(rate);
    }
  }
  add_repair_rates(repair_flows, remaining);
}

// Subtracts the added rates from `capacities`.
void BudgetAllocator::add_repair_rates(const std::vector<Flow*>& flows,
                                       std::vector<double>& capacities) {
  if (flows.empty()) return;
  std::vector<WeightedFlow> group;
  group.reserve(flows.size());
  for (const Flow* flow : flows) group.push_back({flow->demand.path});
  std::vector<double> repair_capacities = capacities;
  for (double& capacity : repair_capacities) capacity *= kMaxRepairShare;
  const std::vector<double> rates = share_capacities(group, repair_capacities);
  for (size_t index = 0; index < flows.size(); ++index) {
    const double rate = std::min(rates[index], kMaxRepairRatePerFlow);
    flows[index]->fair_rate += static_cast<uint64_t>(rate);
    for (const uint32_t link : group[index].path) capacities[link] -= rate;
  }
}

bool BudgetAllocator::has_large_change(const Source& source) const {
  return std::ranges::any_of(source.flows, [&](const auto& entry) {
    const Flow& flow = entry.second;
    if (flow.fair_rate <= flow.leased_rate)
      return flow.fair_rate * kLargeChangeFactor < flow.leased_rate;
    // Many flows compete for each released rate, and a small part of it is not worth a lease.
    const uint64_t rate = std::min(flow.fair_rate, flow.reserved_rate + get_available_rate(flow));
    return rate > flow.leased_rate * kLargeChangeFactor &&
           rate * kLargeChangeFactor >= flow.fair_rate;
  });
}

// Lowers rates at once, and raises them as far as the unreserved capacity allows.
void BudgetAllocator::update_lease(DiskId disk, Source& source, MonotonicTime now) {
  const bool is_renewal_due = now >= source.renewal_time;
  // Awaiting the acknowledgement keeps a stream of decreases from postponing the release for ever.
  if (source.lowering_number != 0 && !is_renewal_due) return;
  if (!is_renewal_due && now < source.adjustment_time && !has_large_change(source)) return;

  // An earlier leader's lease has at most a whole duration left, on any clock.
  if (source.is_inherited && source.lowering_number == 0) set_expiries(source, now);

  bool is_lowered = false;
  bool is_raised = false;
  bool has_rate = false;
  for (auto entry = source.flows.begin(); entry != source.flows.end();) {
    Flow& flow = entry->second;
    uint64_t rate = source.is_inherited ? 0 : flow.fair_rate;
    if (rate >= flow.reserved_rate) flow.budgets = budgets_;
    if (rate > flow.reserved_rate) {
      rate = std::clamp(ceilings_.request_rate({disk, entry->first}, {rate, budgets_}),
                        flow.reserved_rate, flow.reserved_rate + get_available_rate(flow));
      reserve_rate(flow, rate);
    }
    if (rate < flow.leased_rate) flow.lowering_target_expiry = flow.target_expiry;
    is_lowered |= rate < flow.leased_rate;
    is_raised |= rate > flow.leased_rate;
    has_rate |= rate > 0;
    flow.leased_rate = rate;
    const bool is_finished =
        flow.serial_number == 0 && flow.repair_serial_number == 0 && flow.reserved_rate == 0;
    entry = is_finished ? source.flows.erase(entry) : std::next(entry);
  }
  if (is_lowered) {
    source.lowering_number = kUnsentLeaseNumber;
    source.lowering_deadline = source.expiry_time;
  }
  if (is_lowered || is_raised || (has_rate && is_renewal_due)) send_lease(disk, source, now);
}

void BudgetAllocator::send_lease(DiskId disk, Source& source, MonotonicTime now) {
  proto::RateLease lease;
  lease.set_duration_milliseconds(kRateLeaseDuration / 1ms);
  for (const auto& [target, flow] : source.flows) {
    if (flow.leased_rate == 0) continue;
    proto::FlowRate* flow_rate = lease.add_flows();
    flow_rate->set_target(to_integer(target));
    flow_rate->set_bytes_per_second(flow.leased_rate);
  }
  const uint64_t number = transport_.send_lease(disk, std::move(lease));
  if (number == 0) {
    source.renewal_time = now + kHeartbeatInterval;
    return;
  }
  if (source.lowering_number == kUnsentLeaseNumber) source.lowering_number = number;
  source.renewal_time = now + kRateLeaseDuration / 3;
  source.adjustment_time =
      now + kAdjustmentIntervalPerSource * static_cast<int64_t>(sources_.size());
  set_expiries(source, now);
}

void BudgetAllocator::set_expiries(Source& source, MonotonicTime now) const {
  source.expiry_time = now + add_drift_margin(kRateLeaseDuration);
  for (auto& [target, flow] : source.flows) {
    const std::optional<MonotonicTime> time = transport_.get_clock(target).time;
    flow.target_expiry = time ? *time + kRateLeaseDuration : MonotonicTime::max();
  }
}

uint64_t BudgetAllocator::get_available_rate(const Flow& flow) const {
  uint64_t available = kUnlimitedRate;
  for (const uint32_t link : flow.demand.path) {
    const uint64_t capacity = link_capacities_[link];
    // The replies need their part of the reverse link, which older leases may still occupy.
    const uint32_t reverse_link = BudgetLinks::get_reverse_link(link);
    const uint64_t excess_rate =
        link_rates_[reverse_link] -
        std::min(link_rates_[reverse_link], link_capacities_[reverse_link]);
    const double blocked_rate = static_cast<double>(excess_rate) * kHeaderFactor / kMinReverseShare;
    const uint64_t used_rate =
        link_rates_[link] + static_cast<uint64_t>(std::min<double>(blocked_rate, kUnlimitedRate));
    available = std::min(available, capacity - std::min(capacity, used_rate));
  }
  return available;
}

void BudgetAllocator::reserve_rate(Flow& flow, uint64_t rate) {
  if (rate == flow.reserved_rate) return;
  for (const uint32_t link : flow.demand.path) link_rates_[link] += rate - flow.reserved_rate;
  flow.reserved_rate = rate;
  // The room for its replies is free again.
  if (rate == 0) has_new_demands_ = true;
}

void BudgetAllocator::record_silent_flows(DiskId disk, const Source& source) {
  for (const auto& [target, flow] : source.flows) {
    if (flow.reserved_rate == flow.leased_rate) continue;
    const std::optional<MonotonicTime> time = transport_.get_clock(target).time;
    const Duration remaining_time =
        time ? std::clamp(flow.lowering_target_expiry, *time, *time + kRateLeaseDuration) - *time
             : kRateLeaseDuration;
    silent_flows_.add_flow({disk, target}, flow.demand.path, {flow.reserved_rate, flow.budgets},
                           remaining_time);
    has_new_demands_ = has_uncounted_silent_flows_ = true;
  }
}

void BudgetAllocator::release_lowered_rates(Source& source) {
  source.lowering_number = 0;
  source.is_inherited = false;
  for (auto& [target, flow] : source.flows) reserve_rate(flow, flow.leased_rate);
}

}  // namespace buddy
