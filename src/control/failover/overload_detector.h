#pragma once

#include <algorithm>

#include <boost/unordered/unordered_flat_map.hpp>

#include "control/failover/decision.h"

namespace buddy {

// Tells a few slow servers, which volumes should leave, from an overloaded cluster, in which the
// next server is about to be as slow.
class OverloadDetector {
 public:
  void record_slow_server(uint32_t server_index, MonotonicTime now) {
    report_times_[server_index] = now;
  }
  void expire_reports(MonotonicTime now) {
    erase_if(report_times_,
             [now](const auto& entry) { return entry.second + kOverloadWindow <= now; });
  }

  // One slow link counts as both its servers.
  bool is_overloaded(size_t server_count) const {
    return report_times_.size() > std::max<size_t>(2, server_count * kMaxSlowPercent / 100);
  }
  bool has_reports() const { return !report_times_.empty(); }

 private:
  static constexpr size_t kMaxSlowPercent = 2;

  boost::unordered_flat_map<uint32_t, MonotonicTime> report_times_;
};

}  // namespace buddy
