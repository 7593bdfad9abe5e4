#include "control/membership/server_sessions.h"

#include "control/lineage/lineage_queries.h"
#include "control/state/view_codec.h"
#include "health/stall_bound.h"

namespace buddy {
namespace {

// Keeps a message far below the frame limit.
constexpr int kMaxViewsPerMessage = 10'000;
// In a zone outage, the reports that follow this many registrations wait so long that their
// senders would repeat them. So the reply announces a mass failover, which the views can end.
constexpr size_t kMassRegistrationCount = 1500;
// In a mass failover, all servers together then send at most 50,000 batches per second.
constexpr Duration kBatchDelayPerDisk = 20us;

}  // namespace

ServerSessions::ServerSessions(LeaderContext& context)
    : context_(context), flush_timer_(context.runtime.create_timer([this] { flush_outboxes(); })) {}

void ServerSessions::open_session(const Disk& disk, ConnectionId connection, bool is_urgent) {
  close_session(disk);
  sessions_.resize(context_.state.disks.size());
  Session& session = *(sessions_[disk.index] = std::make_unique<Session>());
  session.disk = &disk;
  session.connection = connection;
  disks_by_connection_[connection] = &disk;
  const ClusterState& state = context_.state;
  proto::RegisterReply& reply = *get_outbox(disk).mutable_register_reply();
  reply.set_cluster_id(state.cluster_id);
  reply.set_start_epoch(to_integer(disk.start_epoch));
  reply.set_is_empty_start(state.is_restore_unconfirmed &&
                           disk.empty_start_term > state.restored_term);
  if (is_urgent) {
    send_membership_views(disk);
    return;
  }
  const DiskStatus& status = context_.monitor.get_status(disk);
  if (!status.loss_times.empty() && context_.runtime.get_time() < status.change_time + kStallBound)
    send_missed_views(disk);
  get_outbox(disk).set_is_mass_failover(disks_by_connection_.size() > kMassRegistrationCount);
  context_.work.push_task(WorkClass::kBackground, [this, &disk, connection] {
    return get_connection(disk) == connection ? send_membership_views(disk) : 0;
  });
}

void ServerSessions::close_session(const Disk& disk) {
  if (!has_session(disk)) return;
  disks_by_connection_.erase(get_connection(disk));
  sessions_[disk.index].reset();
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
  if (session.outbox == nullptr) {
    session.outbox = arena_.create_message<proto::ControllerMessage>();
    if (pending_indexes_.empty()) flush_timer_->start(0s);
    pending_indexes_.push_back(disk.index);
  }
  return *session.outbox;
}

proto::ControllerMessage& ServerSessions::get_outbox_after_orders(const Disk& disk) {
  if (!get_outbox(disk).fill_orders().empty()) flush_outbox(*sessions_[disk.index]);
  return get_outbox(disk);
}

void ServerSessions::add_address(const Disk& recipient, DiskId named_disk) {
  sessions_[recipient.index]->addresses.add_address(context_.runtime, context_.get_disk(named_disk),
                                                    get_outbox(recipient));
}

void ServerSessions::announce_address(const Disk& disk) {
  for (const auto& [connection, recipient] : disks_by_connection_) {
    AddressTracker& addresses = sessions_[recipient->index]->addresses;
    if (addresses.contains(disk))
      addresses.add_address(context_.runtime, disk, get_outbox(*recipient), true);
  }
}

void ServerSessions::send_view(const Disk& recipient, VolumeId id, const Volume* volume) {
  if (!has_session(recipient) || (volume != nullptr && volume->is_unconfirmed)) return;
  if (get_outbox(recipient).views_size() >= kMaxViewsPerMessage)
    flush_outbox(*sessions_[recipient.index]);
  proto::VolumeView& view = *get_outbox(recipient).add_views();
  view.set_volume(to_integer(id));
  if (volume == nullptr) return;

  view.set_epoch(to_integer(volume->epoch));
  view.set_primary(to_integer(volume->primary));
  view.set_buddy(to_integer(volume->buddy));
  view.set_is_primary_complete(volume->is_complete(volume->primary));
  view.set_is_buddy_complete(volume->is_complete(volume->buddy));
  view.set_size_bytes(volume->size_bytes);
  view.set_is_partner_lost(volume->is_member(recipient.id) &&
                           volume->find_copy(volume->get_other_member(recipient.id)) == nullptr);
  encode_restore_fields(*volume, view);
  if (view.lineage().has_parent())
    view.mutable_lineage()->set_is_parent_deleted(
        is_parent_snapshot_deleted(context_.state, *volume));
  view.set_has_diverged(recipient.has_diverged_copy(id));
  add_address(recipient, volume->primary);
  add_address(recipient, volume->buddy);
  for (const Copy& copy : volume->copies) {
    if (volume->is_member(copy.disk) || copy.coverage.empty()) continue;
    if (const Disk& disk = context_.get_disk(copy.disk); disk.is_unverified(*volume)) {
      add_irregular_copy(copy, view).set_watermark_limit(disk.watermark_limits.at(id));
      continue;
    }
    view.add_retained(to_integer(copy.disk));
    add_address(recipient, copy.disk);
  }
  for (const Copy& copy : volume->lost_copies) {
    proto::CopyCoverage& lost = add_irregular_copy(copy, view);
    lost.set_is_lost(true);
    if (const Disk& disk = context_.get_disk(copy.disk); disk.is_unverified(*volume))
      lost.set_watermark_limit(disk.watermark_limits.at(id));
  }
  for (const Disk* disk : context_.state.list_limited_disks(id)) {
    const Sequence limit = disk->watermark_limits.at(id);
    if (limit == kMaxSequence || disk->volumes.contains(id) || disk->lost_volumes.contains(id))
      continue;
    proto::CopyCoverage& unrecorded = *view.add_unrecorded_copies();
    unrecorded.set_disk(to_integer(disk->id));
    unrecorded.set_watermark_limit(limit);
  }
}

void ServerSessions::announce_deleted_parent(VolumeId parent) {
  const ClusterState& state = context_.state;
  for (auto entry = state.clones.lower_bound({parent, VolumeId{}});
       entry != state.clones.end() && entry->first == parent; ++entry) {
    const Volume& clone = *state.volumes.find(entry->second);
    if (is_parent_snapshot_deleted(state, clone))
      send_view(context_.get_disk(clone.primary), clone.id, &clone);
  }
}

void ServerSessions::announce_deleted_snapshots(const Disk& recipient, const Volume& volume) {
  // CopyVerifier needs the stored view of an unverified copy.
  if (volume.get_lineage().decided_sequence() != 0 && !volume.is_member(recipient.id) &&
      context_.monitor.get_status(recipient).condition == proto::CONDITION_FULL_DISK &&
      !recipient.is_unverified(volume)) {
    send_view(recipient, volume.id, &volume);
  }
}

void ServerSessions::defer_view(const Disk& recipient, VolumeId id) {
  if (!has_session(recipient)) return;
  std::vector<VolumeId>& ids = sessions_[recipient.index]->deferred_volumes;
  ids.push_back(id);
  if (ids.size() > 1) return;
  context_.work.push_task(WorkClass::kBackground, [this, &recipient] {
    return has_session(recipient) ? send_deferred_views(recipient) : 0;
  });
}

void ServerSessions::flush_outboxes() {
  for (const uint32_t index : std::exchange(pending_indexes_, {})) {
    Session* session = sessions_[index].get();
    if (session != nullptr && session->outbox != nullptr) flush_outbox(*session);
  }
  arena_.release_messages();
}

void ServerSessions::flush_outbox(Session& session) {
  *session.outbox->mutable_position() = get_log_position(context_.state);
  if (context_.work.is_mass_failover()) session.outbox->set_is_mass_failover(true);
  if (session.outbox->is_mass_failover()) {
    session.outbox->set_batch_delay_microseconds(
        static_cast<uint32_t>(kBatchDelayPerDisk / 1us * context_.monitor.get_reachable_count()));
  }
  if (const auto& entry = context_.monitor.get_entry(*session.disk); entry.status.is_reachable) {
    session.outbox->set_echoed_time(entry.status.heartbeat_sent_time +
                                    (context_.runtime.get_time() - entry.receive_time).count());
  }
  context_.connections.send_message(session.connection, FrameType::kControllerMessage,
                                    *std::exchange(session.outbox, nullptr));
}

// The disk would otherwise ask for a partner for each volume that has replaced it.
void ServerSessions::send_missed_views(const Disk& disk) {
  for (const VolumeId id : disk.volumes) {
    const Volume& volume = *context_.state.volumes.find(id);
    // CopyVerifier needs the stored view of an unverified copy, and of one from before a restore.
    if (!volume.is_member(disk.id) && !disk.is_unverified(volume) &&
        volume.epoch != volume.confirmed_epoch) {
      send_view(disk, id, &volume);
    }
  }
}

size_t ServerSessions::send_membership_views(const Disk& disk) {
  for (const VolumeId id : disk.volumes) {
    const Volume* volume = context_.state.volumes.find(id);
    if (volume->is_member(disk.id)) send_view(disk, id, volume);
    announce_deleted_snapshots(disk, *volume);
  }
  return disk.volumes.size();
}

size_t ServerSessions::send_deferred_views(const Disk& disk) {
  const std::vector<VolumeId> ids = std::exchange(sessions_[disk.index]->deferred_volumes, {});
  for (const VolumeId id : ids) {
    const Volume* volume = context_.state.volumes.find(id);
    if (volume != nullptr && !disk.is_unverified(*volume)) send_view(disk, id, volume);
  }
  return ids.size();
}

}  // namespace buddy
