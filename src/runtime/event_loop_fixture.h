#pragma once

#include <netinet/in.h>

#include <filesystem>
#include <vector>

#include <gtest/gtest.h>

#include "common/check.h"
#include "runtime/file_descriptor.h"
#include "runtime/io_uring_runtime.h"

namespace buddy {

// A test fixture with a production event loop, a temporary directory and loopback ports.
class EventLoopFixture : public testing::Test {
 protected:
  EventLoopFixture() { CHECK(mkdtemp(directory_.data()) != nullptr); }
  ~EventLoopFixture() override { std::filesystem::remove_all(directory_); }

  std::string get_path(const std::string& name) const { return directory_ + "/" + name; }

  // The port stays bound, which keeps other tests off it but admits a listener with SO_REUSEADDR.
  std::string reserve_address() {
    const int descriptor =
        reserved_sockets_.emplace_back(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)).get();
    const int is_enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    CHECK(bind(descriptor, reinterpret_cast<sockaddr*>(&address), size) == 0);
    CHECK(getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) == 0);
    return fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
  }

  // Runs the loop until `condition` holds. Returns false after `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout = 60s) {
    const auto timer = loop_->create_timer([this] { loop_->stop(); });
    const MonotonicTime deadline = loop_->get_time() + timeout;
    while (!condition()) {
      if (loop_->get_time() >= deadline) return false;
      timer->start(1ms);
      loop_->run();
    }
    return true;
  }

  const std::unique_ptr<EventLoop> loop_ = create_event_loop().value();

 private:
  std::string directory_ = testing::TempDir() + "buddy-test-XXXXXX";
  std::vector<FileDescriptor> reserved_sockets_;
};

}  // namespace buddy
