#include "control/server_sessions.h"

#include "control/restore/view_codec.h"

namespace buddy {
namespace {

// Keeps a message far below the frame limit.
constexpr int kMaxViewsPerMessage = 10'000;
// A round over all sessions takes 0.8 s at most, well within a buddy's wait for its commit.
constexpr Duration kDeferredFlushInterval = 20ms;
constexpr size_t kDeferredFlushesPerRound = 40;
constexpr size_t kMinDeferredFlushCount = 20;
constexpr size_t kPacedViewCount = 2000;
constexpr Duration kPacedViewInterval = 5ms;
// In a large cluster, the paced views wait until the failovers after a takeover have committed.
constexpr Duration kPacedViewDelayPerVolume = 10us;
constexpr Duration kMaxPacedViewDelay = 1500ms;

}  // namespace

ServerSessions::ServerSessions(LeaderContext& context)
    : context_(context),
      flush_timer_(context.runtime.create_timer([this] { flush_outboxes(); })),
      deferred_timer_(context.runtime.create_timer([this] { flush_deferred_outboxes(); })),
      view_timer_(context.runtime.create_timer([this] { send_paced_views(); })) {}

ServerSessions::~ServerSessions() {
  for (const auto& [connection, disk] : disks_by_connection_) {
    context_.monitor.get_entry(*disk).status.has_session = false;
  }
}

void ServerSessions::open_session(const Disk& disk, ConnectionId connection, bool is_urgent) {
  close_session(disk);
  sessions_.resize(context_.state.disks.size());
  Session& session = *(sessions_[disk.index] = std::make_unique<Session>());
  session.connection = connection;
  disks_by_connection_[connection] = &disk;
  context_.monitor.get_entry(disk).status.has_session = true;
  get_outbox(disk).mutable_register_reply()->set_cluster_id(context_.state.cluster_id);
  if (is_urgent) {
    send_membership_views(disk);
    return;
  }
  session.needs_views = true;
  view_queue_.push_back(&disk);
  if (view_timer_->is_started()) return;
  const auto volume_count = static_cast<int64_t>(context_.state.volumes.size());
  view_timer_->start(std::min(kPacedViewDelayPerVolume * volume_count, kMaxPacedViewDelay));
}

void ServerSessions::close_session(const Disk& disk) {
  if (!has_session(disk)) return;
  disks_by_connection_.erase(get_connection(disk));
  sessions_[disk.index].reset();
  context_.monitor.get_entry(disk).status.has_session = false;
}

ConnectionId ServerSessions::get_connection(const Disk& disk) const {
  const bool exists = disk.index < sessions_.size() && sessions_[disk.index] != nullptr;
  return exists ? sessions_[disk.index]->connection : ConnectionId{};
}

const Disk* ServerSessions::find_disk(ConnectionId connection) const {
  const Disk* const* disk = disks_by_connection_.find(connection);
  return disk == nullptr ? nullptr : *disk;
}

proto::ControllerMessage& ServerSessions::get_outbox(const Disk& disk) {
  Session& session = *sessions_[disk.index];
  if (!std::exchange(session.is_listed, true)) {
    if (pending_indexes_.empty()) flush_timer_->start(0s);
    pending_indexes_.push_back(disk.index);
  }
  return session.outbox;
}

proto::ControllerMessage& ServerSessions::get_outbox_after_orders(const Disk& disk) {
  if (!sessions_[disk.index]->outbox.fill_orders().empty()) flush_outbox(*sessions_[disk.index]);
  return get_outbox(disk);
}

void ServerSessions::add_address(const Disk& recipient, DiskId named_disk) {
  sessions_[recipient.index]->addresses.add_address(context_.get_disk(named_disk),
                                                    get_outbox(recipient));
}

void ServerSessions::announce_address(const Disk& disk) {
  for (const auto& [connection, recipient] : disks_by_connection_) {
    AddressTracker& addresses = sessions_[recipient->index]->addresses;
    if (addresses.contains(disk)) addresses.add_address(disk, get_outbox(*recipient), true);
  }
}

void ServerSessions::send_view(const Disk& recipient, VolumeId id, const Volume* volume) {
  if (!has_session(recipient) || (volume != nullptr && volume->is_unconfirmed)) return;
  get_outbox(recipient);
  add_view(*sessions_[recipient.index], recipient.id, id, volume);
}

void ServerSessions::send_deferred_view(const Disk& recipient, const Volume& volume) {
  if (!has_session(recipient) || volume.is_unconfirmed) return;
  Session& session = *sessions_[recipient.index];
  add_view(session, recipient.id, volume.id, &volume);
  if (std::exchange(session.is_deferred, true)) return;
  deferred_indexes_.push_back(recipient.index);
  if (!deferred_timer_->is_started()) deferred_timer_->start(kDeferredFlushInterval);
}

void ServerSessions::add_view(Session& session, DiskId recipient, VolumeId id,
                              const Volume* volume) {
  if (session.outbox.views_size() >= kMaxViewsPerMessage) flush_outbox(session);
  const auto add_named_disk = [&](DiskId disk) {
    session.addresses.add_address(context_.get_disk(disk), session.outbox);
  };
  proto::VolumeView& view = *session.outbox.add_views();
  view.set_volume(to_integer(id));
  if (volume == nullptr) return;

  view.set_epoch(to_integer(volume->epoch));
  view.set_primary(to_integer(volume->primary));
  view.set_buddy(to_integer(volume->buddy));
  view.set_is_primary_complete(volume->is_complete(volume->primary));
  view.set_is_buddy_complete(volume->is_complete(volume->buddy));
  view.set_size_bytes(volume->size_bytes);
  view.set_is_partner_lost(volume->is_member(recipient) &&
                           volume->find_copy(volume->get_other_member(recipient)) == nullptr);
  encode_restore_fields(*volume, view);
  add_named_disk(volume->primary);
  add_named_disk(volume->buddy);
  for (const Copy& copy : volume->copies) {
    if (volume->is_member(copy.disk) || copy.coverage.empty()) continue;
    view.add_retained(to_integer(copy.disk));
    add_named_disk(copy.disk);
  }
}

void ServerSessions::flush_outboxes() {
  for (const uint32_t index : std::exchange(pending_indexes_, {})) {
    Session* session = sessions_[index].get();
    if (session != nullptr && std::exchange(session->is_listed, false)) flush_outbox(*session);
  }
}

void ServerSessions::flush_outbox(Session& session) {
  *session.outbox.mutable_position() = get_log_position(context_.state);
  context_.connections.send_message(session.connection, FrameType::kControllerMessage,
                                    session.outbox);
  session.outbox.Clear();
}

void ServerSessions::flush_deferred_outboxes() {
  size_t count =
      std::max(kMinDeferredFlushCount, disks_by_connection_.size() / kDeferredFlushesPerRound);
  for (; count > 0 && !deferred_indexes_.empty(); --count) {
    Session* session = sessions_[deferred_indexes_.front()].get();
    deferred_indexes_.pop_front();
    if (session == nullptr) continue;
    session->is_deferred = false;
    if (!session->outbox.views().empty()) flush_outbox(*session);
  }
  if (!deferred_indexes_.empty()) deferred_timer_->start(kDeferredFlushInterval);
}

size_t ServerSessions::send_membership_views(const Disk& disk) {
  for (const VolumeId id : disk.volumes) {
    const Volume* volume = context_.state.volumes.find(id);
    if (volume->is_member(disk.id)) send_view(disk, id, volume);
  }
  return disk.volumes.size();
}

void ServerSessions::send_paced_views() {
  for (size_t view_count = 0; view_count < kPacedViewCount && !view_queue_.empty();) {
    const Disk& disk = *view_queue_.front();
    view_queue_.pop_front();
    if (has_session(disk) && std::exchange(sessions_[disk.index]->needs_views, false)) {
      view_count += send_membership_views(disk);
    }
  }
  if (!view_queue_.empty()) view_timer_->start(kPacedViewInterval);
}

}  // namespace buddy
