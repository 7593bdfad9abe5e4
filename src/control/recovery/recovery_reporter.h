#pragma once

// Explains recovery to administrators. Nothing here affects a decision.

#include "control/recovery/heal_schedule.h"
#include "control/recovery/plan_executor.h"

namespace buddy {

class RecoveryReporter {
 public:
  RecoveryReporter(const PlanInputs& inputs, const PlanExecutor& executor, const FillQueue& queue,
                   const BudgetAllocator& allocator, const LinkUsage& usage,
                   const HealSchedule& schedule);

  // These have the contracts of RecoveryPlanner.
  void describe_volume(const Volume& volume, proto::VolumeDescription& description) const;
  void describe_recovery(proto::ClusterStatus& status) const;
  void describe_budget_use(proto::BudgetStatus& budget) const;
  void collect_metrics(MetricList& metrics) const;

 private:
  const std::string& get_server_name(DiskId disk) const;
  std::string describe_wait(const Volume& volume, const VolumePlan& plan) const;
  std::string describe_absence(DiskId disk) const;
  std::string describe_step(const VolumePlan& plan) const;
  bool is_paused() const;
  std::set<VolumeId> list_stuck_volumes() const;
  std::optional<double> estimate_backlog_seconds() const;
  std::vector<proto::BudgetUse> list_busiest_links(LinkScope scope) const;

  PlanInputs inputs_;
  const PlanExecutor& executor_;
  const FillQueue& queue_;
  const BudgetAllocator& allocator_;
  const LinkUsage& usage_;
  const HealSchedule& schedule_;
};

}  // namespace buddy
