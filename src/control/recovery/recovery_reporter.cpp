#include "control/recovery/recovery_reporter.h"

#include <algorithm>

#include "common/name_list.h"
#include "common/quantities.h"
#include "control/admin/verdict.h"

namespace buddy {
namespace {

constexpr size_t kMaxListedServers = 5;
constexpr size_t kMaxListedLinks = 20;
// Sources report their progress every second.
constexpr Duration kStuckFillTimeout = 5s;
// The share of a budget that carries block data.
constexpr double kPayloadShare = 0.89;

// Indexed by WaitReason and by FillPriority.
constexpr std::array<const char*, kWaitReasonCount> kWaitReasonLabels = {
    "unconfirmed", "no_member", "missing_data", "new_buddy",     "absent_copy",
    "no_space",    "parent",    "flapping",     "suspect_member"};
constexpr std::array<const char*, kFillPriorityCount> kPriorityNames = {
    "service restoration",
    "urgent repair",
    "replay",
    "full copy",
    "pre-copy for a drain or a move",
    "copy of its parent",
    "pre-copy for rebalancing"};

}  // namespace

RecoveryReporter::RecoveryReporter(const PlanInputs& inputs, const PlanExecutor& executor,
                                   const FillQueue& queue, const BudgetAllocator& allocator,
                                   const LinkUsage& usage, const HealSchedule& schedule)
    : inputs_(inputs),
      executor_(executor),
      queue_(queue),
      allocator_(allocator),
      usage_(usage),
      schedule_(schedule) {}

void RecoveryReporter::describe_volume(const Volume& volume,
                                       proto::VolumeDescription& description) const {
  const VolumePlan plan = executor_.get_plan(volume);
  if (plan.step == PlanStep::kNone) {
    if (plan.released_disk == DiskId{}) return;
    description.set_waiting_for("the release of the copy on " +
                                get_server_name(plan.released_disk));
    description.set_seconds_to_heal(0);
    return;
  }
  if (plan.step == PlanStep::kWait) return description.set_waiting_for(describe_wait(volume, plan));

  const auto task = executor_.get_tasks().find(volume.id);
  const RunningFill* fill =
      task != executor_.get_tasks().end() && task->second.fill ? &*task->second.fill : nullptr;
  description.set_fill_estimated_bytes(plan.estimated_bytes);
  description.set_waiting_for(fmt::format("{}{}{}", fill != nullptr ? "" : "the start of ",
                                          describe_step(plan),
                                          is_paused() ? "; a budget of 0 has paused re-copy" : ""));
  const bool is_stuck = list_stuck_volumes().contains(volume.id);
  if (is_stuck) *description.mutable_waiting_for() += ", which makes no progress";
  std::optional<double> seconds = estimate_backlog_seconds();
  if (fill != nullptr) {
    const uint64_t total_bytes = std::max(fill->estimated_bytes, fill->sent_bytes);
    description.set_fill_sent_bytes(fill->sent_bytes);
    description.set_fill_estimated_bytes(total_bytes);
    if (const uint64_t rate = allocator_.get_leased_rate(fill->flow); rate > 0) {
      seconds = static_cast<double>(total_bytes - fill->sent_bytes) / static_cast<double>(rate);
    }
    if (const auto measured = schedule_.estimate_seconds(fill->flow)) seconds = measured;
  }
  if (seconds && !is_paused() && !is_stuck) description.set_seconds_to_heal(*seconds);
}

const std::string& RecoveryReporter::get_server_name(DiskId disk) const {
  return inputs_.context.get_state().disks.find(disk)->server->name;
}

std::string RecoveryReporter::describe_step(const VolumePlan& plan) const {
  if (plan.is_ejection) return "its move away from a slow server";
  return fmt::format("its {} from {} to {}", kPriorityNames[to_integer(plan.priority)],
                     get_server_name(plan.source), get_server_name(plan.target));
}

std::string RecoveryReporter::describe_wait(const Volume& volume, const VolumePlan& plan) const {
  std::vector<std::string_view> absent_servers;
  for (const Copy& copy : volume.copies) {
    if (inputs_.disks.get_availability(copy.disk).is_readable) continue;
    absent_servers.push_back(get_server_name(copy.disk));
  }
  switch (plan.wait_reason) {
    case WaitReason::kUnconfirmed:
      return "its servers to confirm the restored configuration";
    case WaitReason::kNoMember:
      return fmt::format("a member to return: {} or {}", get_server_name(volume.primary),
                         get_server_name(volume.buddy));
    case WaitReason::kMissingData:
      if (absent_servers.empty()) return "nothing: every copy of some of its data has been lost";
      return fmt::format("the return of a copy that holds the missing data: {}",
                         fmt::join(absent_servers, ", "));
    case WaitReason::kNewBuddy:
      return fmt::format("{} to return or be replaced", get_server_name(plan.target));
    case WaitReason::kAbsentCopy:
    case WaitReason::kSuspectMember:
      return describe_absence(plan.target);
    case WaitReason::kNoSpace:
      return fmt::format(
          "a server with {} of space above its free-space floor, on another host than the "
          "remaining copy",
          format_size(volume.get_reserved_bytes()));
    case WaitReason::kParent:
      return "a complete copy of its parent";
    case WaitReason::kFlapping:
      return fmt::format("its hold-down before it returns to {}, because that pair failed recently",
                         get_server_name(plan.target));
  }
  return {};
}

std::string RecoveryReporter::describe_absence(DiskId disk) const {
  const std::string& name = get_server_name(disk);
  const MonotonicTime deadline = inputs_.disks.get_deadline(disk);
  const std::string remaining_time = format_duration(std::chrono::round<std::chrono::seconds>(
      std::max(Duration::zero(), deadline - inputs_.context.get_runtime().get_time())));
  if (inputs_.disks.get_availability(disk).is_suspect) {
    return fmt::format("{} to pass a test load; otherwise a full copy starts in {}", name,
                       remaining_time);
  }
  if (inputs_.disks.get_availability(disk).is_writable) {
    return fmt::format("{} to stay stable for another {}", name, remaining_time);
  }
  return fmt::format("{} to return; otherwise a full copy starts in {}", name, remaining_time);
}

bool RecoveryReporter::is_paused() const {
  return std::ranges::min(allocator_.get_budgets()) == 0;
}

std::set<VolumeId> RecoveryReporter::list_stuck_volumes() const {
  std::set<VolumeId> volumes = executor_.get_failing_volumes();
  const auto idle =
      queue_.list_idle_fills(inputs_.context.get_runtime().get_time(), kStuckFillTimeout);
  volumes.insert(idle.begin(), idle.end());
  return volumes;
}

// The longest of the times that the measured rates, the rejoins and the budgets imply.
std::optional<double> RecoveryReporter::estimate_backlog_seconds() const {
  if (is_paused()) return std::nullopt;
  std::vector<uint64_t> backlogs(usage_.get_links().get_link_count());
  for (const FlowBacklog& flow : queue_.list_backlogs()) {
    for (const FlowBacklog::Requests& requests : flow.requests) {
      for (const uint32_t link : flow.path) backlogs[link] += requests.remaining_bytes;
    }
  }
  double seconds =
      std::max(schedule_.estimate_total_seconds(), to_seconds(executor_.estimate_rejoin_time()));
  for (uint32_t link = 0; link < backlogs.size(); ++link) {
    const double rate = kPayloadShare * static_cast<double>(allocator_.get_budget(link));
    seconds = std::max(seconds, static_cast<double>(backlogs[link]) / rate);
  }
  return seconds;
}

void RecoveryReporter::describe_recovery(proto::ClusterStatus& status) const {
  proto::RecopyStatus& recopy = *status.mutable_recopy();
  recopy.set_running_fill_count(queue_.get_running_count());
  recopy.set_queued_fill_count(queue_.get_waiting_count());
  recopy.set_remaining_bytes(queue_.get_remaining_bytes());
  size_t waiting_count = 0;
  for (uint8_t reason = 0; reason < kWaitReasonCount; ++reason) {
    waiting_count += executor_.get_waiting_count(WaitReason{reason});
  }
  // A wait has no known end.
  const std::optional<double> seconds = estimate_backlog_seconds();
  const std::set<VolumeId> stuck = list_stuck_volumes();
  if (seconds && waiting_count == 0 && stuck.empty()) recopy.set_seconds_to_heal(*seconds);

  const Volume* example =
      stuck.empty() ? nullptr : inputs_.context.get_state().volumes.find(*stuck.begin());
  if (example != nullptr) {
    proto::VolumeDescription description;
    describe_volume(*example, description);
    add_finding(status, proto::VERDICT_WARNING, "recovery_stuck",
                fmt::format("volumes whose recovery is stuck: {}, such as {}, which waits for {}",
                            stuck.size(), example->name, description.waiting_for()));
  }

  if (is_paused())
    add_finding(status, proto::VERDICT_WARNING, "recopy_paused",
                "a budget of 0 has paused re-copy");
  if (const size_t count = executor_.get_waiting_count(WaitReason::kNoSpace); count > 0) {
    add_finding(status, proto::VERDICT_WARNING, "recovery_lacks_space",
                fmt::format("{} volumes wait for a working server with space above its free-space "
                            "floor: start, repair, activate or add servers",
                            count));
  }
  std::vector<std::string> limited_servers;
  for (const auto* disk : inputs_.context.get_state().disks_by_index) {
    const DiskStatus& disk_status = inputs_.context.get_disk_status(disk->id);
    if (!disk->is_lost && disk_status.is_reachable && disk_status.lacks_spare_space &&
        !disk_status.is_exhausted)
      limited_servers.push_back(disk->server->name);
  }
  if (!limited_servers.empty()) {
    add_finding(status, proto::VERDICT_WARNING, "no_spare_space",
                fmt::format("no unreserved space on {}, so writes to temporary buddies wait, and "
                            "volumes whose snapshots grow get ENOSPC: start absent servers, delete "
                            "snapshots or add servers",
                            format_names(limited_servers, kMaxListedServers)));
  }
  if (inputs_.disks.is_mass_outage()) {
    add_finding(status, proto::VERDICT_WARNING, "mass_outage",
                fmt::format("mass outage: absent servers are awaited for {}",
                            format_duration(std::chrono::seconds(
                                inputs_.context.get_state().settings.outage_wait_seconds()))));
  }
}

std::vector<proto::BudgetUse> RecoveryReporter::list_busiest_links(LinkScope scope) const {
  const BudgetLinks& links = usage_.get_links();
  std::vector<std::tuple<uint64_t, uint64_t, uint32_t>> busy_links;
  for (uint32_t link = 0; link < links.get_link_count(); link += 2) {
    if (links.get_scope(link) != scope) continue;
    const uint32_t reverse = BudgetLinks::get_reverse_link(link);
    const uint64_t used = std::max(usage_.get_rate(link), usage_.get_rate(reverse));
    const uint64_t leased =
        std::max(allocator_.get_link_rate(link), allocator_.get_link_rate(reverse));
    if (used > 0 || leased > 0) busy_links.emplace_back(used, leased, link);
  }
  std::ranges::sort(busy_links, std::greater());
  busy_links.resize(std::min(busy_links.size(), kMaxListedLinks));
  std::vector<proto::BudgetUse> uses;
  for (const auto& [used, leased, link] : busy_links) {
    proto::BudgetUse& use = uses.emplace_back();
    use.set_name(links.get_name(link));
    use.set_used_bytes_per_second(used);
    use.set_leased_bytes_per_second(leased);
  }
  return uses;
}

void RecoveryReporter::describe_budget_use(proto::BudgetStatus& budget) const {
  for (const auto& [scope, list] : {std::pair(LinkScope::kServer, budget.mutable_servers()),
                                    std::pair(LinkScope::kRack, budget.mutable_racks()),
                                    std::pair(LinkScope::kZone, budget.mutable_zones())}) {
    for (proto::BudgetUse& use : list_busiest_links(scope)) list->Add(std::move(use));
  }
}

void RecoveryReporter::collect_metrics(MetricList& metrics) const {
  const RecoveryCounters& counters = executor_.get_counters();
  add_metric(metrics, "buddy_recovery_started_fills_total", "Fills ordered.",
             counters.started_fills);
  add_metric(metrics, "buddy_recovery_finished_fills_total", "Fills recorded.",
             counters.finished_fills);
  add_metric(metrics, "buddy_recovery_failed_steps_total",
             "Fills, directives and reservations that failed and will be retried.",
             counters.failed_steps);
  add_metric(metrics, "buddy_recovery_directives_total",
             "Reconfigurations that recovery asked for.", counters.directives);
  add_metric(metrics, "buddy_recovery_zone_share_ratio",
             "The part of the zone budget that this cell may use.", allocator_.get_zone_share());
  for (uint8_t reason = 0; reason < kWaitReasonCount; ++reason) {
    add_metric(
        metrics, "buddy_recovery_waiting_volumes", "Volumes whose recovery cannot proceed yet.",
        executor_.get_waiting_count(WaitReason{reason}), {{"reason", kWaitReasonLabels[reason]}});
  }
}

}  // namespace buddy
