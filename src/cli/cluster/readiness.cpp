#include "cli/cluster/readiness.h"

#include <algorithm>
#include <map>

#include "admin/admin_client.h"
#include "cli/cluster/deployment.h"
#include "common/quantities.h"
#include "daemon/background_process.h"
#include "etcd/client/etcd_api.h"
#include "etcd/client/https.h"

namespace buddy {
namespace {

using ProcessList = LocalCluster::ProcessList;

constexpr Duration kProbeTimeout = 1s;
constexpr Duration kMemberJoinTimeout = 10s;

// A member serves once it answers a linearizable read.
Result<> check_members_serve(const LocalCluster& cluster, const ProcessList& started) {
  const TlsFiles tls = get_tls_files(cluster.get_config_directory() / kTlsDirectory);
  const Json transaction = {{"success", Json::array({make_range_operation("readiness")})}};
  for (const ProcessSpecification* process : started) {
    if (process->role != Role::kEtcd) continue;
    auto client = HttpsClient::create(tls, {process->get_address()});
    RETURN_IF_ERROR(client);
    if (!run_transaction(**client, transaction, {kProbeTimeout, kProbeTimeout})) {
      return make_error(ErrorCode::kUnavailable, "{} does not serve", process->name);
    }
  }
  return {};
}

Result<> check_servers_registered(AdminClient& client, const ProcessList& started) {
  proto::AdminRequest request;
  request.mutable_list_servers();
  auto reply = client.call(request);
  RETURN_IF_ERROR(reply);
  std::map<std::string_view, const proto::ServerSummary*> summaries;
  for (const auto& server : reply->server_list().servers()) summaries[server.name()] = &server;
  for (const ProcessSpecification* process : started) {
    if (process->role != Role::kServer) continue;
    const proto::ServerSummary* server = summaries[process->name];
    if (server != nullptr && server->mode() == proto::MODE_REMOVED) continue;
    if (server == nullptr || server->absent_seconds() > 0 || server->state() == "stopping" ||
        server->disk_count() < process->loop_count) {
      return make_error(ErrorCode::kUnavailable, "{} has not registered", process->name);
    }
  }
  return {};
}

// So that a status right after `cluster up` does not report them as down.
Result<> check_processes_listed(AdminClient& client, const ProcessList& started) {
  proto::AdminRequest request;
  request.mutable_get_status();
  auto reply = client.call(request);
  RETURN_IF_ERROR(reply);
  const auto& listed = reply->status().processes();
  for (const ProcessSpecification* process : started) {
    if (process->role == Role::kServer || process->role == Role::kApi) continue;
    const auto entry = std::ranges::find(listed, process->name, &proto::ProcessStatus::name);
    if (entry == listed.end() || entry->state() != "up") {
      return make_error(ErrorCode::kUnavailable, "the leader has not heard {}", process->name);
    }
  }
  return {};
}

// Volumes are placed only in the cells whose servers the root knows of.
Result<> check_cells_report(AdminClient& client, const std::map<CellId, ProcessList>& started) {
  proto::AdminRequest request;
  request.mutable_list_cells();
  auto reply = client.call(request);
  RETURN_IF_ERROR(reply);
  const auto& summaries = reply->cell_list().cells();
  for (const auto& [cell, processes] : started) {
    const auto server_count =
        std::ranges::count(processes, Role::kServer, &ProcessSpecification::role);
    if (server_count == 0) continue;
    const auto summary = std::ranges::find(summaries, to_integer(cell), &proto::CellSummary::cell);
    if (summary == summaries.end() || !summary->is_reporting() ||
        summary->load().up_server_count() <
            std::clamp<int64_t>(summary->load().server_count(), 1, server_count)) {
      return make_error(ErrorCode::kUnavailable, "cell {} has not reported its servers to cell 0",
                        cell);
    }
  }
  return {};
}

// A gateway reports to the root.
std::map<CellId, ProcessList> group_by_cell(const ProcessList& processes) {
  std::map<CellId, ProcessList> groups;
  for (const ProcessSpecification* process : processes)
    groups[process->cell.value_or(kRootCell)].push_back(process);
  return groups;
}

Result<> check_ready(const LocalCluster& cluster, AdminClient& client, const ProcessList& started) {
  RETURN_IF_ERROR(check_members_serve(cluster, started));
  std::map<CellId, ProcessList> groups = group_by_cell(started);
  if (groups.empty()) groups.try_emplace(kRootCell);
  for (const auto& [cell, processes] : groups) {
    client.select_cell(cell);
    RETURN_IF_ERROR(check_servers_registered(client, processes));
    RETURN_IF_ERROR(check_processes_listed(client, processes));
  }
  if (!client.has_several_cells() ||
      std::ranges::count(started, Role::kServer, &ProcessSpecification::role) == 0)
    return {};
  return check_cells_report(client, groups);
}

}  // namespace

Result<> wait_until_ready(const LocalCluster& cluster, const ProcessList& started,
                          Duration timeout) {
  auto client = AdminClient::connect(cluster.get_client_config_path(), kProbeTimeout);
  RETURN_IF_ERROR(client);
  Result<> readiness;
  const auto is_finished = [&] {
    if (!cluster.check_running(started)) return true;
    readiness = check_ready(cluster, **client, started);
    return readiness.has_value();
  };
  if (wait_until(is_finished, timeout)) return cluster.check_running(started);
  return make_error(
      ErrorCode::kTimeout, "the cluster is not ready after {}: {}; see the logs in {}",
      format_duration(timeout), readiness.error().message, cluster.get_log_directory().string());
}

Result<> wait_for_etcd_members(const LocalCluster& cluster, const ProcessList& started) {
  for (const auto& group : group_by_cell(started)) {
    const ProcessList members = cluster.get_topology().get_processes(Role::kEtcd, group.first);
    const size_t running_count = std::ranges::count_if(
        members, [&](const auto* member) { return cluster.get_pid(*member).has_value(); });
    if (2 * running_count <= members.size()) continue;
    wait_until(
        [&] {
          return !cluster.check_running(started) || check_members_serve(cluster, group.second);
        },
        kMemberJoinTimeout);
  }
  return cluster.check_running(started);
}

}  // namespace buddy
