#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "common/units.h"
#include "simulator/world/random.h"

namespace buddy {

// Simulated time, the seeded generator and every pending callback. Events with equal deadlines run
// in the order in which they were started.
class EventQueue {
  struct Task;
  struct Entry {
    Duration deadline;
    uint64_t number;
    std::shared_ptr<Task> task;
  };

 public:
  // The events of one process. While it is paused, those that become due are deferred.
  class Group {
   public:
    bool is_paused() const { return is_paused_; }
    // The processor time that each event is charged; none by default.
    void set_event_time(Duration event_time) { event_time_ = event_time; }
    Duration get_event_time() const { return event_time_; }
    Duration get_busy_time() const { return busy_time_; }

   private:
    friend class EventQueue;
    bool is_paused_ = false;
    std::vector<Entry> deferred_;
    bool is_busy_ = false;
    Duration event_time_{};
    Duration busy_time_{};
    Duration busy_end_time_{};
    std::deque<Entry> backlog_;
  };

  // A restartable callback. Destroying it cancels it, also from inside the callback.
  class Event {
   public:
    Event(EventQueue& queue, Group* group, std::function<void()> callback);
    ~Event() { stop(); }
    Event(const Event&) = delete;
    Event& operator=(const Event&) = delete;

    void start(Duration delay) { queue_.push_task(task_, delay); }
    void stop() { task_->number = 0; }
    bool is_started() const { return task_->number != 0; }

   private:
    EventQueue& queue_;
    std::shared_ptr<Task> task_;
  };

  explicit EventQueue(uint64_t seed) : random_(seed) {}

  // The true time since the start of the simulation.
  Duration get_time() const { return time_; }
  Random& get_random() { return random_; }

  // Runs `callback` once. It cannot be cancelled.
  void schedule(Duration delay, std::function<void()> callback, Group* group = nullptr);

  void pause_group(Group& group) { group.is_paused_ = true; }
  // The deferred events run in random order.
  void resume_group(Group& group);

  // Charges processor time. The events that become due meanwhile then run in their order.
  void occupy_group(Group& group, Duration duration);

  void run_for(Duration duration);
  // Evaluates `condition` after every event. Returns false if `timeout` passes first.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout);

  // Covers the time and order of every event that ran, and the values added to the trace.
  uint64_t get_trace_hash() const { return trace_hash_; }
  void add_to_trace(uint64_t value) { trace_hash_ = Random::mix_bits(trace_hash_ + value); }
  // The group of the latest event. Null for an event that belongs to no process.
  const Group* get_running_group() const { return running_group_; }
  uint64_t get_event_count() const { return event_count_; }

 protected:
  // Destroys the pending callbacks, which may own streams and files.
  void discard_events();

 private:
  struct Task {
    std::function<void()> callback;
    Group* group = nullptr;
    // The number of the one valid entry for this task, or 0.
    uint64_t number = 0;
  };

  void push_task(std::shared_ptr<Task> task, Duration delay);
  // Returns false if no event is due at or before `deadline`.
  bool run_next_event(Duration deadline);
  void run_task(const Entry& entry);
  void run_backlog(Group& group);

  Random random_;
  Duration time_{};
  std::vector<Entry> heap_;
  const Group* running_group_ = nullptr;
  uint64_t last_number_ = 0;
  uint64_t event_count_ = 0;
  uint64_t event_count_at_time_change_ = 0;
  uint64_t trace_hash_ = 0;
};

}  // namespace buddy
