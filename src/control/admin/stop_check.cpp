#include "control/admin/stop_check.h"

#include "common/seeded_bug.h"
#include "control/admin/query_service.h"
#include "control/membership/log_verifier.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

using NameSet = std::set<std::string>;

// The age of a probe that has not been answered.
constexpr double kUnknownAgeSeconds = 1e9;
// Of the candidates to which a member connects if it has a link to none.
constexpr size_t kProbedCandidateCount = 16;

void record_evidence_age(double age_seconds, proto::StopVerdict& verdict) {
  verdict.set_control_state_age_seconds(std::max(verdict.control_state_age_seconds(), age_seconds));
}

bool is_absent_gateway(const proto::ProcessStatus& process) {
  return process.role() == "gateway" && process.state() == "down";
}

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
    record_evidence_age(process.state_age_seconds(), verdict);
  }
  const uint32_t needed_count = role == "etcd" ? member_count / 2 + 1 : 1;
  if (remaining_count >= needed_count) return;
  verdict.add_obstacles()->set_reason(
      fmt::format("{} of {} {} processes would stay up, but failovers need {}", remaining_count,
                  member_count, role, needed_count));
}

// Two members may be linked only through one that stops, and so may a controller and etcd.
void check_control_links(const StopEvidence& evidence, const NameSet& names,
                         proto::StopVerdict& verdict) {
  const auto& processes = evidence.status.processes();
  if (std::ranges::none_of(processes, [&](const proto::ProcessStatus& process) {
        return is_control_process(process) && names.contains(process.name());
      })) {
    return;
  }
  const ControllerOptions& options = evidence.context.log.get_options();
  options.request_log_member_links();
  std::vector<LogMember> members = options.get_log_members();
  if (members.empty()) return;
  const auto needed_count = std::ssize(members) / 2 + 1;
  std::erase_if(members, [&](const LogMember& member) {
    return names.contains(member.name) || !member.error.empty();
  });
  if (std::ranges::any_of(members, [](const LogMember& member) { return !member.linked_members; }))
    return record_evidence_age(kUnknownAgeSeconds, verdict);

  // A late failure of an old request can leave one end's report wrong.
  const auto can_lead = [&](const LogMember& leader) {
    return std::ranges::count_if(members, [&](const LogMember& other) {
             return &other == &leader || leader.linked_members->contains(other.identifier) ||
                    other.linked_members->contains(leader.identifier);
           }) >= needed_count;
  };
  const auto can_use_log = [&](const proto::ProcessStatus& process) {
    return process.role() == "controller" && process.state() == "up" &&
           !names.contains(process.name()) &&
           std::ranges::count_if(members, [&](const LogMember& member) {
             return !evidence.processes.misses_log_member(process.address(), member.address);
           }) >= needed_count;
  };
  if (std::ranges::none_of(members, can_lead)) {
    verdict.add_obstacles()->set_reason(
        fmt::format("no {} of the remaining etcd members reach each other", needed_count));
  } else if (std::ranges::none_of(processes, can_use_log)) {
    verdict.add_obstacles()->set_reason(fmt::format(
        "no remaining controller reaches {} of the remaining etcd members", needed_count));
  }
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
  VolumeStopCheck(const StopEvidence& evidence, const NameSet& names)
      : evidence_(evidence),
        context_(evidence.context),
        has_absent_gateway_(std::ranges::any_of(evidence.status.processes(), is_absent_gateway)) {
    for (const Disk* disk : context_.state.disks_by_index) {
      const DiskStatus& status = context_.monitor.get_status(*disk);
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
  std::string_view find_obstacle(const Volume& volume) const {
    const VolumeHealth health = evidence_.get_health(volume);
    if (health.state == proto::VOLUME_UNKNOWN) return health.reason;
    if (health.state == proto::VOLUME_UNAVAILABLE) {
      const bool stops_running_copy = std::ranges::any_of(volume.copies, [&](const Copy& copy) {
        return is_stopping(copy.disk) &&
               evidence_.presence.is_running(context_.get_disk(copy.disk));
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
    if (std::ranges::none_of(candidates_,
                             [&](const Disk* disk) { return can_join(*disk, survivor, volume); }))
      return "no healthy server with spare space would stay on another host than its other member";
    return "";
  }

  // The same, by the members' reports on their paths. Requires that find_obstacle returns "".
  std::string_view find_cut_path(const Volume& volume, proto::StopVerdict& verdict) {
    if (is_stopping(volume.primary) == is_stopping(volume.buddy) ||
        evidence_.get_health(volume).state == proto::VOLUME_UNAVAILABLE) {
      return "";
    }
    const Disk& stopping =
        context_.get_disk(is_stopping(volume.primary) ? volume.primary : volume.buddy);
    const Disk& survivor = context_.get_disk(volume.get_other_member(stopping.id));
    if (!PathSurvey::can_report(survivor)) return "";
    const bool has_clients = PathSurvey::can_report(stopping) &&
                             evidence_.presence.is_running(stopping) &&
                             (has_absent_gateway_ || evidence_.is_in_use(volume));
    const bool is_reachable = context_.monitor.get_status(stopping).is_reachable;
    const PathSurvey::Report* report = use_report(survivor, verdict);
    const PathSurvey::Report* other_report =
        has_clients && is_reachable ? use_report(stopping, verdict) : report;
    if (report == nullptr || other_report == nullptr) {
      return evidence_.paths.is_silent(report == nullptr ? survivor : stopping)
                 ? "a member does not report whom it reaches"
                 : "";
    }
    // A client that reaches neither member has ended, or waits already. A member that reaches no
    // controller cannot report that.
    const std::set<ClientId> ignored_clients = has_clients && !is_reachable
                                                   ? std::set<ClientId>()
                                                   : list_unreached_clients(*other_report, volume);
    if (!std::ranges::includes(ignored_clients, list_unreached_clients(*report, volume))) {
      return "the client of an attachment does not reach its other member";
    }
    const bool reaches_candidate = std::ranges::any_of(report->reached_peers, [&](DiskId id) {
      const Disk* peer = context_.state.disks.find(id);
      return peer != nullptr && is_candidate(*peer) && can_join(*peer, survivor, volume);
    });
    if (reaches_candidate) return "";
    select_further_peers(survivor, volume);
    if (report->has_further_peers)
      return "its other member reaches no server that would stay and could become its buddy";
    record_evidence_age(kUnknownAgeSeconds, verdict);
    return "";
  }

  // Renews the reports that find_cut_path has needed.
  void request_reports() const {
    for (const auto& [disk, further_peers] : surveyed_disks_)
      evidence_.paths.request_report(context_.get_disk(disk), further_peers);
  }

 private:
  static bool can_join(const Disk& candidate, const Disk& survivor, const Volume& volume) {
    return are_independent(candidate, survivor) && !candidate.is_unverified(volume);
  }

  static std::set<ClientId> list_unreached_clients(const PathSurvey::Report& report,
                                                   const Volume& volume) {
    const auto entry = report.unreached_clients.find(volume.id);
    return entry == report.unreached_clients.end() ? std::set<ClientId>() : entry->second;
  }

  const PathSurvey::Report* use_report(const Disk& disk, proto::StopVerdict& verdict) {
    surveyed_disks_[disk.id];
    const PathSurvey::Report* report = evidence_.paths.find_report(disk);
    record_evidence_age(report == nullptr
                            ? kUnknownAgeSeconds
                            : to_seconds(context_.runtime.get_time() - report->query_time),
                        verdict);
    return report;
  }

  // The sample is spread over the candidates, and differs between members.
  void select_further_peers(const Disk& survivor, const Volume& volume) {
    std::vector<DiskId>& peers = surveyed_disks_[survivor.id];
    if (!peers.empty()) return;
    std::vector<DiskId> all;
    for (const Disk* disk : candidates_) {
      if (can_join(*disk, survivor, volume)) all.push_back(disk->id);
    }
    const size_t count = std::min(all.size(), kProbedCandidateCount);
    for (size_t index = 0; index < count; ++index)
      peers.push_back(all[(survivor.index + index * all.size() / count) % all.size()]);
  }

  bool is_candidate(const Disk& disk) const {
    return std::ranges::binary_search(candidates_, disk.index, {}, &Disk::index);
  }

  bool is_stopping(DiskId disk) const { return stopping_disks_.contains(disk); }

  bool is_healthy(const Disk& disk) const {
    const DiskStatus& status = context_.monitor.get_status(disk);
    return status.is_reachable && status.condition == proto::CONDITION_HEALTHY &&
           !context_.has_pending_change(disk);
  }

  const StopEvidence& evidence_;
  const LeaderContext& context_;
  // The leader does not know which volumes the idle clients of such a gateway have open.
  const bool has_absent_gateway_;
  std::set<DiskId> stopping_disks_;
  std::vector<const Disk*> candidates_;                   // By ascending index.
  std::map<DiskId, std::vector<DiskId>> surveyed_disks_;  // With their further peers.
};

// Adds one obstacle for each reason.
void add_volume_obstacles(const ClusterState& state, const std::set<VolumeId>& volumes,
                          const std::function<std::string_view(const Volume&)>& find_reason,
                          proto::StopVerdict& verdict) {
  std::map<std::string_view, proto::StopObstacle> obstacles;
  for (const VolumeId id : volumes) {
    const Volume& volume = *state.volumes.find(id);
    const std::string_view reason = find_reason(volume);
    if (reason.empty()) continue;
    proto::StopObstacle& obstacle = obstacles[reason];
    obstacle.set_volume_count(obstacle.volume_count() + 1);
    if (obstacle.volume_count() > 1) continue;
    obstacle.set_reason(std::string(reason));
    obstacle.set_example_volume(volume.name);
  }
  for (auto& [reason, obstacle] : obstacles) *verdict.add_obstacles() = std::move(obstacle);
}

}  // namespace

Result<proto::StopVerdict> check_stop(const StopEvidence& evidence,
                                      const proto::CheckStop& request) {
  const LeaderContext& context = evidence.context;
  const proto::ClusterStatus& status = evidence.status;
  proto::StopVerdict verdict;
  const Result<NameSet> names = select_processes(context.state, status, request, verdict);
  RETURN_IF_ERROR(names);
  verdict.mutable_names()->Add(names->begin(), names->end());
  check_control_role(status, *names, "etcd", verdict);
  check_control_role(status, *names, "controller", verdict);
  if (verdict.obstacles().empty()) check_control_links(evidence, *names, verdict);
  check_log_verification(context, status, *names, verdict);

  VolumeStopCheck check(evidence, *names);
  const std::set<VolumeId> volumes = check.list_affected_volumes();
  add_volume_obstacles(
      context.state, volumes, [&](const Volume& volume) { return check.find_obstacle(volume); },
      verdict);
  if (verdict.obstacles().empty()) {
    add_volume_obstacles(
        context.state, volumes,
        [&](const Volume& volume) { return check.find_cut_path(volume, verdict); }, verdict);
    check.request_reports();
  }
  verdict.set_is_ok(verdict.obstacles().empty());
  return verdict;
}

}  // namespace buddy
