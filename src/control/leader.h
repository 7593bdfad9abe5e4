#pragma once

#include <memory>

#include "control/admin/admin_service.h"
#include "control/cells/cell_services.h"
#include "control/cells/import_service.h"
#include "control/membership/copy_verifier.h"
#include "control/membership/damage_recorder.h"
#include "control/outliers/outlier_service.h"
#include "control/recovery/copy_operations.h"
#include "control/restore/volume_confirmer.h"
#include "control/routing/route_service.h"

namespace buddy {

// Everything that a controller does during one term as the leader. It dispatches messages to the
// components, and tells servers, clients and the planner about applied changes.
class Leader {
 public:
  Leader(Runtime& runtime, ReplicatedLog& log, HeartbeatMonitor& monitor,
         ConnectionTable& connections, SubscriptionTable& subscriptions,
         const QueryService::Sources& sources);

  QueryService& get_queries() { return queries_; }
  const VolumeGateways& get_gateways() const { return gateways_; }

  void handle_server_message(ConnectionId connection, const proto::ServerMessage& message);
  void handle_test_report(ConnectionId connection);
  // Removes the reports that the sender's key may not make from `request`.
  void handle_route_request(ConnectionId connection, proto::RouteRequest& request);
  void handle_revocations(const proto::KeyRecords& records);
  void handle_cell_report(ConnectionId connection, proto::CellReport report);
  void handle_admin_request(ConnectionId connection, proto::AdminRequest request);
  void handle_closed_connection(ConnectionId connection);
  void handle_state_changes(const StateChanges& changes);
  void handle_disk_change(DiskId disk);
  void handle_overdue_heartbeat(DiskId disk);
  void collect_metrics(MetricList& metrics) const {
    planner_.collect_metrics(metrics);
    outliers_.collect_metrics(metrics);
  }

 private:
  // Null in a cluster of one cell.
  std::unique_ptr<CellServices> create_cell_services();
  void handle_session_change(const Disk& disk);
  void handle_volume_change(const StateChanges::ChangedVolume& change);
  void schedule_settings_update();
  // Sends ServerSettings unless the session already has the same.
  void send_settings(const Disk& disk);
  // Logs the term's totals if many requests have arrived since the last call.
  void log_reconfiguration_counts();
  // Records the cumulative counters, and the heartbeat positions of some of the disks.
  void record_progress();

  LeaderContext context_;
  ServerSessions sessions_;
  LogVerifier log_verifier_;
  const std::unique_ptr<CellServices> cells_ = create_cell_services();
  NameClaims* const claims_ = cells_ ? &cells_->get_claims() : nullptr;
  Placement placement_;
  Registrar registrar_;
  DamageRecorder damage_{context_, sessions_};
  CopyVerifier verifier_{context_, sessions_, copies_};
  Reconfigurator reconfigurator_;
  VolumeGateways gateways_{context_.state};
  GatewaySurvey survey_{context_, sessions_, gateways_};
  PathSurvey paths_{context_, sessions_};
  RouteService routes_;
  VolumeStatistics volume_statistics_{context_.state};
  CopyOperations copies_;
  VolumeCreator creator_;
  VolumeMover mover_{context_, placement_, copies_};
  VolumeConfirmer confirmer_;
  LineageService lineages_;
  ChangeWriter change_writer_;
  FleetStatistics traffic_;
  RecoveryPlanner& planner_;
  const std::unique_ptr<ImportService> imports_ =
      cells_ ? std::make_unique<ImportService>(context_, sessions_, creator_, planner_) : nullptr;
  OutlierService outliers_{context_, planner_, [this](const Disk& disk) { send_settings(disk); }};
  QueryService::LeaderSources query_sources_;
  QueryService queries_;
  AdminService admin_;

  std::vector<std::string> sent_settings_;  // Serialized, by Disk::index.
  uint64_t previous_request_count_ = 0;
  size_t position_cursor_ = 0;
  std::unique_ptr<Timer> settings_timer_;
  std::unique_ptr<Timer> progress_timer_;
};

}  // namespace buddy
