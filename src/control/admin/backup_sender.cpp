#include "control/admin/backup_sender.h"

#include "control/admin/query_service.h"

namespace buddy {
namespace {

constexpr size_t kBackupChunkBytes = 4 * kMiB;
constexpr size_t kMaxBackupCount = 4;

}  // namespace

void BackupSender::handle_request(ConnectionId connection, const proto::AdminRequest& request) {
  const uint64_t request_id = request.request_id();
  const uint64_t offset_bytes = request.read_backup().offset_bytes();
  if (offset_bytes != 0) return send_chunk(connection, request_id, offset_bytes);
  log_.take_snapshot([this, connection, request_id](const std::string& data) {
    if (backups_.size() >= kMaxBackupCount) backups_.erase(backups_.begin());
    backups_[connection] = data;
    send_chunk(connection, request_id, /*offset_bytes=*/0);
  });
}

void BackupSender::send_chunk(ConnectionId connection, uint64_t request_id, uint64_t offset_bytes) {
  const auto backup = backups_.find(connection);
  if (backup == backups_.end() || offset_bytes >= backup->second.size()) {
    return send_admin_result(
        connections_, connection, request_id,
        make_error(ErrorCode::kFailedPrecondition,
                   "this session has no backup with offset {}: start again at 0", offset_bytes));
  }
  proto::AdminReply reply;
  reply.set_request_id(request_id);
  proto::BackupChunk& chunk = *reply.mutable_backup_chunk();
  chunk.set_offset_bytes(offset_bytes);
  chunk.set_total_bytes(backup->second.size());
  chunk.set_data(backup->second.substr(offset_bytes, kBackupChunkBytes));
  if (offset_bytes + chunk.data().size() == chunk.total_bytes()) backups_.erase(backup);
  connections_.send_message(connection, FrameType::kAdminReply, reply);
}

}  // namespace buddy
