#include "simulator/world/event_queue.h"

#include <algorithm>
#include <utility>

#include "common/check.h"

namespace buddy {
namespace {

// More events than this at one instant mean that a zero-delay timer restarts itself forever.
constexpr uint64_t kMaxEventsPerInstant = 5'000'000;

constexpr auto kIsLater = [](const auto& left, const auto& right) {
  return left.deadline != right.deadline ? left.deadline > right.deadline
                                         : left.number > right.number;
};

}  // namespace

EventQueue::Event::Event(EventQueue& queue, Group* group, std::function<void()> callback)
    : queue_(queue), task_(std::make_shared<Task>(Task{std::move(callback), group})) {}

void EventQueue::discard_events() {
  // Destroying a callback may start further events.
  while (!heap_.empty()) std::exchange(heap_, {}).clear();
}

void EventQueue::schedule(Duration delay, std::function<void()> callback, Group* group) {
  push_task(std::make_shared<Task>(Task{std::move(callback), group}), delay);
}

void EventQueue::resume_group(Group& group) {
  group.is_paused_ = false;
  std::vector<Entry> entries = std::exchange(group.deferred_, {});
  while (!entries.empty()) {
    std::swap(random_.select_element(entries), entries.back());
    Entry& entry = entries.back();
    if (entry.task->number == entry.number) push_task(std::move(entry.task), 0s);
    entries.pop_back();
  }
}

void EventQueue::occupy_group(Group& group, Duration duration) {
  group.busy_end_time_ = std::max(group.busy_end_time_, time_) + duration;
  group.busy_time_ += duration;
  if (!std::exchange(group.is_busy_, true)) run_backlog(group);
}

void EventQueue::run_backlog(Group& group) {
  while (group.busy_end_time_ <= time_ && !group.backlog_.empty()) {
    const Entry entry = std::move(group.backlog_.front());
    group.backlog_.pop_front();
    if (entry.task->number == entry.number) run_task(entry);
  }
  group.is_busy_ = group.busy_end_time_ > time_;
  if (group.is_busy_) {
    schedule(group.busy_end_time_ - time_, [this, &group] { run_backlog(group); });
  }
}

void EventQueue::run_for(Duration duration) {
  const Duration deadline = time_ + duration;
  while (run_next_event(deadline)) {
  }
  time_ = deadline;
}

bool EventQueue::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Duration deadline = time_ + timeout;
  while (!condition()) {
    if (!run_next_event(deadline)) {
      time_ = deadline;
      return condition();
    }
  }
  return true;
}

void EventQueue::push_task(std::shared_ptr<Task> task, Duration delay) {
  task->number = ++last_number_;
  heap_.push_back({time_ + std::max(delay, Duration::zero()), last_number_, std::move(task)});
  std::push_heap(heap_.begin(), heap_.end(), kIsLater);
}

bool EventQueue::run_next_event(Duration deadline) {
  while (!heap_.empty() && heap_.front().deadline <= deadline) {
    std::pop_heap(heap_.begin(), heap_.end(), kIsLater);
    Entry entry = std::move(heap_.back());
    heap_.pop_back();
    Task& task = *entry.task;
    if (task.number != entry.number) continue;
    if (task.group != nullptr && task.group->is_paused_) {
      task.group->deferred_.push_back(std::move(entry));
      continue;
    }
    if (task.group != nullptr && task.group->is_busy_) {
      task.group->backlog_.push_back(std::move(entry));
      continue;
    }
    if (entry.deadline > time_) {
      time_ = entry.deadline;
      event_count_at_time_change_ = event_count_;
    }
    run_task(entry);
    return true;
  }
  return false;
}

void EventQueue::run_task(const Entry& entry) {
  ++event_count_;
  CHECK_LT(event_count_ - event_count_at_time_change_, kMaxEventsPerInstant);
  add_to_trace(time_.count() + entry.number);
  entry.task->number = 0;
  running_group_ = entry.task->group;
  if (Group* group = entry.task->group; group != nullptr && group->event_time_ > 0s) {
    occupy_group(*group, group->event_time_);
  }
  entry.task->callback();
}

}  // namespace buddy
