#pragma once

// Executes administrative requests on the leader.
//
// A request waits while the leadership is unconfirmed, so that a deposed leader gives no stale
// answer, and while the log queue is long, so that commits never wait behind bulk creation. A
// change also waits for queued changes of the same object, so that it is checked against the state
// to which it will apply.

#include <list>
#include <map>
#include <memory>
#include <set>

#include "control/admin/query_service.h"
#include "control/admin/volume_creator.h"
#include "control/registrar.h"
#include "control/restore/volume_confirmer.h"

namespace buddy {

class AdminService {
 public:
  AdminService(LeaderContext& context, Placement& placement, Registrar& registrar,
               VolumeCreator& creator, VolumeConfirmer& confirmer, QueryService& queries);

  void handle_request(ConnectionId connection, proto::AdminRequest request);
  void handle_closed_connection(ConnectionId connection);

 private:
  struct Call {
    ConnectionId connection{};
    proto::AdminRequest request;
    size_t size_bytes = 0;
  };

  void execute_waiting_calls();
  bool must_wait(const proto::AdminRequest& request) const;
  // Unless it fails, it has sent the reply or arranged for it.
  Result<> execute_call(const Call& call);
  Result<> execute_change(const Call& call);
  Result<> queue_change(const proto::AdminRequest& request);
  Result<> resize_volume(const proto::AdminRequest& request);
  Result<> set_volume_limits(const proto::AdminRequest& request);
  Result<> delete_volume(const proto::AdminRequest& request);
  Result<> set_server_mode(const proto::AdminRequest& request);
  Result<> update_settings(const proto::AdminRequest& request);
  void read_backup(const Call& call);
  void send_backup_chunk(const Call& call);
  void send_ticket(const Call& call);
  void send_result(const Call& call, const Result<>& result);
  // Replies with the current state of the object that the request changed.
  void send_change_reply(const Call& call);

  LeaderContext& context_;
  Placement& placement_;
  Registrar& registrar_;
  VolumeCreator& creator_;
  VolumeConfirmer& confirmer_;
  QueryService& queries_;
  std::list<Call> waiting_calls_;
  size_t waiting_bytes_ = 0;
  uint64_t ticket_count_ = 0;
  // The changes whose outcome is in the log queue.
  std::set<uint64_t> pending_request_ids_;
  // A change of the settings or of a server's mode is in the log queue.
  bool has_pending_cluster_change_ = false;
  std::map<ConnectionId, std::string> backups_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
