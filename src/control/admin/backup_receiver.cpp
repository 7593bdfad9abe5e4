#include "control/admin/backup_receiver.h"

#include "common/log.h"
#include "rpc/range_codec.h"

namespace buddy {
namespace {

constexpr uint64_t kMaxBackupBytes = 1 * kGiB;
// Covers terms that only servers which are absent now have seen.
constexpr uint64_t kTermMargin = 1000;
// Identifiers continue from the restored term times this, so that two restores of one backup assign
// different ones.
constexpr uint64_t kVolumeIdsPerTerm = uint64_t{1} << 32;

}  // namespace

void BackupReceiver::handle_server_message(const proto::ServerMessage& message) {
  log_.check_position(message.registration().seen_position());
  highest_followed_term_ = std::max(highest_followed_term_, message.heartbeat().followed_term());
}

void BackupReceiver::handle_admin_request(ConnectionId connection,
                                          const proto::AdminRequest& request) {
  if (request.has_get_status()) {
    return connections_.send_message(connection, FrameType::kAdminReply, queries_.execute(request));
  }
  const Result<> result = receive_chunk(connection, request);
  const auto send_reply = [this, connection, id = request.request_id(), result] {
    send_admin_result(connections_, connection, id, result);
  };
  if (result && is_writing_) return log_.get_queue().call_when_applied(send_reply);
  send_reply();
}

Result<> BackupReceiver::receive_chunk(ConnectionId connection,
                                       const proto::AdminRequest& request) {
  if (!request.has_restore_backup() || is_writing_) {
    return make_error(ErrorCode::kFailedPrecondition, "the controllers {} a backup",
                      is_writing_ ? "are restoring" : "await the restore of");
  }
  const proto::BackupChunk& chunk = request.restore_backup();
  if (chunk.offset_bytes() == 0) {
    sender_ = connection;
    data_.clear();
  }
  if (connection != sender_ || chunk.offset_bytes() != data_.size() ||
      chunk.total_bytes() > kMaxBackupBytes ||
      data_.size() + chunk.data().size() > chunk.total_bytes()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "a chunk at offset {} of {} bytes does not continue the {} bytes received, or "
        "the backup exceeds {} bytes",
        chunk.offset_bytes(), chunk.total_bytes(), data_.size(), kMaxBackupBytes);
  }
  data_ += chunk.data();
  if (data_.size() < chunk.total_bytes()) return {};

  const Result<StateMachine> backup = load_snapshot(std::exchange(data_, {}));
  RETURN_IF_ERROR(backup);
  if (backup->get_state().cluster_id == 0) {
    return make_error(ErrorCode::kInvalidArgument, "the backup holds no cluster");
  }
  queue_state(backup->get_state(), request.request_id());
  is_writing_ = true;
  return {};
}

void BackupReceiver::queue_state(const ClusterState& backup, uint64_t request_id) {
  RecordQueue& queue = log_.get_queue();
  for (proto::LogEntry& entry : encode_fleet(backup)) {
    // The processes may have restarted since the backup.
    if (entry.has_put_disk()) entry.mutable_put_disk()->clear_incarnation();
    queue.add_entry(std::move(entry));
  }
  for (const auto& [id, volume] : backup.volumes) {
    proto::LogEntry entry;
    *entry.mutable_put_volume() = encode_volume(backup, volume);
    entry.mutable_put_volume()->set_is_unconfirmed(true);
    queue.add_entry(std::move(entry));
  }

  // The cluster entry comes last, so that an interrupted restore leaves no cluster.
  proto::LogEntry entry;
  entry.mutable_request()->set_id(request_id);
  proto::ClusterEntry& cluster = *entry.mutable_put_cluster() = encode_cluster(backup);
  cluster.set_restored_term(std::max({backup.term, log_.get_state().term,
                                      log_.get_highest_seen_term(), highest_followed_term_}) +
                            kTermMargin);
  cluster.set_is_restore_unconfirmed(true);
  cluster.set_last_volume_id(cluster.restored_term() * kVolumeIdsPerTerm);
  encode_ranges({{to_integer(backup.last_volume_id), cluster.last_volume_id()}},
                *cluster.mutable_unrecorded_volume_ids());
  log_event(LogLevel::kWarning, "backup_restored", "volumes={} backup_term={} restored_term={}",
            backup.volumes.size(), backup.term, cluster.restored_term());
  queue.add_entry(std::move(entry));
}

}  // namespace buddy
