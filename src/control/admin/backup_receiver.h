#pragma once

#include <string>

#include "control/admin/query_service.h"

namespace buddy {

// Runs instead of a Leader while the log holds no cluster. It receives a backup and writes it to
// the log, with every volume unconfirmed, and with terms and volume identifiers continuing far
// above any that were used after the backup. The leader then steps down, to take over in such a
// term.
class BackupReceiver {
 public:
  BackupReceiver(ReplicatedLog& log, ConnectionTable& connections, QueryService& queries)
      : log_(log), connections_(connections), queries_(queries) {}

  // Records the terms that the server has seen.
  void handle_server_message(const proto::ServerMessage& message);
  void handle_admin_request(ConnectionId connection, const proto::AdminRequest& request);

 private:
  Result<> receive_chunk(ConnectionId connection, const proto::AdminRequest& request);
  void queue_state(const ClusterState& backup, uint64_t request_id);

  ReplicatedLog& log_;
  ConnectionTable& connections_;
  QueryService& queries_;
  ConnectionId sender_{};
  std::string data_;
  uint64_t highest_followed_term_ = 0;
  bool is_writing_ = false;
};

}  // namespace buddy
