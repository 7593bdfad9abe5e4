#include "runtime/read_thread.h"

#include <system_error>

#include "common/check.h"
#include "runtime/ring.h"

namespace buddy {
namespace {

// Also the size of the submission queue, so that the completion queue cannot overflow.
constexpr unsigned kMaxInFlightCount = 512;
// The disk starts on these while the loop prepares further requests.
constexpr unsigned kSubmissionBatchCount = 16;

}  // namespace

std::unique_ptr<ReadThread> ReadThread::create() {
  io_uring ring{};
  const unsigned flags = IORING_SETUP_SUBMIT_ALL | IORING_SETUP_COOP_TASKRUN;
  if (io_uring_queue_init(kMaxInFlightCount, &ring, flags) < 0) return nullptr;
  std::unique_ptr<ReadThread> reader(new ReadThread(ring));
  try {
    reader->thread_ = std::thread(&ReadThread::run_thread, reader.get());
  } catch (const std::system_error&) {
    return nullptr;
  }
  return reader;
}

ReadThread::~ReadThread() {
  CHECK_EQ(in_flight_count_, 0U);
  command_ = Command::kExit;
  command_.notify_one();
  if (thread_.joinable()) thread_.join();
  io_uring_queue_exit(&ring_);
}

io_uring_sqe* ReadThread::try_get_entry() {
  if (ring_.sq.sqe_tail - ring_.sq.sqe_head >= kSubmissionBatchCount) submit();
  io_uring_sqe* entry = in_flight_count_ < kMaxInFlightCount ? io_uring_get_sqe(&ring_) : nullptr;
  if (entry != nullptr) ++in_flight_count_;
  return entry;
}

void ReadThread::submit() {
  if (ring_.sq.sqe_head == ring_.sq.sqe_tail) return;
  ring_.sq.sqe_head = ring_.sq.sqe_tail;
  io_uring_smp_store_release(ring_.sq.ktail, ring_.sq.sqe_tail);
  if (command_.exchange(Command::kSubmit) == Command::kSleep) command_.notify_one();
}

bool ReadThread::has_queued_requests() const {
  return io_uring_smp_load_acquire(ring_.sq.khead) != ring_.sq.sqe_tail;
}

io_uring_cqe ReadThread::take_completion() {
  const io_uring_cqe& entry = ring_.cq.cqes[*ring_.cq.khead & ring_.cq.ring_mask];
  const io_uring_cqe completion{.user_data = entry.user_data, .res = entry.res};
  io_uring_cq_advance(&ring_, 1);
  --in_flight_count_;
  return completion;
}

void ReadThread::wait_for_completion() {
  submit();
  check_enter_result(io_uring_enter(ring_.ring_fd, 0, 1, IORING_ENTER_GETEVENTS, nullptr));
}

// The kernel also interrupts this thread's sleep to post the completions.
void ReadThread::run_thread() {
  while (true) {
    command_.wait(Command::kSleep);
    if (command_.exchange(Command::kSleep) == Command::kExit) return;
    while (io_uring_smp_load_acquire(ring_.sq.khead) != io_uring_smp_load_acquire(ring_.sq.ktail))
      check_enter_result(io_uring_enter(ring_.ring_fd, kMaxInFlightCount, 0, 0, nullptr));
  }
}

}  // namespace buddy
