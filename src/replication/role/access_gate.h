#pragma once

// Applies attachment_rules.h to the requests of one epoch, and refuses the attempts that their
// client has abandoned.

#include <map>
#include <vector>

#include "attachment/attachment_rules.h"
#include "replication/lineage/reservation.h"

namespace buddy {

// A final one may be sent only once the newest attach entry is committed.
struct Answer {
  ReplyStatus status = ReplyStatus::kOk;
  Buffer payload;
  // It awaits neither a commit nor the buddy's confirmation.
  bool is_provisional = false;
};

class AccessGate {
 public:
  AccessGate(Runtime& runtime, ClientDirectory& clients, AttachmentLog& attachments,
             Reservation& reservation);

  // Returns kOk if the sender's key permits the request. change_attachments checks its own.
  ReplyStatus check_key(const PendingRequest& request) const;
  // Returns kOk if the read or write may take effect now. A final refusal rests on a committed
  // table.
  ReplyStatus check_access(const PendingRequest& request) const;
  // The same, but it also checks and records the connection number. A write is checked on arrival
  // and again when it enters the log.
  ReplyStatus check_request(const PendingRequest& request);
  // Appends the entry that must precede a client's first write. Returns false if the log is full.
  bool try_promote_writer(const PendingRequest& write);

  Answer change_attachments(const PendingRequest& request, uint64_t volume_size_bytes,
                            const PrimaryLog& log);
  Answer reserve_volume(const PendingRequest& request, uint64_t number);
  // Returns kOk once the table has the size of a kRequestReconnect.
  ReplyStatus record_reconnect(const PendingRequest& request);
  // Revokes a handover permit whose timeout has passed.
  void expire_permit();
  bool has_expiring_permit() const {
    const proto::AttachmentTable& table = attachments_.get_table();
    return table.is_handover_allowed() && table.handover_timeout_seconds() != 0;
  }

 private:
  // Another key can present the same client identifier.
  using Sender = std::pair<std::string, ClientId>;

  // Returns kOk once the table has no correction left. See former_attachment.h.
  ReplyStatus append_correction();
  // Returns false if the client has sent a later change.
  bool record_change(const PendingRequest& request);
  // Whether an open may have begun under a permit that has expired since.
  bool has_missed_permit(const PendingRequest& request) const;
  Liveness probe_client(ClientId client, const PendingRequest& request) const;
  uint64_t generate_secret() const;

  Runtime& runtime_;
  ClientDirectory& clients_;
  AttachmentLog& attachments_;
  Reservation& reservation_;
  const MonotonicTime start_time_;
  // For the permit of an earlier epoch, it follows from the wall clocks.
  MonotonicTime permit_start_time_;
  MonotonicTime permit_expiry_time_;  // start_time_, unless a permit has expired in this epoch.
  // The highest connection number, by generation.
  std::map<uint64_t, uint64_t> connection_numbers_;
  // The same for the changes of recent clients, oldest first. The table's version cannot reject an
  // abandoned change if its client's later one has changed nothing.
  std::vector<std::pair<Sender, uint64_t>> change_connection_numbers_;
};

}  // namespace buddy
