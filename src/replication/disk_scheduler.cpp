#include "replication/disk_scheduler.h"

#include <algorithm>
#include <utility>

namespace buddy {
namespace {

// Added to the bytes of every operation, so that small ones are not free.
constexpr uint64_t kOperationCost = 4 * kKiB;
// What an idle flow may use without waiting.
constexpr uint64_t kBurstCost = 96 * kKiB;

// With less than this running, the disk counts as unloaded.
constexpr uint64_t kMinRunningCost = 32 * kKiB;
constexpr uint64_t kMinUncontendedCost = 1 * kMiB;
constexpr uint64_t kMaxRunningCost = 16 * kMiB;

// The delay that the disk's own queue may add, beyond a quarter of its unloaded latency.
constexpr Duration kContendedQueueDelay = 300us;
constexpr Duration kUncontendedQueueDelay = 20ms;

// A drain idles the disk for about one operation's latency.
constexpr Duration kMinDrainInterval = 100ms;
constexpr int kLatenciesPerDrain = 30;

}  // namespace

void DiskScheduler::UnloadedLatency::add_sample(Duration latency) {
  samples_[sample_count_++ % samples_.size()] = latency;
  auto sorted = samples_;
  std::ranges::sort(sorted, std::ranges::greater());
  estimate_ = sorted[sample_count_ == 1 ? 0 : 1];
}

DiskScheduler::DiskScheduler(Runtime& runtime)
    : runtime_(runtime),
      resume_timer_(runtime.create_timer([this] { resume_flows(); })),
      virtual_time_(kBurstCost),
      max_running_cost_(kMinUncontendedCost) {}

void DiskScheduler::handle_store_progress() {
  if (refused_flows_.empty()) return;
  while (!refused_flows_.empty()) refused_flows_.begin()->second->enter_queue(waiting_flows_);
  resume_timer_->start(Duration::zero());
}

bool DiskScheduler::has_capacity() const {
  return running_cost_ < (is_draining_ ? kMinRunningCost : max_running_cost_);
}

void DiskScheduler::release_cost(uint64_t cost) {
  running_cost_ -= cost;
  if (!waiting_flows_.empty() && !resume_timer_->is_started()) {
    resume_timer_->start(Duration::zero());
  }
}

// Over one latency, the limit shrinks by the share of it that is excess, at most by half. Without
// excess it grows by a quarter if flows are waiting.
void DiskScheduler::adjust_limit(const Permit& permit) {
  const Permit::Operation& operation = permit.operation_;
  const MonotonicTime now = runtime_.get_time();
  const Duration latency = now - operation.start_time;
  UnloadedLatency& unloaded = unloaded_latencies_[static_cast<size_t>(operation.direction)];
  if (operation.is_disk_unloaded) {
    unloaded.add_sample(latency);
    drain_interval_ = std::max(kMinDrainInterval, kLatenciesPerDrain * latency);
  }
  const bool is_shared = is_contended(operation.volume, now);
  const Duration target =
      unloaded.get_estimate() * 5 / 4 + (is_shared ? kContendedQueueDelay : kUncontendedQueueDelay);
  if (latency <= target) {
    if (!waiting_flows_.empty() && !is_draining_) {
      max_running_cost_ = std::min(max_running_cost_ + operation.cost / 4, kMaxRunningCost);
    }
  } else if (!operation.is_disk_unloaded) {
    const uint64_t decrease = std::min(operation.cost, max_running_cost_) *
                              std::min(latency - target, latency / 2) / latency;
    max_running_cost_ = std::max(max_running_cost_ - decrease, kMinRunningCost);
  }
  if (!is_shared) max_running_cost_ = std::max(max_running_cost_, kMinUncontendedCost);
  if (is_shared && !operation.is_disk_unloaded && now > unloaded_time_ + drain_interval_)
    is_draining_ = true;
}

void DiskScheduler::resume_flows() {
  while (!waiting_flows_.empty()) {
    Flow& flow = *waiting_flows_.begin()->second;
    if (!has_capacity() && !flow.is_within_share()) return;
    flow.leave_queue();
    flow.on_ready_();
  }
}

DiskScheduler::Permit::Permit(Permit&& other) noexcept
    : scheduler_(std::exchange(other.scheduler_, nullptr)), operation_(other.operation_) {}

DiskScheduler::Permit::~Permit() {
  if (scheduler_ != nullptr) scheduler_->release_cost(operation_.cost);
}

DiskScheduler::Flow::Flow(DiskScheduler& scheduler, VolumeId volume, Direction direction,
                          std::function<void()> on_ready)
    : scheduler_(scheduler),
      volume_(volume),
      direction_(direction),
      on_ready_(std::move(on_ready)) {}

bool DiskScheduler::Flow::check_turn(uint64_t size_bytes) {
  // A flow that waits keeps its position.
  if (queue_ == &scheduler_.waiting_flows_ && next_cost_ == size_bytes + kOperationCost)
    return false;
  leave_queue();
  next_cost_ = size_bytes + kOperationCost;
  virtual_time_ = std::max(virtual_time_, scheduler_.virtual_time_ - kBurstCost);
  const FlowQueue& waiting = scheduler_.waiting_flows_;
  const bool is_first = waiting.empty() || virtual_time_ <= waiting.begin()->first;
  if (is_within_share() || (is_first && scheduler_.has_capacity())) return true;
  enter_queue(scheduler_.waiting_flows_);
  return false;
}

DiskScheduler::Permit DiskScheduler::Flow::start_operation(uint64_t size_bytes) {
  const Permit::Operation operation{.volume = volume_,
                                    .direction = direction_,
                                    .cost = size_bytes + kOperationCost,
                                    .start_time = scheduler_.runtime_.get_time(),
                                    .is_disk_unloaded = scheduler_.running_cost_ < kMinRunningCost};
  if (operation.is_disk_unloaded) {
    scheduler_.is_draining_ = false;
    scheduler_.unloaded_time_ = operation.start_time;
  }
  scheduler_.contention_.record_activity(volume_, operation.start_time);
  scheduler_.running_cost_ += operation.cost;
  scheduler_.virtual_time_ = std::max(scheduler_.virtual_time_, virtual_time_);
  virtual_time_ += operation.cost;
  return {scheduler_, operation};
}

void DiskScheduler::Flow::enter_queue(FlowQueue& queue) {
  leave_queue();
  queue_ = &queue;
  position_ = queue.emplace(virtual_time_, this);
}

void DiskScheduler::Flow::leave_queue() {
  if (queue_ != nullptr) std::exchange(queue_, nullptr)->erase(position_);
}

}  // namespace buddy
