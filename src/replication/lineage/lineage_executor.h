#pragma once

// The primary's part in snapshots and rollbacks: acts on the pending requests in the view's
// Lineage, and reports until a later view shows that the controller has recorded the outcome.
//
// A rollback runs only under the reservation that its request names. It first reads every block
// that it needs, so that a damaged snapshot changes nothing, and lets the controller reserve the
// space for them. An attach entry then fences every client and names the snapshot, so the log alone
// obliges each later primary to finish the rollback. The outcome is in the log too, until a view no
// longer has the request.

#include <map>
#include <optional>

#include "replication/lineage/reservation.h"
#include "replication/lineage/rollback.h"
#include "replication/lineage/snapshot_import.h"
#include "replication/role/write_hold.h"

namespace buddy {

class LineageExecutor {
 public:
  // The arguments outlive this object.
  LineageExecutor(ReplicaHost& host, const VolumeView& view, PrimaryLog& log,
                  AttachmentLog& attachments, Reservation& reservation, VolumeReader& reader,
                  WriteHold& hold)
      : host_(host),
        view_(view),
        log_(log),
        attachments_(attachments),
        reservation_(reservation),
        reader_(reader),
        hold_(hold) {}

  // Call it when the log has progressed.
  void advance() {
    if (view_.lineage || reservation_.is_in_force()) advance_requests();
  }
  // Call it periodically, and when the view has changed.
  void poll();
  // Nothing is requested or reported. Only the snapshots' charge can then become outdated.
  bool is_settled() const;

 private:
  void advance_requests();
  // False while the volume is an import whose snapshot must wait for its content.
  bool advance_import();
  void take_pending_snapshot();
  // Whether the view has a rollback for the reservation in force.
  bool is_rollback_requested() const;
  void advance_reservation();
  // Returns nothing while the work of `mode` is unfinished.
  std::optional<RollbackOutcome> advance_rollback(Sequence snapshot, Rollback::Mode mode);
  void end_rollback(Sequence snapshot, RollbackOutcome outcome);
  // The committed result of the view's rollback: 0 or an ErrorCode. Empty while there is none.
  std::optional<uint32_t> find_rollback_result() const;
  // See LineageReport.overdue_group_id.
  uint64_t find_overdue_group();
  void send_report();

  ReplicaHost& host_;
  const VolumeView& view_;
  PrimaryLog& log_;
  AttachmentLog& attachments_;
  Reservation& reservation_;
  VolumeReader& reader_;
  WriteHold& hold_;
  // The last snapshot entry of this primary, and the newest request that it serves.
  Sequence snapshot_sequence_ = 0;
  uint64_t snapshot_request_id_ = 0;
  uint64_t snapshot_hold_id_ = 0;
  // Of the uncommitted snapshots, by group. Each epoch counts the timeout from its own start.
  std::map<uint64_t, MonotonicTime> commit_deadlines_;
  // It is kept when it has finished, which happens inside its own callback.
  std::optional<Rollback> rollback_;
  std::unique_ptr<SnapshotImport> import_;
  // The reservation and the mode that rollback_ works for.
  std::pair<uint64_t, Rollback::Mode> rollback_key_;
  // The request whose rollback_ has read every block and awaits its space, or 0.
  uint64_t measured_rollback_id_ = 0;
  // A report has been sent since the last poll() and would only be repeated.
  bool is_reported_ = false;
};

}  // namespace buddy
