#include "control/controller.h"

#include "common/log.h"
#include "control/admin/audit_log.h"
#include "control/admin/backup_receiver.h"
#include "control/admin/gateway_relay.h"
#include "control/admin/status_metrics.h"
#include "control/leader.h"
#include "control/membership/silent_zone_notifier.h"
#include "control/revocation_file.h"
#include "control/state/settings.h"
#include "rpc/rights.h"
#include "rpc/route_limits.h"

namespace buddy {
namespace {

size_t count_entries(const proto::RouteRequest& request) {
  return request.names_size() + request.volumes_size() + request.unsubscribed_volumes_size() +
         request.contested_volumes_size() + request.stalled_volumes_size();
}

class ControllerProcess final : public Controller {
 public:
  ControllerProcess(Runtime& runtime, ControllerOptions options, std::unique_ptr<DurableLog> log,
                    std::unique_ptr<File> position_file)
      : runtime_(runtime),
        options_(std::move(options)),
        connections_(runtime, options_.credential,
                     {.on_frame = std::bind_front(&ControllerProcess::handle_frame, this),
                      .on_closed = std::bind_front(&ControllerProcess::handle_close, this)}),
        log_(runtime, options_, std::move(log), std::move(position_file),
             {.on_leadership_changed = [this] { handle_leadership_change(); },
              .on_state_changed = std::bind_front(&ControllerProcess::handle_state_change, this),
              .get_reachable_disk_count = [this] { return monitor_.get_reachable_count(); },
              .is_leader_needed = [this] { return monitor_.is_leader_needed(); },
              .has_silent_zone = [this] { return monitor_.has_silent_zone(); },
              .has_unanswered_report = [this] { return monitor_.has_unanswered_report(); },
              .send_heartbeat = [this] { processes_.send_leader_heartbeat(); }}),
        monitor_(
            runtime, log_.get_state(), connections_,
            [this](DiskId disk) {
              if (is_handling_close_) presence_.handle_closed_connection(disk);
              if (leader_) leader_->handle_disk_change(disk);
            },
            [this](DiskId disk) { handle_overdue_heartbeat(disk); },
            [this](bool is_likely) { handle_outage(is_likely); }),
        processes_(runtime, options_, log_, connections_,
                   std::bind_front(&ControllerProcess::handle_peer_revocations, this)),
        presence_(runtime, log_.get_state(), monitor_),
        query_sources_{runtime, log_, monitor_, presence_, processes_, connections_},
        queries_(query_sources_) {
    connections_.set_cells(options_.cell, options_.cell_count);
  }

  Result<> listen() { return connections_.listen(options_.listen_address); }

  bool is_leader() const override { return log_.is_leader(); }
  const ClusterState& get_state() const override { return log_.get_state(); }

  proto::AdminReply query(const proto::AdminRequest& request) override {
    return (leader_ ? leader_->get_queries() : queries_).execute(request);
  }

  proto::ClusterStatus get_leaderless_status() override { return queries_.get_leaderless_status(); }

  void collect_metrics(MetricList& metrics) override {
    collect_process_metrics(log_, connections_, metrics);
    collect_log_member_metrics(options_.get_log_members(), metrics);
    if (!leader_) return;
    collect_status_metrics(leader_->get_queries().get_status(), metrics);
    leader_->collect_metrics(metrics);
  }

 private:
  void handle_leadership_change() {
    leader_.reset();
    backup_receiver_.reset();
    if (log_.is_leader()) backup_receiver_.emplace(runtime_, log_, connections_, queries_);
    if (log_.is_leader() && get_state().cluster_id != 0) {
      leader_ = std::make_unique<Leader>(runtime_, log_, monitor_, connections_, subscriptions_,
                                         query_sources_);
    }
    monitor_.set_leadership(log_.is_leader());
    return_stored_revocations();
    // Thousands of gateways would delay the servers' reports, and each is about to get its routes.
    connections_.set_leadership(log_.is_leader(), get_state().term, [this](ConnectionId id) {
      const auto* subscriber = subscriptions_.get_subscribers().find(id);
      return leader_ && subscriber != nullptr && !subscriber->volumes.empty();
    });
  }

  void handle_state_change(const StateChanges* changes) {
    connections_.set_cluster_version(get_state().cluster_version);
    monitor_.handle_state_change(changes);
    connections_.set_cluster_id(get_state().cluster_id);
    connections_.set_log_index(get_state().log_index);
    connections_.set_cells(options_.cell, count_cells(get_state(), options_.cell_count));
    if (changes == nullptr) presence_.handle_replaced_state();
    const bool are_keys_changed = changes == nullptr || changes->are_keys_changed;
    if (are_keys_changed) connections_.enforce_keys(get_state().keys);
    if (are_keys_changed || revocation_file_.get_cluster_id() != get_state().cluster_id)
      store_log_revocations();
    prefetch_addresses(changes);
    if (leader_) leader_->handle_state_changes(*changes);
  }

  void store_log_revocations() {
    revocation_file_.store_revocations(get_state().cluster_id,
                                       get_state().keys.encode_revocations());
  }

  void handle_loaded_revocations() {
    store_log_revocations();
    return_stored_revocations();
  }

  // A standby reads the log only later, and may not reach it at all.
  void handle_peer_revocations(uint64_t cluster_id, const proto::KeyRecords& records) {
    const uint64_t stored_id = revocation_file_.get_cluster_id();
    if (stored_id == 0 || stored_id == cluster_id)
      revocation_file_.store_revocations(cluster_id, records);
  }

  // A restore may have removed them from the log.
  void return_stored_revocations() {
    if (!leader_ || revocation_file_.get_cluster_id() != get_state().cluster_id) return;
    proto::KeyRecords records = revocation_file_.get_revocations();
    sign_records(*connections_.get_own_key(), records);
    leader_->handle_revocations(records);
  }

  // Also on a standby, which may become the leader while DNS is down.
  void prefetch_addresses(const StateChanges* changes) {
    const auto prefetch = [&](const Disk& disk) {
      if (!disk.is_lost) runtime_.prefetch_address(disk.address, /*hint=*/"");
    };
    if (changes == nullptr) return get_state().disks.visit_values(prefetch);
    for (const DiskId id : changes->disks) prefetch(*get_state().disks.find(id));
  }

  void handle_outage(bool is_likely) {
    log_.set_outage(is_likely);
    silent_zone_notifier_.set_outage(is_likely);
  }

  void handle_overdue_heartbeat(DiskId disk) {
    if (leader_) return leader_->handle_overdue_heartbeat(disk);
    if (monitor_.get_entry(*get_state().disks.find(disk)).is_zone_silent)
      silent_zone_notifier_.schedule_notices();
  }

  void handle_close(ConnectionId connection) {
    is_handling_close_ = true;
    monitor_.handle_closed_connection(connection);
    is_handling_close_ = false;
    processes_.handle_closed_connection(connection);
    subscriptions_.handle_closed_connection(connection);
    gateway_relay_.handle_closed_connection(connection);
    if (leader_) leader_->handle_closed_connection(connection);
  }

  // `peer` may send frames of this type.
  void handle_frame(ConnectionId connection, const Principal& peer, const Frame& frame) {
    proto::RouteRequest route_request;
    proto::AdminRequest admin_request;
    proto::AdminReply admin_reply;
    proto::ProcessReport report;
    proto::Leadership leadership;
    proto::KeyRecords revocations;
    proto::CellReport cell_report;
    if (frame.type == FrameType::kServerMessage && frame.decode_message(server_message_)) {
      if (server_message_.has_registration()) {
        const Result<> result =
            check_server_name(peer, server_message_.registration().description().name());
        if (!result) return connections_.close(connection, result.error().message);
      }
      // The registrar reports a server that has started with another one's store.
      if (server_message_.has_heartbeat() && may_speak_for(peer, server_message_.heartbeat())) {
        if (monitor_.needs_reconnect(connection, DiskId{server_message_.heartbeat().disk()}))
          return connections_.close(connection, "a later connection has superseded it");
        monitor_.handle_heartbeat(connection, server_message_.heartbeat());
        log_.record_followed_term(DiskId{server_message_.heartbeat().disk()},
                                  server_message_.heartbeat().followed_term());
      }
      if (leader_) {
        leader_->handle_server_message(connection, server_message_);
      } else if (backup_receiver_) {
        backup_receiver_->handle_server_message(server_message_);
      }
    } else if (frame.type == FrameType::kRouteRequest && frame.decode_message(route_request) &&
               is_within_limits(route_request)) {
      connections_.get_throttle().add_cost(peer, count_entries(route_request));
      processes_.handle_route_request(connection);
      subscriptions_.handle_request(connection, peer, route_request);
      if (leader_) leader_->handle_route_request(connection, route_request);
    } else if (frame.type == FrameType::kStandbyRouteRequest &&
               frame.decode_message(route_request) && is_within_limits(route_request)) {
      connections_.get_throttle().add_cost(peer, count_entries(route_request));
      answer_standby_request(connection, route_request);
    } else if (frame.type == FrameType::kLeadership && frame.decode_message(leadership) &&
               (has_right(peer, Right::kActAsController) || !leadership.is_leader())) {
      leadership.is_leader() ? log_.record_leader_heartbeat(leadership.term())
                             : log_.record_client_term(leadership.followed_term());
    } else if (frame.type == FrameType::kRevocations && frame.decode_message(revocations)) {
      if (leader_) leader_->handle_revocations(revocations);
    } else if (frame.type == FrameType::kCellReport && frame.decode_message(cell_report)) {
      if (leader_) leader_->handle_cell_report(connection, std::move(cell_report));
    } else if (frame.type == FrameType::kTestReport &&
               get_state().cluster_version >= kTestVersion) {
      if (leader_) leader_->handle_test_report(connection);
    } else if (frame.type == FrameType::kProcessReport && frame.decode_message(report)) {
      processes_.handle_report(connection, peer, std::move(report));
    } else if (frame.type == FrameType::kAdminReply && frame.decode_message(admin_reply)) {
      gateway_relay_.handle_reply(connection, admin_reply);
    } else if (frame.type == FrameType::kAdminRequest && frame.decode_message(admin_request)) {
      if (const Result<> result = check_request_right(connection, admin_request); !result) {
        log_event(LogLevel::kWarning, "request_denied", "error=\"{}\"", result.error().message);
        return send_admin_result(connections_, connection, admin_request.request_id(), result);
      }
      admin_request.set_key_name(peer.name);
      if (admin_request.has_vouch_for_log_members()) {
        return vouch_for_log_members(connection, admin_request);
      }
      if (leader_ && GatewayRelay::is_relayed(admin_request)) {
        return gateway_relay_.handle_request(connection, admin_request, leader_->get_gateways());
      }
      const bool replaces_empty_cluster =
          admin_request.has_restore_backup() && get_state().disks_by_index.empty();
      if (backup_receiver_ && (!leader_ || replaces_empty_cluster))
        return backup_receiver_->handle_admin_request(connection, admin_request);
      if (leader_) leader_->handle_admin_request(connection, std::move(admin_request));
    } else {
      connections_.close(connection,
                         fmt::format("frame type {} is malformed or not allowed", frame.type));
    }
  }

  Result<> check_request_right(ConnectionId connection, const proto::AdminRequest& request) const {
    const Principal& peer = connections_.get_peer(connection);
    RETURN_IF_ERROR(check_right(peer, get_required_right(request)));
    // Only this request takes effect while the log, which has the revocations, cannot be read.
    if (!request.has_vouch_for_log_members()) return {};
    return revocation_file_.check_key(peer, connections_.get_cluster_key_id(connection));
  }

  bool may_speak_for(const Principal& peer, const proto::Heartbeat& heartbeat) const {
    const Disk* disk = get_state().disks.find(DiskId{heartbeat.disk()});
    return disk == nullptr || check_server_name(peer, disk->server->name).has_value();
  }

  void answer_standby_request(ConnectionId connection, const proto::RouteRequest& request) {
    if (!log_.is_rolled_back() && log_.describe_read_failure().empty()) {
      proto::RouteUpdate update = make_standby_update(runtime_, get_state(), request);
      update.set_cluster_id(get_state().cluster_id);
      connections_.send_message(connection, FrameType::kRouteUpdate, update);
    }
  }

  void vouch_for_log_members(ConnectionId connection, const proto::AdminRequest& request) {
    if (!request.vouch_for_log_members().members().empty()) log_admin_change(request, {});
    for (const proto::WaitingLogMember& member : request.vouch_for_log_members().members()) {
      log_event(LogLevel::kWarning, "etcd_member_vouched", "name={} incarnation={:016x}",
                member.name(), member.incarnation());
      options_.vouch_for_log_member(member.incarnation());
    }
    proto::AdminReply reply;
    reply.set_request_id(request.request_id());
    for (const LogMember& member : options_.get_log_members()) {
      if (member.incarnation == 0) continue;
      proto::WaitingLogMember& entry = *reply.mutable_waiting_log_members()->add_members();
      entry.set_name(member.name);
      entry.set_incarnation(member.incarnation);
    }
    connections_.send_message(connection, FrameType::kAdminReply, reply);
  }

  Runtime& runtime_;
  const ControllerOptions options_;
  ConnectionTable connections_;
  ReplicatedLog log_;
  HeartbeatMonitor monitor_;
  SilentZoneNotifier silent_zone_notifier_{runtime_, log_.get_state(), monitor_, connections_,
                                           [this] { return log_.is_leader_heartbeat_late(); }};
  ProcessRegistry processes_;
  DiskPresence presence_;
  SubscriptionTable subscriptions_{log_.get_state()};
  GatewayRelay gateway_relay_{log_.get_state(), connections_, processes_, subscriptions_};
  const QueryService::Sources query_sources_;
  QueryService queries_;
  bool is_handling_close_ = false;
  std::unique_ptr<Leader> leader_;
  std::optional<BackupReceiver> backup_receiver_;
  RevocationFile revocation_file_{runtime_, options_.revocations_path,
                                  [this] { handle_loaded_revocations(); }};
  // Reused, so that parsing allocates little.
  proto::ServerMessage server_message_;
};

}  // namespace

Result<std::unique_ptr<Controller>> start_controller(Runtime& runtime, ControllerOptions options,
                                                     std::unique_ptr<DurableLog> log) {
  RETURN_IF_ERROR(merge_settings(make_default_settings(), options.initial_settings));
  if (options.cell_count > kMaxCellCount || to_integer(options.cell) >= kMaxCellCount ||
      (options.cell != kRootCell && !options.cells.contains(kRootCell))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cell {} of {} needs the controllers of cell 0, and at most {} cells exist",
                      options.cell, options.cell_count, kMaxCellCount);
  }
  Result<std::unique_ptr<File>> position_file = runtime.open_file(options.position_path);
  RETURN_IF_ERROR(position_file);
  auto controller = std::make_unique<ControllerProcess>(runtime, std::move(options), std::move(log),
                                                        std::move(*position_file));
  RETURN_IF_ERROR(controller->listen());
  return controller;
}

}  // namespace buddy
