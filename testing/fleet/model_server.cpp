#include "fleet/model_server.h"

#include <cmath>

#include "common/check.h"
#include "rpc/timing.h"

namespace buddy::fleet {

ModelServer::ModelServer(FleetModel& model, DiskId disk, proto::ServerDescription description,
                         std::vector<std::string> controller_addresses)
    : model_(model),
      disk_(disk),
      description_(std::move(description)),
      controller_addresses_(std::move(controller_addresses)),
      host_(model.get_world().add_host(description_.name())),
      tick_timer_(host_.create_timer([this] { run_tick(); })),
      batch_timer_(host_, [this] { send_batch(); }) {}

void ModelServer::start_process() {
  host_.restore_power();
  incarnation_ = host_.generate_random() | 1;
  const auto on_frame = [this](Frame& frame) {
    proto::ControllerMessage message;
    CHECK(frame.decode_message(message));
    handle_message(message);
  };
  connection_ = connect_controllers(host_, controller_addresses_, Credential{},
                                    {[this] { start_session(); }, on_frame});
  tick_timer_->start(model_.get_world().get_random().generate_between(0ms, kHeartbeatInterval));
}

void ModelServer::stop_process() {
  host_.lose_power();
  connection_.reset();
  tick_timer_->stop();
  is_accepted_ = false;
  flows_.clear();
  lease_number_ = 0;
}

void ModelServer::start_session() {
  ++session_count_;
  update_flows();
  flows_.clear();
  batch_.Clear();
  batch_timer_.reset();
  proto::ServerMessage message;
  *message.mutable_registration()->mutable_description() = description_;
  message.mutable_registration()->set_is_first(!is_accepted_);
  fill_heartbeat(*message.mutable_heartbeat());
  connection_->send_to_leader(FrameType::kServerMessage, message);
  next_report_time_ = next_full_report_time_ =
      model_.get_world().get_time() + add_jitter(host_, kFirstReportDelay);
  poll_volumes();
}

void ModelServer::run_tick() {
  tick_timer_->start(model_.get_scenario().heartbeat_interval);
  proto::ServerMessage message;
  fill_heartbeat(*message.mutable_heartbeat());
  connection_->send_to_leader(FrameType::kServerMessage, message);
  connection_->send_to_standbys(FrameType::kServerMessage, message);
  poll_volumes();
  if (model_.get_world().get_time() >= next_report_time_) report_copies();
}

void ModelServer::fill_heartbeat(proto::Heartbeat& heartbeat) {
  heartbeat.set_disk(to_integer(disk_));
  heartbeat.set_incarnation(incarnation_);
  heartbeat.set_sent_time(host_.get_time().time_since_epoch().count());
  heartbeat.set_lacks_leader(!connection_->has_session() || batch_timer_.is_awaiting_reply());
  heartbeat.set_used_bytes(used_bytes_);
  heartbeat.set_rate_lease_number(lease_number_);
}

void ModelServer::poll_volumes() {
  for (const VolumeId id : std::exchange(watched_volumes_, {})) {
    ModelVolume& volume = model_.get_volume(to_integer(id));
    if ((volume.proposal ? volume.proposal->proposer : volume.reporter) != disk_) continue;
    watched_volumes_.insert(id);
    model_.update_volume(volume);
  }
}

void ModelServer::report_copies() {
  const Duration now = model_.get_world().get_time();
  next_report_time_ = now + kReportInterval;
  const bool is_full_report = now >= next_full_report_time_;
  if (is_full_report) next_full_report_time_ = now + kFullReportInterval;
  for (const VolumeId id : is_full_report ? volumes_ : std::exchange(growing_volumes_, {})) {
    ModelVolume& volume = model_.get_volume(to_integer(id));
    ModelCopy& copy = *volume.find_copy(disk_);
    if (!copy.has_base_data) growing_volumes_.insert(id);
    volume.advance_log(now);
    const uint64_t stored_bytes = volume.get_stored_bytes(copy);
    used_bytes_ += stored_bytes - copy.reported_bytes;
    if (std::exchange(copy.reported_bytes, stored_bytes) == stored_bytes && !is_full_report)
      continue;
    proto::CopyReport& report = *get_control_batch().add_copy_reports();
    report.set_volume(to_integer(id));
    report.set_stored_bytes(stored_bytes);
    report.set_promise(copy.promise);
    report.set_last_sequence(static_cast<Sequence>(volume.last_sequence));
  }
}

void ModelServer::add_volume(VolumeId volume) {
  volumes_.insert(volume);
  growing_volumes_.insert(volume);
}

void ModelServer::erase_volume(VolumeId volume, uint64_t reported_bytes) {
  volumes_.erase(volume);
  growing_volumes_.erase(volume);
  used_bytes_ -= reported_bytes;
}

proto::ServerMessage& ModelServer::get_control_batch() {
  batch_timer_.start();
  return batch_;
}

uint64_t ModelServer::get_control_session() const {
  return is_accepted_ && connection_->has_session() ? session_count_ : 0;
}

void ModelServer::send_batch() {
  model_.get_counters().control_request_count += batch_.partner_requests_size();
  if (batch_.partner_requests_size() > 0) {
    for (const DiskId partner : peers_) {
      if (!model_.is_reported_reachable(disk_, partner)) {
        batch_.add_unreachable_peers(to_integer(partner));
      }
    }
  }
  if (is_accepted_) batch_timer_.record_sent_batch(batch_);
  if (is_accepted_) connection_->send_to_leader(FrameType::kServerMessage, batch_);
  batch_.Clear();
}

void ModelServer::handle_message(const proto::ControllerMessage& message) {
  batch_timer_.handle_message(message);
  if (message.has_register_reply()) {
    is_accepted_ = message.register_reply().outcome() == proto::REGISTRATION_ACCEPTED;
    poll_volumes();
  }
  if (message.has_settings()) {
    peers_.clear();
    for (const uint64_t partner : message.settings().partners()) peers_.insert(DiskId{partner});
    model_.get_load().set_feedback_enabled(!message.settings().is_latency_feedback_disabled());
  }
  for (const auto& view : message.views()) model_.handle_view(disk_, view);
  for (const auto& grant : message.grants()) model_.handle_grant(disk_, grant);
  for (const auto& refusal : message.refusals()) model_.handle_refusal(refusal);
  for (const auto& directive : message.directives()) model_.handle_directive(disk_, directive);
  for (const auto& cancellation : message.fill_cancellations()) {
    for (auto& [target, flow] : flows_) flow.cancel_order(cancellation.number());
  }
  for (const auto& release : message.releases()) model_.handle_release(disk_, release);
  for (const auto& order : message.fill_orders()) get_flow(DiskId{order.target()}).add_order(order);
  if (message.has_rate_lease()) handle_rate_lease(message.rate_lease());
}

void ModelServer::handle_rate_lease(const proto::RateLease& lease) {
  lease_number_ = lease.number();
  const std::map<DiskId, uint64_t> previous_rates = std::exchange(leased_rates_, {});
  for (const proto::FlowRate& rate : lease.flows()) {
    leased_rates_[DiskId{rate.target()}] = rate.bytes_per_second();
    get_flow(DiskId{rate.target()});
  }
  const MonotonicTime expiry(Duration(lease.heartbeat_time()) +
                             1ms * lease.duration_milliseconds());
  for (auto& [target, flow] : flows_) flow.set_lease(leased_rates_[target], expiry);
  const auto is_lowered = [&](const auto& entry) {
    return leased_rates_[entry.first] < entry.second;
  };
  if (std::ranges::any_of(previous_rates, is_lowered))
    fill_heartbeat(*get_control_batch().mutable_heartbeat());
}

ModelFlow& ModelServer::get_flow(DiskId target) {
  return flows_.try_emplace(target, model_, disk_, target).first->second;
}

void ModelServer::update_flows() {
  for (auto& [target, flow] : flows_) flow.update_progress();
}

void ModelServer::count_sent_bytes(bool is_full_copy, double size_bytes) {
  unreported_bytes_[is_full_copy ? 1 : 0] += size_bytes;
}

void ModelServer::offer_fills() {
  std::erase_if(flows_, [](const auto& entry) { return entry.second.is_idle(); });
  for (auto& [target, flow] : flows_) flow.offer_load();
}

void ModelServer::apply_load() {
  for (auto& [target, flow] : flows_) flow.apply_load();
  const auto [replay_bytes, full_copy_bytes] = std::exchange(unreported_bytes_, {});
  if (replay_bytes + full_copy_bytes == 0) return;
  proto::Statistics& statistics = *get_control_batch().mutable_statistics();
  statistics.set_replay_bytes(static_cast<uint64_t>(replay_bytes));
  statistics.set_full_copy_bytes(static_cast<uint64_t>(full_copy_bytes));
}

}  // namespace buddy::fleet
