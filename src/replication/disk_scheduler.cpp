#include "replication/disk_scheduler.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "common/seeded_bug.h"

namespace buddy {
namespace {

// Added to the bytes of an operation. A read is a device operation, whereas writes share one.
constexpr uint64_t kReadCost = 28 * kKiB;
constexpr uint64_t kWriteCost = 1 * kKiB;
constexpr uint64_t kBackgroundCostFactor = 4;
constexpr uint64_t kRebuildCostDivisor = 2;
// What an idle flow may use without waiting.
constexpr uint64_t kBurstCost = 128 * kKiB;
// By how much the reads of all such flows together may exceed the limit. The device cannot drop a
// read whose client has gone, and hundreds of new flows would fill it for seconds.
constexpr uint64_t kMaxReadBurstCost = 512 * kKiB;

// With less than this running, the disk counts as unloaded.
constexpr uint64_t kMinRunningCost = 128 * kKiB;
constexpr uint64_t kMinUncontendedCost = 2 * kMiB;
constexpr uint64_t kMaxRunningCost = 16 * kMiB;

// An operation cannot be interrupted, so a shared disk asks for several per limit.
constexpr uint64_t kPartsPerLimit = 4;
// Shorter parts would cost a disk that is limited by its operations too much throughput.
constexpr uint64_t kMinPartBytes = 128 * kKiB;

// The delay that the disk's own queue may add, beyond a quarter of its unloaded latency.
constexpr Duration kContendedQueueDelay = 300us;
constexpr Duration kUncontendedQueueDelay = 20ms;

// A drain idles the disk for about two operations' latency.
constexpr Duration kMinDrainInterval = 100ms;
constexpr int kLatenciesPerDrain = 50;

}  // namespace

void DiskScheduler::UnloadedLatency::add_sample(MonotonicTime start_time, MonotonicTime end_time) {
  // Overlapping operations share one delay, such as that behind the tail of a prepare.
  if (start_time < last_end_time_) return;
  last_end_time_ = end_time;
  samples_[sample_count_++ % samples_.size()] = end_time - start_time;
  auto sorted = samples_;
  std::ranges::sort(sorted, std::ranges::greater());
  estimate_ = sorted[(std::min(sample_count_, sorted.size()) - 1) / 2];
}

DiskScheduler::DiskScheduler(Runtime& runtime)
    : runtime_(runtime),
      resume_timer_(runtime.create_timer([this] { resume_flows(); })),
      virtual_time_(kBurstCost),
      max_running_cost_(kMinUncontendedCost) {}

void DiskScheduler::handle_store_progress() {
  for (RefusedFlows& refused : refused_flows_) {
    refused.may_resume = true;
    if (!refused.flows.empty()) resume_timer_->start(Duration::zero());
  }
}

const DiskScheduler::FlowQueue::value_type* DiskScheduler::find_next_flow() const {
  const FlowQueue::value_type* next = waiting_flows_.empty() ? nullptr : &*waiting_flows_.begin();
  for (const auto& [flows, may_resume] : refused_flows_) {
    if (may_resume && !flows.empty() && (next == nullptr || flows.begin()->first <= next->first))
      next = &*flows.begin();
  }
  return next;
}

ServerAdvice DiskScheduler::get_advice(VolumeId volume, MonotonicTime now) const {
  if (!contention_.is_contended(volume, now)) return {};
  return {.is_contended = 1,
          .max_part_bytes = static_cast<uint32_t>(
              std::max(std::bit_floor(max_running_cost_ / kPartsPerLimit), kMinPartBytes))};
}

// A device that works in parallel is busy long before it is saturated, and a noisy one is slow
// without a queue. So the result is the lower of the busy share and of the utilization at which an
// M/D/1 queue has the measured wait.
double DiskScheduler::measure_utilization() {
  const MonotonicTime now = runtime_.get_time();
  if (running_cost_ > 0) add_busy_time(now);
  const UtilizationSample sample = std::exchange(sample_, {now});
  Duration total_time{};
  Duration service_time{};
  for (size_t direction = 0; direction < unloaded_latencies_.size(); ++direction) {
    const LatencySum& idle = sample.idle_operations[direction];
    total_time += sample.all_operations[direction].total;
    service_time +=
        sample.all_operations[direction].count *
        (idle.count > 0 ? idle.total / idle.count : unloaded_latencies_[direction].get_estimate());
  }
  if (total_time <= service_time || now == sample.start_time) return 0;
  const double wait_seconds = to_seconds(total_time - service_time);
  return std::min(to_seconds(sample.busy_time) / to_seconds(now - sample.start_time),
                  wait_seconds / (wait_seconds + to_seconds(service_time) / 2));
}

void DiskScheduler::add_busy_time(MonotonicTime now) {
  sample_.busy_time += now - std::exchange(busy_start_time_, now);
}

bool DiskScheduler::has_capacity() const {
  return running_cost_ < (is_draining_ ? kMinRunningCost : max_running_cost_);
}

void DiskScheduler::release_cost(uint64_t cost) {
  running_cost_ -= cost;
  if (running_cost_ == 0) add_busy_time(runtime_.get_time());
  if (find_next_flow() != nullptr && !resume_timer_->is_started()) {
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
    // A scan consists of many device operations.
    if (operation.work_class == Class::kForeground) unloaded.add_sample(operation.start_time, now);
    is_draining_ = false;
    next_drain_time_ = now + std::max(kMinDrainInterval, kLatenciesPerDrain * latency);
  }
  if (operation.work_class == Class::kForeground) {
    const auto direction = static_cast<size_t>(operation.direction);
    sample_.all_operations[direction].add_sample(latency);
    if (operation.is_disk_idle) sample_.idle_operations[direction].add_sample(latency);
  }
  const bool is_shared = operation.work_class == Class::kBackground
                             ? contention_.has_several_volumes(now)
                             : contention_.is_contended(operation.volume, now);
  const Duration target =
      unloaded.get_estimate() * 5 / 4 + (is_shared ? kContendedQueueDelay : kUncontendedQueueDelay);
  if (latency <= target) {
    if (find_next_flow() != nullptr && !is_draining_) {
      max_running_cost_ = std::min(max_running_cost_ + operation.cost / 4, kMaxRunningCost);
    }
  } else if (!operation.is_disk_unloaded) {
    const uint64_t decrease = std::min(operation.cost, max_running_cost_) *
                              std::min(latency - target, latency / 2) / latency;
    max_running_cost_ = std::max(max_running_cost_ - decrease, kMinRunningCost);
  }
  if (!is_shared) max_running_cost_ = std::max(max_running_cost_, kMinUncontendedCost);
  if (is_shared && !operation.is_disk_unloaded && now > next_drain_time_) is_draining_ = true;
}

void DiskScheduler::resume_flows() {
  while (const auto* next = find_next_flow()) {
    Flow& flow = *next->second;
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
                          std::function<void()> on_ready, Class work_class)
    : scheduler_(scheduler),
      volume_(volume),
      direction_(direction),
      on_ready_(std::move(on_ready)),
      class_(work_class) {}

bool DiskScheduler::Flow::check_turn(uint64_t size_bytes) {
  if (is_bug_seeded("disk_serves_in_arrival_order")) return true;
  // A flow that waits keeps its position.
  if (queue_ == &scheduler_.waiting_flows_ && next_cost_ == get_cost(size_bytes)) return false;
  leave_queue();
  next_cost_ = get_cost(size_bytes);
  virtual_time_ = std::max(virtual_time_, scheduler_.virtual_time_ - kBurstCost);
  const auto* next = scheduler_.find_next_flow();
  const bool is_first = next == nullptr || virtual_time_ <= next->first;
  if (is_within_share() || (is_first && scheduler_.has_capacity())) return true;
  enter_queue(scheduler_.waiting_flows_);
  return false;
}

void DiskScheduler::Flow::wait_for_store(uint64_t data_bytes) {
  RefusedFlows& refused =
      scheduler_.refused_flows_[static_cast<size_t>(get_write_class(data_bytes))];
  refused.may_resume = false;
  enter_queue(refused.flows);
}

DiskScheduler::Permit DiskScheduler::Flow::start_operation(uint64_t size_bytes) {
  // After a long operation, a throttled device delays the next one although nothing is running.
  const bool is_idle = scheduler_.running_cost_ < kMinRunningCost;
  const bool was_idle = std::exchange(scheduler_.was_idle_, is_idle);
  const Permit::Operation operation{.volume = volume_,
                                    .direction = direction_,
                                    .work_class = class_,
                                    .cost = get_cost(size_bytes),
                                    .start_time = scheduler_.runtime_.get_time(),
                                    .is_disk_unloaded = is_idle && was_idle,
                                    .is_disk_idle = scheduler_.running_cost_ == 0};
  if (class_ != Class::kBackground)
    scheduler_.contention_.record_activity(volume_, operation.start_time);
  if (scheduler_.running_cost_ == 0) scheduler_.busy_start_time_ = operation.start_time;
  scheduler_.running_cost_ += operation.cost;
  scheduler_.virtual_time_ = std::max(scheduler_.virtual_time_, virtual_time_);
  virtual_time_ += get_virtual_cost(operation.cost);
  return {scheduler_, operation};
}

bool DiskScheduler::Flow::is_within_share() const {
  return virtual_time_ + get_virtual_cost(next_cost_) <= scheduler_.virtual_time_ &&
         (direction_ == Direction::kWrite ||
          scheduler_.running_cost_ < scheduler_.max_running_cost_ + kMaxReadBurstCost);
}

uint64_t DiskScheduler::Flow::get_cost(uint64_t size_bytes) const {
  return size_bytes + (direction_ == Direction::kRead ? kReadCost : kWriteCost);
}

uint64_t DiskScheduler::Flow::get_virtual_cost(uint64_t cost) const {
  if (class_ == Class::kRebuild) return cost / kRebuildCostDivisor;
  return class_ == Class::kBackground ? kBackgroundCostFactor * cost : cost;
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
