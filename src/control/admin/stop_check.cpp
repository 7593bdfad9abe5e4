#include "control/admin/stop_check.h"

#include "common/seeded_bug.h"
#include "control/admin/query_service.h"
#include "control/membership/log_verifier.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

using NameSet = std::set<std::string>;

bool is_control_process(const proto::ProcessStatus& process) {
  return process.role() == "controller" || process.role() == "etcd";
}

// A controller is listed by its address until it has been heard.
bool lacks_control_names(const proto::ClusterStatus& status) {
  const auto is_unnamed = [](const proto::ProcessStatus& process) {
    return process.name() == process.address();
  };
  return std::ranges::any_of(status.processes(), is_unnamed) ||
         (status.verdict() == proto::VERDICT_STARTING &&
          std::ranges::count(status.processes(), "etcd", &proto::ProcessStatus::role) == 0);
}

template <typename Predicate>
Result<> select_servers(const ClusterState& state, std::string_view kind, const std::string& name,
                        Predicate is_selected, NameSet& names) {
  bool exists = false;
  for (const auto& [server_name, server] : state.servers) {
    if (server.mode == proto::MODE_REMOVED || !is_selected(server)) continue;
    names.insert(server_name);
    exists = true;
  }
  if (exists) return {};
  return make_error(ErrorCode::kNotFound, "{} {} has no server", kind, quote_text(name));
}

Result<NameSet> select_processes(const ClusterState& state, const proto::ClusterStatus& status,
                                 const proto::CheckStop& request, proto::StopVerdict& verdict) {
  NameSet names;
  for (const std::string& name : request.names()) {
    const auto has_name = [&](const proto::ProcessStatus& process) {
      return is_control_process(process) && process.name() == name;
    };
    names.insert(name);
    if (state.servers.contains(name) || std::ranges::any_of(status.processes(), has_name)) continue;
    if (!lacks_control_names(status)) RETURN_IF_ERROR(find_server(state, name));
    verdict.add_obstacles()->set_reason(
        fmt::format("the leader has heard no process named {}", quote_text(name)));
  }
  for (const std::string& rack : request.racks()) {
    const auto is_in_rack = [&](const ServerRecord& server) {
      return server.rack == rack || state.rack_names[server.rack_index] == rack;
    };
    RETURN_IF_ERROR(select_servers(state, "rack", rack, is_in_rack, names));
  }
  for (const std::string& zone : request.zones()) {
    const auto is_in_zone = [&](const ServerRecord& server) { return server.zone == zone; };
    RETURN_IF_ERROR(select_servers(state, "zone", zone, is_in_zone, names));
  }
  return names;
}

// Volumes serve without the control plane, but none can hand over or fail over.
void check_control_role(const proto::ClusterStatus& status, const NameSet& names,
                        std::string_view role, proto::StopVerdict& verdict) {
  uint32_t member_count = 0;
  uint32_t remaining_count = 0;
  uint32_t disk_count = 0;
  bool is_affected = false;
  for (const proto::ProcessStatus& process : status.processes()) {
    if (process.role() != role) continue;
    ++member_count;
    is_affected |= names.contains(process.name());
    if (process.state() == "up") disk_count = std::max(disk_count, process.reachable_disk_count());
  }
  if (!is_affected) return;
  for (const proto::ProcessStatus& process : status.processes()) {
    if (process.role() != role || names.contains(process.name()) || process.state() != "up" ||
        process.reachable_disk_count() < disk_count) {
      continue;
    }
    ++remaining_count;
    verdict.set_control_state_age_seconds(
        std::max(verdict.control_state_age_seconds(), process.state_age_seconds()));
  }
  const uint32_t needed_count = role == "etcd" ? member_count / 2 + 1 : 1;
  if (remaining_count >= needed_count) return;
  verdict.add_obstacles()->set_reason(
      fmt::format("{} of {} {} processes would stay up, but failovers need {}", remaining_count,
                  member_count, role, needed_count));
}

// Commands and opens by name wait while the log is unverified. See LogVerifier.
void check_log_verification(const LeaderContext& context, const proto::ClusterStatus& status,
                            const NameSet& names, proto::StopVerdict& verdict) {
  const auto is_verified_without = [&](const NameSet& stopping) {
    const auto is_absent_controller = [&](const proto::ProcessStatus& process) {
      return process.role() == "controller" &&
             (process.state() == "down" || stopping.contains(process.name()));
    };
    size_t disk_count = 0;
    size_t present_count = 0;
    for (const Disk* disk : context.state.disks_by_index) {
      if (disk->is_lost) continue;
      ++disk_count;
      if (context.monitor.get_status(*disk).is_reachable && !stopping.contains(disk->server->name))
        ++present_count;
    }
    return std::ranges::none_of(status.processes(), is_absent_controller) ||
           are_disks_sufficient(present_count, disk_count);
  };
  if (is_verified_without(names) || !is_verified_without({})) return;
  verdict.add_obstacles()->set_reason(
      "a controller and over half of the disks would be absent, so commands and opens by name "
      "would wait");
}

class VolumeStopCheck {
 public:
  VolumeStopCheck(const LeaderContext& context, const DiskPresence& presence, const NameSet& names)
      : context_(context), presence_(presence) {
    for (const Disk* disk : context.state.disks_by_index) {
      const DiskStatus& status = context.monitor.get_status(*disk);
      if (names.contains(disk->server->name)) {
        stopping_disks_.insert(disk->id);
      } else if (is_healthy(*disk) && !status.lacks_spare_space) {
        candidates_.push_back(disk);
      }
    }
  }

  std::set<VolumeId> list_affected_volumes() const {
    std::set<VolumeId> volumes;
    for (const DiskId id : stopping_disks_) {
      const Disk& disk = context_.get_disk(id);
      volumes.insert(disk.volumes.begin(), disk.volumes.end());
    }
    return volumes;
  }

  // Returns why `volume` would not serve, or "".
  std::string_view find_obstacle(const Volume& volume, const VolumeHealth& health) const {
    if (health.state == proto::VOLUME_UNKNOWN) return health.reason;
    if (health.state == proto::VOLUME_UNAVAILABLE) {
      const bool stops_running_copy = std::ranges::any_of(volume.copies, [&](const Copy& copy) {
        return is_stopping(copy.disk) && presence_.is_running(context_.get_disk(copy.disk));
      });
      return stops_running_copy ? "it is unavailable, and may need a copy that would stop" : "";
    }
    if (!is_stopping(volume.primary) && !is_stopping(volume.buddy)) return "";
    if (is_stopping(volume.primary) && is_stopping(volume.buddy)) return "both members would stop";
    const Disk& survivor =
        context_.get_disk(is_stopping(volume.primary) ? volume.buddy : volume.primary);
    if (!volume.is_complete(survivor.id) && !is_bug_seeded("stop_ignores_incomplete_member"))
      return "its only complete member would stop";
    if (!is_healthy(survivor)) return "its other member is not healthy";
    if (context_.state.awaits_repair(volume, survivor.id, volume.get_other_member(survivor.id)))
      return "its other member has damaged blocks that await a repair";
    if (context_.state.settings.recovery_policy() == proto::POLICY_WAIT_FOR_BUDDY)
      return "the recovery_policy wait_for_buddy replaces no member";
    const auto can_join = [&](const Disk* disk) {
      return are_independent(*disk, survivor) && !disk->is_unverified(volume);
    };
    if (std::ranges::none_of(candidates_, can_join))
      return "no healthy server with spare space would stay on another host than its other member";
    return "";
  }

 private:
  bool is_stopping(DiskId disk) const { return stopping_disks_.contains(disk); }

  bool is_healthy(const Disk& disk) const {
    const DiskStatus& status = context_.monitor.get_status(disk);
    return status.is_reachable && status.condition == proto::CONDITION_HEALTHY &&
           !context_.has_pending_change(disk);
  }

  const LeaderContext& context_;
  const DiskPresence& presence_;
  std::set<DiskId> stopping_disks_;
  std::vector<const Disk*> candidates_;
};

}  // namespace

Result<proto::StopVerdict> check_stop(const LeaderContext& context, const DiskPresence& presence,
                                      const proto::ClusterStatus& status,
                                      const std::function<VolumeHealth(const Volume&)>& get_health,
                                      const proto::CheckStop& request) {
  proto::StopVerdict verdict;
  const Result<NameSet> names = select_processes(context.state, status, request, verdict);
  RETURN_IF_ERROR(names);
  verdict.mutable_names()->Add(names->begin(), names->end());
  check_control_role(status, *names, "etcd", verdict);
  check_control_role(status, *names, "controller", verdict);
  check_log_verification(context, status, *names, verdict);

  const VolumeStopCheck check(context, presence, *names);
  std::map<std::string_view, proto::StopObstacle> obstacles;
  for (const VolumeId id : check.list_affected_volumes()) {
    const Volume& volume = *context.state.volumes.find(id);
    const std::string_view reason = check.find_obstacle(volume, get_health(volume));
    if (reason.empty()) continue;
    proto::StopObstacle& obstacle = obstacles[reason];
    obstacle.set_volume_count(obstacle.volume_count() + 1);
    if (obstacle.volume_count() > 1) continue;
    obstacle.set_reason(std::string(reason));
    obstacle.set_example_volume(volume.name);
  }
  for (auto& [reason, obstacle] : obstacles) *verdict.add_obstacles() = std::move(obstacle);
  verdict.set_is_ok(verdict.obstacles().empty());
  return verdict;
}

}  // namespace buddy
