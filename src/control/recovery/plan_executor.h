#pragma once

// Carries out the volumes' plans: admission, the calls into the core, timeouts and retries.

#include <map>
#include <optional>
#include <set>

#include "control/recovery/fill_queue.h"
#include "control/recovery/join_failures.h"
#include "control/recovery/rebalancer.h"
#include "control/recovery/return_queue.h"
#include "control/recovery/volume_plan.h"

namespace buddy {

struct RunningFill {
  Epoch number{};
  FlowId flow;
  SequenceRange range;
  FillPriority priority{};
  bool is_full_copy = false;
  uint64_t estimated_bytes = 0;
  uint64_t sent_bytes = 0;
};

// The state of a volume whose plan has a step, a wait or a release.
struct VolumeTask {
  std::optional<WaitReason> wait_reason;
  std::optional<RunningFill> fill;
  // The epoch for which a directive is outstanding, or 0.
  Epoch directive_epoch{};
  MonotonicTime directive_time;
  DiskId directive_candidate{};
  JoinFailures join_failures;
  // The earliest time for the next attempt of VolumePlan::preferred_pairing.
  MonotonicTime next_pairing_time;
  // The epoch in which a move asked to renew the pair, or 0.
  Epoch renewal_epoch{};
  DiskId renewal_proposer{};
  std::vector<DiskId> demoted_disks;  // See PlanHints.
  uint32_t failure_count = 0;
  std::vector<DiskId> failed_targets;  // See PlanHints.
  // The target of the last fill, unless that has been recorded.
  DiskId unfinished_fill_target{};
  bool has_exhausted_spare_space = false;  // See PlanHints.
  bool has_taken_step = false;
  MonotonicTime backoff_end_time;
  MonotonicTime retry_time;
};

struct RecoveryCounters {
  uint64_t started_fills = 0;
  uint64_t finished_fills = 0;
  uint64_t failed_steps = 0;
  uint64_t directives = 0;
};

class PlanExecutor {
 public:
  PlanExecutor(const PlanInputs& inputs, FillQueue& queue, Rebalancer& rebalancer);

  // Plans the volume anew, and takes the step if it is admitted. A rejoin is queued instead,
  // unless `may_rejoin` says that its turn has come.
  void advance_volume(VolumeId volume, MonotonicTime now, bool may_rejoin = false);
  // Advances the volumes whose retry is due, admits queued ones, and then starts rejoins,
  // `limit` in all. Returns whether a limit may have left some.
  bool advance_due_volumes(MonotonicTime now, size_t limit);

  // Null unless the volume's running fill has this number.
  RunningFill* find_fill(VolumeId volume, Epoch number);
  void record_progress(VolumeId volume, uint64_t added_bytes, MonotonicTime now);
  void end_fill(VolumeId volume, FillOutcome outcome, MonotonicTime now);
  void abort_stalled_fill(VolumeId volume, MonotonicTime now);

  VolumePlan get_plan(const Volume& volume) const;
  const std::map<VolumeId, VolumeTask>& get_tasks() const { return tasks_; }
  // Those whose fill was aborted, or whose steps failed repeatedly, with no progress since.
  const std::set<VolumeId>& get_failing_volumes() const { return failing_volumes_; }
  size_t get_waiting_count(WaitReason reason) const { return waiting_counts_[to_integer(reason)]; }
  Duration estimate_rejoin_time() const { return rejoins_.estimate_remaining_time(); }
  // The work done so far, in units of one plan. Callers bound their slices with it.
  uint64_t get_work_count() const { return work_count_; }
  const RecoveryCounters& get_counters() const { return counters_; }

 private:
  void erase_task(VolumeId volume, MonotonicTime now);
  void update_hints(const Volume& volume, MonotonicTime now);
  void set_wait_reason(VolumeTask& task, std::optional<WaitReason> reason);
  bool can_continue_fill(const Volume& volume, const RunningFill& fill,
                         const VolumePlan& plan) const;
  void cancel_fill(VolumeId volume, VolumeTask& task, MonotonicTime now);
  void submit_step(const Volume& volume, VolumeTask& task, const VolumePlan& plan,
                   MonotonicTime now, bool may_rejoin);
  void take_step(const Volume& volume, VolumeTask& task, const VolumePlan& plan, MonotonicTime now);
  bool start_fill(VolumeId volume, VolumeTask& task, const VolumePlan& plan, MonotonicTime now);
  bool send_directive(const Volume& volume, VolumeTask& task, const VolumePlan& plan,
                      MonotonicTime now);
  void back_off(VolumeId volume, VolumeTask& task, MonotonicTime now);
  void schedule_retry(VolumeId volume, MonotonicTime time);

  PlanInputs inputs_;
  RecoveryContext& context_;
  FillQueue& queue_;
  Rebalancer& rebalancer_;
  std::map<VolumeId, VolumeTask> tasks_;
  std::set<std::pair<MonotonicTime, VolumeId>> retries_;
  ReturnQueue rejoins_{std::bind_front(&RecoveryContext::get_load_level, &context_)};
  std::set<VolumeId> failing_volumes_;
  // When each unanswered directive was sent, for the last moments only.
  std::map<VolumeId, MonotonicTime> recent_directives_;
  std::array<size_t, kWaitReasonCount> waiting_counts_{};
  RecoveryCounters counters_;
  uint64_t work_count_ = 0;
};

}  // namespace buddy
