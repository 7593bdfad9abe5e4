#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "etcd/client/etcd_log.h"
#include "etcd/client/https.h"
#include "runtime/timer_queue.h"

namespace buddy {

// The network and the clock, which tests replace.
struct WatchdogEnvironment {
  std::function<decltype(HttpsClient::create)> create_client = HttpsClient::create;
  std::function<MonotonicTime()> get_time = read_clock;
  std::function<void(Duration)> sleep_for = [](Duration duration) {
    std::this_thread::sleep_for(duration);
  };
};

// Probes etcd's leader on a thread of its own, and starts an election if it stops answering while
// the log is urgently needed.
//
// etcd sends heartbeats and votes only between syncs, so its election timeout must exceed the
// slowest sync. A probe does not wait for the disk, so its timeout can be much shorter. But hosts
// also pause for that long, so etcd's own timeout applies at other times. Raft is safe whenever an
// election starts.
class LeaderWatchdog {
 public:
  // They run on the watchdog's thread.
  struct Handlers {
    std::function<bool()> is_urgent;
    // Receives the index of an endpoint that follows the new leader or is that leader.
    std::function<void(size_t)> on_replaced;
  };

  static Result<std::unique_ptr<LeaderWatchdog>> create(const EtcdLogOptions& options,
                                                        Handlers handlers,
                                                        WatchdogEnvironment environment = {});
  virtual ~LeaderWatchdog() = default;
};

}  // namespace buddy
