#pragma once

#include <functional>
#include <variant>
#include <vector>

#include "replication/replica_host.h"

namespace buddy {

// Decides, for one primary and epoch, which client may use the volume and which of that client's
// requests are outdated.
class AttachFence {
 public:
  using PresenceFunction = std::function<ClientPresence(ClientId)>;

  // The tail of `copy` is empty.
  AttachFence(Runtime& runtime, const CopyState& copy, PresenceFunction get_presence);

  // Records the request's connection number, and returns kOk if the request may take effect now.
  // A write is checked on arrival and again when it enters the log.
  ReplyStatus check_request(const PendingRequest& request);

  // For kAttach and kDetach: either the reply, or the attachment that the caller must append.
  std::variant<ReplyStatus, Attachment> decide_change(const PendingRequest& request);

 private:
  struct LastChange {
    ClientId client{};
    uint64_t connection_number = 0;
  };

  // Returns false if the client has sent a later attach or detach.
  bool record_change(const PendingRequest& request);
  std::variant<ReplyStatus, Attachment> decide_attach(const PendingRequest& request) const;
  bool is_change_in_flight() const { return newest_ != copy_.attachment; }

  Runtime& runtime_;
  const CopyState& copy_;
  const PresenceFunction get_presence_;
  const MonotonicTime start_time_;
  Attachment newest_;  // Includes uncommitted entries.
  uint64_t highest_connection_number_ = 0;
  // One per recent client, oldest first. The generation cannot fence an abandoned attach if the
  // client's later request changed nothing.
  std::vector<LastChange> last_changes_;
};

}  // namespace buddy
