#pragma once

#include <liburing.h>

#include <atomic>
#include <memory>
#include <thread>

namespace buddy {

// An io_uring whose requests a thread of its own submits. The kernel's work for a disk read, which
// takes a third of a saturated event loop's time, then runs beside the loop. The loop prepares the
// requests and takes the completions, so the thread touches nothing but the queues. Unlike the
// kernel's polling thread, it sleeps when it has no work. See journal/decisions/read-path.md.
class ReadThread {
 public:
  // Returns null if the process may not create another ring or thread.
  static std::unique_ptr<ReadThread> create();

  ReadThread(const ReadThread&) = delete;
  ReadThread& operator=(const ReadThread&) = delete;
  // No request may be in flight.
  ~ReadThread();

  // Returns null if too many requests are in flight. Fill the entry before the next call.
  io_uring_sqe* try_get_entry();
  // Passes the filled entries to the thread.
  void submit();
  // Whether the kernel has yet to take a filled entry.
  bool has_queued_requests() const;
  bool has_requests_in_flight() const { return in_flight_count_ > 0; }

  // Readable while there are completions.
  int get_descriptor() const { return ring_.ring_fd; }
  unsigned count_completions() const { return io_uring_cq_ready(&ring_); }
  // count_completions() must be positive.
  io_uring_cqe take_completion();
  // Submits the filled entries, and returns at a completion or a signal.
  void wait_for_completion();

 private:
  enum class Command { kSleep, kSubmit, kExit };

  explicit ReadThread(const io_uring& ring) : ring_(ring) {}

  void run_thread();

  io_uring ring_;
  unsigned in_flight_count_ = 0;
  std::atomic<Command> command_ = Command::kSleep;
  std::thread thread_;
};

}  // namespace buddy
