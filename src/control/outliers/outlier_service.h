#pragma once

// Connects the servers' reports to OutlierTracker, and its decisions to DiskStatus::is_suspect, the
// servers' test loads and the status. It lives for one term.

#include <functional>
#include <memory>

#include "control/leader_context.h"
#include "control/outliers/outlier_tracker.h"
#include "control/recovery/recovery_planner.h"

namespace buddy {

class OutlierService {
 public:
  // `on_settings_changed` runs when complete_settings would give another result for that disk.
  OutlierService(LeaderContext& context, RecoveryPlanner& planner,
                 std::function<void(const Disk&)> on_settings_changed);

  void add_report(const Disk& sender, const proto::Statistics& statistics);
  // Call before the session's first settings.
  void handle_new_session(const Disk& disk);

  void complete_settings(const Disk& disk, proto::ServerSettings& settings) const;
  void add_findings(proto::ClusterStatus& status) const;
  void collect_metrics(MetricList& metrics) const;

 private:
  struct DiskEntry {
    proto::Performance performance;
    MonotonicTime report_time = MonotonicTime::min();
    bool has_had_session = false;
    OutlierState state = OutlierState::kNormal;  // Its server's, as the disk has been told.
    uint32_t test_writes_per_second = 0;
  };

  // See DeviceMeasurement.
  struct ProvenThroughput {
    Throughput reads;
    Throughput writes;
  };

  DiskEntry& get_entry(const Disk& disk);
  // Null if the disk has no current report.
  const proto::Performance* find_performance(const Disk& disk) const;
  ServerMeasurement measure_server(const ServerRecord& server) const;
  OutlierTracker::Observation observe_server(const ServerRecord& server) const;
  void update();
  void extend_probation(const Disk& disk, const ServerComparison& comparison);
  void add_test_partners(const Disk& disk, proto::ServerSettings& settings) const;
  void update_disk(const Disk& disk);

  LeaderContext& context_;
  RecoveryPlanner& planner_;
  std::function<void(const Disk&)> on_settings_changed_;
  OutlierTracker tracker_;
  std::vector<DiskEntry> disks_;                      // By Disk::index.
  std::vector<ProvenThroughput> proven_throughputs_;  // By ServerRecord::index.
  // What the median server writes, within limits.
  uint32_t test_writes_per_second_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
