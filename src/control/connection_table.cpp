#include "control/connection_table.h"

#include "common/log.h"
#include "rpc/rights.h"

namespace buddy {
namespace {

constexpr Duration kAnnouncementInterval = 1s;
// One burst to thousands of connections would delay the packets to etcd behind it.
constexpr Duration kMinAnnouncementSliceInterval = 20ms;
// A refused daemon tries again within this time.
constexpr Duration kRefusalLifetime = 5s;
constexpr size_t kMaxConnectionCount = 200'000;

}  // namespace

ConnectionTable::ConnectionTable(Runtime& runtime, const Credential& credential, Handlers handlers)
    : runtime_(runtime),
      credential_(credential),
      handlers_(std::move(handlers)),
      throttle_(runtime, {std::bind_front(&ConnectionTable::deliver_frame, this),
                          std::bind_front(&ConnectionTable::set_receive_paused, this)}),
      announcement_timer_(runtime.create_timer([this] { repeat_announcement(); })),
      close_timer_(runtime.create_timer([this] { report_closed_connections(); })) {
  announcement_timer_->start(kAnnouncementInterval);
}

Result<> ConnectionTable::listen(const std::string& address) {
  auto listener = runtime_.listen(
      address, [this](std::unique_ptr<Stream> stream) { accept_stream(std::move(stream)); });
  RETURN_IF_ERROR(listener);
  listener_ = std::move(*listener);
  return {};
}

void ConnectionTable::set_leadership(bool is_leader, uint64_t term,
                                     const std::function<bool(ConnectionId)>& is_deferred) {
  leadership_.set_is_leader(is_leader);
  leadership_.set_term(term);
  deferred_ids_.clear();
  for (const auto& [id, channel] : channels_) {
    if (is_deferred(id)) {
      deferred_ids_.insert(id);
    } else {
      announce_leadership(*channel);
    }
  }
}

std::string ConnectionTable::get_version_refusal() const {
  return runtime_.get_time() - version_refusal_time_ < kRefusalLifetime ? version_refusal_ : "";
}

void ConnectionTable::enforce_keys(const KeyTable& keys) {
  proto::KeyRecords records = keys.encode_revocations();
  if (keys.has_revocations(signed_revocations_) && revocations_.has_revocations(records)) return;
  revocations_ = {};
  revocations_.merge(records);
  sign_records(*get_own_key(), records);
  signed_revocations_ = std::move(records);

  std::vector<ConnectionId> revoked_ids;
  for (const auto& [id, channel] : channels_) {
    if (!channel->is_ready()) continue;
    if (revocations_.is_revoked(channel->get_peer())) {
      revoked_ids.push_back(id);
      continue;
    }
    if (revocations_.is_retired(channel->get_authentication().cluster_key_id))
      channel->reauthenticate_peer();
    if (has_right(channel->get_peer(), Right::kActAsServer)) announce_revocations(*channel);
  }
  for (const ConnectionId id : revoked_ids) close(id, "its key has been revoked");
}

void ConnectionTable::visit_ready_channels(const std::function<void(Channel&)>& visit) {
  for (const auto& [id, channel] : channels_) {
    if (channel->is_ready()) visit(*channel);
  }
}

void ConnectionTable::send_message(ConnectionId id, FrameType type,
                                   const google::protobuf::MessageLite& message) {
  const auto* entry = channels_.find(id);
  if (entry == nullptr) return;
  if ((*entry)->is_send_queue_full()) return close(id, "send queue is full");
  if (deferred_ids_.erase(id) != 0) announce_leadership(**entry);
  (*entry)->send_message(type, message);
}

void ConnectionTable::close(ConnectionId id, std::string_view reason) {
  log_event(LogLevel::kDebug, "control_connection_closed", "connection={} reason=\"{}\"", id,
            reason);
  if (channels_.find(id) == nullptr) return;
  channels_.erase(id);
  closed_ids_.push_back(id);
  close_timer_->start(0s);
}

void ConnectionTable::accept_stream(std::unique_ptr<Stream> stream) {
  if (channels_.size() >= kMaxConnectionCount) return;
  const ConnectionId id = last_id_ = ConnectionId{to_integer(last_id_) + 1};
  channels_[id] = accept_channel(
      runtime_, std::move(stream), credential_, Service::kController,
      {.on_ready = [this, id] { announce_revocations(**channels_.find(id)); },
       .on_frame = [this, id](Frame& frame) { throttle_.handle_frame(id, get_peer(id), frame); },
       .on_closed =
           [this, id](const Error& error) {
             if (error.code == kVersionMismatchCode) {
               version_refusal_ = error.message;
               version_refusal_time_ = runtime_.get_time();
             }
             if (error.code == ErrorCode::kUnauthenticated)
               log_event(LogLevel::kWarning, "connection_refused", "error=\"{}\"", error.message);
             close(id, error.message);
           },
       .admit_peer =
           [this](const Authentication& peer) {
             return revocations_.check_key(peer.principal, peer.cluster_key_id).and_then([&] {
               return check_peer_version(peer);
             });
           }});
}

void ConnectionTable::deliver_frame(ConnectionId id, Frame& frame) {
  const auto* channel = channels_.find(id);
  if (channel == nullptr) return;
  const Principal& peer = (*channel)->get_peer();
  if (may_send_to_controller(peer, frame.type)) return handlers_.on_frame(id, peer, frame);
  log_event(LogLevel::kWarning, "request_denied", "key={} frame_type={}", peer.name, frame.type);
  close(id, "its key may not send that frame");
}

void ConnectionTable::set_receive_paused(ConnectionId id, bool is_paused) {
  if (const auto* channel = channels_.find(id)) (*channel)->set_receive_paused(is_paused);
}

void ConnectionTable::announce_leadership(Channel& channel) {
  if (channel.is_ready()) channel.send_message(FrameType::kLeadership, leadership_);
}

void ConnectionTable::announce_revocations(Channel& channel) {
  proto::Leadership leadership = leadership_;
  if (has_right(channel.get_peer(), Right::kActAsServer))
    *leadership.mutable_revocations() = signed_revocations_;
  channel.send_message(FrameType::kLeadership, leadership);
}

// The position in the round follows the clock, so that late timers do not lengthen the round.
void ConnectionTable::repeat_announcement() {
  const MonotonicTime now = runtime_.get_time();
  const Duration interval_per_channel =
      kAnnouncementInterval / std::max<size_t>(channels_.size(), 1);
  announcement_time_ = std::max(announcement_time_, now - kAnnouncementInterval);
  for (; announcement_time_ <= now && channels_.size() > 0;
       announcement_time_ += interval_per_channel) {
    auto entry = channels_.upper_bound(last_announced_id_);
    if (entry == channels_.end()) entry = channels_.begin();
    last_announced_id_ = entry->first;
    announce_leadership(*entry->second);
  }
  announcement_timer_->start(std::max(interval_per_channel, kMinAnnouncementSliceInterval));
}

void ConnectionTable::set_cluster_version(ClusterVersion version) {
  if (std::exchange(cluster_version_, version) == version) return;
  for (const ConnectionId id : list_outdated_peers(version))
    close(id, "the peer does not support the cluster version");
}

std::vector<ConnectionId> ConnectionTable::list_outdated_peers(ClusterVersion version) const {
  std::vector<ConnectionId> ids;
  for (const auto& [id, channel] : channels_) {
    if (channel->is_ready() && channel->get_authentication().peer_versions.max < version)
      ids.push_back(id);
  }
  return ids;
}

Result<> ConnectionTable::check_peer_version(const Authentication& peer) const {
  if (peer.peer_versions.max >= cluster_version_) return {};
  return make_error(kVersionMismatchCode,
                    "the cluster version is {}, but the connecting release supports at most {}: a "
                    "finalized upgrade cannot be taken back",
                    cluster_version_, peer.peer_versions.max);
}

void ConnectionTable::report_closed_connections() {
  for (const ConnectionId id : std::exchange(closed_ids_, {})) handlers_.on_closed(id);
}

}  // namespace buddy
