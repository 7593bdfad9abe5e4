#pragma once

#include "frontend/exports/retry_queue.h"
#include "frontend/exports/session_table.h"

namespace buddy {

// Attaches a volume for the session that writes, and detaches it when that session has no
// connection. The primary decides whether a session's claim is valid, so clients of one gateway and
// of different gateways are under the same rule.
class WriteArbiter {
 public:
  // `on_finished` runs after each attach or detach, and must not destroy the arbiter.
  WriteArbiter(Runtime& runtime, const GatewayOptions& options, const SessionTable& sessions,
               std::function<void()> on_finished);

  // `waited` is as in has_live_connection. The sessions of the claim `owner` are no other writers.
  ClaimOptions get_claim_options(const std::string& volume_name, const Export& target,
                                 Duration waited, uint64_t owner = 0) const;
  // On success, the session's owner is `target`'s writing_owner. `callback` never runs inside this
  // call, nor if the session has no connection left by its turn.
  void attach_volume(std::shared_ptr<Session> session, std::shared_ptr<Export> target,
                     Client::Callback<void> callback);
  // Attaches or detaches the volume, as the session's is_idle_holder says. For a moved writer, see
  // update_moved_owner.
  void update_idle_holder(const std::shared_ptr<Session>& session,
                          const std::shared_ptr<Export>& target);
  // Tells the primary whether a moved writer is connected. An attach for it would fence its
  // client's earlier session, although this connection may be a tool that only reads.
  void update_moved_owner(const std::string& volume_name, const std::shared_ptr<Export>& target);
  // With `is_connection_lost`, nobody awaits the unfinished writes. They are not retried, because
  // the detach and every later request would wait for them.
  void detach_if_unused(const std::string& volume_name, const std::shared_ptr<Export>& target,
                        bool is_connection_lost = false);

  // Leaves every volume attached from now on.
  void retain_attachments() { is_retaining_ = true; }
  bool is_retaining() const { return is_retaining_; }
  bool has_unfinished_change() const { return !busy_exports_.empty(); }

 private:
  struct Attach {
    std::shared_ptr<Session> session;
    std::shared_ptr<Export> target;
    Client::Callback<void> callback;
    MonotonicTime start_time;
  };

  void start_attach(const Attach& attach);
  // The sessions that may submit writes, and are connected or idle holders.
  SessionList list_writers(const std::string& volume_name, const Export& target) const;
  // Likewise, those for which Session::is_moved_writer holds.
  SessionList list_moved_writers(const std::string& volume_name, const Export& target) const;
  // Both kinds, without the sessions of the claim `owner`.
  SessionList list_other_writers(const std::string& volume_name, const Export& target,
                                 uint64_t owner) const;

  Runtime& runtime_;
  const GatewayOptions& options_;
  const SessionTable& sessions_;
  const std::function<void()> on_finished_;
  bool is_retaining_ = false;
  // One entry per unfinished attach or detach.
  std::list<std::shared_ptr<Export>> busy_exports_;
  RetryQueue retries_;
};

}  // namespace buddy
