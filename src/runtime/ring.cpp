#include "runtime/ring.h"

#include <poll.h>

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "runtime/file_descriptor.h"
#include "runtime/read_thread.h"
#include "runtime/timer_queue.h"

namespace buddy {
namespace {

// The queues are small because Linux charges them to RLIMIT_MEMLOCK, which all processes of a user
// share. A full submission queue costs one more system call, and the kernel buffers completions
// that overflow.
constexpr unsigned kSubmissionEntryCount = 128;
constexpr unsigned kCompletionEntryCount = 512;

constexpr unsigned kBufferCount = 32;
constexpr size_t kBufferBytes = 32 * kKiB;
constexpr int kBufferGroup = 0;

// From 50,000 reads per second on, their submission takes a fifth of the loop's time. Below that,
// the wake-ups of a second thread cost more than it saves.
constexpr unsigned kReadsPerSample = 256;
constexpr Duration kMaxHighRateSampleDuration = kReadsPerSample * 20us;
// The replies to these leave before the next are handled. Otherwise all requests of a deep queue
// travel as one group, and the client, the loop and the disk wait for each other in turn.
constexpr unsigned kMaxReadCompletionsPerIteration = 32;

// From Linux 6.15. Without the flag, an idle loop counts as waiting for disk I/O.
constexpr unsigned kFeatureNoIoWait = 1U << 17;
constexpr unsigned kEnterNoIoWait = 1U << 7;

tl::unexpected<Error> make_setup_error(int error_number) {
  std::string_view advice = "Buddy needs Linux 6.1 or later with io_uring";
  if (error_number == EPERM || error_number == EACCES || error_number == ENOSYS) {
    advice = "check the sysctl kernel.io_uring_disabled and the container's seccomp profile";
  } else if (error_number == ENOMEM) {
    advice = "raise the locked-memory limit (ulimit -l), which all processes of a user share";
  } else if (error_number == EMFILE) {
    advice = "raise the limit on open files (ulimit -n)";
  }
  return make_error(ErrorCode::kFailedPrecondition, "cannot set up io_uring: {}; {}",
                    describe_errno(error_number), advice);
}

}  // namespace

void check_enter_result(int result) {
  if (result >= 0 || result == -EINTR || result == -ETIME) return;
  if (result == -EAGAIN || result == -EBUSY) return;  // The requests stay queued.
  fail_check(__FILE__, __LINE__, "io_uring_enter: " + describe_errno(-result));
}

Ring::Ring() = default;

Result<std::unique_ptr<Ring>> Ring::create() {
  io_uring_params parameters{};
  parameters.cq_entries = kCompletionEntryCount;
  parameters.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                     IORING_SETUP_TASKRUN_FLAG | IORING_SETUP_SUBMIT_ALL | IORING_SETUP_CQSIZE;
  io_uring initialized{};
  int result = io_uring_queue_init_params(kSubmissionEntryCount, &initialized, &parameters);
  if (result < 0) return make_setup_error(-result);

  std::unique_ptr<Ring> ring(new Ring);
  ring->ring_ = initialized;
  ring->buffer_memory_ = Buffer::allocate_aligned((kBufferCount + 1) * kBufferBytes);
  const auto page_bytes = static_cast<size_t>(sysconf(_SC_PAGESIZE));
  const Buffer pages = Buffer::allocate_zeroed(2 * page_bytes);
  ring->buffer_ring_ =
      pages.slice(-reinterpret_cast<uintptr_t>(pages.data()) % page_bytes, page_bytes);
  io_uring_buf_reg registration{.ring_addr = reinterpret_cast<uintptr_t>(ring->buffer_ring_.data()),
                                .ring_entries = kBufferCount,
                                .bgid = kBufferGroup};
  result = io_uring_register_buf_ring(&ring->ring_, &registration, 0);
  if (result < 0) return make_setup_error(-result);
  for (unsigned index = 0; index < kBufferCount; ++index) ring->provide_buffer(index);
  return ring;
}

Ring::~Ring() {
  is_closing_ = true;
  while (read_thread_ != nullptr && read_thread_->has_requests_in_flight()) {
    read_thread_->wait_for_completion();
    handle_completions();
  }
  io_uring_sqe* entry = get_entry();
  io_uring_prep_cancel(entry, nullptr, IORING_ASYNC_CANCEL_ANY);
  io_uring_sqe_set_data(entry, nullptr);
  while (in_flight_count_ > 0) {
    submit_and_wait(std::nullopt);
    handle_completions();
  }
  io_uring_queue_exit(&ring_);
}

void Ring::start_receiving(RingOperation& operation, std::shared_ptr<void> owner, int socket,
                           bool is_multishot) {
  start(operation, std::move(owner), [&](io_uring_sqe* entry) {
    io_uring_prep_recv(entry, socket, nullptr, 0, 0);
    if (is_multishot) entry->ioprio |= IORING_RECV_MULTISHOT;
    entry->flags |= IOSQE_BUFFER_SELECT;
    entry->buf_group = kBufferGroup;
  });
}

void Ring::cancel(RingOperation& operation) {
  if (!operation.is_in_flight()) return;
  io_uring_sqe* entry = get_entry();
  io_uring_prep_cancel(entry, &operation, 0);
  io_uring_sqe_set_data(entry, nullptr);
}

void Ring::submit() {
  if (read_thread_ != nullptr) read_thread_->submit();
  check_enter_result(io_uring_submit_and_get_events(&ring_));
}

void Ring::submit_and_wait(std::optional<Duration> timeout) {
  if (read_thread_ != nullptr && read_thread_->has_requests_in_flight()) watch_read_thread();
  __kernel_timespec interval{};
  if (timeout) interval = {.tv_sec = *timeout / 1s, .tv_nsec = (*timeout % 1s).count()};
  io_uring_getevents_arg arguments{.ts = timeout ? reinterpret_cast<uintptr_t>(&interval) : 0};
  const unsigned flags = IORING_ENTER_GETEVENTS | IORING_ENTER_EXT_ARG |
                         ((ring_.features & kFeatureNoIoWait) != 0 ? kEnterNoIoWait : 0);
  // io_uring_submit_and_wait_timeout, which cannot pass kEnterNoIoWait in liburing 2.3.
  ring_.sq.sqe_head = ring_.sq.sqe_tail;
  io_uring_smp_store_release(ring_.sq.ktail, ring_.sq.sqe_tail);
  check_enter_result(io_uring_enter2(ring_.ring_fd, io_uring_sq_ready(&ring_), /*min_complete=*/1,
                                     flags, reinterpret_cast<sigset_t*>(&arguments),
                                     sizeof(arguments)));
}

void Ring::handle_completions() {
  for (unsigned count = io_uring_cq_ready(&ring_); count > 0; --count) {
    const io_uring_cqe& entry = ring_.cq.cqes[*ring_.cq.khead & ring_.cq.ring_mask];
    const io_uring_cqe copy{.user_data = entry.user_data, .res = entry.res, .flags = entry.flags};
    io_uring_cq_advance(&ring_, 1);
    handle_completion(copy);
  }
  if (read_thread_ == nullptr) return;
  for (unsigned count =
           std::min(read_thread_->count_completions(), kMaxReadCompletionsPerIteration);
       count > 0; --count) {
    handle_completion(read_thread_->take_completion());
  }
}

void Ring::handle_completion(const io_uring_cqe& entry) {
  auto* operation = static_cast<RingOperation*>(io_uring_cqe_get_data(&entry));
  if (operation == nullptr) return;
  std::shared_ptr<void> owner;
  if ((entry.flags & IORING_CQE_F_MORE) == 0) {
    owner = std::move(operation->owner_);
    --in_flight_count_;
  }
  Completion completion{.result = entry.res};
  const bool has_buffer = (entry.flags & IORING_CQE_F_BUFFER) != 0;
  const unsigned buffer_index = entry.flags >> IORING_CQE_BUFFER_SHIFT;
  if (has_buffer && completion.result > 0) {
    completion.received = get_buffer(buffer_index).first(completion.result);
  }
  if (!is_closing_) operation->handler_(completion);
  if (has_buffer) provide_buffer(buffer_index);
}

bool Ring::has_queued_requests() const {
  return io_uring_sq_ready(&ring_) != 0 ||
         (read_thread_ != nullptr && read_thread_->has_queued_requests());
}

bool Ring::has_uncollected_completions() const {
  return (IO_URING_READ_ONCE(*ring_.sq.kflags) & (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) != 0;
}

bool Ring::has_pending_completions() const {
  return has_uncollected_completions() || io_uring_cq_ready(&ring_) != 0 ||
         (read_thread_ != nullptr && read_thread_->count_completions() != 0);
}

std::span<std::byte> Ring::get_spare_buffer() const {
  return get_buffer(kBufferCount);
}

io_uring_sqe* Ring::get_entry() {
  while (io_uring_sq_space_left(&ring_) == 0) check_enter_result(io_uring_submit(&ring_));
  return io_uring_get_sqe(&ring_);
}

io_uring_sqe* Ring::get_read_entry() {
  measure_read_rate();
  io_uring_sqe* entry =
      is_read_rate_high_ && read_thread_ != nullptr ? read_thread_->try_get_entry() : nullptr;
  return entry != nullptr ? entry : get_entry();
}

void Ring::measure_read_rate() {
  if (++sample_read_count_ < kReadsPerSample) return;
  sample_read_count_ = 0;
  const MonotonicTime now = read_clock();
  is_read_rate_high_ = now - std::exchange(sample_start_time_, now) < kMaxHighRateSampleDuration;
  if (is_read_rate_high_ && read_thread_ == nullptr) read_thread_ = ReadThread::create();
}

// The poll is level-triggered, so it also reports a completion that precedes it.
void Ring::watch_read_thread() {
  read_thread_->submit();
  if (read_thread_poll_.is_in_flight()) return;
  // The destructor awaits the request, so it needs no owner.
  const std::shared_ptr<void> owner(std::shared_ptr<void>(), this);
  start(read_thread_poll_, owner, [this](io_uring_sqe* entry) {
    io_uring_prep_poll_add(entry, read_thread_->get_descriptor(), POLLIN);
  });
}

void Ring::attach_operation(io_uring_sqe* entry, RingOperation& operation,
                            std::shared_ptr<void> owner) {
  CHECK(!operation.is_in_flight());
  operation.owner_ = std::move(owner);
  io_uring_sqe_set_data(entry, &operation);
  ++in_flight_count_;
}

std::span<std::byte> Ring::get_buffer(unsigned index) const {
  return buffer_memory_.span().subspan(index * kBufferBytes, kBufferBytes);
}

// Replaces io_uring_buf_ring_add, because in C++ the header of liburing 2.3 puts the entries at the
// wrong offset.
void Ring::provide_buffer(unsigned index) {
  auto* header = reinterpret_cast<io_uring_buf_ring*>(buffer_ring_.data());
  io_uring_buf& entry =
      reinterpret_cast<io_uring_buf*>(buffer_ring_.data())[header->tail % kBufferCount];
  entry.addr = reinterpret_cast<uintptr_t>(get_buffer(index).data());
  entry.len = kBufferBytes;
  entry.bid = index;
  io_uring_buf_ring_advance(header, 1);
}

}  // namespace buddy
