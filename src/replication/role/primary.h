#pragma once

#include <deque>
#include <list>

#include "replication/lineage/lineage_executor.h"
#include "replication/role/access_gate.h"
#include "replication/role/loss_detector.h"
#include "replication/role/merge_cache.h"
#include "replication/role/primary_log.h"
#include "replication/role/read_barrier.h"
#include "replication/role/reconnect_notifier.h"
#include "replication/role/repeated_writes.h"
#include "replication/role/unconfirmed_writes.h"

namespace buddy {

// Serves client requests during one epoch.
//
// A write passes through the append queue, the log and the commit queue. A read first waits in the
// commit queue for the uncommitted entries that overlap it. A reply that depends on no entry
// of its own waits until the buddy has confirmed the epoch after the request's arrival. A request
// that spends kServerHoldTimeout in these queues is refused, which never duplicates work: a read
// that the store has begun is not refused, and a repeated write waits for its first entry. A write
// that needs spare space waits in its client instead, where it delays no other request.
class Primary {
 public:
  // `view` outlives this object. See PrimaryLog for the other parameters.
  Primary(ReplicaHost& host, VolumeId volume, const VolumeView& view,
          std::shared_ptr<PeerLink> link, uint64_t joined_session);

  Epoch get_epoch() const { return log_.get_epoch(); }
  PeerLink& get_link() const { return log_.get_link(); }
  const proto::AttachmentTable& get_attachments() const { return attachments_.get_table(); }

  bool has_requests() const { return count_requests() > 0 || has_deferred_write(); }
  // A request has waited for its commit for kMaxDetectionTime.
  bool has_backlog() const;
  // A write or a rollback waits, because the buddy has neither a reservation nor spare space.
  bool awaits_spare_space() const;
  // See PrimaryLog.
  bool is_tail_unacknowledged() const { return log_.is_tail_unacknowledged(); }
  bool is_buddy_stalled() const { return log_.is_buddy_stalled(); }
  bool is_blocked_by_full_buddy() const { return log_.find_blocking_entry() != nullptr; }

  void handle_request(PendingRequest request);
  void handle_join_reply(const JoinReply& reply);
  void handle_append_reply(const AppendReply& reply);
  void handle_store_progress();
  void poll();
  // See Replica::is_settled.
  bool is_settled() const {
    return !has_requests() && log_.is_settled() && lineage_.is_settled() &&
           !gate_.has_expiring_permit() && loss_detector_.is_settled();
  }

  // Refuses every unanswered request. Call it before destruction, except in a crash.
  void refuse_all_requests();

 private:
  struct Waiter {
    PendingRequest request;
    // See PrimaryLog::request_confirmation. Only a request without a log entry has one.
    uint64_t confirmation_number = 0;
  };

  struct CommitWaiter : Waiter {
    Sequence sequence = 0;
    std::optional<Answer> answer = Answer();  // Empty for a query that has not started.
  };

  struct HeldRequest {
    PendingRequest request;
    uint64_t hold_count = 0;  // The barrier's at the request's arrival.
  };

  struct UnconfirmedReply : Waiter {
    ClientReply reply;
    Buffer payload;
  };

  size_t count_requests() const;
  // A client is about to repeat a write that got kWaitingForSpace.
  bool has_deferred_write() const;
  ReplyStatus validate_request(const PendingRequest& request);
  ReplyStatus check_snapshot(Sequence snapshot) const;
  Answer decide_control_request(const PendingRequest& request);
  Answer hold_writes(const PendingRequest& request);
  void handle_control_request(PendingRequest request);
  void report_contested_volume(VolumeId volume);
  void admit_request(PendingRequest request);
  void admit_query(PendingRequest request);
  void admit_held_requests();
  void advance_queues();
  // Appends the write or refuses it, and returns true; or returns false if it has to wait.
  bool try_append(PendingRequest& request);
  // Returns false unless the write has, or may have, taken effect already.
  bool try_answer_repetition(PendingRequest& request);
  const proto::Attachment& get_writer(const ClientRequest& write) const;
  void append_zeroings();
  void wait_for_commit(CommitWaiter waiter);
  void finish_request(CommitWaiter waiter);
  // Whether a limited key has used up its share of the queues.
  bool has_too_many_control_requests(const Principal& peer) const;
  void start_query(Waiter waiter);
  void start_waiting_queries();
  void handle_read_turn();
  void run_query(Waiter waiter);
  void finish_query(uint64_t query_number, ReplyStatus status, Buffer payload);
  // Returns the sequence that must be committed before `query` is answered, or nothing if the log
  // is full.
  std::optional<Sequence> log_foreign_read(const ClientRequest& query);
  // Requires attachments_.can_append().
  void append_unchanged_table(std::vector<WriteRecord> records);
  void record_delivery(const ClientRequest& request);
  void send_when_confirmed(Waiter waiter, ReplyStatus status, Buffer payload);
  void send_confirmed_replies();
  void send_refusal(const PendingRequest& request, ReplyStatus status);
  ClientReply make_reply(const PendingRequest& request, ReplyStatus status) const;
  // The worse one of the members.
  SpaceShortage get_space_shortage() const;
  // `request` could take the snapshots into space that other volumes have reserved.
  bool is_limited_by_snapshots(const PendingRequest& request) const;
  // `request` is a write that lacks space only while some copy has no reservation.
  bool must_defer_write(const PendingRequest& request) const;
  void defer_write(const PendingRequest& request);
  // Whether `request` has waited because a member has no space for it.
  bool lacks_space(const PendingRequest& request) const;
  void refuse_requests(MonotonicTime arrived_before, ReplyStatus status);

  ReplicaHost& host_;
  const VolumeView& view_;
  PrimaryLog log_;
  AttachmentLog attachments_;
  Reservation reservation_;
  AccessGate gate_;
  LossDetector loss_detector_;
  UnconfirmedWrites unconfirmed_writes_;
  ReadBarrier barrier_;
  AmbiguityDetector ambiguity_detector_{log_.get_copy()};
  ReconnectNotifier notifier_;
  VolumeReader reader_;
  MergeCache merge_cache_;
  WriteHold hold_;
  LineageExecutor lineage_;

  std::deque<PendingRequest> append_queue_;
  std::list<HeldRequest> held_requests_;
  std::deque<CommitWaiter> commit_queue_;  // Ascending by sequence.
  std::deque<Waiter> waiting_queries_;     // For the volume's turn at the disk.
  bool is_awaiting_read_turn_ = false;
  std::map<uint64_t, Waiter> queries_;  // Reading from the store.
  uint64_t query_count_ = 0;
  std::optional<Sequence> reported_sequence_ = attachments_.get_sequence();  // See report_gateways.
  bool has_received_change_ = false;
  MonotonicTime deferral_expiry_ = MonotonicTime::min();
  MonotonicTime next_contest_report_time_ = MonotonicTime::min();
  std::deque<UnconfirmedReply> unconfirmed_replies_;  // Ascending by confirmation_number.
};

}  // namespace buddy
