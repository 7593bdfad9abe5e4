#include "runtime/async_descriptor.h"

#include <poll.h>
#include <sys/eventfd.h>

#include "runtime/loop_context.h"

namespace buddy {
namespace {

constexpr Duration kPollRetryDelay = 100ms;
constexpr eventfd_t kEventIncrement = 1;

// The requests in flight keep it alive after its owner is destroyed.
class DescriptorState : public std::enable_shared_from_this<DescriptorState> {
 public:
  DescriptorState(LoopContext& context, FileDescriptor descriptor)
      : context_(context), descriptor_(std::move(descriptor)) {}

  int get() const { return descriptor_.get(); }

  void watch_input(std::function<void()> on_input) {
    on_input_ = std::move(on_input);
    retry_timer_ = context_.timers.create_timer([this] { start_poll(); });
    start_poll();
  }

  void signal_event() {
    is_signal_due_ = write_.is_in_flight();
    if (is_signal_due_) return;
    context_.ring->start(write_, shared_from_this(), [this](io_uring_sqe* entry) {
      io_uring_prep_write(entry, get(), &kEventIncrement, sizeof(kEventIncrement), 0);
    });
  }

  void close() {
    is_closed_ = true;
    retry_timer_.reset();
    context_.ring->cancel(poll_);
    context_.ring->cancel(write_);
  }

 private:
  void start_poll() {
    context_.ring->start(poll_, shared_from_this(), [this](io_uring_sqe* entry) {
      io_uring_prep_poll_multishot(entry, get(), POLLIN | POLLRDHUP);
    });
  }

  // The kernel ends a multishot request when the completion queue overflows.
  void handle_poll(int result) {
    if (is_closed_) return;
    if (!poll_.is_in_flight()) retry_timer_->start(result < 0 ? kPollRetryDelay : 0s);
    on_input_();
  }

  LoopContext& context_;
  const FileDescriptor descriptor_;
  std::function<void()> on_input_;
  std::unique_ptr<Timer> retry_timer_;
  bool is_signal_due_ = false;
  bool is_closed_ = false;
  RingOperation poll_{[this](const Completion& done) { handle_poll(done.result); }};
  RingOperation write_{[this](const Completion&) {
    if (is_signal_due_ && !is_closed_) signal_event();
  }};
};

class RingDescriptor final : public AsyncDescriptor {
 public:
  explicit RingDescriptor(std::shared_ptr<DescriptorState> state) : state_(std::move(state)) {}
  ~RingDescriptor() override { state_->close(); }

  int get() const override { return state_->get(); }
  void watch_input(std::function<void()> on_input) override {
    state_->watch_input(std::move(on_input));
  }
  void signal_event() override { state_->signal_event(); }

 private:
  const std::shared_ptr<DescriptorState> state_;
};

}  // namespace

std::unique_ptr<AsyncDescriptor> create_async_descriptor(LoopContext& context,
                                                         FileDescriptor descriptor) {
  return std::make_unique<RingDescriptor>(
      std::make_shared<DescriptorState>(context, std::move(descriptor)));
}

}  // namespace buddy
