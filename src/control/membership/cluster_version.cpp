#include "control/membership/cluster_version.h"

#include "common/log.h"
#include "common/name_list.h"
#include "common/seeded_bug.h"

namespace buddy {
namespace {

constexpr size_t kMaxListedNames = 5;

}  // namespace

proto::UpgradeStatus describe_upgrade(const LeaderContext& context,
                                      const proto::ClusterStatus& status) {
  const ClusterState& state = context.state;
  std::vector<std::pair<ClusterVersion, proto::OutdatedProcess>> processes;
  ClusterVersion next_version = state.cluster_version;
  const auto add_process = [&](const std::string& role, const std::string& name,
                               ClusterVersion version, bool is_running) {
    // A client key vouches for no version.
    if (role != "gateway") next_version = std::max(next_version, version);
    proto::OutdatedProcess& process =
        processes.emplace_back(version, proto::OutdatedProcess()).second;
    process.set_role(role);
    process.set_name(name);
    process.set_is_running(is_running);
  };
  for (const proto::ProcessStatus& process : status.processes()) {
    if (process.role() == "etcd") continue;
    add_process(process.role(), process.name(), process.newest_cluster_version(),
                process.state() != "down");
  }
  for (const auto& [name, server] : state.servers) {
    if (server.mode == proto::MODE_REMOVED) continue;
    add_process("server", name, server.newest_cluster_version,
                std::ranges::any_of(server.disks, [&](DiskId disk) {
                  return context.monitor.is_alive(context.get_disk(disk));
                }));
  }

  proto::UpgradeStatus upgrade;
  upgrade.set_cluster_version(state.cluster_version);
  upgrade.set_next_cluster_version(next_version);
  for (auto& [version, process] : processes) {
    if (version < next_version) *upgrade.add_outdated_processes() = std::move(process);
  }
  upgrade.set_outdated_connection_count(
      static_cast<uint32_t>(context.connections.list_outdated_peers(next_version).size()));
  *upgrade.mutable_versions() = status.versions();
  return upgrade;
}

Result<> check_finalization(const proto::UpgradeStatus& upgrade, bool is_forced) {
  const ClusterVersion version = upgrade.next_cluster_version();
  if (version == upgrade.cluster_version()) return {};
  std::vector<std::string> running_names;
  std::vector<std::string> absent_names;
  for (const proto::OutdatedProcess& process : upgrade.outdated_processes())
    (process.is_running() ? running_names : absent_names).push_back(process.name());
  if (!running_names.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cluster version {} is not supported by {}: upgrade them first", version,
                      format_names(running_names, kMaxListedNames));
  }
  if (upgrade.outdated_connection_count() > 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cluster version {} is not supported by {} connection(s) to the leader: "
                      "upgrade this command, and the programs that use the client library",
                      version, upgrade.outdated_connection_count());
  }
  if (absent_names.empty() || is_forced) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "cluster version {} may not be supported by the absent {}: start them with the "
                    "new release, or use --force, after which they cannot join without it",
                    version, format_names(absent_names, kMaxListedNames));
}

Result<> adopt_cluster_version(LeaderContext& context, ClusterVersion version) {
  if (version <= context.state.cluster_version || is_bug_seeded("restore_lowers_cluster_version"))
    return {};
  if (const ClusterVersion newest = context.runtime.get_versions().max; version > newest) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the server has seen cluster version {}, but the leader supports at most {}: "
                      "upgrade the controllers",
                      version, newest);
  }
  log_event(LogLevel::kWarning, "cluster_version_adopted", "version={}", version);
  proto::LogEntry entry;
  entry.set_raise_cluster_version(version);
  context.queue.add_entry(std::move(entry));
  return {};
}

}  // namespace buddy
