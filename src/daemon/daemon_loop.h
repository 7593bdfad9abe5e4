#pragma once

#include <functional>

#include "daemon/daemon_config.h"
#include "daemon/http/metrics_endpoint.h"
#include "runtime/io_uring_runtime.h"

namespace buddy {

// Installs the log, and creates the main thread's event loop. Up to `descriptor_count` open
// descriptors, which cost 8 bytes each, no further one blocks a loop.
Result<std::unique_ptr<EventLoop>> create_daemon_loop(const DaemonConfig& config,
                                                      size_t descriptor_count = 4096);

// Serves the metrics, reports readiness once `has_started` holds, and runs `loop` until it is
// stopped. `shut_down` runs on the first termination signal, and must lead to that.
Result<> run_daemon_loop(
    EventLoop& loop, const DaemonConfig& config, const MetricPaths& metrics,
    const std::function<void()>& shut_down,
    const std::function<bool()>& has_started = [] { return true; });

// For a component that lives on the main loop.
template <typename Component>
MetricCollector make_collector(Component& component) {
  return [&component](const auto& on_collected) {
    MetricList metrics;
    component.collect_metrics(metrics);
    on_collected(std::move(metrics));
  };
}

}  // namespace buddy
