#pragma once

#include <thread>

#include "runtime/ring.h"
#include "runtime/timer_queue.h"

namespace buddy {

// What the streams, listeners and files of one event loop share.
struct LoopContext {
  TimerQueue timers;
  // Its timers run after all others of an iteration, so that each stream sends once.
  TimerQueue send_timers;
  std::optional<MonotonicTime> polling_deadline;  // Empty while the loop blocks.
  // Declared last, because it keeps closed streams and their timers until it is destroyed.
  std::unique_ptr<Ring> ring;
};

// Calls `attempt` until it returns true, for at most a second. The kernel tears down the io_uring
// of a killed process asynchronously, so its ports and file locks outlive it briefly.
template <typename Attempt>
bool retry_until_released(Ring& ring, Attempt attempt) {
  const MonotonicTime deadline = read_clock() + 1s;
  while (!attempt()) {
    if (read_clock() >= deadline) return false;
    ring.submit();  // This loop's own cancelled requests may be the holder.
    std::this_thread::sleep_for(2ms);
  }
  return true;
}

}  // namespace buddy
