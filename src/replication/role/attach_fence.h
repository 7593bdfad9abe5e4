#pragma once

// Decides, for one primary and epoch, which client may use the volume and which of that client's
// requests are outdated.
//
// Attachment::generation numbers every attach and detach, and fences requests. Attachment::owner
// numbers only the attaches that start afresh, so it outlives a client process: whoever knows the
// number can resume until a higher one has attached. Numbers above it, through last_owner, belong
// to standbys. A standby may read, and becomes the holder before its first write. One is admitted
// per permit, which is in force while handover_seconds is not 0.

#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "replication/replica_host.h"

namespace buddy {

class AttachFence {
 public:
  // Either the reply, or the attachment that the caller must append and commit before it replies.
  using Decision = std::variant<ReplyStatus, Attachment>;

  // Whether `operation` is for decide_change.
  static bool is_control_operation(Operation operation);

  AttachFence(Runtime& runtime, const CopyState& copy, ClientDirectory& clients);

  // Records the request's connection number, and returns kOk if the request may take effect now.
  // A write is checked on arrival and again when it enters the log.
  ReplyStatus check_request(const PendingRequest& request);

  Decision decide_change(const PendingRequest& request);
  // Whether expire_permit() is due.
  bool has_expired_permit() const;
  // Returns the attachment that the caller must append.
  Attachment expire_permit();

  // A rollback holds the volume like a client that cannot be displaced. It starts like an unforced
  // attach. The caller must append the returned attachments.
  Decision begin_rollback(Sequence snapshot);
  Attachment end_rollback();
  // The snapshot of the rollback that holds the volume, or 0.
  Sequence get_rollback_snapshot() const;
  bool is_change_in_flight() const { return newest_ != copy_.attachment; }

  ClientReply make_reply(const ClientRequest& request, ReplyStatus status, Epoch epoch) const;
  // The payload of a successful reply to a control operation.
  Buffer make_report(const ClientRequest& request) const;

 private:
  struct LastChange {
    ClientId client{};
    uint64_t connection_number = 0;
  };

  ReplyStatus check_owner(const PendingRequest& request);
  // Returns false if the client has sent a later change.
  bool record_change(const PendingRequest& request);
  Decision decide_operation(const PendingRequest& request);
  Decision decide_attach(const PendingRequest& request) const;
  Decision decide_resume(const PendingRequest& request);
  Decision admit_standby(const PendingRequest& request);
  // Makes the client the holder as `owner`, if the request expects the current generation.
  Decision replace_holder(const PendingRequest& request, uint64_t owner) const;
  Decision allow_handover(uint64_t timeout_seconds);
  Decision claim_handover(const PendingRequest& request);
  void request_reconnect(const ClientRequest& request);

  // kOk unless a holder or a standby other than `client` may be alive.
  ReplyStatus check_other_users(ClientId client) const;
  // The standbys whose numbers exceed `owner`, and that may be alive.
  std::vector<ClientId> list_standbys(uint64_t owner) const;
  uint64_t generate_owner() const;
  bool is_holder(const PendingRequest& request, uint64_t generation) const;
  bool has_permit() const;

  Runtime& runtime_;
  const CopyState& copy_;
  ClientDirectory& clients_;
  const MonotonicTime start_time_;
  Attachment newest_;  // Includes uncommitted entries.
  // Servers share no clock, so each epoch counts the permit's timeout from its own start.
  MonotonicTime permit_deadline_;
  uint64_t highest_connection_number_ = 0;
  // By owner number. A standby announces itself in each epoch.
  std::map<uint64_t, ClientId> standbys_;
  // One per recent client, oldest first. The generation cannot fence an abandoned attach if the
  // client's later request changed nothing.
  std::vector<LastChange> last_changes_;
};

}  // namespace buddy
