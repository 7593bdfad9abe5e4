#include "cli/cluster/rolling_restart.h"

#include <map>

#include <fmt/ranges.h>

#include "cli/cluster/readiness.h"
#include "cli/stop_permission.h"

namespace buddy {
namespace {

using ProcessList = LocalCluster::ProcessList;

constexpr Duration kStopTimeout = 60s;

// In the order of Role.
std::vector<ProcessList> group_running_processes(const LocalCluster& cluster,
                                                 const ProcessList& processes) {
  std::map<std::pair<Role, std::string>, ProcessList> groups;
  for (const ProcessSpecification* process : processes) {
    if (!cluster.get_pid(*process)) continue;
    const bool is_server = process->role == Role::kServer;
    groups[{process->role, is_server ? process->zone + "/" + process->rack : process->name}]
        .push_back(process);
  }
  std::vector<ProcessList> lists;
  lists.reserve(groups.size());
  for (auto& [key, group] : groups) lists.push_back(std::move(group));
  return lists;
}

Result<> restart_group(const LocalCluster& cluster, AdminClient& client, const ProcessList& group,
                       const RestartOptions& options) {
  if (const ProcessSpecification& first = *group.front(); first.role == Role::kGateway) {
    options.report_progress("replacing " + first.name);
    RETURN_IF_ERROR(cluster.replace_gateway(first, options.timeout));
    return wait_until_ready(cluster, group, options.timeout);
  }
  proto::CheckStop selection;
  for (const ProcessSpecification* process : group) selection.add_names(process->name);
  if (group.front()->role != Role::kApi) {
    RETURN_IF_ERROR(
        wait_for_stop_verdict(client, selection, options.timeout, options.report_progress)
            .and_then(check_stop_verdict));
  }
  options.report_progress(fmt::format("restarting {}", fmt::join(selection.names(), " ")));
  RETURN_IF_ERROR(cluster.stop(group, kStopTimeout));
  RETURN_IF_ERROR(cluster.start(group));
  return wait_until_ready(cluster, group, options.timeout);
}

}  // namespace

Result<> restart_in_turn(const LocalCluster& cluster, const ProcessList& processes,
                         const RestartOptions& options) {
  auto client = AdminClient::connect(cluster.get_client_config_path());
  RETURN_IF_ERROR(client);
  for (const ProcessList& group : group_running_processes(cluster, processes)) {
    RETURN_IF_ERROR(restart_group(cluster, **client, group, options));
  }
  return {};
}

}  // namespace buddy
