#include "control/connection_table.h"

#include "common/log.h"

namespace buddy {
namespace {

constexpr Duration kAnnouncementInterval = 1s;
constexpr size_t kMaxConnectionCount = 200'000;
constexpr size_t kMaxUnsentBytes = 64 * kMiB;

}  // namespace

ConnectionTable::ConnectionTable(Runtime& runtime, const Credential& credential, Handlers handlers)
    : runtime_(runtime),
      credential_(credential),
      handlers_(std::move(handlers)),
      announcement_timer_(runtime.create_timer([this] { announce_leadership(); })),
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

void ConnectionTable::set_leadership(bool is_leader, uint64_t term) {
  leadership_.set_is_leader(is_leader);
  leadership_.set_term(term);
  announce_leadership();
}

void ConnectionTable::send_message(ConnectionId id, FrameType type,
                                   const google::protobuf::MessageLite& message) {
  const auto* entry = channels_.find(id);
  if (entry == nullptr) return;
  if ((*entry)->get_unsent_bytes() > kMaxUnsentBytes) return close(id, "send queue is full");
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
      runtime_, std::move(stream), credential_,
      {.on_ready = [this, id] { send_message(id, FrameType::kLeadership, leadership_); },
       .on_frame =
           [this, id](Frame& frame) {
             handlers_.on_frame(id, (*channels_.find(id))->get_peer_access(), frame);
           },
       .on_closed = [this, id](const Error& error) { close(id, error.message); }});
}

void ConnectionTable::announce_leadership() {
  for (const auto& [id, channel] : channels_) {
    if (channel->is_ready()) channel->send_message(FrameType::kLeadership, leadership_);
  }
  announcement_timer_->start(kAnnouncementInterval);
}

void ConnectionTable::report_closed_connections() {
  for (const ConnectionId id : std::exchange(closed_ids_, {})) handlers_.on_closed(id);
}

}  // namespace buddy
