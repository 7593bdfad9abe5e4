#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "common/metrics.h"
#include "runtime/runtime.h"

namespace buddy {

// Passes the current samples to its argument, at once or later.
using MetricCollector = std::function<void(std::function<void(MetricList)>)>;
using MetricPaths = std::map<std::string, MetricCollector>;

// Prometheus's text format, with the samples of each name together.
std::string format_metrics(MetricList metrics);

// Serves `paths` until the result is destroyed. Returns null if `address` is empty.
Result<std::unique_ptr<Listener>> start_metrics_endpoint(Runtime& runtime,
                                                         const std::string& address,
                                                         const MetricPaths& paths);

}  // namespace buddy
