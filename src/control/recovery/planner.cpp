// Connects the parts of recovery to the core's events, and slices their work.

#include <deque>

#include <boost/unordered/unordered_flat_set.hpp>

#include "control/recovery/recovery_planner.h"
#include "control/recovery/recovery_reporter.h"
#include "rpc/fill_cost.h"

namespace buddy {
namespace {

constexpr Duration kBusyTickInterval = 10ms;
constexpr Duration kIdleTickInterval = 100ms;
// With more replays than this, and nothing more urgent, the ticks are rounds at this interval,
// until the primaries are back. The steps of a round share their log records and messages, which
// cost far more than the steps.
constexpr size_t kMinRoundReplayCount = 32;
constexpr Duration kRoundInterval = 100ms;
// Planning a volume takes a few microseconds, so these bound a tick to a few milliseconds.
constexpr size_t kVolumesPerTick = 250;
constexpr size_t kVolumesPerRound = 1000;
constexpr size_t kSweptTasksPerTick = 20;
// The pause between sweeps over all tasks, which pick up new space and estimates.
constexpr Duration kSweepInterval = 1s;
constexpr Duration kFillStallTimeout = 15s;
// A clone's fill has its remaining bytes as its weight.
constexpr double kImportWeight = kGiB;

// A first-in, first-out queue without duplicates.
template <typename Value>
class UniqueQueue {
 public:
  void push(Value value) {
    if (members_.insert(value).second) values_.push_back(value);
  }
  Value pop() {
    const Value value = values_.front();
    values_.pop_front();
    members_.erase(value);
    return value;
  }
  bool empty() const { return values_.empty(); }
  size_t size() const { return values_.size(); }

 private:
  std::deque<Value> values_;
  boost::unordered_flat_set<Value> members_;
};

class Planner final : public RecoveryPlanner {
 public:
  explicit Planner(RecoveryContext& context)
      : context_(context),
        state_(context.get_state()),
        disks_(context, [this](DiskId disk) { changed_disks_.push(disk); }),
        usage_(state_),
        allocator_(usage_.get_links(), get_time() + kLeadershipTimeout, make_transport()),
        queue_(allocator_, [this](FlowId flow) { return usage_.get_path(flow); }),
        schedule_(context, disks_, queue_, usage_),
        rebalancer_(context, disks_, [this](VolumeId volume) { changed_volumes_.push(volume); }),
        executor_({context, disks_, sizes_}, queue_, rebalancer_),
        reporter_({context, disks_, sizes_}, executor_, queue_, allocator_, usage_, schedule_),
        timer_(context.get_runtime().create_timer([this] { run_tick(); })) {
    for (const Disk* disk : state_.disks_by_index) changed_disks_.push(disk->id);
    sizes_.reserve_volumes(state_.volumes.size());
    disks_.update(get_time());
    Planner::on_settings_changed();
    inherit_leases();
  }

  void on_volume_changed(VolumeId volume) override {
    enqueue_volume(volume);
    request_tick();
  }

  void on_disk_changed(DiskId disk) override {
    disks_.mark_changed(disk);
    request_tick();
  }

  void on_settings_changed() override {
    const Budgets budgets = get_budgets(state_.settings);
    allocator_.set_budgets(budgets);
    queue_.set_server_budget(budgets[to_integer(LinkScope::kServer)]);
    if (!state_.settings.is_rebalance_enabled()) rebalancer_.end_all_moves();
    request_tick();
  }

  void on_fill_ended(VolumeId volume, Epoch number, FillOutcome outcome) override {
    if (executor_.find_fill(volume, number) == nullptr) return;
    executor_.end_fill(volume, outcome, get_time());
    request_tick();
  }

  void on_fill_progress(VolumeId id, Epoch number, uint64_t sent_bytes) override {
    RunningFill* fill = executor_.find_fill(id, number);
    const Volume* volume = state_.volumes.find(id);
    if (fill == nullptr || volume == nullptr || sent_bytes <= fill->sent_bytes) return;
    const uint64_t added_bytes = sent_bytes - std::exchange(fill->sent_bytes, sent_bytes);
    executor_.record_progress(id, added_bytes, get_time());
    schedule_.record_progress(fill->flow, fill->priority, added_bytes);
    usage_.record_bytes(fill->flow, added_bytes);
    if (fill->is_full_copy)
      sizes_.record_full_copy_progress(*volume, fill->flow.target, added_bytes);
  }

  void on_repair_demand(DiskId source, DiskId target) override {
    const FlowId id{source, target};
    allocator_.renew_repair_demand(id, usage_.get_path(id), get_time());
    request_tick();
  }

  void on_export_demand(DiskId source) override {
    const FlowId id{source, kExportTarget};
    if (export_expiries_.insert_or_assign(id, get_time() + kRateLeaseDuration).second) {
      allocator_.set_demand(id,
                            {usage_.get_path(id), to_integer(FillPriority::kClone), kImportWeight});
      request_tick();
    }
  }

  void set_import_demand(DiskId primary, DiskId buddy) override {
    allocator_.set_demand({primary, primary}, {usage_.get_import_path(primary, buddy),
                                               to_integer(FillPriority::kClone), kImportWeight});
    request_tick();
  }

  void clear_import_demand(DiskId primary) override { allocator_.clear_demand({primary, primary}); }

  void on_copy_report(DiskId disk, const proto::CopyReport& report) override {
    const Volume* volume = state_.volumes.find(VolumeId{report.volume()});
    if (volume != nullptr) sizes_.record_report(*volume, disk, report);
  }

  void run_in_next_round(std::function<void()> task) override {
    if (!has_rounds_) return task();
    round_tasks_.push_back(std::move(task));
  }

  bool is_disrupted() const override { return disks_.is_disrupted(); }

  uint64_t estimate_missing_bytes(const Volume& volume, DiskId target) const override {
    return sizes_.estimate_missing_bytes(volume, target);
  }

  void describe_volume(const Volume& volume, proto::VolumeDescription& description) override {
    reporter_.describe_volume(volume, description);
  }
  void describe_recovery(proto::ClusterStatus& status) override {
    reporter_.describe_recovery(status);
  }
  void describe_budget_use(proto::BudgetStatus& budget) override {
    reporter_.describe_budget_use(budget);
  }
  ZoneUse measure_zone_use() override {
    update_zone_share();
    return allocator_.measure_zone_use();
  }
  void collect_metrics(MetricList& metrics) const override { reporter_.collect_metrics(metrics); }

 private:
  BudgetAllocator::Transport make_transport() {
    return {
        .send_lease =
            [this](DiskId source, proto::RateLease lease) {
              schedule_.add_floors(source, lease);
              return to_integer(context_.send_rate_lease(source, std::move(lease)));
            },
        .get_acknowledged_number =
            [this](DiskId source) { return context_.get_disk_status(source).rate_lease_number; },
        .get_clock = [this](DiskId disk) { return get_disk_clock(disk); },
        .log = {.record_ceiling = std::bind_front(&Planner::record_ceiling, this),
                .get_applied_index = [this] { return state_.log_index; }}};
  }

  DiskClock get_disk_clock(DiskId id) const {
    if (id == kExportTarget) return {};
    const Disk& disk = *state_.disks.find(id);
    if (!context_.has_session(disk)) return {.is_disk_lost = disk.is_lost};
    return {MonotonicTime(Duration(context_.get_disk_status(id).heartbeat_sent_time))};
  }

  uint64_t record_ceiling(FlowId id, const RateCeiling& ceiling) {
    proto::RateCeilingEntry entry;
    entry.set_source(to_integer(id.source));
    entry.set_target(to_integer(id.target));
    entry.set_bytes_per_second(ceiling.bytes_per_second);
    entry.set_server_budget(ceiling.budgets[to_integer(LinkScope::kServer)]);
    entry.set_rack_budget(ceiling.budgets[to_integer(LinkScope::kRack)]);
    entry.set_zone_budget(ceiling.budgets[to_integer(LinkScope::kZone)]);
    return context_.record_rate_ceiling(entry);
  }

  void inherit_leases() {
    for (const auto& [disks, entry] : state_.rate_ceilings) {
      const FlowId id{disks.first, disks.second};
      allocator_.inherit_lease(id, usage_.get_path(id),
                               {entry.bytes_per_second(),
                                {entry.server_budget(), entry.rack_budget(), entry.zone_budget()}});
    }
  }

  MonotonicTime get_time() const { return context_.get_runtime().get_time(); }

  void update_zone_share() {
    allocator_.set_zone_share(static_cast<double>(state_.zone_share) / kWholeShare);
  }

  void request_tick() {
    if (!std::exchange(is_busy_, true)) timer_->start(kBusyTickInterval);
  }

  void run_tick() {
    for (const std::function<void()>& task : std::exchange(round_tasks_, {})) task();
    const MonotonicTime now = get_time();
    const size_t urgent_fill_count = queue_.count_more_urgent(FillPriority::kFullCopy);
    disks_.update(now, urgent_fill_count);
    rebalancer_.update(now, urgent_fill_count);
    plan_volumes(changed_admitted_volumes_, now);
    if (!context_.is_mass_failover()) {
      plan_volumes(changed_volumes_, now);
      expand_changed_disks();
    }
    sweep_tasks(now);
    const bool has_due_volumes = executor_.advance_due_volumes(now, get_volume_limit());
    queue_.publish_demands();
    expire_export_demands(now);
    if (schedule_.is_update_due(now)) schedule_.update(now, executor_.estimate_rejoin_time());
    update_zone_share();
    allocator_.update_leases(now);
    usage_.update_rates(now);

    const bool has_backlog = has_due_volumes || !changed_disks_.empty() ||
                             !changed_volumes_.empty() || !changed_admitted_volumes_.empty();
    has_rounds_ = queue_.count_more_urgent(FillPriority::kReplay) == 0 &&
                  (queue_.count_more_urgent(FillPriority::kFullCopy) > kMinRoundReplayCount ||
                   (has_rounds_ && rebalancer_.has_queued_swaps()));
    is_busy_ = has_backlog || has_rounds_ || !allocator_.is_idle() ||
               queue_.get_waiting_count() > 0 || rebalancer_.has_queued_swaps() ||
               executor_.get_waiting_count(WaitReason::kNoSpace) > 0;
    const Duration busy_interval = has_rounds_ && !has_backlog ? kRoundInterval : kBusyTickInterval;
    timer_->start(is_busy_ ? busy_interval : kIdleTickInterval);
  }

  size_t get_volume_limit() const { return has_rounds_ ? kVolumesPerRound : kVolumesPerTick; }

  void expire_export_demands(MonotonicTime now) {
    std::erase_if(export_expiries_, [&](const auto& entry) {
      if (now >= entry.second) allocator_.clear_demand(entry.first);
      return now >= entry.second;
    });
  }

  // Work that is under way must not wait behind the volumes of a mass outage.
  void enqueue_volume(VolumeId volume) {
    (queue_.is_admitted(volume) ? changed_admitted_volumes_ : changed_volumes_).push(volume);
  }

  void plan_volumes(UniqueQueue<VolumeId>& volumes, MonotonicTime now) {
    const uint64_t end = executor_.get_work_count() + get_volume_limit();
    while (executor_.get_work_count() < end && !volumes.empty()) {
      const VolumeId volume = volumes.pop();
      if (state_.volumes.find(volume) == nullptr) sizes_.erase_volume(volume);
      executor_.advance_volume(volume, now);
    }
  }

  void expand_changed_disks() {
    for (size_t count = 0; count < 2 * kVolumesPerTick && !changed_disks_.empty(); ++count) {
      for (const VolumeId volume : state_.disks.find(changed_disks_.pop())->volumes) {
        enqueue_volume(volume);
        ++count;
      }
    }
  }

  void sweep_tasks(MonotonicTime now) {
    if (now >= next_stall_check_time_) {
      next_stall_check_time_ = now + kSweepInterval;
      for (const VolumeId volume : queue_.find_stalled_fills(now, kFillStallTimeout)) {
        executor_.abort_stalled_fill(volume, now);
      }
    }
    const uint64_t end = executor_.get_work_count() + kSweptTasksPerTick;
    while (executor_.get_work_count() < end && now >= next_sweep_time_) {
      const auto task = executor_.get_tasks().upper_bound(last_swept_volume_);
      if (task == executor_.get_tasks().end()) {
        last_swept_volume_ = {};
        next_sweep_time_ = now + kSweepInterval;
      } else {
        last_swept_volume_ = task->first;
        executor_.advance_volume(last_swept_volume_, now);
      }
    }
  }

  RecoveryContext& context_;
  const ClusterState& state_;
  UniqueQueue<DiskId> changed_disks_;
  UniqueQueue<VolumeId> changed_volumes_;
  UniqueQueue<VolumeId> changed_admitted_volumes_;
  AvailabilityTracker disks_;
  CopySizes sizes_;
  LinkUsage usage_;
  BudgetAllocator allocator_;
  FillQueue queue_;
  HealSchedule schedule_;
  Rebalancer rebalancer_;
  PlanExecutor executor_;
  RecoveryReporter reporter_;
  std::map<FlowId, MonotonicTime> export_expiries_;
  VolumeId last_swept_volume_{};
  MonotonicTime next_sweep_time_;
  MonotonicTime next_stall_check_time_;
  bool is_busy_ = false;
  bool has_rounds_ = false;
  std::vector<std::function<void()>> round_tasks_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace

std::unique_ptr<RecoveryPlanner> create_recovery_planner(RecoveryContext& context) {
  return std::make_unique<Planner>(context);
}

}  // namespace buddy
