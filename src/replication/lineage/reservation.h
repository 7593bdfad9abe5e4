#pragma once

#include "replication/role/attachment_log.h"

namespace buddy {

// Sets `report.rollback` if the log of `copy` has begun a rollback and not ended it.
void encode_running_rollback(const CopyState& copy, proto::CopyReport& report);

// Makes the check for attachments and a deletion or a rollback one step. A reservation is a log
// entry that keeps every client out, and has the number after the view's decided_reservation. The
// controller accepts a request only with that number. The primary ends the reservation only after a
// view has shown it as decided, so a request that the controller accepts finds it in force.
class Reservation {
 public:
  Reservation(Runtime& runtime, AttachmentLog& attachments)
      : runtime_(runtime),
        attachments_(attachments),
        deadline_(runtime.get_time() + kReservationTimeout) {}

  // No request may change the volume or its attachments.
  bool is_in_force() const;
  // The volume's content may be about to change.
  bool are_reads_blocked() const;
  // It is in force with `number`, and no rollback has begun or ended under it.
  bool is_unused(uint64_t number) const;
  bool has_expired() const;
  // Of the running rollback, or 0.
  Sequence get_rollback_snapshot() const { return attachments_.get_state().rollback_snapshot; }

  // Each appends an entry.
  void begin_reservation(uint64_t number);
  void begin_rollback(Sequence snapshot);
  // For a rollback that changes no block, it replaces begin_rollback.
  void end_rollback(RollbackOutcome outcome);
  void end_reservation();

 private:
  Runtime& runtime_;
  AttachmentLog& attachments_;
  // Servers share no clock, so each epoch counts the timeout from its own start.
  MonotonicTime deadline_;
};

}  // namespace buddy
