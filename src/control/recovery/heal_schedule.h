#pragma once

// The lowest rate of each flow, and the time that the remaining fills will take.
//
// A flow's floor finishes its backlog by the deadline. The flows that rebuild a lost copy also get,
// on each link, the rate of the busiest volume behind it, so that no tenant can starve them. A
// floor overrides only the latency feedback, never the lease. See
// journal/decisions/heal-deadline.md.

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "control/recovery/disk_availability.h"
#include "control/recovery/fill_queue.h"
#include "control/recovery/link_usage.h"

namespace buddy {

class HealSchedule {
 public:
  HealSchedule(const RecoveryContext& context, const AvailabilityTracker& disks,
               const FillQueue& queue, LinkUsage& usage)
      : context_(context), disks_(disks), queue_(queue), usage_(usage) {}

  void record_progress(FlowId flow, FillPriority priority, uint64_t added_bytes);
  bool is_update_due(MonotonicTime now) const { return now >= next_update_time_; }
  // Recomputes the floors and the rates. The queued rejoins need `rejoin_time`.
  void update(MonotonicTime now, Duration rejoin_time);
  void add_floors(DiskId source, proto::RateLease& lease) const;

  // For all of its requests, at its expected rate. Empty until it has run for long enough.
  std::optional<double> estimate_seconds(FlowId flow) const;
  // The longest such time of any flow or link, or 0.
  double estimate_total_seconds() const { return total_seconds_; }

 private:
  // The requests of one flow and priority, since there last were none.
  struct Period {
    std::optional<MonotonicTime> start_time;
    uint64_t sent_bytes = 0;
  };

  struct Flow {
    std::array<Period, kFillPriorityCount> periods{};
    MonotonicTime update_time;
    uint64_t remaining_bytes = 0;
    double floor_rate = 0;
    bool is_rebuild = false;
    // It has reported progress since it last began to run.
    bool has_progress = false;
    // Decaying sums over the updates after that report.
    double sent_bytes = 0;
    double report_count = 0;
    // Their quotient, or the mean rate that the floor will assure if that is higher.
    std::optional<double> rate;

    std::optional<double> estimate_seconds() const;
  };

  // Sums over the flows on a link, or over all flows.
  struct LinkTotals {
    double running_floor_rate = 0;
    double queued_floor_rate = 0;
    double rebuild_count = 0;
    double remaining_bytes = 0;
    double measured_rate = 0;
    bool has_unmeasured_flow = false;

    void add_flow(const Flow& flow, const FlowBacklog& backlog);
  };

  void update_flow(const FlowBacklog& backlog, Flow& flow, MonotonicTime now) const;
  void update_shares(bool has_rebuilds);

  const RecoveryContext& context_;
  const AvailabilityTracker& disks_;
  const FillQueue& queue_;
  LinkUsage& usage_;
  std::map<FlowId, Flow> flows_;
  // What the rebuilds get together: by pair of opposite links, and in the whole cluster.
  std::vector<double> link_shares_;
  double cluster_share_ = 0;
  double total_seconds_ = 0;
  double rejoin_seconds_ = 0;
  MonotonicTime next_update_time_;
};

}  // namespace buddy
