#pragma once

#include <functional>
#include <semaphore>
#include <thread>
#include <vector>

#include "common/metrics.h"
#include "runtime/io_uring_runtime.h"

namespace buddy {

// An event loop on a thread of its own, until destruction.
class LoopThread {
 public:
  ~LoopThread();

  // Returns when `on_start` has. Both callbacks run on the thread. `on_exit` destroys what uses the
  // loop.
  Result<> start(const std::function<Result<>(EventLoop&)>& on_start,
                 std::function<void()> on_exit);

 private:
  EventLoop* loop_ = nullptr;
  std::binary_semaphore may_exit_{0};
  std::thread thread_;
};

struct MetricSource {
  EventLoop* loop = nullptr;
  std::function<void(MetricList&)> collect;  // Runs on `loop`.
};

// Calls `on_collected` on `main_loop` with the metrics of all `sources`, which is not empty.
void collect_from_loops(EventLoop& main_loop, const std::vector<MetricSource>& sources,
                        std::function<void(MetricList)> on_collected);

}  // namespace buddy
