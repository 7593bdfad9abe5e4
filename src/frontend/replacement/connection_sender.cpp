#include "frontend/replacement/connection_sender.h"

#include <algorithm>

namespace buddy {
namespace {

// An open may change the markers, so the state files stay here until the opens have finished. New
// clients wait meanwhile. This is the stall bound, so only an unavailable volume's opens exceed it.
constexpr Duration kOpenTimeout = 5s;
constexpr Duration kMinPollInterval = 100us;
constexpr Duration kMaxPollInterval = 20ms;

proto::AnnouncedGroup describe_group(const ConnectionGroup& group) {
  proto::AnnouncedGroup announced;
  announced.set_export_name(group.export_name);
  if (group.process) *announced.mutable_process() = encode_process(*group.process);
  announced.set_rollback_count(group.rollback_count);
  if (group.attachment) *announced.mutable_attachment() = *group.attachment;
  if (group.name.is_snapshot()) {
    const SnapshotInfo& info = dynamic_cast<const OpenSnapshot&>(*group.data).get_snapshot_info();
    announced.set_volume(to_integer(info.volume));
    announced.mutable_snapshot()->set_sequence(info.sequence);
    announced.mutable_snapshot()->set_id(get_export_identity(group.name.path, info).random_id);
  } else {
    announced.set_volume(to_integer(group.volume->get_info().id));
    announced.set_cluster_id(group.volume->get_info().cluster_id);
  }
  if (group.marker != nullptr && group.marker->state == MarkerTable::Marker::State::kInUse) {
    announced.set_marker_name(group.marker->record.export_name);
    announced.set_may_marker_client_return(group.marker->may_client_return);
  }
  return announced;
}

void send_acknowledgement(const ReplacementLink& link, uint64_t cluster_id, VolumeId volume,
                          const Acknowledgement& acknowledgement) {
  if (acknowledgement.generation == 0) return;
  ReplacementRecord record;
  proto::VolumeAcknowledgement& encoded = *record.message.mutable_acknowledgement();
  encoded.set_cluster_id(cluster_id);
  encoded.set_volume(to_integer(volume));
  encoded.set_epoch(to_integer(acknowledgement.epoch));
  encoded.set_sequence(acknowledgement.sequence);
  encoded.set_generation(acknowledgement.generation);
  link.send(std::move(record));
}

}  // namespace

ConnectionSender::ConnectionSender(GatewayContext& context, ReplacementLink link, Handlers handlers)
    : context_(context),
      link_(std::move(link)),
      handlers_(std::move(handlers)),
      start_time_(context.runtime.get_time()),
      timer_(context.runtime.create_timer([this] { poll_handshakes(); })) {
  context_.is_being_replaced = true;
  context_.client.close_route_cache();
  timer_->start(Duration::zero());
}

void ConnectionSender::handle_message(const proto::ReplacementMessage& message) {
  has_successor_started_ |= message.has_started();
  const auto entry = groups_.find(message.requested_group());
  if (entry == groups_.end()) return;
  does_successor_continue_migrations_ = message.continues_migrations();
  poll_group(entry->first);
}

void ConnectionSender::poll_handshakes() {
  for (TransferableConnection* connection : handlers_.list_handshakes()) {
    if (connection->is_quiescent()) try_transfer(*connection, 0);
  }
  if (!has_announced_ && context_.runtime.get_time() - start_time_ >= kOpenTimeout) {
    context_.opener.cancel_opens(
        {ErrorCode::kUnavailable, "the gateway has been replaced during this open; repeat it"});
  }
  if (!has_announced_ && !context_.opener.has_opens() && !context_.markers.is_loading()) {
    announce_groups();
  }
  if (has_successor_started_ && groups_.empty() && handlers_.list_handshakes().empty()) {
    return handlers_.on_finished();
  }
  timer_->start(get_poll_interval(start_time_));
}

void ConnectionSender::announce_groups() {
  has_announced_ = true;
  for (const auto& [key, acknowledgement] : context_.client.list_acknowledgements())
    send_acknowledgement(link_, key.first, key.second, acknowledgement);
  for (const std::shared_ptr<ConnectionGroup>& group : context_.groups.list_all_groups()) {
    const uint64_t id = groups_.size() + 1;
    ReplacementRecord record;
    *record.message.mutable_group() = describe_group(*group);
    record.message.mutable_group()->set_id(id);
    link_.send(std::move(record));
    groups_[id] = {.group = group,
                   .timer = context_.runtime.create_timer([this, id] { poll_group(id); })};
  }
  context_.markers.close_file(lifetime_.guard(handlers_.on_released));
}

bool ConnectionSender::try_suspend_group(PendingGroup& pending) {
  const std::vector<PeerConnection*> connections = pending.group->connections;
  const auto is_migrating = [](const PeerConnection* connection) {
    return connection->transferable != nullptr && connection->transferable->is_migrating();
  };
  if (!does_successor_continue_migrations_ && std::ranges::any_of(connections, is_migrating))
    return false;
  pending.suspension_time = context_.runtime.get_time();
  for (PeerConnection* connection : connections) {
    if (connection->transferable == nullptr) {
      connection->close_with_error("the gateway is being replaced");
    } else {
      connection->transferable->suspend_requests();
    }
  }
  return true;
}

void ConnectionSender::poll_group(uint64_t id) {
  PendingGroup& pending = groups_.at(id);
  if (!pending.suspension_time && !try_suspend_group(pending))
    return pending.timer->start(kMaxPollInterval);
  ConnectionGroup& group = *pending.group;
  const auto is_quiescent = [](const PeerConnection* connection) {
    return connection->transferable != nullptr && connection->transferable->is_quiescent();
  };
  if (std::ranges::all_of(group.connections, is_quiescent)) {
    for (PeerConnection* connection : std::vector(group.connections)) {
      try_transfer(*connection->transferable, id);
    }
  }
  if (group.state != ConnectionGroup::State::kEnded) {
    return pending.timer->start(get_poll_interval(pending.suspension_time.value()));
  }
  if (group.volume != nullptr) {
    const VolumeInfo info = group.volume->get_info();
    send_acknowledgement(link_, info.cluster_id, info.id, group.volume->get_acknowledgement());
  }
  ReplacementRecord record;
  proto::ReplacementMessage::GroupEnd& end = *record.message.mutable_group_end();
  end.set_group_id(id);
  end.set_is_broken(group.is_broken);
  end.set_delivery_start_generation(group.deliveries.start.generation);
  end.set_delivery_start_number(group.deliveries.start.number);
  link_.send(std::move(record));
  groups_.erase(id);
}

void ConnectionSender::try_transfer(TransferableConnection& connection, uint64_t group_id) {
  std::optional<ReplacementRecord> record = connection.try_transfer(link_.loop);
  if (!record) return;
  record->message.mutable_connection()->set_group_id(group_id);
  link_.send(std::move(*record));
}

Duration ConnectionSender::get_poll_interval(MonotonicTime start_time) const {
  return std::clamp((context_.runtime.get_time() - start_time) / 8, kMinPollInterval,
                    kMaxPollInterval);
}

}  // namespace buddy
