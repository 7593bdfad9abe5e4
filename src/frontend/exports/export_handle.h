#pragma once

#include <memory>

#include "common/lifetime.h"
#include "frontend/exports/session_table.h"

namespace buddy {

// One connection's share of a session and of the volume's attachment.
class ExportHandle {
 public:
  // `socket` outlives the handle.
  ExportHandle(SessionTable& sessions, std::shared_ptr<Session> session,
               std::shared_ptr<AttachedVolume> volume, NbdSocket& socket);
  ExportHandle(const ExportHandle&) = delete;
  ExportHandle& operator=(const ExportHandle&) = delete;
  ~ExportHandle() { leave_session(/*is_voluntary=*/false); }

  AttachedVolume& get_volume() const { return *volume_; }
  bool is_read_only() const { return session_->record.role == SessionRole::kReader; }

  // The client has sent a command, so it has accepted this connection.
  void confirm_connection() {
    if (std::exchange(is_unconfirmed_resume_, false)) session_->is_broken = false;
  }
  // Call it before each write. If it returns false, it resumes the socket's input when the write
  // may be tried again.
  bool try_become_writer() {
    return session_->record.role != SessionRole::kStandby || take_over_volume();
  }
  // The connection accepts no more commands. Only the first call counts.
  void leave_session(bool is_voluntary);

 private:
  bool take_over_volume();

  SessionTable& sessions_;
  const std::shared_ptr<Session> session_;
  const std::shared_ptr<AttachedVolume> volume_;
  NbdSocket& socket_;
  bool is_unconfirmed_resume_;
  bool is_taking_over_ = false;
  Lifetime lifetime_;
};

}  // namespace buddy
