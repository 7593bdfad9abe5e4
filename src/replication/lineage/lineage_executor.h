#pragma once

// The primary's part in snapshots and rollbacks: acts on the pending requests in the view's
// Lineage, and reports until a later view shows that the controller has recorded the outcome.
//
// A rollback first takes the attachment, which fences every earlier client. The attachment names
// the snapshot, so the log alone obliges each later primary to finish the rollback.

#include <optional>

#include "replication/lineage/rollback.h"
#include "replication/role/attach_fence.h"

namespace buddy {

class LineageExecutor {
 public:
  // The arguments outlive this object.
  LineageExecutor(ReplicaHost& host, const VolumeView& view, PrimaryLog& log, AttachFence& fence,
                  VolumeReader& reader)
      : host_(host), view_(view), log_(log), fence_(fence), reader_(reader) {}

  // Call it when the log has progressed.
  void advance() {
    if (view_.lineage || fence_.get_rollback_snapshot() != 0) advance_requests();
  }
  // Call it periodically, and when the view has changed.
  void poll();

  // Whether no client may attach now.
  bool is_rolling_back() const;

 private:
  struct RollbackOutcome {
    uint64_t request_id = 0;
    std::optional<ErrorCode> error;
    Sequence sequence = 0;  // It counts once the log is committed through here.
  };

  void advance_requests();
  void take_pending_snapshot();
  void start_requested_rollback();
  void continue_rollback();
  void send_report();

  ReplicaHost& host_;
  const VolumeView& view_;
  PrimaryLog& log_;
  AttachFence& fence_;
  VolumeReader& reader_;
  // The last snapshot entry of this primary, and the newest request that it serves.
  Sequence snapshot_sequence_ = 0;
  uint64_t snapshot_request_id_ = 0;
  // It is kept when it has finished, which happens inside its own callback.
  std::optional<Rollback> rollback_;
  uint64_t rollback_generation_ = 0;  // Of the attachment that rollback_ works for.
  RollbackOutcome rollback_outcome_;
  // A report has been sent since the last poll() and would only be repeated.
  bool is_reported_ = false;
};

}  // namespace buddy
