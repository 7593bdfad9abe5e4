#pragma once

#include <atomic>
#include <thread>

#include "server/server_options.h"

namespace buddy {

// Measures the free space of a server's file system, and how much of the server's capacity its
// quarantined stores occupy. They occupy none while the file system has space for them and for the
// whole capacity. It runs on its own thread, because a hung disk must not block an event loop.
class SpaceMonitor {
 public:
  // `options` are those of any one loop.
  explicit SpaceMonitor(ServerOptions options);

  // The loops share the file system, so each gets an equal part. Any thread may call this.
  FileSystemSpace get_space_per_loop() const { return {quarantined_bytes_, free_bytes_}; }

 private:
  void measure_usage();

  const ServerOptions options_;
  std::atomic<uint64_t> quarantined_bytes_ = 0;
  std::atomic<uint64_t> free_bytes_ = FileSystemSpace().free_bytes;
  std::jthread thread_;
};

}  // namespace buddy
