#pragma once

#include <liburing.h>

#include <functional>
#include <memory>
#include <optional>

#include "common/buffer.h"
#include "common/result.h"
#include "common/units.h"

namespace buddy {

class ReadThread;

// Aborts unless `result`, which io_uring_enter has returned, is a success or a temporary failure.
void check_enter_result(int result);

struct Completion {
  int result = 0;  // A negative errno on failure.
  // The bytes of a receive from the shared pool. Valid only during the handler.
  ByteSpan received;
};

// A slot for one io_uring request at a time, which may be a multishot request.
class RingOperation {
 public:
  explicit RingOperation(std::function<void(const Completion&)> handler)
      : handler_(std::move(handler)) {}

  // False again when the handler receives the request's last completion.
  bool is_in_flight() const { return owner_ != nullptr; }

 private:
  friend class Ring;

  std::function<void(const Completion&)> handler_;
  std::shared_ptr<void> owner_;
};

// An io_uring instance with a pool of receive buffers that all its sockets share.
class Ring {
 public:
  static Result<std::unique_ptr<Ring>> create();

  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  // Cancels the requests in flight and waits for them, without calling their handlers.
  ~Ring();

  // Queues the request that `prepare` writes. `owner` is kept until its last completion, and must
  // own `operation` and all memory that the request refers to.
  template <typename Prepare>
  void start(RingOperation& operation, std::shared_ptr<void> owner, Prepare prepare) {
    io_uring_sqe* entry = get_entry();
    prepare(entry);
    attach_operation(entry, operation, std::move(owner));
  }
  // Like start, for a read of a file, which cannot be cancelled. At a high rate of such reads, a
  // ReadThread submits them.
  template <typename Prepare>
  void start_read(RingOperation& operation, std::shared_ptr<void> owner, Prepare prepare) {
    io_uring_sqe* entry = get_read_entry();
    prepare(entry);
    attach_operation(entry, operation, std::move(owner));
  }
  // Receives into the shared pool: once, or with `is_multishot` until an error. The error is
  // ENOBUFS if the pool is exhausted.
  void start_receiving(RingOperation& operation, std::shared_ptr<void> owner, int socket,
                       bool is_multishot);
  // The handler still gets a last completion. Does nothing unless the operation is in flight.
  void cancel(RingOperation& operation);

  // Submits the queued requests and collects completions without blocking or calling handlers.
  void submit();
  // Like submit, but waits for a completion, a signal or the timeout.
  void submit_and_wait(std::optional<Duration> timeout);
  // Calls the handlers of the collected completions.
  void handle_completions();

  // These three make no system call.
  bool has_queued_requests() const;
  // Whether `submit` would collect any.
  bool has_uncollected_completions() const;
  bool has_pending_completions() const;

  // A receive buffer outside the pool, for use within one handler.
  std::span<std::byte> get_spare_buffer() const;

 private:
  Ring();

  io_uring_sqe* get_entry();
  io_uring_sqe* get_read_entry();
  void measure_read_rate();
  void watch_read_thread();
  void handle_completion(const io_uring_cqe& entry);
  void attach_operation(io_uring_sqe* entry, RingOperation& operation, std::shared_ptr<void> owner);
  std::span<std::byte> get_buffer(unsigned index) const;
  void provide_buffer(unsigned index);

  io_uring ring_{};
  Buffer buffer_ring_;
  Buffer buffer_memory_;
  size_t in_flight_count_ = 0;
  bool is_closing_ = false;

  // Of the current sample of the read rate.
  MonotonicTime sample_start_time_{};
  unsigned sample_read_count_ = 0;
  bool is_read_rate_high_ = false;           // In the previous sample.
  std::unique_ptr<ReadThread> read_thread_;  // Null until the rate has been high.
  // Ends submit_and_wait at a completion of read_thread_.
  RingOperation read_thread_poll_{[](const Completion&) {}};
};

}  // namespace buddy
