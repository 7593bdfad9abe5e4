#include "daemon/daemon_loop.h"

#include <unistd.h>

#include "daemon/background_process.h"
#include "runtime/daemon_log.h"

namespace buddy {
namespace {

constexpr Duration kStartCheckInterval = 20ms;

}  // namespace

Result<std::unique_ptr<EventLoop>> create_daemon_loop(const DaemonConfig& config) {
  install_daemon_log(config.log_level);
  return create_event_loop();
}

Result<> run_daemon_loop(EventLoop& loop, const DaemonConfig& config, MetricCollector collect,
                         const std::function<void()>& shut_down,
                         const std::function<bool()>& has_started) {
  auto endpoint = start_metrics_endpoint(loop, config.metrics_address, std::move(collect));
  RETURN_IF_ERROR(endpoint);
  loop.set_termination_handler([shut_down, is_stopping = false]() mutable {
    if (std::exchange(is_stopping, true)) return;
    log_event(LogLevel::kInfo, "daemon_stopping", "pid={}", getpid());
    shut_down();
  });
  std::unique_ptr<Timer> start_timer;
  start_timer = loop.create_timer([&] {
    if (!has_started()) return start_timer->start(kStartCheckInterval);
    log_event(LogLevel::kInfo, "daemon_started", "pid={}", getpid());
    notify_ready();
  });
  start_timer->start(0s);
  loop.run();
  return {};
}

}  // namespace buddy
