#include "control/recovery/plan_executor.h"

#include <algorithm>

#include "common/log.h"

namespace buddy {
namespace {

constexpr Duration kBusyRetryDelay = 100ms;
constexpr Duration kMinBackoff = 200ms;
constexpr Duration kMaxBackoff = 20s;
constexpr uint32_t kMinReportedFailureCount = 3;
// Each member has then been the source twice.
constexpr uint32_t kFailuresPerTarget = 4;
// A little longer than the core repeats a directive.
constexpr Duration kDirectiveTimeout = 6s;
constexpr Duration kPreferredPairingInterval = 30s;
// Several attempts to restore service fit in the stall bound.
constexpr Duration kRestorationDirectiveTimeout = 1s;
// Each directive pauses its volume until the commit. Bounding those in flight keeps the commits
// fast, and so the pauses short. One that has been ignored for kRecentDirectiveAge is not counted.
constexpr size_t kMinDirectiveLimit = 256;
constexpr size_t kVolumesPerDirective = 256;
constexpr Duration kRecentDirectiveAge = 500ms;
// A search for space that finds none has examined every disk; this many cost as much as one plan.
constexpr size_t kSearchedDisksPerPlan = 32;
// For ordering rejoins: how long a volume is assumed to keep its current request rate.
constexpr Duration kRequestRateHorizon = 1min;

// A replay grows until its target is a member again, so this step does not wait for admission.
bool is_rejoin(const VolumePlan& plan) {
  return plan.step == PlanStep::kReconfigure && plan.priority == FillPriority::kReplay;
}

// Such a step copies nothing, and may be all that an unavailable volume needs. It waits neither for
// admission nor for the back-off of an earlier step.
bool is_restoration_directive(const VolumePlan& plan) {
  return plan.step == PlanStep::kReconfigure && plan.priority == FillPriority::kUnavailable;
}

Duration get_directive_timeout(const VolumePlan& plan) {
  return is_restoration_directive(plan) ? kRestorationDirectiveTimeout : kDirectiveTimeout;
}

bool has_exhausted_spare_space(const RecoveryContext& context, const VolumeTask& task) {
  return task.has_exhausted_spare_space ||
         (task.unfinished_fill_target != DiskId{} &&
          context.get_disk_status(task.unfinished_fill_target).lacks_spare_space);
}

bool has_renewed_pair(const Volume& volume, const VolumeTask& task) {
  return task.renewal_epoch != Epoch{} && task.renewal_epoch != volume.epoch;
}

void record_failed_target(VolumeTask& task) {
  const DiskId target = task.unfinished_fill_target;
  if (target == DiskId{}) return;
  // Every candidate has failed, so the others get another attempt.
  if (std::ranges::count(task.failed_targets, target) > 0) task.failed_targets.clear();
  task.failed_targets.push_back(target);
}

}  // namespace

PlanExecutor::PlanExecutor(const PlanInputs& inputs, FillQueue& queue, Rebalancer& rebalancer)
    : inputs_(inputs), context_(inputs.context), queue_(queue), rebalancer_(rebalancer) {}

VolumePlan PlanExecutor::get_plan(const Volume& volume) const {
  PlanHints hints{.move = rebalancer_.find_move(volume.id)};
  if (const auto entry = tasks_.find(volume.id); entry != tasks_.end()) {
    const VolumeTask& task = entry->second;
    hints.has_renewed_pair = has_renewed_pair(volume, task);
    hints.failure_count = task.failure_count;
    hints.failed_targets = task.failed_targets;
    hints.excluded_disks = task.join_failures.get_excluded_disks();
    hints.demoted_disks = task.demoted_disks;
    hints.has_exhausted_spare_space =
        has_exhausted_spare_space(context_, task) && !volume.is_member(task.unfinished_fill_target);
  }
  VolumePlan plan = plan_volume(inputs_, volume, hints);
  if (is_rejoin(plan) &&
      context_.get_runtime().get_time() < context_.get_hold_down_end(volume.id, plan.target)) {
    plan.step = PlanStep::kWait;
    plan.wait_reason = WaitReason::kFlapping;
  }
  return plan;
}

void PlanExecutor::update_hints(const Volume& volume, MonotonicTime now) {
  if (volume.leaving_disk != DiskId{}) rebalancer_.end_move(volume.id);
  const auto entry = tasks_.find(volume.id);
  if (entry == tasks_.end()) return;
  VolumeTask& task = entry->second;
  if (has_renewed_pair(volume, task) && task.renewal_proposer == volume.buddy &&
      std::ranges::count(task.demoted_disks, volume.buddy) == 0) {
    task.demoted_disks.push_back(volume.buddy);
    if (rebalancer_.find_move(volume.id)) rebalancer_.postpone_volume(volume.id, now);
  }
  if (task.join_failures.update_exclusions(volume, inputs_.disks, now)) {
    // The next target inherits neither the back-off nor the outstanding directive.
    task.failure_count = 0;
    task.backoff_end_time = {};
    task.directive_epoch = {};
    task.next_pairing_time = now + kPreferredPairingInterval;
  }
}

void PlanExecutor::advance_volume(VolumeId id, MonotonicTime now, bool may_rejoin) {
  ++work_count_;
  const Volume* volume = context_.get_state().volumes.find(id);
  if (volume != nullptr) update_hints(*volume, now);
  VolumePlan plan = volume != nullptr ? get_plan(*volume) : VolumePlan{};
  rebalancer_.set_space_needed(id, plan.step == PlanStep::kWait &&
                                       plan.wait_reason == WaitReason::kNoSpace &&
                                       volume->lacks_second_copy());
  if (plan.step == PlanStep::kNone) rebalancer_.end_move(id);
  if (plan.step == PlanStep::kNone && plan.released_disk == DiskId{}) {
    const auto task = tasks_.find(id);
    if (volume != nullptr && task != tasks_.end() && task->second.has_taken_step) {
      rebalancer_.restore_primary(*volume);
    }
    return erase_task(id, now);
  }

  VolumeTask& task = tasks_[id];
  // The release of the target's copy returns its spare space.
  task.has_exhausted_spare_space = has_exhausted_spare_space(context_, task);
  if (task.directive_epoch != Epoch{} && task.directive_epoch != volume->epoch) {
    task.directive_epoch = {};
    recent_directives_.erase(id);
  }
  if (task.fill && !can_continue_fill(*volume, *task.fill, plan)) cancel_fill(id, task, now);
  if (plan.released_disk != DiskId{} && !context_.release_copy(id, plan.released_disk)) {
    schedule_retry(id, now + kBusyRetryDelay);
  }
  if (plan.preferred_pairing && now >= task.next_pairing_time && task.directive_epoch == Epoch{} &&
      context_.send_directive(id, plan.preferred_pairing->proposer,
                              plan.preferred_pairing->candidate)) {
    task.next_pairing_time = now + add_jitter(context_.get_runtime(), kPreferredPairingInterval);
    ++counters_.directives;
  }
  const bool is_waiting = plan.step == PlanStep::kWait;
  if (is_waiting && plan.wait_reason == WaitReason::kNoSpace) {
    work_count_ += context_.get_state().disks.size() / kSearchedDisksPerPlan;
  }
  if (is_waiting && plan.wait_reason == WaitReason::kFlapping)
    schedule_retry(id, context_.get_hold_down_end(id, plan.target));
  set_wait_reason(task, is_waiting ? std::optional(plan.wait_reason) : std::nullopt);
  if (is_waiting || plan.step == PlanStep::kNone) {
    failing_volumes_.erase(id);
    queue_.remove(id);
  } else if (is_restoration_directive(plan)) {
    task.backoff_end_time = {};
    take_step(*volume, task, plan, now);
  } else if (now < task.backoff_end_time) {
    schedule_retry(id, task.backoff_end_time);
  } else if (!task.fill) {
    submit_step(*volume, task, plan, now, may_rejoin);
  }
}

void PlanExecutor::submit_step(const Volume& volume, VolumeTask& task, const VolumePlan& plan,
                               MonotonicTime now, bool may_rejoin) {
  // The busiest volume relieves the survivors most. Other fills reduce a risk, which the smallest
  // does soonest.
  const uint64_t activity =
      plan.estimated_bytes + static_cast<uint64_t>(context_.get_request_rate(volume.id) *
                                                   to_seconds(kRequestRateHorizon) * kBlockBytes);
  const uint64_t rank = plan.priority == FillPriority::kReplay ? ~activity : plan.estimated_bytes;
  const bool is_admitted = queue_.submit(
      volume.id,
      {{plan.source, plan.target}, plan.priority, plan.estimated_bytes, rank, !is_rejoin(plan)});
  if (is_rejoin(plan) && !may_rejoin && task.directive_epoch == Epoch{}) {
    rejoins_.push(plan.source, plan.candidate, volume.id, activity);
  } else if (is_admitted || is_rejoin(plan)) {
    take_step(volume, task, plan, now);
  }
}

bool PlanExecutor::advance_due_volumes(MonotonicTime now, size_t limit) {
  const uint64_t end = work_count_ + limit;
  while (work_count_ < end && !retries_.empty() && retries_.begin()->first <= now) {
    advance_volume(retries_.extract(retries_.begin()).value().second, now);
  }
  std::erase_if(recent_directives_,
                [&](const auto& entry) { return now >= entry.second + kRecentDirectiveAge; });
  const size_t max_directive_count =
      std::max(kMinDirectiveLimit, context_.get_state().volumes.size() / kVolumesPerDirective);
  while (work_count_ < end && recent_directives_.size() < max_directive_count) {
    const std::vector<VolumeId> batch = queue_.admit_batch();
    if (batch.empty()) break;
    for (const VolumeId volume : batch) advance_volume(volume, now);
  }
  while (work_count_ < end && recent_directives_.size() < max_directive_count) {
    const std::optional<VolumeId> volume = rejoins_.pop(now);
    if (!volume) return false;
    advance_volume(*volume, now, /*may_rejoin=*/true);
  }
  return true;
}

void PlanExecutor::erase_task(VolumeId volume, MonotonicTime now) {
  const auto entry = tasks_.find(volume);
  if (entry == tasks_.end()) return;
  if (entry->second.fill) cancel_fill(volume, entry->second, now);
  set_wait_reason(entry->second, std::nullopt);
  queue_.remove(volume);
  recent_directives_.erase(volume);
  failing_volumes_.erase(volume);
  retries_.erase({entry->second.retry_time, volume});
  tasks_.erase(entry);
}

void PlanExecutor::set_wait_reason(VolumeTask& task, std::optional<WaitReason> reason) {
  if (task.wait_reason) --waiting_counts_[to_integer(*task.wait_reason)];
  if (reason) ++waiting_counts_[to_integer(*reason)];
  task.wait_reason = reason;
}

// A fill keeps its source and range as long as it is useful, even if the plan now prefers others.
bool PlanExecutor::can_continue_fill(const Volume& volume, const RunningFill& fill,
                                     const VolumePlan& plan) const {
  return plan.step == PlanStep::kFill && plan.target == fill.flow.target &&
         plan.priority == fill.priority && plan.range.after == fill.range.after &&
         (plan.is_parent_copy || volume.find_copy(fill.flow.source) != nullptr) &&
         inputs_.disks.get_availability(fill.flow.source).is_readable;
}

void PlanExecutor::cancel_fill(VolumeId volume, VolumeTask& task, MonotonicTime now) {
  if (task.fill) context_.cancel_fill(volume, task.fill->number);
  task.fill.reset();
  queue_.set_running(volume, false, now);
}

void PlanExecutor::take_step(const Volume& volume, VolumeTask& task, const VolumePlan& plan,
                             MonotonicTime now) {
  if (task.directive_epoch != Epoch{} && plan.step == PlanStep::kReconfigure) {
    const MonotonicTime deadline = task.directive_time + get_directive_timeout(plan);
    if (now < deadline) return schedule_retry(volume.id, deadline);
    if (plan.candidate == task.directive_candidate && !volume.is_member(plan.candidate) &&
        !is_restoration_directive(plan)) {
      task.join_failures.record_failure(plan.candidate, now - kDirectiveTimeout);
      inputs_.disks.record_failed_join(plan.candidate, now);
    }
    back_off(volume.id, task, now);
    if (is_restoration_directive(plan)) schedule_retry(volume.id, now);
    return;
  }
  // A source refuses a fill whose number is below that of a grant that it has since accepted.
  if (context_.is_volume_busy(volume.id)) return schedule_retry(volume.id, now + kBusyRetryDelay);

  bool is_taken = false;
  if (plan.step == PlanStep::kFill) {
    is_taken = start_fill(volume.id, task, plan, now);
  } else if (plan.step == PlanStep::kReconfigure) {
    is_taken = send_directive(volume, task, plan, now);
  } else {
    task.renewal_epoch = {};
    is_taken = context_.reserve_copy(volume.id, plan.target);
  }
  task.has_taken_step |= is_taken;
  if (!is_taken) back_off(volume.id, task, now);
}

bool PlanExecutor::start_fill(VolumeId volume, VolumeTask& task, const VolumePlan& plan,
                              MonotonicTime now) {
  const Epoch number =
      context_.start_fill({.volume = volume,
                           .source = plan.source,
                           .target = plan.target,
                           .ranges = {plan.range},
                           .is_full_copy = plan.is_full_copy,
                           .priority = compute_send_priority(plan.priority, plan.estimated_bytes),
                           .is_parent_copy = plan.is_parent_copy});
  if (number == Epoch{}) return false;
  task.fill = {.number = number,
               .flow = {plan.source, plan.target},
               .range = plan.range,
               .priority = plan.priority,
               .is_full_copy = plan.is_full_copy,
               .estimated_bytes = plan.estimated_bytes};
  task.unfinished_fill_target = plan.target;
  task.has_exhausted_spare_space = false;
  queue_.set_running(volume, true, now);
  ++counters_.started_fills;
  return true;
}

bool PlanExecutor::send_directive(const Volume& volume, VolumeTask& task, const VolumePlan& plan,
                                  MonotonicTime now) {
  if (!context_.send_directive(volume.id, plan.source, plan.candidate)) return false;
  task.directive_epoch = volume.epoch;
  task.directive_time = now;
  task.directive_candidate = plan.candidate;
  if (volume.is_member(plan.candidate)) {
    task.renewal_epoch = volume.epoch;
    task.renewal_proposer = plan.source;
  }
  recent_directives_[volume.id] = now;
  schedule_retry(volume.id, now + get_directive_timeout(plan));
  ++counters_.directives;
  return true;
}

// Releases the admission, so that a volume that cannot progress does not block others.
void PlanExecutor::back_off(VolumeId volume, VolumeTask& task, MonotonicTime now) {
  const Duration delay = kMinBackoff * (1 << std::min(task.failure_count++, 10U));
  task.backoff_end_time = now + add_jitter(context_.get_runtime(), std::min(delay, kMaxBackoff));
  task.directive_epoch = {};
  queue_.remove(volume);
  schedule_retry(volume, task.backoff_end_time);
  if (task.failure_count >= kMinReportedFailureCount) failing_volumes_.insert(volume);
  if (task.failure_count % kFailuresPerTarget == 0) record_failed_target(task);
  ++counters_.failed_steps;
}

// A volume has one retry at a time; the attempt that it causes schedules the next.
void PlanExecutor::schedule_retry(VolumeId volume, MonotonicTime time) {
  MonotonicTime& retry_time = tasks_.at(volume).retry_time;
  retries_.erase({retry_time, volume});
  retries_.emplace(retry_time = time, volume);
}

RunningFill* PlanExecutor::find_fill(VolumeId volume, Epoch number) {
  const auto entry = tasks_.find(volume);
  if (entry == tasks_.end()) return nullptr;
  std::optional<RunningFill>& fill = entry->second.fill;
  return fill && fill->number == number ? &*fill : nullptr;
}

void PlanExecutor::record_progress(VolumeId volume, uint64_t added_bytes, MonotonicTime now) {
  VolumeTask& task = tasks_.at(volume);
  task.failure_count = 0;
  task.failed_targets.clear();
  failing_volumes_.erase(volume);
  queue_.record_progress(volume, added_bytes, now);
  if (!task.fill || task.fill->priority != FillPriority::kReplay || task.fill->is_full_copy) return;
  // After a short outage, the replay starts before the temporary buddy has reported its final size.
  RunningFill& fill = *task.fill;
  fill.estimated_bytes = inputs_.sizes.estimate_missing_bytes(
      *context_.get_state().volumes.find(volume), fill.flow.target);
  queue_.set_remaining_bytes(volume, subtract_saturating(fill.estimated_bytes, fill.sent_bytes));
}

void PlanExecutor::end_fill(VolumeId volume, FillOutcome outcome, MonotonicTime now) {
  VolumeTask& task = tasks_.at(volume);
  task.fill.reset();
  queue_.set_running(volume, false, now);
  if (outcome == FillOutcome::kFailed) return back_off(volume, task, now);
  if (outcome == FillOutcome::kRecorded) {
    // A short fill without block data reports no bytes, but shows that its flow works.
    record_progress(volume, /*added_bytes=*/0, now);
    task.unfinished_fill_target = {};
    ++counters_.finished_fills;
  }
  schedule_retry(volume, now);
}

void PlanExecutor::abort_stalled_fill(VolumeId volume, MonotonicTime now) {
  log_event(LogLevel::kWarning, "fill_stalled", "volume={}", volume);
  failing_volumes_.insert(volume);
  VolumeTask& task = tasks_.at(volume);
  cancel_fill(volume, task, now);
  back_off(volume, task, now);
}

}  // namespace buddy
