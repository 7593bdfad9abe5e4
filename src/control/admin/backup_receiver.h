#pragma once

#include <optional>

#include "control/admin/query_service.h"

namespace buddy {

// Runs instead of a Leader while the log holds no cluster. It receives a backup and writes it to
// the log, with every volume unconfirmed, and with terms and volume identifiers continuing far
// above any that were used after the backup. The leader then steps down, to take over in such a
// term. It also runs beside the Leader of a cluster that no server has joined, which a controller
// without is_restore_mode creates on an empty log, and then has that cluster discarded.
class BackupReceiver {
 public:
  BackupReceiver(Runtime& runtime, ReplicatedLog& log, ConnectionTable& connections,
                 QueryService& queries);

  // Records the terms that the server has seen.
  void handle_server_message(const proto::ServerMessage& message);
  void handle_admin_request(ConnectionId connection, const proto::AdminRequest& request);

 private:
  Result<> receive_chunk(ConnectionId connection, const proto::AdminRequest& request);
  void write_backup();
  // Queues the volumes above `last_queued_id` in slices, and then the cluster.
  void queue_volumes(VolumeId last_queued_id);

  Runtime& runtime_;
  ReplicatedLog& log_;
  ConnectionTable& connections_;
  QueryService& queries_;
  ConnectionId sender_{};
  std::optional<SnapshotReader> reader_;
  // Set by the last chunk, whose request is answered once the backup has been written.
  std::optional<StateMachine> backup_;
  uint64_t request_id_ = 0;
  // Every running server has reconnected, and reported its term, by then.
  const MonotonicTime reconnect_deadline_;
  std::unique_ptr<Timer> write_timer_;
};

}  // namespace buddy
