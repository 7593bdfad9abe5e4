#pragma once

#include <memory>
#include <optional>

#include "common/lifetime.h"
#include "frontend/exports/write_arbiter.h"

namespace buddy {

// What the handles and the opener of one gateway share.
struct ExportContext {
  const GatewayOptions& options;
  SessionTable& sessions;
  WriteArbiter& arbiter;
};

enum class ConnectionEnd {
  kDisconnectCommand,
  // Any other end. Even after an orderly close, the client may reconnect and resend a write: a
  // proxy may have closed, and TCP does not show whether a reply has been read.
  kBreak,
};

// Whether the rule of one writer has caused `error`.
bool is_access_denied(const Error& error);

// One connection's share of a session and of an open export.
class ExportHandle {
 public:
  // `socket` outlives the handle.
  ExportHandle(const ExportContext& context, std::shared_ptr<Session> session,
               std::shared_ptr<Export> target, NbdSocket& socket);
  ExportHandle(const ExportHandle&) = delete;
  ExportHandle& operator=(const ExportHandle&) = delete;
  ~ExportHandle() { leave_session(ConnectionEnd::kBreak); }

  // Call it once, and answer the handshake only after `callback` has succeeded. If the client wrote
  // last, the primary then keeps other writers out. `callback` may run inside this call, and may
  // destroy the handle. An error other than a refusal closes the socket instead.
  void announce_connection(Client::Callback<void> callback);

  AttachedVolume& get_volume() const { return *export_->data; }
  // The client must get no further data, because another may have replaced it as the writer.
  bool is_fenced() const { return session_->is_fenced(get_volume().get_info()); }
  // Whether the gateway may close this connection to free its memory. The broken session must end
  // with the client's process, and a client that keeps other writers out must continue to do so.
  bool may_abort_connection() const;

  // The client has sent a command, so it has accepted this connection.
  void confirm_connection() {
    if (std::exchange(is_unconfirmed_resume_, false)) replace_broken_connection();
  }
  // Call it immediately before submitting each write. If the result is empty, it resumes the
  // socket's input when the call is to be repeated.
  std::optional<Result<>> check_write_access();
  // The connection accepts no more commands. Only the first call counts.
  void leave_session(ConnectionEnd end);

 private:
  // Records the session again, because a forced rollback may have removed or abandoned its record.
  void announce_resumed_reader(Client::Callback<void> callback);
  void finish_announcement(Result<> result);
  void replace_broken_connection();
  bool may_write() const { return session_->may_write(get_volume().get_info()); }
  bool is_holder() const {
    return may_write() && session_->is_last_writer(get_volume().get_info());
  }
  bool is_moved_writer() const { return session_->is_moved_writer(get_volume().get_info()); }
  void become_writer();
  void finish_waiting(const Result<>& result);

  const ExportContext context_;
  const std::shared_ptr<Session> session_;
  const std::shared_ptr<Export> export_;
  NbdSocket& socket_;
  bool is_unconfirmed_resume_;
  // The connection has resumed the session and not written. It may be a tool with a guest's tag,
  // whose disconnect must not make that guest a new client.
  bool may_be_other_reader_;
  Client::Callback<void> on_announced_;
  int pending_announcement_count_ = 0;
  bool is_waiting_ = false;
  Result<> refusal_;
  Lifetime lifetime_;
};

}  // namespace buddy
