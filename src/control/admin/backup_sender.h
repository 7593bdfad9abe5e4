#pragma once

#include <map>
#include <string>

#include "control/connection_table.h"
#include "control/log/replicated_log.h"

namespace buddy {

// Answers read_backup requests. Offset 0 takes a snapshot, which is kept for the connection until
// its last chunk has been sent.
class BackupSender {
 public:
  BackupSender(ReplicatedLog& log, ConnectionTable& connections)
      : log_(log), connections_(connections) {}

  void handle_request(ConnectionId connection, const proto::AdminRequest& request);
  void handle_closed_connection(ConnectionId connection) { backups_.erase(connection); }

 private:
  void send_chunk(ConnectionId connection, uint64_t request_id, uint64_t offset_bytes);

  ReplicatedLog& log_;
  ConnectionTable& connections_;
  std::map<ConnectionId, std::string> backups_;
};

}  // namespace buddy
