#include "runtime/ring.h"

#include <gtest/gtest.h>

#include "runtime/file_descriptor.h"
#include "runtime/timer_queue.h"

namespace buddy {
namespace {

TEST(RingTest, NonblockingSendEndsTheWaitOnlyIfItIsIncomplete) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), 0);
  const FileDescriptor sender(sockets[0]);
  FileDescriptor receiver(sockets[1]);
  const std::unique_ptr<Ring> ring = Ring::create().value();
  int result = 0;
  const auto send =
      std::make_shared<RingOperation>([&](const Completion& done) { result = done.result; });
  // Returns whether the wait ended before `timeout`.
  const auto send_and_wait = [&](size_t size_bytes, Duration timeout) {
    const Buffer data = Buffer::allocate_zeroed(size_bytes);
    iovec vector{data.data(), data.size()};
    const msghdr message{.msg_iov = &vector, .msg_iovlen = 1};
    const MonotonicTime deadline = read_clock() + timeout;
    ring->start_nonblocking_send(*send, send, sender.get(), message);
    ring->submit_and_wait(timeout);
    ring->handle_completions();
    return read_clock() < deadline;
  };

  EXPECT_FALSE(send_and_wait(10, 50ms));
  EXPECT_EQ(result, 10);
  EXPECT_TRUE(send_and_wait(64 * kMiB, 20s));
  EXPECT_GT(result, 0);
  EXPECT_TRUE(send_and_wait(10, 20s));
  EXPECT_EQ(result, -EAGAIN);
  receiver = FileDescriptor();
  EXPECT_TRUE(send_and_wait(10, 20s));
  EXPECT_EQ(result, -EPIPE);
}

}  // namespace
}  // namespace buddy
