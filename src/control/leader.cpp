#include "control/leader.h"

#include "common/log.h"
#include "common/seeded_bug.h"
#include "control/admin/key_service.h"
#include "control/state/prefetch.h"
#include "control/state/settings.h"

namespace buddy {
namespace {

// Batches the changes of the partner graph while many servers join.
constexpr Duration kSettingsDelay = 200ms;
constexpr Duration kProgressInterval = 250ms;
constexpr size_t kPositionsPerInterval = 500;
constexpr uint64_t kMinLoggedRequestCount = 1000;

void add_overdue_disk(const HeartbeatMonitor::Entry& entry, proto::ControllerMessage& message) {
  (entry.is_zone_silent ? message.mutable_silent_zone_disks() : message.mutable_overdue_disks())
      ->Add(to_integer(entry.id));
}

}  // namespace

Leader::Leader(Runtime& runtime, ReplicatedLog& log, HeartbeatMonitor& monitor,
               ConnectionTable& connections, SubscriptionTable& subscriptions,
               const QueryService::Sources& sources)
    : context_(runtime, log, monitor, connections),
      sessions_(context_),
      log_verifier_(context_, sessions_, sources.processes),
      placement_(context_),
      registrar_(context_, sessions_, claims_,
                 [this](const Disk& disk) { handle_session_change(disk); }),
      reconfigurator_(context_, sessions_, placement_, verifier_),
      routes_(context_, sessions_, subscriptions, log_verifier_, gateways_),
      copies_(context_, sessions_, placement_, reconfigurator_, routes_, volume_statistics_),
      creator_(context_, placement_, claims_),
      confirmer_(context_, sessions_, registrar_, creator_),
      lineages_(context_, placement_),
      change_writer_(context_, mover_, registrar_, creator_, confirmer_, lineages_, cells_.get()),
      traffic_(runtime.get_time()),
      planner_(copies_.get_planner()),
      query_sources_{context_,           registrar_,   confirmer_,    traffic_,
                     volume_statistics_, gateways_,    planner_,      outliers_,
                     log_verifier_,      cells_.get(), subscriptions, paths_},
      queries_(sources, &query_sources_),
      admin_(context_, change_writer_, creator_, lineages_, queries_, log_verifier_, survey_,
             imports_.get()),
      settings_timer_(runtime.create_timer([this] {
        for (const Disk* disk : context_.state.disks_by_index) send_settings(*disk);
      })),
      progress_timer_(runtime.create_timer([this] { record_progress(); })) {
  progress_timer_->start(kProgressInterval);
}

std::unique_ptr<CellServices> Leader::create_cell_services() {
  const ControllerOptions& options = context_.log.get_options();
  if (count_cells(context_.state, options.cell_count) == 1) return nullptr;
  return std::make_unique<CellServices>(
      context_, options, log_verifier_,
      [this](proto::CellReport& report) {
        queries_.describe_cell(report);
        report.mutable_load()->set_is_overloaded(reconfigurator_.is_cluster_overloaded());
      },
      [this] { return planner_.measure_zone_use(); });
}

void Leader::handle_server_message(ConnectionId connection, const proto::ServerMessage& message) {
  if (message.has_registration()) {
    registrar_.handle_registration(connection, message);
  } else if (message.has_heartbeat()) {
    registrar_.retry_registration(connection, message.heartbeat());
  }
  const Disk* sender = sessions_.find_disk(connection);
  if (sender == nullptr) return;
  if (is_bug_seeded("failover_awaits_the_root") && cells_ && cells_->is_root_silent()) return;
  reconfigurator_.handle_message(*sender, message);
  damage_.handle_message(*sender, message);
  confirmer_.handle_message(*sender, message);
  verifier_.handle_message(*sender, message);
  copies_.handle_message(*sender, message);
  lineages_.handle_message(*sender, message);
  gateways_.add_reports(*sender, message);
  if (message.has_gateway_answer()) survey_.handle_answer(*sender, message.gateway_answer());
  if (message.has_path_report()) paths_.handle_report(*sender, message.path_report());
  for (const uint64_t volume : message.contested_volumes())
    routes_.push_route(VolumeId{volume}, WorkClass::kRoutes);
  for (const VolumeId volume :
       volume_statistics_.record_stalls(*sender, message, context_.runtime.get_time()))
    planner_.on_volume_changed(volume);
  if (message.has_statistics()) {
    volume_statistics_.add_reports(*sender, message, context_.runtime.get_time());
    outliers_.add_report(*sender, message.statistics());
    traffic_.add_report(*sender, message.statistics(), context_.runtime.get_time());
  }
}

void Leader::handle_test_report(ConnectionId connection) {
  const Disk* sender = sessions_.find_disk(connection);
  if (sender == nullptr || context_.state.test_report_disks.contains(sender->id)) return;
  log_event(LogLevel::kInfo, "test_report_received", "server={}", sender->server->name);
  proto::LogEntry entry;
  entry.set_add_test_report(to_integer(sender->id));
  context_.queue.add_entry(std::move(entry));
}

void Leader::handle_route_request(ConnectionId connection, proto::RouteRequest& request) {
  gateways_.remove_foreign_reports(context_.connections.get_peer(connection), request);
  routes_.handle_request(connection, request);
  volume_statistics_.record_client_stalls(request, context_.runtime.get_time());
}

void Leader::handle_revocations(const proto::KeyRecords& records) {
  recover_revocations(context_, records);
}

void Leader::handle_cell_report(ConnectionId connection, proto::CellReport report) {
  const Result<CellRegistry*> registry = find_registry(cells_.get());
  if (registry) return (*registry)->handle_report(connection, std::move(report));
  send_report_refusal(context_.connections, connection, report, registry.error().message);
}

void Leader::handle_admin_request(ConnectionId connection, proto::AdminRequest request) {
  admin_.handle_request(connection, std::move(request));
}

void Leader::handle_closed_connection(ConnectionId connection) {
  registrar_.handle_closed_connection(connection);
  routes_.handle_closed_connection(connection);
  admin_.handle_closed_connection(connection);
}

void Leader::handle_state_changes(const StateChanges& changes) {
  context_.counts.set_append_count(context_.counts.append_count() + 1);
  if (!changes.disks.empty() || changes.are_settings_changed) schedule_settings_update();
  for (const DiskId disk : changes.readdressed_disks) {
    sessions_.announce_address(context_.get_disk(disk));
    routes_.announce_address(context_.get_disk(disk));
  }
  for (const DiskId disk : changes.disks) {
    log_verifier_.update_disk(context_.get_disk(disk));
    planner_.on_disk_changed(disk);
  }
  for (size_t index = 0; index < changes.volumes.size(); ++index) {
    prefetch_group(index, changes.volumes.size(), [&](size_t next_index) {
      context_.prefetch_volume(changes.volumes[next_index].id);
      prefetch_object(
          routes_.get_subscriptions().get_connections(changes.volumes[next_index].id).data());
    });
    handle_volume_change(changes.volumes[index]);
  }
  lineages_.handle_state_change();
  if (claims_ != nullptr) claims_->handle_state_changes(changes);
  if (changes.are_settings_changed) planner_.on_settings_changed();
  // A primary should learn of its epoch before its clients do.
  sessions_.flush_outboxes();
}

void Leader::handle_volume_change(const StateChanges::ChangedVolume& change) {
  const Volume* volume = context_.state.volumes.find(change.id);
  for (const DiskId disk : change.former_disks) {
    // CopyVerifier sends the view of an unverified copy.
    if (volume != nullptr &&
        (volume->is_member(disk) || context_.get_disk(disk).is_unverified(*volume)))
      continue;
    // A restore's confirmation has dropped this copy, which may not have been reported yet. A view
    // would replace the stored one, which alone shows whether the copy has diverged.
    if (volume != nullptr && volume->has_started() && volume->epoch == volume->confirmed_epoch &&
        volume->find_copy(disk) == nullptr) {
      continue;
    }
    const Disk& former = context_.get_disk(disk);
    if (volume != nullptr && context_.monitor.get_remaining_heartbeat_time(former) == 0s) {
      sessions_.defer_view(former, change.id);
    } else {
      sessions_.send_view(former, change.id, volume);
    }
  }
  verifier_.handle_volume_change(change);
  sessions_.announce_deleted_parent(change.id);
  if (volume != nullptr) {
    sessions_.send_view(context_.get_disk(volume->primary), change.id, volume);
    // Each proposer has several new buddies, so their views would be most of a failover's packets.
    const Disk& buddy = context_.get_disk(volume->buddy);
    if (change.is_buddy_empty) {
      sessions_.defer_view(buddy, change.id);
    } else {
      sessions_.send_view(buddy, change.id, volume);
    }
    for (const Copy& copy : volume->copies)
      sessions_.announce_deleted_snapshots(context_.get_disk(copy.disk), *volume);
    gateways_.handle_volume_change(*volume);
  } else {
    volume_statistics_.erase_volume(change.id);
    gateways_.erase_volume(change.id);
    copies_.handle_deleted_volume(change.id,
                                  {change.former_disks.data(), change.former_disks.size()});
  }
  if (change.is_route_changed) {
    const bool is_idle = volume != nullptr && context_.grants.is_idle(change.id, volume->epoch);
    routes_.push_route(change.id, is_idle ? WorkClass::kIdleRoutes : WorkClass::kRoutes);
  }
  creator_.handle_volume_change(change.id, volume);
  planner_.on_volume_changed(change.id);
}

void Leader::handle_disk_change(DiskId disk) {
  const Disk* record = context_.state.disks.find(disk);
  if (record == nullptr) return;
  log_verifier_.update_disk(*record);
  planner_.on_disk_changed(disk);
  if (context_.monitor.get_status(*record).condition != proto::CONDITION_FULL_DISK) return;
  for (const VolumeId id : record->volumes)
    sessions_.announce_deleted_snapshots(*record, *context_.state.volumes.find(id));
}

// Idle links are rarely pinged, so the partners would notice a failure later than the controller.
void Leader::handle_overdue_heartbeat(DiskId disk) {
  for (const DiskId id : placement_.get_partners(context_.get_disk(disk))) {
    const Disk& partner = context_.get_disk(id);
    if (sessions_.has_session(partner))
      add_overdue_disk(context_.monitor.get_entry(context_.get_disk(disk)),
                       sessions_.get_outbox(partner));
  }
}

void Leader::handle_session_change(const Disk& disk) {
  log_verifier_.update_disk(disk);
  copies_.handle_session_change(disk);
  verifier_.handle_session_change(disk);
  sent_settings_.resize(context_.state.disks.size());
  sent_settings_[disk.index].clear();
  if (sessions_.has_session(disk)) outliers_.handle_new_session(disk);
  send_settings(disk);
  planner_.on_disk_changed(disk.id);
  if (!sessions_.has_session(disk)) return;
  // After a takeover, no leader has reported these yet.
  for (const DiskId partner : placement_.get_partners(disk)) {
    const HeartbeatMonitor::Entry& entry = context_.monitor.get_entry(context_.get_disk(partner));
    if (entry.is_overdue) add_overdue_disk(entry, sessions_.get_outbox(disk));
  }
}

void Leader::schedule_settings_update() {
  placement_.invalidate_partners();
  if (!settings_timer_->is_started()) settings_timer_->start(kSettingsDelay);
}

void Leader::send_settings(const Disk& disk) {
  if (!sessions_.has_session(disk)) return;
  const proto::ClusterSettings& cluster_settings = context_.state.settings;
  const std::vector<DiskId>& partners = placement_.get_partners(disk);
  proto::ServerSettings settings;
  for (const DiskId partner : partners) settings.add_partners(to_integer(partner));
  settings.set_scrub_bytes_per_second(cluster_settings.scrub_bytes_per_second());
  settings.set_is_latency_feedback_disabled(!cluster_settings.is_latency_feedback_enabled());
  settings.set_is_recopy_paused(std::ranges::min(get_budgets(cluster_settings)) == 0);
  settings.set_is_overcommit_enabled(is_overcommit_enabled(cluster_settings));
  settings.set_cluster_version(context_.state.cluster_version);
  settings.set_server_wait_seconds(cluster_settings.server_wait_seconds());
  outliers_.complete_settings(disk, settings);
  const std::string bytes = settings.SerializeAsString();
  if (std::exchange(sent_settings_[disk.index], bytes) == bytes) return;
  for (const uint64_t partner : settings.partners()) sessions_.add_address(disk, DiskId{partner});
  *sessions_.get_outbox(disk).mutable_settings() = std::move(settings);
}

void Leader::log_reconfiguration_counts() {
  const proto::ControlStatus& counts = context_.counts;
  const uint64_t request_count = counts.partner_request_count() + counts.commit_count();
  if (request_count - std::exchange(previous_request_count_, request_count) <
      kMinLoggedRequestCount)
    return;
  log_event(LogLevel::kInfo, "mass_reconfiguration",
            "requests={} grants={} refusals={} commits={} route_lookups={} appends={}",
            counts.partner_request_count(), counts.grant_count(), counts.refusal_count(),
            counts.commit_count(), counts.route_lookup_count(), counts.append_count());
}

void Leader::record_progress() {
  progress_timer_->start(kProgressInterval);
  log_reconfiguration_counts();
  context_.space.update_forecasts();
  if (context_.queue.get_record_count() > 1) return;
  proto::LogEntry entry;
  *entry.mutable_add_counters() = traffic_.take_counters();
  if (entry.add_counters().ByteSizeLong() != 0) context_.queue.add_entry(std::move(entry));

  const std::vector<const Disk*>& disks = context_.state.disks_by_index;
  for (size_t count = std::min(disks.size(), kPositionsPerInterval); count > 0; --count) {
    const Disk& disk = *disks[position_cursor_++ % disks.size()];
    context_.queue.add_position(disk, context_.monitor.get_entry(disk).position);
  }
}

}  // namespace buddy
