#pragma once

#include <optional>

#include "control/admin/path_survey.h"
#include "control/admin/verdict.h"
#include "control/admin/volume_health.h"
#include "control/leader_context.h"
#include "control/membership/fleet_statistics.h"
#include "control/membership/log_verifier.h"
#include "control/membership/process_registry.h"
#include "control/membership/registrar.h"
#include "control/membership/volume_gateways.h"
#include "control/membership/volume_statistics.h"
#include "control/recovery/recovery_planner.h"
#include "control/restore/volume_confirmer.h"
#include "control/routing/subscription_table.h"
#include "rpc/cells.pb.h"

namespace buddy {

class CellServices;
class OutlierService;

// Sends a reply that has no content.
void send_admin_result(ConnectionTable& connections, ConnectionId connection, uint64_t request_id,
                       const Result<>& result);
Result<const Volume*> find_volume(const ClusterState& state, const std::string& name);
Result<const ServerRecord*> find_server(const ClusterState& state, const std::string& name);

// Answers the read-only administrative requests, on the leader and on standbys.
class QueryService {
 public:
  struct LeaderSources {
    const LeaderContext& context;
    const Registrar& registrar;
    const VolumeConfirmer& confirmer;
    const FleetStatistics& traffic;
    const VolumeStatistics& volumes;
    const VolumeGateways& gateways;
    RecoveryPlanner& planner;
    const OutlierService& outliers;
    const LogVerifier& log_verifier;
    CellServices* cells;  // Null in a cluster of one cell.
    const SubscriptionTable& subscriptions;
    PathSurvey& paths;
  };

  struct Sources {
    Runtime& runtime;
    const ReplicatedLog& log;
    const HeartbeatMonitor& monitor;
    DiskPresence& presence;
    ProcessRegistry& processes;
    const ConnectionTable& connections;
  };

  // `leader` is null on a standby.
  explicit QueryService(const Sources& sources, const LeaderSources* leader = nullptr);

  // Fails for a request that changes the state.
  proto::AdminReply execute(const proto::AdminRequest& request);

  proto::ClusterStatus get_status();
  proto::ClusterStatus get_leaderless_status();
  // Adds the load and the upgrade status. Only for the leader.
  void describe_cell(proto::CellReport& report);
  bool is_starting() {
    refresh_presence();
    return presence_.is_starting();
  }

 private:
  void refresh_presence();
  proto::VolumeDescription describe_volume_in_detail(const Volume& volume);
  proto::ServerSummary describe_server(const ServerRecord& server) const;
  std::string_view get_server_state(const ServerRecord& server) const;
  void list_top_volumes(const proto::TopVolumes& request, proto::VolumePage& page) const;
  // Returns the evidence that needs no leader.
  HealthEvidence describe_control_plane(proto::ClusterStatus& status) const;
  void add_server_evidence(HealthEvidence& evidence) const;
  void count_versions(proto::ClusterStatus& status) const;
  Result<> fill_reply(const proto::AdminRequest& request, proto::AdminReply& reply);
  VolumeHealth get_health(const Volume& volume) const;
  proto::VolumeDescription describe_volume(const Volume& volume, const VolumeHealth& health) const;
  Result<> list_volumes(const proto::ListVolumes& request, proto::VolumePage& page) const;
  Result<> list_servers(const proto::ListServers& request, proto::ServerList& list) const;
  Result<> locate_volumes(const proto::LocateVolumes& request, proto::NameReferrals& list) const;
  Result<proto::StopVerdict> judge_stop(const proto::CheckStop& request);
  void count_volumes();
  proto::GroupSummary describe_fleet() const;
  proto::BudgetStatus describe_budget();

  Runtime& runtime_;
  const ClusterState& state_;
  const HeartbeatMonitor& monitor_;
  DiskPresence& presence_;
  const ProcessRegistry& processes_;
  const ConnectionTable& connections_;
  const LeaderSources* leader_;
  const LedgerSource get_ledger_ = [this](const Disk& disk) {
    return leader_ != nullptr ? leader_->context.space.get_ledger(disk)
                              : SpaceLedger(state_.settings, disk, monitor_.get_status(disk));
  };
  // The volume counts and reasons, which take a scan of all volumes.
  proto::ClusterStatus volume_summary_;
  HealthEvidence volume_evidence_;
  MonotonicTime summary_expiry_time_{};
};

}  // namespace buddy
