#include "server/disk_service.h"

#include <algorithm>

#include "common/log.h"
#include "common/seeded_bug.h"
#include "rpc/rights.h"
#include "rpc/server_condition.h"
#include "rpc/space_limits.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

constexpr uint64_t kTicksPerSecond = 1s / kHeartbeatInterval;
// The tick after a probe reports a lagging disk, before a member's hung disk can cause a failover.
constexpr uint64_t kTicksPerProbe = kTicksPerSecond - 1;
// Of the loop's own time. Clients cannot relieve a core that other processes occupy.
constexpr double kBusyUtilization = 0.5;

bool is_from_server(const Connection& connection) {
  return has_right(connection.get_channel().get_peer(), Right::kActAsServer);
}

}  // namespace

DiskService::DiskService(Runtime& runtime, const ServerOptions& options, Store& store,
                         RejectionHandler on_rejected)
    : runtime_(runtime),
      options_(options),
      store_(store),
      on_rejected_(std::move(on_rejected)),
      poll_sweep_(runtime, [this](VolumeId first) { return replicas_.poll_slice(first); }),
      load_meter_(runtime, kHeartbeatInterval, add_jitter(runtime, kHeartbeatInterval),
                  [this] { run_periodic_work(); }),
      links_(make_link_context(), addresses_),
      clients_(
          runtime, store.get_disk_id(),
          [this](PendingRequest request) { replicas_.handle_request(std::move(request)); },
          [this](VolumeId volume) { replicas_.poll_replica(volume); }),
      control_(runtime, options, store, make_control_handlers()),
      repairer_(*this),
      damage_(*this),
      replicas_(*this),
      fill_sender_({*this, options.credential, addresses_, statistics_, baseline_}),
      fill_receiver_(*this, replicas_, statistics_),
      scrubber_(*this, control_.get_scrub_position(),
                [this](ScrubPosition position) { control_.save_scrub_position(position); }),
      copy_reporter_(*this, replicas_),
      acceptor_(runtime, options.credential, admission_,
                [this](std::unique_ptr<Connection> connection, Frame& frame) {
                  route_connection(std::move(connection), frame);
                }),
      fill_acceptor_(runtime, options.credential, admission_,
                     [this](std::unique_ptr<Connection> connection, Frame& frame) {
                       if (is_from_server(*connection) && frame.type == FrameType::kFillOpen) {
                         fill_receiver_.accept_connection(std::move(connection), frame);
                       }
                     }) {
  const auto on_progress = [this] {
    replicas_.handle_store_progress();
    fill_receiver_.handle_store_progress();
  };
  const auto on_failed = [this](const Error& error) {
    log_event(LogLevel::kError, "disk_failed", "error=\"{}\"", error.message);
    disk_monitor_.record_failure();
    update_condition();
    // A restart clears an I/O error, but would meet the same damaged metadata again.
    if (error.code == ErrorCode::kDamaged && !is_bug_seeded("damaged_metadata_is_not_quarantined"))
      retire_disk(error.message);
  };
  const auto on_damage_found = [this](VolumeId volume, const std::vector<DamagedBlock>& blocks) {
    if (control_.is_accepted()) return damage_.record_damage(volume, blocks);
    damage_.add_damage(volume, blocks);
  };
  store_.set_handlers({on_progress, on_failed, on_damage_found});
}

void DiskService::accept_stream(std::unique_ptr<Stream> stream) {
  if (control_.is_accepted()) acceptor_.accept(std::move(stream));
}

void DiskService::accept_fill_stream(std::unique_ptr<Stream> stream) {
  if (fill_receiver_.is_gate_open()) fill_acceptor_.accept(std::move(stream));
}

void DiskService::start_handover() {
  is_stopping_ = true;
  update_condition();
}

bool DiskService::is_handover_finished() const {
  return std::ranges::none_of(replicas_.get_replicas(), [](const auto& entry) {
    return entry.second.is_member() && entry.second.has_healthy_partner();
  });
}

void DiskService::collect_metrics(MetricList& metrics) const {
  const auto count_replicas = [this](bool (Replica::*predicate)() const) {
    return std::ranges::count_if(replicas_.get_replicas(), [predicate](const auto& entry) {
      return (entry.second.*predicate)();
    });
  };
  add_metric(metrics, "buddy_server_condition",
             "0 healthy, 1 stopping, 2 slow disk, 3 full disk, 4 failed disk, 5 hung disk.",
             condition_);
  add_metric(metrics, "buddy_server_has_control_session",
             "1 while registered with the control leader.", control_.get_session() != 0 ? 1 : 0);
  add_metric(metrics, "buddy_server_memberships", "Volumes of which this disk is a member.",
             count_replicas(&Replica::is_member));
  add_metric(metrics, "buddy_server_primaries", "Volumes of which this disk is the primary.",
             count_replicas(&Replica::is_primary));
  add_metric(metrics, "buddy_server_active_replicas",
             "Copies with a recent event or unfinished work. Only these are polled.",
             replicas_.get_scheduler().count_active_replicas());
  add_metric(metrics, "buddy_server_processor_load",
             "From 0 to 1, including other processes on the event loop's core.",
             load_meter_.get_load());
  add_metric(metrics, "buddy_server_links", "Links to other servers.", links_.get_link_count());
  add_metric(metrics, "buddy_server_unreachable_links", "Links whose peer is silent.",
             links_.list_unreachable_peers().size());
  add_metric(metrics, "buddy_server_client_sessions", "Channels from clients.",
             clients_.get_session_count());
  add_metric(metrics, "buddy_server_damaged_blocks", "Damaged blocks that await a repair.",
             damage_.count_damaged_blocks());
  add_metric(metrics, "buddy_server_repaired_blocks_total",
             "Damaged blocks repaired from another copy.", repairer_.get_repaired_count());
  add_metric(metrics, "buddy_server_scrubbed_bytes_total", "Block data verified by the scrub.",
             scrubber_.get_scrubbed_bytes());
  add_metric(metrics, "buddy_server_is_suspect",
             "1 while its volumes leave it, because it is much slower than its peers.",
             suspicion_.has_value());
  statistics_.collect_metrics(metrics);
  performance_.collect_metrics(metrics);
  store_.collect_metrics(metrics);
}

void DiskService::retire_disk(const std::string& reason) {
  reject_store(StoreDisposal::kQuarantine, reason);
}

// The failed condition keeps the replicas from acting until this object is destroyed.
void DiskService::reject_store(StoreDisposal disposal, const std::string& reason) {
  disk_monitor_.record_failure();
  condition_ = proto::CONDITION_FAILED_DISK;
  on_rejected_(disposal, reason);
}

void DiskService::send_reply(const PendingRequest& request, ClientReply reply, Buffer payload) {
  reply.request_id = request.header.request_id;
  statistics_.record_reply(request, reply.status, runtime_.get_time());
  if (ExportPacer::is_export(request, reply))
    return export_pacer_.add_reply(request, reply, std::move(payload));
  clients_.send_reply(request.session, reply, std::move(payload));
}

RevocationTracker::Handlers DiskService::make_revocation_handlers() {
  return {.enforce = [this](const KeyTable& table) { admission_.enforce_revocations(table); },
          .send_to_peers =
              [this](const auto& records) {
                links_.send_to_all_peers(FrameType::kRevocations, records);
              }};
}

LinkContext DiskService::make_link_context() {
  return {.runtime = runtime_,
          .credential = options_.credential,
          .disk = store_.get_disk_id(),
          .address = options_.address,
          .controller_count = options_.controller_addresses.size(),
          .unreserved_window_bytes =
              store_.get_space_usage().capacity_bytes / 100 * kUnreservedWindowPercent,
          .on_frame =
              [this](const std::shared_ptr<PeerLink>& link, Frame& frame) {
                if (frame.type == FrameType::kAppend)
                  statistics_.record_append(frame, runtime_.get_time());
                if (frame.type != FrameType::kRevocations)
                  return replicas_.handle_peer_frame(link, frame);
                proto::KeyRecords records;
                if (!frame.decode_message(records)) return false;
                revocations_.handle_peer_records(records);
                return true;
              },
          .on_session_started =
              [this](Channel& channel) {
                if (revocations_.get_records().ByteSizeLong() != 0)
                  channel.send_message(FrameType::kRevocations, revocations_.get_records());
              },
          .on_change =
              [this](DiskId peer) {
                replicas_.get_scheduler().handle_link_change(peer);
                schedule_poll();
              },
          .on_echo = [this](VolumeId volume) { replicas_.notify_replica(volume); }};
}

ControlSession::Handlers DiskService::make_control_handlers() {
  const auto on_session_started = [this] {
    fill_sender_.cancel_all_orders();
    // Both last until this session's settings arrive.
    is_recopy_paused_ = true;
    test_load_.apply_settings({});
    replicas_.get_scheduler().set_registered(false);
    schedule_poll();
  };
  const auto complete_heartbeat = [this](proto::Heartbeat& heartbeat) {
    heartbeat.set_condition(condition_);
    if (suspicion_) *heartbeat.mutable_suspicion() = *suspicion_;
    heartbeat.set_load(statistics_.get_loads().get_disk_load(runtime_.get_time()));
    heartbeat.set_lacks_spare_space(get_space_shortage() != SpaceShortage::kNone);
    heartbeat.set_is_exhausted(get_space_shortage() == SpaceShortage::kExhausted);
    heartbeat.set_unreserved_bytes(spare_space_.get_unreserved_bytes());
    heartbeat.set_claimed_bytes(spare_space_.get_claimed_bytes());
    const FileSystemSpace space = options_.get_file_system_space();
    heartbeat.set_quarantined_bytes(space.quarantined_bytes);
    if (space.free_bytes < options_.capacity_bytes)
      heartbeat.set_file_system_free_bytes(space.free_bytes);
    heartbeat.set_is_disk_lagging(disk_monitor_.is_lagging() &&
                                  !is_bug_seeded("lagging_disk_is_candidate"));
    heartbeat.set_is_network_slow(links_.is_network_slow());
    heartbeat.set_rate_lease_number(fill_sender_.get_lease_number());
    heartbeat.set_has_unanswered_report(
        heartbeat.lacks_leader() &&
        std::ranges::any_of(replicas_.get_replicas(), [](const auto& entry) {
          const Replica& replica = entry.second;
          return replica.is_member() && (!replica.has_role() || !replica.has_healthy_partner());
        }));
  };
  const auto complete_batch = [this](proto::ServerMessage& batch) {
    damage_.add_report(batch);
    if (!batch.partner_requests().empty()) links_.report_link_health(batch);
    for (proto::PartnerRequest& request : *batch.mutable_partner_requests()) {
      request.set_write_load(
          statistics_.get_loads().get_write_load(VolumeId{request.volume()}, runtime_.get_time()));
    }
  };
  return {.on_session_started = on_session_started,
          .on_message = [this](const auto& message) { handle_controller_message(message); },
          .on_silent_zone_disk = std::bind_front(&LinkTable::suspect_peer, &links_),
          .on_rejected = std::bind_front(&DiskService::reject_store, this),
          .complete_heartbeat = complete_heartbeat,
          .complete_batch = complete_batch,
          .on_revocations =
              [this](const proto::KeyRecords& records) {
                revocations_.handle_controller_records(records);
                revocation_archive_.handle_controller_records(records);
              }};
}

void DiskService::route_connection(std::unique_ptr<Connection> connection,
                                   const Frame& first_frame) {
  if (first_frame.type == FrameType::kClientHello) {
    clients_.accept_connection(std::move(connection), first_frame);
  } else if (first_frame.type == FrameType::kPeerHello && is_from_server(*connection)) {
    links_.accept_connection(std::move(connection), first_frame);
  }
}

void DiskService::handle_controller_message(const proto::ControllerMessage& message) {
  for (const auto& address : message.addresses()) {
    addresses_.update(address);
    runtime_.prefetch_address(address.address(), address.hint());
  }
  if (message.has_settings()) {
    links_.set_partners(message.settings().partners());
    scrubber_.set_rate_limit(
        divide_rounding_up(message.settings().scrub_bytes_per_second(), options_.loop_count));
    fill_sender_.set_feedback_enabled(!message.settings().is_latency_feedback_disabled());
    damage_.set_source_wait(1s * message.settings().server_wait_seconds());
    spare_space_.set_overcommit_enabled(message.settings().is_overcommit_enabled());
    is_recopy_paused_ = message.settings().is_recopy_paused();
    suspicion_.reset();
    if (message.settings().has_suspicion()) suspicion_ = message.settings().suspicion();
    test_load_.apply_settings(message.settings());
    update_fill_port();
  }
  for (const uint64_t disk : message.overdue_disks()) links_.probe_peer(DiskId{disk});
  replicas_.handle_controller_message(message);
  if (message.has_register_reply()) {
    revocation_archive_.set_cluster_id(control_.get_cluster_id());
    replicas_.get_scheduler().set_registered(true);
    replicas_.activate_all_replicas();
    schedule_poll();
  }
  for (const auto& view : message.views()) spare_space_.record_change(VolumeId{view.volume()});
  for (const auto& cancellation : message.fill_cancellations()) {
    fill_sender_.cancel_order(Epoch{cancellation.number()});
  }
  for (const auto& release : message.releases()) {
    const VolumeId volume{release.volume()};
    if (replicas_.release_copy(volume, Epoch{release.number()})) {
      fill_sender_.cancel_volume_orders(volume);
      spare_space_.record_change(volume);
    }
  }
  for (const auto& log : message.kept_logs()) repairer_.apply_kept_log(log);
  for (const auto& check : message.copy_checks()) copy_checker_.check_copy(check);
  for (const uint64_t id : message.copy_queries()) copy_reporter_.answer_query(VolumeId{id});
  if (message.has_path_query()) path_prober_.start_probes(message.path_query());
  if (message.has_gateway_query()) gateway_reporter_.answer_query(message.gateway_query());
  for (const uint64_t id : message.gateway_report_queries())
    gateway_reporter_.send_report(VolumeId{id});
  for (const auto& order : message.fill_orders()) fill_sender_.add_order(order);
  import_pacer_.handle_message(message);
  if (!message.has_rate_lease()) return;
  export_pacer_.apply_lease(message.rate_lease());
  if (fill_sender_.apply_lease(message.rate_lease())) control_.send_heartbeat();
}

void DiskService::run_periodic_work() {
  is_processor_busy_ = load_meter_.get_utilization() > kBusyUtilization;
  replicas_.get_scheduler().set_saturated(load_meter_.get_level() == LoadLevel::kSaturated);
  update_condition();
  // A disk that is too slow for its requests needs no further load.
  test_load_.set_disk_paused(
      control_.get_session() == 0 ||
      (condition_ != proto::CONDITION_HEALTHY && !statistics_.is_idle(runtime_.get_time())));
  spare_space_.update();
  update_fill_port();
  revocations_.update(runtime_.get_time(), control_.get_session() != 0);
  links_.update_connections(control_.get_round_trip());
  replicas_.activate_next_lineages();
  poll_sweep_.start_paced_sweep();
  control_.send_heartbeat();
  clients_.expire_sessions();
  export_pacer_.update_demand();
  copy_reporter_.send_reports_if_due();
  gateway_reporter_.send_reports_if_due();
  copy_checker_.send_durable_results();
  if (control_.is_accepted()) damage_.check_damage_if_due();
  const bool is_second_tick = ++tick_count_ % kTicksPerSecond == 0;
  // Otherwise a failover would discover each faulty idle disk by a prepare that times out.
  if ((tick_count_ % kTicksPerProbe == 0 || disk_monitor_.is_lagging()) &&
      !is_bug_seeded("idle_disk_is_not_probed")) {
    store_.probe_device();
  }
  if (!is_second_tick) return;

  revocation_archive_.visit_lost_records(
      [this](const proto::KeyRecords& records) { control_.send_revocations(records); });
  const LatencyHistogram& latencies = statistics_.finish_interval(runtime_.get_time());
  baseline_.record_interval(latencies, statistics_.get_written_bytes(),
                            fill_receiver_.update_sources() || fill_sender_.has_flows());
  fill_sender_.update_flows();
  acceptor_.close_silent_connections();
  fill_acceptor_.close_silent_connections();
  performance_.add_samples(read_performance_totals(), links_.take_samples());
  report_statistics();
}

PerformanceMeter::Totals DiskService::read_performance_totals() const {
  return {runtime_.get_time(), store_.get_device_times(), runtime_.get_busy_time(),
          statistics_.get_total_cost()};
}

void DiskService::update_fill_port() {
  fill_receiver_.update_gate(control_.get_session() != 0 && !is_recopy_paused_);
  if (!fill_receiver_.is_gate_open()) fill_acceptor_.close_all_connections();
}

void DiskService::report_statistics() {
  if (control_.get_session() == 0) return;
  proto::Statistics& report = *control_.get_batch().mutable_statistics();
  statistics_.write_report(report, repairer_.get_repaired_count(), runtime_.get_time());
  const Duration previous_busy_time = std::exchange(reported_busy_time_, runtime_.get_busy_time());
  const Duration interval = 1us * std::max<uint64_t>(report.interval_microseconds(), 1);
  report.set_event_loop_utilization(static_cast<float>(std::clamp(
      to_seconds(reported_busy_time_ - previous_busy_time) / to_seconds(interval), 0.0, 1.0)));
  report.set_processor_load(static_cast<float>(load_meter_.get_load()));
  report.set_disk_utilization(static_cast<float>(disk_scheduler_.measure_utilization()));
  for (const DiskId peer : links_.list_linked_peers()) report.add_linked_peers(to_integer(peer));
  if (auto performance = performance_.describe_performance())
    *report.mutable_performance() = std::move(*performance);
}

void DiskService::update_condition() {
  proto::ServerCondition condition =
      disk_monitor_.observe({.oldest_io_age = store_.get_oldest_io_age(),
                             .write_refusal_age = store_.get_write_refusal_age(),
                             .is_full = store_.get_space_usage().is_full},
                            runtime_.get_time());
  // A stopping server still serves, so that condition must not hide a disk that does not.
  if (is_stopping_ &&
      (to_health(condition) != Health::kUnreachable || is_bug_seeded("stopping_hides_hung_disk"))) {
    condition = proto::CONDITION_STOPPING;
  }
  if (condition == condition_) return;
  condition_ = condition;
  log_event(LogLevel::kWarning, "condition_changed", "condition={}",
            proto::ServerCondition_Name(condition));
  control_.send_heartbeat();
  links_.set_condition(condition);
  replicas_.activate_all_replicas();
  schedule_poll();
}

bool DiskService::try_claim_fill_space(VolumeId volume, uint64_t size_bytes) {
  spare_space_.record_write(volume, size_bytes);
  if (size_bytes == 0 || get_space_shortage() == SpaceShortage::kNone) return true;
  const VolumeView view = get_view(volume);
  return !view.has_member(store_.get_disk_id()) || view.is_reserved(store_.get_disk_id());
}

VolumeView DiskService::get_view(VolumeId volume) const {
  const auto found = replicas_.get_replicas().find(volume);
  if (found == replicas_.get_replicas().end()) return {};
  return found->second.get_view();
}

}  // namespace buddy
