#include "replication/lineage/reservation.h"

#include "attachment/attachment_rules.h"

namespace buddy {

void encode_running_rollback(const CopyState& copy, proto::CopyReport& report) {
  const AttachmentState& state = get_newest_attachment_state(copy);
  if (state.rollback_snapshot == 0) return;
  report.mutable_rollback()->set_sequence(state.rollback_snapshot);
  report.mutable_rollback()->set_reservation(state.reservation);
}

// A rollback that an earlier release began has no reservation number.
bool Reservation::is_in_force() const {
  const AttachmentState& state = attachments_.get_state();
  return state.reservation != 0 || state.rollback_snapshot != 0 ||
         state.rollback_outcome != RollbackOutcome::kNone;
}

bool Reservation::are_reads_blocked() const {
  return is_in_force() && attachments_.get_state().rollback_outcome == RollbackOutcome::kNone;
}

bool Reservation::is_unused(uint64_t number) const {
  return attachments_.get_state().reservation == number && are_reads_blocked() &&
         get_rollback_snapshot() == 0;
}

bool Reservation::has_expired() const {
  return attachments_.get_state().reservation != 0 && runtime_.get_time() >= deadline_;
}

void Reservation::begin_reservation(uint64_t number) {
  deadline_ = runtime_.get_time() + kReservationTimeout;
  attachments_.append_state({.table = attachments_.get_state().table, .reservation = number});
}

void Reservation::begin_rollback(Sequence snapshot) {
  attachments_.append_state({.table = encode_table(buddy::begin_rollback(attachments_.get_table())),
                             .reservation = attachments_.get_state().reservation,
                             .rollback_snapshot = snapshot});
}

void Reservation::end_rollback(RollbackOutcome outcome) {
  const AttachmentState& state = attachments_.get_state();
  attachments_.append_state(
      {.table = state.table, .reservation = state.reservation, .rollback_outcome = outcome});
}

void Reservation::end_reservation() {
  attachments_.append_state({.table = attachments_.get_state().table});
}

}  // namespace buddy
