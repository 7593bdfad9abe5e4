// Runs one Server per event loop. Loop 0 shares the main thread with the signal handler and the
// metrics endpoint, so that a server with one loop needs no further thread.

#include <algorithm>
#include <future>
#include <iterator>
#include <list>
#include <semaphore>
#include <thread>

#include "daemon/daemon_loop.h"
#include "daemon/daemons.h"
#include "server/server.h"

namespace buddy {
namespace {

// A Server and its loop. The methods are for the main thread, where the callbacks also run.
class ServerLoop {
 public:
  explicit ServerLoop(EventLoop& main_loop) : main_loop_(main_loop) {}

  ~ServerLoop() {
    if (!thread_.joinable()) return;
    if (loop_ != nullptr) loop_->stop();
    may_exit_.release();
    thread_.join();
  }

  Result<> start(ServerOptions options, std::function<void(Result<>)> on_stopped) {
    options_ = std::move(options);
    on_stopped_ = std::move(on_stopped);
    if (options_.loop_index == 0) {
      start_on(main_loop_);
      return {};
    }
    thread_ = std::thread([this] { run_thread(); });
    return start_result_.get_future().get();
  }

  // Only for loop 0.
  bool is_store_open() const { return server_->get_store() != nullptr; }

  void shut_down() {
    loop_->post([this] {
      if (!is_stopped_) server_->shut_down();
    });
  }

  void collect_metrics(std::function<void(MetricList)> on_collected) {
    loop_->post([this, on_collected = std::move(on_collected)]() mutable {
      MetricList metrics;
      if (!is_stopped_) server_->collect_metrics(metrics);
      for (Metric& metric : metrics) {
        metric.labels.emplace_back("loop", std::to_string(options_.loop_index));
      }
      main_loop_.post(std::bind_front(std::move(on_collected), std::move(metrics)));
    });
  }

 private:
  void start_on(EventLoop& loop) {
    loop_ = &loop;
    server_ = start_server(loop, options_, [this](const Result<>& result) {
      is_stopped_ = true;
      main_loop_.post([this, result] { on_stopped_(result); });
    });
  }

  void run_thread() {
    auto loop = create_event_loop();
    if (!loop) {
      start_result_.set_value(tl::unexpected(loop.error()));
      return;
    }
    start_on(**loop);
    start_result_.set_value({});
    loop_->run();
    // The main thread may still be inside EventLoop::stop.
    may_exit_.acquire();
    server_.reset();
  }

  EventLoop& main_loop_;
  ServerOptions options_;
  std::function<void(Result<>)> on_stopped_;
  std::promise<Result<>> start_result_;
  std::binary_semaphore may_exit_{0};
  EventLoop* loop_ = nullptr;
  // These two belong to the thread of loop_.
  std::unique_ptr<Server> server_;
  bool is_stopped_ = false;
  std::thread thread_;
};

void collect_all_metrics(std::list<ServerLoop>& loops,
                         std::function<void(MetricList)> on_collected) {
  struct Collection {
    size_t pending_count;
    std::function<void(MetricList)> on_collected;
    MetricList metrics;
  };
  const auto collection =
      std::make_shared<Collection>(Collection{loops.size(), std::move(on_collected)});
  for (ServerLoop& loop : loops) {
    loop.collect_metrics([collection](MetricList metrics) {
      std::ranges::move(metrics, std::back_inserter(collection->metrics));
      if (--collection->pending_count == 0)
        collection->on_collected(std::move(collection->metrics));
    });
  }
}

}  // namespace

Result<> run_server(const ServerConfig& config) {
  auto main_loop = create_daemon_loop(config);
  RETURN_IF_ERROR(main_loop);
  auto loop_options = prepare_server_loops(config);
  RETURN_IF_ERROR(loop_options);

  std::list<ServerLoop> loops;
  bool is_stopping = false;
  const auto shut_down = [&] {
    if (!std::exchange(is_stopping, true)) std::ranges::for_each(loops, &ServerLoop::shut_down);
  };
  size_t running_count = loop_options->size();
  Result<> first_failure;
  // The failure of one loop stops the process, so that a supervisor notices it.
  const auto on_stopped = [&](Result<> result) {
    if (first_failure) first_failure = std::move(result);
    shut_down();
    if (--running_count == 0) (*main_loop)->stop();
  };
  for (ServerOptions& options : *loop_options) {
    RETURN_IF_ERROR(loops.emplace_back(**main_loop).start(std::move(options), on_stopped));
  }
  const auto has_started = [&] { return !is_stopping && loops.front().is_store_open(); };
  RETURN_IF_ERROR(run_daemon_loop(**main_loop, config,
                                  std::bind_front(collect_all_metrics, std::ref(loops)), shut_down,
                                  has_started));
  return first_failure;
}

}  // namespace buddy
