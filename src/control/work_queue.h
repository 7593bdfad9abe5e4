#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>

#include "control/membership/zone_outage.h"
#include "runtime/runtime.h"

namespace buddy {

// In descending priority. Heartbeats, registrations and commits precede them all, because they are
// handled on arrival.
enum class WorkClass : uint8_t {
  // Enough routes for one client to be worth a packet. It can use them while the leader continues.
  kRouteBatches,
  kReports,
  kRoutes,
  // No client request waits for these volumes.
  kIdleReports,
  kIdleRoutes,
  // A new leader receives one for every copy, while it may still be failing volumes over.
  kCopyReports,
  // Messages that nothing waits for. They are paced, and postponed during a mass failover, because
  // they would fill the leader's network link.
  kBackground,
};

// Orders the leader's work. It runs one slice per loop iteration, so that a backlog delays no
// append. Each class has a delay, and the task with the earliest deadline runs first, so none
// starves.
class WorkQueue {
 public:
  // Returns the number of volumes that it has handled.
  using Task = std::function<size_t()>;

  WorkQueue(Runtime& runtime, const ZoneOutage& zone_outage);

  void push_task(WorkClass work_class, Task task);

  // Call it for each grant that the planner has not asked for.
  void record_failover();
  // Background tasks and planning then wait, and servers batch their requests.
  bool is_mass_failover() const;

 private:
  struct Entry {
    MonotonicTime deadline;
    Task task;
  };
  using Queue = std::deque<Entry>;

  // Returns its cost.
  static size_t run_first_task(Queue& queue);
  // Null if all of `queues_` are empty.
  Queue* find_next_queue();
  void run_slice();
  void run_background_slice();

  Runtime& runtime_;
  const ZoneOutage& zone_outage_;
  std::array<Queue, static_cast<size_t>(WorkClass::kBackground)> queues_;
  Queue background_queue_;
  // A leaky bucket of the failovers, as the time at which it is empty.
  MonotonicTime load_end_time_{};
  std::unique_ptr<Timer> slice_timer_;
  std::unique_ptr<Timer> background_timer_;
};

}  // namespace buddy
