#include "control/recovery/fill_queue.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace buddy {
namespace {

// An endpoint is fully loaded by this much work at the server budget, but never by fewer than
// kMinAdmittedCount fills, and always by kMaxAdmittedCount.
constexpr uint64_t kAdmittedSeconds = 4;
constexpr double kMinAdmittedCount = 3;
constexpr double kMaxAdmittedCount = 32;
// A batch may exceed that load, and is limited to this much work at the server budget.
constexpr uint64_t kBatchSeconds = 1;
constexpr size_t kMaxBatchCount = 32;
// Covers a fill's fixed cost, and estimates that are too low.
constexpr uint64_t kMinWeight = 64 * kKiB;
// A flow with a lower rate may send no block for a long time without having stalled.
constexpr uint64_t kMinUsableRate = kBlockBytes;
constexpr size_t kEndpointsPerPublication = 8;

}  // namespace

FillQueue::FillQueue(BudgetAllocator& allocator, PathFunction get_path)
    : allocator_(allocator), get_path_(std::move(get_path)) {}

void FillQueue::set_server_budget(uint64_t bytes_per_second) {
  server_budget_ = bytes_per_second;
  for (const auto& [id, endpoint] : endpoints_) admission_candidates_.insert(id);
}

bool FillQueue::submit(VolumeId volume, const FillRequest& request) {
  Stage stage = Stage::kQueued;
  if (const auto found = entries_.find(volume); found != entries_.end()) {
    const Entry& entry = found->second;
    const bool is_admitted = entry.stage != Stage::kQueued;
    if (entry.stage == Stage::kRunning || entry.request == request) return is_admitted;
    if (is_admitted && request.is_admissible && request.priority <= entry.request.priority)
      stage = Stage::kAdmitted;
    remove(volume);
  }
  insert_entry(volume, request, stage);
  return stage == Stage::kAdmitted;
}

void FillQueue::insert_entry(VolumeId volume, const FillRequest& request, Stage stage) {
  Flow& flow = flows_[request.flow];
  if (flow.entry_count++ == 0) flow.path = get_path_(request.flow);
  for (const EndpointId& id : get_endpoints(request.flow))
    endpoints_[id].flows.insert(request.flow);
  ++entry_counts_[to_integer(request.priority)];
  ++flow.requests[to_integer(request.priority)].count;

  // The upper limit keeps a large fill from starving a small one.
  const uint64_t max_weight = std::max(kMinWeight, kAdmittedSeconds * server_budget_);
  Entry& entry =
      entries_[volume] = {.request = request,
                          .stage = stage,
                          .weight = std::clamp(request.estimated_bytes, kMinWeight, max_weight)};
  add_remaining_bytes(entry, static_cast<int64_t>(request.estimated_bytes));
  if (stage != Stage::kQueued) {
    add_admitted_load(entry, 1);
  } else if (request.is_admissible) {
    flow.queued.emplace(request.priority, request.rank, volume);
    admission_candidates_.insert(get_endpoints(request.flow).back());
  }
}

void FillQueue::remove(VolumeId volume) {
  const auto found = entries_.find(volume);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  const FillRequest request = entry.request;
  Flow& flow = flows_.at(request.flow);
  if (entry.stage == Stage::kQueued) {
    flow.queued.erase({request.priority, request.rank, volume});
  } else {
    set_running(volume, false, flow.progress_time);
    add_admitted_load(entry, -1);
    for (const EndpointId& id : get_endpoints(request.flow)) admission_candidates_.insert(id);
  }
  add_remaining_bytes(entry, -static_cast<int64_t>(entry.remaining_bytes));
  --entry_counts_[to_integer(request.priority)];
  --flow.requests[to_integer(request.priority)].count;
  entries_.erase(found);
  if (--flow.entry_count > 0) return;
  flows_.erase(request.flow);
  for (const EndpointId& id : get_endpoints(request.flow)) endpoints_[id].flows.erase(request.flow);
}

bool FillQueue::is_admitted(VolumeId volume) const {
  const auto entry = entries_.find(volume);
  return entry != entries_.end() && entry->second.stage != Stage::kQueued;
}

std::vector<VolumeId> FillQueue::admit_batch() {
  while (!admission_candidates_.empty()) {
    // Round robin, so that every endpoint starts before any is fully loaded.
    auto candidate = admission_candidates_.upper_bound(last_admission_endpoint_);
    if (candidate == admission_candidates_.end()) candidate = admission_candidates_.begin();
    last_admission_endpoint_ = *candidate;

    Flow* best = nullptr;
    for (const FlowId& id : endpoints_[*candidate].flows) {
      Flow& flow = flows_.at(id);
      if (flow.queued.empty()) continue;
      if (best != nullptr && *best->queued.begin() < *flow.queued.begin()) continue;
      if (can_admit(id, std::get<FillPriority>(*flow.queued.begin()))) best = &flow;
    }
    if (best != nullptr) return admit_requests(*best);
    admission_candidates_.erase(candidate);
  }
  return {};
}

std::vector<VolumeId> FillQueue::admit_requests(Flow& flow) {
  const FillPriority first_priority = std::get<FillPriority>(*flow.queued.begin());
  std::vector<VolumeId> batch;
  uint64_t batch_bytes = 0;
  while (!flow.queued.empty() && batch.size() < kMaxBatchCount) {
    const auto [priority, rank, volume] = *flow.queued.begin();
    Entry& entry = entries_.at(volume);
    batch_bytes += entry.request.estimated_bytes;
    const bool is_fitting =
        priority == first_priority && batch_bytes <= kBatchSeconds * server_budget_;
    if (!batch.empty() && !is_fitting) break;
    flow.queued.erase(flow.queued.begin());
    entry.stage = Stage::kAdmitted;
    add_admitted_load(entry, 1);
    batch.push_back(volume);
  }
  return batch;
}

// The two loads are summed, so that an idle endpoint can start although its peer is fully loaded.
// Less urgent fills do not count, because the allocator takes their rate away.
bool FillQueue::can_admit(FlowId flow, FillPriority priority) const {
  if (server_budget_ == kUnlimitedRate) return true;
  const auto full_weight = static_cast<double>(kAdmittedSeconds * server_budget_ + 1);
  double load_sum = 0;
  for (const EndpointId& id : get_endpoints(flow)) {
    const Endpoint& endpoint = endpoints_.at(id);
    double count = 0;
    double weight = 0;
    for (size_t index = 0; index <= to_integer(priority); ++index) {
      count += static_cast<double>(endpoint.loads[index].admitted_count);
      weight += static_cast<double>(endpoint.loads[index].admitted_weight);
    }
    load_sum +=
        std::clamp(weight / full_weight, count / kMaxAdmittedCount, count / kMinAdmittedCount);
  }
  return load_sum < 2;
}

void FillQueue::set_running(VolumeId volume, bool is_running, MonotonicTime now) {
  Entry& entry = entries_.at(volume);
  if (is_running == (entry.stage == Stage::kRunning)) return;
  entry.stage = is_running ? Stage::kRunning : Stage::kAdmitted;
  Flow& flow = flows_.at(entry.request.flow);
  if (is_running) {
    if (flow.running.empty()) flow.progress_time = now;
    flow.running.insert(volume);
    ++running_count_;
  } else {
    flow.running.erase(volume);
    --running_count_;
    if (flow.running.empty()) allocator_.clear_demand(entry.request.flow);
  }
  changed_flows_.insert(entry.request.flow);
  for (const EndpointId& id : get_endpoints(entry.request.flow)) changed_endpoints_.insert(id);
}

void FillQueue::record_progress(VolumeId volume, uint64_t added_bytes, MonotonicTime now) {
  Entry& entry = entries_.at(volume);
  flows_.at(entry.request.flow).progress_time = now;
  add_remaining_bytes(entry, -static_cast<int64_t>(std::min(added_bytes, entry.remaining_bytes)));
}

void FillQueue::set_remaining_bytes(VolumeId volume, uint64_t remaining_bytes) {
  Entry& entry = entries_.at(volume);
  add_remaining_bytes(entry, static_cast<int64_t>(remaining_bytes - entry.remaining_bytes));
}

void FillQueue::add_remaining_bytes(Entry& entry, int64_t bytes) {
  entry.remaining_bytes += bytes;
  remaining_bytes_ += bytes;
  flows_.at(entry.request.flow).requests[to_integer(entry.request.priority)].remaining_bytes +=
      bytes;
  for (const EndpointId& id : get_endpoints(entry.request.flow)) {
    endpoints_[id].loads[to_integer(entry.request.priority)].remaining_bytes += bytes;
  }
}

void FillQueue::add_admitted_load(const Entry& entry, int64_t sign) {
  for (const EndpointId& id : get_endpoints(entry.request.flow)) {
    Load& load = endpoints_[id].loads[to_integer(entry.request.priority)];
    load.admitted_count += sign;
    load.admitted_weight += sign * entry.weight;
  }
}

void FillQueue::publish_demands() {
  for (const FlowId& id : std::exchange(changed_flows_, {})) {
    if (const auto flow = flows_.find(id); flow != flows_.end()) publish_demand(id, flow->second);
  }
  if (due_endpoints_.empty()) due_endpoints_.swap(changed_endpoints_);
  for (size_t count = 0; count < kEndpointsPerPublication && !due_endpoints_.empty(); ++count) {
    const EndpointId endpoint = due_endpoints_.extract(due_endpoints_.begin()).value();
    for (const FlowId& id : endpoints_[endpoint].flows) publish_demand(id, flows_.at(id));
  }
}

// A flow's weight is its share of the backlog of its busier endpoint. On a shared link, every
// endpoint then finishes at about the same time, which minimizes the time to heal.
void FillQueue::publish_demand(FlowId id, const Flow& flow) {
  if (flow.running.empty()) return;
  std::array<uint64_t, kFillPriorityCount> weights{};
  for (const VolumeId volume : flow.running) {
    const Entry& entry = entries_.at(volume);
    weights[to_integer(entry.request.priority)] += entry.weight;
  }
  uint32_t priority = 0;
  while (weights[priority] == 0) ++priority;
  double backlog_factor = 1;
  for (const EndpointId& endpoint : get_endpoints(id)) {
    const Load& load = endpoints_[endpoint].loads[priority];
    backlog_factor = std::max(backlog_factor, static_cast<double>(load.remaining_bytes) /
                                                  static_cast<double>(load.admitted_weight));
  }
  allocator_.set_demand(
      id, {flow.path, priority, static_cast<double>(weights[priority]) * backlog_factor});
}

std::vector<VolumeId> FillQueue::find_stalled_fills(MonotonicTime now, Duration timeout) {
  for (auto& [id, flow] : flows_) {
    if (!flow.running.empty() && allocator_.get_leased_rate(id) < kMinUsableRate)
      flow.progress_time = now;
  }
  return list_idle_fills(now, timeout);
}

std::vector<VolumeId> FillQueue::list_idle_fills(MonotonicTime now, Duration timeout) const {
  std::vector<VolumeId> stalled;
  for (const auto& [id, flow] : flows_) {
    if (now < flow.progress_time + timeout) continue;
    stalled.insert(stalled.end(), flow.running.begin(), flow.running.end());
  }
  return stalled;
}

size_t FillQueue::count_more_urgent(FillPriority priority) const {
  return std::reduce(entry_counts_.begin(), entry_counts_.begin() + to_integer(priority));
}

std::vector<FlowBacklog> FillQueue::list_backlogs() const {
  std::vector<FlowBacklog> backlogs;
  backlogs.reserve(flows_.size());
  for (const auto& [id, flow] : flows_) {
    backlogs.push_back({id, flow.path, flow.requests, !flow.running.empty(), !flow.queued.empty()});
  }
  return backlogs;
}

}  // namespace buddy
