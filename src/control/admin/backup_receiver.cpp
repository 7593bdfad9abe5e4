#include "control/admin/backup_receiver.h"

#include "common/log.h"
#include "control/admin/audit_log.h"
#include "control/restore/restored_cluster.h"

namespace buddy {
namespace {

constexpr uint64_t kMaxBackupBytes = 1 * kGiB;

}  // namespace

BackupReceiver::BackupReceiver(Runtime& runtime, ReplicatedLog& log, ConnectionTable& connections,
                               QueryService& queries)
    : runtime_(runtime),
      log_(log),
      connections_(connections),
      queries_(queries),
      reconnect_deadline_(runtime.get_time() + kReconnectTimeout),
      write_timer_(runtime.create_timer([this] { write_backup(); })) {}

void BackupReceiver::handle_server_message(const proto::ServerMessage& message) {
  log_.check_position(message.registration().seen_position());
}

void BackupReceiver::handle_admin_request(ConnectionId connection,
                                          const proto::AdminRequest& request) {
  if (request.has_get_status()) {
    return connections_.send_message(connection, FrameType::kAdminReply, queries_.execute(request));
  }
  // The last chunk is repeated in each new session.
  if (backup_ && request.request_id() == request_id_) {
    sender_ = connection;
    return;
  }
  const Result<> result = receive_chunk(connection, request);
  if (!result || !backup_)
    send_admin_result(connections_, connection, request.request_id(), result);
}

Result<> BackupReceiver::receive_chunk(ConnectionId connection,
                                       const proto::AdminRequest& request) {
  if (!request.has_restore_backup() || backup_) {
    return make_error(ErrorCode::kFailedPrecondition, "the controllers {} a backup",
                      backup_ ? "are restoring" : "await the restore of");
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

  Result<StateMachine> backup =
      load_snapshot(std::exchange(data_, {}), runtime_.get_versions().max);
  RETURN_IF_ERROR(backup);
  if (backup->get_state().cluster_id == 0) {
    return make_error(ErrorCode::kInvalidArgument, "the backup holds no cluster");
  }
  if (const CellId cell = backup->get_state().get_cell(); cell != log_.get_options().cell) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the backup is that of cell {}, but these controllers belong to cell {}",
                      cell, log_.get_options().cell);
  }
  log_admin_change(request, {});
  backup_ = std::move(*backup);
  request_id_ = request.request_id();
  write_timer_->start(std::max<Duration>(reconnect_deadline_ - runtime_.get_time(), 0s));
  return {};
}

void BackupReceiver::write_backup() {
  // The sender repeats its transfer in the next term.
  if (log_.get_state().cluster_id != 0) return log_.discard_empty_cluster();
  queue_state(backup_.value().get_state());
  log_.get_queue().call_when_applied(
      [this] { send_admin_result(connections_, sender_, request_id_, {}); });
}

void BackupReceiver::queue_state(const ClusterState& backup) {
  RecordQueue& queue = log_.get_queue();
  proto::LogEntry conversion;
  conversion.set_raise_cluster_version(runtime_.get_versions().min);
  queue.add_entry(std::move(conversion));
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
  entry.mutable_request()->set_id(request_id_);
  const proto::ClusterEntry& cluster = *entry.mutable_put_cluster() =
      make_restored_cluster(backup, log_.get_highest_known_term(), log_.get_options().cell_count,
                            runtime_.generate_random());
  log_event(LogLevel::kWarning, "backup_restored", "volumes={} backup_term={} restored_term={}",
            backup.volumes.size(), backup.term, cluster.restored_term());
  queue.add_entry(std::move(entry));
}

}  // namespace buddy
