#pragma once

#include <string>
#include <utility>
#include <vector>

namespace buddy {

enum class MetricType { kCounter, kGauge };

using MetricLabels = std::vector<std::pair<std::string, std::string>>;

// One Prometheus sample. Components append theirs at scrape time, in `collect_metrics`. Names start
// with "buddy_", and only those at /metrics/guests have a label that names a volume.
struct Metric {
  std::string name;
  std::string help;
  MetricType type = MetricType::kGauge;
  double value = 0;
  MetricLabels labels;
};

using MetricList = std::vector<Metric>;

// A name that ends in "_total" is a counter, and any other a gauge.
void add_metric(MetricList& metrics, std::string name, std::string help, auto value,
                MetricLabels labels = {}) {
  const MetricType type = name.ends_with("_total") ? MetricType::kCounter : MetricType::kGauge;
  metrics.push_back(
      {std::move(name), std::move(help), type, static_cast<double>(value), std::move(labels)});
}

}  // namespace buddy
