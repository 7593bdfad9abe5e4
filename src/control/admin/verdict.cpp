#include "control/admin/verdict.h"

#include <algorithm>
#include <map>
#include <set>

#include "common/identifiers.h"
#include "common/name_list.h"
#include "common/quantities.h"
#include "control/admin/volume_health.h"
#include "control/log/takeover_policy.h"
#include "control/membership/process_registry.h"

namespace buddy {
namespace {

constexpr auto kWarning = proto::VERDICT_WARNING;
constexpr auto kCritical = proto::VERDICT_CRITICAL;
constexpr size_t kMaxListedNames = 5;
// Space is low once a new volume cannot have this share of a disk.
constexpr uint64_t kLowSpacePercent = 5;

void add_named_finding(proto::ClusterStatus& status, proto::Verdict severity, const char* code,
                       std::string_view cause, const std::vector<std::string>& names) {
  if (names.empty()) return;
  add_finding(status, severity, code,
              fmt::format("{}: {}", cause, format_names(names, kMaxListedNames)));
}

std::vector<std::string> list_processes(const proto::ClusterStatus& status, std::string_view role,
                                        std::string_view state) {
  std::vector<std::string> names;
  for (const proto::ProcessStatus& process : status.processes()) {
    if (process.role() != role || process.state() != state) continue;
    names.push_back(state != "down" && !process.error().empty()
                        ? fmt::format("{} ({})", process.name(), process.error())
                        : process.name());
  }
  return names;
}

void assess_impaired_controllers(proto::ClusterStatus& status) {
  std::vector<std::string> rolled_back_names;
  std::vector<std::string> other_names;
  for (const std::string& name : list_processes(status, "controller", "impaired")) {
    (name.find(kRolledBackLogError) != std::string::npos ? rolled_back_names : other_names)
        .push_back(name);
  }
  add_named_finding(status, kCritical, "log_rolled_back", "controllers cannot lead",
                    rolled_back_names);
  add_named_finding(status, kWarning, "controllers_impaired", "controllers cannot lead",
                    other_names);
}

// A gateway reports to another cell only while it uses that cell.
bool knows_all_gateways(const proto::ClusterStatus& status) {
  return CellId{status.control().cell()} == kRootCell;
}

void assess_processes(const HealthEvidence& evidence, proto::ClusterStatus& status) {
  add_named_finding(status, kCritical, "etcd_error", "etcd reports an error",
                    list_processes(status, "etcd", "impaired"));
  add_named_finding(status, kWarning, "etcd_waiting", "etcd members have not started",
                    list_processes(status, "etcd", "waiting"));
  add_named_finding(status, kWarning, "etcd_lagging", "etcd members lag",
                    list_processes(status, "etcd", "lagging"));
  add_named_finding(status, kWarning, "etcd_down", "etcd members are down",
                    list_processes(status, "etcd", "down"));
  if (evidence.is_log_slow) {
    add_finding(status, kWarning, "etcd_slow",
                fmt::format("appends to the control log take over {}, which delays every failover: "
                            "check the disks and links of the etcd members",
                            format_duration(kSlowLogLatency)));
  }
  add_named_finding(status, kWarning, "controllers_down", "controllers are down",
                    list_processes(status, "controller", "down"));
  if (!evidence.version_refusal.empty()) {
    add_finding(status, kWarning, "incompatible_peer", "refused " + evidence.version_refusal);
  }
  if (!knows_all_gateways(status)) return;
  const std::vector<std::string> absent_gateways = list_processes(status, "gateway", "down");
  add_named_finding(status, kWarning, "gateways_down", "gateways are down", absent_gateways);
  if (evidence.are_processes_known && !evidence.has_library_client && absent_gateways.empty() &&
      list_processes(status, "gateway", "up").empty()) {
    add_finding(status, kWarning, "no_gateway", "no gateway is connected, so no guest has a disk");
  }
}

void assess_servers(const HealthEvidence& evidence, proto::ClusterStatus& status) {
  std::map<std::string, uint32_t> down_counts;
  for (const proto::ServerSummary& server : evidence.troubled_servers) {
    if (server.state() == "down") ++down_counts[server.zone()];
  }
  std::set<std::string> down_zones;
  for (const proto::GroupSummary& zone : status.fleet().groups()) {
    if (zone.server_count() < 2 || down_counts[zone.name()] < zone.server_count()) continue;
    down_zones.insert(zone.name());
    add_finding(
        status, kWarning, "zone_down",
        fmt::format("zone {} is down, with all {} servers", zone.name(), zone.server_count()));
  }
  std::map<std::string_view, std::vector<std::string>> names;
  for (const proto::ServerSummary& server : evidence.troubled_servers) {
    const std::string& state = server.state();
    if (down_zones.contains(server.zone())) continue;
    if (state == "down" || state == "disconnected" || state == "unknown") {
      names[state].push_back(fmt::format("{} in {}", server.name(), server.zone()));
    } else {
      names["impaired"].push_back(fmt::format("{} ({})", server.name(), state));
    }
  }
  add_named_finding(status, kCritical, "servers_unknown",
                    "no server reaches the leader, so no volume can fail over", names["unknown"]);
  add_named_finding(status, kWarning, "servers_down", "servers are down", names["down"]);
  add_named_finding(
      status, kWarning, "servers_disconnected",
      "servers run but do not reach the leader, so their volumes cannot fail over to them",
      names["disconnected"]);
  add_named_finding(status, kWarning, "servers_impaired", "servers are impaired",
                    names["impaired"]);
}

void assess_volumes(const HealthEvidence& evidence, proto::ClusterStatus& status) {
  struct Group {
    uint64_t count = 0;
    const proto::ReasonCount* first = nullptr;
  };
  Group unavailable;
  Group degraded;
  Group moving;
  for (const proto::ReasonCount& reason : status.reasons()) {
    if (reason.state() == proto::VOLUME_UNKNOWN) continue;
    Group& group = reason.state() == proto::VOLUME_UNAVAILABLE ? unavailable
                   : reason.reason() == kThirdCopyReason       ? moving
                                                               : degraded;
    group.count += reason.volume_count();
    if (group.first == nullptr) group.first = &reason;
  }
  const auto add_group = [&](const Group& group, proto::Verdict severity, const char* code,
                             const char* predicate) {
    if (group.count == 0) return;
    add_finding(status, severity, code,
                fmt::format("volumes {}: {}, such as {} ({})", predicate, group.count,
                            group.first->example_volume(), group.first->reason()));
  };
  add_group(unavailable, kCritical, "volumes_unavailable", "not serving");
  add_group(degraded, kWarning, "volumes_degraded", "serving but degraded");
  add_group(moving, kWarning, "volumes_moving", "being moved");
  if (evidence.same_host_volume_count > 0) {
    add_finding(status, kWarning, "volumes_on_one_host",
                fmt::format("volumes with both members on one host: {}, such as {}; one copy moves "
                            "when another host has an active server with space",
                            evidence.same_host_volume_count, evidence.same_host_example));
  }
  if (evidence.same_zone_volume_count > 0 && status.fleet().groups_size() > 1) {
    std::string message = fmt::format("volumes with both members in one zone: {}, such as {}",
                                      evidence.same_zone_volume_count, evidence.same_zone_example);
    if (const uint64_t count = evidence.same_zone_volume_count - status.pending_zone_move_count()) {
      message += fmt::format(
          "; {} cannot move until rebalancing is enabled, both members are active, and another "
          "zone has an active server with space",
          count);
    }
    add_finding(status, kWarning, "volumes_in_one_zone", std::move(message));
  }
}

void assess_space(const HealthEvidence& evidence, proto::ClusterStatus& status) {
  const proto::GroupSummary& fleet = status.fleet();
  if (fleet.server_count() < 2) {
    return add_finding(
        status, kWarning, "too_few_servers",
        fmt::format("a volume needs 2 servers, but {} have registered", fleet.server_count()));
  }
  if (evidence.physical_hosts.size() == 1) {
    return add_finding(
        status, kWarning, "too_few_servers",
        fmt::format("a volume needs servers on 2 hosts, but all {} are on {}: add a host, or set "
                    "independent_servers in the topology file of a test cluster",
                    fleet.server_count(), *evidence.physical_hosts.begin()));
  }
  const uint64_t size_bytes = evidence.largest_new_volume_bytes;
  const bool is_mostly_reserved = fleet.free_bytes() < evidence.usable_capacity_bytes / 2;
  if (fleet.up_server_count() >= 2 &&
      (size_bytes < evidence.largest_disk_bytes / 100 * kLowSpacePercent ||
       (is_mostly_reserved && size_bytes < evidence.smallest_volume_bytes))) {
    add_finding(status, kWarning, "space_low",
                fmt::format("no two hosts have space for a new volume above {}: add servers",
                            format_size(size_bytes)));
  }
}

// Whether a process is missing that may simply not have connected yet.
bool is_any_process_awaited(const HealthEvidence& evidence, const proto::ClusterStatus& status) {
  if (!evidence.has_leader || status.control().cluster_id() == 0) return true;
  const auto is_unheard = [](const proto::ProcessStatus& process) {
    return process.state() != "up" && !process.has_version();
  };
  const auto lacks_role = [&](std::string_view role) {
    return std::ranges::count(status.processes(), role, &proto::ProcessStatus::role) == 0;
  };
  return std::ranges::count(evidence.troubled_servers, "unknown", &proto::ServerSummary::state) >
             0 ||
         std::ranges::any_of(status.processes(), is_unheard) ||
         (evidence.are_processes_known &&
          (lacks_role("etcd") || (knows_all_gateways(status) && lacks_role("gateway"))));
}

}  // namespace

void add_finding(proto::ClusterStatus& status, proto::Verdict severity, std::string code,
                 std::string message) {
  proto::Finding& finding = *status.add_findings();
  finding.set_severity(severity);
  finding.set_code(std::move(code));
  finding.set_message(std::move(message));
}

void assess_cluster(const HealthEvidence& evidence, proto::ClusterStatus& status) {
  // Causes come before their effects, which include what recovery has reported.
  google::protobuf::RepeatedPtrField<proto::Finding> recovery_findings;
  for (const std::string& warning : status.warnings())
    add_finding(status, kWarning, "recovery", warning);
  recovery_findings.Swap(status.mutable_findings());

  assess_impaired_controllers(status);
  if (evidence.is_starting && is_any_process_awaited(evidence, status)) {
    add_finding(status, proto::VERDICT_STARTING, "starting",
                "this controller has just started, and waits for the other processes to connect");
  } else if (!evidence.has_leader) {
    add_finding(
        status, kCritical, "no_leader",
        "this controller reaches no leader; unless another one does, no volume can fail over");
    assess_processes(evidence, status);
  } else if (status.control().cluster_id() == 0) {
    add_finding(status, kCritical, "no_cluster", "the control log holds no cluster yet");
  } else if (evidence.may_replace_lost_cluster) {
    add_finding(status, kCritical, "no_cluster",
                "the control log holds a new cluster, but running servers belong to an earlier "
                "one: restore a backup");
  } else {
    assess_servers(evidence, status);
    assess_processes(evidence, status);
    assess_volumes(evidence, status);
    assess_space(evidence, status);
    status.mutable_findings()->MergeFrom(recovery_findings);
  }

  std::stable_sort(
      status.mutable_findings()->pointer_begin(), status.mutable_findings()->pointer_end(),
      [](const auto* left, const auto* right) { return left->severity() > right->severity(); });
  status.set_verdict(status.findings().empty() ? proto::VERDICT_HEALTHY
                                               : status.findings(0).severity());
  status.clear_warnings();
  for (const proto::Finding& finding : status.findings()) status.add_warnings(finding.message());
}

}  // namespace buddy
