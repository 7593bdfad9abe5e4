#include "control/admin/backup_receiver.h"

#include "common/log.h"
#include "control/admin/audit_log.h"
#include "control/restore/restored_cluster.h"

namespace buddy {
namespace {

// Bounds the time in which the leader does not append, and the memory of its queue.
constexpr int kVolumesPerSlice = 10'000;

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
  if (chunk.total_bytes() > kMaxLogBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the file has {} bytes, but a control log holds at most {}",
                      chunk.total_bytes(), kMaxLogBytes);
  }
  if (chunk.offset_bytes() == 0) {
    sender_ = connection;
    reader_.emplace(chunk.total_bytes(), runtime_.get_versions().max);
  }
  const uint64_t received_bytes = reader_ ? reader_->get_received_bytes() : 0;
  if (!reader_ || connection != sender_ || chunk.offset_bytes() != received_bytes ||
      received_bytes + chunk.data().size() > reader_->get_total_bytes()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a chunk at offset {} of {} bytes does not continue the {} bytes received",
                      chunk.offset_bytes(), chunk.total_bytes(), received_bytes);
  }
  const Result<> result = reader_->add_bytes(chunk.data());
  if (result && reader_->get_received_bytes() < reader_->get_total_bytes()) return {};

  Result<StateMachine> backup = result ? reader_->finish() : tl::unexpected(result.error());
  reader_.reset();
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
  RecordQueue& queue = log_.get_queue();
  proto::LogEntry conversion;
  conversion.set_raise_cluster_version(runtime_.get_versions().min);
  queue.add_entry(std::move(conversion));
  for (proto::LogEntry& entry : encode_fleet(backup_.value().get_state())) {
    // The processes may have restarted since the backup.
    if (entry.has_put_disk()) entry.mutable_put_disk()->clear_incarnation();
    queue.add_entry(std::move(entry));
  }
  queue_volumes(VolumeId{});
}

void BackupReceiver::queue_volumes(VolumeId last_queued_id) {
  RecordQueue& queue = log_.get_queue();
  const ClusterState& backup = backup_.value().get_state();
  auto volume = backup.volumes.upper_bound(last_queued_id);
  for (int count = 0; volume != backup.volumes.end(); ++count, ++volume) {
    if (count == kVolumesPerSlice)
      return queue.call_when_applied([this, last_queued_id] { queue_volumes(last_queued_id); });
    last_queued_id = volume->first;
    proto::LogEntry entry;
    *entry.mutable_put_volume() = encode_volume(backup, volume->second);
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
  queue.call_when_applied([this] { send_admin_result(connections_, sender_, request_id_, {}); });
}

}  // namespace buddy
