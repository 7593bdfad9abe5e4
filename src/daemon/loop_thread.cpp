#include "daemon/loop_thread.h"

#include <future>

namespace buddy {

LoopThread::~LoopThread() {
  if (!thread_.joinable()) return;
  if (loop_ != nullptr) loop_->stop();
  may_exit_.release();
  thread_.join();
}

Result<> LoopThread::start(const std::function<Result<>(EventLoop&)>& on_start,
                           std::function<void()> on_exit) {
  std::promise<Result<>> promise;
  std::future<Result<>> result = promise.get_future();
  thread_ = std::thread([&, promise = std::move(promise), on_exit = std::move(on_exit)]() mutable {
    auto loop = create_event_loop();
    if (!loop) return promise.set_value(tl::unexpected(loop.error()));
    loop_ = loop->get();
    promise.set_value(on_start(*loop_));
    loop_->run();
    // The other thread may still be inside EventLoop::stop.
    may_exit_.acquire();
    on_exit();
  });
  return result.get();
}

void collect_from_loops(EventLoop& main_loop, const std::vector<MetricSource>& sources,
                        std::function<void(MetricList)> on_collected) {
  struct Collection {
    size_t pending_count;
    std::function<void(MetricList)> on_collected;
    MetricList metrics;
  };
  const auto collection =
      std::make_shared<Collection>(Collection{sources.size(), std::move(on_collected)});
  for (const MetricSource& source : sources) {
    source.loop->post([&main_loop, collect = source.collect, owner = collection]() mutable {
      MetricList metrics;
      collect(metrics);
      // The last reference must end on the main loop.
      main_loop.post([collection = std::move(owner), metrics = std::move(metrics)] {
        collection->metrics.insert(collection->metrics.end(), metrics.begin(), metrics.end());
        if (--collection->pending_count == 0)
          collection->on_collected(std::move(collection->metrics));
      });
    });
  }
}

}  // namespace buddy
