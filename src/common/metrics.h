#pragma once

#include <string>
#include <utility>
#include <vector>

namespace buddy {

enum class MetricType { kCounter, kGauge };

// One Prometheus sample. Components append theirs at scrape time, in `collect_metrics`. Names start
// with "buddy_", and no label names a volume.
struct Metric {
  std::string name;
  std::string help;
  MetricType type = MetricType::kGauge;
  double value = 0;
  std::vector<std::pair<std::string, std::string>> labels;
};

using MetricList = std::vector<Metric>;

}  // namespace buddy
