#include "server/control_session.h"

#include <algorithm>
#include <cstring>

#include "common/log.h"
#include "common/seeded_bug.h"

namespace buddy {
namespace {

constexpr Duration kRegistrationRetryDelay = 1s;
// A new term is saved at once, a new index at most this often.
constexpr Duration kSaveInterval = 10s;

}  // namespace

ControlSession::ControlSession(Runtime& runtime, const ServerOptions& options, Store& store,
                               Handlers handlers)
    : runtime_(runtime),
      options_(options),
      store_(store),
      handlers_(std::move(handlers)),
      incarnation_(runtime.generate_random() | 1),
      batch_timer_(runtime, [this] { send_batch(); }),
      registration_timer_(runtime.create_timer([this] { send_registration(); })),
      connection_(connect_controllers(
          runtime, options.controller_addresses, options.credential,
          {.on_session_started = [this] { start_session(); },
           .on_frame = [this](Frame& frame) { handle_frame(frame); },
           .on_standby_frame = [this](Frame& frame) { handle_standby_frame(frame); },
           .on_revocations = std::bind_front(&ControlSession::handle_revocations, this)})) {
  record_ = load_record(store);
}

ControlSession::DurableRecord ControlSession::load_record(const Store& store) {
  DurableRecord record;
  const std::string& bytes = store.get_owner_record();
  std::memcpy(static_cast<void*>(&record), bytes.data(), std::min(bytes.size(), sizeof(record)));
  return record;
}

uint64_t ControlSession::get_session() const {
  return is_accepted_ && !is_refused_ && connection_->has_session() ? session_count_ : 0;
}

proto::ServerMessage& ControlSession::get_batch() {
  batch_timer_.start();
  return batch_;
}

void ControlSession::expedite_batch() {
  batch_timer_.expedite();
}

void ControlSession::send_heartbeat() {
  remember_announced_index();
  proto::ServerMessage message;
  fill_heartbeat(*message.mutable_heartbeat());
  connection_->send_to_leader(FrameType::kServerMessage, message);
  connection_->send_to_standbys(FrameType::kServerMessage, message);
}

void ControlSession::fill_heartbeat(proto::Heartbeat& heartbeat) {
  heartbeat.set_disk(to_integer(store_.get_disk_id()));
  heartbeat.set_incarnation(incarnation_);
  heartbeat.set_lacks_leader(!connection_->has_session() || batch_timer_.is_awaiting_reply());
  heartbeat.set_sent_time(runtime_.get_time().time_since_epoch().count());
  heartbeat.set_durable_position(store_.get_durable_position());
  heartbeat.set_used_bytes(store_.get_space_usage().used_bytes);
  heartbeat.set_followed_term(connection_->get_term());
  handlers_.complete_heartbeat(heartbeat);
}

void ControlSession::start_session() {
  ++session_count_;
  is_refused_ = false;
  batch_.Clear();
  batch_timer_.reset();
  registration_timer_->stop();
  handlers_.on_session_started();
  send_registration();
}

void ControlSession::send_registration() {
  proto::ServerMessage message;
  proto::Register& registration = *message.mutable_registration();
  proto::ServerDescription& description = *registration.mutable_description();
  description.set_name(options_.name);
  description.set_loop_index(options_.loop_index);
  description.set_loop_count(options_.loop_count);
  description.set_zone(options_.zone);
  description.set_rack(options_.rack);
  description.set_physical_host(options_.physical_host);
  description.set_newest_cluster_version(runtime_.get_versions().max);
  description.set_address(options_.address);
  description.set_fill_address(options_.fill_address);
  description.set_capacity_bytes(store_.get_space_usage().capacity_bytes);
  description.set_mount_point(options_.mount_point);
  registration.set_stored_incarnation(record_.incarnation);
  for (const VolumeId volume : store_.list_copies()) {
    const CopyState& copy = *store_.find_copy(volume);
    if (copy.is_truncated) registration.add_truncated_volumes(to_integer(volume));
  }
  registration.set_is_first(!is_accepted_);
  registration.set_cluster_id(record_.cluster_id);
  registration.set_seen_cluster_version(static_cast<ClusterVersion>(record_.cluster_version));
  registration.set_start_epoch(start_epoch_);
  if (record_.capacity_bytes == 0)
    registration.set_unchecked_capacity_bytes(store_.get_space_usage().capacity_bytes);
  registration.set_is_empty_start(record_.is_empty_start != 0);
  *registration.mutable_seen_position() = get_seen_position();
  fill_heartbeat(*message.mutable_heartbeat());
  connection_->send_to_leader(FrameType::kServerMessage, message);
}

void ControlSession::send_batch() {
  if (get_session() != 0) {
    handlers_.complete_batch(batch_);
    batch_timer_.record_sent_batch(batch_);
    connection_->send_to_leader(FrameType::kServerMessage, batch_);
  }
  batch_.Clear();
}

void ControlSession::handle_frame(const Frame& frame) {
  proto::ControllerMessage message;
  if (frame.type != FrameType::kControllerMessage || !frame.decode_message(message)) {
    return log_event(LogLevel::kWarning, "controller_frame_invalid", "type={}", frame.type);
  }
  // After a restart, a deposed leader may be the first to answer.
  const bool is_deposed = connection_->get_term() < record_.term;
  if (message.has_register_reply() &&
      (!is_deposed || message.register_reply().outcome() == proto::REGISTRATION_REFUSED)) {
    handle_register_reply(message.register_reply());
  }
  if (is_deposed || get_session() == 0) return;
  remember_position(message);
  if (message.has_settings()) enable_cluster_version(message.settings().cluster_version());
  batch_timer_.handle_message(message);
  for (const uint64_t disk : message.silent_zone_disks())
    handlers_.on_silent_zone_disk(DiskId{disk}, connection_->get_sender_index());
  handlers_.on_message(message);
}

void ControlSession::handle_standby_frame(const Frame& frame) {
  proto::ControllerMessage message;
  if (frame.type != FrameType::kControllerMessage || !frame.decode_message(message)) return;
  for (const uint64_t disk : message.silent_zone_disks())
    handlers_.on_silent_zone_disk(DiskId{disk}, connection_->get_sender_index());
  // A message with a position is from a deposed leader, whose view of the heartbeats is suspect.
  if (message.overdue_disks().empty() || message.has_position() || get_session() == 0) return;
  // No other field may take effect without the leader.
  proto::ControllerMessage ping_request;
  ping_request.mutable_overdue_disks()->Swap(message.mutable_overdue_disks());
  handlers_.on_message(ping_request);
}

void ControlSession::handle_register_reply(const proto::RegisterReply& reply) {
  is_refused_ = reply.outcome() != proto::REGISTRATION_ACCEPTED;
  if (reply.outcome() == proto::REGISTRATION_DISK_RETIRED) {
    return handlers_.on_rejected(StoreDisposal::kQuarantine, reply.message());
  }
  if (reply.outcome() == proto::REGISTRATION_FENCED) {
    return handlers_.on_rejected(StoreDisposal::kReopen, reply.message());
  }
  if (is_refused_) {
    log_event(LogLevel::kError, "registration_refused", "reason=\"{}\"", reply.message());
    return registration_timer_->start(add_jitter(runtime_, kRegistrationRetryDelay));
  }
  if (store_.needs_conversion())
    return handlers_.on_rejected(StoreDisposal::kConvert, "the leader has admitted this server");
  start_epoch_ = reply.start_epoch();
  const uint64_t is_empty_start = reply.is_empty_start() ? 1 : 0;
  if (std::exchange(record_.is_empty_start, is_empty_start) != is_empty_start && is_accepted_)
    save_record();
  if (std::exchange(is_accepted_, true)) return;
  log_event(LogLevel::kInfo, "registration_accepted", "disk={:016x} term={}", store_.get_disk_id(),
            connection_->get_term());
  // The first change of this process, so every later state of the store names it.
  record_.cluster_id = reply.cluster_id();
  record_.incarnation = incarnation_;
  record_.capacity_bytes = options_.capacity_bytes;
  save_record();
}

// A controller has the log of another cluster if an operator has restored the wrong backup.
void ControlSession::handle_revocations(uint64_t cluster_id,
                                        const proto::KeyRecords& records) const {
  if (!handlers_.on_revocations) return;  // A store that awaits its admission serves nobody.
  if (cluster_id == 0 || record_.cluster_id == 0 || cluster_id == record_.cluster_id)
    handlers_.on_revocations(records);
}

void ControlSession::enable_cluster_version(ClusterVersion version) {
  // The leader is about to close the connection of a process that lacks the version.
  if (version > runtime_.get_versions().max) return;
  store_.enable_cluster_version(is_bug_seeded("store_is_converted_before_finalization")
                                    ? runtime_.get_versions().max
                                    : version);
  if (version >= kTestVersion)
    connection_->send_to_leader(FrameType::kTestReport, proto::TestReport());
}

void ControlSession::remember_position(const proto::ControllerMessage& message) {
  const proto::LogPosition& position = message.position();
  const bool is_new_term = position.term() > record_.term;
  if (std::pair(position.term(), position.index()) > std::pair(record_.term, record_.index)) {
    record_.term = position.term();
    record_.index = position.index();
    record_.term_nonce = position.term_nonce();
    is_position_saved_ = false;
  }
  const bool is_new_version = message.settings().cluster_version() > record_.cluster_version;
  if (is_new_version) {
    record_.cluster_version = message.settings().cluster_version();
    is_position_saved_ = false;
  }
  // A log from before a view or a release would misjudge the copies. Those write to the store
  // anyway.
  const bool is_decisive =
      is_new_term || is_new_version || !message.views().empty() || !message.releases().empty();
  if (is_position_saved_) return;
  if (is_bug_seeded("view_at_known_position_is_not_saved")) is_position_saved_ = true;
  if (is_decisive || runtime_.get_time() >= next_save_time_) save_record();
}

// An idle server gets no message with a position, and could then not reveal a rollback of the log.
void ControlSession::remember_announced_index() {
  if (get_session() == 0 || connection_->get_term() != record_.term ||
      connection_->get_log_index() <= record_.index ||
      is_bug_seeded("idle_server_learns_no_position")) {
    return;
  }
  record_.index = connection_->get_log_index();
  is_position_saved_ = false;
}

proto::LogPosition ControlSession::get_seen_position() const {
  proto::LogPosition position;
  position.set_term(record_.term);
  position.set_index(record_.index);
  position.set_term_nonce(record_.term_nonce);
  return position;
}

void ControlSession::save_scrub_position(ScrubPosition position) {
  record_.scrub_position = position;
  save_record();
}

void ControlSession::save_record() {
  is_position_saved_ = true;
  next_save_time_ = runtime_.get_time() + kSaveInterval;
  store_.set_owner_record({reinterpret_cast<const char*>(&record_), sizeof(record_)});
}

}  // namespace buddy
