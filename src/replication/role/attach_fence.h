#pragma once

// Decides, for one primary and epoch, which client may use the volume and which of that client's
// requests are outdated.
//
// Attachment::generation numbers every attach and detach, and fences requests. Attachment::owner
// names the client that attached last, and outlives its process. A client that only opens the
// volume gets a WriteClaim with a random owner number above last_owner, and changes nothing. It may
// attach with that claim unless another client has written since, and again until another has
// attached.
//
// A permit raises last_owner to a multiple of kOwnerStride, above every number granted so far. That
// is the owner_limit of the claims granted while handover_seconds is not 0, so earlier clients
// cannot void them, and the first of them to attach voids all others. permit_count counts the
// permits since the last use or revocation, whose claims may displace a live holder. Until the
// holder has left, a further permit only renews the pending one, even if that has expired.
//
// Attachment::client_records has the claims that gateways have recorded for their sessions. They do
// not decide whether a claim is valid, but a session that may still read or write prevents a
// reservation without force.
//
// A reservation makes the check for clients and a deletion or a rollback one step. It is a log
// entry that keeps every client out, and has the number after the view's decided_reservation. The
// controller accepts a request only with that number. The primary ends the reservation only after a
// view has shown it as decided, so a request that the controller accepts finds it in force.

#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "replication/replica_host.h"
#include "rpc/client_record.h"

namespace buddy {

// Sets `report.rollback` if the log of `copy` has begun a rollback and not ended it.
void encode_running_rollback(const CopyState& copy, proto::CopyReport& report);

class AttachFence {
 public:
  // Either the reply, or the attachment that the caller must append and commit before it replies.
  using Decision = std::variant<ReplyStatus, Attachment>;

  // Whether `operation` is for decide_change.
  static bool is_control_operation(Operation operation);

  AttachFence(Runtime& runtime, const CopyState& copy, ClientDirectory& clients);

  // Those of the volume's lineage. Call it before the first request.
  void set_predecessor_client_keys(std::string keys) { predecessor_client_keys_ = std::move(keys); }

  // Records the request's connection number, and returns kOk if the request may take effect now.
  // A write is checked on arrival and again when it enters the log.
  ReplyStatus check_request(const PendingRequest& request);
  void record_write(Sequence sequence) { min_last_write_ = max_last_write_ = sequence; }

  // The sequence of the request's claim, if only the store can tell whether a write has followed
  // it. Until record_scan has the answer, decide_change assumes that one has.
  std::optional<Sequence> find_sequence_to_scan(const PendingRequest& request) const;
  void record_scan(Sequence sequence, bool has_later_write);
  // The refusal of a request that waits for that scan.
  ReplyStatus get_scan_status(const PendingRequest& request) const;

  // Whether decide_change can return an attachment.
  bool may_append(Operation operation) const;
  // `decided_reservation` is that of the view's lineage.
  Decision decide_change(const PendingRequest& request, uint64_t decided_reservation = 0);
  // Whether expire_permit() is due.
  bool has_expired_permit() const;
  // Returns the attachment that the caller must append.
  Attachment expire_permit();

  // From a reservation until end_reservation, no request changes the volume or its attachment.
  bool is_reserved() const;
  bool has_expired_reservation() const;
  // These need a reservation and no change in flight. The caller must append their results.
  // A rollback holds the volume like a client, and so fences all earlier ones.
  Attachment begin_rollback(Sequence snapshot);
  // With kRefused, it replaces begin_rollback.
  Attachment end_rollback(RollbackOutcome outcome);
  Attachment end_reservation();
  // The snapshot of the rollback that holds the volume, or 0.
  Sequence get_rollback_snapshot() const;
  bool is_change_in_flight() const { return newest_ != copy_.attachment; }
  // Whether decide_change would refuse `operation` because a session's record is uncommitted.
  bool awaits_client_record(Operation operation) const;

  ClientReply make_reply(ReplyStatus status, Epoch epoch) const;
  // The payload of a successful reply to a control operation.
  Buffer make_report(const PendingRequest& request) const;

 private:
  // A standby or a reader.
  struct User {
    uint64_t owner = 0;    // 0 for a reader.
    bool is_idle = false;  // See kIdleFlag.
    // This reader may have restarted under another identifier, so it counts only while connected.
    bool may_have_ended = false;
    // The volume's owner at this reader's latest kInspect, if that had kNoWriterFlag.
    std::optional<uint64_t> disconnected_owner;
    // The arrivals of its last two kInspect requests.
    MonotonicTime previous_inspect_time = MonotonicTime::min();
    MonotonicTime last_inspect_time = MonotonicTime::min();
  };

  struct SentNotice {
    MonotonicTime time;
    uint64_t size_bytes = 0;
    std::vector<ClientId> unconfirmed_clients;
  };

  struct LastChange {
    ClientId client{};
    uint64_t connection_number = 0;
    uint64_t repeated_owner = 0;  // See require_repetition.
    // Of the first attempt of a kAllowHandover that still waits.
    std::optional<MonotonicTime> permit_arrival_time;
    std::optional<MonotonicTime> reconnect_arrival_time;  // Likewise, of a kRequestReconnect.
    std::optional<SentNotice> sent_notice;                // Replaces reconnect_arrival_time.
  };

  // Anonymous sessions that could still write at a forced kForgetClients, when no client was
  // connected. A gateway may only have been cut off, so each record stays until an attach fences
  // it, and for good if one of the clients returns first.
  struct ForgottenSessions {
    std::vector<ClientRecord> records;
    std::vector<ClientId> absent_clients;
  };

  struct MovedOwner {
    uint64_t connection_number = 0;
    uint64_t owner = 0;       // 0 after a request without kMovedOwnerFlag.
    bool is_standby = false;  // See kMovedStandbyFlag.
  };

  void record_moved_owner(const PendingRequest& request);
  // The readers to which the owner's tag or process is connected.
  std::vector<ClientId> list_moved_owner_clients() const;
  bool has_owner_moved_without_permit() const;
  // See AttachmentReport::may_have_moved_owner. `client` is the requester.
  bool may_have_other_moved_owner(ClientId client) const;
  // Records a reader or a standby, and returns kOk if it may read.
  ReplyStatus admit_user(const PendingRequest& request);
  void mark_disconnected_readers();
  // The holder, standbys and readers, with the holder first.
  std::vector<ClientId> list_clients() const;
  // A recorded session may still write or has the volume open, even if its gateway is absent.
  bool has_open_session() const;
  bool has_possible_reader() const;
  bool may_omit_clients() const { return was_opened_ && is_discovering_clients(); }
  // A reserved volume's content may be about to change.
  bool are_reads_blocked() const;
  bool is_user_present(ClientId client, const User& user) const;
  bool may_be_connected(ClientId client) const;
  bool may_any_be_connected(const std::vector<ClientId>& clients) const;
  bool is_discovering_clients() const;
  // Returns false if the client has sent a later change.
  bool record_change(const PendingRequest& request);
  Decision decide_operation(const PendingRequest& request, uint64_t decided_reservation);
  Decision decide_reservation(const PendingRequest& request, uint64_t number);
  Decision decide_claim_request(const PendingRequest& request) const;
  Decision decide_client_record(const PendingRequest& request) const;
  Decision forget_clients(bool is_forced);
  // Removes from forgotten_sessions_ what `request` shows to be alive.
  void retain_live_sessions(const PendingRequest& request);
  Attachment make_first_owner() const;
  // The entry that gives the volume its first owner number also stores its predecessor's clients.
  void inherit_clients(Attachment& changed) const;
  Decision replace_client_records(std::string client_records) const;
  Decision decide_attach(const PendingRequest& request);
  Decision decide_claimed_attach(const PendingRequest& request, const WriteClaim& claim);
  // An attach that a killed gateway sent before another client's claim was granted would void that
  // claim. Returns true once for each attach that may be so old, which only a live client repeats.
  bool require_repetition(const PendingRequest& request, uint64_t owner);
  // Makes the client the holder as `owner`, if the request expects the current generation.
  Decision replace_holder(const PendingRequest& request, uint64_t owner) const;
  Decision allow_handover(uint64_t timeout_seconds);
  ReplyStatus request_reconnect(const ClientRequest& request);
  // Resets `notice`, which has a value, unless the result is a wait.
  ReplyStatus check_sent_notice(std::optional<SentNotice>& notice);

  WriteClaim make_claim(const PendingRequest& request) const;
  Buffer make_claim_report(const PendingRequest& request) const;
  // Whether no other client has attached or written since the grant.
  bool is_claim_valid(const WriteClaim& claim) const;
  // kOk unless a writer other than the request's may be alive, and is not to be displaced by force.
  ReplyStatus check_other_writers(const PendingRequest& request) const;
  // Whether `client`, the holder or a moved owner's gateway, only waits for a process to reconnect,
  // and has not confirmed within a request's `age` that this process runs.
  bool is_idle_holder_unconfirmed(ClientId client, Duration age) const;
  // That client's entry, if the owner has no connection to it. Otherwise null.
  const User* find_idle_holder(ClientId client) const;
  // Whether the request is for the owner's tag or process.
  bool is_owner_request(const PendingRequest& request) const;
  uint64_t generate_owner() const;
  bool is_holder(const PendingRequest& request, uint64_t generation) const;
  bool has_permit() const;
  // Until the source of a migration has left, a further permit belongs to the same migration. A
  // later one is for the next, and must outlast the first destination's first write.
  std::vector<ClientId> list_connected_holders() const;
  bool is_standby_request(const PendingRequest& request) const;
  // The last permit has been neither used nor revoked. It may have expired.
  bool is_handover_pending() const;

  Runtime& runtime_;
  const CopyState& copy_;
  ClientDirectory& clients_;
  std::string predecessor_client_keys_;
  const MonotonicTime start_time_;
  Attachment newest_;  // Includes uncommitted entries.
  // Servers share no clock, so each epoch counts the permit's timeout from its own start.
  MonotonicTime permit_deadline_;
  MonotonicTime reservation_deadline_;  // Likewise.
  uint64_t highest_connection_number_ = 0;
  ClientId last_claimant_{};  // The client that requested a claim last.
  // The bounds of the last write's sequence. The log does not keep the entries that it has applied.
  Sequence min_last_write_ = 0;
  Sequence max_last_write_;
  // An earlier epoch may have had users.
  const bool was_opened_;
  // They announce themselves in each epoch. An absent reader counts until another client comes,
  // because it may be restarting.
  std::map<ClientId, User> users_;
  // From the latest request of each reader that has sent kMovedOwnerFlag.
  std::map<ClientId, MovedOwner> moved_owners_;
  // One per recent client, oldest first. The generation cannot fence an abandoned attach if the
  // client's later request changed nothing.
  std::vector<LastChange> last_changes_;
  ForgottenSessions forgotten_sessions_;
};

}  // namespace buddy
