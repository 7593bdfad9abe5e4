#pragma once

// Leases re-copy rates to source-target flows.
//
// Invariant: on every link, the rates that sources may still be obeying sum to no more than the
// budget, less an allowance for packet headers, acknowledgements and pacing bursts. So a lowered
// rate stays reserved until the source acknowledges the lease that lowered it, or the earlier lease
// expires and SilentFlows takes over. A new leader waits out its predecessor, and then withdraws
// every recorded ceiling in the same way.
//
// Cells share the zone links, so the allocator leases only its cell's share of their budget, and
// measures how much of it the cell still uses.

#include <array>
#include <functional>
#include <map>
#include <vector>

#include <boost/container/flat_map.hpp>

#include "common/identifiers.h"
#include "common/units.h"
#include "control/recovery/budget_links.h"
#include "control/recovery/fill_priority.h"
#include "control/recovery/silent_flows.h"
#include "control/recovery/zone_use.h"
#include "control/state/settings.h"
#include "rpc/admin.pb.h"
#include "rpc/control.pb.h"

namespace buddy {

inline constexpr Duration kRateLeaseDuration = 2s;

struct FlowDemand {
  LinkPath path;
  // A flow gets only what the flows with a lower value leave.
  uint32_t priority = 0;
  // Flows of one priority share a saturated link in proportion to this.
  double weight = 1;
};

class BudgetAllocator {
 public:
  struct Transport {
    // Numbers and sends the lease. Returns its number, or 0 if it was not sent.
    std::function<uint64_t(DiskId source, proto::RateLease lease)> send_lease;
    std::function<uint64_t(DiskId source)> get_acknowledged_number;
    std::function<DiskClock(DiskId disk)> get_clock;
    RateCeilings::Log log;
  };

  // No earlier leader sends a lease after `takeover_time`.
  BudgetAllocator(const BudgetLinks& links, MonotonicTime takeover_time, Transport transport);

  // Call it for each recorded ceiling, before any demand is set.
  void inherit_lease(FlowId id, const LinkPath& path, const RateCeiling& ceiling);
  void set_budgets(const Budgets& budgets);
  // From 0 to 1, which is the default.
  void set_zone_share(double share);
  void set_demand(FlowId id, const FlowDemand& demand);
  void clear_demand(FlowId id);
  // Adds a rate for background repairs to the flow, for kRateLeaseDuration.
  void renew_repair_demand(FlowId id, const LinkPath& path, MonotonicTime now);

  // Reallocates and renews leases as far as is due; call it every few milliseconds.
  void update_leases(MonotonicTime now);

  bool is_idle() const { return sources_.empty(); }
  const Budgets& get_budgets() const { return budgets_; }
  double get_zone_share() const { return zone_share_; }
  // Of a zone link, only this cell's share.
  uint64_t get_budget(uint32_t link) const;
  ZoneUse measure_zone_use() const;
  uint64_t get_leased_rate(FlowId id) const;
  // The rate that is reserved on the link.
  uint64_t get_link_rate(uint32_t link) const {
    return link < link_rates_.size() ? link_rates_[link] : 0;
  }

 private:
  struct Flow {
    FlowDemand demand;
    // Orders the flows by age. 0 once the demand has been cleared.
    uint64_t serial_number = 0;
    // The same for its repairs.
    uint64_t repair_serial_number = 0;
    uint64_t fair_rate = 0;
    uint64_t leased_rate = 0;
    // The highest rate that the source may be obeying.
    uint64_t reserved_rate = 0;
    // Those that allowed that rate.
    Budgets budgets{};
    // On the target's clock: the end of the latest lease, and of the one before a decrease.
    MonotonicTime target_expiry;
    MonotonicTime lowering_target_expiry;
  };

  struct Source {
    boost::container::flat_map<DiskId, Flow> flows;
    MonotonicTime renewal_time;
    // Until then, only a large change of a rate causes a new lease.
    MonotonicTime adjustment_time;
    MonotonicTime expiry_time;
    // While a decrease is unacknowledged: the lowest lease number that includes it, and when the
    // lease before it expires. Otherwise 0.
    uint64_t lowering_number = 0;
    MonotonicTime lowering_deadline;
    // Its reservations are an earlier leader's ceilings, which may add up to more than a budget.
    bool is_inherited = false;
  };

  // What a zone link may carry beside its leased rates, as of the last allocation.
  struct ZoneLink {
    uint32_t link = 0;
    double silent_rate = 0;
    double burst_rate = 0;
    uint64_t opposing_count = 0;
  };

  void request_allocation();
  double get_zone_fraction(double rate) const;
  double compute_used_zone_share() const;
  double compute_zone_demand(FillPriority lowest_priority) const;
  std::vector<Flow*> select_flows(std::vector<uint32_t>& flow_counts);
  void compute_capacities(const std::vector<uint32_t>& flow_counts);
  void expire_repair_demands(MonotonicTime now);
  void compute_fair_rates();
  static void add_repair_rates(const std::vector<Flow*>& flows, std::vector<double>& capacities);
  bool has_large_change(const Source& source) const;
  void update_lease(DiskId disk, Source& source, MonotonicTime now);
  void send_lease(DiskId disk, Source& source, MonotonicTime now);
  void set_expiries(Source& source, MonotonicTime now) const;
  uint64_t get_available_rate(const Flow& flow) const;
  void reserve_rate(Flow& flow, uint64_t rate);
  void record_silent_flows(DiskId disk, const Source& source);
  void release_lowered_rates(Source& source);
  const Flow* find_flow(FlowId id) const;
  RateCeiling get_needed_ceiling(FlowId id) const;

  const BudgetLinks& links_;
  Transport transport_;
  SilentFlows silent_flows_;
  RateCeilings ceilings_;
  Budgets budgets_{};
  double zone_share_ = 1;
  // As of the last update. Before the first, an earlier leader's leases may use all of the budget.
  double used_zone_share_;
  std::vector<ZoneLink> zone_links_;
  std::map<DiskId, Source> sources_;
  std::map<FlowId, MonotonicTime> repair_expiries_;
  std::vector<uint64_t> link_capacities_;
  std::vector<uint64_t> link_rates_;
  uint64_t last_serial_number_ = 0;
  bool has_new_demands_ = false;
  bool has_uncounted_silent_flows_ = false;
  Duration allocation_interval_{};
  MonotonicTime next_allocation_time_;
  MonotonicTime next_update_time_;
  MonotonicTime next_sweep_time_;
  const MonotonicTime first_lease_time_;
};

}  // namespace buddy
