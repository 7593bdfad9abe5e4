#include "daemon/daemon_loop.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "daemon/background_process.h"
#include "runtime/daemon_log.h"

namespace buddy {
namespace {

constexpr Duration kStartCheckInterval = 20ms;

// Once a process has threads, each doubling of its descriptor table awaits an RCU grace period, for
// about 30 ms, and so does every thread that needs a descriptor. The table never shrinks.
void grow_descriptor_table(size_t descriptor_count) {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  const auto last_descriptor = static_cast<int>(std::min(descriptor_count, limit.rlim_cur) - 1);
  const FileDescriptor duplicate(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last_descriptor));
}

}  // namespace

Result<std::unique_ptr<EventLoop>> create_daemon_loop(const DaemonConfig& config,
                                                      size_t descriptor_count) {
  // The loop raises the limit on descriptors, and the log starts the first thread.
  Result<std::unique_ptr<EventLoop>> loop = create_event_loop();
  grow_descriptor_table(descriptor_count);
  install_daemon_log(config.log_level);
  return loop;
}

Result<> run_daemon_loop(EventLoop& loop, const DaemonConfig& config, const MetricPaths& metrics,
                         const std::function<void()>& shut_down,
                         const std::function<bool()>& has_started) {
  auto endpoint = start_metrics_endpoint(loop, config.metrics_address, metrics);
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
