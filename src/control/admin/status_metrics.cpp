#include "control/admin/status_metrics.h"

#include <cmath>

#include "control/admin/volume_health.h"
#include "control/failover/decision.h"

namespace buddy {
namespace {

void add_labelled_metrics(MetricList& metrics, const char* name, const char* help,
                          const char* label,
                          const std::vector<std::pair<std::string, uint64_t>>& samples) {
  for (const auto& [label_value, value] : samples) {
    add_metric(metrics, name, help, value, {{label, label_value}});
  }
}

}  // namespace

void collect_process_metrics(const ReplicatedLog& log, const ConnectionTable& connections,
                             MetricList& metrics) {
  add_metric(metrics, "buddy_controller_is_leader", "1 if this controller leads.", log.is_leader());
  add_metric(metrics, "buddy_controller_term", "Term of the last applied record.",
             log.get_state().term);
  add_metric(metrics, "buddy_controller_log_index", "Index of the last applied record.",
             log.get_state().log_index);
  add_metric(metrics, "buddy_controller_log_rolled_back",
             "1 if the control log lacks records seen earlier.", log.is_rolled_back());
  add_metric(metrics, "buddy_controller_appends_total", "Records that this process appended.",
             log.get_append_count());
  add_metric(metrics, "buddy_controller_connections", "Open connections.", connections.get_count());
}

void collect_log_member_metrics(const std::vector<LogMember>& members, MetricList& metrics) {
  for (const LogMember& member : members) {
    add_metric(metrics, "buddy_etcd_member_healthy",
               "1 if the member answers this controller, has a leader and reports no alarm.",
               member.error.empty(), {{"member", member.address}});
  }
}

void collect_status_metrics(const proto::ClusterStatus& status, MetricList& metrics) {
  add_metric(metrics, "buddy_cluster_verdict", "0 healthy, 1 starting, 2 warning, 3 critical.",
             status.verdict());
  std::map<std::string_view, proto::Verdict> severities;
  for (const proto::Finding& finding : status.findings())
    severities.emplace(finding.code(), finding.severity());
  for (const auto& [code, severity] : severities) {
    add_metric(metrics, "buddy_cluster_finding", "A reason for the verdict, with its severity.",
               severity, {{"code", std::string(code)}});
  }
  add_labelled_metrics(metrics, "buddy_volumes", "Volumes by state.", "state",
                       {{"healthy", status.volumes().healthy()},
                        {"degraded", status.volumes().degraded() - status.unknown_volume_count()},
                        {"unavailable", status.volumes().unavailable()},
                        {"unknown", status.unknown_volume_count()}});
  uint64_t third_copy_count = 0;
  for (const proto::ReasonCount& reason : status.reasons()) {
    if (reason.reason() == kThirdCopyReason) third_copy_count = reason.volume_count();
  }
  add_metric(metrics, "buddy_volumes_with_third_copy",
             "Degraded volumes whose two members are complete, as during a drain.",
             third_copy_count);
  add_labelled_metrics(metrics, "buddy_recopy_bytes_total", "Block data that fills have sent.",
                       "kind",
                       {{"replay", status.recopy().replay_bytes()},
                        {"full_copy", status.recopy().full_copy_bytes()}});
  add_labelled_metrics(metrics, "buddy_recopy_budget_bytes_per_second", "Re-copy ceiling.", "scope",
                       {{"server", status.budget().server_bytes_per_second()},
                        {"rack", status.budget().rack_bytes_per_second()},
                        {"zone", status.budget().zone_bytes_per_second()}});

  const proto::GroupSummary& fleet = status.fleet();
  add_labelled_metrics(
      metrics, "buddy_servers", "Servers by state, without removed ones.", "state",
      {{"up", fleet.up_server_count()}, {"down", fleet.server_count() - fleet.up_server_count()}});
  add_metric(metrics, "buddy_fleet_capacity_bytes", "Capacity of all servers.",
             fleet.capacity_bytes());
  add_metric(metrics, "buddy_fleet_reserved_bytes", "Space reserved for whole copies.",
             fleet.reserved_bytes());
  add_metric(metrics, "buddy_fleet_used_bytes", "Space that holds data.", fleet.used_bytes());
  add_metric(metrics, "buddy_fleet_free_bytes",
             "Space that new volumes and full copies can reserve.", fleet.free_bytes());
  add_metric(metrics, "buddy_fleet_write_p99_seconds", "Write latency over the last 10 s.",
             status.traffic().is_known() ? status.traffic().write_p99_seconds() : NAN);
  add_metric(metrics, "buddy_fleet_damaged_blocks", "Blocks that await repair.",
             status.traffic().damaged_block_count());

  const proto::ControlStatus& control = status.control();
  add_labelled_metrics(metrics, "buddy_controller_operations_total",
                       "Protocol operations in this term.", "operation",
                       {{"partner_request", control.partner_request_count()},
                        {"grant", control.grant_count()},
                        {"refusal", control.refusal_count()},
                        {"commit", control.commit_count()},
                        {"release", control.release_count()},
                        {"route_lookup", control.route_lookup_count()}});
  for (size_t index = 0; const auto& counts : control.causes()) {
    const char* cause = kCauseNames.at(index++);
    for (const auto& [step, count] : {std::pair("grant", counts.grant_count()),
                                      {"renewal", counts.renewal_count()},
                                      {"replacement", counts.replacement_count()}}) {
      add_metric(metrics, "buddy_controller_reconfigurations_total",
                 "Grants in this term, and commits that kept both members or replaced one.", count,
                 {{"cause", cause}, {"step", step}});
    }
  }
}

}  // namespace buddy
