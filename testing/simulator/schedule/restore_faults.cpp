#include "simulator/schedule/restore_faults.h"

#include "checkers/violation.h"
#include "common/check.h"
#include "control/state/snapshot.h"
#include "simulator/schedule/fault_injector.h"
#include "simulator/schedule/schedule.h"

namespace buddy {
namespace {

// Covers a server's next registration, its first report and the leader's queries.
constexpr Duration kReportDelay = 10s;
constexpr std::array kCrashProbabilities = {0.0, 0.5, 1.0};

class ControlPlaneRestore {
 public:
  ControlPlaneRestore(SimulatedCluster& cluster, LineageWorkload* lineage)
      : cluster_(cluster),
        lineage_(lineage),
        observations_(cluster.get_observations()),
        random_(cluster.get_world().get_random()),
        workload_(cluster),
        injector_(cluster, workload_) {}

  Result<> run_steps(const std::function<void()>& before_loss) {
    if (lineage_ != nullptr) lineage_->resume();
    inject_faults_around_backup();
    if (before_loss) before_loss();
    RETURN_IF_ERROR(wait_for_replies());
    // A restore loses the outcome of pending snapshots and rollbacks, which the model must know.
    if (lineage_ != nullptr) {
      RETURN_IF_ERROR(restore_service(cluster_));
      RETURN_IF_ERROR(lineage_->pause());
      if (random_.generate_bool(0.5)) RETURN_IF_ERROR(copy_disk_before_recopy());
    }
    destroy_control_plane(/*is_backup_of_this_log=*/true);
    RETURN_IF_ERROR(restore_backup());
    if (random_.generate_bool(0.3)) RETURN_IF_ERROR(repeat_restore());
    RETURN_IF_ERROR(finish_restore());
    if (lineage_ != nullptr) RETURN_IF_ERROR(lineage_->finish());
    return cluster_.verify_convergence();
  }

 private:
  // The second loss interrupts the runbook or follows it. The backup is the first one, or one of
  // the unconfirmed restore.
  Result<> repeat_restore() {
    ++observations_.counters["restore.repeated"];
    const bool has_new_backup = random_.generate_bool(0.5);
    if (has_new_backup) {
      request_backup();
      RETURN_IF_ERROR(wait_for_replies());
    }
    if (random_.generate_bool(0.5)) {
      RETURN_IF_ERROR(finish_restore());
    } else {
      run_for_up_to(kReportDelay);
    }
    old_files_.reset();
    destroy_control_plane(has_new_backup);
    return restore_backup();
  }

  Result<> finish_restore() {
    RETURN_IF_ERROR(correct_server_modes());
    RETURN_IF_ERROR(confirm_restore());
    RETURN_IF_ERROR(confirm_ambiguous_names());
    for (const auto& [id, name] : expected_names_) RETURN_IF_ERROR(confirm_volume(id, name));
    RETURN_IF_ERROR(delete_other_volumes());
    RETURN_IF_ERROR(restore_service(cluster_));
    RETURN_IF_ERROR(repeat_resizes());
    workload_.start();
    cluster_.run_for(StallChecker::kStallBound + 1s);
    workload_.stop();
    return {};
  }

  void run_for_up_to(Duration duration) {
    cluster_.run_for(random_.generate_between(0s, duration));
  }

  void inject_faults_around_backup() {
    for (SimulatedProcess* process : cluster_.list_processes()) process->start();
    workload_.start();
    injector_.start();
    run_for_up_to(3s);
    request_backup();
    run_for_up_to(10s);
    old_server_ = &random_.select_element(cluster_.get_servers());
    if (observations_.displaced_server.empty() && random_.generate_bool(0.6)) {
      old_files_ = old_server_->get_host().get_disk().take_snapshot();
    }
    run_for_up_to(10s);
    injector_.stop();
  }

  void request_backup() {
    proto::AdminRequest request;
    request.mutable_read_backup();
    cluster_.get_administrator().submit_request(request, [this](Result<proto::AdminReply> reply) {
      if (reply) *restore_request_.mutable_restore_backup() = reply->backup_chunk();
    });
  }

  Result<> wait_for_replies() {
    if (finish_pending_requests(cluster_)) return {};
    return make_violation("restore: an administrative request is never answered");
  }

  // A disk that misses a reconfiguration or a write is easy to recognize as old. This one misses
  // only the re-copy that has accumulated under a budget of 0.
  Result<> copy_disk_before_recopy() {
    const uint64_t budget = cluster_.get_state().settings.server_bytes_per_second();
    run_for_up_to(20s);
    RETURN_IF_ERROR(cluster_.execute_request(make_budget_request(0)));
    lineage_->resume();
    run_for_up_to(10s);
    workload_.stop();
    // A volume without a complete member serves its requests only after a fill.
    const auto needs_fill = [](const auto& entry) {
      const Volume& volume = entry.second;
      return !volume.is_complete(volume.primary) && !volume.is_complete(volume.buddy);
    };
    bool is_recopy_paused = true;
    RETURN_IF_ERROR(lineage_->pause([&] {
      if (!is_recopy_paused || std::ranges::none_of(cluster_.get_state().volumes, needs_fill))
        return;
      is_recopy_paused = false;
      cluster_.get_administrator().submit_request(make_budget_request(budget));
    }));
    run_for_up_to(3s);
    if (observations_.displaced_server.empty())
      old_files_ = old_server_->get_host().get_disk().take_snapshot();
    RETURN_IF_ERROR(cluster_.execute_request(make_budget_request(budget)));
    run_for_up_to(20s);
    return {};
  }

  void destroy_control_plane(bool is_backup_of_this_log) {
    // The pairs keep serving, so the servers' state goes beyond the last view.
    cluster_.record_fault("control_plane_loss", "all");
    for (SimulatedController& controller : cluster_.get_controllers()) controller.lose_power();
    // A repaired fault may start a controller up to 1 s later.
    cluster_.run_for(random_.generate_between(1s, 2s));
    random_.generate_bool(0.3) ? stop_clients() : workload_.start();
    const double crash_probability = random_.select_element(kCrashProbabilities);
    for (SimulatedServer& server : cluster_.get_servers()) {
      if (random_.generate_bool(crash_probability)) cluster_.crash_server(server);
    }
    const Result<StateMachine> backup = load_snapshot(restore_request_.restore_backup().data());
    CHECK(backup);
    // In a quarter of the schedules, an etcd member has the log up to the backup's record.
    const uint64_t record_count = backup->get_state().log_index;
    has_sole_survivor_ = is_backup_of_this_log && record_count % 4 == 0;
    observations_.counters["restore.sole_survivor"] += has_sole_survivor_ ? 1 : 0;
    const auto record_loss = [&] {
      const bool is_disk_old =
          old_files_ && !old_server_->is_destroyed() && cluster_.has_full_redundancy();
      if (is_disk_old) cluster_.roll_back_server(*old_server_, old_files_.value());
      observations_.counters["restore.old_disk"] += is_disk_old ? 1 : 0;
      if (!cluster_.get_state().is_restore_unconfirmed) record_final_state();
      stop_clients_of_uncertain_volumes();
      record_outdated_records(backup->get_state());
    };
    cluster_.wipe_control_plane(record_loss, has_sole_survivor_ ? record_count : 0);
  }

  void stop_clients() {
    workload_.stop();
    for (SimulatedClient& client : cluster_.get_clients()) client.lose_power();
    for (SimulatedGateway& gateway : cluster_.get_gateways()) gateway.lose_power();
  }

  // A deleted volume may return with other contents, and an unwritten one without its name.
  void stop_clients_of_uncertain_volumes() {
    const auto is_uncertain = [this](const auto& entry) {
      return observations_.deleted_volumes.contains(entry.first) ||
             !expected_names_.contains(entry.first);
    };
    for (SimulatedClient& client : cluster_.get_clients()) {
      if (std::ranges::any_of(client.get_attachments(), is_uncertain)) client.lose_power();
      observations_.counters["restore.attachment"] += client.get_attachments().size();
    }
  }

  void record_final_state() {
    const auto is_acknowledged = [](const auto& entry) { return entry.second.is_acknowledged; };
    for (const auto& [id, volume] : cluster_.get_state().volumes) {
      // A volume that nobody has written to may be unknown to every server.
      if (std::ranges::any_of(observations_.histories[id].get_sectors(), is_acknowledged)) {
        expected_names_[id] = volume.name;
      }
      sizes_[id] = volume.size_bytes;
    }
  }

  // Tells the checkers how the backup may differ from the disks.
  void record_outdated_records(const ClusterState& backup) {
    // A removed disk may have been quarantined since.
    std::erase_if(observations_.removed_disks, [this](DiskId id) {
      return std::ranges::none_of(cluster_.get_server(id).get_latest_disks(),
                                  [id](const auto& entry) { return entry.second == id; });
    });
    // The records cannot show that every copy of an old disk has rejoined its pair.
    observations_.rolled_back_disks.clear();
    // A lost disk may have returned since, and must then be admitted again.
    for (const auto& [id, disk] : backup.disks) {
      if (disk.is_lost && !observations_.damaged_disks.contains(id)) {
        observations_.displaced_disks.insert(id);
      }
    }
    // A deleted volume may return with only some of its copies.
    for (const auto& [id, name] : observations_.deleted_volumes) {
      if (cluster_.get_state().is_deleted(id)) observations_.histories[id] = {};
    }
  }

  // The servers return, and so report, in any order around the restore.
  Result<> restore_backup() {
    const Duration absence = random_.generate_between(1s, 8s);
    for (SimulatedServer& server : cluster_.get_servers()) {
      if (random_.generate_bool(0.5)) {
        server.start();
        continue;
      }
      server.get_host().pause();
      cluster_.get_world().schedule(random_.generate_between(0s, absence), [&server] {
        server.get_host().resume();
        server.start();
      });
    }
    cluster_.run_for(1s);
    if (!has_sole_survivor_) RETURN_IF_ERROR(cluster_.execute_request(restore_request_));
    const Duration failure_delay = random_.generate_between(0s, absence);
    cluster_.run_for(failure_delay);
    if (SimulatedController* leader = cluster_.find_leader();
        leader != nullptr && random_.generate_bool(0.3)) {
      leader->kill();
      leader->start();
    }
    cluster_.run_for(absence - failure_delay);
    return {};
  }

  // The backup has outdated modes.
  Result<> correct_server_modes() {
    for (const SimulatedServer& server : cluster_.get_servers()) {
      if (!cluster_.get_state().servers.contains(server.get_name())) continue;
      RETURN_IF_ERROR(set_server_mode(
          cluster_, server, server.is_destroyed() ? proto::MODE_REMOVED : proto::MODE_ACTIVE));
    }
    cluster_.run_for(kReportDelay);
    return {};
  }

  // The rolled-back store is refused if the backup has its disk at a duplicate's address.
  Result<> delete_refused_store() {
    proto::AdminRequest request;
    request.mutable_get_status();
    const auto reply = cluster_.execute_request(request);
    RETURN_IF_ERROR(reply);
    for (const std::string& warning : reply->status().warnings()) {
      if (warning.find(old_server_->get_name() + "' is refused") == std::string::npos ||
          warning.find("delete it") == std::string::npos)
        continue;
      cluster_.wipe_server(*old_server_);
      old_server_->start();
    }
    return {};
  }

  // The operator passes --lost for a server that runs with a new store.
  proto::AdminRequest make_confirmation() {
    const ClusterState& state = cluster_.get_state();
    proto::AdminRequest request;
    proto::ConfirmRestore& confirmation = *request.mutable_confirm_restore();
    for (const SimulatedServer& server : cluster_.get_servers()) {
      const bool has_new_store = std::ranges::any_of(state.disks_by_index, [&](const Disk* disk) {
        return !disk->is_lost && disk->server->name == server.get_name() &&
               disk->empty_start_term > state.restored_term;
      });
      if (!server.is_destroyed() && !server.is_duplicate() && !has_new_store)
        confirmation.add_expected_servers(server.get_name());
    }
    return request;
  }

  Result<> confirm_restore() {
    // A disk that replaces a quarantined one may have only just registered.
    if (!cluster_.execute_request(make_confirmation())) {
      RETURN_IF_ERROR(delete_refused_store());
      cluster_.run_for(kReportDelay);
      RETURN_IF_ERROR(cluster_.execute_request(make_confirmation()));
    }
    return {};
  }

  // Only one cell is restored, so the other claim to such a name is that of a deleted volume.
  Result<> confirm_ambiguous_names() {
    if (cluster_.get_options().cell_count == 1) return {};
    proto::AdminRequest request;
    request.mutable_get_status();
    const auto reply = cluster_.execute_request(request);
    RETURN_IF_ERROR(reply);
    for (const proto::Finding& finding : reply->status().findings()) {
      if (finding.code() != "ambiguous_name") continue;
      for (const auto& [name, id] : cluster_.get_state().volume_ids) {
        if (finding.message().find(fmt::format("'{}'", name)) != std::string::npos)
          request.mutable_confirm_restore()->mutable_names()->add_names(name);
      }
    }
    if (!request.has_confirm_restore()) return {};
    ++observations_.counters["restore.ambiguous_name"];
    RETURN_IF_ERROR(cluster_.execute_request(request));
    return {};
  }

  bool is_confirmed(VolumeId id) const {
    const Volume* volume = cluster_.get_state().volumes.find(id);
    return volume != nullptr && !volume->is_unconfirmed;
  }

  // Uses force only on the controller's advice, and must lose no write even then.
  Result<> confirm_volume(VolumeId id, const std::string& name) {
    const Volume* volume = cluster_.get_state().volumes.find(id);
    if (volume == nullptr || volume->name != name) {
      return make_violation("restore: {} returns as {}", name,
                            volume == nullptr ? "nothing" : volume->name);
    }
    ++observations_.counters["restore.volume"];
    if (!volume->is_unconfirmed) return {};
    proto::AdminRequest request;
    request.mutable_confirm_volume()->set_name(name);
    auto reply = cluster_.execute_request(request);
    const auto has_message = [&](std::string_view text) {
      return !reply && reply.error().message.find(text) != std::string::npos;
    };
    // A disk that replaces a quarantined one may have only just registered.
    if (has_message("not reported")) {
      cluster_.run_for(kReportDelay);
      reply = cluster_.execute_request(request);
    }
    for (SimulatedServer& server : cluster_.get_servers()) {
      if (!has_message(server.get_name() + " needs a restart")) continue;
      server.kill();
      server.start();
      cluster_.run_for(kReportDelay);
      reply = cluster_.execute_request(request);
    }
    if (has_message("pass --force")) {
      ++observations_.counters["restore.forced_confirmation"];
      request.mutable_confirm_volume()->set_is_forced(true);
      reply = cluster_.execute_request(request);
    }
    if (!reply) return make_violation("restore: {}", reply.error().message);
    if (cluster_.run_until([&] { return is_confirmed(id); })) return {};
    return make_violation("restore: {} stays unconfirmed", name);
  }

  // Clones precede their parents.
  Result<> delete_other_volumes() {
    std::map<VolumeId, std::string, std::greater<>> names;
    for (const auto& [id, volume] : cluster_.get_state().volumes) {
      if (volume.is_unconfirmed || observations_.deleted_volumes.contains(id))
        names[id] = volume.name;
    }
    for (const auto& [id, name] : names) {
      if (!observations_.deleted_volumes.contains(id) && confirm_volume(id, name)) continue;
      observations_.deleted_volumes.emplace(id, name);
      // An earlier request for its deletion may have failed. A repeated restore need not return it.
      expected_names_.erase(id);
      RETURN_IF_ERROR(cluster_.execute_request(make_delete_request(cluster_.get_volume(id).name)));
    }
    return {};
  }

  // A resize is lost if it has reached no server.
  Result<> repeat_resizes() {
    for (const auto& [id, size_bytes] : sizes_) {
      const Volume* volume = cluster_.get_state().volumes.find(id);
      if (volume == nullptr || volume->size_bytes == size_bytes) continue;
      ++observations_.counters["restore.repeated_resize"];
      RETURN_IF_ERROR(cluster_.execute_request(make_resize_request(volume->name, size_bytes)));
    }
    return {};
  }

  SimulatedCluster& cluster_;
  LineageWorkload* const lineage_;
  Observations& observations_;
  Random& random_;
  Workload workload_;
  FaultInjector injector_;
  proto::AdminRequest restore_request_;
  bool has_sole_survivor_ = false;
  SimulatedServer* old_server_ = nullptr;
  std::optional<SimulatedDisk::Snapshot> old_files_;
  std::map<VolumeId, std::string> expected_names_;
  std::map<VolumeId, uint64_t> sizes_;
};

}  // namespace

Result<> run_control_plane_restore(SimulatedCluster& cluster, LineageWorkload* lineage,
                                   const std::function<void()>& before_loss) {
  return ControlPlaneRestore(cluster, lineage).run_steps(before_loss);
}

}  // namespace buddy
