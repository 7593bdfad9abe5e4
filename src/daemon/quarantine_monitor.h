#pragma once

#include <atomic>
#include <thread>

#include "server/server_options.h"

namespace buddy {

// Measures how much of a server's capacity its quarantined stores occupy. They occupy none while
// the file system has space for them and for the whole capacity. It runs on its own thread, because
// a hung disk must not block an event loop.
class QuarantineMonitor {
 public:
  // `options` are those of any one loop.
  explicit QuarantineMonitor(ServerOptions options);

  // The loops share the file system, so each loses an equal part. Any thread may call this.
  uint64_t get_bytes_per_loop() const { return bytes_per_loop_; }

 private:
  void measure_usage();

  const ServerOptions options_;
  std::atomic<uint64_t> bytes_per_loop_ = 0;
  std::jthread thread_;
};

}  // namespace buddy
