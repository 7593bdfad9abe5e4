#include "runtime/timer_queue.h"

#include <algorithm>
#include <ctime>

namespace buddy {
namespace {

// Keeps deadlines from overflowing.
constexpr Duration kMaxDelay = std::chrono::years(100);

}  // namespace

MonotonicTime read_clock() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return MonotonicTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

TimerQueue::Entry::~Entry() {
  if (queue.running_ == this) queue.running_ = nullptr;
}

void TimerQueue::Entry::start(Duration delay) {
  stop();
  if (delay <= Duration::zero()) {
    queue.immediate_.push_back(*this);
    return;
  }
  deadline = read_clock() + std::min(delay, kMaxDelay);
  queue.delayed_.insert(*this);
}

void TimerQueue::Entry::stop() {
  ListHook::unlink();
  SetHook::unlink();
}

std::unique_ptr<Timer> TimerQueue::create_timer(std::function<void()> callback) {
  return std::make_unique<Entry>(*this, std::move(callback));
}

void TimerQueue::run_expired_timers(MonotonicTime now) {
  while (!delayed_.empty() && delayed_.begin()->deadline <= now) run_timer(*delayed_.begin());
}

void TimerQueue::run_immediate_timers() {
  EntryList started;
  started.swap(immediate_);
  while (!started.empty()) run_timer(started.front());
}

std::optional<MonotonicTime> TimerQueue::get_next_deadline() const {
  if (delayed_.empty()) return std::nullopt;
  return delayed_.begin()->deadline;
}

// The callback runs from the stack, so that it can destroy its own timer.
void TimerQueue::run_timer(Entry& entry) {
  entry.stop();
  running_ = &entry;
  std::function<void()> callback = std::move(entry.callback);
  callback();
  if (running_ != nullptr) entry.callback = std::move(callback);
  running_ = nullptr;
}

}  // namespace buddy
