#pragma once

#include <variant>

#include "replication/replica_host.h"

namespace buddy {

// Decides, for one primary and epoch, which client may use the volume and which of that client's
// requests are outdated.
class AttachFence {
 public:
  // The tail of `copy` is empty.
  AttachFence(ReplicaHost& host, const CopyState& copy);

  // Records the request's connection number, and returns kOk if the request may take effect now.
  // A write is checked on arrival and again when it enters the log.
  ReplyStatus check_request(const PendingRequest& request);

  // For kAttach and kDetach: either the reply, or the attachment that the caller must append.
  std::variant<ReplyStatus, Attachment> decide_change(const PendingRequest& request);

 private:
  std::variant<ReplyStatus, Attachment> decide_attach(const PendingRequest& request) const;
  bool is_change_in_flight() const { return newest_ != copy_.attachment; }

  ReplicaHost& host_;
  const CopyState& copy_;
  const MonotonicTime start_time_;
  Attachment newest_;  // Includes uncommitted entries.
  uint64_t highest_connection_number_ = 0;
};

}  // namespace buddy
