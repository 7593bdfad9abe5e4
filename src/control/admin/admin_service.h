#pragma once

// Orders the leader's administrative requests, applies the ticket rules, and sends the replies.
//
// A request waits while the leadership is unconfirmed, so that a deposed leader gives no stale
// answer, and while the log queue is long, so that commits never wait behind bulk creation. A
// change also waits for queued changes of the same object, so that it is checked against the state
// to which it will apply. Most requests also wait for LogVerifier.
//
// Each key has a queue of its own, of which one call runs per loop iteration. So no key delays a
// failover or another key's calls by more than one call.

#include <list>
#include <map>
#include <memory>
#include <set>

#include "control/admin/backup_sender.h"
#include "control/admin/change_writer.h"
#include "control/admin/gateway_survey.h"
#include "control/admin/query_service.h"
#include "control/placement/volume_creator.h"

namespace buddy {

class ImportService;

class AdminService {
 public:
  // `imports` is null in a cluster of one cell.
  AdminService(LeaderContext& context, ChangeWriter& changes, VolumeCreator& creator,
               LineageService& lineages, QueryService& queries, LogVerifier& log_verifier,
               GatewaySurvey& survey, ImportService* imports);

  void handle_request(ConnectionId connection, proto::AdminRequest request);
  void handle_closed_connection(ConnectionId connection);

 private:
  struct Call {
    ConnectionId connection{};
    proto::AdminRequest request;
    size_t size_bytes = 0;
    MonotonicTime arrival_time;
  };

  struct CallQueue {
    std::list<Call> calls;
    size_t size_bytes = 0;
  };

  void execute_waiting_calls();
  // Returns whether a call was ready.
  bool execute_next_call(CallQueue& queue);
  bool must_wait(const proto::AdminRequest& request);
  // Unless it fails, it has sent the reply or arranged for it.
  Result<> execute_call(const Call& call);
  Result<> execute_import_call(const Call& call);
  Result<> execute_change(const Call& call);
  uint64_t get_last_ticket_number() const;
  void send_ticket(const Call& call);
  void send_result(const Call& call, const Result<>& result);
  // Replies once the recorded change has had its effect.
  void send_change_reply(const Call& call);
  // Replies with the current state of the object that the request changed.
  void send_changed_object(const Call& call);

  LeaderContext& context_;
  ChangeWriter& changes_;
  VolumeCreator& creator_;
  LineageService& lineages_;
  QueryService& queries_;
  LogVerifier& log_verifier_;
  GatewaySurvey& survey_;
  ImportService* const imports_;
  BackupSender backups_;
  std::map<std::string, CallQueue> queues_;  // By key name.
  uint64_t ticket_count_ = 0;
  // The changes whose outcome is in the log queue.
  std::set<uint64_t> pending_request_ids_;
  // A change of the settings or of a server's mode is in the log queue.
  bool has_pending_cluster_change_ = false;
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
