#include "control/work_queue.h"

#include <algorithm>
#include <span>

namespace buddy {
namespace {

// By WorkClass.
constexpr std::array<Duration, 7> kClassDelays{-500ms, 0s, 500ms, 1s, 1500ms, 10s, 3s};
// Costs are in volumes, of about 4 us each. A task also sends a packet. A loop iteration handles a
// limited number of completions, so the log's answer may wait for several slices.
constexpr size_t kSliceCost = 200;
constexpr size_t kBackgroundSliceCost = 1000;
constexpr size_t kPacketCost = 8;
// A loop iteration grows with the fleet, so a slice also runs at least this share of the tasks.
constexpr size_t kBacklogDivisor = 64;
constexpr Duration kBackgroundInterval = 10ms;
// A mass failover is a burst of 2,000 volumes above 20,000 per second, and ends 300 ms after that.
constexpr Duration kLoadPerFailover = 50us;
constexpr Duration kMassFailoverLoad = 100ms;
constexpr Duration kMaxLoad = 400ms;
// An overloaded leader does not reach that rate, so this many tasks for reports and routes suffice.
constexpr size_t kMassFailoverTaskCount = 1000;

size_t count_failover_tasks(const auto& queues) {
  size_t count = 0;
  for (const auto& queue : std::span(queues).first(static_cast<size_t>(WorkClass::kCopyReports)))
    count += queue.size();
  return count;
}

}  // namespace

WorkQueue::WorkQueue(Runtime& runtime, const ZoneOutage& zone_outage)
    : runtime_(runtime),
      zone_outage_(zone_outage),
      slice_timer_(runtime.create_timer([this] { run_slice(); })),
      background_timer_(runtime.create_timer([this] { run_background_slice(); })) {}

void WorkQueue::push_task(WorkClass work_class, Task task) {
  const auto index = static_cast<size_t>(work_class);
  Entry entry{runtime_.get_time() + kClassDelays[index], std::move(task)};
  if (work_class == WorkClass::kBackground) {
    background_queue_.push_back(std::move(entry));
    if (!background_timer_->is_started()) background_timer_->start(kBackgroundInterval);
  } else {
    queues_[index].push_back(std::move(entry));
    if (!slice_timer_->is_started()) slice_timer_->start(0s);
  }
}

void WorkQueue::record_failover() {
  const MonotonicTime now = runtime_.get_time();
  load_end_time_ = std::min(std::max(load_end_time_, now) + kLoadPerFailover, now + kMaxLoad);
}

bool WorkQueue::is_mass_failover() const {
  return load_end_time_ > runtime_.get_time() + kMassFailoverLoad ||
         zone_outage_.is_mass_failover() || count_failover_tasks(queues_) >= kMassFailoverTaskCount;
}

size_t WorkQueue::run_first_task(Queue& queue) {
  const Task task = std::move(queue.front().task);
  queue.pop_front();
  return task() + kPacketCost;
}

WorkQueue::Queue* WorkQueue::find_next_queue() {
  Queue& queue = *std::ranges::min_element(queues_, {}, [](const Queue& other) {
    return other.empty() ? MonotonicTime::max() : other.front().deadline;
  });
  return queue.empty() ? nullptr : &queue;
}

void WorkQueue::run_slice() {
  const size_t min_task_count = count_failover_tasks(queues_) / kBacklogDivisor;
  for (size_t cost = 0, task_count = 0; Queue *queue = find_next_queue(); ++task_count) {
    // Without a delay, the timer could run again before the loop reads its sockets.
    if (cost >= kSliceCost && task_count >= min_task_count) return slice_timer_->start(1ns);
    cost += run_first_task(*queue);
  }
}

void WorkQueue::run_background_slice() {
  // A takeover can precede the zone's timeout, and queues the views and routes of all volumes.
  const bool is_postponed = is_mass_failover() || zone_outage_.is_mass_failover_likely();
  for (size_t cost = 0; !background_queue_.empty();) {
    if (cost >= kBackgroundSliceCost ||
        (is_postponed && runtime_.get_time() < background_queue_.front().deadline))
      return background_timer_->start(kBackgroundInterval);
    cost += run_first_task(background_queue_);
  }
}

}  // namespace buddy
