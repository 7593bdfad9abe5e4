#include "runtime/io_uring_runtime.h"

#include <sys/eventfd.h>
#include <sys/random.h>
#include <sys/resource.h>

#include <atomic>
#include <csignal>
#include <random>

#include "common/check.h"
#include "runtime/callback_queue.h"
#include "runtime/direct_file.h"
#include "runtime/file_system.h"
#include "runtime/host_cache.h"
#include "runtime/loop_context.h"
#include "runtime/process_identity.h"
#include "runtime/resolver.h"
#include "runtime/socket_listener.h"
#include "runtime/socket_stream.h"

namespace buddy {
namespace {

// Zero-delay timers that start each other run in one iteration, up to this depth.
constexpr int kMaxImmediateRounds = 4;
// Bounds the delay of an iteration's timers and sends. Linux 6.13 and later collect about 20
// completions per round.
constexpr int kMaxCompletionRounds = 5;
// After a gap between iterations of kMinGap, timers wait until the backlog of completions is
// handled, but at most kMaxTimerHold. So a process that was paused reads its peers' heartbeats
// before its failure timers expire.
constexpr Duration kMinGap = 20ms;
constexpr Duration kMaxTimerHold = 100ms;
constexpr Duration kPollingDuration = 2ms;

std::atomic<const CallbackQueue*> termination_queue = nullptr;
std::atomic<bool> is_termination_pending = false;

void handle_termination_signal(int /*signal_number*/) {
  const int saved_errno = errno;
  is_termination_pending = true;
  if (const CallbackQueue* queue = termination_queue) queue->wake_loop();
  errno = saved_errno;
}

void raise_soft_limit(int resource) {
  rlimit limit{};
  if (getrlimit(resource, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(resource, &limit);
}

class IoUringLoop final : public EventLoop {
 public:
  IoUringLoop(std::unique_ptr<Ring> ring, FileDescriptor event)
      : queue_(std::make_shared<CallbackQueue>(std::move(event))),
        resolver_(queue_),
        context_{.ring = std::move(ring)} {
    uint64_t seed = 0;
    generate_secret(std::as_writable_bytes(std::span(&seed, 1)));
    random_.seed(seed);
    start_reading_event();
  }

  ~IoUringLoop() override {
    if (on_termination_) termination_queue = nullptr;
  }

  void run() override {
    do {
      wait_for_completions();
      handle_completions();
      run_timers();
    } while (!is_stop_requested_.load() || !is_stop_requested_.exchange(false));
    context_.ring->submit();
  }

  void stop() override {
    const auto queue = queue_;  // The loop may be destroyed as soon as the flag is set.
    is_stop_requested_ = true;
    queue->wake_loop();
  }

  void post(std::function<void()> callback) override {
    const auto queue = queue_;  // The callback may end the loop before this call returns.
    queue->push_callback(std::move(callback));
  }

  void set_termination_handler(std::function<void()> callback) override {
    const CallbackQueue* previous = termination_queue.exchange(queue_.get());
    CHECK(previous == nullptr || previous == queue_.get());
    on_termination_ = std::move(callback);
    struct sigaction action {};
    action.sa_handler = handle_termination_signal;
    action.sa_flags = SA_RESTART;
    for (const int signal_number : {SIGTERM, SIGINT}) sigaction(signal_number, &action, nullptr);
  }

  MonotonicTime get_time() override { return read_clock(); }
  WallTime get_wall_time() override { return std::chrono::system_clock::now(); }
  uint64_t generate_random() override { return random_(); }

  void generate_secret(std::span<std::byte> destination) override {
    while (!destination.empty()) {
      const ssize_t size = getrandom(destination.data(), destination.size(), 0);
      CHECK(size >= 0 || errno == EINTR);
      if (size > 0) destination = destination.subspan(size);
    }
  }

  Duration get_busy_time() override {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return 1s * time.tv_sec + 1ns * time.tv_nsec - polling_time_;
  }

  bool start_polling() override {
    context_.polling_deadline = read_clock() + kPollingDuration;
    return true;
  }

  std::unique_ptr<Timer> create_timer(std::function<void()> callback) override {
    return context_.timers.create_timer(std::move(callback));
  }

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler on_accept) override {
    return listeners_.create_listener(context_, address, std::move(on_accept));
  }

  Result<ListenerSockets> duplicate_listeners() const override {
    return listeners_.duplicate_sockets();
  }
  void release_listeners() override { listeners_.release_sockets(); }
  void inherit_listeners(ListenerSockets sockets) override {
    listeners_.inherit_sockets(std::move(sockets));
  }

  std::unique_ptr<Stream> connect(const std::string& address) override {
    return connect_stream(context_, resolver_, address);
  }

  std::string prefetch_address(const std::string& address, const std::string& hint) override {
    add_address_hint(address, hint);
    return find_address_hint(address);
  }

  FileDescriptor try_release_socket(Stream& stream) override { return try_take_socket(stream); }

  FileDescriptor try_seize_socket(Stream& stream, std::string& output) override {
    return try_take_socket(stream, output);
  }

  std::unique_ptr<Stream> adopt_socket(FileDescriptor socket) override {
    return create_accepted_stream(context_, std::move(socket));
  }

  std::unique_ptr<AsyncDescriptor> adopt_descriptor(FileDescriptor descriptor) override {
    return create_async_descriptor(context_, std::move(descriptor));
  }

  ProcessState get_process_state(const ProcessId& process) override {
    return buddy::get_process_state(process);
  }

  std::unique_ptr<ProcessWatch> watch_process(const ProcessId& process,
                                              const std::function<void()>& on_exit) override {
    return buddy::watch_process(context_, process, on_exit);
  }

  Result<std::unique_ptr<File>> open_file(const std::string& path) override {
    return open_direct_file(*context_.ring, path);
  }

  Result<> rename_file(const std::string& old_path, const std::string& new_path) override {
    if (rename(old_path.c_str(), new_path.c_str()) != 0) {
      return make_error(ErrorCode::kIoError, "cannot rename {} to {}: {}", old_path, new_path,
                        describe_errno(errno));
    }
    return sync_parent_directory(new_path);
  }

 private:
  void wait_for_completions() {
    Ring& ring = *context_.ring;
    if (context_.timers.has_immediate_timers() || context_.send_timers.has_immediate_timers() ||
        ring.has_pending_completions()) {
      return ring.submit();
    }
    const MonotonicTime start_time = read_clock();
    const MonotonicTime deadline =
        context_.timers.get_next_deadline().value_or(MonotonicTime::max());
    if (deadline <= start_time) return ring.submit();

    if (context_.polling_deadline <= start_time) context_.polling_deadline.reset();
    if (!context_.polling_deadline) return block_until(deadline, start_time);
    if (!poll_until(std::min(deadline, *context_.polling_deadline)))
      block_until(deadline, read_clock());
  }

  void block_until(MonotonicTime deadline, MonotonicTime now) {
    if (deadline <= now) return;
    context_.ring->submit_and_wait(
        deadline == MonotonicTime::max() ? std::nullopt : std::optional(deadline - now));
  }

  // Returns whether a completion arrived.
  bool poll_until(MonotonicTime deadline) {
    Ring& ring = *context_.ring;
    if (ring.has_queued_requests()) {
      ring.submit();
      if (ring.has_pending_completions()) return true;
    }
    for (MonotonicTime now = read_clock(); !ring.has_pending_completions();) {
      if (now >= deadline) return false;
      std::this_thread::yield();
      const MonotonicTime previous_time = std::exchange(now, read_clock());
      polling_time_ += std::min(now, deadline) - previous_time;
    }
    ring.submit();
    return true;
  }

  // A thread is often preempted as it leaves the kernel, by a process that it has just woken. What
  // has arrived meanwhile would otherwise wait for the next sends, and so for the next preemption.
  void handle_completions() {
    Ring& ring = *context_.ring;
    for (int round = 1;; ++round) {
      const bool is_behind = !context_.polling_deadline && ring.has_uncollected_completions();
      ring.handle_completions();
      if (!is_behind || round == kMaxCompletionRounds) return;
      ring.submit();
    }
  }

  void run_timers() {
    const MonotonicTime now = read_clock();
    if (!timer_hold_deadline_ && now - iteration_time_ >= kMinGap) {
      timer_hold_deadline_ = now + kMaxTimerHold;
    }
    iteration_time_ = now;
    if (!timer_hold_deadline_ || now >= *timer_hold_deadline_ ||
        !context_.ring->has_pending_completions()) {
      timer_hold_deadline_.reset();
      context_.timers.run_expired_timers(now);
    }
    for (int round = 0; round < kMaxImmediateRounds; ++round) {
      context_.timers.run_immediate_timers();
    }
    context_.send_timers.run_immediate_timers();
  }

  void start_reading_event() {
    context_.ring->start(read_event_, queue_, [this](io_uring_sqe* entry) {
      io_uring_prep_read(entry, queue_->get_descriptor(), &event_count_, sizeof(event_count_), 0);
    });
  }

  void handle_event() {
    start_reading_event();
    queue_->run_callbacks();
    if (on_termination_ && is_termination_pending.exchange(false)) {
      const auto on_termination = on_termination_;  // The handler may replace itself.
      on_termination();
    }
  }

  const std::shared_ptr<CallbackQueue> queue_;
  eventfd_t event_count_ = 0;
  RingOperation read_event_{[this](const Completion&) { handle_event(); }};
  std::atomic<bool> is_stop_requested_ = false;
  std::function<void()> on_termination_;
  Resolver resolver_;
  ListenerTable listeners_;
  std::mt19937_64 random_;
  Duration polling_time_{};
  MonotonicTime iteration_time_;
  std::optional<MonotonicTime> timer_hold_deadline_;
  LoopContext context_;  // Declared last, because its requests refer to the members above.
};

}  // namespace

Result<std::unique_ptr<EventLoop>> create_event_loop() {
  raise_soft_limit(RLIMIT_NOFILE);
  raise_soft_limit(RLIMIT_MEMLOCK);
  FileDescriptor event(eventfd(0, EFD_CLOEXEC));
  if (!event.is_open()) {
    return make_error(ErrorCode::kIoError, "cannot create an eventfd: {}", describe_errno(errno));
  }
  Result<std::unique_ptr<Ring>> ring = Ring::create();
  if (!ring) return tl::unexpected(ring.error());
  return std::make_unique<IoUringLoop>(std::move(*ring), std::move(event));
}

}  // namespace buddy
