#include "daemon/http/metrics_endpoint.h"

#include <algorithm>

#include <boost/algorithm/string/replace.hpp>

#include "daemon/http/http_server.h"

namespace buddy {
namespace {

std::string escape_text(std::string text) {
  boost::replace_all(text, "\\", "\\\\");
  boost::replace_all(text, "\n", "\\n");
  return text;
}

std::string format_labels(const Metric& metric) {
  std::string text;
  for (const auto& [name, value] : metric.labels) {
    text += fmt::format("{}{}=\"{}\"", text.empty() ? '{' : ',', name,
                        boost::replace_all_copy(escape_text(value), "\"", "\\\""));
  }
  return text.empty() ? text : text + "}";
}

}  // namespace

std::string format_metrics(MetricList metrics) {
  std::ranges::stable_sort(metrics, {}, &Metric::name);
  std::string text;
  std::string_view previous_name;
  for (const Metric& metric : metrics) {
    if (metric.name != std::exchange(previous_name, metric.name)) {
      text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", metric.name, escape_text(metric.help),
                          metric.type == MetricType::kCounter ? "counter" : "gauge");
    }
    text += fmt::format("{}{} {}\n", metric.name, format_labels(metric), metric.value);
  }
  return text;
}

Result<std::unique_ptr<Listener>> start_metrics_endpoint(Runtime& runtime,
                                                         const std::string& address,
                                                         const MetricPaths& paths) {
  if (address.empty()) return nullptr;
  HttpRoutes routes;
  for (const auto& [path, collect] : paths) {
    routes[path] = [collect = collect](std::string_view /*query*/, HttpResponder respond) {
      collect([respond = std::move(respond)](MetricList metrics) {
        respond({.content_type = "text/plain; version=0.0.4; charset=utf-8",
                 .body = format_metrics(std::move(metrics))});
      });
    };
  }
  return start_http_server(runtime, address, std::move(routes));
}

}  // namespace buddy
