// Runs one Server per event loop. Loop 0 shares the main thread with the signal handler and the
// metrics endpoint, so that a server with one loop needs no further thread.

#include <algorithm>
#include <filesystem>
#include <list>

#include "daemon/daemon_loop.h"
#include "daemon/daemons.h"
#include "daemon/loop_thread.h"
#include "daemon/prefaulted_heap.h"
#include "daemon/space_monitor.h"
#include "runtime/file_extents.h"
#include "server/server.h"

namespace buddy {
namespace {

// Address space only. A loop wakes with a cold TLB, and each request touches dozens of objects.
constexpr size_t kHugePageHeapBytes = kGiB;

// A Server and its loop. The methods are for the main thread, where the callbacks also run.
class ServerLoop {
 public:
  explicit ServerLoop(EventLoop& main_loop) : main_loop_(main_loop) {}

  Result<> start(ServerOptions options, std::function<void(Result<>)> on_stopped) {
    options_ = std::move(options);
    on_stopped_ = std::move(on_stopped);
    if (options_.loop_index == 0) {
      start_on(main_loop_);
      return {};
    }
    const auto on_start = [this](EventLoop& loop) {
      start_on(loop);
      return Result<>();
    };
    return thread_.start(on_start, [this] { server_.reset(); });
  }

  // Only for loop 0.
  bool is_store_open() const { return server_->get_store() != nullptr; }

  void shut_down() {
    loop_->post([this] {
      if (!is_stopped_) server_->shut_down();
    });
  }

  MetricSource get_metric_source() {
    return {loop_, [this](MetricList& metrics) {
              if (!is_stopped_) server_->collect_metrics(metrics);
              for (Metric& metric : metrics) {
                metric.labels.emplace_back("loop", std::to_string(options_.loop_index));
              }
            }};
  }

 private:
  void start_on(EventLoop& loop) {
    loop_ = &loop;
    server_ = start_server(loop, options_, [this](const Result<>& result) {
      is_stopped_ = true;
      main_loop_.post([this, result] { on_stopped_(result); });
    });
  }

  EventLoop& main_loop_;
  ServerOptions options_;
  std::function<void(Result<>)> on_stopped_;
  EventLoop* loop_ = nullptr;
  // These two belong to the thread of loop_.
  std::unique_ptr<Server> server_;
  bool is_stopped_ = false;
  LoopThread thread_;
};

// Further loops lower the capacity of the existing stores. That is checked before their own stores
// are created, because `loops` cannot be lowered again afterwards.
Result<> check_added_loops(EventLoop& loop, const std::vector<ServerOptions>& loop_options) {
  if (std::filesystem::exists(loop_options.back().store_path)) return {};
  for (const ServerOptions& options : loop_options) {
    if (!std::filesystem::exists(options.store_path)) continue;
    bool is_open = false;  // The server handles a store that does not open.
    const std::unique_ptr<Store> store =
        open_store(loop, options.make_store_options(), [&](const Result<>& result) {
          is_open = result.has_value();
          loop.stop();
        });
    loop.run();
    if (is_open) RETURN_IF_ERROR(check_reservations_fit(*store, options));
  }
  return {};
}

// The reserves of a store need blocks that can be overwritten in place.
void unshare_stores(const std::stop_token& stop, const std::vector<ServerOptions>& loop_options) {
  for (const ServerOptions& options : loop_options) {
    const Result<> result = unshare_extents(options.store_path, stop);
    if (result) continue;
    log_event(LogLevel::kWarning, "store_shares_blocks",
              "reason=\"{}\" action=\"delete its copy or snapshot, or keep free space\"",
              result.error().message);
  }
}

}  // namespace

Result<> run_server(const ServerConfig& config) {
  reserve_huge_page_heap(kHugePageHeapBytes);
  auto main_loop = create_daemon_loop(config);
  RETURN_IF_ERROR(main_loop);
  auto loop_options = prepare_server_loops(config);
  RETURN_IF_ERROR(loop_options);
  RETURN_IF_ERROR(check_added_loops(**main_loop, *loop_options));

  SpaceMonitor space_monitor(loop_options->front());
  const std::jthread unshare_thread(unshare_stores, *loop_options);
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
    options.get_file_system_space = [&] { return space_monitor.get_space_per_loop(); };
    RETURN_IF_ERROR(loops.emplace_back(**main_loop).start(std::move(options), on_stopped));
  }
  std::vector<MetricSource> sources;
  sources.reserve(loops.size());
  for (ServerLoop& loop : loops) sources.push_back(loop.get_metric_source());
  const auto has_started = [&] { return !is_stopping && loops.front().is_store_open(); };
  RETURN_IF_ERROR(run_daemon_loop(
      **main_loop, config,
      {{"/metrics", std::bind_front(collect_from_loops, std::ref(**main_loop), sources)}},
      shut_down, has_started));
  return first_failure;
}

}  // namespace buddy
